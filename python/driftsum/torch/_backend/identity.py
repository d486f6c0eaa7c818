"""Agrees on a name for the job through PyTorch's store, which exactly its ranks share.

torchrun keeps one store through all restarts, so a name in it may be an earlier attempt's. Each
rank therefore draws a ticket from a counter. Rank 0 publishes its random name together with the
latest ticket that it has seen, and a rank accepts only a name published after its own draw.
"""

import logging
import os
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import torch.distributed as dist
from torch._C._distributed_c10d import FileStore, PrefixStore, Store, TCPStore

import driftsum

TICKETS, NAME = "driftsum/tickets", "driftsum/job"
FIRST_POLL_S, LONGEST_POLL_S = 0.005, 0.25
REPORT_AFTER_S = 5


@contextmanager
def job_name(store: Store, rank: int) -> Iterator[str | None]:
    """Gives the name, or None to leave it to the environment. Join the job inside the block."""
    is_shared = isinstance(innermost(store), TCPStore | FileStore)
    if os.environ.get("DRIFTSUM_JOB") or not is_shared:
        yield None
    elif rank != 0:
        yield _ask(store, rank)
    else:
        name, joined = f"torch-{secrets.token_hex(16)}", threading.Event()
        publisher = threading.Thread(target=_publish, args=(store, name, joined), daemon=True)
        publisher.start()
        try:
            yield name
        finally:
            joined.set()
            publisher.join()


def innermost(store: Store) -> Store:
    while isinstance(store, PrefixStore):
        store = store.underlying_store
    return store


def _publish(store: Store, name: str, joined: threading.Event) -> None:
    published = 0
    # If the store has gone, the ranks that ask report it.
    with suppress(dist.DistError):
        while not joined.wait(FIRST_POLL_S):
            if (latest := store.add(TICKETS, 0)) != published:
                store.set(NAME, f"{latest} {name}")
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
        if store.check([NAME]):
            latest, name = store.get(NAME).decode().split()
            if int(latest) >= ticket:
                return name
        time.sleep(pause)
        pause = min(2 * pause, LONGEST_POLL_S)
    text = f"the job has not started: rank {rank} waited in vain for rank 0 in PyTorch's store"
    raise driftsum.Timeout(text, None, [0])
