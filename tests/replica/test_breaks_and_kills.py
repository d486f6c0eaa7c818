"""A kill in the iteration of a `break` neither ends the job, nor cuts its training short."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from launching import environment

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from harness import HANG_SECONDS, MEMORY, until  # noqa: E402
from scripts import assert_same_with_kills, finish, linear, loss, mean, point, run  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402

from driftsum.torch import Replica  # noqa: E402

LAYOUTS = {
    "two": {"ranks": 2},
    "three": {"ranks": 3},
    "sharded": {"ranks": 4, "replica_size": 2},
}


def network():
    torch.manual_seed(0)
    model = nn.Linear(8, 8)
    if MEMORY.comm.replica_size > 1:
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        fully_shard(model, mesh=mesh)
    return model, Replica(model, optim.SGD(model.parameters(), lr=0.1))


def breaks_and_evaluates():
    model, replica = network()
    for i in replica.iterations(9):
        point(f"before backward {i}")
        loss(model, i).backward()
        if i == 3:
            # Every rank has had its real gradients.
            (MEMORY.folder / f"has computed {dist.get_rank()}").touch()
            if not replica.aborted:
                until(lambda: len(list(MEMORY.folder.glob("has *"))) == dist.get_world_size())
            point("break")
            break
    point("after the loop")
    with torch.no_grad():
        mean(loss(model, 99))
    return finish(replica, model)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("where", ["before backward 3", "break", "after the loop"])
@pytest.mark.parametrize("victim", [0, 1])
def test_the_job_outlives_a_kill_at_a_break(launch, tmp_path, layout, where, victim):
    kills = [(victim, where)]
    assert_same_with_kills(launch, tmp_path, breaks_and_evaluates, kills, **LAYOUTS[layout])


def test_survivors_whose_results_were_real_need_no_restart(launch, tmp_path):
    kills = [(2, "break")]
    outcome = run(launch, tmp_path / "job", alone_to_the_end, 3, kills, 0, max_missing=1)
    assert outcome.results == [(3, 0.5), (3, 0.5), None] and not outcome.errors


def alone_to_the_end():
    replica = linear()[1]
    for i in replica.iterations(9):
        if i == 3:
            assert replica.present == [0, 1, 2]  # So the kill aborts the attempt.
            (MEMORY.folder / f"has come {replica.index}").touch()
            until(lambda: len(list(MEMORY.folder.glob("has *"))) == 3)
            point("break")
            break
    return replica.iteration, mean(torch.tensor(float(replica.index)))


def breaks_on_a_stand_in(test):
    """No real result passes the test."""
    model, replica = network()
    for i in replica.iterations(8):
        point(f"body {i}")
        (own := loss(model, i)).backward()
        if test == "a large mean":
            is_small = mean_of_many(own) < 1e-6
        elif test == "a direct call":
            is_small = not MEMORY.comm.all_gather(None, np.ones(1)).result.any()
        elif test == "the gradients":
            is_small = nn.utils.get_total_norm([it.grad for it in model.parameters()]) < 1e-6
        else:
            is_small = mean(own) < 1e-6
        if is_small:
            break
    return finish(replica, model)


def mean_of_many(value):
    dist.all_reduce(values := value.detach().repeat(100_000), dist.ReduceOp.AVG)
    return values[0]


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "test", ["the mean loss", "a large mean", "the gradients", "a direct call"]
)
def test_a_stand_in_never_ends_the_training(launch, tmp_path, layout, test):
    script, kills = lambda: breaks_on_a_stand_in(test), [(1, "body 3")]
    outcome = assert_same_with_kills(launch, tmp_path, script, kills, **LAYOUTS[layout])
    assert outcome.results[0][0] == 8


def test_nor_does_it_end_the_script_from_the_body_of_run(launch, tmp_path):
    def script():
        def body(i):
            point(f"body {i}")
            loss(model, i).backward()
            if not model.bias.grad.any():
                sys.exit()

        model, replica = linear()
        replica.run(6, body)
        return finish(replica, model)

    assert not assert_same_with_kills(launch, tmp_path, script, [(1, "body 3")]).errors


def test_survivors_pass_their_state_on_when_an_abort_raises_in_a_for_loop(launch, tmp_path):
    def script():
        model, replica = linear()
        for i in replica.iterations(6):
            point(f"body {i}")
            ThreadPoolExecutor().submit(MEMORY.comm.barrier).result()  # It gets no stand-in.
            loss(model, i).backward()
        return finish(replica, model)

    outcome = assert_same_with_kills(launch, tmp_path, script, [(1, "body 3")])
    assert [it.partition(":")[0] for it in outcome.errors] == ["Aborted"]


def test_the_librarys_own_calls_give_stand_ins_in_a_for_loop(launch, tmp_path):
    def script():
        (model, replica), comm = linear(), MEMORY.comm
        for i in replica.iterations(6):
            comm.barrier()
            point(f"body {i}")
            own, ragged = np.full(2, comm.rank + 1.0), np.ones(comm.rank + 1, np.complex64)
            report = comm.all_reduce(total := own.copy())
            comm.all_gather_async(rows := np.empty(4), own).wait()
            borrowed = [
                comm.all_reduce(own, borrow=True).result,
                comm.all_gather(None, own).result,
                comm.all_gather(None, ragged, [1, 2]).result,
                comm.reduce_scatter(None, own).result,
                comm.all_to_all(None, own).result,
            ]
            assert list(map(len, borrowed)) == [2, 4, 3, 1, 2]
            comm.send(own, 0) if comm.rank else comm.recv(own, 1)
            loss(model, i, total[0] / len(report.members) + rows.sum() + own[0]).backward()
        return finish(replica, model)

    assert not assert_same_with_kills(launch, tmp_path, script, [(1, "body 3")]).errors


def test_one_ranks_break_is_not_the_jobs(launch, tmp_path):
    def script():
        model, replica = linear()
        for i in replica.iterations(6):
            if (i, replica.index) == (3, 0) and not MEMORY.comm.joined_late:
                break
            loss(model, i).backward()
        return finish(replica, model)

    outcome = run(launch, tmp_path / "job", script)
    assert outcome.results == [outcome.results[0]] * 2 and outcome.results[0][0] == 6
    assert len(outcome.errors) == 1 and "others have stayed" in outcome.errors[0]


def test_a_survivors_own_exception_at_a_kill_does_not_pass_for_a_break(launch, tmp_path):
    def script():
        model, replica = linear()
        for i in replica.iterations(6):
            if i == 3:
                if replica.index == 1:
                    until((MEMORY.folder / "has come").exists)
                    point("body")
                (MEMORY.folder / "has come").touch()
                raise MemoryError
        return finish(replica, model)

    outcome = run(launch, tmp_path / "job", script, 2, [(1, "body")], 1)
    assert outcome.results == [None] * 2
    # The replacement has run the body itself, and no process has gone on from the loop.
    assert set(outcome.errors) == {"MemoryError: "}


@pytest.mark.parametrize("ranks", [2, 3])
def test_the_job_trains_on_if_that_exception_has_passed(launch, tmp_path, ranks):
    def script():
        model, replica = linear()
        for i in replica.iterations(6):
            if i == 3 and MEMORY.kills and not MEMORY.comm.joined_late:
                (MEMORY.folder / f"has come {replica.index}").touch()
                until(lambda: len(list(MEMORY.folder.glob("has *"))) == ranks)
                point("body")
                raise MemoryError
            loss(model, i).backward()
        assert replica.iteration == 6
        return finish(replica, model)

    outcome = assert_same_with_kills(launch, tmp_path, script, [(0, "body")], ranks=ranks)
    assert outcome.errors == ["MemoryError: "] * (ranks - 1)


def test_without_restarts_a_break_in_doubt_may_save_but_not_train_on(launch, tmp_path):
    def script():
        model, replica = linear()
        for i in replica.iterations(6):
            (own := loss(model, i)).backward()
            point(f"body {i}")
            mean(own)
            if i == 3:
                break
        replica.wait_for_all(0)
        replica.save_checkpoint("saved")
        replica.run(9, lambda i: loss(model, i).backward())

    options = {"restarts": 0, "max_missing": 1, "replacements": False}
    outcome = run(launch, tmp_path / "job", script, 3, [(2, "body 3")], **options)
    assert (tmp_path / "job" / "saved" / ".metadata").exists()
    assert outcome.results == [None] * 3 and all("had aborted" in it for it in outcome.errors)


ENDS_AT_ONCE = """
import os, sys, torch, driftsum.torch
comm = driftsum.torch.init_process_group(replica_size=1, max_missing=1)
model = torch.nn.Linear(1, 1)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters()))
steps = [replica.iterations(8)]
for i in steps[0] if sys.argv[1] == "kept" else steps.pop():
    torch.distributed.barrier()  # Or the attempt would go on without rank 1.
    if (i, comm.rank) == (3, 1):
        os.kill(os.getpid(), 9)
    model(torch.ones(1)).sum().backward()
    if model.bias.grad.abs() < 1e-6:
        break
"""


@pytest.mark.parametrize("iterator", ["kept", "dropped"])
def test_a_script_that_makes_no_call_after_such_a_break_still_fails(iterator):
    command = ["driftsum", "run", "-n2", "--", "python", "-c", ENDS_AT_ONCE, iterator]
    options = {"capture_output": True, "text": True, "timeout": HANG_SECONDS}
    done = subprocess.run(command, env=environment(), **options)
    assert done.returncode and "a fault had aborted" in done.stdout + done.stderr, done
