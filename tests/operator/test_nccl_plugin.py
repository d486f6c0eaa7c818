"""The shipped plugin for NCCL, through NCCL's C interface. The ring checks every element.

Each test waits until something has happened, and never for a time.
"""

import contextlib
import json
import random
import re
import select
import subprocess
import sys
import time
from pathlib import Path

import pytest
from launching import ROOT, environment, run_together

sys.path.insert(0, str(ROOT))
from testing.nccl.network import Network
from testing.nccl.ring import HANG_SECONDS, Ring, build, part_of_nccl, plain_tcp, shipped_plugin

# The ranks of a host, and the channels and bytes of a rank. Only small messages are copied.
LARGE, SMALL = (2, 2, 3_000_000), (2, 2, 4096)


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    build(folder := tmp_path_factory.mktemp("programs"))
    return folder


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def wire(stack):
    def wire(hosts=2, nics=4, mbit=200, **options):
        try:
            return stack.enter_context(Network(hosts, nics, mbit, **options))
        except PermissionError as error:
            pytest.skip(str(error))

    return wire


@pytest.fixture
def start(stack, programs):
    def start(network, shape, plugin=None, **variables):
        variables = {"DRIFTSUM_NCCL_INNER": programs / "tcp.so"} | variables
        ring = Ring(network, programs, plugin or shipped_plugin(), shape, **variables)
        return stack.enter_context(ring)

    return start


def unwell_paths(ring, nic):
    return sum(-1 if it.is_well else 1 for it in ring.changes() if it.nic == nic)


def ranks_of(ring):
    pid = ring.process.pid
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def launchers(network, tmp_path, *arguments):
    """A command for each host, which runs `driftsum run` there."""
    hosts = range(network.hosts)
    hostfile = tmp_path / "hosts"
    hostfile.write_text("".join(f"{network.address(it, network.nics)}\n" for it in hosts))
    variables = [f"{name}={value}" for name, value in plain_tcp(network).items()]
    run = ["env", *variables, "driftsum", "run", "--hostfile", hostfile, *arguments]
    return [[*network.on(host), *map(str, run)] for host in hosts]


@pytest.mark.parametrize("state", ["slow", "dead"])
def test_messages_leave_a_bad_nic_and_return_once_it_is_mended(wire, start, state):
    ring = start(network := wire(), LARGE)
    ring.make_calls(2)
    network.change(0, 1, state)
    ring.until(lambda: unwell_paths(ring, "rail1") == 2)
    ring.make_calls(5)
    network.mend()
    ring.until(lambda: unwell_paths(ring, "rail1") == 0)
    for rail in 0, 2, 3:
        network.change(1, rail, "dead")
    ring.make_calls(3)
    ring.finish()


@pytest.mark.parametrize("shape", [LARGE, SMALL], ids=["large", "small"])
@pytest.mark.parametrize("ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_its_own_tcp_and_its_notes_outlast_any_nic(wire, start, shape, ipv6):
    network = wire(nics=3, front=False, ipv6=ipv6)
    network.change(0, 0, "dead")
    ring = start(network, shape, DRIFTSUM_NCCL_INNER="")
    ring.make_calls(3)
    network.change(1, 1, "dead")
    ring.make_calls(3)
    ring.finish()


@pytest.mark.parametrize(
    ("size", "variables"),
    [
        (4096, {}),
        (1_000_000, {"DRIFTSUM_NCCL_INNER": "tcp"}),
        (100_000, {"PLAINTCP_STRICT": 100}),
        (100_000, {"PLAINTCP_STRICT": 100, "RING_FUSE": 1}),
    ],
    ids=["copied", "own tcp", "hostile", "hostile and fused"],
)
def test_sums_are_right_under_random_faults(wire, start, size, variables):
    network, rng = wire(hosts=3, nics=8 if "RING_FUSE" in variables else 4), random.Random(1)
    ring = start(network, (1, 4, size), **variables)
    for _ in range(8):
        network.change_at_random(rng)
        ring.make_calls(10)
    ring.finish()
    assert ring.changes()


@pytest.mark.alone
def test_late_and_stopped_ranks_raise_no_alarm(wire, start):
    ring = start(wire(hosts=3), LARGE, RING_LATE_MS=300)
    ring.make_calls(2)
    for rank in ranks_of(ring):
        subprocess.run(f"kill -STOP {rank}; sleep 0.4; kill -CONT {rank}", shell=True, check=True)
        ring.make_calls(4)
    ring.finish()
    assert not ring.changes(), ring.remarks()


@pytest.mark.parametrize("version", [10, 11, 12])
def test_nccl_loads_each_version(wire, start, programs, version):
    pytest.importorskip("nvidia.nccl")
    loader = part_of_nccl(f"getNcclNet_v{version}") | {"BUILTIN_LOAD": shipped_plugin()}
    ring = start(network := wire(), LARGE, programs / "builtin.so", PLAINTCP_STRICT=500, **loader)
    ring.make_calls(2)
    network.change(0, 1, "dead")
    ring.make_calls(3)
    ring.finish()


@pytest.mark.parametrize("version", [11, 12])
def test_it_wraps_the_newer_versions(wire, start, programs, version):
    inner = programs / f"tcp{version}.so"
    ring = start(network := wire(), LARGE, DRIFTSUM_NCCL_INNER=inner, RING_FUSE=1)
    network.change(0, 0, "dead")
    ring.make_calls(3)
    ring.finish()


def test_communicators_come_and_go_and_nccl_unloads_the_plugin_between_them(programs):
    script = """if True:
        import _ctypes, os, struct
        from ctypes import *
        def call(index, *arguments):
            assert CFUNCTYPE(c_int)(table[index])(*arguments) == 0
        INIT, PROPERTIES, FINALIZE = 1, 3, 20
        live = c_int.in_dll(CDLL(os.environ["DRIFTSUM_NCCL_INNER"]), "live_contexts")
        for _ in range(3):
            library, contexts = CDLL(os.environ["NCCL_NET_PLUGIN"]), [c_void_p(), c_void_p()]
            table = (c_void_p * 22).in_dll(library, "ncclNetPlugin_v12")
            for context in contexts:
                call(INIT, byref(context), c_uint64(5), byref(c_int(-1)), None, None)
            call(FINALIZE, contexts[0])
            call(PROPERTIES, 0, properties := create_string_buffer(128))
            assert struct.unpack_from("QQihh", properties, 104) == (1 << 30, 1 << 30, 1, 7, 9)
            assert live.value == 1
            call(FINALIZE, contexts[1])
            assert live.value == 0
            _ctypes.dlclose(library._handle)
    """
    command = ["driftsum", "run", "--nccl-detour", "--", sys.executable, "-c", script]
    run_together(command, nccl_inner=programs / "tcp12.so")


def test_stray_datagrams_change_nothing(wire, start):
    ring = start(network := wire(), SMALL)
    ring.make_calls(2)
    script = """if True:
        import random, socket
        lines = open("/proc/net/udp6").readlines()[1:] + open("/proc/net/udp").readlines()[1:]
        assert lines
        out = socket.socket(type=socket.SOCK_DGRAM)
        for port in (int(line.split()[1].split(":")[1], 16) for line in lines):
            for size in *range(80), 2047, 2048, 60_000:
                out.sendto(random.randbytes(size), ("127.0.0.1", port))
    """
    subprocess.run([*network.on(0), sys.executable, "-c", script], check=True)
    ring.make_calls(20)
    ring.finish()


def start_hosts_apart(stack, network, programs, folder, tokens):
    """A ring whose hosts have no parent in common, which would end all as soon as one failed."""
    command = [programs / "ring", shipped_plugin(), "-", network.hosts, 1, 2, 1_000_000, folder]
    for host, token in enumerate(tokens):
        env = environment(token=token) | plain_tcp(network) | {"RING_HOST": str(host)}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        process = subprocess.Popen([*network.on(host), *map(str, command)], env=env, **pipes)
        stack.enter_context(process)
        stack.callback(process.kill)
        yield process


def test_a_rank_with_another_token_is_refused(wire, stack, programs, tmp_path):
    hosts = list(start_hosts_apart(stack, wire(), programs, tmp_path, ["one", "other"]))
    (first, *_), _, _ = select.select([it.stderr for it in hosts], [], [], HANG_SECONDS)
    assert "has another DRIFTSUM_TOKEN" in first.read()


def test_the_death_of_a_rank_is_an_error_and_no_fault_of_a_nic(wire, stack, programs, tmp_path):
    survivor, victim = start_hosts_apart(stack, wire(), programs, tmp_path, ["same"] * 2)
    assert victim.stdout.readline().startswith("call")
    victim.kill()
    _, errors = survivor.communicate(timeout=HANG_SECONDS)
    assert survivor.returncode == 1
    assert "that rank does not answer" in errors and "slow or dead" not in errors


@pytest.mark.parametrize(
    ("variables", "reason"),
    [
        ({"DRIFTSUM_NCCL_INNER": "/no/such.so"}, "cannot load DRIFTSUM_NCCL_INNER: /no/such.so"),
        ({"DRIFTSUM_NCCL_INNER": "libm.so.6"}, "has none of ncclNetPlugin_v10"),
        ({"DRIFTSUM_NCCL_INNER": shipped_plugin()}, "and not this one"),
        ({"PLAINTCP_NICS": "absent"}, "the wrapped plugin did not start"),
        ({"DRIFTSUM_NCCL_INNER": "tcp", "NCCL_SOCKET_IFNAME": "x"}, "matches NCCL_SOCKET_IFNAME"),
    ],
)
def test_it_says_why_it_cannot_start(wire, start, variables, reason):
    ring = start(wire(nics=1), SMALL, **variables)
    assert ring.process.wait(HANG_SECONDS) == 1
    assert reason in ring.remarks()


@pytest.mark.parametrize("name", ["AWS Libfabric", "Libfabric", "OFI"])
def test_it_refuses_to_wrap_the_plugin_of_aws(wire, start, tmp_path, name):
    source = f'const char *ncclNetPlugin_v10[20] = {{"{name}"}};'
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "aws.so"]
    subprocess.run(command, input=source, text=True, check=True)
    ring = start(wire(nics=1), SMALL, DRIFTSUM_NCCL_INNER=tmp_path / "aws.so")
    assert ring.process.wait(HANG_SECONDS) == 1
    assert "is AWS's plugin" in ring.remarks()


@pytest.mark.parametrize(
    ("before", "inner"),
    [("", ""), ("none", ""), ("ofi", "libnccl-net-ofi.so"), ("/a/b.so", "/a/b.so")],
)
def test_the_flag_makes_nccl_insist_on_the_plugin_and_wraps_the_former_one(before, inner):
    show = 'echo "<$NCCL_NET_PLUGIN $NCCL_NET $DRIFTSUM_NCCL_INNER>"'
    launcher = ["env", f"NCCL_NET_PLUGIN={before}", "driftsum", "run"]
    output = run_together([*launcher, "--nccl-detour", "--", "sh", "-c", show])
    assert f"<{shipped_plugin()} Detour {inner}>" in output
    assert f"<{before}  >" in run_together([*launcher, "--", "sh", "-c", show])


def test_the_status_and_the_metrics_name_the_nic(wire, stack, programs, tmp_path):
    network = wire(hosts=3)
    rank = f"""if True:
        import os, subprocess, driftsum
        comm = driftsum.init()
        os.environ["RING_HOST"] = str(comm.rank)
        plugin = os.environ["NCCL_NET_PLUGIN"]
        subprocess.run(["{programs}/ring", plugin, "-", "3", "1", "4", "6000000", "{tmp_path}"])
    """
    env = environment(job="ring", nics="front", metrics_port=9464, nccl_inner=programs / "tcp.so")
    for command in launchers(network, tmp_path, "--nccl-detour", "--", sys.executable, "-c", rank):
        launcher = subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL)
        stack.enter_context(launcher)
        stack.callback(launcher.terminate)
    network.change(2, 1, "dead")

    def ask(*command):
        return subprocess.run([*network.on(0), *command], env=env, capture_output=True).stdout

    deadline = time.monotonic() + HANG_SECONDS
    while not (slow := json.loads(ask("driftsum", "status", "--json") or "{}").get("slow_nics")):
        assert time.monotonic() < deadline
        time.sleep(0.5)
    assert [(it["host"], it["nic"]) for it in slow] == [(2, "nccl:rail1")]
    fetch = "import http.client as h; c = h.HTTPConnection('127.0.0.1', 9464); "
    fetch += "c.request('GET', '/metrics/job'); print(c.getresponse().read().decode())"
    page = ask(sys.executable, "-c", fetch).decode()
    assert re.search(r'^driftsum_nic_slow\{.*host="2".*nic="nccl:rail1"\} 1', page, re.MULTILINE)


def test_the_check_times_each_gpu_with_each_nic_and_finds_a_dead_one(wire, programs, tmp_path):
    network = wire(nics=3, mbit=1000)
    network.change(1, 2, "dead")
    rank = ["env", f"LD_LIBRARY_PATH={programs}", "PLAINTCP_STRICT=1000", "driftsum", "nccl-check"]
    commands = launchers(network, tmp_path, "--", *rank)
    output = run_together(*commands, job="check", nics="front", nccl_inner=programs / "tcp.so")
    rows = re.findall(r"(host|GPU \d) +[\d.]+ +[\d.]+ +dead +[1-9]\d* moves", output)
    assert sorted(rows) == sorted(["host", "GPU 0", "GPU 1"] * 2), output
    assert output.count("Every byte was right.") == 2


def test_the_check_fails_on_a_wrong_byte(programs):
    variables = {"LD_LIBRARY_PATH": str(programs), "PLAINTCP_STRICT": "1000", "PLAINTCP_LAX": "1"}
    env = environment(nccl_inner=programs / "tcp.so") | variables
    done = subprocess.run(
        ["driftsum", "run", "--", "driftsum", "nccl-check"], env=env, capture_output=True, text=True
    )
    assert done.returncode == 1 and "words were WRONG" in done.stderr
