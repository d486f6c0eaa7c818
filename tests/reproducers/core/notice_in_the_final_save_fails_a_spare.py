#!/usr/bin/env python3
"""A job on three hosts and a spare has made its last commit, and its ranks write the final model.
One launcher gets SIGTERM meanwhile. Its rank finishes, and it exits with 0, as documented. The
others are still writing. Nothing is lost, so the spare must not take the finished place, and must
exit with 0 like the rest. An 86 would make Kubernetes end the Job, with the ranks that are writing.

--control: no SIGTERM.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
with driftsum.init(replica_size=3) as comm:
    state = {"count": 0}
    comm.share_state(lambda: state, state.update)
    wait_for("train")
    while comm.committed < 4:
        with comm.iteration(lambda: state.update(count=state["count"] + 1)):
            comm.all_reduce(np.ones(1))
    note("writing")
    wait_for(f"written{RANK}")
note("finished")
"""


def log(host):
    return Path(f"host{host}.txt").read_text()


def scenario():
    options = "--restart-job --spares 1 --host-timeout 3s"
    job = Job(PROGRAM, 4, options, replica_size=3, checkpoints="folder", patience="2s")
    job.launch()
    until(lambda: "is a spare" in log(3))
    Path("train").touch()
    job.expect("writing", 3)
    first, spare = job.launchers[0], job.launchers[3]
    if not CONTROL:
        first.terminate()
        until(lambda: "is busy between iterations" in log(0), 10)
    Path("written0").touch()
    job.expect("finished", rank=0)
    # A sound job does nothing now, so only the clock can end this wait.
    until(lambda: spare.poll() is not None or "takes rank" in log(3), 18)
    Path("written1").touch()
    Path("written2").touch()
    until(job.has_ended, 12)
    text = f"the launchers ended with {job.codes()}, and the spare said {log(3)[-200:]!r}"
    return job.codes() == [0, 0, 0, 0] and "takes rank" not in log(3), text


main(scenario)
