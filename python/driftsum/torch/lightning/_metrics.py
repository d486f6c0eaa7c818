"""Keeps the state of torchmetrics metrics from being lost with a rank.

Before each training step commits, and after its hooks, every rank gets a copy of every other's. So
a replacement gets its own back, and the survivors can compute a metric without it.
"""

import contextlib
import functools
import io
import itertools
import math
import operator
import pickle
import warnings
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_flatten, tree_leaves, tree_map, tree_map_only
from torchmetrics import Metric, MetricTracker
from torchmetrics.utilities.distributed import gather_all_tensors
from torchmetrics.wrappers import MinMaxMetric, Running

from driftsum.torch._frameworks.lists import begins_with
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team
from driftsum.torch._state.carried import unpickle

# Of a larger tensor, such as a confusion matrix, only the elements that have changed are sent.
_SMALL_BYTES = 4 << 10
# For all ranks' states of one metric. With the news that have led to them they take twice as much.
_MOST_BYTES = 256 << 20
# For one rank's tensors that are in no list, which each step compares with their last values.
_MOST_COMPARED_BYTES = 8 << 20
# What a tensor in a list takes in a copy, besides its elements.
_ITEM_BYTES = 256
# What wrappers keep beside their states, with its first values.
_UNDECLARED: dict[type, dict[str, float]] = {
    Running: {"_num_vals_seen": 0},
    MinMaxMetric: {"min_val": math.inf, "max_val": -math.inf},
}


def metrics_of(module: nn.Module) -> dict[str, Any]:
    return {name: it for name, it in module.named_modules() if isinstance(it, Metric)}


def names_of(metric: Any) -> list[str]:
    """Of its states. A wrapper may list those of its inner metric too."""
    return [name for name in metric._defaults if name in vars(metric)]


def lengths_of(module: nn.Module) -> dict[str, int]:
    """Of its trackers, which gain a metric at each `increment`."""
    return {name: len(it) for name, it in _trackers(module).items()}


def set_lengths(module: nn.Module, lengths: dict[str, int]) -> None:
    for name, tracker in _trackers(module).items() if lengths else ():
        length = lengths.get(name, len(tracker))
        while len(tracker) > length:
            tracker._modules.popitem()
        while len(tracker) < length:
            tracker.increment()
        tracker._increment_called = length > 1


class Metrics:
    def __init__(self, module: nn.Module, team: Team) -> None:
        self._module, self._team = module, team
        self._room = _MOST_BYTES // team.world_size
        self.copies: dict[int, dict[str, tuple[bytes, ...]]] = {}
        """By rank and metric in use: its last news, after those that this builds on."""
        # This rank's entry there, with the states that it was made from.
        self._sent: tuple[object, dict[str, Any]] = None, {}
        # The metrics in use at the last load, and whether each had copies.
        self._loaded: dict[str, bool] = {}
        self._cached: dict[str, Any] = {}

    def share(self, follows_hooks: bool = False) -> None:
        if not (metrics := metrics_of(self._module)):
            return
        team, earlier = self._team, self.copies
        sent = self._sent[1] if self._sent[0] is earlier.get(team.rank) else {}
        own = {name: _states(it, self._room) for name, it in metrics.items() if _is_in_use(it)}
        now, then = _counts(own, metrics), _counts(sent, metrics)
        has_news = not follows_hooks or now != then
        news = {
            name: _news(it, sent.get(name), earlier.get(team.rank, {}).get(name, ()), self._room)
            for name, it in (own if has_news else {}).items()
        }
        answers = team.exchange("the metrics", pickle.dumps(news) if has_news else b"")
        if has_news and own and team.lost:
            team.repeat_step()
        self.copies = {} if has_news else dict(earlier)
        for rank in team.lost & earlier.keys() if has_news and follows_hooks else ():
            # Its copies of the metrics that the hooks have left alone are still right.
            self.copies[rank] = {
                name: it
                for name, it in earlier[rank].items()
                if name in now and now[name] == then.get(name)
            }
        for rank, answer in zip(team.ranks, answers, strict=True):
            self.copies[rank] = earlier.get(rank, {})
            if answer:
                self.copies[rank] = {
                    name: (*earlier[rank][name], data) if adds else (data,)
                    for name, (adds, data) in pickle.loads(answer).items()
                }
        if team.is_cut_off:
            self._sent = None, {}
        elif has_news:
            kept = {
                name: it and it | tree_map(Tensor.clone, _large(it)) for name, it in own.items()
            }
            self._sent = self.copies[team.rank], kept

    def gathering(self) -> contextlib.AbstractContextManager[None]:
        """Has metrics gather on the team. It leaves the instances alone, which scripts pickle."""
        sync = Metric._sync_dist

        def sync_on_team(metric: Any, gather: Any, process_group: Any = None) -> None:
            if gather is gather_all_tensors and not (process_group or metric.process_group):
                gather = functools.partial(self._gather, metric)
            sync(metric, gather, process_group)

        return patched(Metric, _sync_dist=sync_on_team)

    def _gather(self, metric: Any, tensor: Tensor, group: object = None) -> list[Tensor]:
        """`tensor` is one of the metric's states."""
        team, parts = self._team, self._team.gather(tensor)
        name = next((name for name, it in metrics_of(self._module).items() if it is metric), "")
        if not (team.lost and name in self._copy(team.rank)):
            return team.for_script(parts)
        if not self._is_copied(name) or _lists(self._copy(team.rank)[name]):
            team.repeat_step()
            _warn(name)
            return parts
        state = next(it for it in self._copy(team.rank)[name] if getattr(metric, it) is tensor)
        ranks = (rank for rank in sorted(self.copies) if name in self.copies[rank])
        return [self._copy(it)[name][state].to(tensor.device) for it in ranks]

    def save(self) -> Any:
        metrics = metrics_of(self._module).items()
        is_copied = {name: self._is_copied(name) for name, it in metrics if _is_in_use(it)}
        # A rank that lacked a cached value would be alone in gathering for it.
        cached = {name: it._computed for name, it in metrics if _has_common_cache(it)}
        return self.copies, is_copied, lengths_of(self._module), cached

    def load(self, saved: Any) -> None:
        self.copies, self._loaded = saved[:2]
        lengths, self._cached = saved[2:] or ({}, {})
        set_lengths(self._module, lengths)
        for rank, it in saved[0].items():
            # As earlier releases have stored them.
            if isinstance(it, bytes):
                self.copies[rank] = {name: _news(own)[1:] for name, own in unpickle(it).items()}
        for name in self._loaded.keys() - self._set_own(metrics_of(self._module)):
            _warn(name)

    def follow_model(self) -> None:
        """After `load`, the model's own has brought another rank's part of a persistent metric."""
        metrics = metrics_of(self._module)
        used = {name: it for name, it in metrics.items() if name in self._loaded}
        if any(any(it._persistent.values()) for it in used.values()):
            # Without a copy that part may be all that is left, as in a file. One rank keeps it.
            brought = {name: _persistent(it) for name, it in metrics.items()}
            copied = self._set_own(used)
            copied |= {name for it in self.copies for name, own in self._copy(it).items() if own}
            for name in metrics.keys() - copied if self._team.rank == 0 else ():
                for state, it in brought[name].items():
                    setattr(metrics[name], state, it)
        self._loaded, self._cached = {}, {}

    def _set_own(self, metrics: dict[str, Any]) -> set[str]:
        """Gives those that this rank has a copy of. The rest are reset."""
        own = self._copy(self._team.rank)
        copied = {name for name in metrics if self._loaded.get(name) and own.get(name)}
        # All come first, since a wrapper resets its inner metric too.
        for metric in metrics.values():
            metric.reset()
        for name in copied:
            for state, it in own[name].items():
                stays = isinstance(it, list) and metrics[name].compute_on_cpu
                move = operator.methodcaller("to", "cpu" if stays else metrics[name].device)
                setattr(metrics[name], state, tree_map_only(Tensor, move, it))
        for name in self._cached.keys() & metrics.keys():
            metrics[name]._computed = self._cached[name]
        return copied

    def _copy(self, rank: int) -> Any:
        return {name: _joined(it) for name, it in self.copies.get(rank, {}).items()}

    def _is_copied(self, name: str) -> bool:
        """A hook may have reset or updated it since the commit."""
        then = self._copy(self._team.rank).get(name)
        now = _states(self._module.get_submodule(name), self._room)
        (old, shape), (new, new_shape) = tree_flatten(then), tree_flatten(now)
        return bool(then and shape == new_shape) and all(
            torch.equal(torch.as_tensor(a), torch.as_tensor(b).cpu())
            for a, b in zip(old, new, strict=True)
        )


def _trackers(module: nn.Module) -> dict[str, Any]:
    return {name: it for name, it in module.named_modules() if isinstance(it, MetricTracker)}


def _persistent(metric: Any) -> dict[str, Any]:
    """With new lists, since `reset` clears them in place."""
    states = {it: getattr(metric, it) for it in names_of(metric) if metric._persistent.get(it)}
    return states | _lists(states)


def _undeclared(metric: Any) -> dict[str, float]:
    return next((it for kind, it in _UNDECLARED.items() if isinstance(metric, kind)), {})


def _beside_states(metric: Any) -> list[str]:
    return ["_update_count", *_undeclared(metric)]


def _is_in_use(metric: Any) -> bool:
    """Wrappers count no updates, and a metric's own `reset` may keep some states, as FID's does."""
    if metric._update_count or type(metric).reset is Metric.reset:
        return bool(metric._update_count)
    if undeclared := _undeclared(metric):
        return any(getattr(metric, name) != it for name, it in undeclared.items())
    return not all(_is_default(vars(metric)[it], metric._defaults[it]) for it in names_of(metric))


def _has_common_cache(metric: Any) -> bool:
    leaves = tree_leaves(metric._computed, lambda it: type(it) not in (tuple, list, dict))
    is_common = metric.sync_on_compute and not metric.process_group
    return is_common and all(type(it) is Tensor for it in leaves)


def _is_default(state: Any, default: Any) -> bool:
    if not (isinstance(state, Tensor) and isinstance(default, Tensor)):
        return not (isinstance(state, list) and state)
    return state.shape == default.shape and (state.is_sparse or state.equal(default.to(state)))


def _states(metric: Any, room: int) -> Any:
    """None unless they are tensors, or lists of those, and fit."""
    states = {name: getattr(metric, name) for name in names_of(metric)}
    lists = _lists(states)
    whole = [it for name, it in states.items() if name not in lists]
    if not all(isinstance(it, Tensor) for it in itertools.chain(whole, *lists.values())):
        return None
    size = sum(it.numel() * it.element_size() for it in whole)
    items = itertools.chain(*lists.values())
    listed = sum(it.numel() * it.element_size() + _ITEM_BYTES for it in items)
    if size > _MOST_COMPARED_BYTES or size + listed > room:
        return None
    return states | lists | {it: getattr(metric, it) for it in _beside_states(metric)}


def _counts(states: dict[str, Any], metrics: dict[str, Any]) -> dict[str, object]:
    """What changes if a hook updates a metric, or computes a wrapper."""
    return {
        name: it and [float(it[key]) for key in _beside_states(metrics.get(name))]
        for name, it in states.items()
    }


def _lists(states: Any) -> dict[str, list[Any]]:
    return {name: list(it) for name, it in (states or {}).items() if isinstance(it, list)}


def _large(states: Any) -> dict[str, Tensor]:
    return {
        name: it.detach()
        for name, it in (states or {}).items()
        if isinstance(it, Tensor) and not it.is_sparse and it.nbytes > _SMALL_BYTES
    }


def _news(
    states: Any, sent: Any = None, earlier: tuple[bytes, ...] = (), room: int = 0
) -> tuple[bool, bytes]:
    """Whether the bytes build on `earlier`, the news that have led to `sent`.

    Then they have only the lists' new items, and the large tensors' changes.
    """
    now, before, large, old = _lists(states), _lists(sent), _large(states), _large(sent)
    adds = bool((now or large) and now.keys() == before.keys() and _forms(large) == _forms(old))
    adds = adds and all(begins_with(now[name], it) for name, it in before.items())
    adds = adds and sum(map(len, earlier)) <= 2 * room
    changes = {name: _changes(it, old[name]) for name, it in large.items() if adds}
    size = sum(map(len, earlier if changes else ())) + sum(it.nbytes for it in tree_leaves(changes))
    if adds := adds and size <= 2 * sum(it.nbytes for it in large.values()):
        states = states | changes | {name: now[name][len(it) :] for name, it in before.items()}
    on_cpu = tree_map_only(Tensor, lambda it: it.detach().to("cpu", copy=True), states)
    torch.save(on_cpu, file := io.BytesIO())
    return adds, file.getvalue()


def _forms(tensors: dict[str, Tensor]) -> dict[str, object]:
    return {name: (it.shape, it.dtype, it.device) for name, it in tensors.items()}


def _changes(new: Tensor, old: Tensor) -> tuple[Tensor, Tensor]:
    places = (new != old).flatten().nonzero()[:, 0]
    return places, new.flatten()[places]


def _joined(news: tuple[bytes, ...]) -> Any:
    parts = [unpickle(it) for it in news]
    for name in _lists(last := parts[-1]):
        last[name] = [item for it in parts for item in it[name]]
    for name in [name for name, it in (last or {}).items() if isinstance(it, tuple)]:
        flat = parts[0][name].flatten()
        for places, values in (it[name] for it in parts[1:]):
            flat[places] = values
        last[name] = flat.view(parts[0][name].shape)
    return last


def _warn(name: str) -> None:
    warnings.warn(
        f'the metric "{name}" lacks a lost rank\'s part until it is reset. It is too large or '
        "holds more than tensors, or the rank was out, or was lost in hooks that can't be repeated",
        stacklevel=1,
    )
