"""Habits that `Replica` can't keep right. Each is refused at once, without waiting for a fault."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import ChainedScheduler, LRScheduler
from torch.utils.data.dataloader import _BaseDataLoaderIter

from driftsum import ConfigError
from driftsum.torch._backend.policy import Phase, Policy
from driftsum.torch._replica.batches import Batches
from driftsum.torch._state.carried import Stateful, groups_of
from driftsum.torch._state.digest import Facts

_STEPS_ITSELF = (
    "Replica steps the {0} itself, once the iteration has committed. Take {0}.step() out of the "
    "loop, or make it part of the function that you pass as update="
)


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
        self._optimized = {id(it): it for it in parameters_of(optimizer)}
        self._averaged = {id(it): it for it in model.parameters()}
        self._check_loader = check_loader
        self.framework_steps = False
        """Whether a framework steps the optimizer, having waited for the commit."""
        self._shared_keys: set[str] = set()
        # The count of updates, and each scheduler's count, after the last loop.
        self._after_loop: tuple[int, list[int]] | None = None
        for part in (optimizer, *state):
            if isinstance(part, Optimizer):
                part.register_step_pre_hook(self._before_step)

    def check_start(self, state_facts: Facts, may_heal: bool) -> None:
        if self._policy.unguarded and may_heal:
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
        if any(id(it) not in self._optimized for it in parameters_of(self._optimizer)):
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
        if self.framework_steps and optimizer is self._optimizer:
            return
        if phase is Phase.BODY or (phase is Phase.ON_COMMIT and not is_idle(optimizer)):
            raise ConfigError(_STEPS_ITSELF.format("optimizer"))


def _epoch_of(scheduler: LRScheduler) -> int:
    """A `ChainedScheduler` has no count of its own, and a script's own class may have none."""
    links = scheduler._schedulers if isinstance(scheduler, ChainedScheduler) else ()
    return getattr(scheduler, "last_epoch", _epoch_of(links[0]) if links else 0)


def is_idle(optimizer: Optimizer) -> bool:
    """A checkpoint makes a fresh optimizer's state by a step at a learning rate of 0."""
    return not any(group.get("lr", 1) for group in groups_of(optimizer))


def parameters_of(optimizer: Optimizer) -> Iterator[Tensor]:
    return (it for group in groups_of(optimizer) for it in group["params"])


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
