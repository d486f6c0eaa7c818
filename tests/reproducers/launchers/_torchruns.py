"""One torchrun for each replica, each in a shell loop, as docs/guide/replica.md describes."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from _common import until


def join():
    """The guide's lines, for a rank."""
    import torch.distributed as dist

    import driftsum

    dist.init_process_group("gloo")
    size = dist.get_world_size()
    index, count = int(os.environ["REPLICA"]), int(os.environ["REPLICAS"])
    rank = index * size + dist.get_rank()
    return driftsum.init(rank=rank, world_size=count * size, replica_size=size)


def run(program, replicas, size=1, tries=3, seconds=150, **settings):
    """Gives each loop's exit code, or None if it had to be killed, and all the output."""
    env = os.environ | {"REPLICAS": str(replicas), "GLOO_SOCKET_IFNAME": "lo"}
    settings = {"job": "run1", "token": os.urandom(16).hex(), "seeds": "127.0.0.1"} | settings
    env |= {f"DRIFTSUM_{name.upper()}": str(it) for name, it in settings.items()}
    loop = f'for try in $(seq {tries}); do "$@" && exit; done; exit 1'
    shells = []
    with open("log", "w") as log:
        for index in range(replicas):
            words = ["python", "-m", "torch.distributed.run", f"--nproc-per-node={size}"]
            words += ["--master-addr=127.0.0.1", f"--master-port={29500 + index}", *program]
            own = env | {"REPLICA": str(index)}
            shells.append(
                subprocess.Popen(["sh", "-c", loop, "sh", *words], env=own, stdout=log, stderr=log)
            )
    until(lambda: None not in [it.poll() for it in shells], seconds)
    codes, mark = [it.poll() for it in shells], f"DRIFTSUM_TOKEN={settings['token']}".encode()
    for _ in range(2):
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if mark in (process / "environ").read_bytes().split(b"\0"):
                    os.kill(int(process.name), signal.SIGKILL)
    return codes, Path("log").read_text()
