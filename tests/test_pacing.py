"""On a slow network, a blocking call is still copying its input long after it began."""

from launching import run_in_lab

# Rank 0 is interrupted early in its third call, which can't complete until rank 1 hears of it.
PROGRAM = """
import pathlib, signal, sys, time, numpy, driftsum

def fresh():
    return numpy.arange(2_000_000, dtype=numpy.float32) * (comm.rank + 1)

interrupted = pathlib.Path(sys.argv[1])
with driftsum.init() as comm:
    for _ in range(2):
        comm.all_reduce(fresh())
    array = fresh()
    if comm.rank == 0:
        def interrupt(*_):
            if comm.step > 2:
                signal.setitimer(signal.ITIMER_REAL, 0)
                if not interrupted.exists():
                    interrupted.touch()
                    raise KeyboardInterrupt
        signal.signal(signal.SIGALRM, interrupt)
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
    assert numpy.array_equal(array, numpy.arange(2_000_000, dtype=numpy.float32) * 3)
"""


def test_an_interrupted_call_hands_over_the_rest_before_the_caller_has_its_buffer_back(tmp_path):
    scenario = tmp_path / "slow.toml"
    scenario.write_text("hosts = 2\nrail_mbit = 100\nsteps = 3\nbytes = 4")
    run_in_lab(scenario, "python", "-c", PROGRAM, tmp_path / "interrupted")
