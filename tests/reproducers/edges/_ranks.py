"""Runs the calling reproducer again as the ranks of a job on loopback, and gives its verdict."""

import json
import os
import secrets
import subprocess
import sys
import tempfile
import time

CONTROL = "--control" in sys.argv
IS_RANK = "REPRODUCER_IS_RANK" in os.environ


def say(**facts):
    """Tells `run` something, from a rank."""
    os.write(1, f"{json.dumps(facts)}\n".encode())


def run(hosts, limit=100, command=None, **settings):
    """`hosts[rank]` names each rank's host. Returns what each rank has said, with its exit code as
    "code".
    """
    settings = (
        dict(
            token=secrets.token_hex(16), job=secrets.token_hex(4), world_size=len(hosts), nics="lo"
        )
        | settings
    )
    base = {name: value for name, value in os.environ.items() if not name.startswith("DRIFTSUM_")}
    base |= dict(REPRODUCER_IS_RANK="1", OMP_NUM_THREADS="1", PYTHONDONTWRITEBYTECODE="1")
    ranks, said, deadline = [], [], time.monotonic() + limit
    for rank, host in enumerate(hosts):
        own = {
            f"DRIFTSUM_{name.upper()}": str(value)
            for name, value in (settings | dict(rank=rank, host=host)).items()
        }
        out = tempfile.TemporaryFile()  # noqa: SIM115
        ranks.append(
            (
                subprocess.Popen(
                    command or [sys.executable, *sys.argv], env=base | own, stdout=out
                ),
                out,
            )
        )
    for process, out in ranks:
        try:
            facts = dict(code=process.wait(max(0.1, deadline - time.monotonic())))
        except subprocess.TimeoutExpired:
            process.kill(), process.wait()
            facts = dict(code=None)
        out.seek(0)
        for line in out:
            facts |= json.loads(line)
        said.append(facts)
    return said


def need(condition, text):
    if not condition:
        print(f"could not run: {text}")
        sys.exit(2)


def verdict(is_bug, text):
    print(f"{'BUG' if is_bug else 'right'}: {text}")
    sys.exit(int(bool(is_bug)))
