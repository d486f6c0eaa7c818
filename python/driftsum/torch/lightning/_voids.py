"""Logged figures that lack a lost rank's part.

If a rank is lost before the others have its part of what `self.log` got after the optimizer's step,
that step is made again. Where it can't be, the figure is *void*. Logs show NaN, and training goes
on. But whoever takes it from the trainer's tables might steer by it, and gets an error.
"""

import contextlib
import copy
import math
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import torch

import driftsum
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team

# Lightning numbers its records and files by these, so all ranks log the same.
_COUNTERS = ("step", "epoch")
TABLES = ("_callback_metrics", "_logged_metrics", "_progress_bar_metrics")
"""Where Lightning's logger connector keeps each figure's last value."""


class Voids:
    """The NaN itself marks a figure, so sums, resets and heals treat the mark as they should."""

    def __init__(self, connector: Any, team: Team) -> None:
        self._connector, self._team = connector, team
        self.lost: dict[str, list[int]] = {}
        """For each name that has ever been void, the ranks that it lacked."""
        self._is_training = False
        self.lacks_lists: Callable[[], bool] = lambda: False
        """Whether a replacement would lack the items of a list, from which figures may be made."""
        self.spoilt: tuple[int, list[int]] = -1, []
        """An epoch whose last hooks can't be repeated for that, and the ranks lost in them."""

    def check(self, figure: Any) -> None:
        """Follows each call that has combined the ranks' parts of it."""
        meta, lost = figure.meta, sorted(self._team.lost)
        is_spoilt = False
        if meta.fx == "on_train_epoch_end":
            epoch = self._connector.trainer.current_epoch
            if lost and self.lacks_lists():
                self.spoilt = epoch, lost
            if is_spoilt := self.spoilt[0] == epoch:
                lost = self.spoilt[1]
        if lost and meta.name not in _COUNTERS:
            if not is_spoilt:
                self._team.repeat_step()
            figure.value = figure._computed = figure._forward_cache = figure.value * math.nan
            names = meta.name, meta.forked_name(on_step=True), meta.forked_name(on_step=False)
            self.lost.update(dict.fromkeys(names, lost))
            self.guard()
            warnings.warn(f'"{meta.name}" lacks ranks {lost}, and is logged as NaN', stacklevel=1)

    def guard(self) -> None:
        """Follows whatever has replaced the connector's tables."""
        for name in TABLES if self.lost else ():
            # Lightning itself reads all values for the progress bar, and in its teardown.
            is_strict = self._is_training and name != "_progress_bar_metrics"
            figures = dict.items(getattr(self._connector, name))
            setattr(self._connector, name, _table_class(self.lost, is_strict)(figures))

    @contextlib.contextmanager
    def watching(self, results: Any) -> Iterator[None]:
        """Lightning reduces a step's figure as it is logged, and an epoch's at its first read."""
        update, read = results.update_metrics, results._get_cache

        def update_and_check(key: str, *arguments: Any) -> None:
            with self._team.excused():
                update(key, *arguments)
            if results[key].meta.on_step and _is_reduced(results[key]):
                self.check(results[key])

        def check_and_read(figure: Any, on_step: bool) -> Any:
            is_first = not on_step and figure.meta.on_epoch and figure._computed is None
            if is_first and _is_reduced(figure):
                with self._team.excused():
                    figure.compute()
                self.check(figure)
            return read(figure, on_step)

        uncompiled = torch.compiler.disable(update_and_check)  # type: ignore[no-untyped-call]
        try:
            with (
                patched(results, update_metrics=uncompiled, _get_cache=check_and_read),
                patched(self, _is_training=True),
            ):
                yield
        finally:
            self.guard()


def _is_reduced(figure: Any) -> bool:
    sync = figure.meta.sync
    return bool(figure.is_tensor and sync.should and not (sync.rank_zero_only or sync.group))


def _table_class(lost: dict[str, list[int]], is_strict: bool) -> type[dict[str, Any]]:
    class Table(dict[str, Any]):
        """Lightning makes new tables from the type of an old one, so the type must know `lost`."""

        def __getitem__(self, name: str) -> Any:
            value = super().__getitem__(name)
            if name in lost and math.isnan(value):
                raise driftsum.Incomplete(
                    f'"{name}" was logged after the optimizer\'s step and lacks ranks '
                    f"{lost[name]}, so the weights might differ from an undisturbed run's. Log it "
                    "in training_step or in a validation, where a fault repeats it. If it only "
                    "serves a log, catch driftsum.Error here",
                    ranks=lost[name],
                )
            return value

        def get(self, name: str, default: Any = None) -> Any:
            return self[name] if name in self else default  # noqa: SIM401

        def __deepcopy__(self, memo: dict[int, Any]) -> "Table":
            """`ModelCheckpoint` reads a deep copy."""
            return type(self)(copy.deepcopy(dict(dict.items(self)), memo))

        def __reduce__(self) -> tuple[Any, ...]:
            """A heal carries only plain containers."""
            return dict, (list(dict.items(self)),)

    class StrictTable(Table):
        """Any way to the values is a lookup of each."""

        def __iter__(self) -> Iterator[str]:
            """With an iterator of its own, `copy`, `dict()`, `|` and `**` look each name up."""
            return super().__iter__()

        def items(self) -> Any:
            return dict(self).items()

        def values(self) -> Any:
            return dict(self).values()

    return StrictTable if is_strict else Table
