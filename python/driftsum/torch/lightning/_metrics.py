"""Keeps the state of torchmetrics metrics from being lost with a rank.

Before each training step commits, and after its hooks, every rank gets a copy of every other's. So
a replacement gets its own back, and the survivors can compute a metric without it.
"""

import contextlib
import functools
import io
import itertools
import operator
import pickle
import warnings
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_flatten, tree_leaves, tree_map, tree_map_only
from torchmetrics import Metric
from torchmetrics.utilities.distributed import gather_all_tensors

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


def metrics_of(module: nn.Module) -> dict[str, Any]:
    return {name: it for name, it in module.named_modules() if isinstance(it, Metric)}


class Metrics:
    def __init__(self, module: nn.Module, team: Team) -> None:
        self._module, self._team = module, team
        self._room = _MOST_BYTES // team.world_size
        self.copies: dict[int, dict[str, tuple[bytes, ...]]] = {}
        """By rank and metric in use: its last news, after those that this builds on."""
        # This rank's entry there, with the states that it was made from.
        self._sent: tuple[object, dict[str, Any]] = None, {}

    def share(self, follows_hooks: bool = False) -> None:
        if not (metrics := metrics_of(self._module)):
            return
        team, earlier = self._team, self.copies
        sent = self._sent[1] if self._sent[0] is earlier.get(team.rank) else {}
        own = {name: _states(it, self._room) for name, it in metrics.items() if it._update_count}
        has_news = not follows_hooks or _counts(own) != _counts(sent)
        news = {
            name: _news(it, sent.get(name), earlier.get(team.rank, {}).get(name, ()), self._room)
            for name, it in (own if has_news else {}).items()
        }
        answers = team.exchange("the metrics", pickle.dumps(news) if has_news else b"")
        if has_news and own and team.lost:
            team.repeat_step()
        self.copies = {} if has_news else dict(earlier)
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
        return [self._copy(it)[name][state].to(tensor.device) for it in sorted(self.copies)]

    def save(self) -> Any:
        metrics = metrics_of(self._module).items()
        return self.copies, {
            name: self._is_copied(name) for name, it in metrics if it._update_count
        }

    def load(self, saved: Any) -> None:
        self.copies, is_copied = saved
        for rank, it in saved[0].items():
            # As earlier releases have stored them.
            if isinstance(it, bytes):
                self.copies[rank] = {name: _news(own)[1:] for name, own in unpickle(it).items()}
        own = self._copy(self._team.rank)
        for name, metric in metrics_of(self._module).items():
            metric.reset()
            if is_copied.get(name) and own.get(name):
                for state, it in own[name].items():
                    stays = isinstance(it, list) and metric.compute_on_cpu
                    move = operator.methodcaller("to", "cpu" if stays else metric.device)
                    setattr(metric, state, tree_map_only(Tensor, move, it))
            elif name in is_copied:
                _warn(name)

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


def _states(metric: Any, room: int) -> Any:
    """None unless they are tensors, or lists of those, and fit."""
    states = {name: getattr(metric, name) for name in metric._defaults}
    lists = _lists(states)
    whole = [it for name, it in states.items() if name not in lists]
    if not all(isinstance(it, Tensor) for it in itertools.chain(whole, *lists.values())):
        return None
    size = sum(it.numel() * it.element_size() for it in whole)
    items = itertools.chain(*lists.values())
    listed = sum(it.numel() * it.element_size() + _ITEM_BYTES for it in items)
    if size > _MOST_COMPARED_BYTES or size + listed > room:
        return None
    return states | lists | {"_update_count": metric._update_count}


def _counts(states: dict[str, Any]) -> dict[str, int]:
    return {name: it and it["_update_count"] for name, it in states.items()}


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
