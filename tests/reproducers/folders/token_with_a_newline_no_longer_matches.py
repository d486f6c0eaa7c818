#!/usr/bin/env python3
"""A secret ends in a newline. It is in DRIFTSUM_TOKEN, and the script passes that to init().

With --control it has no newline.
"""

import subprocess

from _support import CONTROL, COUNTER, Job, script, until, verdict

script(COUNTER.replace("init()", 'init(token=os.environ["DRIFTSUM_TOKEN"])'))
end = "" if CONTROL else "\n"
job = Job("-n 2", 10**9, replica_size=1, timeout=10, token="0123456789abcdef" * 2 + end)
until(lambda: job.committed() > 50 or job.process.poll() is not None)
status = subprocess.run(["driftsum", "status"], env=job.env, capture_output=True, text=True)
verdict(
    not job.committed() or status.returncode,
    f"{job.committed()} iterations {job.find('Error.*')[:1]}. Status: {status.stderr!r}",
)
