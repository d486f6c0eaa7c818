"""`Replica.record` gives all ranks, and any replacement, one result of a function between loops."""

import functools

import numpy as np
import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from harness import MEMORY  # noqa: E402
from scripts import assert_same_with_kills, finish, linear, loss, mean, point, run  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402
from driftsum.torch._backend import results  # noqa: E402
from driftsum.torch._replica import finals  # noqa: E402


def stops_early(records=True):
    """Trains towards another target than it evaluates with, so the loss first falls, then rises."""

    def evaluate():
        point(f"evaluation {epoch} begins")
        held_out = mean(loss(model, 99, target=0.5))
        point(f"evaluation {epoch} ends")
        return held_out

    (model, replica), losses = linear(), [float("inf")]
    for epoch in range(1, 50):
        for i in replica.iterations(5 * epoch):
            point(f"body {i}")
            loss(model, i, target=1.0).backward()
        point(f"epoch {epoch}")
        losses.append(replica.record(evaluate) if records else evaluate())
        point(f"recorded {epoch}")
        if losses[-1] >= losses[-2]:
            break
    return finish(replica, model), losses


@pytest.mark.parametrize(
    "kill",
    [
        (1, "body 2"),
        (0, "body 17"),
        (1, "epoch 3"),
        (0, "evaluation 3 begins"),
        (0, "evaluation 3 ends"),
        (1, "evaluation 3 ends"),
        (1, "recorded 3"),
    ],
    ids=str,
)
def test_early_stopping_between_loops_survives_a_kill(launch, tmp_path, kill):
    outcome = assert_same_with_kills(launch, tmp_path, stops_early, [kill])
    assert 5 < len(outcome.results[0][1]) < 50 and not outcome.errors


def test_the_others_record_without_a_replica_that_is_out(launch, tmp_path):
    kills = [(0, "evaluation 2 begins")]
    outcome = run(launch, tmp_path / "job", stops_early, 3, kills, max_missing=1)
    assert None not in outcome.results and outcome.results == [outcome.results[1]] * 3


def gathers(catches=False):
    def evaluate():
        point(f"evaluation {count}")
        try:
            dist.all_gather_object(ranks := [None] * dist.get_world_size(), dist.get_rank())
        except driftsum.Incomplete:
            if catches:
                return "left out"
            raise
        dist.broadcast(last := torch.tensor(dist.get_rank()), dist.get_world_size() - 1)
        return ranks, last.item()

    (model, replica), results = linear(), []
    for count in (2, 4):
        for i in replica.iterations(count):
            point(f"body {i}")
            loss(model, i).backward()
        try:
            results.append(replica.record(evaluate))
        except driftsum.Incomplete as error:
            results.append(error.ranks)
    replica.run(6, lambda i: loss(model, i).backward())
    return results, replica.wait_for_all(0 if results[-1] in ([2], "left out") else 60)


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("where", ["body 1", "evaluation 2", "evaluation 4"])
def test_a_function_that_gathers_waits_for_a_replica_that_is_out(launch, tmp_path, where, size):
    settings = {"replica_size": size, "max_missing": size}
    outcome = run(launch, tmp_path / "job", gathers, 3 * size, [(0, where)], **settings)
    ranks = list(range(3 * size))
    assert outcome.results == [([(ranks, ranks[-1])] * 2, [])] * len(ranks) and not outcome.errors


@pytest.mark.parametrize(("catches", "result"), [(True, "left out"), (False, [2])])
def test_the_job_goes_on_if_that_replica_never_comes_back(launch, tmp_path, catches, result):
    script, kills = lambda: gathers(catches), [(2, "body 3")]
    outcome = run(launch, tmp_path / "job", script, 3, kills, 0, max_missing=1, timeout=10)
    assert outcome.results == [([([0, 1, 2], 2), result], [2])] * 2 + [None]


def test_without_record_a_replacement_that_stops_too_soon_is_refused(launch, tmp_path):
    def script():
        # The job keeps none of its results.
        results._MOST_BYTES = results._SMALL_BYTES = results._LATEST_BYTES = 0
        finals._MOST_BYTES = 0
        return stops_early(False)

    kills = [(1, "body 17")]
    outcome = run(launch, tmp_path / "job", script, 2, kills, 1, timeout=15)
    assert outcome.results == [None] * 2
    assert "never was there" in outcome.errors[0] and "replica.record" in outcome.errors[0]


def test_a_replacement_with_no_state_gets_what_was_recorded_before_training(launch, tmp_path):
    """The job has resumed from a checkpoint, which a replacement doesn't read."""

    def train_and_save():
        model, replica = linear()
        replica.run(3, lambda i: loss(model, i).backward())
        return replica.save_checkpoint(tmp_path / "saved")

    def resume():
        model, replica = linear()
        replica.load_checkpoint(tmp_path / "saved")
        was_late = replica.record(lambda: MEMORY.comm.joined_late)
        for i in replica.iterations(replica.iteration + 3):
            point(f"body {i}")
            loss(model, i).backward()
        return was_late, finish(replica, model)[0]

    assert run(launch, tmp_path / "first", train_and_save).results == [True, False]
    assert run(launch, tmp_path / "second", resume, 2, [(1, "body 4")]).results == [(False, 6)] * 2


def resumable(folder, kind, cut_at=()):
    """It saves, and ends, at the first of these iterations that it comes to."""

    def on_commit(_):
        if (kind, replica.iteration) == ("stopped", 2):
            replica.stop()
        if replica.iteration in cut_at:
            replica.save_checkpoint(folder)
            raise InterruptedError

    def body(target, i):
        point(f"body {i}")
        loss(model, i, target).backward()

    (model, replica), losses = linear(on_commit=on_commit), [float("inf")]
    if folder.exists():
        replica.load_checkpoint(folder)
    try:
        if kind == "stopped":
            replica.run(20, lambda i: body(0.0, i))
            replica.run(20, lambda i: body(1.0, i))
        while kind == "evaluated" and losses[-1] == min(losses) and losses.count(losses[-1]) == 1:
            replica.run(5 * len(losses), lambda i: body(1.0, i))
            losses.append(replica.record(lambda: mean(loss(model, 99, target=0.5))))
    except InterruptedError:
        return replica.iteration
    return finish(replica, model), losses


@pytest.mark.parametrize("kind", ["evaluated", "stopped"])
def test_a_job_that_resumes_twice_takes_the_same_way(launch, tmp_path, kind):
    whole = run(launch, tmp_path / "whole", lambda: resumable(tmp_path / "none", kind))
    for cut in (12, 15):
        script = functools.partial(resumable, tmp_path / "saved", kind, [cut])
        assert run(launch, tmp_path / str(cut), script).results == [cut] * 2
    script = functools.partial(resumable, tmp_path / "saved", kind)
    rest = run(launch, tmp_path / "rest", script, kills=[(1, "body 17")])
    assert rest.results == whole.results and not rest.errors


def test_another_script_is_told_if_a_checkpoint_makes_it_skip_its_only_loop(launch, tmp_path):
    def other(name):
        model, replica = linear()
        replica.load_checkpoint(tmp_path / "saved")
        replica.run(20, lambda i: loss(model, i).backward(), name=name)
        return replica.iteration

    run(launch, tmp_path / "first", lambda: resumable(tmp_path / "saved", "stopped", [12]))
    assert "was skipped" in run(launch, tmp_path / "a", lambda: other(None), restarts=0).errors[0]
    assert run(launch, tmp_path / "b", lambda: other("new")).results == [20] * 2


def test_a_loop_that_was_stopped_for_a_save_goes_on(launch, tmp_path):
    def script(stops_at):
        model, replica = linear()
        if (tmp_path / "saved").exists():
            replica.load_checkpoint(tmp_path / "saved")
        replica.run(9, lambda i: (loss(model, i).backward(), i == stops_at and replica.stop()))
        replica.save_checkpoint(tmp_path / "saved")
        return replica.iteration

    assert run(launch, tmp_path / "a", lambda: script(3)).results == [4] * 2
    assert run(launch, tmp_path / "b", lambda: script(None)).results == [9] * 2


def test_what_a_function_changes_is_changed_once(launch, tmp_path):
    def script():
        def evaluate():
            model.eval()
            plateau.step(1.0)
            point("stepped")
            mean(loss(model, 99))
            model.train()

        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(8, 8), nn.Dropout())
        plateau = optim.lr_scheduler.ReduceLROnPlateau(optimizer := optim.SGD(model.parameters()))
        replica = Replica(model, optimizer, state=[plateau])
        for count in (2, 4):
            replica.run(count, lambda i: loss(model, i).backward())
            assert replica.record(evaluate) is None
        assert plateau.last_epoch == 2
        return finish(replica, model)

    assert_same_with_kills(launch, tmp_path, script, [(1, "stepped")])


def test_all_ranks_get_the_first_result_that_is_not_none(launch):
    def script(_):
        rank, replica = dist.get_rank(), linear()[1]
        value = {"loss": torch.ones(2, requires_grad=True) * rank, "rest": (np.arange(2), "é", 0)}
        got = replica.record(lambda: value if rank else None)
        return got["loss"].tolist(), got["rest"][0].tolist(), *got["rest"][1:]

    assert started(launch).run(script) == [([1, 1], [0, 1], "é", 0)] * 3


def test_a_result_that_cannot_be_kept_is_an_error_on_all_ranks(launch):
    def script(_):
        replica = linear()[1]
        for value, text in (torch.ones(1 << 20), "has 41"), (object(), "another kind"):
            with pytest.raises(driftsum.InvalidArgument, match=text):
                replica.record(lambda value=value: None if replica.index else value)
        return replica.record(lambda: 7)

    assert started(launch).run(script) == [7] * 3


@pytest.mark.parametrize("place", ["for", "run", "on_commit", "record"])
def test_record_belongs_between_loops(launch, place):
    def script(_):
        def nested(*_):
            replica.record(lambda: 1)

        replica = linear(on_commit=nested if place == "on_commit" else None)[1]
        with pytest.raises(driftsum.ConfigError, match="belong between loops"):
            if place == "record":
                replica.record(nested)
            elif place == "for":
                for _ in replica.iterations(3):
                    nested()
            else:
                replica.run(3, nested if place == "run" else lambda _: None)

    started(launch, [[0, 1]]).run(script)
