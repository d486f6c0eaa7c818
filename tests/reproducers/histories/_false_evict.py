"""The operator takes a cut for the death of the hosts beyond it."""

import time

from _hosts import IS_CONTROL, Hosts, end, until


def evict_a_live_host(has_folder):
    with Hosts(3, "--restart --host-timeout 2s", max_missing=2, patience="1s") as job:
        if has_folder:
            job.settings["checkpoints"] = job.folder / "saved"
        job.launch(0, 1, 2)
        assert job.trains(60, ranks=3), "the job did not start"
        job.plug(1, 2)
        since = time.time()
        assert until(lambda: "driftsum evict" in job.log(2), 60), "the host did not stall"
        if not IS_CONTROL:
            code, said = job.type(2, f"driftsum evict {job.address(0)} {job.address(1)}")
            assert code == 0, said
        if twice := until(lambda: job.committed_twice(since, [0, 1], [2]), 20):
            end(False, f"both sides committed iteration {twice[0][0]['number']}")
        if IS_CONTROL or not has_folder:
            end(True, "only one side trains")
        job.power_off(0, 1)
        goes_on = job.trains(60, hosts=[2])
    end(goes_on, f"once the eviction was true, the job {'went on' if goes_on else 'still waited'}")
