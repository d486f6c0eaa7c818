#!/usr/bin/env python3
"""One rank of three on a host runs under `ulimit -v`, with 400 MiB to spare. The other two sum
512 MiB in a group of their own, in parts if that is refused. Then all three sum 32 MiB, for which
the third has ample room. That must work (P72).

--control: the two sum in parts from the start.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
with driftsum.init() as comm:
    if RANK == 2:
        leave_room(400)
    comm.barrier()
    if RANK < 2:
        pair, large = comm.group([0, 1]), np.zeros(128 << 20, np.float32)
        try:
            is_done = not {CONTROL} and pair.all_reduce(large)
        except driftsum.OutOfMemory:
            is_done = False
        for part in [] if is_done else np.split(large, 16):
            pair.all_reduce(part)
    comm.barrier()
    try:
        comm.all_reduce(np.ones(8 << 20, np.float32))
        note("end", how="a sum")
    except driftsum.Error as error:
        note("end", how=type(error).__name__)
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 3", timeout=20)
    job.launch()
    ends = [it["how"] for it in sorted(job.expect("end", 3), key=lambda it: it["rank"])]
    until(job.has_ended)
    return ends == ["a sum"] * 3, f"the ranks got {ends}"


main(scenario)
