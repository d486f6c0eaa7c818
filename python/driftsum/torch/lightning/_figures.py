"""What `self.log` and torchmetrics have accumulated, which Lightning keeps apart on each rank."""

import json
import math
from collections.abc import Callable
from typing import Any

from torch import Tensor

from driftsum.torch._frameworks.team import Team
from driftsum.torch.lightning._metrics import Metrics, lengths_of, metrics_of, names_of, set_lengths
from driftsum.torch.lightning._voids import Voids

_SETTINGS = (
    "fx",
    "name",
    "prog_bar",
    "logger",
    "on_step",
    "on_epoch",
    "enable_graph",
    "add_dataloader_idx",
    "metric_attribute",
)
_VALUES = ("value", "cumulated_batch_size", "_forward_cache", "_computed", "_update_count")
_NOTHING = [0.0, 0.0, 0]


class Figures:
    """Those of one loop.

    `pool` leaves the same on all ranks: each holds its equal share of the job's total. So nothing
    is lost with a rank, and all callbacks decide alike, with or without `sync_dist`.
    """

    def __init__(self, trainer: Any, results: Any, team: Team, metrics: Metrics) -> None:
        self._trainer, self.results, self._team, self.metrics = trainer, results, team, metrics
        self.voids = Voids(trainer._logger_connector, team)
        # Each figure's sum, weight and number of values after the last `pool`.
        self._pooled: dict[str, list[float]] = {}

    def forget(self) -> None:
        """Lightning has reset them."""
        self._pooled = {}

    def pool(self, weight: float = 1, purpose: str = "the logged figures", mark: int = 0) -> bool:
        """`weight` is this rank's in a mean, for a figure that it has made of all its batches.

        Says whether the ranks' marks differ.
        """
        news = {}
        for key, it in self.results.items():
            sync = it.meta.sync
            is_common = it.is_tensor and not (sync.rank_zero_only or sync.group)
            if is_common and it.meta.on_epoch and not it.has_reset:
                now, before = _sums(it), self._pooled.get(key, _NOTHING)
                if str(now) != str(before):  # NaN is no news either.
                    factor = weight if it.meta.is_mean_reduction else 1
                    gains = [factor * (a - b) for a, b in zip(now[:2], before[:2], strict=True)]
                    news[key] = [now[0], *gains]
        answers = self._team.exchange(purpose, json.dumps([mark, news]).encode())
        marks, tables = zip(*map(json.loads, answers), strict=True)
        for key in {key for table in tables for key in table} & self.results.keys():
            self._take(key, *zip(*(it[key] for it in tables if key in it), strict=True))
        return len(set(marks)) > 1

    def _take(self, key: str, *columns: tuple[float, ...]) -> None:
        it, world_size, (values, *gains) = self.results[key], self._team.world_size, columns
        value, count = (
            before + sum(gain) / world_size
            for before, gain in zip(self._pooled.get(key, _NOTHING)[:2], gains, strict=True)
        )
        if it.meta.is_mean_reduction:
            it.cumulated_batch_size = it.value.new_tensor(count)
            final = value / count if count else math.nan
        elif it.meta.is_sum_reduction:
            final = value * (world_size if it.meta.sync.should else 1)
        else:
            final = value = (max if it.meta.is_max_reduction else min)(values)
        it.value, it._computed = it.value.new_tensor(value), it.value.new_tensor(final)
        self.voids.check(it)
        self._pooled[key] = _sums(it)

    def note(self) -> Callable[[], None]:
        """Gives a function that undoes what is logged later, or added to the module's lists."""
        module, pooled = self._trainer.lightning_module, dict(self._pooled)
        results, copies, lengths = dict(self.results), self.metrics.copies, lengths_of(module)
        owners = [(it, dict(vars(it))) for it in (*results.values(), *metrics_of(module).values())]
        for owner, attributes in owners:
            for name in names_of(owner):
                state = attributes[name]
                attributes[name] = state.clone() if isinstance(state, Tensor) else list(state)
        lists = [(it, list(it)) for it in vars(module).values() if type(it) is list]

        def undo() -> None:
            self._pooled, self.metrics.copies = pooled, copies
            set_lengths(module, lengths)
            self.results.clear()
            self.results.update(results)
            for owner, attributes in owners:
                vars(owner).update(attributes)
            for outputs, before in lists:
                outputs[:] = before
            self.voids.guard()

        return undo

    def save(self) -> Any:
        figures = []
        for it in self.results.values():
            meta, sync = it.meta, it.meta.sync
            settings = {name: getattr(meta, name) for name in _SETTINGS}
            settings |= {"sync_dist": sync.should, "reduce_fx": meta.reduce_fx.__name__}
            values = {name: vars(it)[name] for name in _VALUES if it.is_tensor and name in vars(it)}
            if not (it.has_reset or sync.rank_zero_only or sync.group):
                figures.append((settings, values))
        return figures, self._pooled, self.voids.lost, self.metrics.save(), self.voids.spoilt

    def load_voids(self, saved: Any) -> None:
        self.voids.lost, self.voids.spoilt = saved[2], saved[4] if saved[4:] else self.voids.spoilt
        self.voids.guard()

    def load(self, saved: Any) -> None:
        module = self._trainer.lightning_module
        figures, self._pooled, _, metrics, *_ = saved
        self.load_voids(saved)
        self.results.clear()
        self.metrics.load(metrics)
        for settings, values in figures:
            value = (
                values["value"] if values else module.get_submodule(settings["metric_attribute"])
            )
            with self._team.alone():
                reduce = self._trainer.strategy.reduce
                self.results.log(value=value, sync_dist_fn=reduce, batch_size=1, **settings)
            vars(self.results[f"{settings['fx']}.{settings['name']}"]).update(values)


def _sums(figure: Any) -> list[float]:
    """A maximum may have had a value and stayed the same, where a lost rank's has grown."""
    weight = float(vars(figure).get("cumulated_batch_size", 0))
    return [figure.value.item(), weight, figure._update_count]
