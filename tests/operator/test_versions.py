"""When two versions of Driftsum meet, the error names both."""

import socket
import subprocess
import threading

import pytest
from launching import PROGRAMS

import driftsum

# The first message of wire version 2: lengths, "driftsum", 2, an id, a nonce, a CRC.
OLD_CHALLENGE = bytes.fromhex(
    "1a00e5ff647269667473756d020100000000000000000000000000000000aa675604"
)


@pytest.fixture
def old_agent():
    def serve():
        with pytest.raises(OSError):
            while True:
                listener.accept()[0].sendall(OLD_CHALLENGE)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_the_seed_has_another_version(launch, old_agent):
    job = launch([[0]], init=False, world_size=2, seeds=old_agent, timeout="1h")
    job[0].start_init()
    job[0].error(driftsum.ConfigError, f"{old_agent} speaks wire version 2, but this host runs")


def test_one_of_the_seeds_has_another_version(launch, old_agent):
    job = launch([[0]], init=False, world_size=2, timeout="3s")
    job[0].start_init(seeds=[old_agent, *job[0].settings["seeds"]])
    job[0].error(driftsum.Timeout, "speaks wire version 2")


def test_status_asks_another_version(old_agent):
    done = subprocess.run([PROGRAMS / "driftsum", "status", old_agent], capture_output=True)
    assert b"speaks wire version 2" in done.stderr
