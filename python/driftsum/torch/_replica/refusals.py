"""Habits that `Replica` can't keep right. Each is refused at once, without waiting for a fault."""

import contextlib
import os
import re
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.distributed.tensor import DTensor
from torch.nn.parallel import DistributedDataParallel
from torch.optim import LBFGS, Optimizer
from torch.optim.lr_scheduler import ChainedScheduler, LRScheduler
from torch.utils._pytree import tree_leaves
from torch.utils.data import DataLoader
from torch.utils.data.dataloader import _BaseDataLoaderIter
from torch.utils.hooks import RemovableHandle

from driftsum import ConfigError
from driftsum.torch._backend.policy import Phase, Policy, WouldBeIncomplete
from driftsum.torch._replica.batches import Batches
from driftsum.torch._state import digest as _digest
from driftsum.torch._state.carried import Stateful, groups_of, has_values, local

_PIPELINE = re.compile(r"(^|_)pp($|_)|pipe|stage", re.IGNORECASE)
# A loss scale that starts too high makes a script skip its first batches: up to 16 in float16.
_MOST_CLEARED = 20
_STEPS_ITSELF = (
    "Replica steps the {0} itself, once the iteration has committed. Take {0}.step() out of the "
    "loop, or make it part of the function that you pass as update="
)


def spans_replicas(parameter: Tensor, replica_size: int) -> bool:
    """Whether its mesh reaches into other replicas, as under HSDP. Refuses a mesh that is askew."""
    if not isinstance(parameter, DTensor):
        return False
    replicas = parameter.device_mesh.mesh // replica_size
    if replicas.min() == replicas.max():
        return False
    for dimension, placement in enumerate(parameter.placements):
        if not placement.is_replicate() and replicas.diff(dim=dimension).any():
            raise ConfigError(
                f"a parameter is sharded over more than the {replica_size} consecutive ranks of a "
                "replica. Check replica_size, and put the mesh's replicate dimension first"
            )
    return True


def check_stages(model: nn.Module, replica_size: int) -> None:
    """Stages that look alike would pass for replicas, and all get the first one's weights."""
    for mesh in {it.device_mesh for it in model.parameters() if isinstance(it, DTensor)}:
        root = mesh._get_root_mesh()
        for dimension, name in enumerate(root.mesh_dim_names or ()):
            if _PIPELINE.search(name) and (root.mesh // replica_size).diff(dim=dimension).any():
                raise ConfigError(
                    f'the mesh\'s dimension "{name}" puts the stages of a pipeline in different '
                    "replicas, but a replica is consecutive ranks that hold the whole model. Put "
                    "the replicate dimension first, and count all stages in replica_size"
                )


def check_ddp(ddp: DistributedDataParallel, replica_size: int) -> None:
    if ddp.static_graph:
        raise ConfigError("Replica can't take over DDP with static_graph=True")
    ranks = dist.get_process_group_ranks(ddp.process_group)
    if len({rank // replica_size for rank in ranks}) < len(ranks):
        raise ConfigError(
            f"DDP averages within a replica of {replica_size} ranks, but Replica takes it over and "
            "averages only across replicas. If each rank holds the whole model, set replica_size=1"
        )


def check_optimizer(optimizer: Optimizer, model: nn.Module, state: Sequence[Stateful]) -> None:
    if isinstance(optimizer, LBFGS):
        raise ConfigError("LBFGS computes gradients within its step, where Replica averages none")
    known = set(map(id, model.parameters()))
    if any(id(it) not in known for group in groups_of(optimizer) for it in group["params"]):
        raise ConfigError(
            "the optimizer has a parameter that isn't in the model, so Replica would neither "
            "average its gradient nor heal it. Register it in the model, or pass an "
            "nn.ModuleList that holds both. Make the optimizer after sharding the model"
        )
    if any(isinstance(part, DataLoader) for part in state):
        raise ConfigError(
            "`state` is the same in all replicas, and a loader's place is each rank's own. Read "
            "the loader through driftsum.torch.Batches, which resumes it"
        )


def check_earlier_replica(policy: Policy) -> None:
    if may_heal(policy):
        raise ConfigError(
            "this Replica trains after a later one was made, but a heal carries only the newest "
            "one's state. To train two models by turns, give one Replica an nn.ModuleList of both, "
            "the second optimizer in `state`, and an `update` that steps them"
        )


def may_heal(policy: Policy) -> bool:
    return policy.may_lose_replicas or os.environ.get("TORCHELASTIC_MAX_RESTARTS", "0") != "0"


class Habits:
    """Watches how the script uses its optimizer, schedulers, data and collectives."""

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        state: Sequence[Stateful],
        policy: Policy,
        stepped: Sequence[LRScheduler],
        check_loader: bool,
    ) -> None:
        """`stepped` are the schedulers that `Replica` steps."""
        self._optimizer, self._policy, self._stepped = optimizer, policy, stepped
        self._group_sizes = [len(group["params"]) for group in groups_of(optimizer)]
        self._model = model
        self._optimized = {id(it): it for it in _parameters_of(optimizer)}
        self._averaged = {id(it): it for it in model.parameters()}
        self._check_loader = check_loader
        self._shared_keys: set[str] = set()
        # The count of updates, and each scheduler's count, after the last loop.
        self._after_loop: tuple[int, list[int]] | None = None
        for part in (optimizer, *state):
            if isinstance(part, Optimizer):
                part.register_step_pre_hook(self._before_step)

    def check_start(self, state_facts: _digest.Facts) -> None:
        if self._policy.unguarded and may_heal(self._policy):
            raise ConfigError(
                f"the script has called {self._policy.unguarded} before its first iteration. A "
                "replacement would be alone in that call, and fail. Make it only `if not "
                "comm.joined_late`, and put its result in `state` if a replacement needs it"
            )
        # By keys, since a part of `state` may be a wrapper of a scheduler or a scaler.
        self._shared_keys = {name.rpartition(".")[2] for name in state_facts}
        is_scheduled = hasattr(self._optimizer.step, "_wrapped_by_lr_sched")
        if is_scheduled and "last_epoch" not in self._shared_keys:
            raise ConfigError(
                "the optimizer has a learning-rate scheduler, which a replacement would start "
                "again. Pass state=[scheduler], and take scheduler.step() out of the loop"
            )

    @contextlib.contextmanager
    def body(self) -> Iterator[None]:
        """Around every body, since a script may step its scheduler only at an epoch's end."""
        epochs = list(map(_epoch_of, self._stepped))
        yield
        if epochs != list(map(_epoch_of, self._stepped)):
            raise ConfigError(_STEPS_ITSELF.format("scheduler"))

    @contextlib.contextmanager
    def loop(self, updates: Callable[[], int]) -> Iterator[None]:
        if self._after_loop and self._after_loop[0] == updates():
            self._check_unstepped(self._after_loop[1])
        self._after_loop = None
        yield
        self._after_loop = updates(), list(map(_epoch_of, self._stepped))

    @contextlib.contextmanager
    def on_commit(self) -> Iterator[None]:
        epochs = list(map(_epoch_of, self._stepped))
        yield
        self._check_unstepped(epochs)

    def _check_unstepped(self, epochs: list[int]) -> None:
        """Outside a body a script may load or restart a schedule, so only one step is refused."""
        if any(_epoch_of(it) == old + 1 for it, old in zip(self._stepped, epochs, strict=True)):
            raise ConfigError(_STEPS_ITSELF.format("scheduler"))

    @contextlib.contextmanager
    def first_body(self) -> Iterator[None]:
        requests = Batches._requests
        with (
            _calls(GradScaler, "scale") as scalers,
            _calls(_BaseDataLoaderIter, "__next__") as read,
        ):
            yield
        if any(it.is_enabled() for it in scalers) and "_growth_tracker" not in self._shared_keys:
            raise ConfigError(
                "the body uses a GradScaler, whose scale a replacement would lack. Pass "
                "state=[scaler], and take its step() and update() out of the loop"
            )
        # A loader that has been read to its end was an evaluation's.
        if self._check_loader and requests == Batches._requests and any(read.values()):
            raise ConfigError(
                "the body reads from a DataLoader. After an abort it would skip data, and a "
                "replacement would start again from the beginning. Read driftsum.torch.Batches("
                "loader)[i] instead, or pass check_loader=False if the script keeps its own place"
            )

    def check_optimized(self) -> None:
        if [len(group["params"]) for group in groups_of(self._optimizer)] != self._group_sizes:
            raise ConfigError(
                "the optimizer has gained or lost parameters, so its state would not fit a "
                "replacement's. Give it all from the start, and freeze those that train only later"
            )
        if any(id(it) not in self._optimized for it in _parameters_of(self._optimizer)):
            raise ConfigError(
                "a parameter of an optimizer has been replaced, and Replica would not average the "
                "new one's gradient. Make a new optimizer and a new Replica after replacing a layer"
            )

    def check_model(self) -> None:
        """Call it while FSDP2's modules are sharded, since it swaps their parameters otherwise."""
        if any(id(it) not in self._averaged for it in self._model.parameters()):
            raise ConfigError(
                "the model has a new parameter, whose gradient Replica would not average. Make a "
                "new optimizer and a new Replica after adding or replacing a layer"
            )

    def _before_step(self, optimizer: Optimizer, *_: object) -> None:
        phase = self._policy.phase
        if phase is Phase.BODY or (phase is Phase.ON_COMMIT and not is_idle(optimizer)):
            raise ConfigError(_STEPS_ITSELF.format("optimizer"))


def _epoch_of(scheduler: LRScheduler) -> int:
    """A `ChainedScheduler` has no count of its own, and a script's own class may have none."""
    links = scheduler._schedulers if isinstance(scheduler, ChainedScheduler) else ()
    return getattr(scheduler, "last_epoch", _epoch_of(links[0]) if links else 0)


def is_idle(optimizer: Optimizer) -> bool:
    """A checkpoint makes a fresh optimizer's state by a step at a learning rate of 0."""
    return not any(group.get("lr", 1) for group in groups_of(optimizer))


def _parameters_of(*optimizers: Optimizer) -> Iterator[Tensor]:
    return (it for its in optimizers for group in groups_of(its) for it in group["params"])


class Clearing:
    """Notices a `zero_grad()` that was left at the body's end, with which the model never learns.

    A body may also clear its gradients to skip a bad batch, even its first few. So the script is
    refused only if no body has kept any, after `_MOST_CLEARED` bodies or in a loop's last.
    """

    def __init__(self, model: nn.Module) -> None:
        self._parameters = list(model.parameters())
        self._hooks: list[RemovableHandle] = []
        self._has_computed = self._has_kept = False
        self._cleared = 0

    @contextlib.contextmanager
    def body(self, is_whole: Callable[[], bool], is_last: bool) -> Iterator[None]:
        """Enter it before `Gradients` adds its own hooks, which take the gradients away."""
        if self._has_kept:
            yield
            return
        self._hooks = self._hooks or [
            it.register_post_accumulate_grad_hook(self._note)  # type: ignore[no-untyped-call]
            for it in self._parameters
            if it.requires_grad
        ]
        self._has_computed = False
        yield
        if not is_whole():
            return
        if any(map(has_gradient, self._parameters)):
            self._has_kept = True
            for hook in self._hooks:
                hook.remove()
        elif self._has_computed:
            self._cleared += 1
            if self._cleared >= (2 if is_last else _MOST_CLEARED):
                raise ConfigError(
                    "every body so far has cleared its gradients, which Replica applies only after "
                    "it. Take zero_grad() out of the loop: Replica does that before each body"
                )

    def _note(self, parameter: Tensor) -> None:
        self._has_computed = self._has_computed or has_gradient(parameter)


def has_gradient(parameter: Tensor) -> bool:
    return parameter.grad is not None and bool(local(parameter.grad).to_dense().any())


class Replays:
    """Notices a CUDA graph of backward whose gradients never reach the parameters.

    A replay runs no hook, and writes to the tensors that were each `grad` at its capture. But every
    body begins with `grad=None`. So those tensors are watched, until a later body gives their
    parameters a gradient.
    """

    def __init__(self, parameters: Sequence[nn.Parameter]) -> None:
        self._unseen: Sequence[Tensor] = parameters
        self._watched: dict[Tensor, Tensor] = {}

    def watch(self, parameter: Tensor) -> None:
        if parameter.grad is not None:
            self._watched[parameter] = parameter.grad

    @contextlib.contextmanager
    def body(self, is_whole: Callable[[], bool]) -> Iterator[None]:
        """Enter it before the gradients are cleared, and leave it once they are averaged."""
        # No hook has told us of a capture before the first body.
        for parameter in self._unseen:
            self.watch(parameter)
        self._unseen = []
        before = [(it, old, _digest.digest(old)) for it, old in self._watched.items()]
        yield
        for parameter, old, digest in before if is_whole() else ():
            if parameter.grad is None and _digest.digest(old) != digest:
                raise ConfigError(
                    "the body has written gradients to tensors that are no longer the parameters', "
                    "as a CUDA graph of backward does. After graph.replay(), set each `grad` to "
                    "the tensor that it was at the capture, and call replica.average_gradients()"
                )
            if parameter.grad is not None and self._watched[parameter] is old:
                del self._watched[parameter]


@contextlib.contextmanager
def _calls(kind: type, name: str) -> Iterator[dict[Any, bool]]:
    """The objects whose method is called meanwhile, and whether its last call has returned."""
    method, called = getattr(kind, name), dict[Any, bool]()

    def noted(thing: Any, *arguments: Any, **options: Any) -> Any:
        called[thing] = False
        result = method(thing, *arguments, **options)
        called[thing] = True
        return result

    setattr(kind, name, noted)
    try:
        yield called
    finally:
        setattr(kind, name, method)


class Outsiders:
    """Notices a parameter outside the model that the first backward feeds and `update` changes."""

    def __init__(self, model: nn.Module, state: Sequence[Stateful]) -> None:
        self._model, self._state = model, state
        self._fed: dict[Tensor, str] = {}

    @contextlib.contextmanager
    def first_body(self) -> Iterator[None]:
        leaves: set[Tensor] = set()
        backward = torch.autograd.backward

        def noted(roots: Any, *arguments: Any, **options: Any) -> None:
            waiting: list[Any] = [getattr(it, "grad_fn", None) for it in tree_leaves(roots)]
            seen: set[Any] = {None}
            while waiting:
                if (node := waiting.pop()) not in seen:
                    seen.add(node)
                    waiting += [it for it, _ in node.next_functions]
            leaves.update(it.variable for it in seen if hasattr(it, "variable"))
            backward(roots, *arguments, **options)

        torch.autograd.backward = noted  # type: ignore[assignment]
        try:
            yield
        finally:
            torch.autograd.backward = backward
        optimizers = [it for it in self._state if isinstance(it, Optimizer)]
        shared = [*self._model.parameters(), *_parameters_of(*optimizers)]
        shared += tree_leaves([it.state_dict() for it in self._state])
        known = _memory_of([it for it in shared if isinstance(it, Tensor)])
        fed = (it for it in leaves if it.grad is not None and has_values(local(it)))
        self._fed = {it: _digest.digest(it) for it in fed if known.isdisjoint(_memory_of([it]))}

    def check_update(self) -> None:
        fed, self._fed = self._fed, {}
        if any(_digest.digest(it) != before for it, before in fed.items()):
            raise ConfigError(
                "`update` trains a parameter that isn't in the model, so Replica would neither "
                "average its gradient nor heal it. Register it in the model, or put it in `state`"
            )


class CountedCalls:
    """Lets a body sum or gather across replicas, provided that no gradient can depend on it.

    While a replica is out, such a call lacks it. That skews a logged loss, which gets a warning.
    But a gradient that is then divided by the number of all replicas would be wrong. So the call
    must come once the gradients are final, which is checked in every body.
    """

    def __init__(self, parameters: Sequence[nn.Parameter]) -> None:
        self._parameters = parameters
        self._first: tuple[str, list[object]] | None = None
        # Writes through `.data` leave a tensor's version alone, so one body's are checked by value.
        self._by_value = True

    def begin(self) -> None:
        self._first = None

    def note(self, name: str, tensors: Sequence[Tensor]) -> None:
        gradients = [it.grad for it in self._parameters if it.grad is not None]
        if not gradients or not _memory_of(gradients).isdisjoint(_memory_of(tensors)):
            raise self._refusal(name)
        self._first = self._first or (name, self._marks())

    def end(self) -> None:
        if self._first:
            name, before = self._first
            if self._marks() != before:
                raise self._refusal(name)
            self._by_value = False

    def _marks(self) -> list[object]:
        return [
            it is not None and (id(it), it._version, self._by_value and _digest.digest(it))
            for it in (parameter.grad for parameter in self._parameters)
        ]

    @staticmethod
    def _refusal(name: str) -> Exception:
        return WouldBeIncomplete(
            f"gradients may depend on this {'SUM' if name == 'all_reduce' else name} across "
            "replicas, which would lack any replica that is out. If it is only for logging, make "
            "it after backward() and clipping, or in on_commit. Otherwise use ReduceOp.AVG, or "
            "pass partial_sums=True to Replica and divide by len(replica.present)"
        )


def _memory_of(tensors: Sequence[Tensor]) -> set[int]:
    parts = (local(it) for it in tensors if not it.is_sparse)
    return {part.untyped_storage().data_ptr() for part in parts if part.numel()}
