"""Checks what a load is about to read.

PyTorch stores each item as a zip archive, which has a CRC for every record, but never checks one.
"""

import io
import zipfile
from typing import Any

from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
from torch.distributed.checkpoint.metadata import Metadata

import driftsum
from driftsum.torch._checkpoint.folder import Folder, opened


class Damaged(driftsum.ConfigError, OSError):
    """A checkpoint's file doesn't hold what was written to it."""


def check(folder: Folder, metadata: Metadata, state: dict[str, Any]) -> None:
    """Reads the items that loading `state` needs, and changes nothing."""
    (planner := DefaultLoadPlanner()).set_up_planner(state, metadata)
    indices = {it.storage_index for it in planner.create_local_plan().items}
    places = [(metadata.storage_data[it], it.fqn) for it in indices]
    files, root = opened(folder)
    for place, name in sorted(places, key=lambda it: (it[0].relative_path, it[0].offset)):
        path = f"{root}/{place.relative_path}"
        if not _is_sound(files.cat_file(path, start=place.offset, end=place.offset + place.length)):
            raise Damaged(
                f"{path} is damaged: {name} fails its checksum. This rank has loaded nothing. "
                "Restore the file from a backup, or have all ranks load an earlier checkpoint"
            )


def _is_sound(item: bytes) -> bool:
    try:
        with zipfile.ZipFile(io.BytesIO(item)) as archive:
            if not (records := archive.infolist()):
                return False
            # A script may have turned them off, by `set_crc32_options`.
            return not any(it.CRC for it in records) or archive.testzip() is None
    except MemoryError:
        raise
    except Exception:
        # Damaged headers lead to errors of many kinds.
        return False
