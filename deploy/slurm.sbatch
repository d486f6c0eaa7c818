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
settings=~/.driftsum/$SLURM_JOB_ID.env
trap 'rm -f "$settings"' EXIT
(
    umask 077
    mkdir -p ~/.driftsum
    echo "DRIFTSUM_TOKEN=$DRIFTSUM_TOKEN
DRIFTSUM_JOB=$DRIFTSUM_JOB
DRIFTSUM_PORT=${DRIFTSUM_PORT:-}
DRIFTSUM_SEEDS=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | paste -sd,)" >"$settings"
) || echo "driftsum status will not find this job" >&2

# Each node writes its own hostfile, so that no shared file system is needed.
# shellcheck disable=SC2016
srun --no-kill --kill-on-bad-exit=0 --wait=0 bash -c '
    exec driftsum run -n "${RANKS_PER_NODE:-8}" --restart-job --spares "${SPARES:-0}" \
        --hostfile <(scontrol show hostnames "$SLURM_JOB_NODELIST") --host-index "$SLURM_NODEID" \
        -- "$@"' bash "$@"
