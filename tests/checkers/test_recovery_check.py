"""The checks go on to their next fault only when a new call has shown that the job is whole."""

import json
from types import SimpleNamespace

import pytest
from testing.checks.faults.job import Job
from testing.checks.faults.tails import Tail
from testing.checks.trials.trial import Trial

REPAIRED_AT = 5
# The kind of job, its `replica_size`, and what a rank writes before and after a whole step.
RECORDS = {
    "plain": (Job, None, {"event": "call"}, {"event": "result", "group": "world", "missing": []}),
    "iterations": (Job, 1, {"event": "voted"}, {"event": "applied", "missing": []}),
    "trial": (Trial, None, {"event": "drew"}, {"event": "result", "whole": True}),
    "replica": (Trial, 1, {"event": "begun"}, {"event": "commit", "whole": True}),
}


@pytest.mark.parametrize("name", RECORDS)
def test_the_result_of_a_call_from_before_the_repair_shows_no_recovery(tmp_path, name):
    kind, replica_size, call, result = RECORDS[name]
    job = SimpleNamespace(work=SimpleNamespace(replica_size=replica_size))
    tail = Tail(tmp_path / "record", REPAIRED_AT)

    def is_whole_after(event, number, at):
        marks = {} if replica_size else {"salt": number, "ticket": number}
        with tail.path.open("a") as file:
            print(json.dumps(event | marks | {"at": at}), file=file)
        return kind.shows_whole_step(job, tail)

    assert not is_whole_after(call, 1, at=4)
    if not replica_size:
        assert not is_whole_after(call, 2, at=6)
    assert not is_whole_after(result, 1, at=7)
    if replica_size:
        assert not is_whole_after(call, 2, at=8)
    assert is_whole_after(result, 2, at=9)
