#!/usr/bin/env python3
"""O1. One user starts a second job in a live job's folder, which `init` must refuse.

First the folder's mount has no locks, as Lustre with `noflock` (strace gives ENOSYS). Then it has,
but the first job's script has copied the folder as a backup. With --control there is neither.
"""

from _site import FOLDER, IS_CONTROL, end, read, start, until

backup = (
    "    import os, shutil; shutil.copytree(os.environ['DRIFTSUM_CHECKPOINTS'], 'backup', "
    "dirs_exist_ok=True)\n"
)
(FOLDER / "copying").mkdir()
(FOLDER / "copying/train.py").write_text(
    read("train.py").replace("    while comm", backup + "    while comm")
)
no_locks = (
    f"strace -f -qq -o /dev/null -P {FOLDER}/no-locks/.driftsum-lock -e trace=fcntl,flock -e "
    "inject=fcntl,flock:error=ENOSYS"
)
cases = (
    {"plain": "python train.py"}
    if IS_CONTROL
    else {"no-locks": f"{no_locks} python train.py", "backed-up": "python copying/train.py"}
)
shared = []
for name, program in cases.items():
    line = f"exec driftsum run -n 1 --restart --max-restarts 0 -- {program} 99999"
    settings = dict(
        DRIFTSUM_CHECKPOINTS=FOLDER / name, DRIFTSUM_PATIENCE="2s", DRIFTSUM_CHECKPOINT_EVERY="1s"
    )
    for log in (f"log.{name}.1", f"log.{name}.2"):
        job = start(line, log=log, **settings)
        assert until(lambda: job.poll() is not None or read(log).count("committed") > 30, 40), (  # noqa: B023
            "a job did not start"
        )
    shared += [name] * all("committed" in read(f"log.{name}.{it}") for it in (1, 2))
end(not shared, f"two live jobs train in one folder in the cases {shared}, and must in none")
