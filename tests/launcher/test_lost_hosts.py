"""Hosts lose power or are cut off. The job loses no state that exists, and never runs twice."""

import json
import os
import signal
import time
from pathlib import Path

from network import Network, on_a_network, shell, until

LONG_JOB = ("--restart-job", "--host-timeout=3s")
FOR_EVER = 10**6


@on_a_network
def test_a_spare_replaces_a_host_and_a_repaired_host_returns(net: Network) -> None:
    net.build(4, *LONG_JOB, "--spares=1", replica_size=1, patience=1)
    net.launch()
    net.reach(15)
    net.cut_power(1)
    net.reach(30)
    net.cut_power(2)
    net.connect(2)
    net.launch(2)
    net.judge()


@on_a_network
def test_a_spare_finds_a_job_whose_settings_are_in_the_program(net: Network) -> None:
    settings = {"job": "in code", "replica_size": 1, "patience": 1, "encrypt": True, "threads": 2}
    os.environ["IN_CODE"] = json.dumps(settings)
    net.build(4, *LONG_JOB, "--spares=1")
    net.launch()
    net.reach(15)
    net.cut_power(1)
    net.judge()


@on_a_network
def test_a_spare_replaces_a_host_that_is_down_at_the_launch(net: Network) -> None:
    net.build(4, *LONG_JOB, "--new", "--spares=1", replica_size=1, patience=1, iterations=20)
    net.hosts[0].plug(False)
    net.launch(1, 2, 3)
    net.judge()


@on_a_network
def test_resets_round_the_only_holder_of_a_shard_cost_only_time(net: Network) -> None:
    net.build(3, *LONG_JOB, replica_size=3, patience=1)
    net.launch()
    net.reach(20)
    net.reset_connections(12, 1)
    net.judge()


@on_a_network
def test_spares_that_are_most_of_the_hosts_and_are_cut_off_harm_nothing(net: Network) -> None:
    net.build(5, *LONG_JOB, "--spares=3", iterations=200, replica_size=1, patience=1)
    net.launch()
    net.reach(40)
    net.split_off(2, 3, 4)
    time.sleep(12)
    net.connect(2, 3, 4)
    net.judge(0, 1)


@on_a_network
def test_a_job_that_finishes_during_a_split_is_not_trained_again(net: Network) -> None:
    net.build(5, *LONG_JOB, "--spares=2", replica_size=1, max_missing=1, patience=1)
    net.launch()
    net.reach(40)
    net.split_off(2, 3, 4)
    net.wait(0, 1)
    time.sleep(8)
    net.connect(2, 3, 4)
    net.wait(seconds=25)
    net.judge(0, 1)


@on_a_network
def test_a_rank_that_fails_long_after_closing_is_restarted(net: Network) -> None:
    net.build(3, "--restart", replica_size=1, patience=1)
    net.launch()
    net.reach(20)
    Path("fail 1").touch()
    net.judge()


@on_a_network
def test_half_of_the_hosts_lose_power_and_boot_again(net: Network) -> None:
    net.build(4, *LONG_JOB, replica_size=2, patience=1)
    net.launch()
    net.reach(20)
    net.cut_power(2, 3)
    time.sleep(5)
    net.connect(2, 3)
    net.launch(2, 3)
    net.judge(may_repeat=1)


@on_a_network
def test_a_spare_replaces_one_of_two_hosts(net: Network) -> None:
    net.build(3, *LONG_JOB, "--spares=1", replica_size=1, patience=1, timeout="30s")
    net.launch()
    net.reach(20)
    net.cut_power(1)
    net.judge(may_repeat=1)


@on_a_network
def test_a_drained_host_hands_its_place_to_a_spare_at_once(net: Network) -> None:
    net.build(4, "--restart", "--host-timeout=1h", "--spares=1", replica_size=1)
    net.launch()
    net.reach(20)
    net.hosts[1].launcher.terminate()
    net.judge(0, 2, 3)
    assert net.wait(1) == {1: 143}


@on_a_network
def test_a_pause_of_every_holder_of_a_shard_costs_only_time_beside_spares(net: Network) -> None:
    net.build(8, "--restart", "--spares=2", iterations=FOR_EVER, replica_size=3, max_missing=3)
    net.launch()
    net.train()
    net.signal(signal.SIGSTOP, 0, 3)
    time.sleep(30)
    net.signal(signal.SIGCONT, 0, 3)
    net.train(45)
    net.end_soon()
    net.judge()


@on_a_network
def test_a_dead_cable_uses_no_spare(net: Network) -> None:
    """It is the cable of the address that the hostfile has."""
    net.build(5, *LONG_JOB, "--spares=2", iterations=FOR_EVER, replica_size=1, patience=2)
    net.launch()
    net.reach(20)
    shell("ip link set h1r0 nomaster")
    time.sleep(12)
    net.train()
    assert not any("takes" in net.log(host) for host in range(5))
    net.cut_power(2)
    net.train()
    net.end_soon()
    net.judge()


@on_a_network
def test_a_launcher_that_was_down_at_the_end_waits_once_and_fails(net: Network) -> None:
    net.build(3, "--restart", replica_size=1, max_missing=1, patience=1)
    net.launch()
    net.reach(20)
    net.cut_power(2)
    net.judge()
    os.environ["DRIFTSUM_TIMEOUT"] = "3s"
    net.connect(2)
    net.launch(2)
    assert net.wait(2) == {2: 1} and "starting it again" not in net.log(2)


@on_a_network
def test_a_job_goes_back_without_a_silent_holder_only_after_give_up_after(net: Network) -> None:
    options = (*LONG_JOB, "--spares=1", "--give-up-after=12s")
    net.build(4, *options, replica_size=3, patience=1, timeout="1h")
    net.launch()
    net.reach(20)
    silent_from = time.time()
    net.cut_power(1)
    again = until(lambda: [it for it in net.events("commit") if it["run"] == 1])
    assert again and again[0]["at"] > silent_from + 12, again
    net.judge(may_repeat=60)
