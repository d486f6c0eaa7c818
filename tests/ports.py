"""Ports for tests that run side by side."""

import contextlib
import itertools
import os
import secrets
import socket

# Below the ephemeral ports, so that no outgoing connection takes one meanwhile. Each of pytest's
# workers has its own share and goes round it, since a port is free until its agent has started.
_WORKER = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
_SHARE = range(16_384 + _WORKER, 32_768, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")))
_turns = itertools.count(secrets.randbelow(len(_SHARE)))


def free_port() -> int:
    while True:
        port = _SHARE[next(_turns) % len(_SHARE)]
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("", port))
            return port
