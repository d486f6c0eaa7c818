"""The Slurm recipe, and the usual ways of using Slurm, on a private cluster."""

import pytest
from counting_job import check_nothing_lost, repeated
from launching import ROOT, run_together
from needs import needs, needs_torch

needs_slurm = needs("sbatch", "slurmd", "slurmctld", "ip")


def on_slurm(slurm, folder, script, *variables):
    command = ["env", f"HOME={folder}", "bash", "-c", f"cd {folder}; {script}"]
    return run_together(["env", *variables, *slurm, *command])


@needs_slurm
@pytest.mark.parametrize(
    "start",
    [
        "env RANK=$i WORLD_SIZE=2",
        pytest.param(
            "python -m torch.distributed.run --nnodes 2 --node-rank $i --master-addr node1"
            " --no-python",
            marks=needs_torch,
        ),
    ],
    ids=["by hand", "torchrun"],
)
def test_a_step_for_each_node(slurm, tmp_path, start):
    (tmp_path / "job").write_text(f"""#!/bin/bash
        export MASTER_ADDR=node1 MASTER_PORT=29500
        for i in 0 1; do
            srun -N1 -n1 -w node$((i + 1)) {start} python {ROOT}/examples/all_reduce.py &
        done
        wait
    """)
    output = on_slurm(slurm, tmp_path, "sbatch --wait -N2 -o out job; cat out")
    assert output.count("the sum over 2 ranks is 3") == 2, output


@needs_slurm
def test_a_batch_script_that_forgets_srun_is_told_so(slurm, tmp_path):
    program = f"python {ROOT}/examples/all_reduce.py"
    script = f"sbatch --wait -n2 -N1 -o out --wrap '{program}; driftsum run -- {program}'; cat out"
    output = on_slurm(slurm, tmp_path, script)
    assert "Start it with srun" in output and "the sum over 1 ranks" in output, output


# It prints far more than pipes and sockets hold, and ends once all ranks are back after the fault.
TRAIN = """
import os, time, numpy, driftsum
with driftsum.init(replica_size=1, max_missing=1, patience=2) as comm:
    comm.share_state(lambda: None, lambda _: None)
    while True:
        may_end = numpy.full(1, float(os.path.exists("noticed")))
        with comm.iteration(lambda: None) as it:
            comm.all_reduce(may_end)
            time.sleep(0.1)
        print(f"{'.' * 99}\\n" * 400, end="")
        if it.committed and may_end[0] == 4:
            break
        if comm.committed == 10:
            open("started", "a")
    print(f"rank {comm.rank} is done")
"""


@needs_slurm
def test_the_slurm_recipe_outlives_its_first_node_and_ends(slurm, tmp_path):
    (tmp_path / "train.py").write_text(TRAIN)
    script = f"""
        RANKS_PER_NODE=1 SPARES=1 sbatch -N5 -o out {ROOT}/deploy/slurm.sbatch python train.py
        until [ -e started ]; do sleep 0.1; done
        ip link set node1 down; kill -KILL $(ip netns pids node1)
        while [ "$(squeue -h -o %N)" != 'node[2-5]' ]; do sleep 0.5; done
        touch noticed
        while [ "$(squeue -h -t running)" ]; do sleep 0.5; done
        grep -hv '[.][.][.]' out.node*
    """
    output = on_slurm(slurm, tmp_path, script, "NODES=5", "MORE_CONFIGURATION=SlurmdTimeout=10")
    assert output.count("is done") == 4, output
    assert not list(tmp_path.glob(".driftsum/*"))


COUNTING = f"{ROOT}/deploy/slurm.sbatch python {ROOT}/tests/support/counting_job.py slow"
SAVING = "RANKS_PER_NODE=1 DRIFTSUM_REPLICA_SIZE=2 DRIFTSUM_CHECKPOINTS=$PWD/store"
# Signals reach every process of a step, and a job starts as soon as it may.
EAGER = "ProctrackType=proctrack/linuxproc\nSchedulerParameters=sched_interval=1"
STEPS = """
    count() { grep -sc "$1" events; }
    train_on() {
        until [[ $(count start) -ge $1 ]]; do sleep 0.1; done
        local goal=$(($(count commit) + 10))
        until [[ $(count commit) -ge $goal ]]; do sleep 0.1; done
    }
    finish() { touch stop; while [ "$(squeue -h)" ]; do sleep 0.2; done; scontrol show job 1; }
"""


@needs_slurm
def test_the_slurm_recipe_loses_nothing_to_a_requeue_or_to_its_time_limit(slurm, tmp_path):
    """Slurm sends SIGUSR1 before the time limit, and a requeued job waits two minutes.

    Slurm refuses one that is hurried into the very second in which its last run was revoked.
    """
    script = f"""true{STEPS}
        hurry() {{
            until [ "$(squeue -h -t pending)" ]; do sleep 0.2; done
            scontrol update job=1 starttime=now+3
        }}
        {SAVING} sbatch -N2 -o out {COUNTING}
        train_on 2; scontrol requeue 1; hurry
        train_on 4; scancel --batch --signal=USR1 1; hurry
        train_on 6; finish; cat out
    """
    output = on_slurm(slurm, tmp_path, script, "MORE_CONFIGURATION=" + EAGER)
    assert "Restarts=2" in output and "JobState=COMPLETED" in output, output
    check_nothing_lost(tmp_path)
    assert not repeated(tmp_path, "attempt"), output


@needs_slurm
def test_the_slurm_recipe_moves_off_a_node_that_is_being_drained(slurm, tmp_path):
    script = f"""true{STEPS}
        {SAVING} SPARES=1 WATCH_EVERY=1 sbatch -N3 -o out {COUNTING}
        train_on 2; scontrol update node=node2 state=drain reason=fan
        train_on 3; finish; cat out
    """
    output = on_slurm(slurm, tmp_path, script, "NODES=3")
    assert "node3 takes rank 1 from node2" in output and "JobState=COMPLETED" in output, output
    check_nothing_lost(tmp_path)
    assert not repeated(tmp_path, "attempt"), output
