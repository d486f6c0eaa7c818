"""The independent check fails a run for a wait that nothing explains, and only then."""

import json

import pytest
from testing.checks import __main__ as program
from testing.checks.verify.drops import SlowNic
from testing.checks.verify.timing import Timing

JOB = {"layout": [[0], [1], [2], [3], [4]], "max_missing": 2}
STRIKE, REPAIR = 100.0, 130.0


def fault(kind, host=1, at=STRIKE, drops=True):
    ranks = [host] if drops else []
    return {"event": "fault", "at": at, "kind": kind, "hosts": [host], "ranks": ranks}


def starved(since, until, share=1.0):
    return {"event": "starved", "since": since, "at": until, "seconds": share * (until - since)}


def broken(*log, gap=0.5, comeback=0.5, step=0.1, timeout=6, warnings=(), also=(), **job):
    """The promises that a job breaks if its commits stop for `gap` at the first fault."""
    times = [STRIKE - step * it for it in range(int(10 / step), -1, -1)]
    times += [STRIKE + gap + step * it for it in range(int((60 - gap) / step))]
    commits = [
        {"event": "applied", "at": at, "iteration": number, "missing": []}
        for number, at in enumerate(times)
    ]
    start = {"event": "start", "at": 0, "replica_size": 1, "timeout": timeout}
    first = {"event": "whole", "at": STRIKE - 5, "seconds": 1}
    again = {"event": "whole", "at": REPAIR + comeback, "seconds": comeback}
    away = [commit for commit in commits if not STRIKE < commit["at"] < again["at"]]
    record = {
        "faults": [first, *log, again],
        "rank-0-0": [start, *commits, *also],
        "rank-1-0": away,
    }
    return {promise for promise, _ in Timing(record, JOB | job, warnings).overdue()}


KILL, PAUSE, CUT = fault("kill_host"), fault("pause_host"), fault("split")
RELAPSES = [fault("kill_ranks", at=STRIKE + it) for it in range(5)]
SLOW = {"max_slowdown": "3", "warnings": [SlowNic(1, REPAIR - 5)]}
HEALING = {"timeout": 60, "also": [{"event": "saved", "at": STRIKE + 0.1}]}
CASES = {
    "a kill is noticed only as silence": ({17}, broken(KILL, gap=2.1)),
    "a pause costs twice the patience": ({17}, broken(PAUSE, gap=4.1)),
    "a dead path is outwaited": ({17}, broken(fault("partial", drops=False), gap=7.5)),
    "steps stop with no fault": ({17}, broken(gap=2)),
    "a busy spell long before": ({17}, broken(KILL, starved(96, 99), gap=3)),
    "a machine that is only a little busy": ({17}, broken(KILL, starved(100, 105, 0.2), gap=5)),
    "no state moves": ({17}, broken(KILL, PAUSE, gap=8.4, timeout=60)),
    "state takes too long to move": ({17}, broken(KILL, gap=10, **HEALING)),
    "a killed rank is slow to return": ({12}, broken(KILL, comeback=5)),
    "a cut is slow to heal": ({12}, broken(CUT, comeback=9)),
    "a back-off after one drop": ({12}, broken(PAUSE, comeback=8)),
    "a penalty without a warning": ({12}, broken(CUT, comeback=12, max_slowdown="3")),
    "twice the penalty that is due": ({12}, broken(CUT, comeback=25, **SLOW)),
    "a kill takes a second": (set(), broken(KILL, gap=1)),
    "a pause takes patience and a second": (set(), broken(PAUSE, gap=3.4)),
    "the machine is busy": (set(), broken(KILL, starved(100, 105), gap=5.5)),
    "steps are long": (set(), broken(KILL, gap=4, comeback=5, step=1)),
    "too many are missing": (set(), broken(KILL, gap=30, max_missing=0)),
    "a link is slow": (set(), broken(fault("slow_host", drops=False), gap=6)),
    "a pause while state moves": (set(), broken(KILL, PAUSE, gap=9, **HEALING)),
    "lanes reconnect": (set(), broken(CUT, comeback=5)),
    "a rank backs off": (set(), broken(*RELAPSES, comeback=12)),
    "a slow host serves its penalty": (set(), broken(CUT, comeback=12, **SLOW)),
}


@pytest.mark.parametrize("name", CASES)
def test_a_wait_is_judged_by_what_explains_it(name):
    due, found = CASES[name]
    assert found == due


def test_the_record_of_a_failed_run_is_kept(tmp_path, monkeypatch):
    def record_nothing(folder, *_):
        folder.mkdir()
        (folder / "job.json").write_text(json.dumps(JOB))

    monkeypatch.setattr(program, "record", record_nothing)
    monkeypatch.setattr(program, "FAILED_RECORDS", tmp_path / "kept")
    assert not program.check(tmp_path / "record", 7, seconds=0, max_ranks=5)
    assert len(list(tmp_path.glob("kept/seed-7-*/job.json"))) == 1
