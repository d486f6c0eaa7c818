#!/usr/bin/env python3
"""Under --restart both launchers with ranks are killed before the first checkpoint, so exit code
86 is due.

While the spares' ranks start, the two hosts are launched again. The job trains from 0. It takes
a returning agent with a random id that makes it the root, so they return several times. With
--control they stay away.
"""

import time
from pathlib import Path

from _hosts import IS_CONTROL, TRAIN, Hosts, end, until

IMPORTS = """while os.path.exists(f"{folder}/slow"):
    open(f"{folder}/importing", "w").close()
    time.sleep(0.1)
with driftsum.init("""

with Hosts(4, "--restart --spares 2", patience="1s") as job:
    (job.folder / "saved").mkdir()
    job.settings["checkpoints"] = job.folder / "saved"
    (job.folder / "train.py").write_text(
        Path(TRAIN).read_text().replace("with driftsum.init(", IMPORTS)
    )
    job.program[1] = "train.py"
    job.launch(0, 1, 2, 3)
    assert until(lambda: len(job.commits()) >= 40, 60), "the job did not start"
    (job.folder / "slow").touch()
    for host in (0, 1):
        job.launchers[host].kill()
    assert until((job.folder / "importing").exists, 60), "the spares started no ranks"
    killed, last = time.time(), job.commits()[-1]["count"]
    for turn in range(0 if IS_CONTROL else 10):
        for host in (0, 1) if turn else ():
            job.launchers[host].terminate()
            job.launchers[host].wait(30)
        job.launch(0, 1)
        time.sleep(1.5)
    (job.folder / "slow").unlink()
    until(lambda: job.commits(killed) or job.launchers[2].poll() is not None, 40)
    after, code = job.commits(killed), job.launchers[2].poll()
if after:
    end(after[0]["count"] >= last, f"commit {after[0]['count']} followed commit {last}")
end(code == 86, f"a spare's exit code is {code}")
