"""No training goes on with what was read after a barrier that had opened without rank 0."""

import pytest
import scripts
import torch  # noqa: F401
from adapters import AGENT_DIES, script, warm_frameworks  # noqa: F401

each_framework = pytest.mark.parametrize("framework", ["lightning", "trainer", "accelerate"])


@each_framework
def test_the_others_are_restarted_as_the_next_training_begins(launch, tmp_path, framework):
    trains, kills = script("barriers_script", framework=framework), [(0, "half written 0")]
    outcome = scripts.assert_same_with_kills(launch, tmp_path, trains, kills, ranks=3)
    assert [it.partition(":")[0] for it in outcome.errors] == ["Incomplete"] * 2


@each_framework
def test_the_loss_of_another_rank_restarts_nobody_else(launch, tmp_path, framework):
    trains, kills = script("barriers_script", framework=framework), [(1, "before the barrier 0")]
    assert not scripts.assert_same_with_kills(launch, tmp_path, trains, kills, ranks=3).errors


@pytest.mark.parametrize("hosts", [[[0, 1, 2]], [[0], [1], [2]]], ids=str)
@pytest.mark.parametrize("stage", [0, 1])
def test_the_job_ends_well_if_rank_0_only_loses_its_agent(launch, tmp_path, stage, hosts):
    faults = [(0, f"half written {stage}", AGENT_DIES)]
    trains = script("barriers_script", faults, framework="accelerate")
    outcome = scripts.run(lambda _, **it: launch(hosts, **it), tmp_path / "job", trains, ranks=3)
    assert None not in outcome.results, outcome.errors


TOGETHER = [(0, "forward 1"), (1, "forward 1")]
REPLAYS = {
    "the others are restarted": [(0, "half written 1")],
    "the others go back": [(0, "end 1")],
    "two are replaced": TOGETHER,
    "the writer is lost again": [*TOGETHER, (0, "half written 1 first")],
}


@pytest.mark.parametrize(
    ("framework", "case"),
    [
        *(("accelerate", it) for it in REPLAYS),
        ("distributed", "two are replaced"),
    ],
)
def test_ranks_that_replay_an_epochs_start_wait_for_each_other(launch, tmp_path, framework, case):
    trains = script("replays_script", framework=framework)
    scripts.assert_same_with_kills(launch, tmp_path, trains, REPLAYS[case], ranks=3)
