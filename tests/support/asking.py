"""Asks a running job for its status and its metrics."""

import json
import os
import subprocess
import urllib.request
from typing import Any

from harness import Job
from lab_support import COMMAND


def ask(
    job: Job, host: int, *flags: str, token: str = "", command: str = "status"
) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"DRIFTSUM_TOKEN": token or job[0].settings["token"]}
    arguments = [COMMAND, command, f"127.0.0.1:{job.ports[host]}", *flags]
    return subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=60)


def status(job: Job, host: int = 0) -> dict[str, Any]:
    done = ask(job, host, "--json")
    assert done.returncode == 0, done.stderr
    return dict(json.loads(done.stdout))


def scrape(port: int, path: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return str(direct.open(f"http://127.0.0.1:{port}{path}").read().decode())


def page(port, path="/metrics"):
    try:
        return scrape(port, path)
    except OSError:
        return ""
