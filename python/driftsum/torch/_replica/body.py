"""What is done before and after the script's body in each attempt."""

import contextlib
import functools
import itertools
import warnings
from collections.abc import Iterable, Iterator, Sequence

import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor
from torch.nn.modules.batchnorm import _NormBase
from torch.optim import Optimizer

from driftsum import Aborted, AgentLost, Timeout
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.policy import Phase
from driftsum.torch._backend.tolerant import TolerantGroup
from driftsum.torch._replica import layout
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.gradient_checks import Clearing, CountedCalls, Replays
from driftsum.torch._replica.gradients import Gradients, runs
from driftsum.torch._replica.habits import parameters_of
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.reducers import Reducers
from driftsum.torch._replica.update import clear_scalers, optimizers_in, share_unscaling
from driftsum.torch._state.carried import Stateful, local, write
from driftsum.torch._state.own import OwnBuffers
from driftsum.torch._state.undo import Undo


class Body:
    """Has a body begin with no gradients, and end with their averages over the replicas."""

    def __init__(
        self,
        context: Context,
        attempts: Attempts,
        model: nn.Module,
        optimizer: Optimizer,
        state: Sequence[Stateful],
        initial: InitialWeights,
        peers: Sequence[int],
        bucket_bytes: int,
    ) -> None:
        self._context, self._attempts, self._initial = context, attempts, initial
        self._model, self._optimizers, self._state = model, optimizers_in(optimizer, state), state
        self._peers = TolerantGroup(context, peers, "replica's peers")
        self._bucket_bytes = bucket_bytes
        size = context.comm.replica_size or 1
        roots = [model, *(it for it in state if isinstance(it, nn.Module))]
        modules = list(dict.fromkeys(it for root in roots for it in root.modules()))
        likely = [
            *model.parameters(),
            *(it for own in self._optimizers for it in parameters_of(own)),
        ]
        listed = dict.fromkeys([*likely, *(it for root in roots for it in root.parameters())])
        self._parameters = parameters = list(filter(_may_get_gradients, listed))
        self._reducers = Reducers(model, modules, parameters, size, self.no_sync)
        self._norms = [it for it in modules if isinstance(it, _NormBase) and len(peers) > 1]
        others = [it for it in model.modules() if not isinstance(it, _NormBase) and len(peers) > 1]
        group = context.comm.group(peers, name="replica's own buffers")
        self.own_buffers, self._has_peers = OwnBuffers(model, others, group), len(peers) > 1
        attempts.round_attempt = self.own_buffers.round_attempt
        context.policy.on_outputs = self.own_buffers.note_outputs
        averaged = [it for it in parameters if not layout.spans_replicas(it, size)]
        self._clearing, self._replays = Clearing(parameters), Replays(averaged)
        self._counted = CountedCalls(parameters)
        self.gradients = Gradients(
            averaged, listed.keys() - likely, self._peers, bucket_bytes, self._replays.watch
        )

    def clear_gradients(self) -> None:
        # A wrapper's may also clear copies of its own.
        for optimizer in self._optimizers:
            optimizer.zero_grad()
        for parameter in self._parameters:
            parameter.grad = None

    @contextlib.contextmanager
    def no_sync(self) -> Iterator[None]:
        self.gradients.eager = False
        try:
            yield
        finally:
            self.gradients.eager = True

    @contextlib.contextmanager
    def run(
        self,
        undo: Undo,
        is_last: bool,
        checks: Iterable[contextlib.AbstractContextManager[None]],
        may_stop: bool,
    ) -> Iterator[None]:
        """`checks` surround the script's own code, and the averaging.

        `may_stop`: that code may call `stop()`, of which the peers must hear before the commit.
        """
        attempts, policy = self._attempts, self._attempts.policy
        policy.phase, policy.on_counted, policy.disturbed = Phase.BODY, self._counted.note, False

        def is_whole() -> bool:
            return not attempts.is_aborted

        try:
            with self._replays.body(is_whole), self._reducers.body():
                self._prepare(undo)
                with contextlib.ExitStack() as stack:
                    if not attempts.comm._joined_late:
                        stack.enter_context(self._clearing.body(is_whole, is_last))
                    for check in checks:
                        stack.enter_context(check)
                    self.gradients.begin()
                    self._counted.begin()
                    yield
                    if is_whole():
                        self._counted.end()
                    # Before the checks' own calls, since other replicas may be in backward().
                    self._finish_gradients()
                self._copy_from_first_replica(self._running_statistics())
                self._context.fence()
                if self.own_buffers.are_anywhere or (may_stop and self._has_peers):
                    self._exchange_with_peers(undo)
        finally:
            self.gradients.end()
            policy.phase = Phase.BARE

    def spread_initial_weights(self, undo: Undo) -> None:
        """Once all of them have arrived, the job may go on without the first replica."""
        tensors = itertools.chain(self._model.parameters(), self._model.buffers())
        if self._attempts.updates.value == 0 and self._copy_from_first_replica(tensors):
            self._initial.note_spread()
            # An abort leaves the first replica's weights here, so it must leave its buffers.
            undo.keep_buffers()

    def renew_own_buffers(self) -> None:
        """A hook may have changed only some replicas', which no donor could tell by itself."""
        if (own := self.own_buffers).are_outdated:
            self._attempts.together(lambda: own.renew(bool(self._reducers.shared_buffers())))

    def _prepare(self, undo: Undo) -> None:
        self._model.zero_grad()
        self.clear_gradients()
        clear_scalers(self._state)
        self.spread_initial_weights(undo)
        if self._attempts.updates.value:
            self._copy_from_first_replica(self._reducers.shared_buffers())

    def _finish_gradients(self) -> None:
        if (root := self.gradients.finish_body()) is not None:
            take = functools.partial(self._peers.broadcast_from_member, root=root)
            share_unscaling(self._state, self._optimizers, lambda it: take([it]).wait())

    def _exchange_with_peers(self, undo: Undo) -> None:
        """Their own buffers, and whether any of them has called `stop()`."""
        own, is_shared = self.own_buffers, self._reducers.shared_buffers()
        changed = undo.changed_modules(own.modules) if own.are_anywhere else set()
        attempts, history = self._attempts, self._attempts.position.history
        # A peer could save a stop that answers a signal as if it were final.
        stops = history.wants_stop and not attempts.handles_notices
        try:
            with contextlib.suppress(Aborted, AgentLost):
                keep, stops = own.exchange(changed, bool(is_shared), stops)
                attempts.at_commit(keep)
                history.wants_stop |= stops
        except Timeout as error:
            # As in the vote, a body that is slow to end costs the attempt and not the job.
            raise Aborted(str(error)) from error

    def _running_statistics(self) -> list[Tensor]:
        """No gradient depends on them, but evaluations and copies in `state` do.

        Other buffers stay each replica's own, since they may be caches of any shape.
        """
        return [it for norm in self._norms for it in norm.buffers(recurse=False)]

    def _copy_from_first_replica(self, tensors: Iterable[Tensor]) -> bool:
        """False after an abort. Each tensor then holds some replica's value until the next try."""
        for run in runs(tensors, self._bucket_bytes):
            copies = [local(tensor).clone() for tensor in run]
            work = self._peers.broadcast_from_member(copies, self._attempts.present[0])
            work.wait()
            if work.aborted:
                return False
            for tensor, copy in zip(run, copies, strict=True):
                if isinstance(tensor, DTensor) and not torch.equal(local(tensor), copy):
                    # PyTorch never spreads shards, so the script meant them to be as they are.
                    warnings.warn(
                        "this rank's initial shards differ from the first replica's, which replace "
                        "them. Replicas must hold the same model, and not stages of a pipeline",
                        stacklevel=1,
                    )
                write(tensor, copy)
        return True


def _may_get_gradients(parameter: Tensor) -> bool:
    """A quantised one never does."""
    is_inexact = parameter.is_floating_point() or parameter.is_complex()
    is_ordinary = type(local(parameter)) is Tensor and not parameter.is_inference()
    return parameter.requires_grad or (is_inexact and is_ordinary)
