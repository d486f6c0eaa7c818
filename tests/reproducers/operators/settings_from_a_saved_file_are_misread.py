#!/usr/bin/env python3
"""O10. Settings come from an env file with CRLF, or a near miss is typed. With --control the file
has LF, and the names are right.
"""

from _site import FOLDER, IS_CONTROL, end, read, start, until

faults = []
lines = [
    f"DRIFTSUM_CHECKPOINTS={FOLDER}/run1",
    "DRIFTSUM_JOB=run1",
    f"DRIFTSUM_TOKEN={'7' * 32}",
    "DRIFTSUM_PATIENCE=5s",
    "",
]
for log, line_end in [("log.1", "\n"), ("log.2", "\n" if IS_CONTROL else "\r\n")]:
    (FOLDER / "job.env").write_bytes(line_end.join(lines).encode())
    job = start(
        "set -a; . ./job.env; exec driftsum run -n 2 --restart --max-restarts 0 -- python "
        "train.py 99999",
        log=log,
    )
    assert until(lambda: read(log).count("committed") > 20 or job.poll() is not None, 40), (  # noqa: B023
        "the job did not start"
    )
    if job.poll() is None and start("set -a; . ./job.env; driftsum status", log="status").wait(60):
        faults.append("status can't find a job with that job's own env file")
    job.terminate(), job.wait(30)
if "begins at 0" in read("log.2"):
    faults.append("the job began at 0 beside its checkpoints")
name = "DRIFTSUM_ENCRYPT" if IS_CONTROL else "DRIFTSUM_ENCRYPTION"
if not start("driftsum run -n 2 -- python train.py 2", **{name: 1}).wait(
    60
) and "no setting" in read("log"):
    faults.append(f"{name}=1 trained unencrypted")
end(
    not faults,
    "; ".join(faults) + ". Each must work, or be refused"
    if faults
    else "all settings worked, or were refused",
)
