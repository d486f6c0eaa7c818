"""A plain job has no state to hand on, so it goes on without a rank or starts again as a whole."""

import signal
import time

import pytest
from harness import until
from launched import hosts, send  # noqa: F401
from network import Network, on_a_network

PLAIN = """
import os, time, driftsum
del os.environ["DRIFTSUM_REPLICA_SIZE"]
comm = driftsum.init()
while True:
    print("members", list(comm.barrier().members), flush=True)
    time.sleep(0.05)
"""


def test_a_host_that_wakes_does_not_unseat_a_working_spare_of_a_plain_job(hosts):  # noqa: F811
    """Another host's launcher is stopped too, which is of no concern to the job."""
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


def test_spares_begin_no_job_beside_silent_hosts_that_may_be_going_on(hosts):  # noqa: F811
    """The two silent hosts are a quorum, so behind a split they would have gone on with the job."""
    options = {"program": PLAIN, "max_missing": 1, "patience": "2s"}
    job = hosts(5, "--restart", "--spares=2", **options)
    job.until(2, "members [0, 1, 2]")
    paused = job.processes(0) + job.processes(1)
    send(paused, signal.SIGSTOP)
    job.until(2, "the job waits for")
    # No state shows that a thing will never happen. This is twice `--host-timeout`.
    time.sleep(16)
    assert "members [" not in job.log(3) + job.log(4), job.logs()
    send(paused, signal.SIGCONT)
    job.until_again(2, "members [0, 1, 2]")


def test_one_of_two_hosts_is_drained_and_comes_back_into_its_job(hosts):  # noqa: F811
    job = hosts(2, "--restart", program=PLAIN)
    job.until(0, "members [0, 1]")
    job.launchers[1].terminate()
    assert job.exit_codes(1) == [143]
    job.boot(1)
    job.until_again(1, "members [0, 1]")
    assert "again" not in job.logs(), job.logs()


@pytest.mark.parametrize("half", [1, 2])
def test_spares_take_over_from_half_of_the_hosts_and_no_other_rank_restarts(hosts, half):  # noqa: F811
    job = hosts(3 * half, "--restart", f"--spares={half}", program=PLAIN)
    whole = f"members {list(range(2 * half))}"
    job.until(0, whole)
    survivors = job.ranks(0)
    for host in range(half, 2 * half):
        job.launchers[host].terminate()
    job.until(2 * half, whole)
    assert job.ranks(0) == survivors, job.logs()


def test_without_restart_job_the_loss_of_most_hosts_is_an_error(hosts):  # noqa: F811
    job = hosts(5, "--restart", "--spares=2", program=PLAIN, timeout="15s")
    job.until(0, "members [0, 1, 2]")
    paused = job.processes(0)
    send(paused, signal.SIGSTOP)  # So that no view comes between the two losses.
    for host in (1, 2):
        job.launchers[host].terminate()
    job.exit_codes(1, 2)
    send(paused, signal.SIGCONT)
    job.until(0, "With --restart-job it would start again")
    assert 0 not in job.exit_codes(0, 3, 4)
    assert "members [" not in job.log(3) + job.log(4), job.logs()


def test_a_paused_host_hears_of_each_host_that_leaves_meanwhile(hosts):  # noqa: F811
    job = hosts(5, "--restart", "--spares=2", program=PLAIN, timeout="15s")
    job.until(0, "members [0, 1, 2]")
    paused = job.processes(0) + job.processes(3) + job.processes(4)  # No spare passes the news on.
    send(paused, signal.SIGSTOP)
    for host in (1, 2):
        job.launchers[host].terminate()
    job.exit_codes(1, 2)
    send(paused, signal.SIGCONT)
    job.until(0, "With --restart-job it would start again")


def test_ranks_that_outlive_every_agent_are_not_killed(hosts):  # noqa: F811
    program = """
import os, time, driftsum
del os.environ["DRIFTSUM_REPLICA_SIZE"]
comm = driftsum.init()
try:
    while True:
        print("members", list(comm.barrier().members), flush=True)
        time.sleep(0.05)
except driftsum.AgentLost:
    try:
        comm.rejoin()
    except driftsum.Error:
        print("saves its progress", flush=True)
"""
    job = hosts(2, "--restart", program=program, timeout="15s")
    job.until(0, "members [0, 1]")
    others = {pid for host in (0, 1) for pid in (job.launchers[host].pid, *job.ranks(host))}
    send({*job.processes(0), *job.processes(1)} - others, signal.SIGKILL)
    job.until(0, "saves its progress")
    job.until(1, "saves its progress")


# Its ranks meet at MASTER_ADDR, and none can be replaced alone.
DDP = """
import datetime, os, time, torch, torch.distributed as dist, driftsum.torch
os.environ.pop("DRIFTSUM_REPLICA_SIZE", None)
dist.init_process_group("driftsum", timeout=datetime.timedelta(hours=1))
while True:
    dist.all_reduce(ones := torch.ones(1))
    print(f"run {os.environ['DRIFTSUM_RUN']} has {ones.item():.0f} ranks")
    time.sleep(0.05)
"""


@pytest.mark.parametrize("victim", [0, 2])
def test_all_ranks_start_again_after_a_crash(hosts, victim):  # noqa: F811
    job = hosts(3, "--restart-job", program=DDP, timeout="1h", patience="1h")
    job.until(1, "run 0 has 3 ranks")
    send(job.ranks(victim), signal.SIGKILL)
    job.until(1, "run 1 has 3 ranks")


@pytest.mark.parametrize("victim", [0, 2])
@on_a_network
def test_all_ranks_start_again_with_a_spare_once_a_host_is_silent(net: Network, victim):
    net.build(4, "--restart-job", "--spares=1", "--host-timeout=1h", program=DDP, patience="3s")
    net.launch()
    until(lambda: "run 0 has 3 ranks" in net.log(1))
    net.cut_power(victim)
    until(lambda: f"[{victim}] run 1 has 3 ranks" in net.log(3))


def test_all_ranks_start_again_once_one_has_hung(hosts):  # noqa: F811
    job = hosts(3, "--restart-job", "--hang-timeout=4s", program=DDP, timeout="1h", patience="2s")
    job.until(1, "run 0 has 3 ranks")
    send(job.ranks(2), signal.SIGSTOP)
    job.until(1, "run 1 has 3 ranks")
    assert "rank 2 hangs" in job.log(2) and "hangs" not in job.log(0) + job.log(1), job.logs()
