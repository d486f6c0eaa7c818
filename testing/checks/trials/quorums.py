"""Replicas under torchft, whose sums Driftsum carries, and which are killed and paused.

    python -m testing.checks.trials.quorums FOLDER SEED

It needs torchft, as packaging/requirements-frameworks.txt has it. Faults come one at a time, so
that each failed sum has one cause.
"""

from __future__ import annotations

import os
import secrets
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from datetime import timedelta
from signal import SIGCONT, SIGKILL, SIGSTOP

import torch
import torch.distributed as dist
import torchft
from torchft.checkpointing.pg_transport import PGTransport
from torchft.coordination import LighthouseServer

from driftsum.torch.ft import ProcessGroupDriftsum
from testing.checks.faults.cluster import address, batch, send
from testing.checks.trials import trial
from testing.checks.trials.stories import ALLOWANCE

HOSTS, TIMEOUT, LENGTH, LIGHTHOUSE = 4, 8, 200_003, f"{address(240)}:29510"
PAUSE = TIMEOUT + ALLOWANCE + 2


def draw(seed: int) -> dict:
    return {"layout": [[rank] for rank in range(HOSTS)], "rails": 2, "max_missing": 0}


def rank_main(job: dict, note: Callable) -> None:
    rank = int(os.environ.pop("DRIFTSUM_RANK"))
    del os.environ["DRIFTSUM_WORLD_SIZE"], os.environ["DRIFTSUM_SEEDS"]
    store = dist.TCPStore(address(rank), 0, is_master=True)
    group = ProcessGroupDriftsum(timedelta(seconds=TIMEOUT))
    manager = torchft.Manager(
        pg=group,
        load_state_dict=lambda state: None,
        state_dict=lambda: {},
        min_replica_size=2,
        init_sync=False,
        replica_id=f"replica_{rank}",
        rank=0,
        world_size=1,
        store_addr=store.host,
        store_port=store.port,
        hostname=address(rank),
        lighthouse_addr=f"http://{LIGHTHOUSE}",
        checkpoint_transport=PGTransport(group, timedelta(seconds=TIMEOUT), torch.device("cpu")),
        # So that a replica heals before it sums, and each member of the quorum contributes.
        use_async_quorum=False,
    )
    pattern = torch.arange(LENGTH) % 1000 + 1
    while True:
        manager.start_quorum()
        key, ticket = manager.current_step(), secrets.randbits(48) + 1
        array = torch.cat([torch.zeros(HOSTS, dtype=torch.int64), pattern * ticket])
        array[rank] = ticket
        note("drew", key=key, ticket=ticket)
        time.sleep(0.3)  # Most faults then fall between a quorum and its sum.
        began, was_sound = time.time(), not (manager.errored() or group.errored())
        manager.allreduce(array, reduce_op=dist.ReduceOp.SUM).wait()
        tickets, rest = array[:HOSTS], array[HOSTS:]
        fields = {"key": key, "ticket": ticket, "count": manager.num_participants()}
        if not (error := manager.errored() or group.errored()):
            is_exact = torch.equal(rest, pattern * tickets.sum())
            fields |= {"tickets": tickets.tolist() if is_exact else None}
            note("result", whole=fields["count"] == HOSTS, **fields)
        elif was_sound:
            note("failed", began=began, text=str(error)[:300])
        manager.should_commit()


class Quorums(trial.Trial):
    def run(self, seconds: float) -> None:
        batch(["ip", "-batch", "-"], [f"addr add {address(240)}/16 dev switch0"])
        self.lighthouse = LighthouseServer(LIGHTHOUSE, 2, 3000, heartbeat_timeout_ms=2000)
        self.kinds = self.rng.sample(["kill_rank", "kill_agent", "kill_host", "pause_host"], 4)
        super().run(seconds)

    def episode(self) -> None:
        self.kinds.append(kind := self.kinds.pop(0))
        machine = self.machines[host := self.rng.randrange(HOSTS)]
        self.harm(kind, [host], name=kind)
        if kind == "pause_host":
            send(pids := machine.processes(), SIGSTOP)
            time.sleep(PAUSE)
            return send(pids, SIGCONT)
        rank, agents = [machine.ranks[host].pid], machine.agents()
        send({"kill_rank": rank, "kill_agent": agents}.get(kind, rank + agents), SIGKILL)
        time.sleep(2)
        return None if kind == "kill_agent" else self.start(host, [host])


JOB = Quorums


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    drawn = {it["ticket"]: it for it in events if it["event"] == "drew"}
    sums = defaultdict(set)
    for it in (it for it in events if it["event"] == "result"):
        tickets = it["tickets"] or [0] * HOSTS
        members = [rank for rank, ticket in enumerate(tickets) if ticket]
        sources = [drawn.get(tickets[rank], {}) for rank in members]
        if len(members) != it["count"] or tickets[it["rank"]] != it["ticket"]:
            yield f"a sum is wrong, or lacks a replica of its quorum: {it}"
        if [(s.get("rank"), s.get("key")) for s in sources] != [(r, it["key"]) for r in members]:
            yield f"a sum has arrays of other steps: {it}"
        for rank in members:
            sums[tickets[rank]].add(tuple(tickets))
    yield from (f"one array is in several sums: {it}" for it in sums.values() if len(it) > 1)
    faults = [it for it in events if it["event"] == "fault"]
    for it in (it for it in events if it["event"] == "failed"):
        if not (fault := next((f for f in reversed(faults) if f["at"] < it["at"]), None)):
            yield f"a sum failed before any fault: {it}"
        elif fault["kind"] != "pause_host":
            counts["failed by a death"] += 1
            if it["at"] - max(it["began"], fault["at"]) > 1 + ALLOWANCE:
                yield f"a sum failed long after {fault['kind']}: {it}"
        elif it["rank"] in fault["ranks"]:
            if it["at"] > fault["at"] + PAUSE + TIMEOUT + ALLOWANCE:
                yield f"a sum failed long after its rank had woken: {it}"
        else:
            counts["failed by a pause"] += 1
            # The first rank whose `timeout` ends fails the others, which may have begun later.
            if not TIMEOUT - 1 <= it["at"] - it["began"] <= TIMEOUT + 0.5 + ALLOWANCE:
                yield f"a pause did not fail a sum after `timeout`: {it}"


FORGERIES = [
    ("result", "tickets", lambda _: None),
    ("result", "tickets", lambda tickets: [*tickets[:-1], tickets[-1] + 1]),
    ("result", "count", lambda count: count + 1),
    ("result", "key", lambda key: key + 1),
    ("failed", "at", lambda at: at + 1000),
    ("failed", "at", lambda _: 0),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.quorums"))
