#!/usr/bin/env python3
"""A job starts without its spare, and host 1 freezes. All launchers are ended, and launched with a
new machine for it.

Host 1 wakes and saves. The job's saves fail from then on, and it resumes from that old state.
With --control the spare is there at the first start.
"""

import signal
import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(4, "--restart --spares 1", patience="5s") as job:

    def preempt(*hosts):
        for host in hosts:
            job.launchers[host].terminate()
        until(lambda: all(job.launchers[it].poll() is not None for it in hosts), 12)
        job.power_off(*hosts)
        job.plug(0, *hosts)

    (job.folder / "saved").mkdir()
    job.settings["checkpoints"] = job.folder / "saved"
    job.write_hostfile(3)
    job.launch(*range(3 if IS_CONTROL else 2), more="" if IS_CONTROL else "--new --host-timeout 1s")
    assert job.trains(60, ranks=2), "the job did not start"

    job.signal(1, signal.SIGSTOP)
    job.power_off(0, 2)
    job.plug(0, 0, 2)
    (job.folder / "hosts").write_text("".join(f"{job.address(it)}\n" for it in (0, 3, 2)))
    job.launch(0, 3, 2)
    assert job.trains(60, ranks=2), "the job did not begin again"
    job.signal(1, signal.SIGCONT)
    preempt(1)

    preempt(2, 0, 3)
    last, since = job.commits(hosts=[0, 2, 3])[-1], time.time()
    saved = sorted(it.name for it in (job.folder / "saved").glob("iteration-*"))
    job.launch(0, 3, 2)
    assert job.trains(60, ranks=2), "the job did not resume"
    first = job.commits(since)[0]
end(
    first["before"] == last["digest"],
    f"commit {first['count']} followed {last['count']}. The folder had {saved}",
)
