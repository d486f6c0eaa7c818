"""A launch's name is made once. Two launches never sum together, and the same name is a repair."""

import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest
from harness import until
from launching import LIMIT_S, environment, free_ports, run_together
from needs import needs

# It sums VALUE in each iteration, until the file "stop" exists.
RANK = """
import os, time, numpy, driftsum
print("is starting")
with driftsum.init(replica_size=1, patience="1h") as comm:
    comm.share_state(lambda: None, lambda _: None)
    print(f"rank {comm.rank} has launcher {os.getppid()}, late: {comm.joined_late}")
    while True:
        array = numpy.array([float(os.environ["VALUE"]), os.path.exists("stop")])
        with comm.iteration(lambda: None) as it:
            comm.all_reduce(array)
            time.sleep(0.05)
        if it.committed:
            print(f"rank {comm.rank} got {array[0]:.0f}.")
            if array[1]:
                break
"""

# Like ssh, it runs a command line in another directory, with none of the caller's variables.
SSH = """#!/bin/sh
echo "$@" >> "$HOME/command lines"
[ -e "$HOME/$1 is down" ] && exit 255
shift
cd / && exec env -i HOME="$HOME" TMPDIR="$HOME" /bin/sh -c "$*"
"""


class Launcher(subprocess.Popen[bytes]):
    path: Path

    def log(self) -> str:
        return self.path.read_text()

    def until(self, words: str, more: int = 1) -> None:
        count = more + (self.log().count(words) if more > 1 else 0)
        until(lambda: self.log().count(words) >= count or self.poll() not in (None, -9))
        assert self.log().count(words) >= count, self.log()


class Cluster:
    """Two hosts on loopback. Their agents pick their own ports, so that two jobs fit."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.launchers: list[Launcher] = []
        (folder / "hosts").write_text("127.0.0.2\n127.0.0.3\n")
        (folder / "rank.py").write_text(RANK)
        (folder / "ssh").write_text(SSH)
        (folder / "ssh").chmod(0o755)
        self.env = environment() | {"TMPDIR": str(folder), "HOME": str(folder), "VALUE": "1"}
        self.env["PATH"] = f"{folder}:{self.env['PATH']}"

    def type(self, line: str, **variables: str) -> Launcher:
        with (path := self.folder / f"{len(self.launchers)}.log").open("a") as log:
            how = {"env": self.env | variables, "cwd": self.folder, "stdout": log, "stderr": log}
            self.launchers.append(launcher := Launcher(["sh", "-c", f"exec env {line}"], **how))
        launcher.path = path
        return launcher

    def start(self, host: int, **variables: str) -> Launcher:
        line = f"driftsum run --hostfile hosts --host-index {host} -- python rank.py"
        return self.type(line, **variables)

    def start_all(self, **variables: str) -> Launcher:
        line = "driftsum run --hostfile hosts --via ssh -- python rank.py"
        return self.type(line, DRIFTSUM_TOKEN="", **variables)

    def finish(self, launchers: Sequence[Launcher]) -> None:
        (self.folder / "stop").touch()
        for launcher in launchers:
            assert launcher.wait(LIMIT_S) == 0, launcher.log()


def sums(*launchers: Launcher) -> set[str]:
    return {it for launcher in launchers for it in re.findall(r"got (\d+)\.", launcher.log())}


def remote_launchers(starter: Launcher) -> dict[int, int]:
    found = re.findall(r"rank (\d) has launcher (\d+)", starter.log())
    return {int(rank): int(pid) for rank, pid in found}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    yield (made := Cluster(tmp_path))
    for launcher in made.launchers:
        launcher.kill()
        launcher.wait()
        for pid in remote_launchers(launcher).values():
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/cwd").resolve() == tmp_path:
                    os.kill(pid, 9)


STEP = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2"}


@pytest.mark.parametrize(
    "variables",
    [{}, {"DRIFTSUM_JOB": ""}, {"SLURM_JOB_ID": "7"}, STEP | {"SLURM_STEP_NUM_TASKS": "1"}],
    ids=["nothing", "an empty name", "a Slurm job", "a step for each host"],
)
def test_a_launch_with_no_name_is_refused_before_any_rank_starts(cluster, variables):
    launcher = cluster.start(0, **variables)
    assert launcher.wait(LIMIT_S) and "is starting" not in launcher.log()
    assert "DRIFTSUM_JOB" in launcher.log() and "--via ssh" in launcher.log()


def test_a_hostfile_of_one_host_needs_no_name(cluster):
    (cluster.folder / "hosts").write_text(f"127.0.0.2:{free_ports(1)[0]} slots=2\n")
    cluster.finish([launcher := cluster.start(0)])
    assert sums(launcher) == {"2"}


@pytest.mark.parametrize(
    "names",
    [({"DRIFTSUM_JOB": "a"}, {"DRIFTSUM_JOB": "b"}), (STEP, STEP | {"SLURM_STEP_ID": "1"})],
    ids=["by hand", "by Slurm"],
)
def test_one_command_twice_that_reaches_the_hosts_in_opposite_orders(cluster, names):
    ones, hundreds = [cluster.start(0, **names[0])], [cluster.start(1, VALUE="100", **names[1])]
    ones[0].until("still starting")
    ones.append(cluster.start(1, **names[0]))
    hundreds.append(cluster.start(0, VALUE="100", **names[1]))
    cluster.finish(ones + hundreds)
    assert (sums(*ones), sums(*hundreds)) == ({"2"}, {"200"})


@pytest.mark.parametrize("end", ["kill", "terminate"])
def test_another_name_stays_out_of_a_job_that_lacks_a_host_and_its_own_repairs_it(cluster, end):
    first = [cluster.start(host, DRIFTSUM_JOB="a") for host in range(2)]
    first[1].until("got 2.")
    getattr(first[1], end)()
    first[1].wait(LIMIT_S)
    second = cluster.start(1, DRIFTSUM_JOB="b", VALUE="100")
    second.until("still starting")
    repaired = cluster.start(1, DRIFTSUM_JOB="a", ANOTHER_LOGIN="1")
    repaired.until("late: True")
    cluster.finish([first[0], repaired])
    assert (sums(first[0], repaired), sums(second)) == ({"2"}, set())


# It makes five sums. Then it writes its model, for as long as the file "hold RANK" exists.
SHORT_RANK = """
import os, time, numpy, driftsum
print("is starting")
with driftsum.init() as comm:
    for _ in range(5):
        array = numpy.full(1, float(os.environ["VALUE"]))
        if comm.replica_size:
            with comm.iteration(lambda: None):
                comm.all_reduce(array)
        else:
            comm.all_reduce(array)
        print(f"got {array[0]:.0f}.")
    while os.path.exists(f"hold {comm.rank}"):
        time.sleep(0.05)
"""


def use_fixed_ports(cluster: Cluster) -> None:
    lines = [f"127.0.0.{2 + host}:{port}\n" for host, port in enumerate(free_ports(2))]
    (cluster.folder / "hosts").write_text("".join(lines))


@pytest.mark.parametrize("option", ["", "--restart"])
def test_one_command_twice_in_turn(cluster, option):
    """Host 1 goes on to the second launch while host 0 is still writing the first one's model."""

    def start(host, name, value):
        line = f"driftsum run --hostfile hosts --host-index {host} {option} -- python rank.py"
        size = {"DRIFTSUM_REPLICA_SIZE": "1"} if option else {}
        return cluster.type(line, DRIFTSUM_JOB=name, VALUE=value, **size)

    # Only a launcher that restarts ranks waits for the last launch's port.
    if option:
        use_fixed_ports(cluster)
    (cluster.folder / "rank.py").write_text(SHORT_RANK)
    (hold := cluster.folder / "hold 0").touch()
    first = [start(host, "a", "1") for host in range(2)]
    assert first[1].wait(LIMIT_S) == 0, first[1].log()
    second = [start(1, "b", "100")]
    # An agent itself waits only 5 s for its port.
    with pytest.raises(subprocess.TimeoutExpired):
        second[0].wait(8)
    hold.unlink()
    assert first[0].wait(LIMIT_S) == 0, first[0].log()
    second.append(start(0, "b", "100"))
    cluster.finish(second)
    assert [it.log().count("got 2.") for it in first] == [5, 5]
    assert [it.log().count("got 200.") for it in second] == [5, 5]


@pytest.mark.parametrize("options", ["", "--restart"])
def test_a_drained_host_comes_back_though_its_rank_has_exited_with_0(cluster, options):
    (cluster.folder / "rank.py").write_text("""if True:
        import signal, sys, time, driftsum
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        with driftsum.init() as comm:
            print("joined late" if comm.joined_late else "has joined")
            time.sleep(3600)
    """)
    use_fixed_ports(cluster)
    line = f"DRIFTSUM_JOB=a driftsum run {options} --hostfile hosts --host-index %d python rank.py"
    launchers = [cluster.type(line % host) for host in range(2)]
    for launcher in launchers:
        launcher.until("has joined")
    launchers[1].terminate()
    assert launchers[1].wait(LIMIT_S) == 143
    cluster.type(line % 1).until("joined late")


def test_a_second_launcher_of_one_launch_is_refused_before_any_rank_starts(cluster):
    first = cluster.start(0, DRIFTSUM_JOB="a")
    first.until("is starting")
    second = cluster.start(0, DRIFTSUM_JOB="a", VALUE="100")
    assert second.wait(LIMIT_S) and "is starting" not in second.log(), second.log()
    assert "is already running on this host" in second.log()
    cluster.finish([first, cluster.start(1, DRIFTSUM_JOB="a")])
    assert sums(first) == {"2"}


@needs("srun", "slurmd", "slurmctld", "ip")
def test_a_slurm_step_names_one_launch_of_a_command(slurm, tmp_path):
    (hosts := tmp_path / "nodes").write_text("node1\nnode2\n")
    launch = f"driftsum run --hostfile {hosts} -- python examples/all_reduce.py"
    own_memory = ["unshare", "--mount", "sh", "-c"]
    script = f"mount -t tmpfs tmpfs /dev/shm; {launch}; {launch}; true"
    output = run_together([*slurm, "srun", "--nodes=2", *own_memory, script])
    assert output.count("the sum over 2 ranks is 3") == 2, output
    assert output.count("has launched this command before") == 2, output


def test_via_starts_every_host_and_two_launches_at_once_stay_apart(cluster):
    starters = [cluster.start_all(VALUE=value) for value in ("1", "100")]
    cluster.finish(starters)
    assert [sums(it) for it in starters] == [{"2"}, {"200"}]
    assert not list(cluster.folder.glob(".driftsum/*"))


def test_via_keeps_the_token_to_its_user(cluster):
    starter = cluster.start_all()
    starter.until("got 2.")
    (record,) = cluster.folder.glob(".driftsum/*")
    (token,) = re.findall(r"DRIFTSUM_TOKEN=(\w{32})", record.read_text())
    assert record.stat().st_mode & 0o077 == 0
    shown = starter.log() + (cluster.folder / "command lines").read_text()
    for pid in remote_launchers(starter).values():
        shown += Path(f"/proc/{pid}/cmdline").read_text()
    assert token not in shown
    status = cluster.type("driftsum status", DRIFTSUM_TOKEN="")
    assert status.wait(LIMIT_S) == 0 and "2 of 2 ranks" in status.log(), status.log()
    cluster.finish([starter])


@pytest.mark.parametrize("has_record", [True, False], ids=["where it was typed", "on a host"])
def test_a_job_outlives_its_starter_and_the_printed_line_repairs_it(cluster, has_record):
    starter = cluster.start_all()
    starter.until("rank 1 got 2.")
    starter.kill()
    starter.wait()
    starter.until("rank 1 got 2.", more=5)
    os.kill(remote_launchers(starter)[1], 9)
    if not has_record:
        next(cluster.folder.glob(".driftsum/*")).unlink()
    (line,) = re.findall(r"^  (DRIFTSUM_JOB=.*)", starter.log(), re.MULTILINE)
    repair = cluster.type(line.replace("INDEX", "1"), DRIFTSUM_TOKEN="")
    repair.until("late: True")
    cluster.finish([repair])
    assert sums(starter, repair) == {"2"}


@pytest.mark.parametrize("has_record", [True, False], ids=["where it was typed", "on a host"])
def test_a_repaired_host_gets_the_variables_of_the_launch(cluster, has_record):
    starter = cluster.start_all(VALUE="100")
    starter.until("rank 1 got 200.")
    os.kill(remote_launchers(starter)[1], 9)
    if not has_record:
        next(cluster.folder.glob(".driftsum/*")).unlink()
    (line,) = re.findall(r"^  (DRIFTSUM_JOB=.*)", starter.log(), re.MULTILINE)
    repair = cluster.type(line.replace("INDEX", "1"), DRIFTSUM_TOKEN="")
    repair.until("rank 1 got")
    cluster.finish([repair])
    assert sums(starter, repair) == {"200"}


def test_a_host_that_was_down_at_the_launch_is_named_and_can_be_added(cluster):
    (down := cluster.folder / "127.0.0.3 is down").touch()
    starter = cluster.start_all()
    starter.until("there is no connection to 127.0.0.3 (index 1)")
    down.unlink()
    (line,) = re.findall(r"^  (DRIFTSUM_JOB=.*)", starter.log(), re.MULTILINE)
    cluster.finish([cluster.type(line.replace("INDEX", "1"), DRIFTSUM_TOKEN="")])
    assert starter.wait(LIMIT_S) == 255 and sums(starter) == {"2"}


@pytest.mark.parametrize(
    ("variables", "words"),
    [
        ("", "starts without some of its hosts"),
        ("DRIFTSUM_JOB=mine DRIFTSUM_TOKEN=", "starts without some of its hosts"),
        ("DRIFTSUM_JOB=mine", "type `driftsum evict 2`"),
    ],
    ids=["name", "token", "neither"],
)
def test_via_starts_short_only_if_it_has_drawn_the_name_or_the_token(
    cluster: Cluster, variables: str, words: str
) -> None:
    (cluster.folder / "hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")
    (cluster.folder / "127.0.0.4 is down").touch()
    line = "driftsum run --hostfile hosts --via ssh --restart --host-timeout=2s -- python rank.py"
    starter = cluster.type(f"{variables} {line}", DRIFTSUM_MAX_MISSING="1")
    try:
        starter.until(words)
    finally:
        starter.send_signal(signal.SIGINT)
        starter.wait(LIMIT_S)


def test_via_passes_signals_on(cluster):
    starter = cluster.start_all()
    starter.until("got 2.")
    starter.terminate()
    assert starter.wait(LIMIT_S) == 143
    assert starter.log().count("has exited with") == 2, starter.log()


def test_via_passes_arguments_and_exit_codes_unchanged(cluster):
    rank = """sh -c 'echo "<$1>"; exit $((RANK * 3))' - 'a "b" $HOME; *'"""
    starter = cluster.type(f"driftsum run --hostfile hosts --via ssh -- {rank}")
    assert starter.wait(LIMIT_S) == 3
    assert starter.log().count('] <a "b" $HOME; *>') == 2, starter.log()


@pytest.mark.parametrize(
    ("options", "variables", "advice"),
    [
        ("--via no-such-shell", {}, "cannot run no-such-shell"),
        ("--via ''", {}, "must be a command"),
        ("--via ssh --host-index 1", {}, "Set DRIFTSUM_JOB"),
        ("--via ssh --host-index 1", {"DRIFTSUM_JOB": "a", "DRIFTSUM_TOKEN": ""}, "is not known"),
        ("--via ssh --host-index 2", {"DRIFTSUM_JOB": "a"}, "lists only 2 hosts"),
    ],
)
def test_mistakes_with_via_are_named(cluster, options, variables, advice):
    starter = cluster.type(f"driftsum run --hostfile hosts {options} -- true", **variables)
    assert starter.wait(LIMIT_S) == 1 and advice in starter.log(), starter.log()
