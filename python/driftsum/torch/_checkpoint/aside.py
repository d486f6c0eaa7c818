"""Keeps a folder whole while a framework saves there in its own way."""

import contextlib
import os
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import torch.distributed as dist
from torch.distributed.checkpoint.api import CheckpointException

import driftsum
from driftsum.torch._checkpoint.folder import Save, absolute, has_ticket, reader_of


def write_aside(
    write: Callable[[str], object],
    folder: str,
    iteration: int,
    group: dist.ProcessGroup | None,
    is_outdated: Callable[[], bool] = lambda: False,
) -> Future[Any] | None:
    """Keeps `folder` whole while a framework saves, in a group of another library's.

    `write(subfolder)` calls PyTorch's `save`, or its `async_save`, and returns what that does.
    `is_outdated` says whether a later checkpoint is whole. Another replica may then have cancelled
    this save and deleted its folder, and the errors that follow from that are no failure.
    """
    save = None if dist.get_rank(group) else Save(folder, iteration)
    name: list[Any] = [None]
    if save:
        try:
            save.announce()
            try:
                may_begin = save.may_begin(is_confirmed=False)
            except FileNotFoundError:
                # The folder was deleted as soon as it was made.
                (save := Save(folder, iteration)).announce()
                may_begin = save.may_begin(is_confirmed=False)
            name = [save.name if may_begin else None]
        except OSError as error:
            name = [error]
    dist.broadcast_object_list(name, group=group, group_src=0)
    if isinstance(name[0], OSError):
        raise name[0]
    if not name[0]:
        raise driftsum.ConfigError(f"{folder} holds a checkpoint of a later step than {iteration}")
    subfolder = os.path.join(absolute(folder), name[0])

    @contextlib.contextmanager
    def unless_deleted() -> Iterator[None]:
        try:
            yield
        except (CheckpointException, OSError):
            if has_ticket(folder, name[0]) or not is_outdated():
                raise
            warnings.warn(f"{folder} was deleted for a later checkpoint", stacklevel=1)

    def finish(writing: Future[Any] | None) -> None:
        with contextlib.closing(save) if save else contextlib.nullcontext(), unless_deleted():
            if writing:
                writing.result()
            if save:
                save.publish(reader_of(subfolder).read_metadata())

    result = None
    with unless_deleted():
        result = write(subfolder)
    if not isinstance(result, Future):
        finish(None)
        return None
    publisher = ThreadPoolExecutor(1)
    published = publisher.submit(finish, result)
    publisher.shutdown(wait=False)
    return published
