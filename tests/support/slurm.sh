#!/usr/bin/env bash
# Runs a command on a private Slurm cluster of $NODES nodes, or of two, which ends with it. Needs root.
#
#   tests/support/slurm.sh FOLDER COMMAND...
#
# Each node is a network namespace with a name and an address of its own.
set -euo pipefail
[[ $$ == 1 ]] || exec unshare --net --uts --pid --mount-proc --kill-child bash "$0" "$@"

folder=$(realpath "$1")
count=${NODES:-2}
export SLURM_CONF=$folder/slurm.conf
cat >"$SLURM_CONF" <<END
ClusterName=test
SlurmctldHost=head
SlurmUser=root
AuthType=auth/none
CredType=cred/none
MpiDefault=none
ProctrackType=proctrack/pgid
TaskPlugin=task/none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
${MORE_CONFIGURATION:-}
StateSaveLocation=$folder
SlurmctldPidFile=$folder/head.pid
SlurmdPidFile=$folder/%n.pid
SlurmdSpoolDir=$folder/%n
NodeName=node[1-$count] CPUs=2
PartitionName=all Nodes=ALL Default=YES
END

printf '127.0.0.1 localhost\n10.0.0.9 head\n' >"$folder/hosts"
for number in $(seq "$count"); do echo "10.0.0.$number node$number"; done >>"$folder/hosts"
mount --bind "$folder/hosts" /etc/hosts
mount -t tmpfs tmpfs /run
hostname head
ip link set lo up
ip link add switch up type bridge
ip address add 10.0.0.9/24 dev switch
slurmctld -D &>"$folder/head.log" &

for number in $(seq "$count"); do
    node=node$number
    mkdir "$folder/$node"
    ip netns add "$node"
    ip link add "$node" up master switch type veth peer eth0 netns "$node"
    ip -netns "$node" link set lo up
    ip -netns "$node" link set eth0 up
    ip -netns "$node" address add "10.0.0.$number/24" dev eth0
    nsenter --net=/run/netns/"$node" unshare --uts sh -c "hostname $node && exec slurmd -D" \
        &>"$folder/$node.log" &
done

until [[ $(sinfo --noheader --format='%D %t' 2>/dev/null) == "$count idle" ]]; do
    ((SECONDS < 60)) || { tail "$folder"/*.log >&2; exit 1; }
    sleep 0.1
done
"${@:2}"
