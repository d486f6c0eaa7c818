"""Under `driftsum run`, SIGTERM costs the Trainer, Accelerate and Lightning no step."""

from pathlib import Path

import pytest
import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401
from launched import hosts  # noqa: F401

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


@pytest.mark.parametrize(
    ("module", "point"),
    [
        ("accelerate_script", "batch 3"),
        ("lightning_script", "second batch 4"),
        ("trainer_script", "substep_end 4"),
    ],
)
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
