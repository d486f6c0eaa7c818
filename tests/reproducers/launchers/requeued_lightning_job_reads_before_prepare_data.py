#!/usr/bin/env python3
"""A Lightning job is pre-empted, and resumes from DRIFTSUM_CHECKPOINTS on a host without its data.

Rank 1 doesn't wait for rank 0's `prepare_data`, and trains on half of the files. With --control the
second launch finds no checkpoint.
"""

import shutil
from pathlib import Path

from _common import IS_CONTROL, end
from _hosts import Hosts
from _staging import FILES

program = Path(__file__).with_name("_lightning.py")
with Hosts(1, "-n 2 --restart", [program], checkpoints="checkpoints", patience=2) as job:
    job.launch(0)
    assert job.trains(120, 3), "the job did not start"
    job.launchers[0].terminate()
    assert job.wait(120) == [143]
    for it in ["0", "checkpoints"][: 1 + IS_CONTROL]:
        shutil.rmtree(it)
    Path("0").mkdir()
    job.launch(0)
    assert job.trains(120, 10), "the job did not start again"
    seen = [(it["rank"], it["files"]) for it in job.notes("files")]
end(all(it == FILES for _, it in seen), f"the job trains on (rank, files of {FILES}): {seen}")
