"""Calls from a future's callback run on another thread, and must not swap places with others."""

import _thread
import contextlib
import functools
import itertools
import os
import queue
import signal
import threading
import time
from datetime import timedelta
from unittest import mock

import pytest
from harness import HANG_SECONDS, MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_torch_faults import start  # noqa: E402
from torch.distributed.algorithms.ddp_comm_hooks import (  # noqa: E402
    ddp_zero_hook,
    default_hooks,
    quantization_hooks,
)
from torch.distributed.optim import ZeroRedundancyOptimizer  # noqa: E402

import driftsum.torch  # noqa: E402
from driftsum.torch._backend import task as _task  # noqa: E402


@pytest.fixture
def job(launch):
    start(job := launch([[0], [1]], init=False), range(2), "cpu")
    return job


def chained(callback):
    """A future whose operation can't end before the callback is in place, and so run it here."""
    with mock.patch.object(_task.Task, "watch", autospec=True) as watch:
        work = dist.all_reduce(torch.ones(1), async_op=True)
        future = work.get_future().then(callback)
    _task.Task.watch(*watch.call_args.args)
    work.wait()
    return future


@pytest.mark.parametrize("where", ["the same group", "another group"])
def test_a_callback_that_is_late_on_one_rank_is_never_summed_with_a_later_call(job, where):
    def run(_):
        group = dist.new_group() if where == "another group" else None
        early, late, may_call = torch.ones(1), torch.full((1,), 100.0), threading.Event()

        def call(_):
            assert may_call.wait(HANG_SECONDS)
            dist.all_reduce(early, group=group)

        future = chained(call)
        limit = timedelta(seconds=HANG_SECONDS / 4)
        (group or dist.group.WORLD).set_timeout(limit)
        with contextlib.suppress(RuntimeError):
            if dist.get_rank() == 1:
                dist.all_reduce(late, group=group, async_op=True).wait(limit)
        may_call.set()
        with pytest.raises(RuntimeError) if dist.get_rank() else contextlib.suppress(RuntimeError):
            future.wait()
        return early.item(), late.item()

    assert job.run(run) == [(1, 100)] * 2


def when(event, callback):
    """Attaches a callback that another thread runs, once the event is set."""
    source = torch.futures.Future()
    future = source.then(callback)
    threading.Thread(target=lambda: event.wait(HANG_SECONDS) and source.set_result(None)).start()
    return future


def at_once(callback):
    (source := torch.futures.Future()).set_result(None)
    return source.then(callback)


@pytest.mark.parametrize("by", ["two operations", "the communicator", "a callback", "backward"])
def test_a_callback_that_ran_at_once_is_never_summed_with_what_overtook_it_elsewhere(job, by):
    def run(_):
        tensors = [torch.full((1,), 10.0**power) for power in range(3)]
        is_late, may_call, works = dist.get_rank() == 1, threading.Event(), []

        def call(index, _=None):
            works.append(dist.all_reduce(tensors[index], async_op=True))

        first = functools.partial(call, 0)
        MEMORY.future = when(may_call, first) if is_late else at_once(first)
        MEMORY.tensors, MEMORY.may_call, MEMORY.works = tensors, may_call, works
        if by == "the communicator" and is_late:
            with pytest.raises(driftsum.Mismatch, match="callback"):
                MEMORY.comm.all_reduce(tensors[1].numpy())
            return
        if by == "a callback":
            at_once(functools.partial(call, 1))
        elif by == "backward":
            # On a GPU that has a thread of its own, which `threading` has not started.
            _thread.start_new_thread(call, (1,))
            until(lambda: len(works) == (1 if is_late else 2))
        else:
            call(1)
        call(2)
        # Rank 0 must make no more calls: each would meet the one after it of rank 1.
        for work in works[:1] if is_late else works:
            with pytest.raises(driftsum.Mismatch, match="callback"):
                work.wait()

    job.run(run)
    assert job.run(lambda _: [it.item() for it in MEMORY.tensors]) == [[1, 10, 100]] * 2


COLLECTIVES = {
    "all_reduce": lambda tensor: dist.all_reduce(tensor),
    "broadcast": lambda tensor: dist.broadcast(tensor, 0),
    "scatter": lambda tensor: dist.scatter(tensor, None if dist.get_rank() else [tensor + 1] * 3),
}


def test_all_ranks_skip_a_step_though_one_agrees_with_both_of_the_others(launch):
    def run(_):
        for collective in COLLECTIVES.values():
            for order in itertools.permutations(range(3)):
                tensor, is_over = torch.full((1 << 16,), dist.get_rank() + 1.0), threading.Event()

                def call(_=None, collective=collective, tensor=tensor):
                    with pytest.raises(driftsum.Mismatch, match="callback"):
                        collective(tensor)

                role = ("plain", "in a callback", "overtaking")[order[dist.get_rank()]]
                future = when(is_over, lambda _: None) if role == "overtaking" else None
                at_once(call).wait() if role == "in a callback" else call()
                assert tensor.unique().tolist() == [dist.get_rank() + 1]
                is_over.set()
                future and future.wait()
                MEMORY.comm._hooks.on_rejoin()  # The Mismatch has stopped one rank's group.

    start(job := launch([[0], [1], [2]], init=False), range(3), "cpu")
    job.run(run)


def test_ranks_may_differ_in_their_callbacks_if_no_call_can_have_overtaken_another(job):
    def total(_=None, group=None):
        dist.all_reduce(tensor := torch.ones(1), group=group)
        return tensor.item()

    def run(_):
        is_first, other, is_over = dist.get_rank() == 0, dist.new_group(), threading.Event()
        # One rank alone makes the call from a callback.
        totals = [at_once(total).wait() if is_first else total()]
        # One rank alone has a callback pending, while both call from the same place.
        pending = when(is_over, lambda _: None) if is_first else at_once(lambda _: None)
        totals += [total(), at_once(lambda _: total()).wait()]
        is_over.set()
        pending.wait()
        # The ranks use two groups in different orders.
        if is_first:
            future = dist.all_reduce(torch.ones(1), async_op=True).get_future()
            future = future.then(lambda done: done.value()[0].item())
            return [*totals, total(group=other), future.wait()]
        return [*totals, total(group=other), total()]

    assert job.run(run) == [[2] * 5] * 2


def test_a_replacement_names_its_callbacks_as_the_survivors_do(launch):
    def train(_):
        model, totals = torch.nn.Linear(2, 2), {}
        replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters()))
        if dist.get_rank() == 0:
            # As a survivor has, in the iterations that a replacement never saw.
            at_once(add)
        for iteration in replica.iterations(2):
            model(torch.ones(2)).sum().backward()
            pending = when(is_over := threading.Event(), lambda _: None)
            totals[iteration] = at_once(add).wait()
            is_over.set()
            pending.wait()
        return totals

    def add(_):
        if driftsum.torch._backend.registration.group_or_default(None)._context.policy.is_in_loop:
            dist.all_reduce(tensor := torch.ones(1))
            return tensor.item()

    start(job := launch([[0], [1]], init=False, replica_size=1), range(2), "cpu")
    assert job.run(train) == [{0: 2, 1: 2}] * 2


def test_a_callback_may_wait_for_a_later_operation(job):
    def run(_):
        later = queue.SimpleQueue()
        future = chained(lambda _: later.get().get_future().wait()[0].item())
        later.put(dist.all_reduce(torch.ones(1), async_op=True))
        return future.wait()

    assert job.run(run) == [2, 2]


def test_pytorchs_hooks_that_call_again_give_all_ranks_the_same_weights(job):
    def train(register):
        def slowly(module, inputs, output):
            output.register_hook(lambda _: time.sleep(0.02))

        torch.manual_seed(0)
        layers = [torch.nn.Linear(256, 256) for _ in range(3)]
        for layer in layers if dist.get_rank() == 0 else ():
            layer.register_forward_hook(slowly)
        model = torch.nn.Sequential(*layers)
        model = torch.nn.parallel.DistributedDataParallel(model, bucket_cap_mb=0.2505)
        optimizer = register(model) or torch.optim.SGD(model.parameters(), lr=1e-3)
        for _ in range(5):
            model.zero_grad()
            model(torch.randn(4, 256) + dist.get_rank()).mean().backward()
            optimizer.step()
        return [it.sum().item() for it in model.parameters()]

    def quantized(model):
        model.register_comm_hook(None, quantization_hooks.quantization_pertensor_hook)

    def zero(model):
        optimizer = ZeroRedundancyOptimizer(
            model.parameters(), torch.optim.SGD, overlap_with_ddp=True, lr=1e-3
        )
        hook = default_hooks.allreduce_hook
        model.register_comm_hook(
            None, ddp_zero_hook.hook_with_zero_step_interleaved(hook, model, optimizer)
        )
        return optimizer

    first, second = job.run(lambda _: [train(quantized), train(zero)])
    assert first == second


def test_one_rank_may_have_used_a_callback_more_often_while_another_is_pending(job):
    def total(group, _):
        with contextlib.suppress(driftsum.Mismatch):
            dist.all_reduce(tensor := torch.ones(1), group=group)
            return tensor.item()

    def run(_):
        alone = dist.new_group([0])
        if dist.get_rank() == 0:
            at_once(functools.partial(total, alone)).wait()
        pending = when(is_over := threading.Event(), lambda _: None)
        result = at_once(functools.partial(total, None)).wait()
        is_over.set()
        pending.wait()
        return result

    assert job.run(run) == [2, 2]


def sum_while_a_callback_is_pending(pending_callback):
    """Gives the sum that `total` makes from a callback, or None if that is refused."""
    pending = when(is_over := threading.Event(), pending_callback)
    result = at_once(functools.partial(total, True)).wait()
    is_over.set()
    pending.wait()
    return result


def total(is_wanted, _):
    with contextlib.suppress(driftsum.Mismatch, driftsum.Incomplete):
        if is_wanted:
            dist.all_reduce(tensor := torch.ones(1))
            return tensor.item()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_rank_that_has_missed_steps_may_call_from_a_callback_again(launch, is_replaced):
    """The job has no iterations, so nothing tells that rank how many callbacks it has missed."""

    def come_back(_):
        driftsum.torch.communicator().rejoin()

    job = launch([[0], [1], [2]], init=False, max_missing=1, patience=HANG_SECONDS)
    start(job, range(3), "cpu")
    assert job.run(lambda _: at_once(functools.partial(total, True)).wait()) == [3] * 3
    if is_replaced:
        job[2].kill()
    else:
        os.kill(job[2].run(lambda _: MEMORY.comm.agent_pid), signal.SIGKILL)
    job.run(lambda _: at_once(functools.partial(total, True)).wait(), [0, 1])
    if is_replaced:
        job._ranks[2] = job.spawn(job[2].settings)
        start(job, [2], "cpu")
    job[2].run(come_back)
    assert job.run(lambda _: sum_while_a_callback_is_pending(lambda _: None)) == [3] * 3


@pytest.mark.parametrize("is_nested", [False, True])
def test_two_callbacks_of_one_function_are_never_summed_with_each_other(job, is_nested):
    def add(tensor, _):
        with contextlib.suppress(RuntimeError):
            dist.all_reduce(tensor)

    def attach(tensor, _):
        at_once(functools.partial(add, tensor)).wait()

    def run(_):
        tensors, may_call = [torch.ones(1), torch.full((1,), 100.0)], threading.Event()
        first, second = (functools.partial(attach if is_nested else add, it) for it in tensors)
        future = when(may_call, first) if dist.get_rank() else at_once(first)
        at_once(second).wait()
        may_call.set()
        future.wait()
        return [it.item() for it in tensors]

    assert job.run(run) == [[1, 100]] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
def test_one_rank_may_have_used_a_callback_more_often_while_its_twin_is_pending(job):
    def run(_):
        if dist.get_rank() == 0:
            at_once(functools.partial(total, False)).wait()
        return sum_while_a_callback_is_pending(functools.partial(total, False))

    assert job.run(run) == [2, 2]


def test_twins_that_look_like_those_of_the_last_test_are_never_summed_with_each_other(job):
    """Until the first call, each rank does just what it does there. Here, to pair them is wrong."""

    def add(tensor, _):
        if tensor is not None:
            with contextlib.suppress(RuntimeError):
                dist.all_reduce(tensor)

    def run(_):
        tensors, is_over = [torch.ones(1), torch.full((1,), 100.0)], threading.Event()
        # Both ranks attach the same three callbacks. Only their timing differs.
        callbacks = [functools.partial(add, it) for it in (None, *tensors)]
        if dist.get_rank() == 0:
            at_once(callbacks.pop(0)).wait()
        pending = when(is_over, callbacks.pop(0))
        at_once(callbacks.pop(0)).wait()
        is_over.set()
        pending.wait()
        for callback in callbacks:
            at_once(callback).wait()
        return [it.item() for it in tensors]

    limit = timedelta(seconds=5)  # A rank that has stopped its group makes no more calls.
    job.run(lambda _: dist.group.WORLD.set_timeout(limit))
    assert job.run(run) == [[1, 100]] * 2
