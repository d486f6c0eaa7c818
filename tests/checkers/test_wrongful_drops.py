"""The independent check of promise 15 fails a run for a drop without cause, and only then."""

import pytest
from testing.checks.verify.drops import replica_size, slow_nics, wrongful_drops

JOB = {"layout": [[0], [1], [2], [3], [4]], "rails": 2}


def record(faults, called_at=10.1, also=()):
    """Rank 0 calls step 1 at `called_at`. At 13 s that step completes without it."""

    def step(number, called, ended, missing):
        call = {"event": "call", "at": called, "call": ["world"], "next_step": number}
        result = {"event": "result", "at": ended, "group": "world", "step": number}
        return [call | {"salt": called}, result | {"salt": called, "missing": missing}]

    before = step(0, 9.0, 10.0, [])
    whole = [{"event": "whole", "at": at} for at in (10.05, 20)]
    return {
        "faults": [*whole, *faults],
        "rank-0-1": [*before, step(1, called_at, 0, [])[0], *also],
        "rank-1-1": [*before, *step(1, 10.2, 13.0, [0])],
    }


def fault(kind, host, ranks, at=10.5, seconds=None, **fields):
    began = {"event": "fault", "at": at, "kind": kind, "hosts": [host], "ranks": ranks, **fields}
    return [began] + ([{"event": "over", "at": at + seconds, "began": at}] if seconds else [])


def cut(host, others, ranks=(), **fields):
    return fault("partial", host, list(ranks), hears_nothing=[([host], others)], **fields)


def attempt(*events, faults=(), replica_size=1):
    """Rank 0 enters iteration 1 and has these events. At 13 s it commits without that replica."""

    def entering(at):
        return [{"event": "entering", "at": at}, {"event": "entered", "at": at, "number": 1}]

    start = {"event": "start", "at": 0, "replica_size": replica_size}
    out = list(range(replica_size))
    commit = {"event": "applied", "at": 13.0, "iteration": 2, "missing": out}
    mate = [start, *entering(10.1), call(10.1, "peers")]
    return {
        "faults": [*({"event": "whole", "at": at} for at in (10.05, 20)), *faults],
        "rank-0-1": [start, *entering(10.1), *events],
        "rank-1-1": mate,
        "rank-4-1": [start, *entering(10.1), event("left", 10.3), *entering(12.9), commit],
    }


def event(kind, at, **fields):
    return {"event": kind, "at": at, **fields}


def call(at, group="world", step=0):
    return event("call", at, call=[group], next_step=step, salt=at)


ABORTED = [event("error", 12.5, error="Aborted", salt=10.1), event("left", 12.5)]
AGAIN = event("entering", 12.6)
WRONG = {
    "it waits in the first of two calls": attempt(call(10.1), call(10.2, step=1), *ABORTED, AGAIN),
    "it waits for its vote's outcome": attempt(event("voted", 10.2), event("left", 12.5), AGAIN),
    "that wait times out": attempt(event("voted", 10.2), event("refused", 12.5), AGAIN),
    "another replica is killed": attempt(
        call(10.1), faults=fault("kill_host", 2, [2]), replica_size=2
    ),
    "no fault": record([]),
    "another host is killed": record(fault("kill_host", 1, [1])),
    "another host is isolated": record(cut(1, [0, 2, 3, 4], ranks=[1], seconds=5)),
    "one dead path": record(cut(0, [1], seconds=5)),
    "one dead rail": record(fault("dead_rail", 0, [], rail=0)),
    "packet loss": record(fault("loss", 0, [], rail=0)),
    "a short pause": record(fault("pause_host", 0, [0], seconds=0.5)),
    "a short isolation": record(cut(0, [1, 2, 3, 4], ranks=[0], seconds=0.2)),
    "a pause in an earlier episode": record(fault("pause_host", 0, [0], at=2, seconds=5)),
    "a kill after the drop": record(fault("kill_host", 0, [0], at=14)),
    "it gives up after the drop": record([], also=[{"event": "gave up", "at": 14}]),
    "it hears of its drop": record(
        [], also=[{"event": "error", "error": "FellBehind", "at": 12.9}]
    ),
    "a short stall": record([{"event": "stalled", "at": 12, "seconds": 0.3}]),
}
RIGHT = {
    "its body is late": attempt(call(12.5)),
    "it never enters again": attempt(call(10.1), event("left", 10.3)),
    "its mate is killed": attempt(call(10.1), faults=fault("kill_host", 1, [1]), replica_size=2),
    "it is killed": record(fault("kill_host", 0, [0])),
    "a long pause": record(fault("pause_host", 0, [0], seconds=2)),
    "an isolation that TCP prolongs": record(cut(0, [1, 2, 3, 4], ranks=[0], seconds=1)),
    "its last relay is killed": record(cut(0, [1, 2, 3]) + fault("kill_host", 4, [4])),
    "it calls late": record([], called_at=12.5),
    "it never calls": record([], called_at=99),
    "it gives up": record([], also=[{"event": "gave up", "at": 11}]),
    "the machine stands still": record([{"event": "stalled", "at": 12.9, "seconds": 2}]),
}


@pytest.mark.parametrize("name", WRONG)
def test_a_drop_without_cause_is_found(name):
    size = replica_size(WRONG[name]) or 1
    assert len(list(wrongful_drops(WRONG[name], JOB))) == size


@pytest.mark.parametrize("name", RIGHT)
def test_a_drop_with_cause_is_accepted(name):
    assert list(wrongful_drops(RIGHT[name], JOB)) == []


def news(second, host, text):
    return f"1970-01-01T00:00:{second:09.6f}Z  WARN health: host {host} (vm): NIC rail0 {text}\n"


SLOW, RECOVERED = "is slow: 98 of 1014 Mbit/s", "has recovered after 2.0s"


@pytest.mark.parametrize(
    ("log", "max_slowdown", "is_right"),
    [
        (news(12, 0, SLOW), "3", True),
        (news(2, 0, SLOW), "3", True),
        ("", "3", False),
        (news(14, 0, SLOW), "3", False),
        (news(12, 1, SLOW), "3", False),
        (news(2, 0, SLOW) + news(4, 0, RECOVERED), "3", False),
        (news(12, 0, SLOW), "off", False),
    ],
    ids=["warned", "still slow", "no warning", "too late", "another host", "recovered", "off"],
)
def test_a_slow_host_is_dropped_only_after_a_warning(log, max_slowdown, is_right):
    slow = record(fault("slow_host", 0, [0]))
    slow["rank-1-1"].insert(0, event("start", 0, layout=JOB["layout"]))
    job = JOB | {"max_slowdown": max_slowdown}
    assert (not list(wrongful_drops(slow, job, slow_nics(log)))) == is_right
