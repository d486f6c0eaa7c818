#!/usr/bin/env python3
"""The connection of `driftsum drain` is reset while it waits for a commit. Its exit code must still
say whether the host has left: 1 is a refusal that changes nothing. The control has no reset. Needs
`ss`.
"""

import os
import re
import subprocess
import time

from _job import CONTROL, LOOP, Job, main, until


def scenario():
    job = Job(
        LOOP.format(size=1000, compute="6 if it.number == 5 else 0.1"), hosts=3, max_missing=1
    )
    job.launch()
    assert until(lambda: len(job.events("body", number=5)) == 3, 60), "the job did not start"
    env = os.environ | dict(DRIFTSUM_TOKEN=job.settings["token"], DRIFTSUM_JOB="job")
    drain = subprocess.Popen(
        ["driftsum", "drain", "--ask", "127.0.0.1:14601", "2"],
        env=env,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    time.sleep(2)
    if not CONTROL:
        for port in re.findall(
            rf":(\d+) +\S+ +users:.*pid={drain.pid},",
            subprocess.check_output(["ss", "-tnp"], text=True),
        ):
            subprocess.run(["ss", "-K", "-t", f"sport = :{port}"], check=True, capture_output=True)
    said = drain.communicate(timeout=60)[0].strip()
    has_left = job.exit_codes(15, hosts=[2]) != [None]
    is_untrue = drain.returncode == (1 if has_left else 0)
    return (
        not is_untrue,
        f"drain exited with {drain.returncode} ({said!r}), and the host "
        f"{'left' if has_left else 'stayed'}; the two were due to agree",
    )


main(scenario)
