#!/usr/bin/env python3
"""One rank of three on a host runs under `ulimit -v`, with 200 MiB to spare. The other two sum
256 MiB in a group of their own, which the third never maps. That must work.

--control: no rank has a limit.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
with driftsum.init() as comm:
    if RANK == 2 and not {CONTROL}:
        leave_room(200)
    comm.barrier()
    if RANK < 2:
        try:
            comm.group([0, 1]).all_reduce(np.zeros(64 << 20, np.float32))
            note("end", how="a sum")
        except driftsum.Error as error:
            note("end", how=type(error).__name__)
    comm.barrier()
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 3")
    job.launch()
    ends = [it["how"] for it in job.expect("end", 2)]
    until(job.has_ended)
    return ends == ["a sum"] * 2, f"the ranks without a limit got {ends}"


main(scenario)
