"""An iteration is made again if a fault has kept its `on_commit` from its end."""

import functools
from pathlib import Path

import pytest
from harness import HANG_SECONDS, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from scripts import assert_same_with_kills, finish, linear, loss, mean, point, run  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.nn.utils import prune  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def trains(hook):
    def on_commit(commit):
        point(f"before {commit.iteration}")
        hook(model, replica, losses[-1])
        point(f"after {commit.iteration}")

    def body(i):
        point(f"body {i}")
        losses.append(loss(model, i))
        losses[-1].backward()

    (model, replica), losses = linear(on_commit=on_commit), []
    replica.run(3, body)
    for i in replica.iterations(6):
        body(i)
    result = finish(replica, model)
    return result, {it.name: it.read_text() for it in Path().glob("file *")}


def saves(rank, model, replica, own_loss):
    if replica.index == rank:
        Path(f"file {replica.iteration} {dist.get_rank()}").write_text(f"{own_loss} {model.bias}")


def steers(model, replica, own_loss):
    replica._optimizer.param_groups[0]["lr"] *= 0.9
    saves(0, model, replica, mean(own_loss))


@pytest.mark.parametrize("ranks", [2, 3])
def test_rank_0_writes_every_file_even_at_a_loops_end(launch, tmp_path, ranks):
    kills = [(0, f"before {it}") for it in (0, 2, 3, 5)] + [(1, "body 4")]
    script = functools.partial(trains, functools.partial(saves, 0))
    outcome = assert_same_with_kills(launch, tmp_path, script, kills, ranks=ranks, restarts=9)
    assert not outcome.errors


@pytest.mark.parametrize(("replica", "size"), [(1, 1), (0, 2)])
def test_so_does_another_rank_or_a_sharded_replica(launch, tmp_path, replica, size):
    script = functools.partial(trains, functools.partial(saves, replica))
    kills = [(replica * size + it, "before 3") for it in range(size)]
    assert_same_with_kills(launch, tmp_path, script, kills, ranks=2 * size, replica_size=size)


def test_a_mean_lacks_no_rank_and_a_change_counts_once(launch, tmp_path):
    kills = [(1, "before 0"), (2, "before 2"), (0, "after 3"), (1, "after 4"), (2, "before 5")]
    script = functools.partial(trains, steers)
    assert not assert_same_with_kills(launch, tmp_path, script, kills, ranks=3, restarts=9).errors


def test_rank_0_repeats_no_hook_that_it_has_ended(launch, tmp_path):
    kills = [(1, "before 1"), (1, "before 5")]
    outcome = assert_same_with_kills(launch, tmp_path, lambda: trains(lambda *_: None), kills)
    assert [it for it in outcome.points if "after" in it] == [f"after {it}" for it in range(6)]


def test_an_iteration_stands_if_no_load_could_undo_its_hook(launch, tmp_path):
    def script():
        def on_commit(commit):
            if commit.iteration == 1:
                prune.identity(model, "weight")
                point("pruned")
                dist.barrier()

        model, replica = linear(on_commit=on_commit)
        if replica._attempts.comm.joined_late:
            prune.identity(model, "weight")
        replica.run(4, lambda i: loss(model, i).backward())
        return finish(replica, model)

    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "pruned")]).errors


def test_an_evaluation_that_needs_an_absent_replica_leaves_the_weights_alone(launch, tmp_path):
    def script():
        def on_commit(commit):
            own = model.bias.detach().clone()
            torch.nn.init.constant_(model.bias, 9)
            point(f"swapped {commit.iteration}")
            dist.all_gather_object([None] * 3, 0)
            model.bias.detach().copy_(own)

        model, replica = linear(lr=0, on_commit=on_commit)
        before = model.bias.tolist()
        replica.run(4, lambda i: loss(model, i).backward())
        return model.bias.tolist() == before

    options = {"restarts": 0, "max_missing": 1, "replacements": False}
    outcome = run(launch, tmp_path / "job", script, 3, [(2, "swapped 1")], **options)
    assert outcome.results == [True, True, None]


def test_a_plain_variable_counts_a_repeated_hook_once(launch, tmp_path):
    def script():
        calls = []

        def counts(model, replica, own_loss):
            calls.append(replica.iteration)
            if replica.index == 1:
                Path("file of calls").write_text(str(calls))

        return trains(counts)

    assert_same_with_kills(launch, tmp_path, script, [(0, "before 3")])


def counts_and_decides(decider, is_sharded=False, waits=False):
    """Its hook has a call, a plain variable, a change of the state, a file and a `stop()`."""

    def on_commit(commit):
        calls.append(commit.iteration)
        point(f"before mean {commit.iteration}")
        figure = mean(losses[-1])
        dist.barrier()
        # No rank is killed until all have had their results.
        Path(f"{commit.iteration} has {dist.get_rank()}").touch()
        if waits:
            until(lambda: len(list(Path().glob(f"{commit.iteration} has *"))) == 2 + 2 * is_sharded)
        point(f"after mean {commit.iteration}")
        optimizer.param_groups[0]["lr"] *= 0.9
        if dist.get_rank() == decider:
            Path(f"file {commit.iteration}").write_text(f"{figure} {losses[-1]}")
            if commit.iteration == 3:
                replica.stop()

    def body(i):
        losses.append(loss(model, i))
        losses[-1].backward()

    torch.manual_seed(0)
    model, losses, calls = torch.nn.Linear(8, 8), [], []
    if is_sharded:
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        fully_shard(model, mesh=mesh)
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
    replica = Replica(model, optimizer, on_commit=on_commit)
    replica.run(9, body)
    result = finish(replica, model)
    Path(f"calls {dist.get_rank()}").write_text(str(calls))
    return result, {it.name: it.read_text() for it in Path().glob("file *")}


@pytest.mark.parametrize(("decider", "size"), [(0, 1), (1, 1), (0, 2), (3, 2)])
def test_only_a_rank_that_has_missed_a_hook_runs_it_again(launch, tmp_path, decider, size):
    script = functools.partial(counts_and_decides, decider, size > 1, waits=True)
    kills = [(decider, f"after mean {it}") for it in (1, 3)]
    options = {"ranks": 2 * size, "replica_size": size}
    assert not assert_same_with_kills(launch, tmp_path, script, kills, **options).errors
    for rank in set(range(2 * size)) - {decider}:
        assert (tmp_path / "disturbed" / f"calls {rank}").read_text() == "[0, 1, 2, 3]"


@pytest.mark.parametrize("victim", [0, 1, 3])
def test_shards_make_a_step_again_whose_mean_has_lacked_a_replica(launch, tmp_path, victim):
    script = functools.partial(counts_and_decides, 1, True)
    kills = [(victim, f"before mean {it}") for it in (0, 3)]
    options = {"ranks": 4, "replica_size": 2}
    assert not assert_same_with_kills(launch, tmp_path, script, kills, **options).errors


@pytest.mark.parametrize("victim", [0, 3])
def test_shards_make_a_step_again_whose_gather_has_cut_all_hooks_short(launch, tmp_path, victim):
    def script():
        def on_commit(commit):
            point(f"before gather {commit.iteration}")
            dist.all_gather_object(ranks := [None] * 4, dist.get_rank())
            optimizer.param_groups[0]["lr"] *= sum(ranks) / 7

        torch.manual_seed(0)
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        model = fully_shard(torch.nn.Linear(8, 8), mesh=mesh)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        replica = Replica(model, optimizer, on_commit=on_commit)
        replica.run(5, lambda i: loss(model, i).backward())
        return finish(replica, model)

    kills, options = [(victim, "before gather 2")], {"ranks": 4, "replica_size": 2}
    assert not assert_same_with_kills(launch, tmp_path, script, kills, **options).errors


@pytest.mark.parametrize("victim", [0, 3])
def test_a_sharded_replica_evaluates_saves_and_decides_again(launch, tmp_path, victim):
    def script():
        def on_commit(commit):
            with torch.no_grad():
                figure = mean(loss(model, 99))
            replica.save_checkpoint("saved")
            Path(f"{commit.iteration} has {dist.get_rank()}").touch()
            until(lambda: len(list(Path().glob(f"{commit.iteration} has *"))) == 4)
            point(f"evaluated {commit.iteration}")
            if (dist.get_rank(), commit.iteration) == (victim, 2):
                Path("figure").write_text(str(figure))
                replica.stop()

        torch.manual_seed(0)
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        model = fully_shard(torch.nn.Linear(8, 8), mesh=mesh)
        replica = Replica(model, torch.optim.SGD(model.parameters(), 0.1), on_commit=on_commit)
        replica.run(5, lambda i: loss(model, i).backward())
        result = finish(replica, model), Path("figure").read_text()
        replica.load_checkpoint("saved")
        return result, finish(replica, model)

    kills, options = [(victim, "evaluated 2")], {"ranks": 4, "replica_size": 2}
    assert not assert_same_with_kills(launch, tmp_path, script, kills, **options).errors


@pytest.mark.parametrize("has_call", [False, True])
def test_no_rank_fails_if_all_have_removed_a_file_in_the_first_run(launch, tmp_path, has_call):
    def hook(model, replica, own_loss):
        Path(f"own {replica.iteration} {replica.index}").touch()
        if replica.iteration > 1:
            Path(f"own {replica.iteration - 1} {replica.index}").unlink()
        Path(f"{replica.iteration} has {replica.index}").touch()
        until(lambda: len(list(Path().glob(f"{replica.iteration} has *"))) == 2)
        point(f"removed {replica.iteration}")
        if has_call:
            dist.barrier()

    kills = [(1, "removed 2")]
    assert not assert_same_with_kills(launch, tmp_path, lambda: trains(hook), kills).errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RU1: a cut hook runs again")
def test_a_plain_variable_counts_a_hook_once_that_was_cut_short(launch, tmp_path):
    run(launch, tmp_path / "job", lambda: counts_and_decides(0), kills=[(0, "before mean 1")])
    assert (tmp_path / "job" / "calls 1").read_text() == "[0, 1, 2, 3]"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the remainders of T22 and K40")
def test_a_job_with_max_missing_has_the_file_and_the_stop_of_a_lost_rank(launch, tmp_path):
    kills, script = [(0, "after mean 3")], lambda: counts_and_decides(0)
    (iteration, _), files = run(launch, tmp_path / "job", script, 3, kills, max_missing=1).results[
        1
    ]
    assert iteration == 4 and "file 3" in files


@pytest.mark.parametrize(("size", "max_missing"), [(1, 1), (2, 2), (2, 0)])
def test_the_first_evaluation_that_is_cut_short_leaves_no_weights(
    launch, tmp_path, size, max_missing
):
    def script():
        def on_commit(commit):
            if commit.iteration == 1:
                own = model.bias.detach().clone()
                model.bias.data.fill_(9)
                point("swapped")
                dist.all_gather_object([None] * 3 * size, 0)
                model.bias.data.copy_(own)

        model, replica = linear(lr=0, on_commit=on_commit)
        before = model.bias.tolist()
        replica.run(4, lambda i: loss(model, i).backward())
        replica.wait_for_all(HANG_SECONDS)
        return model.bias.tolist() == before

    options = {"max_missing": max_missing, "replica_size": size}
    outcome = run(launch, tmp_path / "job", script, 3 * size, [(2, "swapped")], **options)
    assert outcome.results == [True] * 3 * size


def test_only_rank_0_needs_to_have_a_hook(launch, tmp_path):
    def script():
        def on_commit(commit):
            point(f"hook {commit.iteration}")
            Path(f"file {commit.iteration}").touch()

        model, replica = linear(on_commit=None if dist.get_rank() else on_commit)
        replica.run(4, lambda i: loss(model, i).backward())
        return finish(replica, model), len(list(Path().glob("file *")))

    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "hook 1")]).errors
