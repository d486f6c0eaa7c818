"""A job whose hosts each copy the data to their own disk, in the framework's usual way."""

import os
import time
from pathlib import Path

from _common import IS_CONTROL, end, until
from _hosts import Hosts, note

FILES = 32


def folder():
    return Path(os.environ["MACHINE"], "data")


def copy_data():
    """Takes 6 s, unless another rank of this host reads sooner."""
    if folder().exists():
        return
    folder().mkdir()
    for number in range(FILES):
        if number == FILES // 2:
            until(folder().with_name("read").exists, 6)
        (folder() / f"{number:02}").touch()


def start_beside_the_copier():
    """Takes chance out of which of a host's two ranks has imported PyTorch first."""
    Path(os.environ["MACHINE"], f"up{os.environ['LOCAL_RANK']}").touch()
    until(lambda: len(list(Path(os.environ["MACHINE"]).glob("up?"))) == 2, 90)


def loader():
    import torch
    from torch.utils.data import DataLoader

    until((folder() / f"{FILES // 2 - 1:02}").exists, 60)
    rows = [torch.tensor([int(it.name) / FILES]) for it in sorted(folder().iterdir())]
    folder().with_name("read").touch()
    note(files=len(rows))
    return DataLoader([rows[it % len(rows)] for it in range(256)], batch_size=2)


def pace():
    time.sleep(0.05)


def check(program):
    with Hosts(3, "-n 2 --restart --spares 1", [program], patience=60) as job:
        if IS_CONTROL:
            Path("2/data").mkdir()
            for number in range(FILES):
                Path(f"2/data/{number:02}").touch()
        job.launch(0, 1, 2)
        assert job.trains(120, 3) and job.has_spares(1), "the job did not start"
        assert job.type(0, "driftsum drain 1")[0] == 0
        assert job.trains(120, job.notes("count")[-1]["count"] + 5), "the job did not go on"
        seen = [(it["rank"], it["files"]) for it in job.notes("files")]
    end(all(it == FILES for _, it in seen), f"the job trains on (rank, files of {FILES}): {seen}")
