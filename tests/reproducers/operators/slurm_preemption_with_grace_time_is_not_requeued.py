#!/usr/bin/env python3
"""O5. The Slurm recipe is pre-empted in a partition with PreemptMode=REQUEUE and a GraceTime, on a
private Slurm cluster.

"A job that is pre-empted ... saves itself and is requeued." With --control the partition has no
GraceTime. Needs $CHECKOUT.
"""

import os

from _site import FOLDER, IS_CONTROL, end, read, start

(FOLDER / "commands").write_text(r"""
set -e
sbatch --nodes=2 "$CHECKOUT/deploy/slurm.sbatch" python train.py 99999
for _ in {1..200}; do grep -qs 'committed 30 ' slurm-1.out* && break; sleep 0.2; done
grep -q 'committed 30 ' slurm-1.out*
sbatch --partition=urgent --nodes=2 --exclusive --wrap 'touch urgent-has-run'
for _ in {1..450}; do [[ -e urgent-has-run ]] && break; sleep 0.2; done
[[ -e urgent-has-run ]]
sleep 3
scontrol show job 1 | grep -oE '\b(JobState|Restarts|ExitCode)=\S+' | xargs >verdict
grep -hv committed slurm-1.out; ls saved; grep -i 'JobId=1' slurm/head.log
""")
configuration = f"""PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=DEFAULT GraceTime={0 if IS_CONTROL else 30}
PartitionName=urgent Nodes=ALL PriorityTier=10"""
(FOLDER / "slurm").mkdir()
line = f"bash {os.environ['CHECKOUT']}/tests/support/slurm.sh slurm bash commands"
start(
    line, MORE_CONFIGURATION=configuration, RANKS_PER_NODE=1, DRIFTSUM_CHECKPOINTS=FOLDER / "saved"
).wait(160)
state = read("verdict").strip()
assert state, "the job was not pre-empted"
end(
    "Restarts=0" not in state,
    f"after its pre-emption the job has {state}. It must have been requeued",
)
