"""Launchers and a job that saves itself: whatever is lost, it goes on from its last checkpoint."""

import os
import signal
from pathlib import Path

import pytest
from network import Network, on_a_network, until

SAVING = {"checkpoints": "store", "checkpoint_every": "500ms", "patience": 1}
FOR_EVER = 10**6


def await_a_checkpoint() -> int:
    """The count of one that is whole."""
    found = until(lambda: list(Path("store").glob("*/whole")))
    return max(int(it.parent.name.split("-")[1]) for it in found)


def judge_from(net: Network, saved: int, *hosts: int) -> None:
    """The job ends well, and has done no iteration again that it had saved."""
    net.train()
    net.end_soon()
    net.judge(*hosts, may_repeat=net.iterations - saved)
    first = [
        it["number"] for it in net.events("commit") if it["rank"] == 0 and it["number"] < saved
    ]
    assert first == list(range(saved))


@on_a_network
def test_a_new_launch_resumes_after_all_hosts_have_lost_power(net: Network) -> None:
    net.build(4, "--restart-job", iterations=FOR_EVER, replica_size=2, **SAVING)
    net.launch()
    saved = await_a_checkpoint()
    net.cut_power()
    net.connect()
    os.environ["DRIFTSUM_JOB"] = "second"
    net.launch()
    judge_from(net, saved)


@pytest.mark.parametrize("option", ["--restart", "--restart-job"])
@pytest.mark.parametrize("victims", [[1], [0, 1, 2]], ids=["one", "all"])
@on_a_network
def test_killed_ranks_that_had_the_only_copies_come_back_from_the_files(
    net: Network, option: str, victims: list[int]
) -> None:
    net.build(3, option, iterations=FOR_EVER, replica_size=3, **SAVING)
    net.launch()
    saved = await_a_checkpoint()
    for host in victims:
        net.signal_rank(signal.SIGKILL, host)
    judge_from(net, saved)
    assert "from the checkpoint" in net.log(0) + net.log(1)


@on_a_network
def test_a_spare_takes_the_shard_of_a_dead_host_from_the_files(net: Network) -> None:
    options = "--restart-job", "--spares=1", "--host-timeout=3s", "--give-up-after=3s"
    net.build(4, *options, iterations=FOR_EVER, replica_size=3, **SAVING)
    net.launch()
    saved = await_a_checkpoint()
    net.cut_power(1)
    judge_from(net, saved)


@on_a_network
def test_launchers_give_up_on_damaged_checkpoints_and_train_nothing(net: Network) -> None:
    options = "--restart-job", "--max-restarts=2"
    net.build(2, *options, iterations=FOR_EVER, replica_size=2, **SAVING)
    net.launch()
    await_a_checkpoint()
    net.cut_power()
    net.connect()
    for file in Path("store").glob("*/shard-1-of-2"):
        os.truncate(file, 30)
    commits = net.events("commit")
    net.launch()
    codes = net.wait()
    assert all(codes.values()) and net.events("commit") == commits, codes
    assert "is damaged" in net.log(1)
