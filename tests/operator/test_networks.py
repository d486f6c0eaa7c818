"""Jobs start on networks as people have them: behind NAT, on one subnet, with odd names or MTUs."""

import json
import re

import pytest
from wiring import HOSTFILE, NUMBER, Host, Nic, firewall, run_on_each

# It sums until the status has all that the test waits for, and then rank 0 prints it. Each rank
# prints what the kernel has counted on its NICs.
RANK = """if True:
    import json, os, subprocess, sys, time, driftsum, numpy
    with driftsum.init() as comm:
        deadline, done = time.monotonic() + 60, numpy.zeros(1, numpy.int32)
        while not done[0]:
            for _ in range(4):
                gradient = numpy.ones(1_500_000, numpy.float32)
                comm.all_reduce(gradient)
                assert (gradient == comm.world_size).all()
            if comm.rank == 0:
                status = subprocess.check_output(["driftsum", "status", "--json"], text=True)
                done[0] = all(it in status for it in sys.argv[1:]) or time.monotonic() > deadline
            comm.all_reduce(done)
        rows = [line.replace(":", " ").split() for line in open("/proc/net/dev") if "eth" in line]
        counts = {row[0]: [int(row[1]), int(row[9])] for row in rows}
        os.write(1, f"COUNTS {comm.rank} {json.dumps(counts)}\\n".encode())
        if comm.rank == 0:
            os.write(1, f"STATUS {status}".encode())
"""

TORCH_RANK = """if True:
    import datetime, os, sys, torch, torch.distributed as dist
    rank, size = map(int, sys.argv[1:])
    timeout = datetime.timedelta(seconds=100)
    dist.init_process_group("driftsum", os.environ["INIT"], timeout, size, rank)
    dist.all_reduce(ones := torch.ones(100_000))
    assert ones.eq(size).all()
    dist.destroy_process_group()
"""


def train(hosts, *awaited, **settings):
    """Returns the job's status, each host's bytes in and out by NIC, and the output."""
    command = ["env", f"DRIFTSUM_RANK={NUMBER}", "python", "-c", RANK, *awaited]
    settings = {"seeds": "10.9.0.1", "job": "wired", "compress": "off"} | settings
    codes, output = run_on_each(hosts, *command, world_size=len(hosts), **settings)
    assert codes == [0] * len(hosts), output
    status = json.loads(re.search("STATUS (.*)", output)[1])
    assert status["epoch"] == 0, output
    counts = [json.loads(it) for _, it in sorted(re.findall(r"COUNTS (\d+) (.*)", output))]
    return status, counts, output


def train_with_pytorch(hosts):
    codes, output = run_on_each(hosts, "python", "-c", TORCH_RANK, NUMBER, str(len(hosts)))
    assert codes == [0] * len(hosts), output


def assert_sound(status):
    dead_paths = [path for path in status["slow_paths"] if path["dead"] and not path["ended_s_ago"]]
    assert status["dead_nics"] + status["impaired_nics"] + dead_paths == []


def assert_even(counts):
    """No host has relayed for others, and each host's NICs have shared the work both ways."""
    totals = [sum(sent for _, sent in host.values()) for host in counts]
    assert max(totals) < 1.6 * min(totals), counts
    for host in counts:
        for way in zip(*host.values(), strict=True):
            assert min(way) > sum(way) / len(way) / 3, counts


def lan(number, **more):
    return Nic("eth0", f"10.9.0.{number}/24", "lan", **more)


def sysctl(**values):
    return "".join(f"echo {v} >/proc/sys/net/ipv4/conf/all/{k}\n" for k, v in values.items())


def named(hosts_file, name="vm"):
    """Gives the host a name, and an /etc/hosts."""
    inner = f"""hostname {name}; mount -t tmpfs none /mnt
        printf "127.0.0.1 localhost\\n{hosts_file}\\n" >/mnt/hosts; echo multi on >/mnt/host.conf
        mount --bind /mnt/hosts /etc/hosts; RESOLV_HOST_CONF=/mnt/host.conf exec "$@" """
    return f"""set -- unshare --uts --mount sh -ec '{inner}' - "$@"\n"""


def container(number, published, inner="172.17.0.2", script=""):
    """A rank on Docker's default bridge. `published` maps the machine's ports to its own."""
    rules = "".join(
        f"ip daddr 10.9.0.{number} tcp dport {outer} dnat to {inner}:{port}; "
        for outer, port in published.items()
    )
    script += f"""
        unshare --net sleep infinity & box=$!
        while [ "$(readlink /proc/$box/ns/net)" = "$(readlink /proc/$$/ns/net)" ]; do :; done
        ip link add docker0 up type veth peer name eth0 netns $box
        ip address add 172.17.0.1/16 dev docker0
        echo 1 >/proc/sys/net/ipv4/ip_forward
        nft 'table ip nat {{
            chain pre {{ type nat hook prerouting priority -100; {rules} }}
            chain post {{
                type nat hook postrouting priority 100; ip saddr 172.17.0.0/16 masquerade
            }}
        }}'
        nsenter --net --target $box sh -ec 'ip link set lo up; ip link set eth0 up
            ip address add {inner}/16 dev eth0; ip route add default via 172.17.0.1'
        set -- nsenter --net --target $box "$@"
    """
    return Host([lan(number)], script)


SAME_PORT = {14600: 14600, 29500: 29500}


@pytest.mark.parametrize("seeds", ["10.9.0.1", "10.9.0.[1-4]"])
def test_containers_with_one_private_address_talk_to_each_other_directly(seeds):
    status, counts, _ = train([container(it, SAME_PORT) for it in range(1, 5)], seeds=seeds)
    assert_sound(status)
    assert_even(counts)


@pytest.mark.parametrize("told_by", ["seeds", "public_address"])
def test_published_ports_may_differ_from_the_inner_ones(told_by):
    public = {it: f"10.9.0.{it}:{20000 + it}" for it in range(1, 4)}
    script = "export DRIFTSUM_PUBLIC_ADDRESS={}" * (told_by == "public_address")
    hosts = [
        container(it, {20000 + it: 14600}, f"172.17.0.{2 + it // 3}", script.format(address))
        for it, address in public.items()
    ]
    seeds = ",".join(public.values()) if told_by == "seeds" else public[1]
    status, counts, _ = train(hosts, seeds=seeds)
    assert_sound(status)
    assert_even(counts)


def test_a_host_that_can_only_call_out_joins_hosts_with_a_bridge_at_its_private_address():
    bridge = "ip link add docker0 up type bridge; ip address add 172.17.0.2/16 dev docker0"
    status, counts, _ = train([Host([lan(1)], bridge), container(2, {}), Host([lan(3)], bridge)])
    assert_sound(status)
    assert_even(counts)


def test_two_hosts_that_can_only_call_out_are_relayed():
    status, _, _ = train([Host([lan(1)]), container(2, {}), container(3, {})], '"dead":true')
    assert [path["hosts"] for path in status["slow_paths"] if path["dead"]] == [[1, 2]]


def test_a_container_whose_agent_dies_comes_back():
    program = """if True:
        import os, signal, driftsum
        with driftsum.init() as comm:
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
    launcher = ["driftsum", "run", "--hostfile", HOSTFILE, "--host-index", NUMBER, "--"]
    hosts = [container(it, SAME_PORT) for it in range(1, 4)]
    codes, output = run_on_each(hosts, *launcher, "python", "-c", program, job="wired")
    assert codes == [0] * 3, output


@pytest.mark.parametrize("network", ["NAT", "one subnet"])
def test_the_check_dials_every_host_on_every_nic_as_a_job_does(network):
    hosts = [container(it, SAME_PORT) for it in range(1, 4)]
    hosts = hosts if network == "NAT" else on_one_subnet(AS_DOCUMENTED)
    command = ["driftsum", "check", "--hostfile", HOSTFILE, "--host-index", NUMBER, "--wait=100"]
    codes, output = run_on_each(hosts, *command)
    assert codes == [0] * 3 and " - " not in output, output


def test_a_public_address_that_is_no_address_is_refused():
    program = "import driftsum; driftsum.init(public_address='10.9.0.1:http')"
    codes, output = run_on_each([Host([lan(1)])], "python", "-c", program, seeds="10.9.0.1")
    assert codes == [1] and "ConfigError: DRIFTSUM_PUBLIC_ADDRESS is" in output


AS_DOCUMENTED = sysctl(arp_ignore=1, arp_announce=2, rp_filter=2)


def on_one_subnet(script):
    def host(number):
        return Host([lan(number), Nic("eth1", f"10.9.0.{100 + number}/24", "lan")], script)

    return [host(number) for number in range(1, 4)]


def test_nics_on_one_subnet_need_no_routing_rules():
    status, counts, output = train(on_one_subnet(AS_DOCUMENTED))
    assert_sound(status)
    assert "impaired:" not in output
    assert_even(counts)


@pytest.mark.parametrize("strict", [0, 1])
def test_a_subnet_whose_packets_take_the_wrong_nic_is_named_with_the_remedy(strict):
    script = sysctl(arp_ignore=0, rp_filter=strict)
    script += "for it in /proc/sys/net/ipv4/conf/eth*; do echo 0 >$it/rp_filter; done"
    status, _, output = train(on_one_subnet(script), "impaired NICs")
    assert "shares its subnet with eth" in status["impaired_nics"][0]["text"]
    remedy = re.search("NIC eth. is impaired: .*`sysctl (.*?)`", output)[1]
    values = dict(it.removeprefix("net.ipv4.conf.all.").split("=") for it in remedy.split())
    status, counts, _ = train(on_one_subnet(sysctl(**values)))
    assert_sound(status)
    assert_even(counts)


def test_routed_rails_with_32_bit_prefixes_and_only_default_routes_are_all_used():
    def host(number):
        nics = [Nic(f"eth{it}", f"10.{9 + it}.0.{number}/32", f"s{it}") for it in range(2)]
        routes = "ip route add default dev eth0; ip route add default dev eth1 metric 200"
        return Host(nics, sysctl(rp_filter=2) + routes)

    status, counts, _ = train([host(number) for number in range(1, 4)])
    assert_sound(status)
    assert_even(counts)


def test_a_rail_with_no_route_of_its_own_is_named():
    def host(number):
        nics = [lan(number), Nic("eth1", f"10.10.0.{number}/32", "s1")]
        return Host(nics, "ip route add default dev eth0")

    status, _, _ = train([host(1), host(2)], "impaired NICs")
    assert {(it["nic"], it["text"][:15]) for it in status["impaired_nics"]} == {
        ("eth1", "it has no route")
    }


@pytest.mark.parametrize("second", ["fd00:1::{}/64", "fd00::10{}/64"], ids=["two", "one subnet"])
def test_only_ipv6(second):
    def host(number):
        nics = [Nic("eth0", f"fd00::{number}/64", "lan"), Nic("eth1", second.format(number), "lan")]
        return Host(nics, "while ip address | grep -q tentative; do sleep 0.1; done")

    status, counts, _ = train([host(1), host(2)], seeds="fd00::1")
    assert_sound(status)
    assert_even(counts)


def test_a_path_that_loses_full_size_packets_is_used_with_small_ones_and_named():
    hosts = [Host([lan(1, mtu=9000)]), Host([lan(2, mtu=9000, port_mtu=1500)])]
    status, _, output = train(hosts, "impaired NICs")
    assert status["impaired_nics"][0]["kind"] == "mtu"
    assert "NIC eth0 is impaired: full-size packets" in output


def test_hosts_may_have_unequal_mtus():
    status, _, _ = train([Host([lan(1, mtu=9000)]), Host([lan(2)]), Host([lan(3, mtu=1400)])])
    assert_sound(status)


@pytest.mark.parametrize("verdict", ["drop", "reject", "reject with tcp reset"])
def test_a_port_that_is_blocked_one_way_costs_nothing(verdict):
    wall = firewall(f"iifname eth0 tcp dport 14600 {verdict}")
    status, counts, _ = train([Host([lan(1)]), Host([lan(2)], wall), Host([lan(3)])])
    assert_sound(status)
    assert_even(counts)


def test_nics_that_cannot_be_paired_still_give_one_lane():
    """Each host lists its NICs in its own order, and has no route between its networks."""

    def host(number, order):
        nics = [lan(number), Nic("eth1", f"10.{10 + number}.0.1/24", f"own{number}")]
        return Host(nics, f"export DRIFTSUM_NICS={order}")

    status, _, _ = train([host(1, "eth0,eth1"), host(2, "eth1,eth0")], "impaired NICs")
    assert "no pair of NICs connects" in status["impaired_nics"][0]["text"]


@pytest.mark.parametrize(
    ("at_home", "elsewhere"),
    [
        ("127.0.1.1 head", "10.9.0.1 head"),
        ("10.1.0.1 head\\n10.2.0.1 head\\n10.9.0.1 head", "10.2.0.1 head\\n10.9.0.1 head"),
    ],
    ids=["loopback", "several"],
)
def test_a_seeds_name_may_have_addresses_that_lead_nowhere(at_home, elsewhere):
    bridge = Nic("docker0", "10.1.0.1/24", "own")
    head = Host([lan(1), bridge, Nic("storage", "10.2.0.1/24", "own")], named(at_home))
    other = Host([lan(2)], "ip route add default dev eth0\n" + named(elsewhere))
    status, _, _ = train(
        [head._replace(script=sysctl(arp_ignore=1) + head.script), other], seeds="head"
    )
    assert_sound(status)


def test_pytorchs_tcp_store_may_be_known_to_its_own_host_as_loopback():
    def host(number, store):
        return Host([lan(number)], f"export INIT=tcp://{store}:29500")

    train_with_pytorch([host(1, "127.0.0.1"), host(2, "10.9.0.1")])


def test_pytorchs_file_store_is_enough_to_find_the_other_hosts(tmp_path):
    def host(number):
        nics = [Nic("eno1", f"192.168.{number}.1/24", f"own{number}"), lan(number)]
        script = f"export INIT=file://{tmp_path}/store\n"
        return Host(nics, script + named(f"10.9.0.{number} node", "node"))

    train_with_pytorch([host(1), host(2)])


def test_gloos_nic_is_used_if_only_the_stores_port_is_open_on_the_other():
    def host(number):
        script = "export INIT=tcp://10.9.0.1:29500 GLOO_SOCKET_IFNAME=wg0\n"
        script += firewall("iifname eth0 tcp dport 14600-14663 drop")
        return Host([lan(number), Nic("wg0", f"100.64.0.{number}/24", "vpn")], script)

    train_with_pytorch([host(1), host(2)])


@pytest.mark.parametrize("other", ["container", "machine"])
def test_pytorch_starts_in_a_container_with_nothing_but_its_store(other):
    """If the other host can be dialled, only the store's port need be published."""
    script = "export INIT=tcp://10.9.0.1:29500"
    hosts = {
        "container": [container(it, SAME_PORT, script=script) for it in (1, 2)],
        "machine": [container(1, {29500: 29500}, script=script), Host([lan(2)], script)],
    }
    train_with_pytorch(hosts[other])
