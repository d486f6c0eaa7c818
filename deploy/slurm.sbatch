#!/usr/bin/env bash
# SPARES=2 sbatch --nodes=66 deploy/slurm.sbatch python train.py
#
# One task a node runs `driftsum run`. It restarts that node's ranks when they crash, has a spare
# take over when a node dies, and starts the whole job again if the model is lost. So the program
# must load its last checkpoint as it starts. If it doesn't, change --restart-job to --restart.
# --no-kill keeps the job alive when a node fails.
#SBATCH --job-name=driftsum
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail

DRIFTSUM_TOKEN=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')
export DRIFTSUM_TOKEN
export DRIFTSUM_JOB=${SLURM_JOB_NAME:-driftsum}-$SLURM_JOB_ID
export DRIFTSUM_METRICS_PORT=${DRIFTSUM_METRICS_PORT:-9460}

# The job uses every NIC that reaches the other nodes. To keep it off one, such as that of storage:
# export DRIFTSUM_NICS=^eth4

# To go on training while a node is being replaced, allow for the ranks of one replica:
# export DRIFTSUM_MAX_MISSING=512

# `driftsum status` reads this file, on any machine that has your home. Only you can.
export settings=~/.driftsum/$SLURM_JOB_ID.env
export ended=~/.driftsum/$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}.ended
trap 'rm -rf "$settings" "$ended"' EXIT
(
    umask 077
    mkdir -p "$ended"
    echo "DRIFTSUM_TOKEN=$DRIFTSUM_TOKEN
DRIFTSUM_JOB=$DRIFTSUM_JOB
DRIFTSUM_PORT=${DRIFTSUM_PORT:-}
DRIFTSUM_SEEDS=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | paste -sd,)" >"$settings"
) || echo "driftsum status will not find this job" >&2

# This script and its srun die with the first node, and the job would then hold the other nodes until
# its time limit. So the last of those to finish ends it. That needs a home which the nodes share.
export first_node=$SLURMD_NODENAME
end_the_job_if_orphaned() {
    touch "$ended/$SLURMD_NODENAME" 2>/dev/null || return 0
    local nodes node
    nodes=$(squeue --noheader --jobs="$SLURM_JOB_ID" --format=%N) || return 0
    # Slurm takes a node that has failed off the job's list.
    for node in $(scontrol show hostnames "$nodes"); do
        [[ $node != "$first_node" && -e $ended/$node ]] || return 0
    done
    [[ $node ]] && rm -rf "$settings" "$ended" && scancel "$SLURM_JOB_ID"
}

run_on_node() {
    # Slurm signals the launcher too, and this shell must outlast it.
    trap : TERM INT HUP USR1 USR2
    # Each node writes its own hostfile, so that no shared file system is needed.
    driftsum run -n "${RANKS_PER_NODE:-8}" --restart-job --spares "${SPARES:-0}" \
        --hostfile <(scontrol show hostnames "$SLURM_JOB_NODELIST") --host-index "$SLURM_NODEID" \
        -- "$@"
    local code=$?
    end_the_job_if_orphaned
    return $code
}
export -f end_the_job_if_orphaned run_on_node

# Output that passed through srun would be lost with the first node too. So each node writes a log of its
# own, beside the job's. While the first node lives, it copies those that it can see into the job's.
log=$(readlink "/proc/$$/fd/1")
[[ -f $log ]] || log=slurm-$SLURM_JOB_ID.out
log+=${SLURM_RESTART_COUNT:+.$SLURM_RESTART_COUNT}
logs=()
for node in $(scontrol show hostnames "$SLURM_JOB_NODELIST"); do
    logs+=("$log.$node")
done
truncate --size=0 "${logs[@]}"
srun --no-kill --kill-on-bad-exit=0 --wait=0 --input=none --output="${log//%/%%}.%N" --open-mode=append \
    bash -c 'run_on_node "$@"' bash "$@" &
step=$!
tail --quiet --follow --lines=+1 --pid=$step "${logs[@]}" || true
wait $step
