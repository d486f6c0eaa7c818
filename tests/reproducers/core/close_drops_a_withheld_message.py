#!/usr/bin/env python3
"""Rank 0 posts a message, gives it a short wait that runs out, and posts another of the same size
under the same variable. Rank 1 must receive each that was not refused (P49, P17).

--control: rank 0 posts both before its wait, and none may be refused.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
with driftsum.init() as comm:
    comm.barrier()
    if RANK == 0:
        handle = comm.send_async(np.full(1000, 1.0), 1)
        later = {CONTROL} and comm.send_async(np.full(1000, 2.0), 1)
        try:
            handle.wait(0.05)
        except driftsum.Timeout:
            pass
        try:
            handle = later or comm.send_async(np.full(1000, 2.0), 1)
        except driftsum.ConfigError:
            note("refused")
    else:
        wait_for("closed")
        for _ in range(2):
            try:
                comm.recv(message := np.zeros(1000), 0)
                note("got", what=message[0])
            except driftsum.Error as error:
                note("got", what=type(error).__name__)
open("closed", "w").close()
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2", patience=3, timeout=20)
    job.launch()
    got = [it["what"] for it in job.expect("got", 2)]
    until(job.has_ended)
    due = [1, "GroupLost" if job.events("refused") and not CONTROL else 2]
    return got == due, f"rank 1 got {got}, and the exit codes are {job.codes()}"


main(scenario)
