"""Every rank leaves a `Replica`'s loop with `break`, and then makes a collective call."""

import contextlib
import time

import pytest
from harness import HANG_SECONDS, MEMORY, until
from ports import free_port

import driftsum

torch = pytest.importorskip("torch")

from asking import status  # noqa: E402
from torch_jobs import die, replace, start, started, started_warm  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


@pytest.mark.parametrize("waits_first", [False, True])
def test_a_collective_works_after_all_ranks_have_left_a_loop_by_break(launch, waits_first):
    def stop_early(_):
        model = torch.nn.Linear(1, 1)
        MEMORY.replica = Replica(model, torch.optim.SGD(model.parameters()))
        for i in MEMORY.replica.iterations(9):
            if i == 2:
                break
            model(torch.ones(1)).sum().backward()
        if waits_first:
            MEMORY.replica.wait_for_all(60)
        loss = torch.tensor(float(torch.distributed.get_rank()))
        torch.distributed.all_reduce(loss, torch.distributed.ReduceOp.AVG)
        assert loss == 0.5

    started(launch, [[0, 1]]).run(stop_early)


def average_of_ranks():
    value = torch.tensor(float(torch.distributed.get_rank()))
    torch.distributed.all_reduce(value, torch.distributed.ReduceOp.AVG)
    return value.item()


@pytest.mark.parametrize("goes_on_to", ["a loop", "the wait"])
def test_one_replica_alone_may_make_a_collective_after_a_break(launch, goes_on_to):
    def stop_early(_):
        model, ranks = torch.nn.Linear(1, 1), torch.ones(1)
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        for i in replica.iterations(9):
            if i == 2:
                break
            model(torch.ones(1)).sum().backward()
        if replica.index == 0:
            torch.distributed.all_reduce(ranks, group=replica.group)
        if goes_on_to == "a loop":
            replica.run(4, lambda _: model(torch.ones(1)).sum().backward())
        return ranks.item(), replica.wait_for_all(60), replica.iteration

    end = 4 if goes_on_to == "a loop" else 2
    results = started(launch, [[0, 1], [2, 3]], replica_size=2).run(stop_early)
    assert results == [(2, [], end)] * 2 + [(1, [], end)] * 2


def test_a_sharded_model_is_evaluated_after_a_break(launch):
    def stop_early(_):
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard

        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        torch.manual_seed(0)
        model = fully_shard(torch.nn.Linear(2, 2), mesh=mesh)
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        for i in replica.iterations(9):
            if i == 2:
                break
            model(torch.ones(2)).sum().backward()
        with torch.no_grad():
            first = model(torch.ones(2)).tolist()
        replica.wait_for_all(60)
        return first, model(torch.ones(2)).tolist()

    results = started(launch, [[0, 1], [2, 3]], replica_size=2).run(stop_early)
    assert results == [(results[0][1],) * 2] * 4


def test_a_collective_works_after_an_error_has_ended_the_loop_on_all_ranks(launch):
    def stop_early(_):
        model = torch.nn.Linear(1, 1)
        with pytest.raises(ZeroDivisionError):
            for i in Replica(model, torch.optim.SGD(model.parameters())).iterations(9):
                (model(torch.ones(1)) * (1 / (2 - i))).sum().backward()
        return average_of_ranks()

    assert started(launch, [[0, 1]]).run(stop_early) == [0.5] * 2


def test_a_rank_that_is_dropped_after_a_break_finds_the_job_in_the_same_loop(launch, tmp_path):
    def script(_):
        model = torch.nn.Linear(1, 1)
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        has_stopped = False
        while replica.iteration < 6:
            for i in replica.iterations(6):
                if i == 2 and not has_stopped:
                    break
                if i == 3 and not (tmp_path / "again").exists():
                    (tmp_path / "again").touch()
                    time.sleep(1)
                model(torch.ones(1)).sum().backward()
            if not has_stopped:
                has_stopped = True
                if replica.index == 2:
                    until((tmp_path / "again").exists)
                # A rank that has been dropped is told so, as between any two loops.
                with contextlib.suppress(driftsum.Incomplete):
                    average_of_ranks()
        return replica.wait_for_all(60), replica.iteration

    job = started_warm(launch, [[0], [1], [2]], max_missing=1, patience=5)
    assert job.run(script) == [([], 6)] * 3


@pytest.mark.parametrize(("parts", "waits_first"), [(2, False), (2, True), (1, True)])
def test_a_sharded_model_that_is_evaluated_after_a_break_heals_a_replacement(
    launch, parts, waits_first
):
    """Both layers have one size, so a gather of one would pass for that of the other."""

    def script(_):
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard

        torch.manual_seed(0)
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
        for part in (model[0], model)[-parts:]:
            fully_shard(part, mesh=mesh)
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        for i in replica.iterations(9):
            loss = model(torch.ones(2)).sum()
            if i == 3:
                break
            loss.backward()
        die(3)
        if replica.index == 0:
            if waits_first:
                torch.distributed.barrier(replica.group)
            with torch.no_grad():
                assert model(torch.ones(2)).sum() == loss
        return replica.wait_for_all(60)

    job = started(launch, [[0, 1], [2, 3]], replica_size=2)
    job.start(script)
    replace(job, 3)
    job[3].start(script)
    # Rank 1 is the donor. If it gathers more than rank 0, it is rank 0 that gets a wrong layer.
    assert job.results([0, 1, 2, 3] if waits_first else [1, 0, 2, 3]) == [[]] * 4


def test_a_replacement_whose_donor_is_just_after_a_break_stays_in_the_next_loop(launch, tmp_path):
    """Once a checkpoint has taken the job back, a replacement passes all loops but the job's."""

    def script(_):
        def learn(_):
            model(torch.ones(1)).sum().backward()

        model = torch.nn.Linear(1, 1)
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        replica.run(1, learn)
        replica.save_checkpoint(tmp_path)
        replica.load_checkpoint(tmp_path)
        for i in replica.iterations(9):
            if i == 2:
                break
            learn(i)
        die(3)
        if replica.index == 0:
            torch.distributed.all_reduce(torch.ones(1), group=replica.group)
        replica.run(4, learn)
        return replica.iteration

    job = started(launch, [[0, 1], [2, 3]], replica_size=2)
    job.start(script)
    replace(job, 3)
    assert job[3].run(script) == 4


def test_a_replacement_that_has_missed_a_break_adds_to_no_sum_that_its_flag_has_chosen(launch):
    def script(_):
        model, has_stopped = torch.nn.Linear(1, 1), False
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        for _ in replica.iterations(9):
            has_stopped = True
            break
        die(1)
        early, late = torch.tensor([100.0]), torch.tensor([1.0])
        torch.distributed.all_reduce(early if has_stopped else late)
        replica.wait_for_all(60)
        return early.item(), late.item()

    job = started(launch, [[0], [1]])
    job.start(script)
    replace(job, 1)
    assert [job[1].run(script), job[0].result()] == [(100, 1)] * 2


def test_a_donor_may_heal_after_a_break_in_a_pass_of_a_registered_method(launch):
    def script(_):
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard, register_fsdp_forward_method

        class Model(torch.nn.Sequential):
            def generate(self, inputs):
                return self[1](self[0](inputs))

        torch.manual_seed(0)
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        model = Model(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
        for part in model[0], model:
            fully_shard(part, mesh=mesh)
        register_fsdp_forward_method(model, "generate")
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        for _ in replica.iterations(9):
            loss = model(torch.ones(2)).sum()
            if replica.iteration == 3:
                break
            loss.backward()
        die(3)
        if replica.index == 0:
            with torch.no_grad():
                assert model.generate(torch.ones(2)).sum() == loss
        return replica.wait_for_all(60)

    job = started(launch, [[0, 1], [2, 3]], replica_size=2)
    job.start(script)
    replace(job, 3)
    job[3].start(script)
    # Rank 1 is the donor.
    assert job.results([1, 0, 2, 3]) == [[]] * 4


def left_after_a_forward_pass(group):
    """Gives a model whose root is still gathered, a teacher that is so in full, and the loss."""
    from torch.distributed.device_mesh import DeviceMesh
    from torch.distributed.fsdp import fully_shard

    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
    teacher = torch.nn.Linear(2, 2).requires_grad_(False)
    for part in model[0], model, teacher:
        fully_shard(part, mesh=DeviceMesh.from_group(group, "cpu"))
    MEMORY.replica = Replica(model, torch.optim.SGD(model.parameters()))
    for i in MEMORY.replica.iterations(9):
        loss = model(teacher(torch.ones(2))).sum()
        if i == 2:
            break
        loss.backward()
    return model, teacher, loss


@pytest.mark.parametrize("alone", ["the model", "the teacher"])
def test_with_gloo_inside_one_rank_may_run_what_is_gathered_after_a_break(launch, alone):
    def script(_):
        group = torch.distributed.new_subgroups(2, backend="gloo")[0]
        model, teacher, loss = left_after_a_forward_pass(group)
        with torch.no_grad():
            inputs = teacher(torch.ones(2))
            if alone == "the model":
                model.unshard()
                model[0].unshard()
            else:
                assert model(inputs).sum() == loss
            if torch.distributed.get_rank() == 0:
                # A gather would wait for rank 1 for ever.
                model.set_custom_all_gather(None)
                teacher.set_custom_all_gather(None)
                assert teacher(torch.ones(2)).equal(inputs)
                assert alone != "the model" or model(inputs).sum() == loss

    job = launch([[0, 1]], init=False, replica_size=2, patience=HANG_SECONDS)
    store = f"127.0.0.1:{free_port()}"
    for place in job:
        place.settings |= {"replica_store": store}
    start(job, range(2))
    job.run(script)


def test_a_model_that_is_gathered_by_hand_after_a_break_is_whole(launch):
    def script(_):
        model, *_ = left_after_a_forward_pass(torch.distributed.new_subgroups(2)[0])
        model.unshard()
        model[0].unshard()
        return [type(it).__name__ for it in model.parameters()]

    assert started(launch, [[0, 1]], replica_size=2).run(script) == [["Parameter"] * 4] * 2


def test_a_rank_that_is_late_reaches_the_break_that_the_others_have_taken(launch):
    def train(_):
        model = torch.nn.Linear(1, 1)
        MEMORY.replica = Replica(model, torch.optim.SGD(model.parameters()))
        MEMORY.replica.run(2, lambda _: model(torch.ones(1)).sum().backward())

    def stop(_):
        for _ in MEMORY.replica.iterations(9):
            break

    def can_do_no_more():
        now = status(job)
        awaited = [step["waiting_for"] for step in now["steps"]]
        return now["epoch"] > epoch or {"kind": "calls", "ranks": [1]} in awaited

    job = started(launch, [[0, 1]])
    job.run(train)
    epoch = status(job)["epoch"]
    job[0].start(stop)
    until(can_do_no_more)
    job[1].run(stop)
    job[0].result()
