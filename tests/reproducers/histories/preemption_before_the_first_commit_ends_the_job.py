#!/usr/bin/env python3
"""Both hosts are pre-empted after `init`, while their ranks still build the model. Two spares are
free, and nothing is lost.

The spares exit with 86. With --control the notice comes after the first commit.
"""

from pathlib import Path

from _hosts import IS_CONTROL, TRAIN, Hosts, end, until

SET_UP = """    if os.environ["MACHINE"][-1] in "01":
        open(f"{folder}/building.{comm.rank}", "w").close()
        time.sleep(8)
    comm.share_state("""

with Hosts(4, "--restart --spares 2", patience="1s") as job:
    (job.folder / "saved").mkdir()
    job.settings["checkpoints"] = job.folder / "saved"
    (job.folder / "train.py").write_text(
        Path(TRAIN).read_text().replace("    comm.share_state(", SET_UP)
    )
    job.program[1] = "train.py"
    job.launch(0, 1, 2, 3)
    assert until(lambda: len(list(job.folder.glob("building.*"))) == 2, 60), "the job did not start"
    assert not IS_CONTROL or job.trains(60, ranks=2), "the job did not train"
    for host in (0, 1):
        job.launchers[host].terminate()
    until(lambda: job.commits(hosts=[2, 3]) or job.launchers[2].poll() is not None, 45)
    goes_on, code, said = job.commits(hosts=[2, 3]), job.launchers[2].poll(), job.log(2)[-600:]
end(
    goes_on,
    "the spares train"
    if goes_on
    else f"the spares did not train, and one's code is {code}:\n{said}",
)
