#!/usr/bin/env python3
"""O2. A pod has DRIFTSUM_CHECKPOINTS=~/run1 (nothing expands `~` in a manifest), or a URL. It is
pre-empted, and a new one starts.

Each pod has a working directory of its own, and the same home. With --control the folder is a plain
path.
"""

import re
import shutil

from _site import FOLDER, IS_CONTROL, end, read, start, until

lost = []
for number, folder in enumerate(
    [f"{FOLDER}/run1"] if IS_CONTROL else ["~/run1", f"file://{FOLDER}/run2"]
):

    def pod(name):
        (FOLDER / name).mkdir()
        child = start(
            f"cd {name}; exec driftsum run -n 2 --restart -- python ../train.py 9999",
            log=f"log.{name}",
            DRIFTSUM_CHECKPOINTS=folder,  # noqa: B023
        )
        until(
            lambda: (
                read(f"log.{name}").count("committed") >= 40
                or "ConfigError" in read(f"log.{name}")
                or child.poll() is not None
            ),
            40,
        )
        child.terminate(), child.wait(30)
        files = [str(it.relative_to(FOLDER / name)) for it in (FOLDER / name).rglob("shard-*")]
        shutil.rmtree(FOLDER / name)
        return read(f"log.{name}"), files

    before, files = pod(f"old{number}")
    if "committed" not in before:
        assert "DRIFTSUM_CHECKPOINTS" in before, "the job did not start"
        continue  # A refusal is right too.
    if "begins at 0" in pod(f"new{number}")[0]:
        lost.append(
            f"{folder[:7]!r} began at 0 after {re.findall('committed ([0-9]+)', before)[-1]} "
            f"commits, having saved in ./{files[0][:6]}"
        )
end(
    not lost,
    "; ".join(lost) + ". It must resume, or be refused"
    if lost
    else "the job resumed, or the folder was refused",
)
