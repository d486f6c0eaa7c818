"""The RDMA transport under faults, with real verbs on four emulated hosts: `./x rdma`.

Sums never stop meanwhile, and every byte of each is checked. A test waits until something has
happened, and never for a time, so a slow machine only makes the `short` ones longer. Of the others,
those that count a rail's packets or have a short patience need a core for each guest.
"""

import os
import re
import runpy
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from guests import RAILS, ROOT, Guest, switch, until
from job import CGROUP, DRIFTSUM, STEP_BYTES, SUMS, Job, since

MAY_LOSE_ONE = {"max_missing": 1, "patience": "3s"}

# A dead process is dropped without any patience, and a guest that lacks a processor must not be.
NEVER = "1h"


@pytest.fixture(scope="session")
def guests(tmp_path_factory) -> Iterator[list[Guest]]:
    shared = tmp_path_factory.mktemp("guests")
    guests = [Guest(host, shared) for host in range(4)]
    # A guest ends with the thread that has started it.
    with ThreadPoolExecutor(len(guests)) as threads:
        list(threads.map(Guest.boot, guests))
        yield guests


@pytest.fixture
def job(guests, request) -> Iterator[Job]:
    job = Job(guests, re.sub(r"\W", "_", request.node.name))
    yield job

    def reset(guest: Guest) -> None:
        print(f"The log of host {guest.host} ends:\n{job.log(guest.host)[-4000:]}")
        guest.process.send_signal(signal.SIGCONT)
        job.kill(guest.host)
        job.freeze(guest.host, False)
        guest.connect()

    with ThreadPoolExecutor(len(guests)) as threads:
        list(threads.map(reset, guests))
    job.check()


@pytest.fixture
def priority(guests) -> Iterator[None]:
    """The guests go before the machine's other work."""
    for guest in guests:
        guest.renice(-15)
    yield
    for guest in guests:
        guest.renice(os.nice(0))


def slow_nics(job: Job) -> set[tuple[int, str]]:
    nics = job.status().get("slow_nics", [])
    return {(nic["host"], nic["nic"]) for nic in nics if nic["ended_s_ago"] is None}


@pytest.mark.parametrize("patience", ["3s", pytest.param(NEVER, marks=pytest.mark.short)])
def test_a_dead_rail_and_a_killed_host_are_dropped_and_come_back(job, guests, patience):
    job.start_all(max_missing=1, patience=patience)
    job.await_rdma()

    earlier = len(job.log(1))
    switch(f"ip link set {guests[1].port(0)} nomaster")
    until(lambda: re.search(r"10\.91\.0\.\S+ is down", job.log(1)[earlier:]), "a lane was dropped")
    job.advance(5)
    switch(f"ip link set {guests[1].port(0)} master net0")
    job.await_rdma()

    job.kill(2)
    job.advance(3, missing=(2,))
    job.start(2, max_missing=1, patience=patience)
    job.await_rdma()


@pytest.mark.short
def test_hosts_without_a_device_or_lockable_memory_use_tcp_and_say_why_once(job, guests):
    guests[2].run("rdma link delete rxe0; rdma link delete rxe1")
    job.start(0)
    job.start(1)
    job.start(2)
    job.start(3, f"prlimit --memlock={8 << 20} setpriv --bounding-set -ipc_lock {SUMS}")
    causes = [(0, "the host at .* has no RDMA")]
    causes += [(2, f"eth{rail} has no RDMA device") for rail in RAILS]
    causes += [(3, f"rxe{rail} cannot be used: .*ulimit -l") for rail in RAILS]

    def mentions() -> list[int]:
        return [len(re.findall(cause, "\n".join(job.fallbacks(host)))) for host, cause in causes]

    until(lambda: all(mentions()), "every cause was named")
    job.await_rdma(hosts=(0, 1))
    assert set(mentions()) == {1}


def test_payloads_go_by_rdma_and_a_healthy_job_has_no_complaint(job, guests):
    def tcp_bytes() -> int:
        return sum(map(int, re.findall(r"bytes_sent:(\d+)", guests[0].run("ss -tiH"))))

    job.start_all()
    job.await_rdma()
    before, steps = tcp_bytes(), len(job.steps(0))
    job.advance(20)
    sent = 1.5 * STEP_BYTES * (len(job.steps(0)) - steps)
    print(f"TCP carried {(tcp_bytes() - before) / sent:.1%} as much as the payloads.")
    assert tcp_bytes() - before < sent / 10
    assert not any(job.fallbacks(guest.host) for guest in guests)


def test_a_host_needs_no_library(job):
    for host in range(3):
        job.start(host)
    hide = "mount --bind /dev/null $(realpath /usr/lib/*/libibverbs.so.1)"
    job.start(3, f"unshare --mount bash -c '{hide}; exec {SUMS}'")
    job.await_rdma(hosts=(0, 1, 2))
    why = "cannot be used: libibverbs.so.1 cannot be loaded"
    assert sorted(job.fallbacks(3)) == [f"rxe{rail} {why}" for rail in RAILS]


def test_a_rail_at_a_tenth_is_routed_around_and_named(job, guests, priority):
    for guest in guests:
        for rail in RAILS:
            guest.shape(rail, 10)
    # Each rank writes its next input where the last one may still be waiting to be sent.
    job.start_all(f"{SUMS} --shared")
    job.await_rdma()

    # A slow rail is rightly kept full, so 1 Mbit/s is under a fifth only of more than 5 in all.
    job.advance(5)
    steps = job.steps(1)[-5:]
    seconds = (steps[-1]["returned"] - steps[0]["called"]) / len(steps)
    mbit_s = 1.5 * STEP_BYTES * 8e-6 / seconds / len(RAILS)
    print(f"A healthy rail carries {mbit_s:.1f} Mbit/s.")
    assert mbit_s > 3, "the guests lack processors, so a rail at 1 Mbit/s would hardly be slow"

    guests[1].shape(1, 1)
    until(lambda: (1, "rxe1") in slow_nics(job), "the slow device was named")
    before = job.packets(1)
    job.advance(15)
    fast, slow = since(before, job.packets(1))
    print(f"The slow rail sent {slow} packets, and the other {fast}.")
    assert slow < fast / 4

    guests[1].shape(1, 10)
    until(lambda: not slow_nics(job), "it recovered")
    job.await_rdma()


def test_a_port_that_goes_down_is_named_and_used_again(job, guests):
    job.start_all()
    job.await_rdma()
    guests[3].run("ip link set eth1 down")
    until(lambda: (3, "rxe1") in slow_nics(job), "the dead device was named")
    job.advance(10)
    guests[3].run("ip link set eth1 up")
    job.await_rdma()


def test_only_the_management_nic_has_an_address(job, guests):
    for guest in guests:
        guest.run("ip -4 address flush dev eth0; ip -4 address flush dev eth1")
    job.start_all(nics="")
    job.await_rdma()
    assert [nic["name"] for nic in job.status()["hosts"][2]["nics"]] == ["rxe0", "rxe1"]

    # The lanes' connections outlive the rail, so only the queue pairs can notice.
    switch(f"ip link set {guests[1].port(0)} nomaster")
    until(lambda: "rxe0 does not reach" in job.log(1), "host 1 gave the rail up")
    job.advance(10)
    switch(f"ip link set {guests[1].port(0)} master net0")
    job.await_rdma()


@pytest.mark.parametrize("max_missing", [0, 1])
@pytest.mark.parametrize("what", ["processes", "machine"])
def test_a_paused_host(job, guests, what, max_missing):
    def pause(is_paused: bool) -> None:
        if what == "processes":
            job.freeze(1, is_paused)
        else:
            guests[1].process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    job.start_all(max_missing=max_missing, patience="3s")
    job.await_rdma()
    pause(True)
    if max_missing:
        job.advance(5, missing=(1,))
    time.sleep(8)  # Longer than any of a lane's timeouts.
    pause(False)
    job.await_rdma()


def test_a_transactional_job_heals_a_host_that_lost_its_power(job, guests):
    trainer = f"{sys.executable} {ROOT}/tests/rdma/trainer.py"
    job.start_all(trainer, **MAY_LOSE_ONE)
    job.await_rdma()
    guests[2].power_off()
    job.advance(5, missing=(2,))
    guests[2].boot()
    job.start(2, trainer, **MAY_LOSE_ONE)
    job.await_rdma()


def test_lanes_that_are_cut_again_and_again_use_up_no_buffers(job, guests):
    job.start_all(f"{SUMS} --shared")

    def pinned_mib() -> int:
        statuses = f"for pid in $(<{CGROUP}/cgroup.procs); do cat /proc/$pid/status; done"
        return sum(map(int, re.findall(r"VmPin:\s*(\d+)", guests[0].run(statuses)))) >> 10

    job.await_rdma()
    at_first = pinned_mib()
    # Each round ends three pairs on each device, so its receive queue is replaced several times.
    for _ in range(45):
        guests[0].run("ss --kill --tcp state established >/dev/null")
        job.advance(3)
    job.await_rdma()
    print(f"Host 0 had pinned {at_first} MiB, and now has {pinned_mib()}.")
    # An old queue may still be there beside its successor, but no more than that.
    assert at_first >= 128 and pinned_mib() < at_first + 3 * 128


def test_an_input_that_changes_before_its_device_has_read_it_spoils_no_sum(job, guests):
    job.start_all(f"{SUMS} --shared")
    job.await_rdma()

    # Steps go on by the other rail. Then the pairs send again, from inputs of later steps.
    def garbles() -> bool:
        switch(f"ip link set {guests[1].port(0)} nomaster")
        time.sleep(1.2)
        switch(f"ip link set {guests[1].port(0)} master net0")
        job.advance(3)
        return sum(job.log(guest.host).count("a late frame was garbled") for guest in guests) >= 10

    until(garbles, "frames were garbled")
    job.await_rdma()


def test_the_rust_tests_that_need_a_device(guests):
    build = "cargo test --locked --package driftsum-agent --lib --no-run --message-format json"
    built = subprocess.run(build.split(), cwd=ROOT, check=True, capture_output=True, text=True)
    tests = re.findall(r'"executable":"(.*?)"', built.stdout)[-1]
    guest = Guest(len(guests), guests[0].shared)
    guest.boot(cores=4)
    assert "3 passed" in guest.run(f"{tests} --ignored rdma")
    received = guest.run("cat /sys/class/infiniband/rxe*/ports/1/hw_counters/rcvd_pkts")
    guest.power_off()
    # The hosts have exchanged 250 MB, in packets of 4 KiB.
    assert sum(map(int, received.split())) > 50_000


def test_the_report_for_owners_of_hardware(guests):
    benchmark = runpy.run_path(f"{ROOT}/benchmarks/rdma.py")
    hosts = [guest.address(0) for guest in guests[:2]]
    small = ["--max-bytes", "1MiB", "--iterations", "2", "--driftsum", str(DRIFTSUM)]

    def shell(guest: Guest) -> Callable[[str], str]:
        return lambda script: guest.run(f"set +e; {script}\ntrue")

    parts = benchmark["report"](benchmark["parse"](hosts + small), list(map(shell, guests[:2])))
    print(report := "\n".join(parts))
    assert len(re.findall(r"^rxe\d:1 \d+\.\d+$", report, re.MULTILINE)) == 2
    assert len(re.findall(r"^ +1048576 .* 0$", report, re.MULTILINE)) == 2
    assert "falling back" not in report
