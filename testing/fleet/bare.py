"""A host's rate over bare TCP, while every host exchanges with a few others on all its rails.

The exchange lasts a fixed time, so that a slow or absent host can't hold its peers back from the
job that follows. This runs as a program of its own, in the host's network namespace.
"""

import contextlib
import os
import socket
import sys
import threading
import time
from collections.abc import Callable

from .rails import address

SET_HOSTS, BLOCK_BYTES, MEETING_S, RAMP_S = 8, 1 << 18, 45, 1


def set_of(me: int, hosts: int) -> range:
    """The hosts are dealt into sets of about eight, as in a job with eight replicas."""
    sets = max(1, hosts // SET_HOSTS)
    return range(me % sets, hosts, sets)


def _start(work: Callable[..., None], *arguments: object) -> None:
    def run() -> None:
        # A peer that has finished resets its connections.
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()


def measure(me: int, hosts: int, rails: int, port: int, seconds: int) -> float:
    """Bytes a second, in the slower direction."""
    peers = [address(it, rail) for it in set_of(me, hosts) if it != me for rail in range(rails)]
    listener = socket.create_server(("", port), backlog=256)
    block = os.memfd_create("block")
    os.write(block, bytes(BLOCK_BYTES))
    links: list[socket.socket] = []
    met, deadline = threading.Event(), time.monotonic() + MEETING_S

    def send(peer: str) -> None:
        while (link := socket.socket()).connect_ex((peer, port)):
            link.close()
            time.sleep(0.1)
        links.append(link)
        link.recv(1)
        while os.sendfile(link.fileno(), block, 0, BLOCK_BYTES):
            pass

    def receive() -> None:
        link, buffer = listener.accept()[0], bytearray(BLOCK_BYTES)
        links.append(link)
        met.wait()
        link.send(b"!")
        while link.recv_into(buffer):
            pass

    for peer in peers:
        _start(send, peer)
        _start(receive)
    while len(links) < 2 * len(peers):
        if time.monotonic() > deadline:
            sys.exit(f"bare TCP has only {len(links)} of {2 * len(peers)} connections")
        time.sleep(0.01)
    met.set()
    time.sleep(RAMP_S)
    began, before = time.monotonic(), _delivered(links)
    time.sleep(seconds)
    took, after = time.monotonic() - began, _delivered(links)
    time.sleep(RAMP_S)
    return min(after[0] - before[0], after[1] - before[1]) / took


def _delivered(links: list[socket.socket]) -> tuple[int, int]:
    """The kernel's `tcpi_bytes_acked` and `tcpi_bytes_received`, which leave out what is queued."""
    infos = [it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136) for it in links]
    counts = [memoryview(info)[120:].cast("Q") for info in infos]
    return sum(it[0] for it in counts), sum(it[1] for it in counts)


if __name__ == "__main__":
    print(measure(*map(int, sys.argv[1:])))
