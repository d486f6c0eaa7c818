"""A forked child sees the bytes of the moment of its fork, or fails loudly."""

import faulthandler
import mmap
import os
import resource
import signal
import time

import numpy as np
import pytest

SIZE = 1 << 20


def fork(check):
    """Gives a function that lets the child run `check`, and gives its exit code."""
    gate, parent = mmap.mmap(-1, 1), os.getpid()
    if (child := os.fork()) == 0:
        try:
            os.closerange(3, 1024)
            while not gate[0] and os.getppid() == parent:
                time.sleep(0.01)
            os._exit(0 if check() else 1)
        finally:
            os._exit(2)

    def finish():
        gate[0] = 1
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

    return finish


@pytest.mark.parametrize("borrow", [False, True])
def test_a_child_sees_no_later_sum(launch, borrow):
    def rank(comm):
        def sum_of(value):
            array[:] = value
            report = comm.all_reduce(array, borrow=borrow)
            return report.result if borrow else array

        array = comm.empty(SIZE)
        held = [sum_of(1)]
        finish = fork(lambda: (held[0] == 2).all())
        held.clear()
        for value in range(2, 20):
            sum_of(value)
        return finish()

    assert launch([[0], [1]]).run(rank) == [0, 0]


def test_results_are_given_back_when_children_end(launch):
    def rank(comm):
        addresses = set()
        for _ in range(40):
            result = comm.all_reduce(np.ones(SIZE, np.float32), borrow=True).result
            addresses.add(result.ctypes.data)
            assert fork(lambda: True)() == 0
        return len(addresses)

    assert max(launch([[0], [1]]).run(rank)) < 20


def test_a_fork_copies_no_large_array_and_a_child_that_reads_one_is_told_why(launch, tmp_path):
    def rank(comm):
        def read_large():
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            os.dup2(os.open(tmp_path / "log", os.O_WRONLY | os.O_CREAT), 2)
            return large[5] == 0

        faulthandler.disable()
        large, small = comm.empty(65 << 20, np.uint8), comm.empty(SIZE)
        small[:] = 3
        return fork(lambda: (small == 3).all())(), fork(read_large)(), comm.is_shared(large)

    assert launch([[0]]).run(rank) == [(0, -signal.SIGSEGV, True)]
    assert "before the fork" in (tmp_path / "log").read_text()
