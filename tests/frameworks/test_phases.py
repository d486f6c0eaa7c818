"""Which call of Accelerate's `epochs` goes on from a checkpoint."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401

from driftsum.torch._frameworks.phases import Counts, readings

training = functools.partial(script, "phases_script")
EQUAL, UNEQUAL = [(2, 12)] * 3, [(2, 8), (2, 12), (2, 16)]


@pytest.mark.parametrize("leaves_out", [False, True], ids=["all calls", "the later calls"])
@pytest.mark.parametrize("phases", [EQUAL, UNEQUAL], ids=["by number", "by their data"])
def test_a_resume_with_a_kill_ends_as_the_first_run_did(launch, tmp_path, phases, leaves_out):
    trains = functools.partial(
        training, phases=phases, folder=str(tmp_path), is_numbered=phases == EQUAL
    )
    due = scripts.run(launch, tmp_path / "first", trains()).results[0]
    for later in ("1-1", "2-0", "2-1"):
        (tmp_path / later).rename(tmp_path / f"old {later}")
    again, kills = trains(resume="?-?", leaves_out=leaves_out), [(0, f"gradients {due[0] - 2}")]
    assert scripts.run(launch, tmp_path / "again", again, kills=kills).results == [due, due]


@pytest.mark.parametrize("ranks", [[0], [1], [0, 1]], ids=str)
def test_a_replacement_may_leave_out_a_phase_whose_last_epoch_is_saved(launch, tmp_path, ranks):
    options = {"resume": "?-?", "leaves_out": "what has ended", "is_numbered": True}
    trains, kills = (
        training(phases=EQUAL, folder=".", **options),
        [(it, "saved 1-1") for it in ranks],
    )
    assert not scripts.assert_same_with_kills(launch, tmp_path, trains, kills, ranks=3).errors


@pytest.mark.parametrize("is_numbered", [False, True])
def test_an_early_stop_and_a_load_lead_to_a_new_phase_or_an_error(launch, tmp_path, is_numbered):
    trains = training(
        phases=[(3, 12)] * 2, folder=str(tmp_path), stops=True, is_numbered=is_numbered
    )
    outcome = scripts.run(launch, tmp_path / "job", trains, restarts=0)
    if is_numbered:
        assert outcome.results[0][0] == 3 + 6
    else:
        assert "phase=" in outcome.errors[0] and not list(tmp_path.glob("1-?"))


@pytest.mark.parametrize(
    "calls, epoch, call, phases",
    [
        ([], 1, (3, 8), [0]),
        ([(2, 8)], 1, (5, 9), [0]),
        ([(2, 8)], 2, (5, 8), [0]),
        ([(2, 8)], 2, (5, 9), [1, 0]),
        ([(2, 8), (3, 8)], 1, (2, 8), [0]),
        ([(2, 8), (3, 8)], 1, (3, 8), [1]),
        ([(2, 8), (3, 8)], 1, (4, 8), [1]),
        ([(2, 8), (3, 9)], 3, (2, 8), [0]),
        ([(2, 8), (3, 9)], 1, (2, 9), [0, 1]),
        ([(2, 8), (2, 8)], 1, (2, 8), [0, 1]),
    ],
)
def test_the_readings_of_a_resumed_scripts_first_call(calls, epoch, call, phases):
    assert readings(call, 0, Counts(epoch=epoch, calls=tuple(calls)), False) == phases


@pytest.mark.parametrize(
    "loops, count, epoch, call, phases",
    [
        ([], None, 0, (2, 8), [0]),
        ([], 2, 1, (2, 8), [0]),
        ([], 2, 2, (5, 8), [0]),
        ([2], 3, 1, (2, 8), [0]),
        ([2], 3, 1, (3, 9), [1]),
        ([2], 3, 3, (3, 9), [1]),
    ],
)
def test_a_place_that_has_only_the_calls_counts_is_read(loops, count, epoch, call, phases):
    place = {"steps": 3, "epoch": epoch, "batch": 1, "rows": 8, "undealt": -1}
    counts = Counts.parse(place | {"loops": loops, "count": count})
    assert counts == Counts(**place, calls=counts.calls)
    assert readings(call, 0, counts, False) == phases
