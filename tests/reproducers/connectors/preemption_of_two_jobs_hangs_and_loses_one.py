#!/usr/bin/env python3
"""N4. A program is in two transactional jobs, each with its own checkpoints, and iterates them in
turn.

Its launcher gets SIGTERM, and SIGKILL 45 s later, as from a scheduler. The same command must then
go on from the last commit of both. The control has one job.
"""

import re

from _titan import CONTROL, contextlib, end, new_folder, os, subprocess, sys, time

if sys.argv[1:2] == ["rank"]:
    import numpy as np

    import driftsum

    def join(name, port):
        comm = driftsum.init(
            job=name,
            rank=int(os.environ["RANK"]),
            world_size=2,
            seeds=["127.0.0.1"],
            port=port,
            replica_size=1,
            checkpoints=f"{sys.argv[2]}/{name}",
        )
        state = np.zeros(1)
        comm.share_state(state.copy, lambda saved: np.copyto(state, saved))
        return name, comm, state

    jobs = [join(name, 31000 + 100 * at) for at, name in enumerate(sys.argv[3])]
    for _ in range(500):
        for name, comm, state in jobs:
            one = np.ones(1)
            with comm.iteration(lambda: np.add(state, one, out=state)) as attempt:  # noqa: B023
                time.sleep(0.1)
                comm.all_reduce(one, op="avg")
            if attempt.committed and comm.rank == 0:
                print(f"job {name} committed {int(state[0])}.", flush=True)
    sys.exit()

folder, names = new_folder(), "a" if CONTROL else "ab"


def launch(log, grace):
    def commits():
        return {
            it: list(map(int, re.findall(rf"job {it} committed (\d+)\.", log.read_text())))
            for it in names
        }

    command = [
        "driftsum",
        "run",
        "-n",
        "2",
        "--restart-job",
        "--",
        "python",
        __file__,
        "rank",
        folder,
        names,
    ]
    launcher = subprocess.Popen(command, stdout=open(log, "w"), stderr=subprocess.STDOUT)  # noqa: SIM115
    try:
        deadline = time.time() + 40
        while min(map(len, commits().values())) < 10:
            if time.time() > deadline:
                end(2, f"{log.read_text()[-2000:]}\ncould not run")
            time.sleep(0.05)
        launcher.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            launcher.wait(grace)
        return commits(), launcher.poll()
    finally:
        launcher.kill()


before, code = launch(folder / "first.log", 45)
time.sleep(5)
after, _ = launch(folder / "second.log", 0)
lost = {it: before[it][-1] + 1 - after[it][0] for it in names}
end(
    int(code is None or max(lost.values()) > 0),
    f"45 s after SIGTERM the launcher's exit code was {code}, and the commits lost were {lost}; "
    "due: 143, and none",
)
