"""Starts whole programs as ranks, for the tests of launchers, examples, PyTorch and C."""

import contextlib
import os
import re
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from ports import free_port

ROOT = Path(__file__).parents[2]
PROGRAMS = Path(sys.executable).parent
LIMIT_S = 300


def free_ports(count):
    return [free_port() for _ in range(count)]


def environment(**settings):
    """Ours, with a new token and `settings` as the only ones of Driftsum's."""
    settings = {"token": secrets.token_hex(16), "timeout": "120s", **settings}
    return {
        **{name: value for name, value in os.environ.items() if not name.startswith("DRIFTSUM_")},
        **{f"DRIFTSUM_{name.upper()}": str(value) for name, value in settings.items()},
        "PATH": f"{PROGRAMS}{os.pathsep}{os.environ['PATH']}",
        "OMP_NUM_THREADS": "1",
    }


def run_together(*commands, **settings):
    """Runs the commands side by side, and returns their output once all have succeeded."""
    env = environment(**settings)
    # A file, since an agent may keep a pipe open after its ranks have gone.
    with tempfile.TemporaryFile("a+") as log:
        options = {"env": env, "cwd": ROOT, "stdin": subprocess.DEVNULL, "stdout": log}
        processes = [subprocess.Popen(map(str, c), stderr=log, **options) for c in commands]
        with contextlib.suppress(subprocess.TimeoutExpired):
            for process in processes:
                process.wait(LIMIT_S)
        codes = [process.poll() for process in processes]
        for process in processes:
            process.kill()
            process.wait()
        log.seek(0)
        output = log.read()
    assert codes == [0] * len(commands), output
    return output


def run_in_lab(scenario, *command, **settings):
    """Runs the command as the ranks of a scenario, and returns their output."""
    try:
        return run_together(["driftsum", "lab", scenario, "--", *command], **settings)
    except AssertionError as failure:
        if re.search("cannot make namespaces|cannot shape the network", str(failure)):
            pytest.skip(str(failure))
        raise


def run_on_hosts(ranks_by_host, *command, options=(), **settings):
    """Runs a job of several hosts on loopback, with a `driftsum run --hostfile` for each."""
    *ports, store_port = free_ports(len(ranks_by_host) + 1)
    with tempfile.NamedTemporaryFile("w") as hostfile:
        for port, ranks in zip(ports, ranks_by_host, strict=True):
            print(f"127.0.0.1:{port} slots={ranks}", file=hostfile, flush=True)
        launcher = ["env", f"MASTER_PORT={store_port}", "driftsum", "run", *options]
        launcher += ["--hostfile", hostfile.name, "--host-index"]
        launchers = [[*launcher, index, "--", *command] for index in range(len(ports))]
        return run_together(*launchers, **{"job": "on hosts"} | settings)
