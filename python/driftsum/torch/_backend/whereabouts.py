"""Finds a job's seeds through PyTorch's store, as Gloo finds its peers.

The store's own host may be no use as a seed. A `FileStore` has none, a rendezvous server is no host
of the job, a proxy may pass on only the store's port, and its own machine may call it `localhost`.
So rank 0 publishes its addresses, and so does the first rank on another machine, in case only one
of the two can be dialled. The ranks on rank 0's machine wait to hear of that one, or that there is
none, since an agent whose seeds are all loopback listens nowhere else.
"""

import os
import socket
from collections.abc import Callable
from contextlib import suppress
from ipaddress import ip_address
from pathlib import Path

from torch._C._distributed_c10d import Store, TCPStore

from driftsum import _native

Wait = Callable[[Callable[[], bool], Callable[[], list[int]]], None]
"""Waits for a condition. The second function gives the ranks that it is waiting for."""


def seeds(store: Store, base: Store, job: str, rank: int, size: int, wait: Wait) -> list[str]:
    """Every rank must call this. `base` is the store without its prefixes.

    A rank that has `DRIFTSUM_SEEDS` only says where it is, and waits for nobody.
    """
    machine, facing = _machine(), _facing(base)
    first, elsewhere, came = (f"driftsum/{job}/{it}" for it in ("first", "elsewhere", "came"))

    def announce(where: Callable[[], list[str]]) -> list[str]:
        """Returns what the first rank to call this has announced."""
        if not store.check([elsewhere]):
            store.compare_set(elsewhere, "", " ".join(where()))
        return store.get(elsewhere).decode().split()

    if rank == 0:
        store.set(first, " ".join([machine, *_own_seeds(facing)]))
    if given := os.environ.get("DRIFTSUM_SEEDS"):
        announce(given.split)
        return []

    wait(lambda: store.check([first]), lambda: [0])
    its_machine, *found = store.get(first).decode().split()
    if its_machine != machine:
        return found + announce(lambda: _own_seeds(facing))
    everyone = [f"{came}/{it}" for it in range(size)]
    store.set(everyone[rank], "")
    wait(
        lambda: store.check([elsewhere]) or store.check(everyone),
        lambda: [it for it, key in enumerate(everyone) if not store.check([key])],
    )
    if store.check([elsewhere]):
        return announce(list) + found
    return found if facing and not ip_address(facing).is_loopback else []


def own_address(base: Store) -> str:
    """This host's, on a network that all ranks are on."""
    if facing := _facing(base):
        return facing
    # Only a job with a token may span hosts.
    return next(iter(_addresses(None) if os.environ.get("DRIFTSUM_TOKEN") else ()), "127.0.0.1")


def with_port(address: str, port: object) -> str:
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


def _own_seeds(facing: str | None) -> list[str]:
    public, port = (os.environ.get(f"DRIFTSUM_{it}", "") for it in ("PUBLIC_ADDRESS", "PORT"))
    own = [with_port(it, port) if port.isdigit() else it for it in _addresses(facing)]
    return public.split() + own


def _addresses(facing: str | None) -> list[str]:
    """This host's, beginning with the one that faces the store, or else the one that Gloo takes."""
    likely = [facing] if facing else []
    if not facing and os.environ.get("DRIFTSUM_TOKEN") and not os.environ.get("GLOO_SOCKET_IFNAME"):
        with suppress(OSError):
            likely = [str(it[4][0]) for it in socket.getaddrinfo(socket.gethostname(), None)]
    return _native.own_addresses(likely)


def _facing(base: Store) -> str | None:
    """The address from which this host reaches the store."""
    if not isinstance(base, TCPStore):
        return None
    with suppress(OSError):
        for family, kind, *_, to in socket.getaddrinfo(base.host, base.port, 0, socket.SOCK_DGRAM):
            with suppress(OSError), socket.socket(family, kind) as probe:
                probe.connect(to)  # Chooses a route, and sends nothing.
                return str(probe.getsockname()[0])
    return None


def _machine() -> str:
    """The same for the processes that reach each other on loopback."""
    with suppress(OSError):
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        return f"{boot}/{os.stat('/proc/self/ns/net').st_ino}"
    return socket.gethostname()
