#!/usr/bin/env python3
"""A whole job is suspended during a sum, as by `scontrol suspend`, for longer than `timeout` (25 s
here, 10 minutes by default). All of it then wakes together, so it must go on where it was. The
control's suspension is shorter.
"""

import signal
import subprocess
import time

from _job import CONTROL, LOOP, Job, main, until


def scenario():
    # A sum takes about a second on this link.
    subprocess.run(
        "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 50mbit burst 128k latency "
        "100ms",
        shell=True,
        check=True,
    )
    job = Job(
        LOOP.format(size=200_000, compute=0),
        hosts=3,
        checkpoints="saved",
        timeout=25,
        compress="off",
    )
    job.launch()
    assert until(lambda: len(job.events("body", number=5)) == 3, 60), "the job did not start"
    time.sleep(0.1)
    [job.signal_host(host, signal.SIGSTOP) for host in job.hosts]
    time.sleep(15 if CONTROL else 30)
    since, pids = time.monotonic(), {it["pid"] for it in job.events("commit")}
    [job.signal_host(host, signal.SIGCONT) for host in job.hosts]
    codes, count = job.next_commit(since)
    new = {it["pid"] for it in job.events("body")} - pids
    is_right = count is not None and count >= 6 and not new
    return (
        is_right,
        f"after waking, {len(new)} ranks had to be replaced, the launchers' exit codes were "
        f"{codes}, and the next commit was number {count}; 6 was due",
    )


main(scenario)
