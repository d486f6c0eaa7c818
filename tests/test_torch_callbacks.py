"""Calls from a future's callback run on another thread, and must not swap places with others."""

import contextlib
import queue
import threading
import time
from datetime import timedelta
from unittest import mock

import pytest
from harness import HANG_SECONDS

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_torch_faults import start  # noqa: E402
from torch.distributed.algorithms.ddp_comm_hooks import (  # noqa: E402
    ddp_zero_hook,
    default_hooks,
    quantization_hooks,
)
from torch.distributed.optim import ZeroRedundancyOptimizer  # noqa: E402

from driftsum.torch import _collectives, _work  # noqa: E402


@pytest.fixture
def job(launch):
    start(job := launch([[0], [1]], init=False), range(2), "cpu")
    return job


def chained(callback):
    """A future whose operation can't end before the callback is in place, and so run it here."""
    is_chained, unpack = threading.Event(), _collectives._unpack

    def later(*arguments):
        assert is_chained.wait(HANG_SECONDS)
        unpack(*arguments)

    with mock.patch.object(_collectives, "_unpack", later):
        work = dist.all_reduce(torch.ones(1), async_op=True)
        future = work.get_future().then(callback)
        is_chained.set()
        work.wait()
    return future


@pytest.mark.parametrize(
    "where",
    [
        "the same group",
        pytest.param("another group", marks=pytest.mark.xfail(strict=True, raises=AssertionError)),
        pytest.param("too slow", marks=pytest.mark.xfail(strict=True, raises=AssertionError)),
    ],
)
def test_a_callback_that_is_late_on_one_rank_is_never_summed_with_a_later_call(job, where):
    def run(_):
        group = dist.new_group() if where == "another group" else None
        _work.CALLBACKS_S = 0 if where == "too slow" else HANG_SECONDS
        early, late, may_call = torch.ones(1), torch.full((1,), 100.0), threading.Event()

        def call(_):
            assert may_call.wait(HANG_SECONDS)
            dist.all_reduce(early, group=group)

        future = chained(call)
        # Where no sum comes about, both ranks wait for this long.
        limit = timedelta(seconds=1 if where == "the same group" else HANG_SECONDS / 4)
        (group or dist.group.WORLD).set_timeout(limit)
        with contextlib.suppress(RuntimeError):
            if dist.get_rank() == 1:
                dist.all_reduce(late, group=group, async_op=True).wait(limit)
        may_call.set()
        with pytest.raises(RuntimeError) if dist.get_rank() else contextlib.suppress(RuntimeError):
            future.wait()
        return early.item(), late.item()

    assert job.run(run) == [(1, 100)] * 2


def test_a_callback_may_wait_for_a_later_operation(job):
    def run(_):
        _work.CALLBACKS_S, later = 1, queue.SimpleQueue()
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
