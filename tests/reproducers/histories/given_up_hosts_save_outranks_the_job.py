#!/usr/bin/env python3
"""A job starts with its spare in host 2's place. The spare freezes, the others boot, and the spare
is evicted.

The spare wakes, sees only the folder, and saves. The job is pre-empted, and resumes from that
abandoned state. With --control host 2 is there at the start, and leaves its place to the spare
afterwards.
"""

import signal
import time

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(4, "--restart --spares 1 --host-timeout 1s", max_missing=1, patience="5s") as job:

    def evict(host):
        assert until(lambda: job.type(1, f"driftsum evict {job.address(host)}")[0] == 0, 30), (
            "evict was refused"
        )

    def preempt(*hosts):
        for host in hosts:
            job.launchers[host].terminate()
        until(lambda: all(job.launchers[it].poll() is not None for it in hosts), 15)
        codes = [job.launchers[it].poll() for it in hosts]
        job.power_off(*hosts)
        return codes

    (job.folder / "saved").mkdir()
    job.settings["checkpoints"] = job.folder / "saved"
    if IS_CONTROL:
        job.launch(0, 1, 2, 3)
        assert job.trains(60, ranks=3), "the job did not start"
        preempt(2)
    else:
        job.launch(0, 1, 3)
        time.sleep(3)
        evict(2)
    assert job.trains(60, ranks=3, hosts=[3]), "the spare does not train"

    job.signal(3, signal.SIGSTOP)
    job.power_off(0, 1, 2)
    job.plug(1, 3)
    job.plug(0, 0, 1, 2)
    job.launch(0, 1, 2)
    evict(3)
    assert job.trains(60, ranks=3), "the job did not begin again"
    job.signal(3, signal.SIGCONT)
    preempt(3)

    codes = preempt(0, 1, 2)
    last, since = job.commits(hosts=[0, 1, 2])[-1], time.time()
    saved = sorted(it.name for it in (job.folder / "saved").glob("iteration-*"))
    job.plug(0, 0, 1, 2, 3)
    job.launch(0, 1, 2, 3)
    assert job.trains(60, ranks=2), "the job did not resume"
    first = job.commits(since)[0]
end(
    first["before"] == last["digest"],
    f"commit {first['count']} followed {last['count']}. Codes {codes}, files {saved}",
)
