"""How long a small message takes down a tree of all hosts and back: the limit for a small sum.

The root prints each round's seconds. This runs as a program of its own, in the host's namespace.
"""

import socket
import sys
import time

from .rails import address

FAN_OUT, MESSAGE_BYTES, PAUSE_S, PATIENCE_S = 8, 4096, 0.2, 45


def _dial(host: int, port: int) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return socket.create_connection((address(host, 0), port), PATIENCE_S)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def _send(links: list[socket.socket]) -> None:
    for link in links:
        link.sendall(bytes(MESSAGE_BYTES))


def _receive(links: list[socket.socket]) -> None:
    for link in links:
        left = MESSAGE_BYTES
        while left:
            if not (part := link.recv(left)):
                raise ConnectionError("a host has left the tree")
            left -= len(part)


def measure(me: int, hosts: int, port: int, rounds: int) -> list[float]:
    socket.setdefaulttimeout(PATIENCE_S)
    listener = socket.create_server(("", port))
    parent = [_dial((me - 1) // FAN_OUT, port)] if me else []
    children = [listener.accept()[0] for _ in range(hosts)[me * FAN_OUT + 1 :][:FAN_OUT]]
    for link in parent + children:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    times = []
    # The first round only waits until all hosts have come.
    for _ in range(rounds + 1):
        time.sleep(0 if parent else PAUSE_S)
        began = time.monotonic()
        _receive(parent)
        _send(children)
        _receive(children)
        _send(parent)
        times.append(time.monotonic() - began)
    return [] if parent else times[1:]


if __name__ == "__main__":
    print(*measure(*map(int, sys.argv[1:])))
