"""A line that a replacement or a resumed script runs again sees what it saw the first time."""

import functools
import os
import shutil
from pathlib import Path

import pytest
from harness import HANG_SECONDS, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from scripts import MEMORY, assert_same_with_kills, finish, linear, loss, mean, point, run  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.optim.optimizer import register_optimizer_step_pre_hook  # noqa: E402

from driftsum.torch import Replica  # noqa: E402
from driftsum.torch._backend import results  # noqa: E402
from driftsum.torch._replica import finals  # noqa: E402


def train(model, i):
    point(f"body {i}")
    loss(model, i).backward()


def save_directly(model, name):
    torch.save(model.state_dict(), name)


def save_and_rename(model, name):
    save_directly(model, "draft")
    os.replace("draft", name)


def save_to_an_open_draft(model, name):
    save_to_an_open_file(model, "draft")
    os.replace("draft", name)


def save_and_copy(model, name):
    save_directly(model, "last")
    shutil.copy("last", name)


def save_to_an_open_file(model, name):
    with open(name, "wb") as file:
        torch.save(model.state_dict(), file)


def epochs(save, most_bytes=None, checkpoint=None):
    finals._MOST_BYTES = finals._MOST_BYTES if most_bytes is None else most_bytes
    model, replica = linear()
    if checkpoint and checkpoint.exists():
        replica.load_checkpoint(checkpoint)
    folder = checkpoint.parent if checkpoint else Path()
    for epoch in range(1, 5):
        replica.run(3 * epoch, functools.partial(train, model))
        point(f"before save {epoch}")
        if replica.index == 0:
            save(model, folder / f"epoch {epoch}")
        if checkpoint and epoch == 3:
            replica.save_checkpoint(checkpoint)
    result = finish(replica, model)
    return result, {it.name: torch.load(it)["bias"].tolist() for it in folder.glob("epoch *")}


@pytest.mark.parametrize(
    ("save", "most_bytes"),
    [
        (save_to_an_open_file, None),
        (save_directly, 0),
        (save_and_rename, 0),
        (save_and_copy, 0),
        (save_to_an_open_draft, 0),
        pytest.param(
            save_to_an_open_file,
            0,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="T21's remainder"),
        ),
    ],
)
def test_each_epochs_file_holds_that_epoch(launch, tmp_path, save, most_bytes):
    kills = [(0, "before save 2"), (0, "body 10")]
    script = functools.partial(epochs, save, most_bytes)
    assert not assert_same_with_kills(launch, tmp_path, script, kills).errors


def test_a_resumed_script_leaves_the_files_of_its_past_alone(launch, tmp_path):
    script = functools.partial(epochs, save_directly, checkpoint=tmp_path / "saved")
    first, again = (run(launch, tmp_path / it, script).results for it in ("first", "again"))
    assert again == first and None not in first


def test_a_later_stage_may_use_a_model_that_the_job_has_dropped(launch, tmp_path):
    def script():
        model, replica = linear()
        replica.run(3, lambda i: loss(model, i).backward())
        target = model.bias.sum().item()
        model, replica = linear()
        replica.run(3, lambda i: (point(f"body {i}"), loss(model, i, target).backward()))
        return finish(replica, model)

    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "body 0")]).errors


def calls_between_loops(size):
    model, replica = linear()
    seen = []
    for epoch in (1, 2, 3):
        replica.run(2 * epoch, functools.partial(train, model))
        point(f"after loop {epoch}")
        dist.all_reduce(total := torch.full([size], epoch + replica.index))
        seen.append(total[0].item())
        if size == 2:
            dist.all_gather_object(names := [None] * 2, "rank" * (epoch + replica.index))
            dist.broadcast_object_list(own := [(epoch, replica.index)], src=1)
            seen += names, own
    return finish(replica, model), seen


def test_a_replaced_source_gets_the_objects_that_it_first_sent(launch, tmp_path):
    def script():
        model, replica = linear()
        replica.run(2, functools.partial(train, model))
        is_replacement = MEMORY.comm._joined_late
        dist.broadcast_object_list(names := ["of another length" * is_replacement, 7], src=0)
        replica.run(5, functools.partial(train, model))
        return finish(replica, model), names

    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "body 3")]).errors


def test_a_replacement_gets_the_jobs_results_between_loops(launch, tmp_path):
    script, kills = functools.partial(calls_between_loops, 2), [(0, "body 3"), (1, "body 5")]
    assert not assert_same_with_kills(launch, tmp_path, script, kills).errors


def remainder_of(bug):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"{bug}'s remainder")


@pytest.mark.parametrize(
    ("size", "kill"),
    [
        (1 << 23, "body 3"),
        pytest.param(1 << 23, "body 5", marks=remainder_of("K2")),
        pytest.param(1, "after loop 1", marks=remainder_of("K18")),
    ],
)
def test_a_sum_is_the_jobs_if_it_is_large_or_a_rank_dies_before_it(launch, tmp_path, size, kill):
    assert_same_with_kills(launch, tmp_path, lambda: calls_between_loops(size), [(1, kill)])


def test_a_replacement_gets_the_first_sums_and_the_latest_once_the_record_is_full(launch, tmp_path):
    def script():
        results._MOST_BYTES, (model, replica), sums = 20 << 10, linear(), []
        for epoch in range(1, 7):
            target = sums[0] + sums[-1] if sums else 0
            replica.run(epoch, lambda i: (point(f"body {i}"), loss(model, i, target).backward()))  # noqa: B023
            dist.all_reduce(total := torch.full([2 << 10], epoch + replica.index / 2))
            sums.append(total[0].item())
        return finish(replica, model), len(replica._attempts.policy.results.kept)

    kills = [(0, "body 3"), (1, "body 5")]
    outcome = assert_same_with_kills(launch, tmp_path, script, kills)
    assert not outcome.errors and outcome.results[0][1] == 3


@pytest.mark.parametrize("is_used", [True, False])
def test_a_gather_that_was_not_kept_ruins_no_weights(launch, tmp_path, is_used):
    def script():
        results._MOST_BYTES = results._SMALL_BYTES = results._LATEST_BYTES = 0
        model, replica = linear()
        replica.run(2, functools.partial(train, model))
        dist.all_gather(rows := list(torch.zeros(2, 8)), torch.ones(8))
        # The process that follows a refused one stands for a script that has been mended.
        target = rows[0] if is_used and not Path("errors").exists() else torch.ones(8)
        replica.run(5, lambda i: (point(f"body {i}"), loss(model, i, target).backward()))
        return finish(replica, model)

    errors = assert_same_with_kills(launch, tmp_path, script, [(1, "body 3")]).errors
    assert [it.split(".")[0] for it in errors] == ["ConfigError: the gradients are NaN"] * is_used


@pytest.mark.parametrize("by", ["a hook", "a global hook", "its step"])
def test_a_replacement_may_have_nan_gradients_that_its_optimizer_drops(launch, tmp_path, by):
    def script():
        results._MOST_BYTES = results._SMALL_BYTES = results._LATEST_BYTES = 0
        model, replica = linear()

        def body(i):
            point(f"body {i}")
            loss(model, i, torch.nan if i == 5 else 0).backward()

        def drop_nan(*_):
            for it in model.parameters():
                it.grad.nan_to_num_()

        step = (optimizer := replica._training.update.optimizers[0]).step
        if by == "a hook":
            optimizer.register_step_pre_hook(drop_nan)
        elif by == "a global hook":
            register_optimizer_step_pre_hook(drop_nan)
        else:
            optimizer.step = lambda: (drop_nan(), step())
        replica.run(2, body)
        # The process that follows a refused one stands for a script that has been mended.
        if not Path("errors").exists():
            dist.all_gather(list(torch.zeros(2, 8)), torch.ones(8))
        replica.run(5, body)
        replica.run(7, body)
        return finish(replica, model)

    assert not assert_same_with_kills(launch, tmp_path, script, [(1, "body 3")]).errors


def a_flag_chooses_the_calls(condition):
    (model, replica), has_stopped = linear(), False
    for i in replica.iterations(9):
        if condition(i):
            has_stopped = True
            replica.stop()
            break
        train(model, i)
    if has_stopped:
        dist.all_reduce(torch.tensor([100.0]))
    dist.all_reduce(target := torch.ones(1))
    replica.run(6, lambda i: (point(f"body {i}"), loss(model, i, target).backward()))
    return finish(replica, model), target.item()


@pytest.mark.parametrize(
    "condition",
    [
        lambda i: i == 3,
        pytest.param(
            lambda i: mean(torch.tensor(float(i + dist.get_rank()))) > 3,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="RU2's remainder"),
        ),
    ],
)
def test_a_replacement_sets_the_flag_of_a_break(launch, tmp_path, condition):
    script = functools.partial(a_flag_chooses_the_calls, condition)
    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "body 4")]).errors


def test_a_body_that_does_not_break_again_leaves_no_trace(launch, tmp_path):
    def script():
        (model, replica), seen = linear(), 0
        for i in replica.iterations(9):
            if (seen := seen + 1) > 3:
                break
            train(model, i)
            dist.all_reduce(torch.tensor([100.0]))
            replica.average_gradients()
            replica._attempts.comm.all_reduce(torch.ones(1).numpy())
            replica._attempts.comm.barrier_async().wait()
            model.eval()
        dist.all_reduce(target := torch.ones(1))
        found = target.item(), model.bias.grad, model.bias.tolist()
        replica.run(6, functools.partial(train, model))
        return finish(replica, model), found

    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "body 4")]).errors


def saves_a_last_file(gathers):
    torch.manual_seed(0)
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    model = fully_shard(torch.nn.Linear(8, 8), mesh=mesh)
    replica = Replica(model, torch.optim.SGD(model.parameters(), 0.1))
    for epoch in (1, 2):
        replica.run(2 * epoch, functools.partial(train, model))
        bias = model.bias.full_tensor() if gathers else model.bias.to_local()
        Path(f"{epoch} has {dist.get_rank()}").touch()
        until(lambda: len(list(Path().glob(f"{epoch} has *"))) == 4)  # noqa: B023
        point(f"before save {epoch}")
        if dist.get_rank() == 0:
            torch.save(bias.detach(), "last")
    return finish(replica, model), torch.load("last").tolist()


SHARDED = {"ranks": 4, "replica_size": 2}


def test_a_shard_makes_the_last_save_that_it_had_missed(launch, tmp_path):
    script, kills = lambda: saves_a_last_file(False), [(0, "before save 2")]
    assert not assert_same_with_kills(launch, tmp_path, script, kills, **SHARDED).errors


def test_a_shard_that_cannot_make_the_last_save_fails_with_the_remedy(launch, tmp_path):
    script, kills = lambda: saves_a_last_file(True), [(0, "before save 2")]
    outcome = run(launch, tmp_path / "job", script, kills=kills, restarts=1, **SHARDED)
    assert outcome.results[0] is None and None not in outcome.results[1:]
    assert "Save after wait_for_all()" in outcome.errors[0]


def test_a_rank_that_was_out_at_a_loops_end_makes_that_save(launch, tmp_path):
    def script():
        def body(i):
            train(model, i)
            if i == 4:
                Path("has gone on").touch()

        model, replica = linear()
        if dist.get_rank() == 0 and Path("killed 0 at body 3").exists():
            until(Path("has gone on").exists)
        for epoch in (1, 2):
            replica.run(2 * epoch, body)
            if replica.index == 0:
                torch.save(replica.iteration, "last")
        replica.run(6, body)
        replica.wait_for_all(HANG_SECONDS)
        return torch.load("last")

    outcome = run(launch, tmp_path / "job", script, 3, [(0, "body 3")], max_missing=1)
    assert outcome.results == [4] * 3


def test_a_replay_removes_no_later_file(launch, tmp_path):
    def save_and_remove_the_rest(model, name):
        save_directly(model, name)
        for old in set(Path().glob("epoch *")) - {name}:
            old.unlink()

    def script():
        finals._MOST_BYTES = 0
        model, replica = linear()
        for epoch in (1, 2, 3):
            replica.run(3 * epoch, functools.partial(train, model))
            if replica.index == 0 and epoch < 3:
                save_and_remove_the_rest(model, Path(f"epoch {epoch}"))
        return finish(replica, model), [
            torch.load(it)["bias"].tolist() for it in Path().glob("epoch *")
        ]

    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "body 8")]).errors


def rotates(replica, _):
    if dist.get_rank() == 0 and Path("last").exists():
        shutil.rmtree("earlier", ignore_errors=True)
        os.rename("last", "earlier")
    dist.barrier()
    replica.save_checkpoint("last")


def empties(replica, _):
    if dist.get_rank() == 0:
        shutil.rmtree("last", ignore_errors=True)
        os.makedirs("last")
    dist.barrier()
    replica.save_checkpoint("last")


def makes_room(replica, epoch):
    while dist.get_rank() == 0 and len(folders := sorted(Path().glob("epoch *"))) >= 2:
        shutil.rmtree(folders[0])
    dist.barrier()
    replica.save_checkpoint(f"epoch {epoch}")


@pytest.mark.parametrize("save", [rotates, empties, makes_room])
def test_a_replay_gets_past_what_counts_on_a_removal(launch, tmp_path, save):
    def script():
        model, replica = linear()
        for epoch in (1, 2, 3):
            replica.run(3 * epoch, functools.partial(train, model))
            if epoch < 3:
                save(replica, epoch)
        result = finish(replica, model)
        replica.load_checkpoint("epoch 2" if save is makes_room else "last")
        return result, replica.iteration

    assert not assert_same_with_kills(launch, tmp_path, script, [(0, "body 8")]).errors
