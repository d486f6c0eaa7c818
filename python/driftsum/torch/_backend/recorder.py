"""A flight recorder for versions of PyTorch whose own can't see a backend written in Python.

It follows the same environment variables, and writes the same file, which `torchfrtrace` reads.
The tool of 2.11 itself refuses it, since that knows only NCCL and XCCL.
"""

import collections
import functools
import itertools
import os
import pickle
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

import driftsum
from driftsum.torch._backend import callers
from driftsum.torch._backend.observer import Observer, is_on

_FORMAT_VERSION = "2.10"
# PyTorch's C++ names for the types whose names are not merely capitalised there.
_TYPE_NAMES = {
    **{torch.float16: "Half", torch.float32: "Float", torch.float64: "Double"},
    **{torch.int8: "Char", torch.int16: "Short", torch.int32: "Int", torch.int64: "Long"},
    **{torch.uint8: "Byte", torch.bfloat16: "BFloat16"},
    **{torch.complex64: "ComplexFloat", torch.complex128: "ComplexDouble"},
}


class Recorder:
    """The latest operations of all of a process's groups. The first timeout writes them out."""

    def __init__(self) -> None:
        size = _variable("TORCH_FR_BUFFER_SIZE", "TORCH_NCCL_TRACE_BUFFER_SIZE") or 2000
        self._entries = collections.deque[tuple[Observer, dict[str, Any]]](maxlen=max(int(size), 0))
        self._numbers, self._has_written = itertools.count(), False
        self._writing = threading.Lock()

    def add(
        self,
        group: Observer,
        rank: int,
        title: str,
        peer: int | None,
        tensors: tuple[Sequence[Tensor], Sequence[Tensor]],
        timeout_s: float,
    ) -> Callable[[BaseException | None], None]:
        """`rank` and a message's `peer` are numbered in the group. `tensors` are in and out.

        Returns what must be told of the operation's end.
        """
        if not self._entries.maxlen:
            return lambda _: None
        title = title.removesuffix("_sparse")
        if peer is not None:
            title += f" {rank}{'->' if title == 'send' else '<-'}{peer}"
        group.recorded["collectives" if peer is None else "messages"] += 1
        frames = [
            {"name": it.f_code.co_name, "filename": it.f_code.co_filename, "line": it.f_lineno}
            for _, it in callers.frames()
        ]
        entry = {
            "record_id": next(self._numbers),
            "process_group": (group.name, group.description),
            "collective_seq_id": group.recorded["collectives"],
            "p2p_seq_id": group.recorded["messages"],
            "op_id": group.recorded.total() - 1,
            "profiling_name": f"driftsum:{title}",
            "is_p2p": peer is not None,
            "thread_id": str(threading.get_ident()),
            "thread_name": threading.current_thread().name,
            "time_created_ns": time.time_ns(),
            "time_discovered_started_ns": None,
            "time_discovered_completed_ns": None,
            "timeout_ms": round(1000 * timeout_s),
            "state": "scheduled",
            "retired": False,
            "frames": frames,
        }
        for side, some in zip(("input", "output"), tensors, strict=True):
            entry[f"{side}_sizes"] = [[] if it.is_nested else list(it.shape) for it in some]
            entry[f"{side}_dtypes"] = [_type_name(it.dtype) for it in some]
        self._entries.append((group, entry))
        return lambda error: self._end(entry, error, group.ranks[rank])

    def _end(self, entry: dict[str, Any], error: BaseException | None, world_rank: int) -> None:
        if error is None:
            now = time.time_ns()
            entry.update(state="completed", retired=True, time_discovered_completed_ns=now)
        elif isinstance(error, driftsum.Timeout) and is_on("TORCH_FR_DUMP_ON_TIMEOUT", True):
            # A second timeout waits for the file, since its caller may end the process.
            with self._writing:
                if not self._has_written:
                    self._has_written = True
                    _file(world_rank).write_bytes(pickle.dumps(self._dump()))

    def _dump(self) -> dict[str, Any]:
        only_active = is_on("TORCH_INCLUDE_ONLY_ACTIVE", False)
        has_stacks = is_on("TORCH_INCLUDE_STACK_TRACE", True)
        groups: dict[str, dict[str, str]] = {}
        entries = []
        for group, entry in self._entries.copy():
            name, description = entry["process_group"]
            groups[name] = {"name": name, "desc": description, "ranks": str(list(group.ranks))}
            if not (only_active and entry["retired"]):
                frames = entry["frames"] if has_stacks else []
                entries.append(entry | {"pg_id": list(groups).index(name), "frames": frames})
        return {"version": _FORMAT_VERSION, "pg_config": groups, "entries": entries}


@functools.cache
def recorder() -> Recorder:
    return Recorder()


def _variable(*names: str) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)


def _type_name(dtype: torch.dtype) -> str:
    return _TYPE_NAMES.get(dtype) or str(dtype).removeprefix("torch.").capitalize()


def _file(rank: int) -> Path:
    prefix = _variable("TORCH_FR_DUMP_TEMP_FILE", "TORCH_NCCL_DEBUG_INFO_TEMP_FILE")
    cache = _variable("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    file = Path(f"{prefix or f'{cache}/torch/comm_lib_trace_rank_'}{rank}")
    file.parent.mkdir(parents=True, exist_ok=True)
    return file
