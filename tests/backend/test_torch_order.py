"""Under PyTorch's backend a sum is of the calls that belong together, or it raises."""

import contextlib
import gc
import inspect
import os
import pickle
import threading
import time
from datetime import timedelta
from unittest import mock

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_torch_callbacks import chained  # noqa: E402
from test_torch_faults import start  # noqa: E402
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook  # noqa: E402

import driftsum  # noqa: E402
import driftsum.torch  # noqa: E402
from driftsum.torch._backend import collectives as _collectives  # noqa: E402
from driftsum.torch._backend import staging as _staging  # noqa: E402
from driftsum.torch._backend.group import ProcessGroup  # noqa: E402
from driftsum.torch._backend.registration import group_or_default  # noqa: E402


@pytest.fixture
def job(launch):
    start(job := launch([[0], [1]], init=False), range(2), "cpu")
    return job


@contextlib.contextmanager
def impatient():
    dist.group.WORLD.set_timeout(timedelta(seconds=0.2))
    yield
    dist.group.WORLD.set_timeout(timedelta(seconds=HANG_SECONDS / 2))


@contextlib.contextmanager
def held_up(name, numel):
    """Inside, the backend's helper of that name stands still for a tensor of that size.

    It goes on after a second, which is time for whatever doesn't wait for it to overtake.
    """
    original = getattr(_collectives, name)

    def slowly(first, *rest):
        if (first if torch.is_tensor(first) else first[0]).numel() == numel:
            time.sleep(1)
        return original(first, *rest)

    with mock.patch.object(_collectives, name, slowly):
        yield


def transposed(value):
    """The library never sees such a tensor's own memory."""
    return torch.full((3, 4), float(value)).t()


def values(*tensors):
    return [it.unique().tolist() for it in tensors]


def sum_of(value):
    dist.all_reduce(tensor := transposed(value))
    return tensor.unique().item()


def bad_scatter():
    """It fails before any call, and its `Work` has the error."""
    return dist.scatter(torch.ones(2), [torch.ones(3)] * 2, dist.get_rank(), async_op=True)


def test_no_call_follows_an_operation_that_failed_before_making_its_own(job):
    def fail(_):
        first, later = bad_scatter(), dist.all_reduce(transposed(100), async_op=True)
        with pytest.raises(ValueError, match="a part for each rank"):
            first.wait()
        for call in (later.wait, lambda: sum_of(100), MEMORY.comm.barrier):
            with pytest.raises(driftsum.ConfigError, match="may no longer match"):
                call()
        assert MEMORY.comm.step == 0
        MEMORY.comm.rejoin()
        # A caller that knows at once can make the call again.
        with pytest.raises(ValueError, match="a part for each rank"):
            bad_scatter().wait()
        return sum_of(1)

    job[1].start(lambda _: sum_of(10))
    assert job[0].run(fail) == job[1].result() == 11


def test_no_message_follows_a_dropped_one_that_failed(job):
    def fail(_):
        mixed = [torch.ones(2), torch.ones(2).int()]
        group_or_default(None).send(mixed, 1, 0).get_future_result().wait()
        time.sleep(0.5)  # Time to forget the failure.
        gc.collect()
        with pytest.raises(driftsum.ConfigError, match="may no longer match"), impatient():
            dist.send(torch.ones(2), 1)

    job[0].run(fail)


def test_an_operation_that_fails_unseen_aborts_its_attempt_and_the_next_works(launch):
    def train(_):
        model, totals = torch.nn.Linear(2, 2), []
        replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters()))
        for iteration in replica.iterations(2):
            model(torch.ones(2)).sum().backward()
            totals.append((iteration, sum_of(1)))
            if len(totals) == 2:
                bad_scatter()
        return [iteration for iteration, _ in totals], totals[-1][1]

    start(job := launch([[0], [1]], init=False, replica_size=1), range(2), "cpu")
    assert job.run(train) == [([0, 1, 1], 2)] * 2


def test_a_caught_failure_aborts_its_attempt_unless_the_operation_is_unsupported(launch):
    def unsupported():
        return dist.all_reduce(torch.ones(2).bool(), dist.ReduceOp.AVG, async_op=True)

    def train(_):
        model, seen = torch.nn.Linear(2, 2), []
        replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters()))
        for iteration in replica.iterations(3):
            model(torch.ones(2)).sum().backward()
            with pytest.raises(NotImplementedError):
                unsupported().wait()
            if iteration not in seen and iteration == 1:
                no_room = mock.patch.object(_collectives, "_pack", side_effect=MemoryError)
                with no_room, pytest.raises(MemoryError):
                    sum_of(1)
            if iteration not in seen and iteration == 2:
                unsupported()  # Nobody hears of this one.
            seen.append(iteration)
        return seen

    start(job := launch([[0], [1]], init=False, replica_size=1), range(2), "cpu")
    assert job.run(train) == [[0, 1, 1, 2, 2]] * 2


@pytest.mark.parametrize("through", ["handle", "work"])
def test_a_timed_out_operation_can_be_waited_for_again_and_later_ones_follow(job, through):
    def time_out(_):
        MEMORY.tensors = tensors = [transposed(1), transposed(2)]
        with impatient():
            MEMORY.works = [dist.all_reduce(it, async_op=True) for it in tensors]
            with pytest.raises(driftsum.Timeout) as first:
                MEMORY.works[0].wait()
            with pytest.raises(driftsum.Timeout) as second:
                first.value.handle.wait(0.1)
        MEMORY.handle = second.value.handle
        assert not MEMORY.handle.done() and values(tensors[0]) == [[1]]
        tensors[0].fill_(-1)

    def go_on(_):
        until(MEMORY.handle._task.is_done)
        assert values(MEMORY.tensors[0]) == [[-1]]
        if through == "handle":
            assert MEMORY.handle.done() and values(MEMORY.tensors[0]) == [[11]]
            assert MEMORY.handle.wait().step == MEMORY.handle.step == 0
            assert values(MEMORY.tensors[0]) == [[11]]
        assert all(work.wait() for work in MEMORY.works)
        return values(*MEMORY.tensors)

    job[0].run(time_out)
    assert job[1].run(lambda _: [sum_of(10), sum_of(100)]) == [11, 102]
    assert job[0].run(go_on) == [[11], [102]]


@pytest.mark.parametrize("how", ["wait", "result", "done"])
def test_a_late_callback_leaves_the_tensor_to_a_program_that_has_it_back(job, how):
    def time_out(_):
        may_run, has_run = MEMORY.events = threading.Event(), threading.Event()

        def callback(_):
            may_run.wait(HANG_SECONDS)
            with contextlib.suppress(driftsum.Timeout):
                getattr(MEMORY.handle if how == "done" else work, how)()
            has_run.set()

        MEMORY.tensor = torch.ones(4)
        with impatient():
            work = MEMORY.work = dist.all_reduce(MEMORY.tensor, async_op=True)
            work.get_future().then(callback)
            with pytest.raises(driftsum.Timeout) as caught:
                work.wait()
        MEMORY.handle = caught.value.handle
        MEMORY.tensor.fill_(7)

    def finish(_):
        MEMORY.comm.group([0, 1]).barrier()
        MEMORY.events[0].set()
        assert MEMORY.events[1].wait(HANG_SECONDS)
        before = values(MEMORY.tensor)
        MEMORY.work.wait()
        return before + values(MEMORY.tensor)

    job[0].run(time_out)
    job[1].start(lambda _: (dist.all_reduce(torch.ones(4)), MEMORY.comm.group([0, 1]).barrier()))
    assert job[0].run(finish) == [[7], [2]]
    job[1].result()


@pytest.mark.parametrize("then", ["wait", "is_completed", "future", "a later one"])
def test_a_retry_with_a_copy_is_refused_after_a_short_wait(job, then):
    def time_out(_):
        MEMORY.works = [dist.all_reduce(torch.ones(4), async_op=True) for _ in range(2)]
        with pytest.raises(driftsum.Timeout):
            MEMORY.works[0].wait(timedelta(milliseconds=10))

    def retry(_):
        # The first may have ended since, which the program doesn't know.
        for is_async in True, False:
            with pytest.raises(driftsum.ConfigError, match="has used no step"):
                dist.all_reduce(torch.ones(4), async_op=is_async)

    def go_on(_):
        first, later = MEMORY.works
        if then == "is_completed":
            until(first.is_completed)
        else:
            (
                later
                if then == "a later one"
                else first.get_future()
                if then == "future"
                else first
            ).wait()
        return sum_of(10)

    job[0].run(time_out)
    job[0].run(retry)
    job[1].run(lambda _: [dist.all_reduce(torch.ones(4)) for _ in range(2)])
    job[0].run(retry)
    job[1].start(lambda _: sum_of(10))
    assert job[0].run(go_on) == job[1].result() == 20


def test_only_what_may_be_a_retry_is_refused_after_a_short_wait(job):
    def time_out(_):
        # The first bucket ends, but the program never asks for it.
        dist.all_reduce(torch.ones(5), async_op=True).wait()
        MEMORY.works = [dist.all_reduce(torch.ones(it), async_op=True) for it in (3, 4)]
        with pytest.raises(driftsum.Timeout):
            MEMORY.works[1].wait(timedelta(milliseconds=100))

    def go_on(_):
        for _ in range(2):
            for size in 3, 4:
                with pytest.raises(driftsum.ConfigError, match="has used no step"):
                    dist.all_reduce(torch.ones(size))
            dist.all_reduce(loss := torch.ones(5))
        MEMORY.works[1].wait()
        dist.all_reduce(bucket := torch.ones(3))
        return values(loss, bucket)

    def sum_ones(*sizes):
        return lambda _: [dist.all_reduce(torch.ones(it)) for it in sizes]

    job[1].start(sum_ones(5, 3))
    job[0].run(time_out)
    job[1].result()
    job[1].start(sum_ones(4, 5, 5, 3))
    assert job[0].run(go_on) == [[2], [2]]
    job[1].result()


def test_a_body_may_start_an_operation_after_a_short_wait(launch):
    def attempt(_):
        tensors = [torch.ones(4), torch.ones(4)]
        with MEMORY.comm.iteration(lambda: None) as it:
            side = MEMORY.comm.group([0, 1])
            if dist.get_rank():
                side.barrier()
            first = dist.all_reduce(tensors[0], async_op=True)
            if not dist.get_rank():
                with pytest.raises(driftsum.Timeout):
                    first.wait(timedelta(milliseconds=10))
                side.barrier()
            dist.all_reduce(tensors[1])
        return it.committed, values(*tensors)

    start(job := launch([[0], [1]], init=False, replica_size=1), range(2), "cpu")
    assert job.run(attempt) == [(True, [[2], [2]])] * 2


def test_a_timeout_that_nobody_heard_of_loses_no_result(job):
    def time_out(_):
        with impatient():
            work = dist.all_reduce(first := transposed(1), async_op=True)
            work.get_future_result().wait()
        MEMORY.first = first

    job[0].run(time_out)
    job[1].start(lambda _: [sum_of(10), sum_of(100)])
    assert job[0].run(lambda _: (sum_of(2), values(MEMORY.first))) == (102, [[11]])


def test_an_operation_that_times_out_between_its_calls_holds_later_ones_back(job):
    def sparse(value):
        return torch.full((3,), float(value)).to_sparse()

    def time_out(_):
        MEMORY.tensor = sparse(1)
        with impatient():
            with pytest.raises(driftsum.Timeout) as caught:
                dist.all_reduce(MEMORY.tensor)
            with pytest.raises(driftsum.Timeout, match="this one was not made"):
                sum_of(2)
        MEMORY.handle = caught.value.handle

    def go_on(_):
        MEMORY.handle.wait()
        return MEMORY.tensor.to_dense().tolist(), sum_of(2)

    job[0].run(time_out)
    job[1].start(lambda _: (dist.all_reduce(sparse(10)), sum_of(100))[1])
    assert job[0].run(go_on) == ([11] * 3, 102) and job[1].result() == 102


def test_an_operation_that_was_queued_behind_such_a_one_is_never_left_out_in_silence(job):
    def sparse(value):
        return torch.full((3,), float(value)).to_sparse()

    def time_out(_):
        with impatient():
            MEMORY.first = dist.all_reduce(sparse(1), async_op=True)
            with pytest.raises(driftsum.Timeout):
                dist.all_reduce(torch.tensor([2.0]), async_op=True).wait()
            with pytest.raises(driftsum.Timeout):
                MEMORY.first.wait()

    def go_on(_):
        MEMORY.first.wait()
        with pytest.raises(driftsum.Error, match="may no longer match"):
            return sum_of(3)

    job[0].run(time_out)
    job[1].start(lambda _: (dist.all_reduce(sparse(10)), sum_of(200), sum_of(300)))
    job[0].run(go_on)


@pytest.mark.parametrize("way", ["future", "communicator"])
def test_no_call_is_left_out_in_silence_behind_a_pause_that_no_wait_has_told_of(job, way):
    def sparse(value):
        return torch.full((3,), float(value)).to_sparse()

    def time_out(_):
        with impatient():
            MEMORY.first = dist.all_reduce(sparse(1), async_op=True)
            if way == "future":
                until(MEMORY.first.get_future().done)
            with pytest.raises(driftsum.Timeout):
                sum_of(2) if way == "future" else MEMORY.comm.all_reduce(np.ones(12, np.float32))

    def go_on(_):
        MEMORY.first.wait()
        with pytest.raises(driftsum.Error, match="may no longer match"):
            sum_of(3)

    job[0].run(time_out)
    job[1].start(lambda _: (dist.all_reduce(sparse(10)), sum_of(200), sum_of(300)))
    job[0].run(go_on)


def test_a_coalesced_operation_writes_nothing_between_its_timeout_and_the_next_wait(job):
    def gather(_):
        dist.all_gather_into_tensor(torch.empty(2), torch.tensor([10.0]))

    def time_out(_):
        MEMORY.outputs = [torch.zeros(2) for _ in range(3)]
        with impatient(), pytest.raises(driftsum.Timeout) as caught, dist._coalescing_manager():
            for output in MEMORY.outputs:
                dist.all_gather_into_tensor(output, torch.tensor([1.0]))
        MEMORY.handle = caught.value.handle

    def time_out_half_done(_):
        with pytest.raises(driftsum.Timeout):
            MEMORY.handle.wait(1)
        for output in MEMORY.outputs:
            output.fill_(-1)

    def go_on(_):
        with pytest.raises(driftsum.ConfigError, match="was not made"):
            MEMORY.comm.barrier_async()
        MEMORY.comm.group([0, 1]).barrier()
        assert values(*MEMORY.outputs) == [[-1]] * 3
        MEMORY.handle.wait()
        return values(*MEMORY.outputs)

    job[0].run(time_out)
    job[1].run(gather)
    job[0].run(time_out_half_done)
    job[1].start(lambda _: [gather(_), gather(_), MEMORY.comm.group([0, 1]).barrier()])
    assert job[0].run(go_on) == [[1, 10]] * 3


@pytest.mark.parametrize("name", ["all_gather_into_tensor", "reduce_scatter_tensor"])
def test_a_coalesced_operation_that_fails_half_done_leaves_its_outputs_as_they_were(job, name):
    def run(_):
        # The second call's sizes differ between the ranks.
        sizes = [(2 * each, each) for each in (1, 1 + dist.get_rank())]
        sizes = sizes if "gather" in name else [it[::-1] for it in sizes]
        outputs = [torch.zeros(size) for size, _ in sizes]
        with pytest.raises(driftsum.Mismatch), dist._coalescing_manager():
            for output, (_, size) in zip(outputs, sizes, strict=True):
                getattr(dist, name)(output, torch.ones(size))
        return values(*outputs)

    assert job.run(run) == [[[0], [0]]] * 2


def test_an_output_that_is_freed_after_a_timeout_is_never_written(job):
    def time_out(_):
        with impatient(), pytest.raises(driftsum.Timeout) as caught:
            dist.all_reduce(tensor := torch.ones(1000))
        tensor.untyped_storage().resize_(0)
        with pytest.raises(driftsum.ConfigError, match="resized"):
            caught.value.handle.wait(1)

    job[0].run(time_out)


def test_an_operation_that_is_given_up_as_it_times_out_does_not_stay_bound(job):
    def run(_):
        is_timing_out, is_given_up = threading.Event(), threading.Event()

        def hold_the_timeout_up(_):
            is_timing_out.set()
            assert is_given_up.wait(HANG_SECONDS)

        with impatient():
            work = group_or_default(None).allreduce(torch.ones(1))
            future = work.get_future()
            work._task.observe(hold_the_timeout_up)
            assert is_timing_out.wait(HANG_SECONDS)
            work._task.give_up()
            is_given_up.set()
            with pytest.raises(RuntimeError, match="given up"):
                future.wait()
            with pytest.raises(driftsum.Closed, match="given up"):
                work.wait()

    job[0].run(run)


def test_a_receive_may_be_posted_long_before_its_message(job):
    def post(_):
        with impatient():
            MEMORY.work = dist.irecv(tensor := transposed(0), 1)
            time.sleep(1)
        MEMORY.tensor = tensor

    def waits_in_vain(_):
        with impatient(), pytest.raises(driftsum.Timeout):
            dist.recv(torch.zeros(1), 1, tag=1)

    job[0].run(post)
    job[1].run(lambda _: dist.send(transposed(7), 0))
    assert job[0].run(lambda _: MEMORY.work.wait() and values(MEMORY.tensor)) == [[7]]
    job[0].run(waits_in_vain)


def test_the_communicators_own_calls_keep_their_place(job):
    def run(_):
        loss, tokens = torch.ones(7), np.full(7, 100, np.float32)
        with held_up("_pack", 7 if dist.get_rank() == 0 else -1):
            work = dist.all_reduce(loss, async_op=True)
            time.sleep(0.3 * dist.get_rank())
            MEMORY.comm.all_reduce(tokens)
            work.wait()
        return loss[0].item(), tokens[0].item()

    assert job.run(run) == [(2, 200)] * 2


def test_an_earlier_result_is_in_place_when_a_later_operation_completes(job):
    def run(_):
        with held_up("_unpack", 12):
            work = dist.all_reduce(first := transposed(1), async_op=True)
            dist.all_reduce(torch.ones(1))
            seen = values(first)
            work.wait()
        return seen

    assert job.run(run) == [[[2]]] * 2


def test_an_error_goes_to_its_own_work_unless_that_was_dropped(job):
    def run(_):
        kept = dist.all_reduce(torch.ones(1 + dist.get_rank()), async_op=True)
        dist.barrier()
        with pytest.raises(driftsum.Mismatch):
            kept.wait()
        dist.all_reduce(torch.ones(1 + dist.get_rank()), async_op=True)
        with pytest.raises(driftsum.Mismatch, match="nobody has waited"):
            dist.barrier()
        dist.barrier()

    job.run(run)


def test_a_dropped_works_error_comes_from_another_groups_wait_or_from_the_end(job):
    def drop(group):
        uneven = torch.ones(1 + dist.get_rank())
        dist.all_reduce(uneven, group=group, async_op=True).get_future_result().wait()

    def run(_):
        group = dist.new_group()
        drop(group)
        with pytest.raises(driftsum.Mismatch, match="nobody has waited"):
            dist.barrier()
        dist.barrier()
        drop(group)
        with pytest.raises(driftsum.Mismatch, match="nobody has waited"):
            dist.destroy_process_group()
        dist.destroy_process_group()
        assert not dist.is_initialized()

    job.run(run)


def test_a_program_that_just_ends_shows_a_timeout_that_nobody_heard_of(capfd, launch):
    def run(_):
        with impatient():
            group_or_default(None).allreduce(torch.ones(1)).get_future_result().wait()

    start(job := launch([[0], [1]], init=False, patience=1), range(2), "cpu")
    job[0].run(run)
    job[0].exit()
    assert "nobody has waited for it" in capfd.readouterr().err


def test_polling_a_failed_operation_raises(job):
    def run(_):
        work = dist.all_reduce(torch.ones(1 + dist.get_rank()), async_op=True)
        with pytest.raises(driftsum.Mismatch):
            until(work.is_completed)

    job.run(run)


def test_powersgd_gives_all_ranks_the_same_gradients(job):
    def train(_):
        def slowly(module, inputs, output):
            output.register_hook(lambda _: time.sleep(0.1))

        layers = [torch.nn.Linear(256, 256) for _ in range(3)]
        for layer in layers if dist.get_rank() == 0 else ():
            layer.register_forward_hook(slowly)
        model = torch.nn.Sequential(*layers)
        model = torch.nn.parallel.DistributedDataParallel(model, bucket_cap_mb=0.2505)
        state = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
        model.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
        sums = []
        for _ in range(5):
            model.zero_grad()
            model(torch.randn(4, 256) + dist.get_rank()).sum().backward()
            sums += [it.grad.sum().item() for it in model.parameters()]
        return sums

    first, second = job.run(train)
    assert first == second


@pytest.mark.parametrize("where", ["the same group", "another group"])
def test_a_callback_may_make_a_call_unless_later_ones_were_started(job, where):
    def run(_):
        group = dist.new_group() if where == "another group" else None
        may_call = threading.Event()

        def call(_):
            assert may_call.wait(HANG_SECONDS)
            dist.all_reduce(tensor := torch.ones(1), group=group)
            return tensor.item()

        future = chained(call)
        may_call.set()
        assert future.wait() == 2
        may_call.clear()
        future = chained(call)
        dist.all_reduce(torch.ones(1), group=group)
        may_call.set()
        with pytest.raises(RuntimeError, match="callback made a call after later ones"):
            future.wait()

    job.run(run)


def test_a_call_takes_its_arguments_as_they_are(job):
    def run(_):
        holder, outputs, works = torch.empty(0), torch.zeros(3, 2), []
        with held_up("_pack", 7):
            works.append(dist.all_reduce(torch.ones(7), async_op=True))
            for index, output in enumerate(outputs):
                holder.data = torch.full((4,), 10.0**index)
                works.append(dist.reduce_scatter_tensor(output, holder, async_op=True))
            assert all(work.wait() for work in works)
        return values(*outputs)

    assert job.run(run) == [[[2], [20], [200]]] * 2


def test_a_rank_that_starts_over_in_its_process_must_rejoin_first(job):
    def start_over(_, settings=job[1].settings):
        try:
            raise MemoryError
        except MemoryError:
            dist.destroy_process_group()
        comm = driftsum.torch.init_process_group(**settings)
        with pytest.raises(driftsum.ConfigError, match="has none of its state"), impatient():
            sum_of(100)
        comm.rejoin()

    job.run(lambda _: sum_of(1))
    job[1].run(start_over)
    assert job.run(lambda _: sum_of(1)) == [2, 2]


def test_a_call_after_a_fork_or_an_abort_raises(job):
    def is_refused():
        try:
            sum_of(1)
        except driftsum.Closed:
            return True

    def run(_):
        if not (child := os.fork()):
            os._exit(0 if is_refused() else 1)
        assert os.waitpid(child, 0)[1] == 0
        dist.group.WORLD.abort()
        assert is_refused()

    job.run(lambda _: sum_of(1))
    job[0].run(run)


def test_leaving_waits_for_no_unmatched_receive(launch):
    def run(_):
        work = dist.irecv(torch.zeros(1), 1)
        dist.destroy_process_group()
        with pytest.raises(driftsum.Closed):
            work.wait()

    start(job := launch([[0], [1]], init=False, timeout="1h", patience=1), range(2), "cpu")
    job[0].run(run)


def test_a_program_that_just_ends_makes_the_calls_that_it_has_started(job):
    def begin(_):
        MEMORY.stack = contextlib.ExitStack()
        MEMORY.stack.enter_context(held_up("_pack", 12))
        MEMORY.works = [dist.broadcast(transposed(it), 0, async_op=True) for it in (1, 2, 3)]

    def receive(_):
        for tensor in (tensors := [torch.zeros(4, 3) for _ in range(3)]):
            dist.broadcast(tensor, 0)
        return values(*tensors)

    job[1].start(receive)
    job[0].run(begin)
    assert job[0].exit() == 0
    assert job[1].result() == [[1], [2], [3]]


def test_a_timeout_does_not_wait_for_the_flight_recorders_stacks(job, tmp_path):
    def run(_):
        os.environ["TORCH_FR_DUMP_TEMP_FILE"] = str(tmp_path / "trace")
        os.environ.pop("TORCH_INCLUDE_STACK_TRACE", None)
        began = time.monotonic()
        with impatient(), pytest.raises(driftsum.Timeout):
            sum_of(1)
        return time.monotonic() - began

    # To name them, PyTorch waits for the GIL that its caller holds, and gives up after 15 s.
    assert job[0].run(run) < 15
    assert pickle.loads((tmp_path / "trace0").read_bytes())["entries"][-1]["frames"]


def test_a_timeout_of_thirty_minutes_and_a_barriers_own_count(job):
    def run(_):
        thirty = dist.new_group(timeout=timedelta(minutes=30))
        if "timeout" in inspect.signature(dist.barrier).parameters:
            with impatient():
                time.sleep(dist.get_rank())
                dist.barrier(timeout=timedelta(minutes=1))
        assert group_or_default(thirty)._channel.timeout_s == 1800
        assert group_or_default(dist.new_group())._channel.timeout_s is None

    job.run(run)


def test_a_broadcast_only_reads_the_roots_tensor(job, tmp_path):
    np.save(file := tmp_path / "weights.npy", np.ones(1000, np.float32))

    def run(_):
        is_root = dist.get_rank() == 0
        mapped = torch.from_numpy(np.load(file, mmap_mode="r")) if is_root else torch.zeros(1000)
        expanded = torch.ones(1).expand(5) if is_root else torch.zeros(5)
        for tensor in (mapped, expanded, torch.empty(0)):
            dist.broadcast(tensor, 0)
        return values(mapped, expanded)

    assert job.run(run) == [[[1], [1]]] * 2


def test_reductions_of_rare_types_are_right_or_refused(job):
    def scattered(dtype, op=dist.ReduceOp.SUM, group=None, each=1):
        out = torch.zeros(each, dtype=dtype)
        dist.reduce_scatter_tensor(out, torch.ones(2 * each, dtype=dtype), op, group)
        return out.tolist()

    def run(_):
        twice = dist._make_nccl_premul_sum(2.0)
        with pytest.raises(NotImplementedError, match="PREMUL_SUM"):
            scattered(torch.int32, twice)
        assert scattered(torch.bfloat16, twice) == [4]
        for each in range(3):
            assert scattered(torch.complex64, each=each) == [2] * each
        dist.reduce(tensor := torch.full((3, 2), 1 + 2j).t(), 0)
        assert (tensor == (1 + 2j) * (2 - dist.get_rank())).all()
        with pytest.raises(ValueError, match="root is 2"):
            dist.group.WORLD.reduce([tensor], options(root=2))

        unsorted = ProcessGroup(group_or_default(None)._context, [1, 0])
        unsorted.reduce_scatter_single(out := torch.empty(1, dtype=torch.uint32), wide()).wait()
        assert out.item() == [10, 6][dist.get_rank()]
        with torch.inference_mode():
            out = torch.empty(4, dtype=torch.uint32)
        unsorted.all_gather_single(out, wide()).wait()
        assert out.tolist() == [3, 5, 3, 5]

    def wide():
        return torch.tensor([3, 5], dtype=torch.uint32)

    def options(root):
        (opts := dist.ReduceOptions()).rootRank = root
        return opts

    job.run(run)


def test_inputs_that_the_gpu_never_computes_end_in_a_timeout(job):
    """A stand-in for CUDA's event, so that this needs no GPU. cuda_checks.py has the real thing."""

    def run(_):
        is_computed, init = threading.Event(), _staging.Placement.__init__

        def behind_a_stuck_kernel(placement, tensors):
            init(placement, tensors)
            placement._inputs_ready = mock.Mock(query=lambda: False, synchronize=is_computed.wait)

        with (
            mock.patch.object(_staging.Placement, "__init__", behind_a_stuck_kernel),
            mock.patch.object(_staging, "_use"),
            impatient(),
            pytest.raises(driftsum.Timeout, match="has used no step"),
        ):
            sum_of(100)
        is_computed.set()
        return sum_of(1)

    assert job.run(run) == [2, 2]


@pytest.mark.parametrize("cause", ["a stuck GPU", "a sparse sum"])
def test_no_call_takes_the_step_of_an_asynchronous_one_that_timed_out_unmade(job, cause):
    """After any other timeout an operation is still bound, and a script can go on without it."""

    def sparse(value):
        if cause == "a sparse sum":
            dist.all_reduce(torch.full((3,), float(value)).to_sparse())

    def time_out(_):
        MEMORY.handle = None
        with impatient(), contextlib.ExitStack() as stack:
            if cause == "a stuck GPU":
                stack.callback((is_computed := threading.Event()).set)
                stuck = mock.Mock(query=lambda: False, synchronize=is_computed.wait)
                stack.enter_context(mock.patch.object(_staging, "_use"))
                init = lambda it, _: vars(it).update(gpu=None, _inputs_ready=stuck)  # noqa: E731
                stack.enter_context(mock.patch.object(_staging.Placement, "__init__", init))
            else:
                with pytest.raises(driftsum.Timeout) as caught:
                    sparse(1)
                MEMORY.handle = caught.value.handle
            work = dist.all_reduce(transposed(2), async_op=True)
            with pytest.raises(driftsum.Timeout, match="not made"):
                work.wait()

    def go_on(_):
        if MEMORY.handle:
            MEMORY.handle.wait()
        with pytest.raises(driftsum.Timeout, match="may no longer match"):
            sum_of(3)
        MEMORY.comm.rejoin()
        return sum_of(2)

    job[0].run(time_out)
    job[1].start(lambda _: (sparse(10), sum_of(200))[1])
    assert job[0].run(go_on) == job[1].result() == 202


def test_the_flight_recorder_writes_its_file_though_pytorch_has_no_backends_in_python(
    launch, tmp_path
):
    def imitate_2_11(_):
        driftsum.torch._backend.device_backend.DeviceBackend.__init__ = mock.Mock(
            side_effect=TypeError
        )

    def run(_):
        os.environ["TORCH_FR_DUMP_TEMP_FILE"] = str(tmp_path / "trace")
        with impatient(), pytest.raises(driftsum.Timeout):
            sum_of(1)

    (job := launch([[0], [1]], init=False)).run(imitate_2_11)
    start(job, range(2), "cpu")
    job[0].run(run)
    assert (tmp_path / "trace0").exists()


@pytest.mark.parametrize("is_old", [False, True])
def test_pytorchs_tool_finds_the_absent_rank_in_the_flight_recorders_files(
    launch, tmp_path, caplog, is_old
):
    """The file must be the same, whether PyTorch's recorder writes it or the one for 2.11."""
    fr_trace = pytest.importorskip("torch.distributed.flight_recorder.fr_trace")

    def prepare(_):
        os.environ["TORCH_FR_DUMP_TEMP_FILE"] = str(tmp_path / "traces" / "rank_")
        if is_old:
            backend = driftsum.torch._backend.device_backend.DeviceBackend
            backend.__init__ = mock.Mock(side_effect=TypeError)

    def run(_):
        rank, other = dist.get_rank(), dist.new_group(timeout=timedelta(seconds=0.2))
        sum_of(1)
        (dist.recv if rank else dist.send)(torch.ones(2, dtype=torch.int64), 1 - rank)
        # Each rank makes a call that the other doesn't.
        with impatient(), pytest.raises(driftsum.Timeout):
            dist.all_reduce(torch.ones(5), group=other if rank else None)

    (tmp_path / "traces").mkdir()
    (job := launch([[0], [1]], init=False)).run(prepare)
    start(job, range(2), "cpu")
    job.run(run)
    entries = pickle.loads((tmp_path / "traces" / "rank_0").read_bytes())["entries"]
    keys = "profiling_name", "input_sizes", "input_dtypes", "state", "collective_seq_id"
    assert [[entry[key] for key in keys] for entry in entries] == [
        ["driftsum:all_reduce", [[4, 3]], ["Float"], "completed", 1],
        ["driftsum:send 0->1", [[2]], ["Long"], "completed", 1],
        ["driftsum:all_reduce", [[5]], ["Float"], "scheduled", 2],
    ]
    assert "sum_of" in [frame["name"] for frame in entries[0]["frames"]]
    # The tool fails on a message outside a batch, whichever recorder has written it.
    for file in (tmp_path / "traces").iterdir():
        dump = pickle.loads(file.read_bytes())
        dump["entries"] = [entry for entry in dump["entries"] if not entry["is_p2p"]]
        file.write_bytes(pickle.dumps(dump))
    fr_trace.main([str(tmp_path / "traces")])
    assert {"missing ranks: {0}", "missing ranks: {1}"} <= set(caplog.messages)
