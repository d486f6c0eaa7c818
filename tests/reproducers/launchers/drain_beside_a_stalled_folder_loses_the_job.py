#!/usr/bin/env python3
"""The checkpoints' file system stalls, and the job trains on. The operator then drains a host.

The drain must refuse at no cost. It pauses the job for `timeout`, and so races with the ranks' own
limit, which mostly ends them all. So a pause of that length fails too. A pipe in place of the
folder's mark stands for the stalled mount. With --control nobody drains.
"""

import itertools
import os
import time
from pathlib import Path

from _common import IS_CONTROL, end, until
from _hosts import Hosts

with Hosts(3, "--restart --spares 1", checkpoints="checkpoints", replica_size=2, timeout=15) as job:
    job.launch(0, 1, 2)
    assert job.trains(60, 20) and job.has_spares(1), "the job did not start"
    os.rename(mark := "checkpoints/.driftsum", "mark")
    os.mkfifo(mark)
    answer = time.sleep(16) if IS_CONTROL else job.type(0, "driftsum drain 1")
    goal = job.notes("count")[-1]["count"] + 20
    until(
        lambda: job.notes("count")[-1]["count"] >= goal or "failed" in Path("log1").read_text(), 60
    )
    pipe = os.open(mark, os.O_RDWR)  # The mount answers again.
    os.write(pipe, Path("mark").read_bytes())
    os.replace("mark", mark)
    os.close(pipe)
    until(lambda: job.notes("count")[-1]["count"] >= goal or None not in job.wait(0), 60)
    count, codes = job.notes("count")[-1]["count"], job.wait(0)
    times = [it["at"] for it in job.notes("count")]
pause = max(later - it for it, later in itertools.pairwise(times))
text = f"the job paused for {pause:.1f} s of 15" if count >= goal else f"the job is lost at {count}"
end(count >= goal and pause < 14, f"{text}; launchers: {codes}; drain gave {answer}")
