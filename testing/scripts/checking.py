"""Judges a script, with or without a fault, and shrinks one that fails."""

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass

from .comparing import differences, same_bits, same_to_rounding
from .faults import Fault, draw_fault
from .outcome import Outcome
from .running import Runner
from .script import Script

# The adapter adds that file. The plain Trainer's `train_loss` ends with each rank's own losses.
_UNLIKE_GLOO = r"/driftsum_place\.json$|(^|/\d+)/train_loss$"
# Lightning's logger empties it at each launch.
_BEGUN_AGAIN = r"/metrics\.csv$"


@dataclass(frozen=True)
class Failure:
    script: Script
    fault: Fault | None
    kind: str
    texts: list[str]

    def __str__(self) -> str:
        script, fault = self.script, self.fault
        again = f"--front {script.front} --ranks {script.ranks} --only={','.join(script.names)}"
        if fault:
            line = next((it.text.strip() for it in script.lines() if it.site == fault.site), "")
            again += f" --fault {fault}  # before `{line}`"
        return "\n    ".join([f"{self.kind}: {again}", *self.texts[:4]])


class Checker:
    def __init__(self, runner: Runner) -> None:
        self._runner = runner
        self._undisturbed: dict[Script, Outcome] = {}
        self.counts = Counter[str]()
        """What `seed` has tried."""

    def seed(
        self, seed: int, script: Script, faults: int, without: Collection[str] = ()
    ) -> Iterator[Failure]:
        self.counts["scripts"] += 1
        if failure := self.healthy(script):
            yield failure
        if (due := self.undisturbed(script)).code != 0:
            self.counts["refused"] += not failure
            return
        for number in range(faults):
            fault = draw_fault(seed, number, script, due.visits, without)
            self.counts[fault.kind] += 1
            if failure := self.disturbed(script, fault):
                yield failure

    def undisturbed(self, script: Script) -> Outcome:
        if script not in self._undisturbed:
            self._undisturbed[script] = self._runner.ported(script)
        return self._undisturbed[script]

    def healthy(self, script: Script) -> Failure | None:
        """The port must run, and match Gloo once the fragments that can't are dropped."""
        comparable = script.without("ported")
        if (due := self._runner.plain(comparable)).code != 0:
            return Failure(comparable, None, "the plain script fails", due.errors())
        for it in (script, comparable):
            if (got := self.undisturbed(it)).code != 0:
                is_refused = got.code and it.has("refusable") and "ConfigError" in got.log
                return None if is_refused else _failure(it, None, differences(due, got, same_bits))
        due, got = due.without(_UNLIKE_GLOO), got.without(_UNLIKE_GLOO)
        return _failure(comparable, None, differences(due, got, same_to_rounding))

    def disturbed(self, script: Script, fault: Fault) -> Failure | None:
        if (due := self.undisturbed(script)).code != 0:
            return Failure(script, fault, "the undisturbed script fails", due.errors())
        got = self._runner.ported(script, fault)
        if not got.was_struck:
            return Failure(script, fault, "the fault never came", got.errors())
        if fault.kind == "drop" and got.code == 0:
            due = self._runner.plain(script, got.members())
            return _failure(script, fault, differences(due, got, same_to_rounding))
        if fault.ends_the_launch:
            due, got = due.without(_BEGUN_AGAIN), got.without(_BEGUN_AGAIN)
        return _failure(script, fault, differences(due, got, same_bits))

    def shrink(self, failure: Failure) -> Failure:
        """Drops fragments, first many at a time, while the script fails in the same way."""
        fault, size = failure.fault, len(failure.script.names) + 1
        while size := size // 2:
            names = failure.script.names
            for first in range(0, len(names), size):
                dropped = set(names[first : first + size]) - {fault and fault.site.split("/")[0]}
                if not dropped:
                    continue
                smaller = failure.script.without(*dropped)
                again = self.disturbed(smaller, fault) if fault else self.healthy(smaller)
                if again and again.kind == failure.kind:
                    failure = again
        return failure


def _failure(
    script: Script, fault: Fault | None, found: Iterator[tuple[str, str]]
) -> Failure | None:
    pairs = list(dict.fromkeys(found))
    return Failure(script, fault, pairs[0][0], [text for _, text in pairs]) if pairs else None
