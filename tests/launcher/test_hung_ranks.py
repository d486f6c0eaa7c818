"""A rank that hangs is ended and started again, unless it has the last copy of its shard."""

import signal
import subprocess
import time
from pathlib import Path

import pytest
from network import Network, on_a_network, send, until

FOR_EVER = 10**6
IMPATIENT = {"iterations": FOR_EVER, "patience": 2, "timeout": 5}


@on_a_network
def test_a_stopped_rank_that_every_step_needs_is_restarted(net: Network) -> None:
    net.build(4, "--restart-job", "--max-restarts=2", "--spares=1", replica_size=1, **IMPATIENT)
    net.launch()
    net.train()
    net.signal_rank(signal.SIGSTOP, 0)
    assert net.train(70)["run"] == 0
    net.end_soon()
    net.judge()


@on_a_network
def test_a_stopped_rank_that_the_job_has_dropped_is_restarted(net: Network) -> None:
    options = ("--restart-job", "--max-restarts=2", "--spares=1")
    net.build(7, *options, replica_size=2, max_missing=2, **IMPATIENT)
    net.launch()
    net.train()
    net.signal_rank(signal.SIGSTOP, 0)
    assert net.train(70)["run"] == 0
    net.end_soon()
    net.judge()


@on_a_network
def test_a_hung_rank_is_named_by_status_and_has_its_stack_printed(net: Network) -> None:
    def status() -> subprocess.CompletedProcess[str]:
        return net.hosts[0].ask("driftsum", "status", "localhost")

    net.build(3, "--restart", "--hang-timeout=10s", replica_size=1, patience=1)
    net.launch()
    net.reach(20)
    Path("hang 1").touch()
    assert until(lambda: (it := status()).returncode and "rank 1" in it.stdout, 10), status()
    net.judge()
    assert "rank 1 hangs" in net.log(1) and "in load_a_batch" in net.log(1)
    assert "starting it again" not in net.log(0) + net.log(2)


WAITS_ON = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a holder gets its timeout only once it has saved"
)


@pytest.mark.parametrize(
    "folder", [{"checkpoints": "store"}, pytest.param({}, marks=WAITS_ON)], ids=["folder", "none"]
)
@on_a_network
def test_ranks_that_time_out_on_a_hung_mate_use_up_no_restarts(
    net: Network, folder: dict[str, str]
) -> None:
    options = ("--restart", "--max-restarts=1", "--hang-timeout=25s")
    net.build(4, *options, replica_size=2, max_missing=2, **folder, **IMPATIENT)
    net.launch()
    net.train()
    Path("hang 0").touch()
    time.sleep(5)
    net.train()
    assert net.log(1).count("starting it again") > 1
    net.end_soon()
    net.judge()


@on_a_network
def test_the_last_copy_of_a_shard_is_never_killed(net: Network) -> None:
    net.build(3, "--restart-job", "--spares=1", "--hang-timeout=2s", replica_size=2, patience=1)
    net.launch()
    net.reach(20)
    net.signal_rank(signal.SIGSTOP, 0)
    assert until(lambda: "last copy" in net.log(0))
    time.sleep(5)
    net.signal_rank(signal.SIGCONT, 0)
    net.judge()


@on_a_network
def test_two_holders_of_a_shard_that_hang_together_are_both_spared(net: Network) -> None:
    options = ("--restart-job", "--hang-timeout=2s")
    net.build(4, *options, iterations=FOR_EVER, replica_size=2, max_missing=2, patience=1)
    net.launch()
    net.reach(20)
    pids = [pid for host in (0, 2) for pid in net.hosts[host].ranks().values()]
    send(pids, signal.SIGSTOP)
    time.sleep(10)
    send(pids, signal.SIGCONT)
    assert net.train()["run"] == 0
    net.end_soon()
    net.judge()


@on_a_network
def test_a_rank_that_pauses_for_30_s_is_not_killed(net: Network) -> None:
    net.build(3, "--restart", iterations=FOR_EVER, replica_size=1, max_missing=1)
    net.launch()
    net.train()
    net.signal_rank(signal.SIGSTOP, 0)
    time.sleep(30)
    net.signal_rank(signal.SIGCONT, 0)
    net.train()
    net.end_soon()
    net.judge()
    assert "starting it again" not in net.log(0)
