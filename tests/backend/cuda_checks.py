"""Streams and pinned memory: `python cuda_checks.py cuda CHECK...`, launched as four ranks."""

import contextlib
import ctypes
import functools
import os
import resource
import time
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from torch_checks import DEVICE, RANK, WORLD, data, main, same, stacked

import driftsum
from driftsum.torch._backend.registration import group_or_default
from driftsum.torch._backend.staging import _side_stream

COUNT = 1 << 22

# Runs until a word is set. It gives up after a minute, so that a deadlock fails a check.
SPIN = b"""
.version 6.3
.target sm_70
.address_size 64
.visible .entry spin(.param .u64 address) {
    .reg .u64 word, now, end;
    .reg .u32 value;
    .reg .pred unset, again;
    ld.param.u64 word, [address];
    mov.u64 end, %globaltimer;
    add.u64 end, end, 60000000000;
look:
    ld.volatile.u32 value, [word];
    mov.u64 now, %globaltimer;
    setp.eq.u32 unset, value, 0;
    setp.lt.and.u64 again, now, end, unset;
    @again bra look;
    ret;
}
"""


@functools.cache
def spin_kernel():
    """Through the driver, which needs no compiler."""
    driver, module, kernel = ctypes.CDLL("libcuda.so.1"), ctypes.c_void_p(), ctypes.c_void_p()
    assert driver.cuModuleLoadData(ctypes.byref(module), SPIN) == 0
    assert driver.cuModuleGetFunction(ctypes.byref(kernel), module, b"spin") == 0
    return functools.partial(driver.cuLaunchKernel, kernel, 1, 1, 1, 1, 1, 1, 0)


@contextlib.contextmanager
def busy(stream):
    """A kernel runs on the stream until the block ends, so no verdict depends on its speed.

    CUDA loads a kernel at its first use, and waits for the whole GPU then. So the block may use
    only kernels that have run before.
    """
    word = torch.zeros(1, dtype=torch.int32).pin_memory()
    address = ctypes.c_void_p(word.data_ptr())
    arguments = (ctypes.c_void_p * 1)(ctypes.addressof(address))
    assert spin_kernel()(ctypes.c_void_p(stream.cuda_stream), arguments, None) == 0
    try:
        yield
        assert not stream.query(), "something waited for the kernel"
    finally:
        word[0] = 1
        KEPT.append(word)


KEPT = []
"""Memory that a kernel may still read, unknown to PyTorch's allocator."""


def follows_the_producer():
    """The call returns while the input's stream is still busy, and sums what that writes later."""
    for producer in (torch.cuda.Stream(), torch.cuda.default_stream()):
        consumer = torch.cuda.Stream()
        source, tensor = data(RANK, COUNT), torch.zeros(COUNT, device=DEVICE)
        dist.all_reduce(tensor)
        torch.cuda.synchronize()
        with torch.cuda.stream(producer), busy(producer):
            tensor.copy_(source)
            work = dist.all_reduce(tensor, async_op=True)
            time.sleep(0.5)  # Time for a copy that doesn't wait to take the zeros.
        with torch.cuda.stream(consumer):
            work.wait()
            same(tensor.clone(), stacked(COUNT).sum(0))


def sends_only_what_has_arrived():
    """The copy of the input is held up, and the agent must not get the buffer before it."""
    dist.all_reduce(torch.zeros(COUNT, device=DEVICE))
    tensor = data(RANK, COUNT)
    with busy(_side_stream(tensor.device)):
        work = dist.all_reduce(tensor, async_op=True)
        time.sleep(0.5)  # Time for a call that doesn't wait to sum the buffer's zeros.
    work.wait()
    same(tensor, stacked(COUNT).sum(0))


def precedes_the_consumer():
    """Rank 0's copy of the result is held up, and neither way to wait may end before it."""
    side, comm = dist.new_group(), driftsum.torch.communicator()
    consumer, expected = torch.cuda.Stream(), stacked(COUNT).sum(0)
    for wait in (lambda work: work.wait(), lambda work: work.get_future().wait()):
        tensor, seen, step = data(RANK, COUNT), torch.zeros(COUNT, device=DEVICE), comm.step
        torch.cuda.synchronize()
        if RANK == 0:
            work = dist.all_reduce(tensor, async_op=True)
            while comm.step == step:
                time.sleep(0.01)
            with busy(_side_stream(tensor.device)):
                dist.barrier(side)
                dist.barrier(side)
                time.sleep(0.5)  # Time for an operation that doesn't wait to complete.
                assert not work.is_completed(), "it completed before its result was on the GPU"
        else:
            dist.barrier(side)
            (work := dist.all_reduce(tensor, async_op=True)).wait()
            dist.barrier(side)
        with torch.cuda.stream(consumer):
            wait(work)
            same(seen.copy_(tensor), expected)


def stream_goes_on():
    """Rank 0's stream finishes later kernels while its sum can't complete."""
    side, tensor = dist.new_group(), data(RANK, 1 << 20)
    if RANK == 0:
        work = dist.all_reduce(tensor, async_op=True)
        time.sleep(0.1)
        same((torch.ones(3, device=DEVICE) * 2).cpu(), torch.full((3,), 2.0))
        assert not work.is_completed()
    dist.barrier(side)
    work.wait() if RANK == 0 else dist.all_reduce(tensor)
    same(tensor, stacked(1 << 20).sum(0))


def ignores_later_kernels():
    """A sum completes while the kernel after it still runs, as a bucket's does in backward."""
    dist.all_reduce(data(RANK, COUNT))
    for stream in (torch.cuda.Stream(), torch.cuda.default_stream()):
        with torch.cuda.stream(stream):
            work = dist.all_reduce(tensor := data(RANK, COUNT), async_op=True)
            with busy(stream):
                work.wait()
            same(tensor, stacked(COUNT).sum(0))


def refuses_graphs():
    tensor = data(RANK, 8)
    with torch.cuda.graph(torch.cuda.CUDAGraph()):
        tensor += 1
        with pytest.raises(NotImplementedError, match="CUDA graph"):
            dist.all_reduce(tensor)


def temporaries():
    """Many operations at once that each pack their tensor, in memory that the next may reuse."""
    expected = stacked(1024, 1024).sum(0).t()
    for _ in range(3):
        tensors = [(data(RANK, 1024, 1024) * factor).t() for factor in range(24)]
        for work in [dist.all_reduce(tensor, async_op=True) for tensor in tensors]:
            work.wait()
        for factor, tensor in enumerate(tensors):
            same(tensor, expected * factor)


def completes_after_a_timeout():
    """The timeout moves the call's shared buffer to other pages than those that were pinned."""
    side, group, tensor = dist.new_group(), dist.new_group(), data(RANK, 1 << 16)
    # The pool keeps only buffers of a size that has come twice.
    dist.all_reduce(data(RANK, 1 << 16))
    if RANK == 0:
        torch.cuda.synchronize()
        group.set_timeout(timedelta(seconds=0.2))
        with pytest.raises(driftsum.Timeout):
            (work := dist.all_reduce(tensor, group=group, async_op=True)).wait()
        group.set_timeout(timedelta(minutes=2))
    dist.barrier(side)
    work.wait() if RANK == 0 else dist.all_reduce(tensor, group=group)
    same(tensor, stacked(1 << 16).sum(0))
    dist.all_reduce(tensor := data(RANK + 1, 1 << 16))
    same(tensor, stacked(1 << 16, ranks=range(1, WORLD + 1)).sum(0))


def resumes_after_a_timeout():
    """The error's handle brings the result to the GPU, and not only to the staging buffer."""
    side, group = dist.new_group(), dist.new_group()
    for count in (16, 1 << 16):
        tensor = data(RANK, count)
        if RANK == 0:
            torch.cuda.synchronize()
            group.set_timeout(timedelta(seconds=0.2))
            with pytest.raises(driftsum.Timeout) as caught:
                dist.all_reduce(tensor, group=group)
            group.set_timeout(timedelta(minutes=2))
            tensor.fill_(-1)
            torch.cuda.synchronize()
        dist.barrier(side)
        caught.value.handle.wait() if RANK == 0 else dist.all_reduce(tensor, group=group)
        same(tensor, stacked(count).sum(0))


def times_out_behind_a_stuck_stream():
    """The call has used no step, so it can be made again."""
    side, group, tensor = dist.new_group(), dist.new_group(), data(RANK, 8)
    dist.all_reduce(data(RANK, 8))
    if RANK == 0:
        group.set_timeout(timedelta(seconds=0.2))
        with busy(torch.cuda.current_stream()), pytest.raises(driftsum.Timeout, match="no step"):
            dist.all_reduce(tensor, group=group)
        group.set_timeout(timedelta(minutes=2))
    dist.barrier(side)
    dist.all_reduce(tensor, group=group)
    same(tensor, stacked(8).sum(0))


def takes_its_arguments_at_the_call():
    """While the GPU is behind, the script refills its list and points its tensor elsewhere."""
    buckets = [data(RANK, 4 * WORLD) * factor for factor in range(1, 5)]
    outputs = [torch.zeros(4, device=DEVICE) for _ in buckets]
    holder, given, works = torch.empty(0, device=DEVICE), [], []
    with busy(torch.cuda.current_stream()):
        for bucket, output in zip(buckets[:2], outputs[:2], strict=True):
            given[:] = bucket.chunk(WORLD)
            works.append(dist.reduce_scatter(output, given, async_op=True))
        for bucket, output in zip(buckets[2:], outputs[2:], strict=True):
            holder.data = bucket
            works.append(dist.reduce_scatter_tensor(output, holder, async_op=True))
    for factor, (work, output) in enumerate(zip(works, outputs, strict=True), 1):
        work.wait()
        same(output, stacked(4 * WORLD).sum(0).chunk(WORLD)[RANK] * factor)


def stages_many_calls_with_few_descriptors():
    """Rank 0 has more calls in flight than it may open files, since the others come late."""
    side, comm = dist.new_group(), driftsum.torch.communicator()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    for count in (4, 1 << 14):
        tensors = [torch.full((count,), float(index), device=DEVICE) for index in range(500)]
        end = comm.step + len(tensors)
        if RANK == 0:
            most = len(os.listdir("/proc/self/fd")) + 400
            resource.setrlimit(resource.RLIMIT_NOFILE, (most, limits[1]))
        else:
            dist.barrier(side)
        works = [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
        if RANK == 0:
            while comm.step < end and not works[-1].is_completed():
                time.sleep(0.05)
            dist.barrier(side)
        assert all(work.wait() for work in works)
        assert [tensor[-1].item() for tensor in tensors] == [WORLD * it for it in range(500)]
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def stops_after_failing_to_stage():
    """Rank 0 has no room for one call's temporary, and must not make the next in its place."""
    if RANK == 0:
        group = dist.new_group()
        large, small = torch.ones(4096, 4096, device=DEVICE).t(), data(RANK, 8)
        torch.cuda.empty_cache()
        total = torch.cuda.get_device_properties(large.device).total_memory
        torch.cuda.set_per_process_memory_fraction(torch.cuda.memory_reserved() / total)
        group.set_timeout(timedelta(seconds=30))
        works = [dist.all_reduce(it, group=group, async_op=True) for it in (large, small)]
        with pytest.raises(torch.OutOfMemoryError):
            works[0].wait()
        with pytest.raises(driftsum.ConfigError, match="may no longer match"):
            works[1].wait()
        torch.cuda.set_per_process_memory_fraction(1.0)
    else:
        dist.new_group()
    dist.barrier()


def completes_beside_a_capture():
    """Rank 0's sum ends while its script captures a graph that has no collective."""
    side, comm = dist.new_group(), driftsum.torch.communicator()
    dist.all_reduce(data(RANK, COUNT))
    tensor, other, step = data(RANK, COUNT), data(RANK, 4).add_(1), comm.step
    if RANK == 0:
        work = dist.all_reduce(tensor, async_op=True)
        while comm.step == step:
            time.sleep(0.01)
        with torch.cuda.graph(torch.cuda.CUDAGraph()):
            other.add_(1)
            group_or_default(side).barrier().wait()
            work.wait()
    else:
        group_or_default(side).barrier().wait()
        dist.all_reduce(tensor)
    same(tensor, stacked(COUNT).sum(0))


if __name__ == "__main__":
    main(globals())
