"""What befalls a launcher or its agent, and not the ranks, costs the job nothing."""

import contextlib
import os
import shutil
import signal
import threading
import time
from pathlib import Path

from launched import RANK, hosts  # noqa: F401
from network import Network, on_a_network, send, until

FOR_EVER = 10**6


@on_a_network
def test_a_log_that_nobody_reads_harms_no_job(net: Network) -> None:
    net.build(4, "--restart", "--spares=1", iterations=FOR_EVER, replica_size=3)
    reader, writer = os.pipe()
    net.hosts[1].boot(stdout=writer)
    net.launch(0, 2, 3)
    net.train()
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b"\n")
    time.sleep(40)
    net.train()
    threading.Thread(target=os.fdopen(reader).read, daemon=True).start()
    net.end_soon()
    net.judge()


@on_a_network
def test_an_emptied_temporary_directory_harms_no_job(net: Network) -> None:
    net.build(3, "--restart", iterations=FOR_EVER, replica_size=1, max_missing=1)
    net.launch()
    net.train()
    folders = list(Path().glob("driftsum-run-*"))
    assert len(folders) == 3
    for folder in folders:
        shutil.rmtree(folder)
    for host in range(3):
        net.signal_rank(signal.SIGKILL, host)
        time.sleep(0.5)
        net.train(20)
    time.sleep(35)
    net.train(10)
    net.end_soon()
    net.judge()


@on_a_network
def test_a_stalled_launcher_uses_no_spare(net: Network) -> None:
    net.build(7, "--restart", "--spares=2", iterations=FOR_EVER, replica_size=1, max_missing=1)
    net.launch()
    net.train()
    net.hosts[1].launcher.send_signal(signal.SIGSTOP)
    time.sleep(45)
    net.hosts[1].launcher.send_signal(signal.SIGCONT)
    time.sleep(3)
    net.train(30)
    assert not any("takes" in net.log(host) for host in range(7))
    net.end_soon()
    net.judge()


@on_a_network
def test_every_agent_is_killed_and_no_rank_starts_again(net: Network) -> None:
    net.build(4, "--restart-job", "--spares=1", replica_size=3, patience=1)
    net.launch()
    net.reach(20)
    agents = [pid for host in net.hosts for pid in host.agents()]
    assert len(agents) == 4
    for number in (signal.SIGSTOP, signal.SIGKILL):
        send(agents, number)
    net.judge()
    assert not any("again" in net.log(host) for host in range(4))


@on_a_network
def test_a_killed_launchers_place_goes_to_a_spare_at_once(net: Network) -> None:
    net.build(4, "--restart", "--host-timeout=1h", "--spares=1", replica_size=1)
    net.launch()
    net.reach(20)
    net.hosts[1].launcher.kill()
    net.judge(0, 2, 3)
    assert until(lambda: not net.hosts[1].agents())


# The first host's rank flips bits in what its agent has received for a sum.
FLIPS = """
from bit_flips import VALUES, flip, places
array = numpy.zeros(600_000, numpy.float32)
while comm.committed < 3:
    with comm.iteration(lambda: None) as it:
        array[:] = VALUES[comm.rank]
        if "127.0.0.2:" in os.environ["DRIFTSUM_HOST"] and comm.committed:
            while not (found := places(comm.agent_pid, VALUES[1], shared=False)):
                time.sleep(0.1)
            flip(comm.agent_pid, found)
        comm.all_reduce(array)
    assert not it.committed or (array == sum(VALUES[:3])).all(), "WRONG SUM"
"""


def test_a_host_whose_memory_is_twice_found_corrupt_gives_its_place_up(hosts):  # noqa: F811
    program = RANK.replace("stop = numpy", FLIPS + "stop = numpy")
    job = hosts(4, "--restart", "--spares=1", program=program, replica_size=1, patience="60s")
    job.until(3, "[0] run 0 has 3 ranks")
    assert job.exit_codes(0) == [1] and job.log(0).count("memory is corrupt") == 2, job.logs()
    job.finish(1, 2, 3)
