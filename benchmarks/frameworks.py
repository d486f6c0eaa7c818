"""An iteration of TorchTitan and of torchft in the lab's network, on Driftsum and on Gloo.

    ./x frameworks --collect-only    # installs them
    .venv/frameworks/bin/python benchmarks/frameworks.py [torchtitan] [torchft]

Four hosts with four NICs each train healthy, and then with one NIC at a tenth. Gloo is given all
NICs. TorchTitan runs 16 ranks of its debug model as PP x HSDP x TP, and torchft four replicas of
105 MB. Use an idle machine with 32 cores.
"""

import argparse
import json
import os
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from overlap import LAYERS, SCENARIO, WARMUPS, block

HOSTS, LIGHTHOUSE_PORT = 4, 29510
RANKS_PER_HOST = {"torchtitan": 4, "torchft": 1}


def torchft_replica(backend: str, steps: int, slow_from: int) -> None:
    import torch
    import torchft
    from torchft.coordination import LighthouseServer

    from driftsum.torch.ft import ProcessGroupDriftsum

    torch.set_num_threads(1)
    torch.manual_seed(0)
    rank, first = int(os.environ["RANK"]), os.environ["MASTER_ADDR"]
    lighthouse = rank == 0 and LighthouseServer(f"{first}:{LIGHTHOUSE_PORT}", min_replicas=HOSTS)
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((first, LIGHTHOUSE_PORT))
        address = probe.getsockname()[0]
    store = torch.distributed.TCPStore(address, 0, is_master=True)
    manager = torchft.Manager(
        pg=ProcessGroupDriftsum() if backend == "driftsum" else torchft.ProcessGroupGloo(),
        load_state_dict=None,
        state_dict=None,
        init_sync=False,
        min_replica_size=HOSTS,
        replica_id=f"replica_{rank}",
        rank=0,
        world_size=1,
        store_addr=address,
        store_port=store.port,
        hostname=address,
        lighthouse_addr=f"http://{first}:{LIGHTHOUSE_PORT}",
    )
    model = torch.nn.Sequential(*(block(1024, "ddp") for _ in range(LAYERS)))
    parallel = torchft.DistributedDataParallel(manager, model)
    optimizer = torchft.Optimizer(manager, torch.optim.SGD(model.parameters(), lr=1e-3))
    inputs, targets = torch.randn(2, 32, 1024, generator=torch.Generator().manual_seed(rank))
    for step in range(1, steps + 1):
        if step == slow_from:
            print("step 1", flush=True)
        began = time.perf_counter()
        optimizer.zero_grad()
        (loss := torch.nn.functional.mse_loss(parallel(inputs), targets)).backward()
        optimizer.step()
        assert manager.current_step() == step, manager.errored()
        facts = {"rank": rank, "step": step, "loss": loss.item()}
        print("trained", json.dumps(facts | {"seconds": time.perf_counter() - began}), flush=True)
    manager.shutdown()
    del lighthouse


def run_in_lab(framework: str, backend: str, args: argparse.Namespace) -> list[dict]:
    """What the last rank says of each step."""
    ranks = RANKS_PER_HOST[framework]
    slow_from, steps = WARMUPS + args.iterations + 1, WARMUPS + 2 * args.iterations
    with tempfile.TemporaryDirectory() as folder:
        scenario = Path(folder, "scenario.toml")
        text = SCENARIO.format(hosts=HOSTS, ranks_per_host=ranks, rail_mbit=args.rail_mbit)
        rank = [__file__, "--as-replica", backend, steps, slow_from]
        if framework == "torchtitan":
            rank = [Path(__file__).with_name("titan_on_cpu.py"), folder, f"--backend={backend}"]
            rank += ["--pp=2", "--replicate=2", "--tp=2", f"--steps={steps}"]
            rank += [f"--slow-from={slow_from}"]
        scenario.write_text(text)
        lab = [Path(sys.executable).with_name("driftsum"), "lab", scenario, "--"]
        lab += ["sh", "-c", 'GLOO_SOCKET_IFNAME=$LAB_NICS exec "$@"', "-", sys.executable]
        environment = {"DRIFTSUM_COMPRESS": "off", **os.environ}
        done = subprocess.run(
            list(map(str, lab + rank)), env=environment, capture_output=True, text=True
        )
    if done.returncode:
        sys.exit(done.stdout + done.stderr)
    facts = map(json.loads, re.findall(r"trained (\{.*\})", done.stdout))
    return [step for step in facts if step["rank"] == HOSTS * ranks - 1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frameworks", nargs="*", default=["torchtitan", "torchft"])
    parser.add_argument("--rail-mbit", type=int, default=1000)
    parser.add_argument("--iterations", type=int, default=6, help="of each phase")
    parser.add_argument("--as-replica", nargs=3, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.as_replica:
        return torchft_replica(args.as_replica[0], *map(int, args.as_replica[1:]))
    for framework in args.frameworks:
        losses = []
        for backend in ("driftsum", "gloo"):
            steps = run_in_lab(framework, backend, args)
            losses.append([step["loss"] for step in steps])
            seconds = [step["seconds"] for step in steps[WARMUPS:]]
            healthy = statistics.mean(seconds[: args.iterations])
            slow = statistics.mean(seconds[args.iterations :])
            times = f"healthy {healthy:.3f} s, one NIC at a tenth {slow:.3f} s"
            times += f" ({' '.join(f'{it:.2f}' for it in seconds[args.iterations :])})"
            print(
                f"{framework} on {backend}: {times}, last loss {steps[-1]['loss']:.6f}", flush=True
            )
        most = max(abs(ours - theirs) for ours, theirs in zip(*losses, strict=True))
        print(f"{framework}: the {len(steps)} losses differ by at most {most:.1e}")


if __name__ == "__main__":
    main()
