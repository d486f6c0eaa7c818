#!/usr/bin/env bash
# DRIFTSUM_CHECKPOINTS=/shared/run1 SPARES=2 sbatch --nodes=66 deploy/slurm.sbatch python train.py
#
# One task a node runs `driftsum run`. It restarts that node's ranks when they crash, has a spare
# take over when a node dies, and starts the whole job again if the model is lost. --no-kill keeps
# the job alive when a node fails.
#
# With DRIFTSUM_CHECKPOINTS, a job that is pre-empted or nears its time limit saves itself at a commit,
# is requeued, and goes on from there. Without it, the program must load its own last checkpoint as it
# starts. If it doesn't, change --restart-job to --restart, and --requeue to --no-requeue.
#SBATCH --job-name=driftsum
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# Allow for one iteration and one save.
#SBATCH --signal=B:USR1@180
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
    # The modes are spelled out, since a default ACL overrides the umask.
    install -d -m 700 ~/.driftsum "$ended" && install -m 600 /dev/null "$settings" || exit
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

# `wait` also returns when a trap has run.
outwait() {
    while kill -0 "$1" 2>/dev/null; do wait "$1" || true; done
    wait "$1"
}

run_on_node() {
    # Slurm signals the launcher too, and this shell must outlast it.
    trap : TERM INT HUP USR1 USR2
    # Slurm sends a step's signals to all its processes, and SIGTERM would end a data loader's workers.
    # They ignore this one, and only the launcher gets SIGTERM.
    trap 'kill -TERM $!' WINCH
    # Each node writes its own hostfile, so that no shared file system is needed.
    # The launch is --new since this script has just drawn its token, also after a requeue.
    driftsum run -n "${RANKS_PER_NODE:-8}" --new --restart-job --spares "${SPARES:-0}" \
        --hostfile <(scontrol show hostnames "$SLURM_JOB_NODELIST") --host-index "$SLURM_NODEID" \
        -- "$@" &
    outwait $!
    local code=$?
    end_the_job_if_orphaned
    return $code
}
export -f end_the_job_if_orphaned outwait run_on_node

# Gives spares the ranks of nodes that an administrator or a health check has set to drain. `driftsum
# drain` refuses if that would lose anything. You may also run it yourself.
leave_draining_nodes() {
    local spares=${SPARES:-0} tried='' node
    while ((spares > 0)) && sleep "${WATCH_EVERY:-60}"; do
        for node in $(sinfo --noheader --Node --nodes="$SLURM_JOB_NODELIST" --states=drain --format=%N); do
            [[ $spares -gt 0 && $tried != *"<$node>"* ]] || continue
            tried+="<$node>"
            if DRIFTSUM_SEEDS=$SLURM_JOB_NODELIST driftsum drain "$node"; then spares=$((spares - 1)); fi
        done
    done
}

is_out_of_time=false
stop_in_time() {
    [[ ${DRIFTSUM_CHECKPOINTS:-} ]] || return 0
    is_out_of_time=true
    scancel --signal="$(kill -l WINCH)" "$SLURM_JOB_ID"
}
trap stop_in_time USR1
# If this script ended at a pre-emption, the ranks would lose their time to save.
trap : TERM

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
leave_draining_nodes &
tail --quiet --follow --lines=+1 --pid=$step "${logs[@]}" &
outwait $! || true
outwait $step && exit
code=$?
# With a GraceTime, Slurm requeues only a job that is still running when that time ends.
if $is_out_of_time || [[ $(scontrol show job "$SLURM_JOB_ID") =~ PreemptTime=[0-9] ]]; then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit $code
