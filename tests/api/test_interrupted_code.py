"""A signal whose handler raises while Driftsum's own Python code runs."""

import _thread
import signal

import numpy as np
import pytest

import driftsum


def test_an_interrupt_in_a_bodys_last_statement_ends_the_attempt(launch):
    def rank(comm):
        # Like an operator on a large array, negating this runs no bytecode after the signal.
        signals = type("Signals", (), {"__neg__": staticmethod(_thread.interrupt_main)})()
        with pytest.raises(KeyboardInterrupt), comm.iteration(pytest.fail) as interrupted:
            _ = -signals
        with comm.iteration(lambda: None) as it:
            pass
        return interrupted.committed, it.committed

    assert launch([[0]], replica_size=1).run(rank) == [(False, True)]


def test_a_call_that_borrows_keeps_its_result_if_a_signal_comes_as_it_ends(launch):
    def rank(comm):
        wrap, signals = driftsum._arrays._wrap, [signal.SIGINT]

        def wrap_after_a_signal(*arguments, **options):
            if signals:
                signal.raise_signal(signals.pop())
            return wrap(*arguments, **options)

        driftsum._arrays._wrap = wrap_after_a_signal
        with pytest.raises(KeyboardInterrupt) as caught:
            comm.all_reduce(np.ones(2), borrow=True)
        return caught.value.report.result.tolist()

    assert launch([[0]]).run(rank) == [[1, 1]]
