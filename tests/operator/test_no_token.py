"""Anybody can work out the key of a job without a token, so it must keep to its own machine."""

import subprocess
import sys

import pytest
from wiring import SANDBOX

# The name of the second seed resolves only once the agent has stopped waiting for it, and listens.
PROGRAM = """
import pathlib, socket, subprocess, sys, threading, driftsum
from harness import until

def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", 7000)) == 0

def resolve_late():
    until(is_listening)
    names.write_text("10.0.0.2 node2\\n")

(names := pathlib.Path(sys.argv[1])).touch()
script = f"ip link set lo up; ip route add 10.0.0.0/24 dev lo; mount --bind {names} /etc/hosts"
subprocess.run(["sh", "-ec", script], check=True)
threading.Thread(target=resolve_late).start()
try:
    driftsum.init(rank=0, world_size=2, seeds=["localhost", "node2"], port=7000, timeout=60)
except driftsum.ConfigError as error:
    print(error)
"""


def test_a_seed_whose_name_resolves_late_to_another_machine_is_refused(tmp_path):
    if subprocess.run([*SANDBOX, "true"], capture_output=True).returncode:
        pytest.skip("cannot make namespaces")
    command = [*SANDBOX, sys.executable, "-c", PROGRAM, tmp_path / "hosts"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert "needs a secret" in done.stdout, done.stderr
