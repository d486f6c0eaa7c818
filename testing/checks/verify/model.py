"""A model whose training can be replayed to the bit in NumPy, and the check of its record.

Its loss is linear, so a rank's gradient is its batch. Batches are multiples of 120, so averages
over up to six replicas are exact in any order. The momentum and the rates are powers of two.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from testing.checks.verify.losses import Record
from testing.checks.verify.steps import Violation
from testing.checks.workloads.workload import digest

# The rows are cut into shards, and the last layer's don't divide evenly.
LAYERS = [(96, 257), (6, 1), (384, 131), (7, 33)]
MOMENTUM = 0.5


def rate(iteration: int) -> float:
    return 2.0 ** -(iteration % 3)


def batch(iteration: int, rank: int) -> list[np.ndarray]:
    rng = np.random.default_rng([iteration + 1, rank])
    return [rng.integers(-99, 100, shape).astype(np.float32) * 120 for shape in LAYERS]


def first_weights(replica: int) -> list[np.ndarray]:
    return batch(-1, replica)


def digest_all(arrays: list[np.ndarray]) -> str:
    # Adding zero hides its sign, which depends on how an average is taken.
    return digest(np.concatenate([array.ravel() + np.float32(0) for array in arrays]))


class Replay:
    """Promise 47: one process, given the recorded members, gets every replica's weights."""

    def __init__(self, record: Record):
        self.faults = record.get("faults", [])
        self.processes = {name: events for name, events in record.items() if name != "faults"}
        self.starts = [e for es in self.processes.values() for e in es if e["event"] == "start"]
        self.counts: Counter[str] = Counter()

    def violations(self) -> Iterator[Violation]:
        self.counts.update(f"fault {e['kind']}" for e in self.faults if e["event"] == "fault")
        if any(event["event"] == "stuck" for event in self.faults) or not self.starts:
            yield 12, "not whole after every fault was repaired"
        commits: dict[int, list[dict]] = defaultdict(list)
        for name, events in self.processes.items():
            for event in events:
                if event["event"] == "applied":
                    commits[event["number"]].append(event | {"rank": int(name.split("-")[1])})
                elif event["event"] == "crash" or (
                    event["event"] == "taken" and not self.has_a_twin(name, event["at"])
                ):
                    yield 10, f"{name}: {event['text']}"
        if self.starts:
            self.job = self.starts[0]
            yield from self.replay(commits)

    def has_a_twin(self, name: str, moment: float) -> bool:
        """Whether the fault `twin` has struck this rank since the job was last whole."""
        past = [event for event in self.faults if event["at"] < moment]
        since = max((event["at"] for event in past if event["event"] == "whole"), default=0)
        twins = [event for event in past if event.get("kind") == "twin" and event["at"] > since]
        return any(int(name.split("-")[1]) in event["ranks"] for event in twins)

    def replay(self, commits: dict[int, list[dict]]) -> Iterator[Violation]:
        size, weights = self.job["replica_size"], first_weights(0)
        momenta = [np.zeros_like(layer) for layer in weights]
        for number in range(max(commits, default=0) + 1):
            events, before = commits[number], digest_all(weights)
            if len(member_sets := {tuple(event["members"]) for event in events}) != 1:
                yield 1 if events else 29, f"iteration {number} has the members {member_sets}"
                return
            members, ranks = events[0]["members"], [event["rank"] for event in events]
            if len(set(ranks)) < len(ranks) or not set(ranks) <= set(members):
                yield 3, f"iteration {number} of {members} was applied by {ranks}"
            if len(events[0]["missing"]) > self.job["max_missing"]:
                yield 5, f"iteration {number} lacks {events[0]['missing']}"
            self.counts["commits"] += 1
            self.counts["commits that lack ranks"] += bool(events[0]["missing"])
            batches = zip(*(batch(number, rank) for rank in members), strict=True)
            for layer, momentum, parts in zip(weights, momenta, batches, strict=True):
                momentum[:] = momentum * MOMENTUM + sum(parts) / len(members)
                layer -= momentum * rate(number)
            shards = [digest_all(shard_of([*weights, *momenta], it, size)) for it in range(size)]
            for event in events:
                self.counts["results"] += 1
                due = {"seen": before, "state": shards[event["rank"] % size], "passes": number + 1}
                if wrong := [name for name, value in due.items() if event[name] != value]:
                    yield 47, f"iteration {number}, rank {event['rank']}: wrong {wrong}"


def shard_of(arrays: list[np.ndarray], shard: int, size: int) -> list[np.ndarray]:
    """Rows as `torch.chunk` deals them."""
    rows = [-(-len(array) // size) for array in arrays]
    return [array[shard * count :][:count] for array, count in zip(arrays, rows, strict=True)]
