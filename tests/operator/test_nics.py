"""With no setting but the token, a job uses every NIC that reaches its other hosts."""

import json
import re

import pytest
from launching import run_together
from wiring import Host, Nic, run_wired

# It sums until the status has what the test waits for. Rank 0 then prints that in both forms.
RANK = """if True:
    import json, subprocess, sys, time, driftsum, numpy
    def ask(*options):
        done = subprocess.run(["driftsum", "status", *options], stdout=subprocess.PIPE, text=True)
        # Without --json, 3 means that it answered, and found something wrong.
        assert done.returncode in ((0,) if options else (0, 3))
        return done.stdout
    least_steps, nics_at_work = map(int, sys.argv[1:])
    with driftsum.init() as comm:
        deadline, done = time.monotonic() + 40, numpy.zeros(1, numpy.int32)
        while not done[0]:
            for _ in range(least_steps):
                gradient = numpy.ones(2_000_000, numpy.float32)
                comm.all_reduce(gradient)
                assert (gradient == comm.world_size).all()
            if comm.rank == 0:
                status, text = ask("--json"), ask()
                nics = [nic for host in json.loads(status)["hosts"] for nic in host["nics"]]
                at_work = sum(nic["sent_bytes"] > 0 for nic in nics)
                done[0] = at_work >= nics_at_work or time.monotonic() > deadline
            comm.all_reduce(done)
        if comm.rank == 0:
            print(f"STATUS {status}{text}")
"""

HOSTS = range(1, 4)


def rails(host, numbers=range(3)):
    return [Nic(f"eth{rail}", f"10.{rail}.0.{host}/24", f"s{rail}") for rail in numbers]


def check(hosts, expected, steps=3, **settings):
    """Checks which NICs of each host carry frames, and that none is blamed. Returns the output."""
    count = sum(len(names.split()) for names in expected)
    output = run_wired(hosts, "python", "-c", RANK, str(steps), str(count), **settings)
    status = json.loads(re.search("STATUS (.*)", output)[1])
    used = [[nic["name"] for nic in it["nics"] if nic["sent_bytes"]] for it in status["hosts"]]
    assert [" ".join(sorted(names)) for names in used] == expected, output
    assert (status["epoch"], status["slow_nics"]) == (0, []), output
    return output


def test_rails_on_separate_subnets_are_all_used_logged_and_shown():
    output = check([Host(rails(host)) for host in HOSTS], ["eth0 eth1 eth2"] * 3, log="info")
    assert output.count("uses the NICs eth0 (10.0.0.2), eth1 (10.1.0.2), eth2 (10.2.0.2)") == 1
    assert re.search(r"NICs +eth0: in use on 3 of 3 hosts, \d+% of the bytes", output)


def test_hosts_whose_nics_differ_in_number_name_and_order():
    renamed = [
        nic._replace(name=name) for nic, name in zip(rails(2), ["z2", "z1", "z0"], strict=True)
    ]
    hosts = [Host(rails(1)), Host(renamed), Host(rails(3, [0, 2]))]
    check(hosts, ["eth0 eth1 eth2", "z0 z1 z2", "eth0 eth2"])


def test_several_nics_on_one_subnet():
    def host(number):
        nics = [Nic(f"eth{it}", f"10.0.0.{3 * number + it}/24", "s0") for it in range(3)]
        script = "echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore"
        for table, nic in enumerate(nics, 100):
            script += f"; ip route add 10.0.0.0/24 dev {nic.name} table {table}"
            script += f"; ip rule add from {nic.address[:-3]} table {table}"
        return Host(nics, script)

    check([host(number) for number in HOSTS], ["eth0 eth1 eth2"] * 3)


def test_routed_rails_with_a_subnet_for_each_host():
    def host(number, order):
        nics = [Nic(f"eth{at}", f"10.{number}.{it}.1/24", f"s{it}") for at, it in enumerate(order)]
        routes = [
            f"ip route add 10.{peer}.{rail}.0/24 dev eth{at}"
            for at, rail in enumerate(order)
            for peer in set(HOSTS) - {number}
        ]
        return Host(nics, "; ".join(routes))

    hosts = [host(1, [0, 1, 2]), host(2, [0, 2, 1]), host(3, [0, 2])]
    check(hosts, ["eth0 eth1 eth2", "eth0 eth1 eth2", "eth0 eth1"])


def test_bridges_and_nics_that_lead_nowhere_do_no_harm():
    """A firewall on `walled` refuses connections, as the machine of an agent that has died does."""
    wall = (
        "chain input { type filter hook input priority 0; iifname walled reject with tcp reset; }"
    )

    def host(number):
        others = [
            Nic("docker0", f"172.17.0.{number}/16", "shared"),
            Nic("mybridge", "172.18.0.1/16", f"own{number}"),
            Nic("storage", f"192.168.9.{number}/24", f"unplugged{number}"),
            Nic("walled", f"192.168.8.{number}/24", "wall"),
        ]
        return Host(rails(number, [0, 1]) + others, f"nft 'table inet wall {{ {wall}; }}'")

    output = check([host(number) for number in HOSTS], ["eth0 eth1"] * 3)
    assert "storage: reaches no other host" in output and "docker0" not in output


def test_a_slow_management_nic_is_no_fault():
    def host(number):
        return Host([Nic("mgmt", f"192.168.0.{number}/24", "office", 20), *rails(number, [0, 1])])

    output = check([host(number) for number in HOSTS], ["eth0 eth1 mgmt"] * 3, steps=20)
    assert "is slow" not in output


def test_a_nic_that_is_dead_at_the_start_is_named_and_used_once_it_works(tmp_path):
    log = tmp_path / "log"
    mend = f"until grep -qs 'eth1 reaches no' {log}; do sleep 0.1; done; ip link set eth1 up"
    script = f"ip link set eth1 down; export DRIFTSUM_LOG_FILE={log}; ({mend}) &"
    check([Host(rails(1)), Host(rails(2), script), Host(rails(3))], ["eth0 eth1 eth2"] * 3)
    assert "NIC eth1 reaches no other host" in log.read_text()


@pytest.mark.parametrize("mbit", [0, 10])
def test_a_listed_nic_that_is_dead_or_slow_from_the_start_is_a_fault(mbit):
    def host(number):
        switch = "s1" if mbit else f"unplugged{number}"
        return Host([*rails(number, [0]), Nic("eth1", f"10.1.0.{number}/24", switch, mbit or 200)])

    program = """if True:
        import driftsum, numpy
        with driftsum.init() as comm:
            named = numpy.zeros(1_000_000, numpy.int32)
            for _ in range(200):
                report = comm.all_reduce(named, op="max")
                if named[0]:
                    break
                named[0] = "eth1" in report.slow_nics
    """
    output = run_wired([host(it) for it in HOSTS], "python", "-c", program, nics="eth0,eth1")
    assert "NIC eth1 is slow" in output


def test_prefixes_and_exclusions():
    hosts = [Host([Nic("mgmt", f"192.168.0.{it}/24", "office"), *rails(it)]) for it in HOSTS]
    check(hosts, ["eth0 eth1 eth2"] * 3, nics="eth")
    check(hosts, ["eth0 eth2"] * 3, nics="^mg,eth1")
    check(hosts, ["eth1 eth2"] * 3, nics="=eth2,eth1")


def test_a_job_on_one_machine_keeps_to_loopback():
    output = run_together(["driftsum", "run", "-n", 2, "--", "python", "-c", RANK, 1, 0])
    assert re.search("NICs +lo: in use on 1 of 1 hosts", output)


# Rank 2 loses the NIC that the hostfile names, and then its agent.
COMEBACK = """if True:
    import os, signal, subprocess, driftsum
    with driftsum.init() as comm:
        comm.barrier()
        if comm.rank == 2:
            subprocess.run("tc qdisc replace dev eth0 root pfifo limit 0".split(), check=True)
        comm.barrier()
        comm.barrier()
        if comm.rank == 2:
            os.kill(comm.agent_pid, signal.SIGKILL)
            try:
                comm.barrier()
            except driftsum.AgentLost:
                comm.rejoin()
        while comm.step < 6:
            assert comm.barrier().members == [0, 1, 2]
"""


def test_a_host_whose_seed_address_is_dead_comes_back_on_another_nic():
    hosts = [Host(rails(host, range(2))) for host in HOSTS]
    run_wired(hosts, "python", "-c", COMEBACK, timeout="60s")


DEAD = "tc qdisc replace dev eth0 root pfifo limit 0"
# As on many hosts with several NICs, each answers only for its own address.
STRICT = "for it in arp_ignore rp_filter; do echo 1 >/proc/sys/net/ipv4/conf/all/$it; done"


@pytest.mark.parametrize("fault", [DEAD, "ip link set eth0 down"], ids=["dead", "down"])
@pytest.mark.parametrize("victim", [0, 2])
@pytest.mark.parametrize("network", ["strict", "numbered unalike"])
def test_a_job_starts_though_the_nic_that_the_hostfile_names_is_dead(network, victim, fault):
    hosts = []
    for index, host in enumerate(HOSTS):
        first, second = rails(host, range(2))
        if network == "numbered unalike":
            second = second._replace(address=f"172.20.0.{7 * host * host}/24")
        script = [STRICT] * (network == "strict") + [fault] * (index == victim)
        hosts.append(Host([first, second], "\n".join(script)))
    output = run_wired(hosts, "python", "examples/all_reduce.py", timeout="60s")
    assert output.count("the sum over 3 ranks is 6") == 3, output
