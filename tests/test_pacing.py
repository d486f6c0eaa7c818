"""On a slow network, a blocking call is still copying its input long after it began."""

import subprocess

import pytest
from launching import LIMIT_S, environment

# Rank 0 is interrupted early in its third call, which can't complete before rank 1 has heard of that.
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
    command = ["driftsum", "lab", scenario, "--", "python", "-c", PROGRAM, tmp_path / "interrupted"]
    options = {"env": environment(), "capture_output": True, "text": True, "timeout": LIMIT_S}
    done = subprocess.run(command, **options)
    if "cannot make namespaces" in done.stderr:
        pytest.skip(done.stderr)
    assert done.returncode == 0, done.stdout + done.stderr
