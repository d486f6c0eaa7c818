"""The lab itself: it catches planted faults, shapes what it says, and leaves nothing behind."""

from __future__ import annotations

import contextlib
import importlib.util
import json
import os
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import pytest
from lab_support import COMMAND, assert_passed, run_lab

CLUSTER = "hosts = 3\nrails = 2\nrail_mbit = 100\nbytes = [400004]\ncompute_ms = 20\n"


def scenario(folder: Path, keys: str) -> Path:
    path = folder / "scenario.toml"
    path.write_text(CLUSTER + keys)
    return path


@pytest.fixture
def stand_in() -> dict[str, str]:
    folder = Path(__file__).with_name("lab_stand_in")
    return {**os.environ, "PYTHONPATH": str(folder), "AGENT_TAG": uuid.uuid4().hex}


def agent_states(env: dict[str, str]) -> list[str]:
    """The state letter of each detached process that the stand-in has started."""
    states = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if env["AGENT_TAG"].encode() in (process / "cmdline").read_bytes():
                states.append((process / "stat").read_text().rpartition(") ")[2][0])
    return sorted(states)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.mark.parametrize("data", ["normal", "wide", "sparse", "whole"])
def test_an_honest_library_passes(tmp_path: Path, stand_in: dict[str, str], data: str) -> None:
    summary = run_lab(scenario(tmp_path, f"steps = 4\ndata = '{data}'"), env=stand_in)
    assert_passed(summary)
    assert summary["results_checked"] == 12
    assert agent_states(stand_in) == []


@pytest.mark.parametrize(
    ("plant", "rules", "words"),
    [
        ("dropped", {"exact_sum", "counted_once"}, "element 20000 is the sum without rank 1"),
        ("doubled", {"exact_sum", "counted_once"}, "element 20000 is the sum with rank 1 twice"),
        ("flipped", {"exact_sum", "same_bits"}, "step 2, rank 2: element 100000"),
        ("reordered", {"in_order"}, "was handed step 3"),
        ("crash", {"expected"}, "the planted last words"),
    ],
)
def test_a_planted_fault_is_caught(
    tmp_path: Path, stand_in: dict[str, str], plant: str, rules: set[str], words: str
) -> None:
    summary = run_lab(scenario(tmp_path, "steps = 4"), env=stand_in | {"PLANT": plant})
    assert {violation["rule"] for violation in summary["violations"]} == rules
    assert words in json.dumps(summary)


def test_the_digest_follows_the_bits(tmp_path: Path, stand_in: dict[str, str]) -> None:
    late = "events = [{ step = 1, kind = 'late', ranks = [0], delay_ms = 50 }]"
    first, delayed, reseeded = (
        run_lab(scenario(tmp_path, f"steps = 3\n{keys}"), env=stand_in)["digest"]
        for keys in ("", late, "seed = 2")
    )
    assert first == delayed != reseeded


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_host_faults_hit_agents_and_nothing_outlives_the_lab(
    tmp_path: Path, stand_in: dict[str, str], ending: signal.Signals
) -> None:
    run_lab(scenario(tmp_path, "steps = 1"), env=stand_in)  # Skips without namespaces.
    events = (
        "{ step = 1, kind = 'kill_host', host = 0 }, { step = 1, kind = 'pause_host', host = 1 }"
    )
    path = scenario(tmp_path, f"steps = 100\nevents = [{events}]")
    with subprocess.Popen([COMMAND, "lab", str(path)], env=stand_in) as lab:
        try:
            wait_until(lambda: agent_states(stand_in) == ["S", "T"])
        finally:
            lab.send_signal(ending)
    wait_until(lambda: agent_states(stand_in) == [])


def test_a_report_and_a_trace_are_written(tmp_path: Path, stand_in: dict[str, str]) -> None:
    slow = "events = [{ step = 1, kind = 'slow_rail', host = 2, rail = 1, factor = 0.5 }]"
    page, trace = tmp_path / "page.html", tmp_path / "trace.json"
    path = scenario(tmp_path, f"steps = 4\n{slow}")
    run_lab(path, "--report", page, "--trace", trace, env=stand_in)
    assert "host 2 rail 1 x0.5" in page.read_text()
    assert sum(event["name"] == "step 3" for event in json.loads(trace.read_text())) == 3


@pytest.mark.parametrize("library", ["gloo", "mpi", "mpi-ring"])
def test_other_libraries_run_and_cannot_beat_the_floor(tmp_path: Path, library: str) -> None:
    if not (importlib.util.find_spec("torch") if library == "gloo" else shutil.which("mpirun")):
        pytest.skip(f"{library} is not installed")
    slow = "events = [{ step = 0, kind = 'slow_host', host = 1, factor = 0.1 }]"
    path = scenario(tmp_path, f"steps = 3\nranks_per_host = 2\nbuckets = 4\n{slow}")
    summary = run_lab(path, "--library", library)
    assert_passed(summary)
    # 1.6 MB through two NICs of 10 Mbit/s. A slower machine only makes the wait longer.
    assert summary["wait_ms"]["mean"] > 500
    assert summary["ratio"] > 0.9


def events(*faults: str) -> str:
    return "events = [" + ", ".join(f"{{ step = 1, {fault} }}" for fault in faults) + "]"


CABLES = [f"kind = 'slow_cable', host = 1, cable = {it}, factor = 0.05" for it in (0, 1)]
NARROWS = {
    "cap": "flow_mbit = 5",
    "bond, outward": "cables = 2\n" + events(*(f"{it}, direction = 'out'" for it in CABLES)),
    "bond, inward": "cables = 2\n" + events(*(f"{it}, direction = 'in'" for it in CABLES)),
    "connection": events("kind = 'slow_connection', host = 1, factor = 0.05"),
    # Each event has a hash of its own, so no connection escapes them all.
    "spines": events(*["kind = 'slow_flows', one_in = 2, factor = 0.05"] * 16),
}


@pytest.mark.parametrize("narrow", NARROWS)
def test_a_link_that_hashes_holds_a_connection_to_its_way(tmp_path: Path, narrow: str) -> None:
    pytest.importorskip("torch")
    keys = ["--set", "hosts=2", "--set", "rails=1", "--set", "compute_ms=500"]
    path = scenario(tmp_path, f"steps = 8\n{NARROWS[narrow]}")
    summary = run_lab(path, *keys, "--library", "gloo")
    assert_passed(summary)
    # 400 kB at 5 Mbit/s, less a burst of 80 KiB for each cable. A healthy link takes 30 ms.
    assert summary["wait_ms"]["worst"] > 350


def test_stolen_time_holds_packets_back(tmp_path: Path) -> None:
    stolen = "kind = 'starve', hosts = [1], percent = 90, pause_ms = 90, stolen = true"
    path = scenario(tmp_path, f"steps = 4\n{events(stolen)}")
    # The lab's own threads move these bytes, and no signal stops those.
    summary = run_lab(path, "--set", "bytes=[2000000]", "--library", "tcp")
    assert summary["step_ratio"]["worst"] > 4


def test_a_starved_host_stops_and_continues_but_a_paused_one_stays_stopped(
    tmp_path: Path, stand_in: dict[str, str]
) -> None:
    run_lab(scenario(tmp_path, "steps = 1"), env=stand_in)  # Skips without namespaces.
    starve = "kind = 'starve', hosts = [0, 1], percent = 50, pause_ms = 300"
    path = scenario(tmp_path, "steps = 100\n" + events(starve, "kind = 'pause_host', host = 1"))
    with subprocess.Popen([COMMAND, "lab", str(path)], env=stand_in) as lab:
        try:
            for states in [["S", "T", "T"], ["S", "S", "T"]] * 3:
                wait_until(lambda states=states: agent_states(stand_in) == states)
        finally:
            lab.kill()


def test_a_bad_scenario_is_explained(tmp_path: Path) -> None:
    path = scenario(tmp_path, "steps = 1\nevents = [{ step = 0, kind = 'kill_host', host = 7 }]")
    done = subprocess.run([COMMAND, "lab", str(path)], capture_output=True, text=True)
    assert done.returncode != 0
    assert "event 1: there is no host 7" in done.stderr
