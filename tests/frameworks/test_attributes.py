"""What becomes of the state that a script keeps in the attributes of its hooks' owners."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401

training = functools.partial(script, "attributes_script")


def assert_same(launch, folder, model, kills, **settings):
    trains = training(model=model)
    outcome = scripts.assert_same_with_kills(launch, folder, trains, kills, ranks=3, **settings)
    assert not outcome.errors


@pytest.mark.parametrize("model, calls", [("HasTables", 1), ("Averages", 2)])
def test_on_save_checkpoint_is_tried_once_and_ends_a_fit_if_it_adds_tensors(
    launch, tmp_path, model, calls
):
    trains = training(model=model, counts_saves=True)
    assert scripts.run(launch, tmp_path / "job", trains).results == [calls, calls]


@pytest.mark.parametrize("model", ["Averages", "Points"])
def test_an_abort_undoes_what_that_hook_would_save(launch, tmp_path, model):
    assert_same(launch, tmp_path, model, [(1, "gradients 3"), (2, "validation 10")])


@pytest.mark.xfail(reason="AD1", raises=AssertionError, strict=True)
def test_a_replacement_makes_the_settings_of_the_stage_that_it_joins_in(launch, tmp_path):
    assert_same(launch, tmp_path, "Stages", [(1, "gradients 4"), (0, "validation 10")])


def test_the_ranks_still_agree_if_the_others_have_not_waited_for_it(launch, tmp_path):
    trains = training(model="Stages")
    outcome = scripts.run(launch, tmp_path / "job", trains, 3, [(1, "gradients 4")], max_missing=1)
    assert not outcome.errors and len({it[0] for it in outcome.results}) == 1


@pytest.mark.parametrize(
    "kills",
    [
        [(1, "gradients 1"), (2, "gradients 3"), (1, "validation 5"), (0, "gradients 13")],
        [(1, "batch end 3"), (2, "batch end 5"), (0, "batch end 8")],
        [(1, "epoch end 5"), (0, "epoch end 10")],
    ],
)
def test_a_replacement_gets_its_own_ranks_lists_and_sums(launch, tmp_path, kills):
    assert_same(launch, tmp_path, "Collects", kills)


def test_but_not_those_that_the_others_have_since_cleared(launch, tmp_path):
    assert_same(launch, tmp_path, "KeepsToItself", [(1, "epoch end 10")])


@pytest.mark.parametrize("rank", [0, 1])
def test_a_figure_is_void_if_a_repeated_hook_would_lack_a_list(launch, tmp_path, rank):
    assert_same(launch, tmp_path, "Hoards", [(rank, "epoch end 10")])


@pytest.mark.parametrize(
    "kills",
    [
        [(1, "gradients 3"), (2, "gradients 4"), (0, "gradients 7"), (1, "validation 10")],
        [(1, "batch end 3"), (2, "batch end 5"), (1, "epoch end 10")],
    ],
)
def test_a_metric_keeps_a_lost_ranks_part_whatever_its_size(launch, tmp_path, kills):
    assert_same(launch, tmp_path, "Measures", kills)


@pytest.mark.parametrize("kills", [[(0, "batch end 3")], [(1, "gradients 7")]])
def test_no_copy_of_a_list_takes_the_place_of_a_declared_state(launch, tmp_path, kills):
    assert_same(launch, tmp_path, "Windows", kills)


@pytest.mark.parametrize(
    "model, kills",
    [
        ("Centres", [(0, "gradients 3"), (1, "validation 5"), (2, "gradients 13")]),
        ("Centres", [(1, "batch end 1"), (2, "batch end 5"), (0, "batch end 13")]),
        ("Centres", [(1, "epoch end 10"), (0, "epoch end 15")]),
        ("LargeCentres", [(0, "gradients 13")]),
        pytest.param(
            "LargeCentres",
            [(1, "gradients 13")],
            marks=pytest.mark.xfail(reason="HK12", raises=AssertionError, strict=True),
        ),
    ],
)
def test_a_replacement_gets_its_own_ranks_average_of_a_buffer(launch, tmp_path, model, kills):
    assert_same(launch, tmp_path, model, kills)


@pytest.mark.parametrize(
    "kills",
    [
        [(1, "validation 5"), (0, "gradients 7"), (2, "validation 15")],
        [(1, "batch end 3"), (0, "batch end 8"), (1, "gradients 12")],
        [(1, "epoch end 5"), (0, "epoch end 10")],
    ],
)
def test_wrappers_trackers_and_persistent_metrics_outlast_a_kill(launch, tmp_path, kills):
    assert_same(launch, tmp_path, "Wraps", kills)


def test_no_step_copies_a_large_table_window_or_metric(launch, tmp_path):
    outcome = scripts.run(launch, tmp_path / "job", training(model="HasTables"))
    assert not outcome.errors
    for _, (passes, size) in outcome.results:
        assert passes < 5 and size < 30_000
