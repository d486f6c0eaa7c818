"""Two launches on the same hosts, with one hostfile and one token, must not sum with each other."""

import contextlib
import functools
import re
import socket
import subprocess
from pathlib import Path

import pytest
from harness import until
from launching import LIMIT_S, environment, free_ports

# It sums VALUE five times. It then stays in the job for as long as the file "hold RANK" exists.
RANK = """
import os, sys, time, numpy, driftsum
value = float(sys.argv[1] if sys.argv[1:] else os.environ["VALUE"])
print("is starting")
with driftsum.init() as comm:
    for _ in range(5):
        array = numpy.full(1, value)
        if "DRIFTSUM_REPLICA_SIZE" in os.environ:
            with comm.iteration(lambda: None):
                comm.all_reduce(array)
        else:
            comm.all_reduce(array)
        print(f"got {array[0]:.0f}.")
    while os.path.exists(f"hold {comm.rank}"):
        time.sleep(0.05)
"""


class Cluster:
    """Two hosts on loopback. Their agents pick their own ports, so that two jobs fit."""

    def __init__(self, folder):
        self.folder, self.launchers = folder, []
        (folder / "hosts").write_text("127.0.0.2\n127.0.0.3\n")
        self.env = environment() | {"TMPDIR": str(folder)}

    def start(self, host, *arguments, options=(), program=RANK, is_new_login=False, **variables):
        command = ["driftsum", "run", "--hostfile=hosts", f"--host-index={host}", *options, "--"]
        command += ["python", "-c", program, *arguments]
        path = self.folder / f"{len(self.launchers)}.log"
        with path.open("w") as log:
            how = {"env": self.env | variables, "cwd": self.folder, "stdout": log, "stderr": log}
            how["start_new_session"] = is_new_login
            self.launchers.append(launcher := subprocess.Popen(command, **how))
        launcher.log = path.read_text
        return launcher

    def use_fixed_ports(self):
        lines = [f"127.0.0.{2 + host}:{port}\n" for host, port in enumerate(free_ports(2))]
        (self.folder / "hosts").write_text("".join(lines))


@pytest.fixture
def cluster(tmp_path):
    yield (made := Cluster(tmp_path))
    for launcher in made.launchers:
        launcher.kill()
        launcher.wait()


def give_time_to_mix(*launchers):
    """A new process is held back for 2 s in any case, so this waits longer."""
    until(lambda: all("is starting" in it.log() for it in launchers))
    with contextlib.suppress(subprocess.TimeoutExpired):
        launchers[0].wait(4)


def assert_sums(launchers, total):
    for launcher in launchers:
        code, log = launcher.wait(LIMIT_S), launcher.log()
        assert (code, log.count(f"got {total}.")) == (0, 5), log


def test_two_commands_that_reach_the_hosts_in_opposite_orders(cluster):
    ones, hundreds = [cluster.start(0, "1")], [cluster.start(1, "100")]
    give_time_to_mix(*ones, *hundreds)
    ones.append(cluster.start(1, "1"))
    hundreds.append(cluster.start(0, "100"))
    assert_sums(ones, 2)
    assert_sums(hundreds, 200)


@pytest.mark.parametrize(
    ("options", "variables"), [([], {}), (["--restart"], {"DRIFTSUM_REPLICA_SIZE": "1"})]
)
def test_one_command_twice_in_turn(cluster, options, variables):
    """Host 1 goes on to the second launch while host 0 is still writing the first one's model."""
    cluster.use_fixed_ports()
    (hold := cluster.folder / "hold 0").touch()
    first = [cluster.start(host, options=options, VALUE="1", **variables) for host in range(2)]
    assert_sums(first[1:], 2)
    second = [cluster.start(1, options=options, VALUE="100", **variables)]
    give_time_to_mix(*second)
    hold.unlink()
    assert_sums(first[:1], 2)
    second.append(cluster.start(0, options=options, VALUE="100", **variables))
    assert_sums(second, 200)


def test_one_command_twice_in_turn_with_another_temporary_directory(cluster):
    cluster.use_fixed_ports()
    (hold := cluster.folder / "hold 0").touch()
    (other := cluster.folder / "other").mkdir()
    program = RANK.replace("    for _ in", "    assert not comm.joined_late\n    for _ in")
    first = [cluster.start(host, program=program, VALUE="1") for host in range(2)]
    assert_sums(first[1:], 2)
    second = [cluster.start(1, program=program, VALUE="100", TMPDIR=str(other))]
    give_time_to_mix(*second)
    assert second[0].poll() is None, second[0].log()
    hold.unlink()
    assert_sums(first[:1], 2)
    second.append(cluster.start(0, program=program, VALUE="100", TMPDIR=str(other)))
    assert_sums(second, 200)


def test_hosts_whose_commands_differ_are_told_what_to_do(cluster):
    cluster.use_fixed_ports()
    launchers = [cluster.start(host, str(host)) for host in range(2)]
    until(lambda: "belongs to the job" in launchers[0].log())
    assert "after its hostfile and its command" in launchers[0].log()


def test_one_command_twice_at_once_is_refused_before_any_rank_starts(cluster):
    cluster.use_fixed_ports()
    first = [cluster.start(0, VALUE="1")]
    until(lambda: "is starting" in first[0].log())
    second = cluster.start(0, VALUE="100")
    assert second.wait(LIMIT_S) and "is starting" not in second.log(), second.log()
    assert "is already running on this host" in second.log()
    assert_sums([*first, cluster.start(1, VALUE="1")], 2)


def test_a_host_that_was_drained_comes_back_into_its_job(cluster):
    program = """if True:
        import os, signal, sys, time, driftsum
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        with driftsum.init() as comm:
            print("joined late" if comm.joined_late else "has joined")
            time.sleep(3600)
    """
    cluster.use_fixed_ports()
    launchers = [cluster.start(host, program=program) for host in range(2)]
    until(lambda: all("has joined" in it.log() for it in launchers))
    launchers[1].terminate()
    assert launchers[1].wait(LIMIT_S) == 0
    again = cluster.start(1, program=program)
    until(lambda: "joined late" in again.log())


# After a first sum, CRASH ends the rank, or else its agent too. Rank 0 then needs a replacement.
CRASHES = """
import os, time, numpy, driftsum
print("is starting")
with driftsum.init() as comm:
    if not comm.joined_late:
        comm.barrier()
        open(f"through {comm.rank}", "w").close()
    if crash := os.environ.get("CRASH"):
        while not os.path.exists("through 0"):
            time.sleep(0.05)
        if crash == "with its agent":
            os.kill(comm.agent_pid, 9)
        os._exit(1)
    for _ in range(5):
        comm.all_reduce(array := numpy.full(1, float(os.environ["VALUE"])))
        print(f"got {array[0]:.0f}.")
"""


@pytest.mark.parametrize("options", [[], ["--restart", "--max-restarts=0"]])
def test_a_second_launch_stays_out_of_a_first_that_has_failed_on_one_host(cluster, options):
    """As when each host runs `for VALUE in 1 100`."""
    cluster.use_fixed_ports()
    start = functools.partial(cluster.start, program=CRASHES, options=options)
    first = start(0, VALUE="1")
    assert start(1, VALUE="1", CRASH="alone").wait(LIMIT_S)
    second = [start(1, VALUE="100")]
    give_time_to_mix(*second)
    assert "got" not in first.log() + second[0].log()
    assert "differs from the last in CRASH, VALUE" in second[0].log()
    first.terminate()
    first.wait(LIMIT_S)
    second.append(start(0, VALUE="100"))
    assert_sums(second, 200)


@pytest.mark.parametrize("way", ["from another login", "as advised"])
def test_a_repaired_host_comes_back_with_other_variables(cluster, way):
    cluster.use_fixed_ports()
    start = functools.partial(cluster.start, program=CRASHES, VALUE="1", DRIFTSUM_PATIENCE="1h")
    first = start(0)
    assert start(1, CRASH="alone").wait(LIMIT_S)
    if way == "from another login":
        return assert_sums([first, start(1, is_new_login=True)], 2)
    held = start(1)
    give_time_to_mix(held)
    held.terminate()
    held.wait(LIMIT_S)
    name = held.log().split("DRIFTSUM_JOB=")[1].split()[0]
    assert_sums([first, start(1, DRIFTSUM_JOB=name)], 2)


def test_a_second_launch_whose_new_agent_finds_the_first_job_does_not_end_it(cluster):
    """That agent needs a majority to admit it, hence the third host."""
    cluster.use_fixed_ports()
    with (cluster.folder / "hosts").open("a") as hostfile:
        print(f"127.0.0.4:{free_ports(1)[0]}", file=hostfile)
    program = CRASHES.replace('os.path.exists("through 0")', "all(map(os.path.exists, THROUGH))")
    program = 'THROUGH = "through 0", "through 2"' + program
    start = functools.partial(cluster.start, program=program, VALUE="1")
    first = [start(0), start(2)]
    assert start(1, CRASH="with its agent").wait(LIMIT_S)
    second = start(1, VALUE="100")
    give_time_to_mix(second)
    second.terminate()
    second.wait(LIMIT_S)
    assert_sums([*first, start(1, is_new_login=True)], 3)


# It sums VALUE for ever. While the file "broken" exists, it never gets as far as joining.
ITERATES = """
import os, time, numpy, driftsum
print("is starting")
while os.path.exists("broken"):
    time.sleep(0.05)
with driftsum.init(replica_size=1) as comm:
    while True:
        with comm.iteration(lambda: None) as it:
            comm.all_reduce(array := numpy.full(1, float(os.environ["VALUE"])))
            time.sleep(0.05)
        if it.committed:
            print(f"got {array[0]:.0f}.")
"""


@pytest.mark.parametrize("then", ["nothing", "a repair that fails", "a new launch that is killed"])
def test_a_second_launch_stays_out_of_a_first_whose_launcher_was_killed(cluster, then):
    cluster.use_fixed_ports()
    cluster.env["DRIFTSUM_PATIENCE"] = "1h"
    start = functools.partial(cluster.start, program=ITERATES, options=["--restart"])
    first = [start(host, VALUE="1") for host in range(2)]
    until(lambda: all("got 2." in it.log() for it in first))
    first[1].kill()
    first[1].wait()
    if then != "nothing":
        (broken := cluster.folder / "broken").touch()
        between = start(1, VALUE="1" if then == "a repair that fails" else "100")
        give_time_to_mix(between)
        between.terminate() if then == "a repair that fails" else between.kill()
        between.wait(LIMIT_S)
        broken.unlink()
    second = start(1, VALUE="100")
    give_time_to_mix(second)
    assert "got 101." not in first[0].log() + second.log()
    assert "differs from the last in VALUE" in second.log()
    second.kill()
    second.wait()
    repaired = start(1, VALUE="1")
    until(lambda: "got 2." in repaired.log())


def test_a_spare_of_a_plain_job_knows_the_next_launch_from_its_own(cluster):
    """A launcher with a spare starts its ranks once the two have met."""
    cluster.use_fixed_ports()
    (cluster.folder / "hold 0").touch()
    start = functools.partial(cluster.start, options=["--restart", "--spares=1"])
    spare = start(1, VALUE="1")
    until(lambda: "is a spare" in spare.log())
    first = start(0, VALUE="1")
    until(lambda: "got 1." in first.log())
    spare.terminate()
    spare.wait(LIMIT_S)
    second = start(1, VALUE="100")
    until(lambda: "is a spare" in second.log())
    assert "differs from the last in VALUE" in second.log()


def test_spares_that_are_held_back_do_not_take_each_other_for_their_job(cluster):
    cluster.use_fixed_ports()
    with (cluster.folder / "hosts").open("a") as hostfile:
        print(f"127.0.0.4:{free_ports(1)[0]}", file=hostfile)
    (cluster.folder / "hold 0").touch()
    start = functools.partial(cluster.start, options=["--restart", "--spares=2"])

    def start_spares(value):
        spares = [start(host, VALUE=value) for host in (1, 2)]
        until(lambda: all("is a spare" in it.log() for it in spares))
        return spares

    def stop(spares):
        with contextlib.suppress(subprocess.TimeoutExpired):
            spares[0].wait(1)
        for spare in spares:
            spare.terminate()
            spare.wait(LIMIT_S)

    spares, first = start_spares("1"), start(0, VALUE="1")
    until(lambda: "got 1." in first.log())
    stop(spares)
    stop(start_spares("100"))
    assert all("differs from the last in VALUE" in it.log() for it in start_spares("100"))


def test_a_second_launch_that_is_started_again_still_stays_out_of_the_first(cluster):
    """The spares are a majority, so the second runs on those alone while the first goes on."""
    cluster.use_fixed_ports()
    with (cluster.folder / "hosts").open("a") as hostfile:
        print(f"127.0.0.4:{free_ports(1)[0]}", file=hostfile)
    (cluster.folder / "hold 0").touch()

    def start(hosts, value, host_timeout):
        options = ["--restart", "--spares=2", f"--host-timeout={host_timeout}"]
        return [cluster.start(it, options=options, VALUE=value) for it in hosts]

    def have_both_spares_met_the_job():
        """A launcher's note has the same tag in its name as its folder."""
        known = set()
        for tag in [it.name.split("-")[2] for it in cluster.folder.glob("driftsum-run-*")]:
            for note in Path("/tmp").glob(f"driftsum-finished-{tag}-*"):
                with contextlib.suppress(FileNotFoundError):
                    if b'"is_known":true' in note.read_bytes():
                        known.add(tag)
        return len(known) >= 2

    def stop(spares):
        for spare in spares:
            spare.terminate()
        for spare in spares:
            spare.wait(LIMIT_S)

    _, *spares = start(range(3), "1", "60s")
    until(have_both_spares_met_the_job)
    for _ in range(2):
        stop(spares)
        spares = start((1, 2), "100", "1s")
        until(lambda spares=spares: any("takes rank 0" in it.log() for it in spares))


def test_a_launch_without_restarts_hands_on_which_launches_to_stay_out_of(cluster):
    cluster.use_fixed_ports()
    (cluster.folder / "hold 0").touch()

    def note_after(value, *options):
        launchers = [cluster.start(it, options=options, VALUE=value) for it in range(2)]
        until(lambda: all(it.log().count("got") == 5 for it in launchers))
        tags = [it.name.split("-")[2] for it in cluster.folder.glob("driftsum-run-*")]
        for launcher in launchers:
            launcher.terminate()
        for launcher in launchers:
            launcher.wait(LIMIT_S)
        notes = [
            it for tag in sorted(tags) for it in Path("/tmp").glob(f"driftsum-finished-{tag}-*")
        ]
        return [re.findall(rb'"shunned":\[(\d+)', it.read_bytes()) for it in notes]

    (cluster.folder / "hold 1").touch()
    note_after("1", "--restart")
    shunned = note_after("2", "--restart")
    assert len(shunned) == 2 and all(shunned)
    assert note_after("2") == shunned


@pytest.mark.xfail(strict=True, reason="half of each launch looks just like one whole launch")
def test_one_command_twice_that_reaches_the_hosts_in_opposite_orders(cluster):
    cluster.use_fixed_ports()
    halves = [cluster.start(0, VALUE="1"), cluster.start(1, VALUE="100")]
    until(lambda: any(it.poll() is not None for it in halves))
    assert "got 101." not in halves[0].log() + halves[1].log()


SUM = """if True:
    import numpy, driftsum
    driftsum.init().all_reduce(array := numpy.ones(1))
    print(f"got {array[0]:.0f}.")
"""


def start_rank(env, **how):
    how |= {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.Popen(["python", "-c", SUM], env=env, **how)


def test_ranks_of_mpich_on_one_machine_sum_with_each_other():
    """Its launcher sets these variables, and gives each rank a socket to itself."""
    shared, ranks = environment() | {"PMI_SIZE": "3", "MPI_LOCALNRANKS": "3"}, []
    for rank in "012":
        ours, theirs = socket.socketpair()
        with ours, theirs:
            own = {"PMI_RANK": rank, "PMI_FD": str(theirs.fileno())}
            ranks.append(start_rank(shared | own, pass_fds=[theirs.fileno()]))
    assert [rank.stdout.readline() for rank in ranks] == ["got 3.\n"] * 3
    assert [rank.communicate() and rank.returncode for rank in ranks] == [0] * 3


@pytest.mark.parametrize(
    ("variables", "advice"),
    [
        ({"PMI_RANK": "0", "PMI_SIZE": "4", "MPI_LOCALNRANKS": "2"}, "DRIFTSUM_JOB"),
        ({"PMIX_RANK": "0"}, "DRIFTSUM_WORLD_SIZE"),
        ({"PALS_RANKID": "2"}, "DRIFTSUM_WORLD_SIZE"),
    ],
)
def test_a_rank_whose_launcher_says_too_little_is_refused(variables, advice):
    output = start_rank(environment() | variables).communicate()[0]
    assert "ConfigError" in output and advice in output, output
