"""A spare of a plain job passes its trial too, once the agents have admitted its ranks."""

import signal

import pytest
from harness import until
from launched import hosts, send  # noqa: F401

PLAIN = """
import os, time, driftsum
del os.environ["DRIFTSUM_REPLICA_SIZE"]
comm = driftsum.init()
while True:
    print("members", list(comm.barrier().members), flush=True)
    time.sleep(0.05)
"""


def test_a_host_that_wakes_does_not_unseat_a_working_spare_of_a_plain_job(hosts):  # noqa: F811
    """Half of the launchers fall silent, but only one agent of four, so a spare is admitted."""
    job = hosts(6, "--restart", "--spares=2", program=PLAIN, max_missing=1, patience="4s")
    whole = "members [0, 1, 2, 3]"
    job.until(2, whole)
    paused = job.processes(0)
    send([job.launchers[1].pid, *paused], signal.SIGSTOP)
    until(lambda: f"[0] {whole}" in job.log(4) + job.log(5))
    spare = 4 if f"[0] {whole}" in job.log(4) else 5
    job.until(spare, whole, times=60)
    send(paused, signal.SIGCONT)
    until(lambda: "it is now a spare" in job.log(0) + job.log(spare))
    assert "it is now a spare" in job.log(0), job.logs()
    job.until_again(spare, whole)


def test_spares_that_begin_a_plain_job_of_their_own_stay_on_trial(hosts):  # noqa: F811
    """The two silent hosts are a quorum, so behind a split they would have gone on with the job."""
    options = {"program": PLAIN, "max_missing": 1, "patience": "2s", "timeout": "6s"}
    job = hosts(5, "--restart", "--spares=2", "--max-restarts=100", **options)
    whole = "members [0, 1, 2]"
    job.until(2, whole)
    paused = job.processes(0) + job.processes(1)
    send(paused, signal.SIGSTOP)
    for spare in (3, 4):
        job.until(spare, whole, times=60)
    send(paused, signal.SIGCONT)
    until(lambda: sum("it is now a spare" in job.log(host) for host in range(5)) >= 2)
    assert all("it is now a spare" in job.log(spare) for spare in (3, 4)), job.logs()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the trials never end")
def test_a_host_that_wakes_alone_does_not_end_a_plain_job_that_spares_have_begun(hosts):  # noqa: F811
    """The other silent host is dead, so the job on the spares is the only one that can go on."""
    options = {"program": PLAIN, "max_missing": 1, "patience": "2s", "timeout": "6s"}
    job = hosts(5, "--restart", "--spares=2", "--max-restarts=100", **options)
    whole = "members [0, 1, 2]"
    job.until(2, whole)
    paused = job.processes(0)
    send(paused, signal.SIGSTOP)
    send(job.processes(1), signal.SIGKILL)
    for spare in (3, 4):
        job.until(spare, whole, times=60)
    send(paused, signal.SIGCONT)
    until(lambda: sum("it is now a spare" in job.log(host) for host in range(5)) >= 1)
    if "it is now a spare" not in job.log(0):
        pytest.fail(job.logs())
    job.until_again(2, whole)
