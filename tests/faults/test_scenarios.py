"""The five promises on real processes, while ranks, hosts and links fail."""

from __future__ import annotations

import subprocess
from pathlib import Path

import pytest
from lab_support import COMMAND, assert_passed, run_lab

SCENARIOS = Path(__file__).parents[2] / "scenarios"


@pytest.mark.parametrize(
    "name",
    ["pause", "crash", "partition", "over-limit", "replacement", "tcp-resets", "heal", "heal-all"],
)
def test_the_promises_hold(name: str) -> None:
    assert_passed(run_lab(SCENARIOS / f"{name}.toml"))


def test_a_host_behind_a_clogged_nic_stays_in() -> None:
    assert_passed(run_lab(SCENARIOS / "clogged.toml"))


def test_the_promises_hold_in_chaos() -> None:
    summary = run_lab(SCENARIOS / "crash.toml", "--chaos", 1, "--duration", "20s")
    assert_passed(summary)
    assert sum(summary["faults"].values()) >= 10


def test_transactions_hold_in_chaos() -> None:
    summary = run_lab(SCENARIOS / "heal.toml", "--chaos", 1, "--duration", "20s")
    assert_passed(summary)
    assert summary["errors"] == {}


def assert_followed(summary) -> None:
    """A busy machine may also hold a rank up after it has told the lab of its call."""
    assert [it for it in summary["violations"] if "lacks healthy ranks" not in it["detail"]] == []


def test_followers_hold_in_chaos() -> None:
    summary = run_lab(
        SCENARIOS / "heal.toml", "--chaos", 1, "--duration", "20s", "--set", "followers=true"
    )
    assert_followed(summary)
    assert set(summary["errors"]) <= {"Closed"}
    assert sum(summary["faults"].values()) >= 5


def test_a_late_replica_returns_by_records_alone() -> None:
    late = "events=[{ step = 2, kind = 'late', ranks = [5], delay_ms = 4000, for_steps = 2 }]"
    settings = late, "followers=true", "patience_s=60", "max_missing=8"
    options = (word for it in settings for word in ("--set", it))
    summary = run_lab(SCENARIOS / "heal.toml", "--steps", 30, *options)
    assert_followed(summary)
    missing = [5 in step["missing"] for step in summary["steps"]]
    assert True in missing and False in missing[missing.index(True) :]
    assert not any(5 in step["healed"] for step in summary["steps"])


def test_an_admission_aborts_no_iteration() -> None:
    kill = "events=[{ step = 2, kind = 'kill_host', host = 3, restart_s = 1.0 }]"
    summary = run_lab(
        SCENARIOS / "heal.toml", "--steps", 40, "--set", kill, "--set", "patience_s=30"
    )
    assert_passed(summary)
    (healing,) = [step for step in summary["steps"] if step["healed"]]
    assert (healing["healed"], healing["aborts"]) == (list(range(8, 16)), 0)
    assert summary["errors"] == {}


def test_a_step_ends_with_the_members_that_it_began_with() -> None:
    """A step takes 2 s. Rank 2 dies in the middle of one, and comes back during another."""
    kill = "events=[{ step = 2, after_ms = 1200, kind = 'kill_rank', rank = 2, restart_s = 2.0 }]"
    changes = [kill, "hosts=4", "ranks_per_host=1", "rails=1", "rail_mbit=25", "bytes=[4194304]"]
    options = [word for change in changes for word in ("--set", change)]
    summary = run_lab(SCENARIOS / "peak.toml", "--steps", 8, *options)
    assert_passed(summary)
    missing = [step["missing"] for step in summary["steps"]]
    assert missing[:4] == [[], [], [], [2]] and missing[-1] == []


def test_a_replica_that_is_lost_while_all_compute_leaves_right_sums() -> None:
    summary = run_lab(SCENARIOS / "heal-long.toml")
    assert_passed(summary)
    assert [len(step["missing"]) for step in summary["steps"]] == [0, 0, 4, 8]


def test_stragglers_change_no_bit() -> None:
    names = ["healthy", "moving"]
    healthy, moving = (run_lab(SCENARIOS / f"{name}.toml", "--steps", 6) for name in names)
    assert_passed(healthy)
    assert_passed(moving)
    assert healthy["digest"] == moving["digest"]


@pytest.mark.parametrize("name", ["crash", "tcp-resets", "dead-path", "heal"])
def test_the_promises_hold_with_compression(name: str) -> None:
    assert_passed(run_lab(SCENARIOS / f"{name}.toml", "--set=compress=true", "--set=data=mixed"))


def test_the_demo_runs() -> None:
    done = subprocess.run([COMMAND, "demo"], capture_output=True, text=True, timeout=600)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "all but rank 5" in done.stdout
