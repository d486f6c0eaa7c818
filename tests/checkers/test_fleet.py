"""The floor and the table of testing/fleet, on records whose answers can be worked out by hand."""

import pytest
from testing.fleet.floor import floor
from testing.fleet.record import Call, Record, Sample
from testing.fleet.table import table

STEADY = {host: [(0.0, 100.0)] for host in range(4)}
TOGETHER = dict.fromkeys(range(4), 10.0)


def test_the_floor_of_a_healthy_step_is_a_rings_time():
    assert floor(100, [TOGETHER], STEADY) == pytest.approx(1.5)


def test_groups_share_their_hosts_nics():
    assert floor(100, [TOGETHER, TOGETHER], STEADY) == pytest.approx(3)


def test_a_late_host_need_only_send_its_input():
    assert floor(100, [TOGETHER | {3: 20.0}], STEADY) == pytest.approx(1)


def test_a_host_that_slows_down_sets_the_floor():
    rates = STEADY | {0: [(0.0, 100.0), (10.5, 10.0)]}
    assert floor(100, [TOGETHER], rates) == pytest.approx(5.5)


def host_record(host):
    record = Record(4, host, cores=2, step_bytes=100, rates=STEADY[host], bare=50 + 10 * host)
    record.step(0).calls.append(Call(host, 0, called=10, answered=14, returned=14))
    idle, worked = (0,) * 6, (2, 0.8, 4, 0.4, 300, 300)
    record.samples = [Sample(9, *idle), Sample(10, *idle), Sample(14, *worked), Sample(15, *worked)]
    entry = {
        "first_call": 10,
        "sent_all": 11 + host,
        "received_all": 14,
        "answered": 14,
        "spans": [{"until": 14, "time_s": {"peer": 3, "sending": 1}}],
        "culprits": [{"cause": "peer", "who": {"host": 0}, "s": 3}],
    }
    record.timeline = {"hosts": [{"steps": [entry]}]}
    return record


def test_the_table_gives_the_limit_the_tail_and_the_causes():
    text = table([host_record(host) for host in range(4)])
    assert "| 0 | 4.00 | 1.50 | 2.00 | 2.00 | 2.00, 4.00, 4.00 | 4.00, 4.00, 4.00 |" in text
    assert "| 4.00, 4.00, 4.00 | 2.00 |" in text
    assert "| 0 | 25, 10, 15, 5% | 75% | peer 75%, sending 25% |" in text
    assert "host 0 for 12.0 s (stolen 5%)" in text
