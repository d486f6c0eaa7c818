"""`driftsum check` names what is wrong with a network, and nothing else."""

import json
import os
import re

import pytest
from launching import run_together
from needs import needs
from wiring import HOSTFILE, NUMBER, Host, Nic, firewall, run_on_each

CHECK = ["driftsum", "check", "--hostfile", HOSTFILE]
RUN = ["env", "DRIFTSUM_JOB=wired", "driftsum", "run", "--hostfile", HOSTFILE]
VICTIM = r"eth1 of host 2 \(10.0.0.3, 10.0.0.3\): "


def cluster(count=3, script="", everywhere="", **victim):
    """Hosts with two NICs. The last one runs `script`, and its `eth1` has the fields `victim`."""

    def nics(number):
        return [Nic(f"eth{it}", f"10.{it}.0.{number}/24", f"s{it}", mtu=9000) for it in range(2)]

    first, second = nics(count)
    last = Host([first, second._replace(**victim)], everywhere + script)
    return [*(Host(nics(number), everywhere) for number in range(1, count)), last]


def check(hosts, *expected):
    """Each of `expected` is a fault's kind and a pattern for its text. There must be no other."""
    codes, output = run_on_each(hosts, *CHECK, "--json", "--wait=100")
    report = json.loads(re.search(r'{".*"wrong".*', output)[0])
    faults = [(it["kind"], it["text"]) for it in report["findings"] if it["kind"] != "note"]
    assert [kind for kind, _ in faults] == [kind for kind, _ in expected], output
    for (_, text), (_, pattern) in zip(faults, expected, strict=True):
        assert re.match(pattern, text), output
    assert codes == [3 if expected else 0] * len(hosts), output
    return report


def test_a_healthy_cluster_passes_with_a_management_network_and_nics_that_lead_nowhere():
    hosts = cluster()
    for number, host in enumerate(hosts, 1):
        host.nics.append(Nic("mgmt", f"192.168.0.{number}/24", "office", 20))
        host.nics.append(Nic("usb0", f"192.168.{number}.1/24", f"own{number}"))
    rows = check(hosts)["nics"]
    assert len(rows) == 12
    for row in rows:
        most = {"eth0": 200, "eth1": 200, "mgmt": 20}.get(row["nic"])
        rates = row["send_mbit_s"], row["receive_mbit_s"]
        assert all(0 < it < 1.5 * most if most else it is None for it in rates), row


@pytest.mark.parametrize(
    ("fault", "kind", "text"),
    [
        ({"switch": "unplugged"}, "dead_nic", "no packet gets through"),
        ({"script": "ip link set eth1 down"}, "dead_nic", "no packet gets through"),
        ({"script": "ip address flush eth1"}, "dead_nic", "it has no address"),
        ({"mbit": 20}, "slow_nic", r"it sends \d+ of \d+ Mbit/s, and receives"),
        ({"mtu": 1500}, "wrong_mtu", "it has 1500, where the NICs that it talks to have 9000"),
        ({"port_mtu": 1500}, "wrong_mtu", "small packets pass"),
        (
            {"script": firewall("iifname eth1 tcp dport 14600 drop")},
            "blocked_port",
            ".* port 14600, for incoming connections",
        ),
    ],
    ids=["unplugged", "down", "no address", "slow", "MTU", "switch's MTU", "firewall"],
)
def test_one_nics_fault_is_named(fault, kind, text):
    check(cluster(**fault), (kind, VICTIM + text))


def test_a_port_that_is_blocked_on_a_whole_rail_is_not_taken_for_a_dead_switch():
    hosts = cluster(everywhere=firewall("iifname eth1 tcp dport 14600 drop"))
    check(hosts, ("blocked_port", "eth1 on all of 3 hosts"))


def test_a_host_that_is_short_of_processors_has_no_slow_nic():
    """The links are faster than any host, and the last has a third of one core."""
    one_core = f"taskset -c {max(os.sched_getaffinity(0))}"
    script = 2 * f"{one_core} sh -c 'while :; do :; done' &\n"
    script += f'export DRIFTSUM_AGENT_BINDING=keep; set -- {one_core} "$@"'
    nics = [[Nic("eth0", f"10.0.0.{it}/24", "s0", 100_000, 9000)] for it in range(1, 4)]
    check([Host(nics[0]), Host(nics[1]), Host(nics[2], script)])


def test_between_two_hosts_both_ends_are_named():
    check(cluster(2, mbit=20), ("slow_nic", "eth1 of host 0 .* or eth1 of host 1"))


def test_an_absent_host_is_named():
    codes, output = run_on_each(cluster(2, script="exit"), *CHECK, "--wait=3")
    assert codes == [3, 0]
    assert re.search("absent host +10.0.0.2 has not been heard from", output), output


def test_it_runs_as_several_ranks_a_host_in_the_real_jobs_environment(tmp_path):
    command = [*RUN, "-n2", "--restart", "--", "driftsum", "check", "--wait=100"]
    settings = {"replica_size": 8, "max_missing": 2, "checkpoints": tmp_path}
    codes, output = run_on_each(cluster(), *command, **settings)
    assert codes == [0] * 3 and not any(tmp_path.iterdir()), output
    assert len(re.findall(r"eth\d +10.\d.0.\d +9000 +\d+ +\d+\n", output)) == 6, output
    assert re.search("wrong +nothing", output)


@needs("srun", "slurmd", "slurmctld", "ip")
def test_srun_starts_it(slurm):
    output = run_together([*slurm, "srun", "-N2", "--ntasks-per-node=1", "driftsum", "check"])
    assert re.search(r"node2 +eth0 +10.0.0.2 +1500 +\d+ +\d+\n", output), output


def test_one_command_checks_all_hosts_through_ssh(tmp_path):
    ssh = tmp_path / "ssh"
    ssh.write_text(f'exec nsenter --net --target "$(cat {tmp_path}/$1)" sh -c "$2"')
    script = f"""
        sleep infinity & echo $! >{tmp_path}/10.0.0.$(({NUMBER} + 1))
        [ {NUMBER} = 0 ] || exit 0
        until [ -s {tmp_path}/10.0.0.2 -a -s {tmp_path}/10.0.0.3 ]; do sleep 0.05; done
        HOME={tmp_path} exec {" ".join(CHECK)} --wait=100 --via 'sh {ssh}'
    """
    codes, output = run_on_each(cluster(switch="unplugged"), "sh", "-c", script, token="")
    assert codes[0] == 3 and re.search(f"dead NIC +{VICTIM}", output), output


def test_on_one_machine_it_has_only_sums_to_check_and_alone_it_says_how_to_start():
    output = run_together(["driftsum", "run", "-n2", "--", "driftsum", "check"])
    assert re.search("wrong +nothing", output)
    with pytest.raises(AssertionError, match="Give --hostfile"):
        run_together(["driftsum", "check"])


@pytest.mark.parametrize("count", [2, 3])
def test_bench_fails_on_a_dead_nic(count):
    hosts = cluster(count, switch="unplugged")
    codes, output = run_on_each(hosts, *RUN, "--", "driftsum", "bench", "-e", "1MiB", "-n2")
    assert codes == [3] * count, output
    assert f"lack a dead NIC: eth1 of host {count - 1}" in output


@pytest.mark.parametrize("prefix", ["24", "32"])
def test_status_names_a_nic_that_was_dead_from_the_start(prefix):
    program = """if True:
        import subprocess, time, driftsum
        with driftsum.init() as comm:
            deadline = time.monotonic() + 60
            while comm.rank == 0 and time.monotonic() < deadline:
                done = subprocess.run(["driftsum", "status"], capture_output=True, text=True)
                if "dead NICs" in done.stdout:
                    print(done.stdout, "status exits with", done.returncode)
                    break
            comm.barrier()
    """
    hosts = cluster(switch="unplugged", everywhere="ip route replace 10.1.0.0/24 dev eth1")
    for nics, _ in hosts:
        nics[1] = nics[1]._replace(address=nics[1].address[:-2] + prefix)
    codes, output = run_on_each(hosts, *RUN, "--", "python", "-c", program)
    assert codes == [0] * 3 and "status exits with 3" in output, output
    assert re.search(rf"dead NICs +{VICTIM}it has reached no other host.*\n.*slow NICs", output)
