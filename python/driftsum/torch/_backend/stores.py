"""Starts a job through PyTorch's store, which exactly the job's ranks share.

torchrun keeps one store through all restarts, so an invitation in it may be an earlier attempt's.
Each rank therefore draws a ticket from a counter. Rank 0 publishes its invitation together with the
latest ticket that it has seen, and a rank accepts only one published after its own draw.
"""

import logging
import os
import secrets
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from datetime import timedelta
from ipaddress import ip_address
from typing import Any

import torch.distributed as dist
from torch._C._distributed_c10d import FileStore, PrefixStore, Store, TCPStore

import driftsum
from driftsum import _job

TICKETS, INVITATION = "driftsum/tickets", "driftsum/job"
FIRST_POLL_S, LONGEST_POLL_S = 0.005, 0.25
REPORT_AFTER_S = 5


def layers(store: Store) -> list[Store]:
    """The store, and each that it only adds a prefix to."""
    return [store, *(layers(store.underlying_store) if isinstance(store, PrefixStore) else ())]


def join(store: Store, rank: int, size: int, timeout: timedelta | None) -> driftsum.Communicator:
    """Joins the job that the launcher has started. `timeout` is for this call alone."""
    base, environment = layers(store)[-1], os.environ
    settings: dict[str, Any] = {"rank": rank, "world_size": size}
    # PyTorch's start-up needs all ranks at once, so a restarted one can't come this way.
    settings["replacements"] = environment.get("DRIFTSUM_REPLACEMENTS") or False
    # With `init_method="tcp://..."`, only the store knows where a host of the job is.
    master, host = environment.get("MASTER_ADDR"), getattr(base, "host", None)
    if host and host != master and not environment.get("DRIFTSUM_SEEDS"):
        settings["seeds"] = [host, master] if master else host
    is_named = environment.get("DRIFTSUM_JOB") or not isinstance(base, TCPStore | FileStore)
    with nullcontext() if is_named else _invitation(store, rank, _new_name()) as job:
        return _job.join(settings | {"job": job}, start_timeout=_seconds(timeout))


def join_beside(
    store: Store, rank: int, size: int, timeout: timedelta | None, /, **settings: Any
) -> driftsum.Communicator:
    """Starts a plain job that no launcher knows of. Each of its ranks has an agent of its own."""
    # Other jobs' agents are on these hosts too, so no port is known ahead. Binding one reserves it,
    # and the agent can still listen there, with SO_REUSEADDR.
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("", 0))
        port = holder.getsockname()[1]
        with _invitation(store, rank, f"{_new_name()} {_seed(store, port)}") as invitation:
            job, seed = invitation.split()
            settings.update(job=job, seeds=seed, port=port, host=f"rank {rank}")
            settings.update(rank=rank, world_size=size, max_missing=0, replacements=False)
            return _job.join(settings, beside=True, start_timeout=_seconds(timeout))


def _seconds(timeout: timedelta | None) -> float | None:
    return timeout.total_seconds() if timeout else None


def _new_name() -> str:
    return f"torch-{secrets.token_hex(16)}"


def _seed(store: Store, port: int) -> str:
    """This host's `port`, on the network through which all ranks reach the store."""
    if not isinstance(base := layers(store)[-1], TCPStore):
        # Only a job with a token may span hosts.
        return f"{socket.gethostname() if os.environ.get('DRIFTSUM_TOKEN') else '127.0.0.1'}:{port}"
    family, kind, _, _, address = socket.getaddrinfo(base.host, port, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, kind) as probe:
        probe.connect(address)  # Chooses a route, and sends nothing.
        own = str(probe.getsockname()[0])
    # A host may know its own name as a loopback address, which others resolve differently.
    host = base.host if ip_address(own).is_loopback else own
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


@contextmanager
def _invitation(store: Store, rank: int, own: str) -> Iterator[str]:
    """Gives every rank rank 0's text. Join the job inside the block."""
    if rank != 0:
        yield _ask(store, rank)
        return
    joined = threading.Event()
    (publisher := threading.Thread(target=_publish, args=(store, own, joined), daemon=True)).start()
    try:
        yield own
    finally:
        joined.set()
        publisher.join()


def _publish(store: Store, text: str, joined: threading.Event) -> None:
    published = 0
    # If the store has gone, the ranks that ask report it.
    with suppress(dist.DistError):
        while not joined.wait(FIRST_POLL_S):
            if (latest := store.add(TICKETS, 0)) != published:
                store.set(INVITATION, f"{latest} {text}")
                published = latest


def _ask(store: Store, rank: int) -> str:
    # It polls, because Ctrl-C cannot interrupt the store's own wait.
    ticket, pause = store.add(TICKETS, 1), FIRST_POLL_S
    deadline = time.monotonic() + store.timeout.total_seconds()  # type: ignore[attr-defined]
    report_at = time.monotonic() + REPORT_AFTER_S
    while time.monotonic() < deadline:
        if time.monotonic() > report_at:
            report_at = deadline
            logging.getLogger("driftsum").warning(
                f"driftsum: still starting after {REPORT_AFTER_S}s: rank {rank} waits for rank 0 "
                "in PyTorch's store. Likely cause: it is slow, or only it has DRIFTSUM_JOB"
            )
        if store.check([INVITATION]):
            latest, text = store.get(INVITATION).decode().split(maxsplit=1)
            if int(latest) >= ticket:
                return text
        time.sleep(pause)
        pause = min(2 * pause, LONGEST_POLL_S)
    text = f"the job has not started: rank {rank} waited in vain for rank 0 in PyTorch's store"
    raise driftsum.Timeout(text, None, [0])
