"""`RailGroup` beside Gloo alone, in the lab's network, with every element checked. Needs root.

    python benchmarks/rails.py gloo:healthy=3,slow=1 rails:healthy=3,slow=4 rails@12:moving=6

Each argument is a mode with its phases, and their steps. A line gives a phase's waits, as multiples
of Gloo's healthy step in the same run. Each host has one rank and one Gloo group for each NIC.
Driftsum's reports use those NICs too.

modes   gloo     Gloo alone
        rails    RailGroup; @N sets `ahead`
        detour   the same, never with pairs
        pairs    the same, always with pairs, as if one NIC were slow even if none is
phases  healthy; late (5% of ranks); slow (one NIC at --factor); flap (that, in every other step);
        moving (another NIC every 3 steps); many (--many NICs, each on its own rail and host);
        dense (those, drawn anew every 3 steps, with late ranks).
        A phase can have a factor and a direction of its own, as in slow/0.5/out=4
"""

import argparse
import itertools
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def run_rank(folder: Path) -> None:
    import torch
    import torch.distributed as dist

    import driftsum.torch
    from driftsum.torch._rails import policy
    from driftsum.torch._rails.layout import connect

    job = argparse.Namespace(**json.loads((folder / "job").read_text()))
    comm, store = driftsum.init(), dist.FileStore(str(folder / "store"), -1)
    host, rail = divmod(comm.rank, job.rails)
    peers, neighbours = list(range(rail, comm.world_size, job.rails)), comm.layout[host]
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["LAB_NICS"].split(",")[rail]
    across = connect(store, "across", peers, comm.rank, "cpu")
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    within = connect(store, "within", neighbours, comm.rank, "cpu")

    torch.manual_seed(0)
    wholes = torch.empty(job.buckets, job.bytes // 4 // job.hosts * job.hosts)
    parts = torch.empty(job.buckets, wholes.shape[1] // job.hosts)
    pool = torch.randint(-9999, 9999, [wholes.numel() + 99_991]).float()
    arguments = {"all_gather": (wholes, parts), "reduce_scatter": (parts, wholes)}
    calls = list(zip(*arguments.get(job.collective, [wholes]), strict=True))

    def given(rank: int, step: int) -> torch.Tensor:
        return pool[(rank * 2003 + step * 61) % 99_991 :][: wholes.numel()].view(wholes.shape)

    def is_right(step: int) -> bool:
        inputs = [given(rank, step) for rank in peers]
        if job.collective == "all_gather":
            return wholes.equal(torch.cat([it[:, : parts.shape[1]] for it in inputs], dim=1))
        if job.collective == "all_reduce":
            return wholes.equal(sum(inputs))
        return parts.equal(sum(inputs).chunk(job.hosts, dim=1)[host])

    def on_gloo(*tensors: torch.Tensor) -> dist.Work:
        if job.collective == "all_reduce":
            return across.allreduce(list(tensors))
        return getattr(across, f"{job.collective}_single")(*tensors)

    log, group, overhead = [], None, policy._PAIRS_OVERHEAD
    for step, plan in enumerate(job.steps):
        if plan["phase"] == "warm":
            mode, _, ahead = plan["mode"].partition("@")
            policy._PAIRS_OVERHEAD = {"detour": float("inf"), "pairs": 0}.get(mode, overhead)
            group = mode != "gloo" and driftsum.torch.RailGroup(
                across, within, comm, int(ahead or 0) or None
            )
            if mode == "pairs":
                pairs = policy.Route(policy.Schedule.PAIRS)
                group._route = group._policy.route = group._policy._ordered = pairs
        wholes.copy_(given(comm.rank, step))
        parts.copy_(wholes[:, : parts.shape[1]])
        comm.barrier()
        if comm.rank == 0:
            print(f"step {step}", flush=True)
        time.sleep(0.05 + plan["late"].get(str(comm.rank), 0))
        start = getattr(group, job.collective) if group else on_gloo
        began, routes, works = time.monotonic(), set(), []
        looked = group and group._policy._looked_at
        for call in calls:
            works.append(start(*call))
            routes.add(group._route.schedule.name[0] if group else "S")
        for work in works:
            work.wait()
        ended = time.monotonic()
        comm.barrier()
        routes |= {"?"} if group and group._policy._looked_at != looked else set()
        log.append([began, ended, is_right(step), "".join(sorted(routes, reverse=True))])
    (folder / f"log-{comm.rank}").write_text(json.dumps(log))
    comm.barrier()


def plan(args: argparse.Namespace) -> tuple[list[dict], list[dict]]:
    """The steps, and the lab's events. Every mode meets the same faults in a phase."""
    ranks, steps, events = range(args.hosts * args.rails), [], []
    for run in args.runs:
        mode, phases = run.split(":")
        for text in ["warm=1", *phases.split(",")]:
            name, count = text.split("=")[0], int(text.split("=")[1])
            phase, *own = name.split("/")
            factor, direction = own or (args.factor, args.direction)
            draws = random.Random(f"{phase} {args.seed}")
            every, length = {"moving": (3, 3), "dense": (3, 3), "flap": (2, 1)}.get(
                phase, [count] * 2
            )
            nics = args.many if phase in ("many", "dense") else phase in ("slow", "flap", "moving")
            for first in range(0, count, every):
                places = (draws.sample(range(size), nics) for size in (args.hosts, args.rails))
                for host, rail in [(1, 1)] if phase == "flap" else zip(*places, strict=True):
                    event = {
                        "kind": "slow_rail",
                        "step": len(steps) + first,
                        "host": host,
                        "rail": rail,
                    }
                    event |= {"factor": float(factor), "direction": direction}
                    events.append(event | {"for_steps": min(length, count - first)})
            for _ in range(count):
                late = draws.sample(ranks, round(0.05 * len(ranks)) * (phase in ("late", "dense")))
                late = {rank: draws.uniform(0.1, 0.4) for rank in late}
                steps.append({"mode": mode, "phase": name, "late": late})
    return steps, events


def run_in_lab(args: argparse.Namespace, events: list[dict]) -> list[list]:
    lines = [f"hosts = {args.hosts}", f"ranks_per_host = {args.rails}", f"rails = {args.rails}"]
    lines += [f"rail_mbit = {args.rail_mbit}", "bytes = [4]", f"steps = {len(args.steps)}"]
    for event in events:
        lines += ["[[events]]", *(f"{key} = {json.dumps(it)}" for key, it in event.items())]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "lab.toml").write_text("\n".join(lines))
        Path(folder, "job").write_text(json.dumps(vars(args)))
        lab = [Path(sys.executable).with_name("driftsum"), "lab", f"{folder}/lab.toml", "--"]
        lab += ["env", "OMP_NUM_THREADS=1", sys.executable, __file__, "--as-rank", folder]
        done = subprocess.run(lab, capture_output=True, text=True)
        if done.returncode:
            sys.exit((done.stdout + done.stderr)[-5000:])
        return [json.loads(path.read_text()) for path in Path(folder).glob("log-*")]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "runs", nargs="*", default=["gloo:healthy=3,slow=1", "rails@12:healthy=3,slow=4"]
    )
    defaults = {
        "hosts": 4,
        "rails": 8,
        "rail-mbit": 250,
        "buckets": 80,
        "bytes": 1 << 18,
        "many": 4,
    }
    defaults |= {"collective": "all_reduce", "factor": 0.1, "direction": "both", "seed": 1}
    for name, value in defaults.items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    parser.add_argument("--as-rank", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.as_rank:
        return run_rank(Path(args.as_rank))
    args.steps, events = plan(args)
    logs = run_in_lab(args, events)
    for step, ranks in zip(args.steps, zip(*logs, strict=True), strict=True):
        began, ended, right, routes = zip(*ranks, strict=True)
        assert all(right), f"a wrong element in {step}"
        step |= {"wait": max(ended) - max(began), "routes": routes[0]}
    healthy = [it["wait"] for it in args.steps if (it["mode"], it["phase"]) == ("gloo", "healthy")]
    unit = statistics.mean(healthy or [1])
    print(f"1.00 is {unit * 1e3:.0f} ms. Routes: Straight, Detour, Pairs. ? is a probe or survey")
    for (mode, phase), group in itertools.groupby(args.steps, lambda it: (it["mode"], it["phase"])):
        if phase != "warm":
            waits = [(step["wait"] / unit, step["routes"]) for step in group]
            each = " ".join(f"{wait:.2f}{routes}" for wait, routes in waits[:12])
            routed = sum(routes != "S" for _, routes in waits)
            mean = statistics.mean(wait for wait, _ in waits)
            print(f"{mode} {phase}: mean {mean:.3f}, {routed} of {len(waits)} not straight; {each}")


if __name__ == "__main__":
    main()
