#!/usr/bin/env python3
"""The program reports its progress on SIGUSR1, which it gets once, early on. Later a host is cut
off, and the operator evicts the two others there. Their leases refute that, and they finish.

The folder must then show that the job is closed, or that host trains it again (P92, P123). With
--control the signal is never sent.
"""

import signal
import time

from _hosts import IS_CONTROL, TRAIN, Hosts, end, until

PROGRAM = f"""
import runpy, signal
signal.signal(signal.SIGUSR1, lambda *_: print("reports its progress", flush=True))
runpy.run_path({TRAIN!r})
"""
options, plan = "--restart --host-timeout 2s", dict(iterations=150)
with Hosts(3, options, plan, max_missing=2, patience="1s") as job:
    (job.folder / "train.py").write_text(PROGRAM)
    job.program[1], job.settings["checkpoints"] = "train.py", job.folder / "saved"
    job.launch(0, 1, 2)
    assert job.trains(60, ranks=3), "the job did not start"
    for host in () if IS_CONTROL else range(3):
        job.launchers[host].send_signal(signal.SIGUSR1)
        assert until(lambda host=host: "reports" in job.log(host), 60), "no signal came"
    assert job.trains(60, ranks=3), "the job did not go on"
    job.plug(1, 2)
    since = time.time()
    assert until(lambda: "driftsum evict" in job.log(2), 60), "the host did not stall"
    code, _ = job.type(2, "driftsum evict 0 1")
    until(lambda: code or "evicted hosts" in job.log(2), 6)
    assert not job.committed_twice(since, [0, 1], [2]), "the leases did not refute the eviction"
    assert [job.launchers[it].wait(120) for it in (0, 1)] == [0, 0], "the job did not finish"
    twice = until(lambda: job.committed_twice(since, [0, 1], [2]), 10)
if twice:
    end(False, f"after the job's end, iteration {twice[0][0]['number']} was committed again")
end(True, "only one side trained")
