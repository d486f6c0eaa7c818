"""TorchTitan's purge before step 4, under replicas: `python titan_purge.py FOLDER`.

Steps 2 and 3 are whole. A paused replica has begun to write step 1.
"""

import queue
import shutil
import sys
from pathlib import Path
from types import SimpleNamespace

import titan_recipe
import torch.distributed as dist
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.components.checkpointer.dcp import _FilesystemCheckpointStorage

from driftsum.torch._checkpoint_folder import Save
from driftsum.torch.titan._trainer import _Engine

titan_recipe.OPTIONS, titan_recipe.RANK = {}, 0
folder = Path(sys.argv[1])
Save(folder / "step-1", 1).announce()
for name in "step-2", "step-3":
    (folder / name).mkdir()
    (folder / name / ".metadata").touch()

dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
manager, storage = object.__new__(CheckpointManager), _FilesystemCheckpointStorage()
manager.folder, manager._storage, manager.keep_latest_k = str(folder), storage, 2
manager.purge_exempt, manager.purge_thread, manager.purge_queue = None, True, queue.Queue()
engine = SimpleNamespace(checkpointer=manager, num_completed_steps=4, _list_all=storage.listdir)
storage.listdir = lambda it: _Engine._list_settled(engine, it)
manager._purge_stale_checkpoints(saving_step=4)
manager.purge_thread = None
for path in manager.purge_queue.queue:
    shutil.rmtree(path)
