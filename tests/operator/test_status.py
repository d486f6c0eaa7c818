"""What an operator is told: `driftsum status`, the reports, the metrics and the log."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from asking import ask, scrape, status
from harness import Job, captured_stderr, pause, step, until
from lab_support import COMMAND, assert_passed, run_lab
from ports import free_port

SCENARIOS = Path(__file__).parents[2] / "scenarios"

Launch = Callable[..., Job]


def warnings(log: str) -> list[str]:
    """On a busy machine ranks take many seconds to start, and agents rightly say so."""
    return [line for line in log.splitlines() if "start_report: still starting after" not in line]


def until_waiting_for(job: Job, **what: object) -> None:
    until(lambda: status(job)["steps"][0]["waiting_for"] == what)


def test_it_says_what_a_stuck_step_waits_for(launch: Launch) -> None:
    job = launch([[0, 1], [2], [3], [4]])
    job.run(step)
    until_waiting_for(job, kind="first_call")
    assert "another token" in ask(job, 0, token="wrong").stderr

    agent = job.agent(4)
    job.start(step, [0, 2, 4])
    until_waiting_for(job, kind="calls", ranks=[1, 3])
    until(lambda: re.search("step 1, .* waits for ranks 1, 3 to call it", ask(job, 2).stdout))

    pause(agent)
    until_waiting_for(job, kind="silent_hosts", hosts=[3])
    os.kill(agent, signal.SIGCONT)

    job[3].kill()
    until_waiting_for(job, kind="missing_ranks", ranks=[3])
    answer = status(job)
    assert (answer["members"], answer["missing"]) == ([0, 1, 2, 4], [3])


def test_a_change_of_members_is_logged_once(
    launch: Launch, capfd: pytest.CaptureFixture[str]
) -> None:
    job = launch([[0], [1], [2, 3]], max_missing=1)
    job.run(step)
    assert warnings(captured_stderr()) == []
    job[3].kill()
    job.run(step, [0, 1, 2])
    # A thread of its own writes the log, so the line may come after the step has returned.
    until(lambda: "members changed" in captured_stderr())
    job.run(step, [0, 1, 2])
    (line,) = warnings(captured_stderr())
    assert "members changed: rank 3 left; 3 of 4" in line


def test_the_metrics_pass_promtool(launch: Launch) -> None:
    if not shutil.which("promtool"):
        pytest.skip("promtool is not installed")
    # Both hosts want the port. The one that doesn't get it must work all the same.
    port = free_port()
    job = launch([[0, 1], [2]], max_missing=1, metrics_port=port)
    job[1].kill()
    job.run(step, [0, 2])
    with socket.create_connection(("127.0.0.1", port)) as stranger:
        stranger.sendall(b"\xff" * 100)
        with pytest.raises(urllib.error.HTTPError, match="404"):
            scrape(port, "/")
    for path, nics in [("/metrics", 1), ("/metrics/job", 2)]:
        until(lambda: scrape(port, path).count('nic="lo"} 0.0') == nics)  # noqa: B023
        page = scrape(port, path)
        assert 'driftsum_rank_missing{rank="1"} 1' in page
        assert 'driftsum_steps_total{group="world"} 1' in page
        check = ["promtool", "check", "metrics"]
        done = subprocess.run(check, input=page, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr


@dataclass
class Seen:
    """All that `status --watch` and the log said during a scenario."""

    answers: list[dict[str, Any]]
    log: list[str]

    def all(self, field: str) -> list[dict[str, Any]]:
        return [item for answer in self.answers for item in answer[field]]

    def names(self) -> tuple[set[tuple[int, int]], set[tuple[int, ...]], set[int]]:
        return (
            {(nic["host"], nic["rail"]) for nic in self.all("slow_nics")},
            {tuple(path["hosts"]) for path in self.all("slow_paths")},
            {late["rank"] for late in self.all("late_ranks")},
        )


def watch(folder: Path, name: str, *arguments: object, prefix: str = "") -> Seen:
    """Runs the lab's own ranks through a script that first starts a watcher on rank 0's host."""
    python, answers, logs = folder / "python", folder / "answers", folder / "logs"
    python.write_text(f"""#!/bin/sh
if [ "$DRIFTSUM_RANK" = 0 ]; then
    until {COMMAND} status --watch --json; do sleep 0.5; done >{answers} 2>/dev/null &
fi
exec {prefix} {sys.executable} "$@"
""")
    python.chmod(0o755)
    scenario = SCENARIOS / f"{name}.toml"
    assert_passed(run_lab(scenario, "--python", python, "--logs", logs, *arguments))
    lines = [line for log in logs.iterdir() for line in warnings(log.read_text())]
    seen = Seen([json.loads(line) for line in answers.read_text().split("\n")[:-1]], lines)
    assert any(it["steps"] and all(host["name"] for host in it["hosts"]) for it in seen.answers)
    return seen


def test_a_healthy_job_names_nothing(tmp_path: Path) -> None:
    seen = watch(tmp_path, "healthy", "--steps", 15)
    assert (seen.names(), seen.log) == ((set(), set(), set()), [])


def test_a_lack_of_processors_is_not_blamed_on_links(tmp_path: Path) -> None:
    one = min(os.sched_getaffinity(0))
    seen = watch(tmp_path, "healthy", "--steps", 8, prefix=f"taskset --cpu-list {one}")
    assert (seen.names(), seen.log) == ((set(), set(), set()), [])


def test_it_names_a_slow_nic(tmp_path: Path) -> None:
    seen = watch(tmp_path, "slow-nic", "--steps", 15)
    assert seen.names() == ({(5, 2)}, set(), set())
    nic = seen.all("slow_nics")[-1]
    assert nic["ended_s_ago"] is None
    assert 12 < nic["mbit_s"] < 50, "it was slowed to 25 Mbit/s"
    (line,) = seen.log
    assert re.search(f"host 5 .* NIC {nic['nic']} is slow", line)


@pytest.mark.alone
def test_it_names_a_lossy_nic_and_a_mildly_slow_one_with_their_addresses(tmp_path: Path) -> None:
    """A job that lacks processors may ask no more of the slow NIC than it can carry."""
    seen = watch(tmp_path, "nic-lossy")
    assert seen.names()[0] == {(2, 1), (4, 3)}
    lossy = [nic for nic in seen.all("slow_nics") if nic["loss_percent"]]
    assert {nic["host"] for nic in lossy} == {2}
    assert re.fullmatch("(..:){5}..", lossy[0]["mac"])
    assert any(f"(MAC {lossy[0]['mac']})" in line for line in seen.log)


@pytest.mark.alone
def test_it_names_a_slow_path(tmp_path: Path) -> None:
    """A path is slow only beside faster ones, and those are fast only with processors to spare."""
    seen = watch(tmp_path, "slow-path")
    assert seen.names() == (set(), {(1, 2)}, set())
    (line,) = seen.log
    assert re.search("host 1 .* path to host 2 is slow", line)


@pytest.mark.alone
def test_it_names_a_slow_path_whatever_the_processors(tmp_path: Path) -> None:
    """If only the last test fails, the machine was short of processors: see the known issues."""
    seen = watch(tmp_path, "slow-path", "--set", "rail_mbit=100", "--set", f"bytes=[{4 << 20}]")
    assert seen.names() == (set(), {(1, 2)}, set())
    (line,) = seen.log
    assert re.search("host 1 .* path to host 2 is slow", line)


def test_it_names_a_dead_path(tmp_path: Path) -> None:
    seen = watch(tmp_path, "dead-path")
    assert seen.names() == (set(), {(1, 6)}, set())
    assert all(path["dead"] for path in seen.all("slow_paths"))


def test_a_stopped_host_is_blamed_on_no_path_and_no_nic(tmp_path: Path) -> None:
    scenario = tmp_path / "stopped.toml"
    scenario.write_text("""
        hosts = 8
        rails = 2
        rail_mbit = 1000
        steps = 200
        bytes = [4096]
        compute_ms = 20
        patience_s = 60.0
        events = [{ step = 3, kind = "pause_host", host = 5, for_s = 7.0 }]
    """)
    logs = tmp_path / "logs"
    assert_passed(run_lab(scenario, "--logs", logs))
    assert [line for log in logs.iterdir() for line in warnings(log.read_text())] == []


def plainly_late(trace: list[dict[str, Any]]) -> set[int]:
    """The ranks that stood out from the scatter in three steps running, by the ranks' own clocks.

    The margin is the documented one, doubled since agents time a step a little later than ranks do.
    """
    names = {it["tid"]: it["args"]["name"] for it in trace if it["name"] == "thread_name"}
    calls = [it for it in trace if re.fullmatch(r"step \d+", it["name"])]
    shape = len({it["name"] for it in calls}), len({it["tid"] for it in calls})
    called, returned = np.empty(shape), np.empty(shape)
    for it in calls:
        cell = int(it["name"].split()[1]), int(names[it["tid"]].split()[1])
        called[cell], returned[cell] = it["ts"] / 1e3, (it["ts"] + it["dur"]) / 1e3
    middle = np.median(called, axis=1)
    scatter = np.quantile(called, 0.9, axis=1) - np.quantile(called, 0.25, axis=1)
    scatter = np.maximum(scatter, np.median(scatter))
    margin = np.maximum(np.maximum(5 * scatter, (np.median(returned, axis=1) - middle) / 10), 50)
    late = called > (middle + 2 * margin)[:, None]
    return set(np.flatnonzero((late[:-2] & late[1:-1] & late[2:]).any(axis=0)).tolist())


@pytest.mark.parametrize("alone", [False, pytest.param(True, marks=pytest.mark.alone)])
def test_it_follows_moving_stragglers(tmp_path: Path, alone: bool) -> None:
    # Two more steps, so that the last faults too are followed by an answer.
    trace = tmp_path / "trace.json"
    nics, paths, ranks = watch(tmp_path, "moving", "--steps", 32, "--trace", trace).names()
    events = pytest.importorskip("tomllib").loads((SCENARIOS / "moving.toml").read_text())["events"]
    late = [event for event in events if event["kind"] == "late"]
    assert nics == {(it["host"], it["rail"]) for it in events if it["kind"] == "slow_rail"}
    assert paths == set()
    assert ranks <= {rank for event in late for rank in event["ranks"]}
    assert ranks >= plainly_late(json.loads(trace.read_text()))
    # Other tests can make the scatter any size. Without them it must hide no long delay.
    very_late = {rank for event in late if event["delay_ms"] > 300 for rank in event["ranks"]}
    assert ranks >= very_late or not alone


def test_a_step_reports_its_hosts_slow_nic() -> None:
    program = """
import os, driftsum, numpy
def say(line):  # In one write, since the agent's log goes to the same file.
    os.write(1, f"{line}\\n".encode())
with driftsum.init() as comm:
    for _ in range(8):
        say(f"step {comm.step}")
        report = comm.all_reduce(numpy.zeros(8 << 20, "f4"))
    say(f"slow {len(report.slow_nics)} {len(report.slow_paths)}")
"""
    command = [COMMAND, "lab", SCENARIOS / "slow-nic.toml", "--", sys.executable, "-c", program]
    done = subprocess.run(command, capture_output=True, text=True, timeout=600)
    if "cannot make namespaces" in done.stderr:
        pytest.skip(done.stderr)
    found = {int(rank): rest for rank, rest in re.findall(r"\[(\d+)\] slow (.*)", done.stdout)}
    assert found == {rank: "1 0" if rank // 4 == 5 else "0 0" for rank in range(64)}, done.stderr
