"""A replacement is at an earlier line of the script than the job, and has built its own tensors."""

import functools
import threading
from datetime import timedelta

import pytest
from harness import HANG_SECONDS, MEMORY, until
from ports import free_port

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.distributed.tensor import parallel  # noqa: E402
from torch_jobs import (  # noqa: E402
    PAIRS,
    batch,
    die,
    replace,
    start,
    started,
    started_warm,
    state_of,
    with_a_replacement,
)

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402
from driftsum.torch._backend.inside import ReplicaStore  # noqa: E402

PRETRAINED = 7.0


def assert_as_undisturbed(job, victim, script):
    """`script(victim)` has that rank die once."""
    disturbed = with_a_replacement(job, victim, lambda _: script(victim))
    assert disturbed == job.run(lambda _: script(None))


def linear(seed=0):
    torch.manual_seed(seed)
    return nn.Linear(8, 8)


def learn(model, iteration, target=0.0):
    (model(batch(iteration, MEMORY.comm.replica)) - target).square().mean().backward()


def test_a_replacement_has_its_part_of_a_teacher_that_no_heal_brings(launch):
    def script(victim):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "tp"))
        plan = {"0": parallel.ColwiseParallel(), "1": parallel.RowwiseParallel()}
        student, teacher = (
            parallel.parallelize_module(nn.Sequential(linear(it), linear(-it)), mesh["tp"], plan)
            for it in (1, 2)
        )
        replica = Replica(student, optim.SGD(student.parameters(), lr=0.1))
        for iteration in replica.iterations(4):
            if iteration == 1:
                die(victim)
            learn(student, iteration, teacher(batch(iteration, replica.index)).detach())
        return [it.to_local().tolist() for it in (*student.parameters(), *teacher.parameters())]

    assert_as_undisturbed(started(launch, PAIRS, replica_size=2), 3, script)


def test_a_pipeline_takes_a_replacement_for_one_stage(launch):
    def script(victim):
        from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "pp"))
        model = linear(shard := MEMORY.comm.shard)
        stage = PipelineStage(model, shard, 2, torch.device("cpu"), group=mesh.get_group("pp"))
        schedule = ScheduleGPipe(stage, 2, loss_fn=nn.functional.mse_loss)
        replica = Replica(model, optim.SGD(model.parameters(), lr=0.1))

        def body(iteration):
            if iteration == 2:
                die(victim)
            inputs = batch(iteration, replica.index)
            with replica.no_sync():
                schedule.step(target=inputs.sin()) if shard else schedule.step(inputs)

        replica.run(5, body)
        return state_of(model)

    assert_as_undisturbed(started(launch, PAIRS, replica_size=2), 3, script)


@pytest.mark.parametrize("kind", ["1F1B", "Interleaved1F1B", "InterleavedZeroBubble"])
def test_a_pipeline_goes_on_after_an_error_in_an_aborted_step(launch, kind):
    def script(victim):
        from torch.distributed import pipelining

        mesh = init_device_mesh("cpu", (2, 2, 1), mesh_dim_names=("replicate", "pp", "shard"))
        count, group = 2 if kind == "1F1B" else 4, mesh.get_group("pp")
        places = range(shard := MEMORY.comm.shard, count, 2)
        model = nn.ModuleList(fully_shard(linear(it), mesh=mesh["shard"]) for it in places)
        stages = [
            pipelining.PipelineStage(it, place, count, torch.device("cpu"), group=group)
            for it, place in zip(model, places, strict=True)
        ]
        schedule = getattr(pipelining, f"Schedule{kind}")(
            stages if count > 2 else stages[0], 2, loss_fn=nn.functional.mse_loss
        )
        replica, passes = Replica(model, optim.SGD(model.parameters(), lr=0.1)), []

        def watch(module, inputs, output):
            passes.append(None)
            if replica.iteration == 2 and len(passes) == 2:
                die(victim)
            if output.requires_grad:
                output.register_hook(check_gradient)

        def check_gradient(_):
            if replica.aborted:
                raise ValueError("a stand-in")

        def body(iteration):
            passes.clear()
            inputs = batch(iteration, replica.index)
            with replica.no_sync():
                schedule.step(target=inputs.sin()) if shard else schedule.step(inputs)

        model[-1].register_forward_hook(watch)
        replica.run(5, body)
        return [it.to_local().tolist() for it in model.parameters()]

    assert_as_undisturbed(started(launch, PAIRS, replica_size=2), 3, script)


def test_a_replacement_passes_the_replicas_that_the_job_has_finished(launch):
    def script(victim):
        model = linear()
        for phase in range(3):
            replica = Replica(model, optim.SGD(model.parameters(), 0.1 / (1 + phase), momentum=0.5))
            for iteration in replica.iterations(4):
                if (phase, iteration) == (2, 1):
                    die(victim)
                learn(model, iteration, target=phase)
            replica.wait_for_all(HANG_SECONDS)
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


def test_two_replica_objects_cannot_train_by_turns(launch):
    def script(_):
        models = linear(), linear()
        first, _ = [Replica(it, optim.SGD(it.parameters())) for it in models]
        with pytest.raises(driftsum.ConfigError, match="only the newest"):
            first.run(1, functools.partial(learn, models[0]))

    started(launch, [[0], [1]], max_missing=1).run(script)


def two_models_in_a_row(_):
    for phase in range(2):
        model = linear(phase)
        for iteration in Replica(model, optim.SGD(model.parameters())).iterations(3):
            if (phase, iteration) == (1, 1):
                die(1)
            learn(model, iteration)


def test_a_replacement_joins_the_training_of_a_second_model(launch):
    job = started(launch, [[0], [1]])
    job.start(two_models_in_a_row)
    replace(job, 1)
    job[1].run(two_models_in_a_row)


def test_a_replacement_trains_a_third_model_and_has_those_that_it_has_missed(launch):
    """All three share their first layer. The first one's last layer is sharded."""

    def evaluate(head):
        return head(batch(0, 0))

    def script(victim):
        shared, heads = linear(), []
        mesh = init_device_mesh("cpu", (2, 1), mesh_dim_names=("replicate", "shard"))
        for phase in range(3):
            heads.append(linear(1 + phase) if phase else fully_shard(linear(1), mesh=mesh))
            model = nn.Sequential(shared, heads[-1])
            for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.1)).iterations(3):
                if (phase, iteration) == (2, 1):
                    die(victim)
                learn(model, iteration)
        return state_of(model), [evaluate(it).tolist() for it in heads]

    job = started(launch, [[0], [1]])
    first, second = with_a_replacement(job, 1, lambda _: script(1))
    assert [first, second] == started(launch, [[0], [1]]).run(lambda _: script(None))


@pytest.mark.parametrize("killed_in", ["first", "second"])
def test_a_job_goes_back_to_a_checkpoint_between_two_loops(launch, tmp_path, killed_in):
    def script(victim):
        def body(loop, iteration):
            if (loop, iteration) == (killed_in, 3):
                die(victim)
            learn(model, iteration, target=float(loop == "second"))

        model = linear()
        replica = Replica(model, optim.SGD(model.parameters(), 0.1, momentum=0.5))
        replica.run(2, functools.partial(body, "start"))
        replica.save_checkpoint(tmp_path / str(victim))
        replica.run(6, functools.partial(body, "first"))
        replica.load_checkpoint(tmp_path / str(victim))
        replica.run(6, functools.partial(body, "second"))
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


def fine_tune(before_reading=lambda: None, reads=lambda: True, seed=0):
    """Only the first replica reads the pretrained weights."""
    model = linear(seed)
    if dist.get_rank() == 0:
        before_reading()
        if reads():
            nn.init.constant_(model.weight, PRETRAINED)
    replica = MEMORY.replica = Replica(model, optim.SGD(model.parameters(), lr=0))
    replica.run(2, functools.partial(learn, model))
    replica.wait_for_all(HANG_SECONDS)
    return model.weight.mean().item()


def until_the_job_lacks_the_first_replica(marker):
    def watch():
        until(lambda: hasattr(MEMORY, "replica") and MEMORY.replica.present == [1])
        marker.touch()

    threading.Thread(target=watch, daemon=True).start()


def test_the_job_waits_for_a_first_replica_that_is_slow_to_read_its_weights(launch, tmp_path):
    job, marker = started(launch, [[0], [1]], max_missing=1, patience=2), tmp_path / "is out"
    job[1].run(lambda _: until_the_job_lacks_the_first_replica(marker))
    assert job.run(lambda _: fine_tune(lambda: until(marker.exists))) == [PRETRAINED] * 2


@pytest.mark.parametrize("is_guarded", [False, True])
def test_a_first_replica_is_restarted_before_it_has_spread_its_weights(launch, is_guarded):
    def script(_):
        if not is_guarded:
            return fine_tune()
        # Each replica has its own random weights, and the replacement doesn't read the right ones.
        return fine_tune(reads=lambda: not MEMORY.comm.joined_late, seed=dist.get_rank())

    job = started(launch, [[0], [1]])
    job[1].start(script)
    job[0].kill()
    replace(job, 0)
    job[0].start(script)
    if not is_guarded:
        assert job.results() == [PRETRAINED] * 2
    else:
        for rank in job:
            rank.error(driftsum.StateLost, "initial weights")


def test_two_threads_may_be_the_first_to_use_a_replicas_store(launch):
    """NCCL's watchdog polls the store while the main thread sets its group up."""

    def script(comm):
        def without_a_lock(self, instance, owner=None):
            value = instance.__dict__[self.attrname] = self.func(instance)
            return value

        # As it is since Python 3.12.
        functools.cached_property.__get__ = without_a_lock
        store, arrivals = ReplicaStore(comm, address), []
        second_has_come, tie = threading.Event(), comm.restart_with_replica

        def on_connecting():
            arrivals.append(tie())
            if len(arrivals) > 1:
                second_has_come.set()
            # With one connection this only lets the other thread reach the lock.
            second_has_come.wait(1)

        comm.restart_with_replica = on_connecting
        threads = [threading.Thread(target=store.check, args=(["key"],), daemon=True) for _ in "12"]
        for thread in threads:
            thread.start()
        until(lambda: second_has_come.is_set() or not any(it.is_alive() for it in threads))
        return len(arrivals)

    address = f"127.0.0.1:{free_port()}"
    assert launch([[0]], replica_size=1).run(script) == [1]


def test_a_fake_group_is_not_taken_for_another_library(launch):
    """TorchTitan makes such groups. Another library would tie a replica's restarts together."""

    def script(_):
        import torch.testing._internal.distributed.fake_pg  # noqa: F401

        names = ("shard", "unused")
        init_device_mesh("cpu", (2, 1), mesh_dim_names=names, backend_override={"unused": "fake"})
        model = linear()
        return dist.get_backend(Replica(model, optim.SGD(model.parameters())).group)

    assert started(launch, [[0, 1]], replica_size=2).run(script) == ["driftsum"] * 2


def half_aborted(launch, marker, use, **settings):
    """In iteration 1, a MAX of the replicas' numbers completes for shard 0, and not for shard 1."""

    def script(_):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        soon = timedelta(seconds=5)
        inside = dist.new_subgroups(2, timeout=soon, backend="gloo")[0] if settings else None
        model, seen = linear(), []
        replica = Replica(model, optim.SGD(model.parameters()))

        def body(iteration):
            if (iteration, dist.get_rank()) == (1, 3):
                until(marker.exists)
                die(3)
            most = torch.tensor(1.0 + replica.index)
            dist.all_reduce(most, dist.ReduceOp.MAX, mesh.get_group("replicate"))
            seen.append(most.item())
            if (iteration, dist.get_rank()) == (1, 0):
                marker.touch()
            use(iteration, most.item(), inside)
            learn(model, iteration)

        replica.run(2, body)
        return seen

    job = launch(PAIRS, init=False, replica_size=2, max_missing=2, patience=HANG_SECONDS)
    for rank, place in enumerate(job):
        place.settings |= {name: values[rank // 2] for name, values in settings.items()}
    start(job, range(4))
    job.start(script)
    return job.results([0, 1])


def test_a_shard_whose_check_is_aborted_gets_its_own_value_and_not_zero(launch, tmp_path):
    assert half_aborted(launch, tmp_path / "summed", lambda *_: None) == [[2, 2, 1], [2, 1, 1]]


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="only one shard sees the abort")
def test_a_result_from_across_replicas_may_decide_a_call_in_another_library(launch, tmp_path):
    def branch(iteration, most, inside):
        if iteration and most == 2:
            dist.barrier(inside)

    stores = [f"127.0.0.1:{free_port()}" for _ in PAIRS]
    half_aborted(launch, tmp_path / "summed", branch, replica_store=stores)


def test_a_job_never_starts_from_another_replicas_initial_weights(launch, tmp_path):
    """The others' wait for the first replica runs out. They try again, and it comes at last."""
    marker = tmp_path / "has timed out"

    def script(_):
        model = linear()
        if dist.get_rank() == 0:
            until(marker.exists)
            nn.init.constant_(model.weight, PRETRAINED)
        replica = Replica(model, optim.SGD(model.parameters(), lr=0))
        while not replica.iteration:
            try:
                replica.run(1, functools.partial(learn, model))
            except driftsum.Timeout as error:
                if "waiting for the first replica" in str(error):
                    marker.touch()
        marker.touch()
        replica.wait_for_all(HANG_SECONDS)
        return model.weight.mean().item()

    job = started_warm(launch, [[0], [1]], max_missing=1, patience=2, timeout=15)
    assert job.run(script) == [PRETRAINED] * 2


@pytest.mark.parametrize("is_loaded_first", [False, True])
def test_a_replacement_never_trains_with_another_teacher_than_the_jobs(launch, is_loaded_first):
    """Only the first shard reads the teacher's weights, and `parallelize_module` spreads them."""

    def script(_):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "tp"))
        student, teacher = linear(), linear()
        if MEMORY.comm.shard == 0:
            nn.init.constant_(teacher.weight, PRETRAINED)
        parallel.parallelize_module(teacher, mesh["tp"], parallel.ColwiseParallel())

        def body(iteration):
            if iteration == 1:
                die(3)
            if is_loaded_first:
                teacher.weight.data.fill_(PRETRAINED)
            learn(student, iteration, teacher(batch(iteration, 0)).mean().detach())

        Replica(student, optim.SGD(student.parameters())).run(3, body)

    job = started(launch, PAIRS, replica_size=2)
    job.start(script)
    replace(job, 3)
    job[3].start(script)
    if is_loaded_first:
        job.results()
    else:
        job[3].error(driftsum.ConfigError, "another Linear.weight")


def test_a_seeded_replacement_that_skips_the_read_never_passes_for_the_first_replica(launch):
    def script(_):
        return fine_tune(reads=lambda: not MEMORY.comm.joined_late, seed=0)

    job = started(launch, [[0], [1]])
    job[1].start(script)
    job[0].kill()
    replace(job, 0)
    job[0].start(script)
    for rank in job:
        rank.error(driftsum.StateLost, "initial weights")
