#!/usr/bin/env python3
"""Host 3 is drained. Host 2 is then cut off, and host 3 is started again, so the job trains on. It
is pre-empted, and saves.

The cut heals, and hosts 0 and 1 start again before host 3 does. Host 2 still takes that for long
dead, so the job is sure that host 2's old state is the newest, and ignores its checkpoint. With
--control nobody was drained.
"""

import time

from _hosts import IS_CONTROL, Hosts, end

with Hosts(4, "--restart", max_missing=1, checkpoints="saved", checkpoint_every="2s") as job:

    def saved():
        return sorted(
            int(it.parent.name.split("-")[1]) for it in job.folder.glob("saved/iteration-*/whole")
        )

    job.launch(0, 1, 2, 3)
    assert job.trains(40, ranks=4), "the job did not start"
    assert IS_CONTROL or job.type(0, "driftsum drain 3")[0] == 0
    time.sleep(3)
    job.plug(1, 2)
    if not IS_CONTROL:
        job.launch(3)
    assert job.trains(40, hosts=[3]), "the job did not go on without host 2"
    time.sleep(25)
    for host in (0, 1, 3):
        job.launchers[host].terminate()
    assert all(job.launchers[host].wait(40) == 143 for host in (0, 1, 3))
    reached, before = job.commits()[-1]["count"], saved()
    assert before[-1] == reached, "the job did not save"
    time.sleep(3)
    job.plug(0, 2)
    relaunched = time.time()
    job.launch(0, 1)
    time.sleep(8)
    job.launch(3)
    assert job.trains(40), "the job did not resume"
    time.sleep(5)
    resumed, after = job.commits(relaunched)[0]["count"] - 1, saved()
    has_warned = any("were lost" in job.log(host) for host in range(4))
end(
    resumed == reached,
    f"the folder held {before}, and the job went on from {resumed} (with a warning of loss: "
    f"{has_warned}). "
    f"The folder then held {after}. It must go on from {reached}",
)
