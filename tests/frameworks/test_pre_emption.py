"""Under `driftsum run`, SIGTERM costs the Trainer, Accelerate and Lightning no step."""

import signal
from pathlib import Path

import pytest
import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401
from launched import hosts, send  # noqa: F401

PROGRAM = """
import os, signal, sys, time
sys.path += {folders}
import adapters, scripts, driftsum.torch

def point(name):
    print(f"passes {{name}}.")
    if name == "{point}" and os.environ["DRIFTSUM_JOB"] != "requeued":
        os.kill(os.getppid(), signal.SIGTERM)
        time.sleep(1)

scripts.point = point
scripts.MEMORY.comm = driftsum.torch.init_process_group()
print("weights", adapters.script("{module}")()["weights"])
"""
POINTS = [
    ("accelerate_script", "batch 3"),
    ("lightning_script", "second batch 4"),
    ("trainer_script", "substep_end 4"),
]


@pytest.mark.parametrize(("module", "point"), POINTS)
def test_a_pre_empted_job_goes_on_where_it_was(launch, hosts, tmp_path, module, point):  # noqa: F811
    calm = scripts.run(launch, tmp_path / "calm", script(module), 3).results[0]
    folders = [str(Path(it).parent) for it in (__file__, scripts.__file__)]
    program = PROGRAM.format(folders=folders, module=module, point=point)
    job = hosts(3, "--restart", program=program, replica_size=1, checkpoints=tmp_path / "store")
    assert job.exit_codes() == [143] * 3, job.logs()
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(3):
        job.boot(host)
    assert job.exit_codes() == [0] * 3, job.logs()
    for log in map(job.log, range(3)):
        assert log.count(f"passes {point}.") == log.count(f"weights {calm['weights']}") == 1, log


def test_a_resume_waits_in_the_barriers_of_its_epochs_start(launch, hosts, tmp_path):  # noqa: F811
    framework = "accelerate"
    calm = scripts.run(launch, tmp_path / "calm", script("replays_script", framework=framework), 3)
    folders = [str(Path(it).parent) for it in (__file__, scripts.__file__)]
    program = PROGRAM.format(folders=folders, module="replays_script", point="forward 1")
    program = program.replace(')()["weights"]', f', framework="{framework}")()')
    job = hosts(3, "--restart", program=program, replica_size=1, checkpoints=tmp_path / "store")
    assert job.exit_codes() == [143] * 3, job.logs()
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(3):
        job.boot(host)
    assert job.exit_codes() == [0] * 3, job.logs()
    assert all(f"weights {calm.results[0]}" in job.log(it) for it in range(3)), job.logs()


# The `late` ranks stop just before their vote on the step that has passed the point.
IN_A_VOTE = """
import os, sys, time
sys.path += {folders}
import adapters, scripts, driftsum.torch
passed, leave = [], driftsum.Iteration._exit

def leave_late(block, *outcome):
    if "{point}" in passed and not os.path.exists("go on"):
        print("has come", flush=True)
        while int(os.environ["RANK"]) in {late} and not os.path.exists("go on"):
            time.sleep(0.02)
        print("votes", os.getpid(), flush=True)
    return leave(block, *outcome)

scripts.point, driftsum.Iteration._exit = passed.append, leave_late
scripts.MEMORY.comm = driftsum.torch.init_process_group()
print("weights", adapters.script("{module}")()["weights"])
"""


@pytest.mark.parametrize(
    ("module", "point", "late"),
    [(*it, late) for it in [*POINTS, ("lightning_script", "validate 3")] for late in ([1, 2], [0])],
)
def test_a_rank_saves_in_its_vote(launch, hosts, tmp_path, module, point, late):  # noqa: F811
    """If the silent hosts have voted too, the step may yet commit."""
    calm = scripts.run(launch, tmp_path / "calm", script(module), 3).results[0]
    folders = [str(Path(it).parent) for it in (__file__, scripts.__file__)]
    program = IN_A_VOTE.format(folders=folders, module=module, point=point, late=late)
    job = hosts(3, "--restart", program=program, replica_size=1, checkpoints=tmp_path / "store")
    for host in range(3):
        job.until(host, "has come") if host in late else job.until_voted(host)
    send(job.processes(1) + job.processes(2), signal.SIGSTOP)
    (tmp_path / "go on").touch()
    job.until_voted(0)
    job.launchers[0].terminate()
    assert job.exit_codes(0) == [143] and any(tmp_path.glob("store/*/shard-*")), job.logs()
    job.destroy()
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(3):
        job.boot(host)
    assert job.exit_codes() == [0] * 3, job.logs()
    assert "resumes after" in job.log(0) and f"weights {calm['weights']}" in job.log(0), job.logs()
