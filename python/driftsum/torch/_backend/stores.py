"""Starts a job through PyTorch's store, which exactly the job's ranks share.

torchrun keeps one store through all restarts, so a job's name in it may be an earlier attempt's.
Each rank therefore draws a ticket from a counter. Rank 0 publishes its random name together with
the latest ticket that it has seen, and a rank accepts only a name published after its own draw.
"""

import logging
import os
import secrets
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from datetime import timedelta
from functools import partial
from ipaddress import ip_address
from pathlib import Path
from typing import Any

import torch.distributed as dist
from torch._C._distributed_c10d import FileStore, PrefixStore, Store, TCPStore

import driftsum
from driftsum import _job
from driftsum.torch._backend import whereabouts

TICKETS, NAME = "driftsum/tickets", "driftsum/job"
FIRST_POLL_S, LONGEST_POLL_S = 0.001, 0.25
REPORT_AFTER_S = 5


def layers(store: Store) -> list[Store]:
    """The store, and each that it only adds a prefix to."""
    return [store, *(layers(store.underlying_store) if isinstance(store, PrefixStore) else ())]


def join(store: Store, rank: int, size: int, timeout: timedelta | None) -> driftsum.Communicator:
    """Joins the job that the launcher has started. `timeout` is for this call alone."""
    base, environment = layers(store)[-1], os.environ
    settings: dict[str, Any] = {"rank": rank, "world_size": size}
    if size == 1 and _has_inherited_a_world_of_one():
        # It may be an outer launcher's. Driftsum checks that if it reads the variables itself.
        settings.clear()
    # PyTorch's start-up needs all ranks at once, so a restarted one can't come this way.
    settings["replacements"] = environment.get("DRIFTSUM_REPLACEMENTS") or False
    is_known = isinstance(base, TCPStore | FileStore)
    is_named = environment.get("DRIFTSUM_JOB") or not is_known
    with nullcontext() if is_named else _job_name(store, rank) as job:
        found = []
        if is_known and size > 1:
            name = job or environment["DRIFTSUM_JOB"]
            found = whereabouts.seeds(store, base, name, rank, size, partial(_await, store, rank))
        # With `init_method="tcp://..."`, the launcher's variables may describe another job.
        master, host = environment.get("MASTER_ADDR"), getattr(base, "host", None)
        if host and host != master and not environment.get("DRIFTSUM_SEEDS"):
            settings["seeds"] = list(dict.fromkeys(it for it in [host, master, *found] if it))
        else:
            settings["more_seeds"] = found
        return _job.join(settings | {"job": job}, start_timeout=_seconds(timeout))


def _has_inherited_a_world_of_one() -> bool:
    with suppress(OSError):
        inherited = set(Path("/proc/self/environ").read_bytes().split(b"\0"))
        sizes = {os.environ.get(name) or "1" for name in ("WORLD_SIZE", "DRIFTSUM_WORLD_SIZE")}
        return {b"RANK=0", b"WORLD_SIZE=1"} <= inherited and sizes == {"1"}
    return False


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
        with _job_name(store, rank) as job:
            keys = [f"{job}/{it}" for it in range(size)]
            store.set(keys[rank], f"{whereabouts.own_address(layers(store)[-1])} {port}")
            _await(store, rank, lambda: store.check(keys), list)
            places = [it.decode().split() for it in store.multi_get(keys)]
            # A rank on the store's host may know only a loopback address for itself.
            host, its_port = min(places, key=lambda it: ip_address(it[0]).is_loopback)
            seed = whereabouts.with_port(host, its_port)
            settings.update(job=job, seeds=seed, port=port, host=f"rank {rank}")
            settings.update(rank=rank, world_size=size, max_missing=0, replacements=False)
            return _job.join(settings, beside=True, start_timeout=_seconds(timeout))


def _seconds(timeout: timedelta | None) -> float | None:
    return timeout.total_seconds() if timeout else None


@contextmanager
def _job_name(store: Store, rank: int) -> Iterator[str]:
    """Gives every rank the name that rank 0 has drawn. Join the job inside the block."""
    if rank != 0:
        ticket = store.add(TICKETS, 1)

        def is_answered() -> bool:
            return store.check([NAME]) and int(store.get(NAME).split()[0]) >= ticket

        _await(store, rank, is_answered, lambda: [0])
        yield store.get(NAME).decode().split()[1]
        return
    name, joined = f"torch-{secrets.token_hex(16)}", threading.Event()

    def publish() -> None:
        published = 0
        # If the store has gone, the ranks that ask report it.
        with suppress(dist.DistError):
            while not joined.wait(FIRST_POLL_S):
                if (latest := store.add(TICKETS, 0)) != published:
                    store.set(NAME, f"{latest} {name}")
                    published = latest

    (publisher := threading.Thread(target=publish, daemon=True)).start()
    try:
        yield name
    finally:
        joined.set()
        publisher.join()


def _await(
    store: Store, rank: int, condition: Callable[[], bool], absent: Callable[[], list[int]]
) -> None:
    """It polls, because Ctrl-C cannot interrupt the store's own wait."""

    def wait() -> str:
        ranks = absent()
        whom = f"rank{'s' * (len(ranks) > 1)} {', '.join(map(str, ranks[:8]))}"
        return f"rank {rank} waits for {whom if 0 < len(ranks) <= 8 else 'the other ranks'}"

    deadline = time.monotonic() + store.timeout.total_seconds()  # type: ignore[attr-defined]
    report_at, pause = time.monotonic() + REPORT_AFTER_S, FIRST_POLL_S
    while not condition():
        if time.monotonic() > deadline:
            text = f"the job has not started: {wait()} in PyTorch's store, and that has timed out"
            raise driftsum.Timeout(text, None, absent())
        if time.monotonic() > report_at:
            report_at = deadline
            logging.getLogger("driftsum").warning(
                f"driftsum: still starting after {REPORT_AFTER_S}s: {wait()} in PyTorch's store. "
                "Likely cause: a rank is slow, has another size, or is alone in having DRIFTSUM_JOB"
            )
        time.sleep(pause)
        pause = min(2 * pause, LONGEST_POLL_S)
