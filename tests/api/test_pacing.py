"""On a slow network, a blocking call is still copying its input long after it began."""

import pytest
from launching import run_in_lab

# The smaller input is copied at once, and the larger is paced. Both take as long on the wire.
pytestmark = pytest.mark.parametrize("elements", [2_000_000, 9_000_000])

# Rank 0 gets a signal early in its third call, which can't complete until rank 1 hears of it.
PROGRAM = """
import pathlib, signal, sys, time, numpy, driftsum

def fresh():
    return numpy.arange(elements, dtype=numpy.float32) * (comm.rank + 1)

def handle(*_):
    if comm.step > 2:
        signal.setitimer(signal.ITIMER_REAL, 0)
        if not interrupted.exists():
            interrupted.touch()
            if reaction == "raise":
                raise KeyboardInterrupt
            comm.close()

interrupted, reaction, elements = pathlib.Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
with driftsum.init() as comm:
    for _ in range(2):
        comm.all_reduce(fresh())
    array = fresh()
    if comm.rank == 0:
        signal.signal(signal.SIGALRM, handle)
        signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
        try:
            comm.all_reduce(array)
        except KeyboardInterrupt as error:
            assert numpy.array_equal(array, fresh())
            array[:] = numpy.nan
            error.handle.wait()
    else:
        while not interrupted.exists():
            time.sleep(0.01)
        comm.all_reduce(array)
    assert numpy.array_equal(array, numpy.arange(elements, dtype=numpy.float32) * 3)
"""


def interrupt(folder, elements, reaction, settings=""):
    scenario, mbit = folder / "slow.toml", elements // 20_000
    scenario.write_text(f"hosts = 2\nrail_mbit = {mbit}\nsteps = 3\nbytes = 4\n{settings}")
    run_in_lab(scenario, "python", "-c", PROGRAM, folder / "interrupted", reaction, str(elements))


def test_an_interrupted_call_hands_over_the_rest_before_the_caller_has_its_buffer_back(
    tmp_path, elements
):
    interrupt(tmp_path, elements, "raise")


def test_a_signal_handler_that_closes_lets_the_interrupted_call_complete(tmp_path, elements):
    interrupt(tmp_path, elements, "close", "patience_s = 60.0")
