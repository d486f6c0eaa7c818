"""DDP with buckets that are summed in place, and messages that are received from any source.

    python -m testing.checks.trials.buckets FOLDER SEED

By the seed's remainder by 3, the job is plain DDP, whose hosts only pause or lose their links; DDP
under `Replica`, with no messages; or replicas of three ranks, which tell each other their tickets.
A layer's gradient is an array of callers.py, so its mean says what is in it.
"""

from __future__ import annotations

import itertools
import secrets
import sys
import warnings
from collections import Counter
from collections.abc import Callable, Iterator

import torch
import torch._dynamo  # DDP would import it after the job has begun, for longer than `patience`.
import torch.distributed as dist
from torch import nn

import driftsum.torch
from testing.checks.trials import callers, lenders, trial

RANKS, MATES, LAYERS, LENGTH = 9, 3, 2, 140_003
PATTERN = torch.randint(1, 256, (LENGTH,), generator=torch.Generator().manual_seed(1)).double()
JOB = lenders.JOB


def draw(seed: int) -> dict:
    layout = [[0, 1], [2], [3, 4], [5], [6, 7, 8]]
    job = {"layout": layout, "rails": 2, "max_missing": seed % 3 * MATES}
    return job | {"size": [0, 1, MATES][seed % 3], "nobody_dies": seed % 3 == 0}


def mates_of(job: dict, rank: int) -> list[int]:
    others = [it for it in range(RANKS) if it != rank and job["size"] != 1]
    return [it for it in others if it // MATES == rank // MATES]


class Net(nn.ParameterList):
    def forward(self, sample: torch.Tensor) -> torch.Tensor:
        return sum(weight @ sample for weight in self)

    __call__ = nn.Module.__call__


def tickets_in(mean: torch.Tensor, members: int) -> list[int] | None:
    tickets, rest = (mean * members).round().split([RANKS, LENGTH])
    return tickets.long().tolist() if torch.equal(rest, PATTERN * tickets.sum()) else None


def exchange(ticket: int, mates: list[int]) -> list[list[int]]:
    """Sends each mate two messages. Gives the source, ticket and number of those that came."""
    heard = []
    sends = [dist.isend(torch.tensor([ticket, n]), mate) for n in range(2) for mate in mates]
    for _ in sends:
        source = dist.recv(message := torch.zeros(2, dtype=torch.long))
        heard.append([source, *message.tolist()])
    for send in sends:
        send.wait()
    return heard


def rank_main(job: dict, note: Callable) -> None:
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    comm = driftsum.torch.init_process_group(timeout=120, replica_size=job["size"] or None)
    size, seen = job["size"] or 1, {}
    model = net = Net([torch.zeros(RANKS + LENGTH, dtype=torch.float64) for _ in range(LAYERS)])
    if size == 1:
        options = {"bucket_cap_mb": 1, "gradient_as_bucket_view": job["seed"] % 2 == 1}
        model = nn.parallel.DistributedDataParallel(net, **options)

    def body(key: int) -> None:
        note("drew", key=key, ticket=(ticket := secrets.randbits(36) + 1))
        heard = exchange(ticket, mates_of(job, comm.rank))
        tickets = torch.zeros(RANKS, dtype=torch.float64)
        tickets[comm.rank] = ticket
        for source, theirs, _ in heard if size > 1 else []:
            tickets[source] = theirs
        seen.update(key=key, ticket=ticket, heard=heard)
        model(torch.cat([tickets, PATTERN * tickets.sum()])).backward()

    def record(means: list[torch.Tensor], members: list[int]) -> None:
        first, *rest = (tickets_in(mean, len(members) // size) for mean in means)
        tickets = first if all(it == first for it in rest) else None
        note("result", tickets=tickets, members=members, whole=len(members) == RANKS, **seen)

    def on_commit(commit: driftsum.torch.Commit) -> None:
        members = [rank for rank in range(RANKS) if rank // size in commit.replicas]
        record([-weight.detach() for weight in net], members)

    if job["size"]:
        # With this decay, an update leaves each weight at minus its gradient.
        optimizer = torch.optim.SGD(net, lr=1, weight_decay=1)
        # Each attempt has a new ticket, which would be taken for skipped data.
        replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit, check_loader=False)
        replica.run(10**9, body)
    for key in itertools.count():
        model.zero_grad()
        body(key)
        record([weight.grad for weight in net], list(range(RANKS)))


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from callers.violations(job | {"transactional": False}, events, counts)
    for it in events:
        if it["event"] == "result" and it["tickets"]:
            due = [[r, it["tickets"][r], n] for r in mates_of(job, it["rank"]) for n in range(2)]
            if sorted(it["heard"], key=lambda message: message[0]) != due:
                yield f"{it['key']}: rank {it['rank']} heard {it['heard']}, and not {due}"


FORGERIES = [*callers.FORGERIES, ("result", "heard", lambda heard: heard[::-1] or [[0]])]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.buckets"))
