"""Shared arrays in forked children, and the limits on shared memory."""

import contextlib
import ctypes
import errno
import os
import platform
import resource
import signal
import struct
import time

import numpy as np
import pytest
from harness import MEMORY, check_sum, data, step, until

import driftsum

SIZE = 300_000
LEAST_SHARED_BYTES = 64 << 10


def in_child(function):
    """Whether `function` gives a true value in a forked child."""
    if (child := os.fork()) == 0:
        try:
            os._exit(0 if function() else 1)
        finally:
            os._exit(2)
    return os.waitpid(child, 0)[1] == 0


def test_a_forked_childs_writes_to_a_shared_array_stay_its_own(launch):
    def call_and_fork(comm):
        def scribble():
            had_the_input = np.array_equal(array, data(0, 0, SIZE))
            array[:] = 100
            in_child(lambda: array[1:].fill(200))
            grandchild_sees_it = in_child(lambda: (array == 100).all())
            return had_the_input and grandchild_sees_it and not comm.is_shared(array)

        MEMORY.array = array = comm.empty(SIZE)
        array[:] = data(0, 0, SIZE)
        MEMORY.handle = comm.all_reduce_async(array)
        return in_child(scribble), comm.is_shared(array)

    job = launch([[0], [1]])
    outcome = job[0].run(call_and_fork)
    job[1].run(lambda comm: step(comm, SIZE))
    job[0].run(lambda comm: check_sum(comm, MEMORY.array, MEMORY.handle.wait()))
    assert outcome == (True, True)


def test_a_child_sees_what_was_written_since_an_array_became_ordinary(launch):
    def rank(comm):
        array = comm.empty(SIZE)
        with pytest.raises(driftsum.Timeout):
            comm.all_reduce_async(array).wait(0.1)
        array[:] = 5
        return in_child(lambda: (array == 5).all())

    assert launch([[0], [1]])[0].run(rank)


def allow_files(count):
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (count, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    )


def test_one_shared_array_too_many_is_an_error_and_the_rank_stays(launch):
    def rank(comm):
        allow_files(8000)
        # The second round finds the first one's arrays dropped, but still attached to the agent.
        for _ in range(2):
            arrays = []
            with pytest.raises(driftsum.OutOfMemory, match="7000 shared arrays"):
                while len(arrays) <= 7000:
                    arrays.append(comm.empty(LEAST_SHARED_BYTES, np.uint8))
            assert len(arrays) == 7000
            for handle in [comm.all_reduce_async(array[:1]) for array in arrays]:
                handle.wait()
            step(comm)

    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 8000:
        pytest.skip("the hard limit on open files is below 8,000")
    launch([[0]]).run(rank)


def test_shared_arrays_leave_the_descriptors_that_a_result_needs(launch):
    def rank(comm):
        allow_files(100)
        arrays = []
        with pytest.raises(driftsum.OutOfMemory) as caught:
            while True:
                arrays.append(comm.empty(SIZE))
        comm.all_reduce(arrays[0])
        assert "ulimit -n" in str(caught.value)

    launch([[0]]).run(rank)


def limit_addresses(agent, more_bytes):
    with open(f"/proc/{agent}/statm") as file:
        limit = int(file.read().split()[0]) * resource.getpagesize() + more_bytes
    resource.prlimit(agent, resource.RLIMIT_AS, (limit, resource.getrlimit(resource.RLIMIT_AS)[1]))


def test_an_agent_that_runs_out_of_addresses_fails_calls_and_goes_on(launch):
    def call(comm):
        array = comm.empty(4 << 20)
        MEMORY.handles = [comm.all_reduce_async(array, borrow=True) for _ in range(40)]
        # The agent reads a rank's calls in order, so after this it has seen them all.
        comm.group([comm.rank]).barrier()

    def count_failures(_):
        failures = 0
        for handle in MEMORY.handles:
            try:
                handle.wait()
            except driftsum.OutOfMemory:
                failures += 1
        del MEMORY.handles
        return failures

    job = launch([[0, 1]], threads=1)
    job.run(lambda comm: step(comm, 4 << 20))
    limit_addresses(job.agent(0), 400 << 20)
    for rank in job:
        rank.run(call)
    first, second = job.run(count_failures)
    assert 0 < first == second < 40
    job.run(step)


def test_workers_do_not_take_an_agents_last_addresses(launch):
    def rank(comm):
        array = comm.empty(25_000)
        handles = [comm.all_reduce_async(array, borrow=True) for _ in range(4000)]
        with pytest.raises(driftsum.OutOfMemory):
            for handle in handles:
                handle.wait()

    job = launch([[0, 1]], threads=16)
    limit_addresses(job.agent(0), 360 << 20)
    job.run(rank)


def test_an_input_that_the_agent_cannot_map_fails_only_its_own_step(launch):
    def call(comm):
        return comm.all_reduce(MEMORY.array[:4]).members, list(MEMORY.array[:4])

    def share(comm):
        MEMORY.array = comm.empty(48 << 20 if comm.rank == 0 else 4, np.uint8)
        MEMORY.array[:4] = 1

    job = launch([[0, 1], [2]], max_missing=1, threads=1)
    job.run(step)
    limit_addresses(job.agent(0), 64 << 20)
    job.run(share)
    job.start(call)
    for rank in job:
        rank.error(driftsum.OutOfMemory, "ulimit -v")
    assert [report.members for report in job.run(step)] == [[0, 1, 2]] * 3
    # The same array works once there are addresses.
    resource.prlimit(job.agent(0), resource.RLIMIT_AS, resource.getrlimit(resource.RLIMIT_AS))
    assert job.run(call) == [([0, 1, 2], [3] * 4)] * 3


@pytest.mark.parametrize("threads", [1, 8])
def test_frames_that_wait_for_a_late_rank_do_not_take_an_agents_last_addresses(launch, threads):
    def call(comm):
        array = comm.empty(4 << 20)
        MEMORY.handles = [comm.all_reduce_async(array, borrow=True) for _ in range(60)]

    def count_failures(_):
        failures = 0
        while MEMORY.handles:
            try:
                MEMORY.handles.pop(0).wait()
            except driftsum.OutOfMemory:
                failures += 1
        return failures

    job = launch([[0], [1]], threads=threads)
    job.run(lambda comm: step(comm, 4 << 20))
    limit_addresses(job.agent(1), 300 << 20)
    job[0].run(call)
    time.sleep(5)  # For the frames to arrive.
    job[1].run(call)
    job.start(count_failures)
    first, second = job.results()
    assert first == second
    job.run(lambda comm: step(comm, 4 << 20))


def interrupt_long_allocations(_):
    """Stands for a timer on a kernel from before mid-2024, where any signal undid a `fallocate`."""
    load, if_equal, if_above, give = 0x20, 0x15, 0x25, 0x06
    number, length = 0, 40  # Offsets in `struct seccomp_data`.
    steps = [
        (load, 0, 0, number),
        (if_equal, 0, 3, {"x86_64": 285, "aarch64": 47}[platform.machine()]),
        (load, 0, 0, length),
        (if_above, 0, 1, 1 << 20),
        (give, 0, 0, 0x50000 | errno.EINTR),
        (give, 0, 0, 0x7FFF0000),
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
    prctl, set_no_new_privileges, set_seccomp = ctypes.CDLL(None).prctl, 38, 22
    assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, 2, struct.pack("HP", len(steps), ctypes.addressof(program))) == 0


def test_a_shared_array_is_made_although_signals_keep_interrupting(launch):
    def rank(comm):
        array = comm.empty(8 << 20)
        array[:] = 1
        comm.all_reduce(array)
        assert (array == 1).all()

    job = launch([[0]])
    job.run(interrupt_long_allocations)
    job.run(rank)


def test_frames_that_wait_for_another_hosts_late_rank_stay_within_the_memory_that_is_left(launch):
    def call(comm):
        array = comm.empty(8 << 20, np.float16)
        array[:] = 1
        MEMORY.handles = [comm.all_reduce_async(array, borrow=True) for _ in range(20)]
        # The agent reads a rank's calls in order, so after this it has seen them all.
        comm.group([comm.rank]).barrier()

    job = launch([[0, 1], [2, 3], [4, 5], [6]], threads=1)
    # A new group has only a few steps under way at once.
    job.run(lambda comm: [comm.barrier() for _ in range(20)])
    # The results take 320 MiB. So would the sums from two hosts, if all waited here for rank 6.
    limit_addresses(job.agent(0), 560 << 20)
    job.run(call, [0, 1])
    job.run(call, [2, 3, 4, 5])
    time.sleep(3)  # For the frames to arrive.
    job[6].run(call)
    assert job.run(lambda _: {it.wait().result[-1] for it in MEMORY.handles}) == [{7}] * 7
    job.run(step)


def test_a_call_of_another_kind_leaves_the_room_of_waiting_frames_alone(launch):
    def call(comm):
        array = comm.empty(8 << 20, np.float16)
        array[:] = 1
        MEMORY.handles = [comm.all_reduce_async(array, borrow=True) for _ in range(16)]
        comm.group([comm.rank]).barrier()

    def take_the_rest(comm):
        alone, array, MEMORY.kept = comm.group([comm.rank]), comm.empty(4 << 20), []
        with pytest.raises(driftsum.OutOfMemory):
            for _ in range(100):
                MEMORY.kept.append(alone.all_gather_async(None, array).wait())

    job = launch([[0, 1], [2, 3], [4, 5], [6]], threads=1)
    job.run(lambda comm: [comm.barrier() for _ in range(20)])
    # The sums' results take 256 MiB, and their window is reserved.
    limit_addresses(job.agent(0), 1200 << 20)
    job.run(call, [0, 1])
    job[0].run(take_the_rest)
    job.run(call, [2, 3, 4, 5])
    time.sleep(3)  # For the frames to arrive.
    job[6].run(call)
    assert job.run(lambda _: {it.wait().result[-1] for it in MEMORY.handles}) == [{7}] * 7


def mapped_segments(pid):
    with open(f"/proc/{pid}/maps") as file:
        return {line.split()[4] for line in file if "memfd:" in line}


def test_an_idle_rank_lets_go_of_a_segment_that_its_agent_has_freed(launch):
    job = launch([[0, 1]], threads=1)
    job.run(lambda comm: step(comm, SIZE))
    # A rank gives a result back with its next call, and the barrier shows that both have.
    job.run(lambda comm: comm.barrier())
    agent, idle = job.agent(0), job[1].run(lambda _: os.getpid())
    shared = mapped_segments(agent) & mapped_segments(idle)
    # The first segment is too small for this, so it is freed now, and not after two idle minutes.
    job[0].run(lambda comm: comm.group([0]).all_reduce(np.ones(100 << 20, np.uint8)))
    until(lambda: shared - mapped_segments(agent))
    freed = shared - mapped_segments(agent)
    until(lambda: not freed & mapped_segments(idle))


def test_an_idle_rank_gives_a_borrowed_result_back_once_it_is_dropped_and_no_sooner(launch):
    def borrow(comm):
        MEMORY.result = comm.all_reduce(np.full(SIZE, 3, np.uint8), borrow=True).result
        with open("/proc/self/maps") as file:
            files = {int(line.split("-")[0], 16): line.split()[4] for line in file}
        return files[max(start for start in files if start <= MEMORY.result.ctypes.data)]

    def prepare(comm):
        MEMORY.result, MEMORY.alone, MEMORY.array = None, comm.group([0]), comm.empty(25 << 20)

    def find_no_room(_):
        """The agent then frees its empty segments, without waiting for two minutes."""
        with pytest.raises(driftsum.OutOfMemory):
            MEMORY.alone.all_reduce(MEMORY.array)

    def is_unmapped():
        job[0].run(find_no_room)
        return segment not in mapped_segments(idle)

    job = launch([[0, 1]], threads=1)
    idle, segment = job[1].run(lambda _: os.getpid()), job.run(borrow)[1]
    limit_addresses(job.agent(0), 50 << 20)
    job[0].run(prepare)
    for _ in range(3):
        time.sleep(1)
        assert not is_unmapped()
    assert job[1].run(lambda _: set(MEMORY.result.tolist())) == {6}
    job[1].run(lambda _: delattr(MEMORY, "result"))
    until(is_unmapped)


def test_the_thread_that_frees_memory_takes_no_signal_and_ends_with_the_communicator(launch):
    def blocked_by_it():
        for thread in os.listdir(f"/proc/{rank}/task"):
            with contextlib.suppress(OSError), open(f"/proc/{rank}/task/{thread}/status") as file:
                if "driftsum-sweep" in (status := file.read()):
                    return int(status.split("SigBlk:")[1].split()[0], 16)

    job = launch([[0]])
    rank = job[0].run(lambda _: os.getpid())
    until(blocked_by_it)
    assert blocked_by_it() & 1 << signal.SIGTERM - 1
    assert signal.SIGTERM not in job[0].run(lambda _: signal.pthread_sigmask(signal.SIG_BLOCK, []))
    job[0].run(lambda comm: comm.close())
    until(lambda: blocked_by_it() is None)
