"""What a donor sends, and how a rank that was away takes it."""

import contextlib
import copy
import logging
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn

import driftsum
from driftsum.torch._backend.memory import as_bytes
from driftsum.torch._backend.policy import Policy
from driftsum.torch._replica.attempts import Attempts, step_out
from driftsum.torch._replica.comparison import Comparison
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.position import ENDED, THE_JOB, TRAIN, Loop, position_in
from driftsum.torch._replica.training import is_fault
from driftsum.torch._state.carried import SharedState, Stateful, has_values, local, write

_PAST = 6
# How long a rank that a fault has ended between loops waits for the others to follow.
_PARTING_S = 10.0
_log = logging.getLogger("driftsum")


class Healing:
    def __init__(
        self,
        attempts: Attempts,
        shared: SharedState,
        initial: InitialWeights,
        parts: Sequence[Stateful],
        comparison: Comparison,
    ) -> None:
        """`parts` are the model and the script's `state`."""
        self._attempts, self._position = attempts, attempts.position
        self._shared, self._initial, self._comparison = shared, initial, comparison
        self._modules = [it for it in parts if isinstance(it, nn.Module)]
        self.framework: Stateful | None = None
        """The place of a framework's loop. It is loaded first, and may disturb all other state."""
        self._final_vote: int | None = None
        # All that this process gives, once a fault has ended its script between loops.
        self._parting: list[Any] | None = None
        # The last loop, if earlier `Replica`s had no tensors of their own left at its end.
        self._alone_at: Loop | None = None
        attempts.after_close = self._allow_save_between
        attempts.comm._hooks.hand_on = self._part
        self._position.before_closing = self._forbid_save_after_break

    def save(self) -> list[Any]:
        comm, before_stop = self._attempts.comm, self._position.before_stop
        if comm._native.saves_to_file():
            if self._parting:
                self._comparison.vouch(self._final_vote)
            place, _, *rest = before_stop or self._parting or self._for_a_file()
        elif self._parting:
            place, _, *rest = self._parting
            place = [*place, before_stop]
        else:
            return self._for_a_rank()
        return [place, comm.committed, *rest]

    def _part(self, error: BaseException | None) -> None:
        """The process is ending. A fault between loops may have ended every holder's script.

        That may have changed the state since. So others get what the last loop has left, end that
        loop once more, and run the lines after it.
        """
        attempts, native = self._attempts, self._attempts.comm._native
        self._forbid_save_after_break()
        if self._position.follows_a_break:
            return
        if not (isinstance(error, driftsum.Error) and is_fault(error) and self._has_final(True)):
            return
        position, history = self._position, self._position.history
        if position.refusal or history.is_in_doubt or position.here != list(history.ended)[-1]:
            return
        # An heir would fail in the same call, if that lacks only ranks which were out before.
        is_news = not (error.ranks and attempts.policy.absent.issuperset(error.ranks))
        try:
            if not self._do_all_part():
                return
            attempts.sharded.reset()
            self._parting = self._for_a_file(is_parting=True)
            if is_news and attempts.may_have_heirs and not native.expects_resume():
                attempts.hand_on_between_loops()
            else:
                native.save_now()
        except Exception as failure:
            _log.warning("could not pass on the state of the last loop's end: %r", failure)

    def _forbid_save_after_break(self) -> None:
        """Whoever took that loop's end would run no body, and so lack the flags that it has set."""
        if self._position.follows_a_break and not self._position.before_stop:
            self._attempts.comm._native.save_only_on_entry()

    def _do_all_part(self) -> bool:
        """Whether no whole replica goes on. If one does, it has the state.

        It might also wait for this rank in a call, or write files that don't fit this rank's.
        """
        comm, policy = self._attempts.comm, self._attempts.policy
        ranks = set(range(comm.world_size))
        while comm.rank in ranks:
            try:
                comm.group(sorted(ranks), name="replica's parting").barrier_async().wait(_PARTING_S)
                return True
            except driftsum.AgentLost:
                return comm.replica_size == 1 or len(comm.layout) == 1
            except driftsum.Error as error:
                lost = policy.whole_replicas(error.ranks) & ranks
                if not (isinstance(error, driftsum.Incomplete) and lost):
                    return False
                ranks -= lost
        return not ranks

    def _allow_save_between(self) -> None:
        """The script may end, or wait in another job, and never come to this one's next loop."""
        known = {id(it) for module in self._modules for _, it in _tensors_of(module)}
        is_alone = all(id(it) in known for _, it in self._of_all_models())
        self._alone_at = self._position.here if is_alone else None
        if self._has_final():
            self._final_vote = self._comparison.vote()
            self._attempts.comm._native.allow_save_between()

    def _has_final(self, is_parting: bool = False) -> bool:
        """Whether the script is between loops, and all state is kept as the last one left it."""
        position, here = self._position, self._position.here
        is_all = self._attempts.number == 1 or (is_parting and self._alone_at == here)
        is_plain = is_all and not self.framework and position.has_state
        return is_plain and here in position.history.ended and here in position.finals.kept

    def keep_before_stop(self) -> None:
        """A stop that answers a pre-emption ends the launch, and not the training.

        So no file may hold that stop, or what the script does after it, unless the job trains on.
        """
        self._position.before_stop = self._position.before_stop or self.copy_for_a_file()

    def copy_for_a_file(self) -> list[Any]:
        self._attempts.sharded.reshard()
        return copy.deepcopy(self._for_a_file())

    def _for_a_file(self, is_parting: bool = False) -> list[Any]:
        (here, history, _), commits, are_spread, state, *rest = self._for_a_rank()
        history["wants_stop"] &= not self._attempts.may_be_told_to_end
        if self._has_final(is_parting):
            # A resumed script ends the last loop with a commit, and runs the lines after it again.
            loop, state = self._position.here, self._position.finals.take(here)[0]
            ended = history["ended"] = dict(history["ended"])
            is_early = ended.pop(loop) < loop.until
            history |= {"wants_stop": is_early, "hooks": ENDED} if loop.kind == TRAIN else {}
        return [[here, history], commits, are_spread, state, *rest]

    def _for_a_rank(self) -> list[Any]:
        assert self._position.has_state, "the library chooses a donor that has committed"
        if self._attempts.undo:
            self._attempts.sharded.reshard()
        are_spread = self._initial.are_spread or self._attempts.updates.value > 0
        # The script may still use what earlier `Replica`s have trained, and this one lacks.
        known = {id(it) for module in self._modules for _, it in _tensors_of(module)}
        if not are_spread:
            # The first replica's replacement needs them all before it has built this model.
            past = self._position.models[: self._attempts.number - 1]
            known -= {id(it) for model in past for _, it in model.named_tensors()}
        earlier = {
            key: as_bytes(local(it).cpu().contiguous())
            for key, it in self._of_all_models()
            if id(it) not in known and has_values(local(it))
        }
        commits = self._attempts.comm.committed
        place, framework = self._position.state_dict(), self.framework
        progress = framework.state_dict() if framework else None
        with self._attempts.as_committed() as state_of:
            state = self._shared.save(state_of)
            # The body's own buffers are about to be put back in this memory.
            state = copy.deepcopy(state) if self._attempts.undo else state
        if self._attempts.comm._native.saves_to_file():
            self._comparison.vouch(
                self._final_vote if self._has_final() else self._comparison.vote()
            )
        results = self._attempts.policy.results.state_dict()
        replayed: dict[str, Any] = {"results": results, "finals": self._position.finals.kept}
        replayed["unwritten"] = [] if self._attempts.updates.value else self._initial.unwritten
        return [place, commits, are_spread, state, earlier, progress, replayed]

    def load(self, saved: list[Any]) -> None:
        """A process that is behind loads what it can, for its script to read. It has no state."""
        place, commits, are_spread, state, earlier, progress = saved[:_PAST]
        position = self._position
        if position.has_state and position.ended_with == commits == self._attempts.comm.committed:
            # Its loop was over already. Until a commit, each attempt brings that file again.
            return
        position.has_state, position.ended_with, self._parting = False, None, None
        position.load_state_dict(place)
        self._attempts.policy.results.load_state_dict(_past_in(saved).get("results", {}))
        position.finals.load(_past_in(saved).get("finals", {}))
        position.heals, position.healed_at = position.heals + 1, commits
        # The job will start its next `Replica` from the weights that this rank is about to build.
        is_earlier = (position.job or position.here).replica > self._attempts.number
        is_awaited = is_earlier and not are_spread and self._attempts.comm.replica == 0
        # In the job's own loop these come with `state`, and `initial` may keep this rank's.
        own = () if position.job else _tensors_of(self._modules[0])
        later = {id(it) for _, it in own}
        for key, tensor in self._of_all_models():
            if id(tensor) in later:
                continue
            data, part = earlier.get(key), local(tensor)
            # The script may have resized or converted it since, for the `Replica` that is to start.
            if data is not None and data.size and (are_spread or _has_bytes(part, data.size)):
                write(tensor, torch.from_numpy(data).view(part.dtype).view(part.shape))
            elif is_awaited and tensor.requires_grad and has_values(part):
                # A copy of these untrained weights must not pass for ones that it has read.
                part.fill_(torch.nan)
        if is_awaited:
            self._initial.note_earlier_models()
        if (position.job or position.here).replica == self._attempts.number:
            if self.framework:
                self.framework.load_state_dict(progress)
            # The script may have yet to make its model what the job's is, as by pruning.
            misfits = [driftsum.Mismatch] if position.job else []
            with position.changing_state(), contextlib.suppress(*misfits):
                unwritten = _past_in(saved).get("unwritten", [])
                self._initial.heal(lambda: self._shared.load(state), are_spread, unwritten)
        position.has_state = position.job is None
        if position.has_state and position.source == THE_JOB:
            self._attempts.comm._native.allow_save_of_loaded()

    def _of_all_models(self) -> Iterator[tuple[str, Tensor]]:
        for number, model in enumerate(self._position.models):
            for name, tensor in model.named_tensors():
                yield f"{number} {name}", tensor


def fetch_results(comm: driftsum.Communicator, policy: Policy) -> None:
    """For a replacement's set-up. It takes a heal, and keeps only the record of the job's calls."""
    phase, answers = policy.phase, list[Any]()
    comm._native.save_only_on_entry()
    comm.share_state(lambda: None, lambda it: answers.append(_past_in(it).get("results", {})))
    while not answers:
        with comm.iteration(lambda: None) as attempt:
            if not attempt._attempt.is_aborted():
                # A job that has yet to commit sends no state.
                answers.append({})
            step_out(position_in(comm), attempt)
            raise driftsum.Aborted("this rank has yet to set its training up")
    policy.phase = phase
    policy.results.load_state_dict(answers[0])


def _past_in(saved: list[Any]) -> Any:
    """Files of format 1 have none."""
    return saved[_PAST] if saved[_PAST:] else {}


def _has_bytes(tensor: Tensor, count: int) -> bool:
    return has_values(tensor) and tensor.nbytes == count


def _tensors_of(model: nn.Module) -> list[tuple[str, Tensor]]:
    return [*model.named_parameters(), *model.named_buffers()]
