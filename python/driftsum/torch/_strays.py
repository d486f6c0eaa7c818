"""Notices an `update` that trains something which no heal would bring."""

import contextlib
import gc
import weakref
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor
from torch.optim import Optimizer

from driftsum import ConfigError
from driftsum._inputs import Inputs, Reach
from driftsum.torch import _outside
from driftsum.torch._averages import Averages
from driftsum.torch._digest import digest
from driftsum.torch._refusals import has_gradient
from driftsum.torch._state import Stateful, groups_of, has_values, local

# A write through `.data` shows only in a tensor's value. A first step may have a rate of 0.
_UPDATES_CHECKED_BY_VALUE = 2
# Parameters are searched for after 0, 1, 2, 4, 8 and so on updates, and then at this interval.
_SEARCH_EVERY = 256
# How many of its first values tell a master weight.
_HEAD = 8
# For how many updates a parameter is watched, and so kept in memory, after a hook has heard of its
# gradient. An `update` may step it only now and then.
_UPDATES_AFTER_GRADIENT = 16
# How many references a search follows from `update`, which may lead to a whole dataset.
_MOST_REFERENCES = 200_000
_KINDS = Tensor, nn.Parameter, DTensor
_TRAINS = (
    "`update` trains a parameter that isn't in the model, so Replica would neither average its "
    "gradient nor heal it. Register it in the model, or pass an nn.ModuleList that holds both. "
    "Pass a moving average of the model in state="
)
_NEW_LAYER = (
    "`update` steps a parameter that is new in the model, and Replica would not average its "
    "gradient. Make a new optimizer and a new Replica after replacing a layer"
)


class Strays:
    """Watches the parameters outside the model, and the model's optimizers outside `state`.

    To have those is no mistake: a script may train a probe to evaluate with. So one is refused only
    once `update` has changed it, and only if no `state_dict` holds it.
    """

    def __init__(self, model: nn.Module, shared: Sequence[Stateful], replicas: int) -> None:
        """`shared` is the optimizer and the parts of `state`."""
        self._model, self._shared, self._replicas = model, shared, replicas
        # Not by weak references, with which `Module.to` fails for a sharded module.
        self._parameters: list[Tensor] = []
        self._optimizers: list[weakref.ref[Optimizer]] = []
        self._gradients_before: dict[int, object] = {}
        self._changed: list[Tensor | Optimizer] = []
        # The ids of the parameters that are known to be no strays.
        self._settled: set[int] = set()
        self._heard = _Heard()
        self._is_started = self._may_heal = self._has_stepped_new_layer = False
        self._updates = self._updates_at_search = 0

    def start(self, may_heal: bool) -> None:
        """Call it before the first body. Without heals, an optimizer's state may be anywhere."""
        self._is_started, self._may_heal = True, may_heal
        modules = [self._model, *(it for it in self._shared if isinstance(it, nn.Module))]
        known = {id(it) for module in modules for it in (*module.parameters(), *module.buffers())}
        self._settled |= known
        for it in _instances(*_with_subclasses(Optimizer)) if may_heal else ():
            is_ours = any(id(its) in known for group in groups_of(it) for its in group["params"])
            if is_ours and not any(it is part for part in self._shared):
                self._optimizers.append(weakref.ref(it))

    @contextlib.contextmanager
    def body(self, update: Callable[[], object]) -> Iterator[None]:
        self._search(update)
        with _outside.noting_gradients(self._heard.fed if self._is_started else {}):
            yield

    def _search(self, update: Callable[[], object]) -> None:
        """It is too slow for every body, so it leaves a hook on each parameter for the others."""
        is_due = self._updates.bit_count() < 2 or self._updates % _SEARCH_EVERY == 0
        if self._is_started and is_due:
            watched = set(map(id, self._parameters))
            self._hook(found := _instances(*_KINDS))
            new = (it for it in found if id(it) not in self._settled and id(it) not in watched)
            for it in _reached_by(update, [it for it in new if it.requires_grad and it.is_leaf]):
                self._parameters.append(it)
                self._gradients_before[id(it)] = _gradient_mark(it)
            self._updates_at_search = self._updates

    def _hook(self, tensors: Sequence[Tensor]) -> None:
        """Also a frozen parameter, which the script may thaw."""
        unsettled = (it for it in tensors if id(it) not in self._settled and type(it) in _KINDS)
        _outside.hook(it for it in unsettled if it.requires_grad or isinstance(it, nn.Parameter))

    def after_loop(self) -> None:
        """The script may now want to free them."""
        self._heard.forget()
        self._parameters, self._gradients_before = [], {}

    @contextlib.contextmanager
    def update(self) -> Iterator[None]:
        if not self._is_started:
            yield
            return
        if self._gradients_before:
            self._parameters = list(filter(self._is_trained, self._parameters))
            self._gradients_before = {}
        watched = [*self._parameters, *_alive(self._optimizers)]
        before = [self._marks(it) for it in watched]
        stepped: list[Tensor] = []
        with self._heard.update(self._settled, watched, stepped), _outside.noting_steps(stepped):
            # With heals an average belongs in `state` too, since a replacement would lack it.
            outside = [] if self._may_heal else [*self._parameters, *self._heard.watched()]
            averages = Averages(self._model, outside)
            yield
        # The script may have made them since the last search.
        self._hook(stepped)
        if unknown := {id(it) for it in stepped if it.requires_grad} - self._settled:
            self._has_stepped_new_layer = not unknown.isdisjoint(map(id, self._model.parameters()))
        self._changed += [
            it for it, old in zip(watched, before, strict=True) if self._marks(it) != old
        ]
        self._pass_over(averages, set(map(id, stepped)))
        self._updates += 1

    def _pass_over(self, averages: Averages, stepped: set[int]) -> None:
        """They stay watched: a copy of the model whose rate starts at 0 looks like one at first."""
        searched = (it for it in self._changed if isinstance(it, Tensor) and id(it) not in stepped)
        found = averages.among([*searched, *self._heard.by_hand])
        self._changed = [it for it in self._changed if id(it) not in found]
        self._heard.by_hand = [it for it in self._heard.by_hand if id(it) not in found]

    def _is_trained(self, parameter: Tensor) -> bool:
        """A master weight that gets its gradient only from `update` may be a mere copy."""
        if id(parameter) not in self._gradients_before:
            return True
        is_new = _gradient_mark(parameter) != self._gradients_before[id(parameter)]
        return is_new and bool(_tensors_of(parameter)) and has_gradient(parameter)

    def check(self, update: Callable[[], object], facts: Callable[[], object]) -> None:
        """`facts` describes all that a heal carries."""
        if self._has_stepped_new_layer and self._replicas > 1:
            raise ConfigError(_NEW_LAYER)
        if self._heard.has_spent_gradient():
            raise ConfigError(_TRAINS)
        by_hand = {id(it) for it in self._heard.by_hand}
        changed, self._changed = [*self._changed, *self._heard.take_changed()], []
        if not changed:
            return
        self._settled |= set(map(id, changed))
        self._parameters = [it for it in self._parameters if id(it) not in self._settled]
        self._optimizers = [it for it in self._optimizers if id(it()) not in self._settled]
        parameters = [it for it in changed if isinstance(it, Tensor)]
        if parameters and not self._may_heal:
            parameters = _without_masters(parameters, self._model)
        if parameters:
            # Another thread may have changed one at the same time.
            reached = set(map(id, Inputs(update).tensors()))
            if not _show_in(facts, parameters := [it for it in parameters if id(it) in reached]):
                # A moving average of the model may get gradients that nothing reads, and is right
                # in a job without heals. But whoever applies a gradient must clear it.
                may_be_average = not self._may_heal and by_hand.issuperset(map(id, parameters))
                if not (may_be_average and any(map(has_gradient, parameters))):
                    raise ConfigError(_TRAINS)
                self._heard.spare(parameters)
                # A body may clear and refill a gradient unseen, so each search must judge them too.
                self._settled -= set(map(id, parameters))
        for it in changed:
            if isinstance(it, Optimizer) and not _show_in(facts, _tensors_of(it)):
                raise ConfigError(
                    f"`update` steps a second optimizer ({type(it).__name__}), whose state a "
                    "replacement would lack. Pass it in state="
                )

    def _marks(self, watched: Tensor | Optimizer) -> object:
        is_early = self._updates - self._updates_at_search < _UPDATES_CHECKED_BY_VALUE
        return _value_marks(watched, by_value=isinstance(watched, Tensor) and is_early)


class _Heard:
    """The parameters whose hooks have heard of a gradient in a recent body."""

    def __init__(self) -> None:
        self.fed: dict[int, Tensor] = {}
        """Those since the last update, by id. Any thread's backward adds to it."""
        self.by_hand: list[Tensor] = []
        """Those that an update has changed without an optimizer."""
        self._stepped: list[Tensor] = []
        # By id, each with the number of updates for which it is yet to be watched.
        self._recent: dict[int, tuple[Tensor, int]] = {}
        # By id, how many updates have directly followed a gradient.
        self._counts = Counter[int]()
        self._spared: set[int] = set()
        self._gradients: list[tuple[Tensor, Tensor | None]] = []

    def forget(self) -> None:
        self.fed, self._recent, self._spared, self._gradients = {}, {}, set(), []

    @contextlib.contextmanager
    def update(
        self, settled: set[int], left_out: Sequence[object], stepped: Sequence[Tensor]
    ) -> Iterator[None]:
        """By the end of the block, `stepped` holds the parameters of the update's optimizers."""
        fed, self.fed, skipped = self.fed.copy(), {}, self._spared.union(map(id, left_out))
        self._counts.update(fed.keys())
        recent = self._recent | {key: (it, _UPDATES_AFTER_GRADIENT) for key, it in fed.items()}
        self._recent = {
            key: (it, left - 1)
            for key, (it, left) in recent.items()
            if left and key not in settled and key not in skipped and type(it) in _KINDS
        }
        watched = [
            (it, key in fed and self._counts[key] <= _UPDATES_CHECKED_BY_VALUE)
            for key, (it, _) in self._recent.items()
        ]
        before = [_value_marks(*it) for it in watched]
        yield
        pairs = zip(watched, before, strict=True)
        if changed := [it for (it, by_value), old in pairs if _value_marks(it, by_value) != old]:
            optimized = set(map(id, stepped))
            for it in changed:
                (self._stepped if id(it) in optimized else self.by_hand).append(it)

    def watched(self) -> list[Tensor]:
        return [it for it, _ in self._recent.values()]

    def take_changed(self) -> list[Tensor]:
        changed, self._stepped, self.by_hand = [*self._stepped, *self.by_hand], [], []
        return changed

    def spare(self, parameters: Sequence[Tensor]) -> None:
        """From now on only one gradient of theirs is watched. They must have one."""
        self._spared |= set(map(id, parameters))
        self._gradients.append((it := next(filter(has_gradient, parameters)), it.grad))

    def has_spent_gradient(self) -> bool:
        """Whether a gradient that `spare` has noted has been cleared or replaced."""
        return any(it.grad is not old or not has_gradient(it) for it, old in self._gradients)


def _reached_by(update: Callable[[], object], parameters: list[Tensor]) -> list[Tensor]:
    """Another thread may be training the rest, and to read a `grad` as that clears it can crash."""
    if not parameters:
        return []
    try:
        reached = set(map(id, Reach(update, _MOST_REFERENCES).tensors()))
    except Exception:
        # It leads too far, or to a container that another thread has changed during the walk.
        return parameters
    return [it for it in parameters if id(it) in reached]


def _value_marks(watched: Tensor | Optimizer, by_value: bool) -> object:
    return [(id(it), it._version, by_value and digest(it)) for it in _tensors_of(watched)]


def _without_masters(parameters: Sequence[Tensor], model: nn.Module) -> list[Tensor]:
    """Leaves out each that begins as one of the model's does, but for rounding.

    That is a copy, perhaps of several in a row, whose gradient comes from the averaged ones.
    """
    weights = [it for weight in model.parameters() for it in _tensors_of(weight)]
    heads: dict[tuple[torch.dtype, int], dict[tuple[object, ...], list[Tensor]]] = {}
    for weight, head in zip(weights, map(_head, weights), strict=True):
        table = heads.setdefault((head.dtype, len(head)), {})
        table.setdefault(tuple(head.tolist()), []).append(weight)

    def is_master(tensor: Tensor) -> bool:
        head = _head(tensor)
        return any(
            # Zeros tell nothing: any two embeddings may begin with a row of padding.
            any(values) or _agree(tensor, weight)
            for (kind, size), table in heads.items()
            for values in [tuple(head[:size].to(kind).tolist())]
            for weight in table.get(values, ())
        )

    return [it for it in parameters if not any(is_master(its) for its in _tensors_of(it))]


def _agree(copy: Tensor, weight: Tensor) -> bool:
    """Whether all values that both have are the same, but for rounding."""
    ours, theirs = local(copy).flatten(), local(weight).flatten()
    return torch.equal(ours[: len(theirs)].cpu().to(theirs.dtype), theirs[: len(ours)].cpu())


def _head(tensor: Tensor) -> Tensor:
    return local(tensor).flatten()[:_HEAD].cpu()


def _show_in(facts: Callable[[], object], tensors: Sequence[Tensor]) -> bool:
    """Whether a change to the tensors changes the facts, or there is no element to change.

    A `state_dict` may hold a copy of a tensor, or a number. So one element of each is changed for a
    moment.
    """
    corners = [it[(slice(1),) * it.ndim] for it in map(local, tensors) if it.numel()]
    before, values = facts(), [it.clone() for it in corners]
    try:
        for corner, value in zip(corners, values, strict=True):
            corner.copy_(value == 0)
        return not corners or facts() != before
    finally:
        for corner, value in zip(corners, values, strict=True):
            corner.copy_(value)


def _tensors_of(watched: Tensor | Optimizer) -> list[Tensor]:
    if isinstance(watched, Tensor):
        found = [watched]
    else:
        tables = (it for it in getattr(watched, "state", {}).values() if isinstance(it, dict))
        found = [it for table in tables for it in table.values() if isinstance(it, Tensor)]
    return [it for it in found if not torch.is_inference(it) and has_values(local(it))]


def _gradient_mark(parameter: Tensor) -> object:
    return None if (gradient := parameter.grad) is None else (id(gradient), gradient._version)


def _alive(references: Sequence[weakref.ref[Any]]) -> list[Any]:
    return [it for reference in references if (it := reference()) is not None]


def _instances(*kinds: type) -> list[Any]:
    return [it for it in gc.get_referrers(*kinds) if type(it) in kinds]


def _with_subclasses(kind: type) -> list[type]:
    children: list[type] = kind.__subclasses__()
    return [kind, *(it for child in children for it in _with_subclasses(child))]
