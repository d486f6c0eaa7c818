"""Ports for tests that run side by side.

A port that was merely free a moment ago may be anybody's by the time that an agent wants it, or
wants it again after a crash. But Linux lets a server listen on a port that is only bound, if both
sockets allow reuse, and yet gives that port to nobody who asks for any. So a test's ports stay
bound until it ends.
"""

import socket

_holders: list[socket.socket] = []


def free_port() -> int:
    _holders.append(holder := socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("", 0))
    return int(holder.getsockname()[1])


def release_ports() -> None:
    while _holders:
        _holders.pop().close()
