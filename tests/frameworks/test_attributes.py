"""What becomes of the state that a script keeps in the attributes of its hooks' owners."""

import functools

import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401

training = functools.partial(script, "attributes_script")


def assert_same(launch, folder, model, kills, **settings):
    trains = training(model=model)
    outcome = scripts.assert_same_with_kills(launch, folder, trains, kills, ranks=3, **settings)
    assert not outcome.errors


def test_a_run_that_saves_nothing_only_tries_on_save_checkpoint_once(launch, tmp_path):
    trains = training(model="Averages", counts_saves=True)
    assert scripts.run(launch, tmp_path / "job", trains).results == [1, 1]


def test_an_abort_undoes_what_that_hook_would_save(launch, tmp_path):
    assert_same(launch, tmp_path, "Averages", [(1, "gradients 3"), (2, "validation 10")])
