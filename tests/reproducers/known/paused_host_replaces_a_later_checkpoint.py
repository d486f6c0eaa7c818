#!/usr/bin/env python3
"""A host is frozen just before its first save. The job is launched again on one whose clock is two
minutes ahead, and saves iteration 30. The first host wakes, and replaces that with iteration 5.
P69, P115.
"""

import shutil
import signal

from _job import CONTROL, Job, cannot_run, verdict
from _replica import START

script = (
    START
    + """
replica = driftsum.torch.Replica(model, optimizer)
count, folder = int(sys.argv[1]), sys.argv[2]
if not count:
    replica.load_checkpoint(folder)
    sys.exit(say("HOLDS", replica.iteration))
replica.run(count, backward)
say("TRAINED")
time.sleep(1)
say("SAVED", count, replica.save_checkpoint(folder))
"""
)
first, second = Job(script), Job(script)
folder = str(first.folder / "latest")
second.wrapper = [
    shutil.which("faketime") or cannot_run("faketime is not installed"),
    "-m",
    "-f",
    "+0" if CONTROL else "+120",
]
first.start("5", folder).until("TRAINED")
first.signal(0, signal.SIGSTOP)
second.start("30", folder).until("SAVED 30 True")
second.signal(0, signal.SIGKILL)
first.signal(0, signal.SIGCONT)
first.wait(40)
first.until("SAVED 5|driftsum[._a-z]*[.][A-Z]", 1)
held = set(Job(script).start("0", folder).until(r"HOLDS (\d+)"))
verdict(
    held != {"30"},
    f"the woken host's saves returned {first.find('SAVED 5 (.*)')}, and the folder holds "
    f"iteration {held}; due: 30, whose save was confirmed",
)
