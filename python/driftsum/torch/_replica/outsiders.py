"""Parameters that a body uses, but that no heal would bring: trained ones, and frozen ones."""

import contextlib
import json
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils._pytree import tree_leaves
from torch.utils.hooks import RemovableHandle
from torch.utils.weak import WeakIdKeyDictionary

from driftsum import Aborted, AgentLost, ConfigError
from driftsum.torch._replica import module_calls
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.habits import parameters_of
from driftsum.torch._replica.layout import may_heal
from driftsum.torch._state.carried import Stateful, has_values, local, memory_of
from driftsum.torch._state.digest import digest, number_of, shape_of, spread

_REGISTER = (
    "Pass it in Replica's `state`. To copy the model into it between loops, use load_state_dict"
)
# Each parameter of a `Replica`'s model, with its digest when a body was first watched.
_first_digests = WeakIdKeyDictionary()


def _registered(attempts: Attempts, state: Sequence[Stateful]) -> set[int]:
    """The memory of all that a heal brings."""
    models = attempts.position.models
    shared: list[Any] = [it for model in models for it in model.parameters()]
    shared += tree_leaves([it.state_dict() for it in state])
    return memory_of(it for it in shared if isinstance(it, Tensor))


class TrainedOutsiders:
    """Notices a parameter outside the model that backward feeds and a script's `update` changes.

    To walk backward's graph costs time. So that is done only in the bodies that are watched anyway.
    In between, an optimizer's hook sees a parameter get its first gradient.
    """

    def __init__(self, attempts: Attempts, state: Sequence[Stateful]) -> None:
        self._attempts, self._state = attempts, state
        self._fed: dict[Tensor, str] = {}
        self._stepped, self._unfed = set[int](), set[int]()
        self._optimizers = weakref.WeakSet[Optimizer]()
        self.new_optimizers: list[Optimizer] = []
        """Those that the last update has stepped for the first time."""

    @contextlib.contextmanager
    def body(self, is_watched: bool) -> Iterator[None]:
        self._fed = {}
        if not is_watched:
            yield
            return
        leaves: set[Tensor] = set()
        backward = torch.autograd.backward

        def noted(roots: Any, *arguments: Any, **options: Any) -> None:
            leaves.update(_leaves_of(roots))
            backward(roots, *arguments, **options)

        torch.autograd.backward = noted  # type: ignore[assignment]
        try:
            yield
        finally:
            torch.autograd.backward = backward
        self._note_fed([it for it in leaves if it.grad is not None])

    def update(self) -> RemovableHandle:
        def note(optimizer: Optimizer, *_: object) -> None:
            if optimizer not in self._optimizers:
                self._optimizers.add(optimizer)
                self.new_optimizers.append(optimizer)
            new = [it for it in parameters_of(optimizer) if id(it) not in self._stepped]
            self._stepped.update(id(it) for it in new if it.grad is not None)
            if late := [it for it in new if it.grad is not None and id(it) in self._unfed]:
                self._note_fed(late)
            self._unfed.update(map(id, new))

        self.new_optimizers = []
        return register_optimizer_step_pre_hook(note)

    def _note_fed(self, parameters: list[Tensor]) -> None:
        known = _registered(self._attempts, self._state)
        self._fed |= {it: digest(it) for it in parameters if not memory_of([it]) <= known}

    def check_update(self) -> None:
        fed, self._fed = self._fed, {}
        if any(digest(it) != before for it, before in fed.items()):
            raise ConfigError(
                "`update` trains a parameter that isn't in the model, so Replica would neither "
                "average its gradient nor heal it. Register it in the model, or put it in `state`"
            )


def _leaves_of(roots: Any) -> list[Tensor]:
    waiting: list[Any] = [getattr(it, "grad_fn", None) for it in tree_leaves(roots)]
    seen: set[Any] = {None}
    while waiting:
        if (node := waiting.pop()) not in seen:
            seen.add(node)
            waiting += [it for it, _ in node.next_functions]
    return [it.variable for it in seen if hasattr(it, "variable")]


class Teachers:
    """Compares the digests of the modules that a body calls, but that aren't registered.

    Every process must build such a teacher, or reference model, alike. One that was copied from the
    model in the course of training can't be, and is refused before any fault.
    """

    def __init__(self, attempts: Attempts, state: Sequence[Stateful], peers: Sequence[int]) -> None:
        self._attempts, self._state = attempts, state
        self._peers = attempts.comm.group(peers, name="replica's teachers")
        # The teachers' digests that trained parameters had too, in the last body that was watched.
        self._copies: set[str] = set()

    @contextlib.contextmanager
    def body(self, is_watched: bool) -> Iterator[None]:
        """All ranks of an attempt watch its body, or none."""
        with module_calls.noted(is_watched) as called:
            yield
        if not is_watched:
            return
        attempts = self._attempts
        attempts.sharded.reshard()
        known, facts = _registered(attempts, self._state), dict[str, list[str]]()
        for module in called:
            for name, it in module.named_parameters():
                if has_values(local(it)) and known.isdisjoint(memory_of([it])):
                    key = f"{type(module).__name__}.{name} of {shape_of(it)}"
                    facts.setdefault(key, []).append(digest(it))
        differing = None
        with contextlib.suppress(Aborted, AgentLost):
            differing = self._differing(facts)
        if differing:
            attempts.position.refusal = ConfigError(
                f"this rank has been healed, but has another {differing} than the job has. That "
                f"module is neither in the model nor in `state`, so no heal brings it. {_REGISTER}"
            )
            raise attempts.position.refusal
        if not attempts.position.heals and may_heal(attempts.comm, attempts.policy):
            self._check_uncopied(facts)

    def _differing(self, facts: dict[str, list[str]]) -> str | None:
        """The rank that has gone longest without a heal has missed the least of the script."""
        position, peers = self._attempts.position, self._peers
        own, healed_at = number_of(facts), position.healed_at
        seniority = healed_at * peers.world_size + peers.rank
        unhealed = [own, -own] if healed_at < 0 else [np.iinfo(np.int64).max] * 2
        peers.all_reduce(least := np.array([own, -own, *unhealed, seniority], np.int64), op="min")
        position.history.teachers_differ |= bool(least[2] < -least[3])
        if least[0] == -least[1] or position.history.teachers_differ:
            return None
        theirs = json.loads(spread(peers, json.dumps(facts), int(least[4] % peers.world_size)))
        for name, digests in facts.items():
            # Which of several alike a body calls may depend on its data.
            ours, others = set(digests), set(theirs.get(name, ()))
            if not (ours <= others or ours >= others):
                return name
        return None

    def _check_uncopied(self, facts: dict[str, list[str]]) -> None:
        """A copy that the script renews in each body is right. This one has fallen behind."""
        models = self._attempts.position.models
        trained = set()
        for it in (it for model in models for it in model.parameters() if has_values(local(it))):
            if it not in _first_digests:
                _first_digests[it] = digest(it)
            elif facts and (now := digest(it)) != _first_digests[it]:
                trained.add(now)
        names = {it: name for name, digests in facts.items() for it in digests}
        stale, self._copies = self._copies.intersection(names) - trained, trained & names.keys()
        if stale:
            raise ConfigError(
                f"the body calls a module whose {names[min(stale)]} was copied from the model in "
                f"the course of training. A replacement could not make that copy. {_REGISTER}"
            )
