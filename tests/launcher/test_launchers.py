"""The examples under the real launchers, with nothing set but the token."""

import re
from pathlib import Path

from launching import ROOT, free_ports, run_together
from needs import needs, needs_torch

SUM = ["python", "examples/all_reduce.py"]
SUMMED = "the sum over 4 ranks is 10"

SURVIVE = """
import os, numpy, driftsum
with driftsum.init(max_missing=1) as comm:
    comm.barrier()
    if comm.rank == 1:
        os.kill(os.getpid(), 9)
    for _ in range(30):
        report = comm.all_reduce(numpy.ones(4))
        os.system("sleep 0.1")
    # One write: `print` makes several, which launchers mix with those of the other ranks.
    os.write(1, f"went on without {report.missing}\\n".encode())
"""
SURVIVED = "went on without [1]"


def whatever_its_exit_code(*command):
    return ["sh", "-c", '"$@"; true', "sh", *command]


def test_driftsum_run():
    assert run_together(["driftsum", "run", "-n", 4, "--", *SUM]).count(SUMMED) == 4


@needs_torch
def test_torchrun():
    torchrun = ["python", "-m", "torch.distributed.run", "--nproc-per-node=4"]
    output = run_together([*torchrun, f"--master-port={free_ports(1)[0]}", "examples/ddp.py"])
    assert output.count("of 4 ends with a loss of 0.0000") == 4, output
    assert run_together([*torchrun, "--standalone", "--no-python", *SUM]).count(SUMMED) == 4


@needs("mpirun")
def test_mpirun():
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", 4, "-x", "DRIFTSUM_TOKEN"]
    assert run_together([*mpirun, *SUM]).count(SUMMED) == 4
    command = whatever_its_exit_code(*mpirun, "--enable-recovery", "python", "-c", SURVIVE)
    assert run_together(command).count(SURVIVED) == 3


@needs("srun", "slurmd", "slurmctld", "ip")
def test_srun(slurm):
    assert run_together([*slurm, "srun", "--nodes=2", "--ntasks=4", *SUM]).count(SUMMED) == 4


@needs("srun", "slurmd", "slurmctld", "ip")
def test_srun_leaves_survivors_running(slurm):
    srun = ["srun", "--nodes=2", "--ntasks=4", "--no-kill", "--kill-on-bad-exit=0", "--wait=0"]
    output = run_together(whatever_its_exit_code(*slurm, *srun, "python", "-c", SURVIVE))
    assert output.count(SURVIVED) == 3, output


@needs("sbatch", "slurmd", "slurmctld", "ip")
def test_the_slurm_script(slurm, tmp_path):
    sbatch = ["sbatch", "--wait", "--nodes=2", f"--output={tmp_path}/output"]
    run_together([*slurm, "env", "RANKS_PER_NODE=2", *sbatch, "deploy/slurm.sbatch", *SUM])
    assert (tmp_path / "output").read_text().count(SUMMED) == 4


@needs("sbatch", "slurmd", "slurmctld", "ip")
def test_status_finds_the_slurm_scripts_job_which_has_a_spare(slurm, tmp_path):
    rank = f"""if True:
        import os, time, driftsum
        with driftsum.init():
            open("{tmp_path}/started", "a")
            while not os.path.exists("{tmp_path}/asked"):
                time.sleep(0.1)
    """
    script = """set -e
        RANKS_PER_NODE=2 SPARES=1 sbatch --wait --nodes=2 --output="$HOME/output" "$@" &
        until [ -e "$HOME/started" ]; do sleep 0.1; done
        env -u DRIFTSUM_TOKEN driftsum status || true
        stat --format='mode %a' "$HOME"/.driftsum/*
        touch "$HOME/asked"
        wait $!
    """
    home = ["env", f"HOME={tmp_path}", f"TMPDIR={tmp_path}"]
    job = ["deploy/slurm.sbatch", "python", "-c", rank]
    output = run_together([*slurm, *home, "sh", "-c", script, "sh", *job])
    assert "2 of 2 ranks" in output and "mode 600" in output, output
    assert not list(tmp_path.glob(".driftsum/*"))


def test_every_example_is_run_by_some_test():
    tests = "".join(path.read_text() for path in (ROOT / "tests").rglob("*.py"))
    examples = [path for path in (ROOT / "examples").rglob("*") if path.suffix in (".py", ".c")]
    named = set(re.findall(r'"(examples/[\w/.]+)"', tests))
    for script in [Path(name) for name in named if name.endswith(".py")]:
        # A module that such a script imports from its own folder is run too.
        imports = re.findall(r"^(?:from|import) (\w+)", (ROOT / script).read_text(), re.MULTILINE)
        named |= {str(script.with_name(f"{module}.py")) for module in imports}
    assert {str(path.relative_to(ROOT)) for path in examples} <= named
