"""A model of goodput under drawn lateness and faults, for the tables of followers.md.

    python journal/design/followers.py

It has no network. An iteration is a time to compute and a time to sum, and the constants are the
lab's, for 8 replicas on 16 hosts with a state of seven gradients.
"""

import math
import random
import statistics
from collections.abc import Callable
from dataclasses import dataclass, field, replace

COMPUTE, SUMS, HEAL = 5.07, 0.9, 3.7
STEP = COMPUTE + SUMS
# A donor's copy for a snapshot, and a view change at a commit. Both hold everyone up.
COPY, RETURN = 0.05, 0.02
SEEDS = 200


@dataclass(frozen=True)
class Policy:
    follows: bool = True
    # The grace is this many replicas' shares of a step, or else a fixed time.
    shares: float = 1.5
    counts_the_late: bool = False
    fixed: float | None = None
    # From the end of the grace until the sums begin again in the next view.
    change: float = 0.1
    # How long after a commit a follower has that iteration's record.
    lag: float = SUMS / 2
    backlog: int = 8
    # A donor copies its state as soon as a rank has died, and not when a newcomer asks.
    copies_early: bool = False
    interrupts: bool = False
    repeats_sums: bool = False
    restart: float = 15.0


@dataclass
class Replica:
    is_in: bool = True
    # Until when its program is busy or dead, and how many records it has yet to apply.
    busy_until: float = 0.0
    behind: int = 0
    is_empty: bool = False
    lag: float = 0.0

    def leave(self, until: float, is_empty: bool = False) -> None:
        self.is_in, self.busy_until = False, max(until, self.busy_until)
        self.is_empty |= is_empty


@dataclass
class Trace:
    replicas: int
    seconds: float
    # The lateness of a replica in an iteration.
    late: Callable[[int, int], float] = lambda replica, iteration: 0.0
    # When, which replica, and for how long it pauses. A kill has no length.
    faults: list[tuple[float, int, float | None]] = field(default_factory=list)
    # Replica 0 has a tenth of its bandwidth from the first of these times to the second.
    slow: tuple[float, float] = (0.0, 0.0)


class Job:
    def __init__(self, trace: Trace, policy: Policy) -> None:
        self.trace, self.policy, self.faults = trace, policy, sorted(trace.faults)
        self.all = [Replica() for _ in range(trace.replicas)]
        self.now, self.count, self.is_healing = 0.0, 0, False

    def goodput(self) -> float:
        work = 0.0
        while self.now < self.trace.seconds:
            began = self.now
            if self.attempt():
                self.count, self.is_healing = self.count + 1, False
                work += STEP * len(self.present()) / len(self.all)
                self.take_back(began)
        return work / self.now

    def present(self) -> list[int]:
        return [at for at, it in enumerate(self.all) if it.is_in]

    def can_spare_one(self) -> bool:
        return 2 * (len(self.present()) - 1) >= len(self.all)

    def is_slow(self) -> bool:
        return self.trace.slow[0] <= self.now < self.trace.slow[1]

    def attempt(self) -> bool:
        policy, began = self.policy, self.now
        grace = policy.fixed or policy.shares * STEP / len(self.present())
        due = began + HEAL * self.is_healing + COMPUTE
        calls = {at: due + self.trace.late(at, self.count) for at in self.present()}
        while self.faults and self.faults[0][0] < due:
            when, at, length = self.faults.pop(0)
            if length and at in calls:
                calls[at] += length
            elif self.lose(when, at, length) and self.is_healing:
                self.now = due
                return False
        start, limit = due, grace
        if policy.counts_the_late and not policy.fixed:
            waits = (nth * limit for nth in range(1, len(calls) + 1))
            late = [calls[at] - due for at in self.present()]
            grace = next(it for it in waits if sum(by > it for by in late) * limit <= it)
        for at in sorted(self.present(), key=lambda at: -calls[at]):
            it = self.all[at]
            if calls[at] > due + grace and self.can_spare_one():
                start = max(start, due + grace + policy.change)
                it.leave(start if policy.interrupts and calls[at] < due + STEP else calls[at])
            else:
                start = max(start, calls[at] + it.lag)
            it.lag = 0.0
        return self.sum(start, limit + (0 if policy.repeats_sums else start - began))

    def sum(self, start: float, limit: float) -> bool:
        """`limit` is what it costs to go on without a replica now, and so the longest wait."""
        end = start + SUMS * (6 if self.is_slow() and self.all[0].is_in else 1)
        while self.faults and self.faults[0][0] < end:
            when, at, length = self.faults.pop(0)
            wait = min(self.policy.fixed or limit, 10.0) if length else 0.0
            if length and length <= wait and self.all[at].is_in:
                end += length
            elif self.lose(when, at, length) and when > start:
                self.now = when + wait + self.policy.change
                return self.policy.repeats_sums and self.sum(self.now, limit)
        self.now = end
        return True

    def lose(self, when: float, at: int, length: float | None) -> bool:
        """Says whether that replica was taking part. Beyond `max_missing` the fault misses."""
        was_in = self.all[at].is_in
        if was_in and not self.can_spare_one():
            return False
        self.all[at].leave(when + (length or self.policy.restart), is_empty=not length)
        return was_in

    def take_back(self, began: float) -> None:
        policy, commit = self.policy, self.now
        if policy.follows and self.is_slow() and self.all[0].is_in:
            self.all[0].leave(commit)
        for at, it in enumerate(self.all):
            if it.is_in:
                continue
            it.behind += 1
            is_kept = policy.copies_early and it.behind <= policy.backlog
            if policy.follows and it.is_empty and is_kept and it.busy_until <= commit:
                it.is_empty, it.busy_until = False, it.busy_until + HEAL
                self.now += COPY
            it.is_empty |= it.behind > policy.backlog
            if it.busy_until > commit:
                continue
            fetch = SUMS / 2 * (10 if at == 0 and self.is_slow() else 1)
            if not policy.follows:
                self.all[at], self.is_healing = Replica(), True
            elif it.is_empty:
                self.all[at], self.now = Replica(False, commit + HEAL), self.now + COPY
            elif fetch > SUMS:
                it.behind = 0
            elif max(it.busy_until, began) + fetch * max(0, it.behind - 2) <= commit:
                self.all[at], self.now = Replica(lag=policy.lag), max(self.now, commit + RETURN)


def drawn(rng: random.Random, chance: float, delay: Callable[[], float]) -> Callable[..., float]:
    return lambda replica, iteration: delay() if rng.random() < chance else 0.0


def in_turns(rng: random.Random) -> Trace:
    turns = [(rng.randrange(20), rng.uniform(2, 5)) for _ in range(100)]
    return Trace(20, 500, lambda at, count: turns[count // 2][1] * (turns[count // 2][0] == at))


def kills(rng: random.Random, every: float, seconds: int) -> list[tuple[float, int, float | None]]:
    times = [every * (it + rng.random()) for it in range(int(seconds / every))]
    return [(when, rng.randrange(8), None) for when in times]


def hard_case(rng: random.Random) -> Trace:
    pauses = [(when, at, 30.0) for when, at, _ in kills(rng, 120, 960)]
    late = drawn(rng, 1 - 0.95**4, lambda: rng.uniform(0.1, 1))
    return Trace(8, 960, late, [*kills(rng, 120, 960), *pauses])


CASES: dict[str, Callable[[random.Random], Trace]] = {
    "turns": in_turns,
    "fresh": lambda rng: Trace(20, 500, drawn(rng, 0.05, lambda: rng.uniform(2, 5))),
    "mild": lambda rng: Trace(20, 500, drawn(rng, 0.05, lambda: rng.uniform(0.1, 1))),
    "tail": lambda rng: Trace(
        20, 500, drawn(rng, 1, lambda: min(9, rng.lognormvariate(math.log(0.05), 1.5)))
    ),
    "eight": lambda rng: Trace(8, 500, drawn(rng, 0.05, lambda: rng.uniform(2, 5))),
    "hard": hard_case,
    "kill 60": lambda rng: Trace(8, 600, faults=kills(rng, 60, 600)),
    "kill 10": lambda rng: Trace(8, 200, faults=kills(rng, 10, 200)),
    "kill 8": lambda rng: Trace(8, 200, faults=kills(rng, 8, 200)),
    "slow": lambda rng: Trace(8, 170, slow=(14, 164)),
}
CHOSEN = Policy()
POLICIES = {
    "today": Policy(follows=False, fixed=10),
    "today, with a `patience` of 1 s": Policy(follows=False, fixed=1),
    "**followers, with a grace of 1.5 shares**": CHOSEN,
    "half a share": replace(CHOSEN, shares=0.5),
    "one share": replace(CHOSEN, shares=1),
    "two shares": replace(CHOSEN, shares=2),
    "1.5 shares for each late replica": replace(CHOSEN, counts_the_late=True),
    "a fixed 50 ms": replace(CHOSEN, fixed=0.05),
    "a fixed 1 s": replace(CHOSEN, fixed=1),
    "a fixed 10 s": replace(CHOSEN, fixed=10),
    "today's scans and gossip, 0.6 s": replace(CHOSEN, change=0.6),
    "each bucket is passed on as it is summed": replace(CHOSEN, lag=SUMS / 16),
    "a backlog of 2": replace(CHOSEN, backlog=2),
    "a snapshot is taken at the kill": replace(CHOSEN, copies_early=True),
    "a late body is interrupted": replace(CHOSEN, interrupts=True),
    "sums are repeated after a loss": replace(CHOSEN, repeats_sums=True),
    "and a restart takes 1.5 s": replace(CHOSEN, repeats_sums=True, restart=1.5),
}

if __name__ == "__main__":
    print("| |", *(f"{it} |" for it in CASES))
    for name, policy in POLICIES.items():
        means = [
            statistics.mean(Job(draw(random.Random(it)), policy).goodput() for it in range(SEEDS))
            for draw in CASES.values()
        ]
        print(f"| {name} |", *(f"{it:.2f} |" for it in means))
