"""Under `--restart`, spares that outlive all other hosts go on only from a checkpoint."""

import signal

import pytest
from harness import until
from launched import hosts, send  # noqa: F401

RANK = """
import os, time, driftsum
with driftsum.init() as comm:
    comm.share_state(lambda: 0, lambda _: None)
    while True:
        with comm.iteration(lambda: None) as it:
            time.sleep(0.05)
        print(f"run {os.environ['DRIFTSUM_RUN']} has made iteration {it.number}.")
"""


@pytest.mark.parametrize("has_saved", [False, True])
def test_spares_alone_resume_or_end(hosts, tmp_path, has_saved):  # noqa: F811
    saving = {"checkpoints": "saved", "checkpoint_every": "100ms" if has_saved else "1h"}
    job = hosts(4, "--restart", "--spares=2", "--host-timeout=2s", program=RANK, **saving)
    job.until(0, "run 0 has made iteration 3.")
    until(lambda: job.count_spares() == 2)
    until(lambda: not has_saved or (tmp_path / "saved/has-saved").exists())
    lost = job.processes(0) + job.processes(1)
    send(lost, signal.SIGSTOP)
    send(lost, signal.SIGKILL)
    until(lambda: job.command("evict", "0", "1")[0] == 0)
    if has_saved:
        job.until(2, "run 1 has made iteration")
    else:
        assert job.exit_codes(2, 3) == [86, 86]
    assert "run 1 has made iteration 0." not in job.logs()
