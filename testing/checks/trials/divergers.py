"""Short jobs of `Replica` in which one replica comes to differ, while another is paused or killed.

    python -m testing.checks.trials.divergers FOLDER SEED

Each moment at which the documents promise a comparison gets a job, and the seed picks what
differs in it.
"""

from __future__ import annotations

import hashlib
import logging
import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGKILL, SIGSTOP

import torch
import torch._dynamo  # Optimizers import this, which takes seconds in each rank otherwise.

import driftsum
import driftsum.torch
from testing.checks.faults.cluster import send
from testing.checks.trials import stories, trial

HOSTS, ITERATIONS, LOSS_IN = 4, 15, 8
# How many updates the replicas are alike for, and how many they may have made when that is noticed.
MOMENTS = {
    "first iteration": (0, [0]),
    "second iteration": (1, [1]),
    "every tenth": (5, [9, 10]),
    # The attempt that meets the loss may commit. No other body may run before the comparison.
    "after a loss": (5, [LOSS_IN, LOSS_IN + 1]),
    "last iteration": (5, [ITERATIONS - 1]),
    "wait_for_all": (ITERATIONS, [ITERATIONS]),
    "never": (None, [ITERATIONS]),
}
# Each is a word of the name that the error must give.
DIFFERENCES = ["lr", "bias", "momentum_buffer", "tally"]
# These are a tensor's values, so the other replicas outvote the victim.
OUTVOTED = ["bias", "momentum_buffer"]


def draw(seed: int) -> dict:
    return {"layout": [[rank] for rank in range(HOSTS)], "rails": 1, "max_missing": 1}


class Tally:
    def __init__(self) -> None:
        self.values = {"updates": 0, "tally": 0}

    def state_dict(self) -> dict:
        return dict(self.values)

    def load_state_dict(self, values: dict) -> None:
        self.values = dict(values)


def rank_main(job: dict, note: Callable) -> None:
    note = stories.in_story(note)
    comm = driftsum.torch.init_process_group(replica_size=1, patience=30, timeout=60)
    torch.manual_seed(0)
    model, tally = torch.nn.Linear(64, 64), Tally()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)

    late_bodies: list[int] = []

    def differ_if_due() -> None:
        if (comm.rank, tally.values["updates"]) != (job["victim"], MOMENTS[job["moment"]][0]):
            return
        if job["difference"] == "lr":
            optimizer.param_groups[0]["lr"] *= 1.001
        elif job["difference"] == "tally":
            tally.values["tally"] += 1
        elif job["difference"] == "bias":
            model.bias.detach()[-1] += 1e-4
        else:
            optimizer.state[model.weight]["momentum_buffer"][-1, -1] += 1e-3

    def update() -> None:
        optimizer.step()
        tally.values["updates"] += 1
        differ_if_due()
        note("updated", weights=digest())

    def digest() -> str:
        return hashlib.sha256(model.weight.detach().numpy()).hexdigest()[:16]

    def body(i: int) -> None:
        if job["moment"] == "after a loss" and (comm.rank, i) == (job["bystander"], LOSS_IN):
            os.kill(os.getpid(), SIGKILL)
        late_bodies.extend([i] * (i >= LOSS_IN))
        inputs = torch.randn(8, 64, generator=torch.Generator().manual_seed(i * HOSTS + comm.rank))
        model(inputs).square().mean().backward()
        time.sleep(0.05)

    def note_warning(record: logging.LogRecord) -> None:
        if "is outvoted" in (text := record.getMessage()):
            note("outvoted", updates=tally.values["updates"], text=text, bodies=late_bodies)

    (handler := logging.Handler()).emit = note_warning
    logging.getLogger("driftsum").addHandler(handler)
    differ_if_due()
    note("built", weights=digest())
    every = {"compare_every": 10} if job["moment"] == "every tenth" else {}
    ending: dict = {"name": "none", "text": ""}
    try:
        replica = driftsum.torch.Replica(model, optimizer, state=[tally], update=update, **every)
        replica.run(ITERATIONS, body)
        replica.wait_for_all(seconds=1)
    except driftsum.Error as error:
        ending = {"name": type(error).__name__, "text": str(error), "bodies": late_bodies}
    note("ended", updates=tally.values["updates"], weights=digest(), **ending)
    comm.abort() if ending["text"] else comm.close()


class Divergers(stories.Stories):
    def plan(self) -> list[tuple]:
        plan = []
        for at, moment in enumerate(MOMENTS):
            # At the start there is no momentum, and all take the first replica's weights.
            choices = ["lr", "tally"] if moment == "first iteration" else DIFFERENCES
            difference = choices[(self.job["seed"] + at) % len(choices)]
            plan.append((self.train, moment, difference, *self.rng.sample(range(HOSTS), 2)))
        return plan

    def train(self, moment: str, difference: str, victim: int, bystander: int) -> None:
        self.job |= {"moment": moment, "difference": difference}
        self.job |= {"victim": victim, "bystander": bystander}
        self.env["DRIFTSUM_JOB"] = f"job {self.number}"
        for host, ranks in enumerate(self.layout):
            self.start(host, ranks)
        self.await_notes("built", HOSTS)
        time.sleep(self.rng.uniform(0, 0.5))
        self.harm("pause_host", [bystander])
        send(pids := self.machines[bystander].processes(), SIGSTOP)
        time.sleep(1)
        send(pids, SIGCONT)
        self.await_notes("ended", HOSTS - (moment == "after a loss"))


JOB = Divergers


def names_the_cause(event: dict, moment: str, difference: str, victim: int) -> bool:
    # If another value differs for long, the weights come to differ too.
    has_spread = difference != "tally" and event["updates"] > MOMENTS[moment][0]
    names = [difference, *["weight", "bias"] * has_spread]
    cause = event["text"].partition("Give all")[0]
    return any(name in cause for name in names) and f"rank {victim}" in cause


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    for start in (it for it in events if it["event"] == "launch"):
        moment, difference, victim, bystander = start["arguments"]
        own = [it for it in events if it.get("number") == start["number"]]
        ends = [it for it in own if it["event"] == "ended"]
        ranks = [rank for rank in range(HOSTS) if (moment, rank) != ("after a loss", bystander)]
        if sorted(it["rank"] for it in ends) != ranks or len({it["updates"] for it in ends}) != 1:
            yield f"{moment}: the ranks did not end alike: {ends}"
        outvoted = [it for it in own if it["event"] == "outvoted"]
        for it in outvoted + ends if moment == "after a loss" else []:
            if it.get("bodies", []) not in ([], [LOSS_IN]):
                yield f"a body ran after the loss, and before any comparison: {it}"
        if difference in OUTVOTED and moment != "never":
            is_right = [it["rank"] for it in outvoted] == [victim]
            is_right = is_right and outvoted[0]["updates"] in MOMENTS[moment][1]
            is_right = is_right and names_the_cause(outvoted[0], moment, difference, victim)
            healed = {("none", "", ITERATIONS, it["weights"]) for it in ends[:1]}
            endings = {(it["name"], it["text"], it["updates"], it["weights"]) for it in ends}
            if not is_right or endings != healed:
                yield f"{moment}, {difference} on rank {victim}: {outvoted}, and then {ends}"
            continue
        if outvoted:
            yield f"{moment}, {difference} on rank {victim}: {outvoted}"
        for end in ends:
            before = [it for it in own if it["process"] == end["process"] and it is not end]
            if end["updates"] not in MOMENTS[moment][1] or end["weights"] != before[-1]["weights"]:
                yield f"{moment}: an update was made or left out: {end}"
            if moment == "never":
                is_right = end["name"] == "none" and end["weights"] == ends[0]["weights"]
            else:
                is_right = end["name"] == "Diverged"
                is_right &= names_the_cause(end, moment, difference, victim)
            if not is_right:
                yield f"{moment}, {difference} on rank {victim}: {end}"


FORGERIES = [
    ("ended", "name", lambda _: "none"),
    ("ended", "text", lambda _: "the replicas differ"),
    ("ended", "updates", lambda updates: updates + 1),
    ("ended", "weights", lambda _: "0"),
    ("outvoted", "rank", lambda rank: rank + 1),
    ("outvoted", "updates", lambda updates: updates + 5),
    ("ended", "number", lambda _: -1),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.divergers"))
