"""TorchTitan `with_replicas` under faults, and resumed, against plain TorchTitan on Gloo.

    python -m testing.checks.trials.titans FOLDER SEED

It needs TorchTitan, as packaging/requirements-frameworks.txt has it. Each of three hosts is a
replica of two ranks. The stand-ins for a GPU and for data are those of benchmarks/titan_on_cpu.py.
"""

from __future__ import annotations

import hashlib
import importlib
import math
import os
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from types import SimpleNamespace

from testing.checks.faults.cluster import send
from testing.checks.trials import stories, trial
from testing.checks.trials.stories import DRIFTSUM

REPLICAS, SIZE, STEPS, HEALTHY_STEPS, SAVE_EVERY, PATIENCE = 3, 2, 70, 6, 5, 10


def draw(seed: int) -> dict:
    layout = [list(range(host * SIZE, (host + 1) * SIZE)) for host in range(REPLICAS)]
    return {"layout": layout, "rails": 1, "max_missing": SIZE}


def digest(tensors) -> str:
    parts = (it.to_local() if hasattr(it, "to_local") else it for it in tensors)
    return hashlib.sha256(b"".join(it.detach().numpy().tobytes() for it in parts)).hexdigest()[:16]


def be_launched(folder: str) -> None:
    note, launch = stories.launched_note(folder), os.environ["LAUNCH"]
    sys.path.append(str(Path(__file__).parents[3] / "benchmarks"))
    on_cpu = importlib.import_module("titan_on_cpu")
    on_cpu.stand_in_for_the_gpu()
    from torch.distributed.fsdp import FSDPModule
    from torchtitan.observability.metrics import MetricsProcessor
    from torchtitan.training_engine import TrainingEngine

    from driftsum.torch.titan import with_replicas

    seen, feed, log = SimpleNamespace(), TrainingEngine.forward_backward, MetricsProcessor.log

    def noting_feed(engine, microbatch_groups, **options):
        seen.engine = engine
        seen.data = digest(batch.labels for group in microbatch_groups for batch in group)
        return feed(engine, microbatch_groups=microbatch_groups, **options)

    def noting_log(processor, step, *figures, extra_metrics):
        log(processor, step, *figures, extra_metrics=extra_metrics)
        count = extra_metrics.get("replicas", REPLICAS)
        facts = {"step": step, "figures": [*map(float, figures)], "data": seen.data}
        facts |= {"weights": digest(seen.engine.optim.parameters), "replicas": count}
        event = "reference" if launch == "plain" else "trained"
        note(event, launch=launch, pid=os.getpid(), whole=count == REPLICAS, **facts)
        # A replacement takes long to import TorchTitan, and the steps must outlast that.
        time.sleep(0 if launch != "first" else 0.3 if count == REPLICAS else 3)

    TrainingEngine.forward_backward, MetricsProcessor.log = noting_feed, noting_log
    # Gloo lacks PREMUL_SUM, which FSDP uses once it has been given a factor.
    set_factor = FSDPModule.set_gradient_divide_factor

    def set_factor_for_gloo(module, factor):
        set_factor(module, factor)
        module.set_force_sum_reduction_for_comms(True)

    FSDPModule.set_gradient_divide_factor = set_factor_for_gloo
    os.chdir(scratch := tempfile.mkdtemp(dir=folder))
    os.environ |= {"HF_HOME": scratch, "HF_HUB_OFFLINE": "1"}
    on_cpu.write_assets(Path(scratch))
    is_plain = launch == "plain"
    options = SimpleNamespace(pp=1, tp=1, replicate=REPLICAS if is_plain else 1, torchft=None)
    options.folder, options.steps = Path(folder, "plain" if is_plain else "replicas"), STEPS
    options.checkpoint_every, options.resume_from = 0 if is_plain else SAVE_EVERY, -1

    def recipe():
        config = on_cpu.configure(options)
        config.model.layers = config.model.layers[:1]
        config.training.num_tokens_per_microbatch_per_dp_rank = 128
        config.comm.train_timeout_seconds = config.comm.init_timeout_seconds
        return config if is_plain else with_replicas(config, replica_size=SIZE)

    sys.modules["__main__"].recipe = recipe
    sys.argv[1:] = ["--module", "__main__", "--config", "recipe"]
    importlib.import_module("torchtitan.train").main()


class Titans(stories.Stories):
    def plan(self) -> list[tuple]:
        return [(self.plain,), (self.replicas,)]

    def plain(self) -> None:
        command = [DRIFTSUM, "run", f"-n{REPLICAS * SIZE}", "--"]
        launcher = self.launch(0, command, LAUNCH="plain", GLOO_SOCKET_IFNAME="lo")
        self.saw("codes", [launcher.wait()])

    def launch_all(self, launch: str) -> list:
        command = [DRIFTSUM, "run", f"-n{SIZE}", "--hostfile", self.hostfile(REPLICAS), "--restart"]
        self.env |= {"DRIFTSUM_PATIENCE": f"{PATIENCE}s", "DRIFTSUM_JOB": launch}
        self.env |= {"GLOO_SOCKET_IFNAME": "lo", "TMPDIR": str(self.folder)}
        return [self.launch(host, [*command, "--"], LAUNCH=launch) for host in range(REPLICAS)]

    def await_whole_steps(self, steps: int) -> None:
        count = len(self.notes("trained", whole=True)) + steps * REPLICAS * SIZE
        self.await_notes("trained", count, whole=True)

    def replicas(self) -> None:
        self.launch_all("first")
        self.await_whole_steps(HEALTHY_STEPS)
        for kind in self.rng.sample(["kill_ranks", "kill_agent", "pause_host"], 3):
            time.sleep(self.rng.uniform(0, 0.5))
            pids = self.machines[host := self.rng.randrange(REPLICAS)].processes()
            self.harm(kind, [host], name=kind)
            if kind == "kill_ranks":
                rank = self.rng.choice(self.layout[host])
                send([self.notes("trained", rank=rank)[-1]["pid"]], SIGKILL)
            elif kind == "kill_agent":
                send([pid for pid in pids if is_agent(pid)], SIGKILL)
            else:
                send(pids, SIGSTOP)
                time.sleep(PATIENCE + 4)
                send(pids, SIGCONT)
            time.sleep(1)
            self.await_whole_steps(3)
        self.await_whole_steps(2 * SAVE_EVERY)
        # So that the resumed run must repeat some steps.
        self.wait_until(lambda: max(it["step"] for it in self.notes("trained")) % SAVE_EVERY > 1)
        self.harm("kill_host", list(range(REPLICAS)), name="kill_all")
        send([pid for machine in self.machines for pid in machine.processes()], SIGKILL)
        self.saw("codes", [launcher.wait() for launcher in self.launch_all("resumed")])


def is_agent(pid: int) -> bool:
    return b"\0agent\0" in Path(f"/proc/{pid}/cmdline").read_bytes()


JOB = Titans


def by_step(events: list[dict], launch: str) -> dict[int, dict[int, dict]]:
    steps = defaultdict(dict)
    for it in events:
        if it.get("launch") == launch:
            steps[it["step"]][it["rank"]] = it
    return dict(sorted(steps.items()))


def wrong_history(steps: dict, plain: dict) -> Iterator[str]:
    """Each replica reads on in its stream with every step that it is in, and with no other."""
    places = [0] * REPLICAS
    if list(steps) != list(range(1, len(steps) + 1)):
        yield f"the steps are {list(steps)}"
    for step, reports in steps.items():
        first, present = next(iter(reports.values())), {rank // SIZE for rank in reports}
        for replica in range(REPLICAS) if first["replicas"] == REPLICAS else present:
            places[replica] += 1
        for rank, it in reports.items():
            if it["data"] != plain[places[rank // SIZE]][rank]["data"]:
                yield f"step {step}: rank {rank} has skipped or repeated data"
            twins = [other for at, other in reports.items() if at % SIZE == rank % SIZE]
            if any(it[name] != twins[0][name] for name in ("weights", "figures", "replicas")):
                yield f"step {step}: the replicas differ: {it} and {twins[0]}"


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    plain, first, resumed = (by_step(events, it) for it in ("plain", "first", "resumed"))
    yield from (f"{it}" for it in events if it["event"] == "codes" and any(it["value"]))
    if len(plain) != STEPS or STEPS not in resumed or not 1 < min(resumed) <= max(first):
        yield f"the runs have the steps {list(plain)}, {list(first)} and {list(resumed)}"
        return
    for step in range(1, HEALTHY_STEPS + 1):
        for rank, it in first[step].items():
            pairs = zip(it["figures"], plain[step][rank]["figures"], strict=True)
            if not all(math.isclose(ours, theirs, rel_tol=1e-4) for ours, theirs in pairs):
                yield f"step {step}: {it} is not {plain[step][rank]}"
    yield from wrong_history(first, plain)
    yield from wrong_history(first | resumed, plain)
    for step in first.keys() & resumed.keys():
        counts["repeated steps"] += 1
        if any(it["weights"] != resumed[step][rank]["weights"] for rank, it in first[step].items()):
            yield f"step {step} gave other weights after the checkpoint was loaded"
    counts["steps that lack a replica"] = sum(
        not next(iter(reports.values()))["whole"] for reports in first.values()
    )


FORGERIES = [
    ("trained", "data", lambda _: "0"),
    ("trained", "figures", lambda figures: [figures[0] * 1.001, *figures[1:]]),
    ("trained", "weights", lambda _: "0"),
    ("trained", "replicas", lambda count: count - 1),
    ("codes", "value", lambda _: [1]),
]

if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        be_launched(sys.argv[2])
    else:
        sys.exit(trial.main("testing.checks.trials.titans"))
