"""What a script's hooks get under the adapters, if a rank is killed after the optimizer's step."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401

training = functools.partial(script, "hooks_script")
run = functools.partial(scripts.run, ranks=3)
KILLS = [(1, "hook 2")]
each_call = pytest.mark.parametrize(
    "framework, call",
    [
        ("trainer", "dist.all_reduce"),
        ("trainer", "dist.broadcast"),
        ("lightning", "self.all_gather"),
        ("lightning", "strategy.reduce"),
        ("lightning", "strategy.broadcast"),
        ("lightning", "a decision"),
        ("lightning", "a metric"),
        ("accelerate", "a mean in an evaluation"),
        ("accelerate", "accelerator.gather"),
        ("accelerate", "accelerator.reduce"),
    ],
)


@each_call
def test_its_step_is_made_again_with_a_replacement(launch, tmp_path, framework, call):
    trains = training(framework=framework, call=call)
    outcome = scripts.assert_same_with_kills(launch, tmp_path, trains, KILLS, ranks=3)
    # Nothing can unwind a script's own loop, so its survivors hand the state on and are restarted.
    assert len(outcome.errors) == (2 if framework == "accelerate" else 0)


@each_call
def test_a_call_that_lacks_the_lost_rank_raises(launch, tmp_path, framework, call):
    trains = training(framework=framework, call=call)
    outcome = run(launch, tmp_path / "job", trains, kills=KILLS, restarts=0, replacements=False)
    assert [it.partition(":")[0] for it in outcome.errors] == ["Incomplete"] * 2, outcome.errors
    assert outcome.results == [None] * 3 and outcome.points[-1] == "hook 2"


@pytest.mark.parametrize(
    "framework, call",
    [
        ("trainer", "dist.all_reduce"),
        ("lightning", "self.all_gather"),
        ("accelerate", "accelerator.gather"),
    ],
)
def test_a_hook_that_only_logs_may_catch_that(launch, tmp_path, framework, call):
    trains = training(framework=framework, call=call, only_logs=True)
    assert not scripts.assert_same_with_kills(launch, tmp_path, trains, KILLS, ranks=3).errors


def test_a_loop_without_accumulate_steps_again_after_an_abort(launch, tmp_path):
    trains = training(framework="accelerate", call="accelerator.reduce")
    kills = [(1, "gradients 2")]
    assert not scripts.assert_same_with_kills(launch, tmp_path, trains, kills, ranks=3).errors


def test_a_broadcast_needs_only_its_source(launch, tmp_path):
    trains = training(framework="lightning", call="a survivor's broadcast")
    assert not scripts.assert_same_with_kills(launch, tmp_path, trains, KILLS, ranks=3).errors


def test_a_call_before_training_is_refused_since_a_replacement_would_be_alone(launch, tmp_path):
    trains = training(framework="accelerate", call="accelerator.reduce", is_early=True)
    outcome = run(launch, tmp_path / "job", trains, restarts=0)
    assert outcome.results == [None] * 3
    assert any("before its first iteration" in it for it in outcome.errors), outcome.errors


def test_a_replacements_callback_is_that_of_the_plain_trainers_own_resume(launch, tmp_path):
    healed = run(launch, tmp_path / "healed", training(), kills=[(1, "step_end 2")])
    run(launch, tmp_path / "first", training(is_plain=True), ranks=1)
    again = training(is_plain=True, resume=str(tmp_path / "first/out/checkpoint-2"))
    (resumed,) = run(launch, tmp_path / "again", again, ranks=1).results
    assert resumed == (5, 3) and healed.results == [(5, 5), resumed, (5, 5)]
