#!/usr/bin/env bash
# sbatch --nodes=64 deploy/slurm.sbatch python train.py
#
# One task a node runs `driftsum run`, which restarts that node's ranks when they crash.
# --no-kill keeps the job alive when a node fails.
#SBATCH --job-name=driftsum
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail

DRIFTSUM_TOKEN=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')
export DRIFTSUM_TOKEN

# Each node writes its own hostfile, so that no shared file system is needed.
# shellcheck disable=SC2016
srun --no-kill --kill-on-bad-exit=0 --wait=0 bash -c '
    exec driftsum run -n "${RANKS_PER_NODE:-8}" --restart --host-index "$SLURM_NODEID" \
        --hostfile <(scontrol show hostnames "$SLURM_JOB_NODELIST") -- "$@"' bash "$@"
