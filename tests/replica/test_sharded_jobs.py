"""Real FSDP2 with tensor parallelism survives: three replicas, each on two hosts of two ranks."""

import re

import pytest
from launching import free_ports, run_in_lab, run_on_hosts, run_together

pytest.importorskip("torch")

from sharded import REPLICAS, assert_replays, recorded_log

HOSTS = [2] * 6
ALL = list(range(REPLICAS))
CLUSTER = """
hosts = 6
ranks_per_host = 2
rail_mbit = 1000
steps = 1000
bytes = 4
timeout_s = 240.0
expect = "survivors"
"""


def in_lab(folder, settings, *events, options=()):
    scenario = folder / "scenario.toml"
    scenario.write_text(f"{CLUSTER}{settings}\nevents = [{', '.join(events)}]")
    output = run_in_lab(scenario, "python", "tests/support/sharded.py", folder, *options)
    assert output.count("injected at") == len(events), output
    assert_replays(folder, log := recorded_log(folder))
    return log


def launched(folder, *options, **settings):
    program = ["python", "tests/support/sharded.py", folder, *options]
    return run_on_hosts(HOSTS, *program, options=["--restart"], timeout="240s", **settings)


def with_gloo():
    return ["--inside=gloo", "--stores", *(f"127.0.0.1:{it}" for it in free_ports(REPLICAS))]


def restarted(output):
    return sorted(int(rank) for rank in set(re.findall(r"rank (\d+) .*starting it again", output)))


@pytest.mark.parametrize(
    ("events", "survivors"),
    [
        pytest.param(['kind = "kill_rank", rank = 1, restart_s = 0.1'], [1, 2], id="rank"),
        pytest.param(['kind = "kill_host", host = 3, restart_s = 0.1'], [0, 2], id="host"),
        pytest.param(['kind = "pause_host", host = 4, for_s = 30.0'], [0, 1], id="pause"),
        pytest.param(['kind = "partition", hosts = [0, 1], for_s = 15.0'], [1, 2], id="partition"),
        pytest.param(
            [f'kind = "kill_host", host = {host}, restart_s = 0.1' for host in (0, 5)],
            [1],
            id="two_replicas",
        ),
    ],
)
def test_the_others_train_on_and_each_newcomer_takes_its_own_shard(tmp_path, events, survivors):
    events = [f"{{ step = 5, after_ms = 20, {event} }}" for event in events]
    settings = f"max_missing = {4 * (REPLICAS - len(survivors))}\npatience_s = 5.0"
    log = in_lab(tmp_path, settings, *events, options=["--iterations=60", "--pause=0.1"])
    assert len(log) == 60 and survivors in log


def test_with_no_rank_to_spare_the_weights_are_those_of_an_undisturbed_run(tmp_path):
    log = in_lab(
        tmp_path,
        "max_missing = 0\npatience_s = 2.0",
        '{ step = 3, after_ms = 20, kind = "kill_rank", rank = 6, restart_s = 0.1 }',
        '{ step = 9, after_ms = 20, kind = "kill_host", host = 0, restart_s = 0.1 }',
        '{ step = 15, after_ms = 20, kind = "pause_host", host = 5, for_s = 5.0 }',
        options=["--iterations=25", "--pause=0.05"],
    )
    assert log == [ALL] * 25


def test_a_donor_is_killed_while_it_heals_another(tmp_path):
    output = launched(tmp_path, "--kill=1@4", "--kill-donor", "--iterations=10")
    assert restarted(output) in ([1, 5], [1, 9]), output
    assert_replays(tmp_path, log := recorded_log(tmp_path))
    assert log == [ALL] * 10


def test_a_rank_is_killed_in_the_last_iteration(tmp_path):
    launched(tmp_path, "--kill=6@9", "--iterations=10", max_missing=4, patience="60s")
    assert_replays(tmp_path, log := recorded_log(tmp_path))
    assert log == [ALL] * 9 + [[0, 2]]


@pytest.mark.parametrize("inside", ["driftsum", "gloo"])
def test_a_job_that_ends_without_a_replica_is_no_failure(tmp_path, inside):
    program = ["python", "tests/support/sharded.py", tmp_path, f"--inside={inside}", "--wait=0"]
    program += ["--kill=6@9", "--iterations=10"]
    launcher = ["driftsum", "run", "-n12", "--restart", "--"]
    output = run_together([*launcher, *program], max_missing=4, patience="60s")
    assert "was out when the job finished" in output
    assert_replays(tmp_path, recorded_log(tmp_path), [*range(4), *range(8, 12)])


def test_a_checkpoint_is_saved_while_a_replica_is_out_and_restored(tmp_path):
    launched(tmp_path, "--kill=2@4", "--save", "--iterations=5", max_missing=4, patience="60s")
    before = recorded_log(tmp_path)
    assert before == [ALL] * 4 + [[1, 2]]
    launched(tmp_path, "--load", tmp_path / "checkpoint-5", "--kill=9@7", "--iterations=10")
    assert_replays(tmp_path, log := recorded_log(tmp_path))
    assert log == before + [ALL] * 5


@pytest.mark.parametrize("max_missing", [0, 4])
def test_with_gloo_inside_a_replica_is_restarted_as_a_whole(tmp_path, max_missing):
    options = [*with_gloo(), "--kill=5@4", "--iterations=10"]
    output = launched(tmp_path, *options, max_missing=max_missing, patience="60s")
    assert restarted(output) == [4, 5, 6, 7], output
    assert_replays(tmp_path, log := recorded_log(tmp_path))
    assert log[4] == ([0, 2] if max_missing else ALL)


def test_each_replica_may_be_a_gloo_job_of_its_own(tmp_path):
    options = [*with_gloo(), "--apart", "--kill=5@4", "--iterations=10"]
    output = launched(tmp_path, *options, max_missing=4, patience="60s")
    assert restarted(output) == [4, 5, 6, 7], output
    assert_replays(tmp_path, log := recorded_log(tmp_path))
    assert log[4] == [0, 2]


def test_with_gloo_inside_a_replica_that_was_dropped_needs_no_restart(tmp_path):
    options = [*with_gloo(), "--stop=2@4", "--stop-s=15", "--iterations=60", "--pause=0.2"]
    output = launched(tmp_path, *options, max_missing=4, patience="5s")
    assert restarted(output) == [], output
    assert_replays(tmp_path, log := recorded_log(tmp_path))
    assert log[4] == [1, 2]


def test_the_example_gives_the_same_weights_from_a_checkpoint_with_gloo_inside(tmp_path):
    def weights(*options):
        program = ["python", "examples/hsdp.py", "--iterations=55", "--pause=0", *options]
        output = run_together(["driftsum", "run", "-n8", "--", *program])
        ends = re.findall(r"shard (\d) has the weights (\w+)", output)
        assert len(ends) == 8 and len(set(ends)) == 4, output
        return set(ends)

    assert weights("--save", tmp_path) == weights("--load", tmp_path / "50", "--inside=gloo")
