"""Real agents at distant sites, with rows of unequal length and lanes of many stripes."""

from pathlib import Path

from lab_support import assert_passed, run_lab

SCENARIO = """
hosts = 6
sites = [3, 3]
site_rtt_ms = 40
rail_mbit = 500
steps = 12
buckets = 4
bytes = 500000
compute_ms = 200
max_missing = 1
expect = "survivors"
events = [
  { step = 5, after_ms = 20, kind = "reset_tcp", host = 1 },
  { step = 9, after_ms = 20, kind = "kill_host", host = 3 },
]
"""


def test_sums_between_sites_are_exact_through_resets_and_a_crash(tmp_path: Path) -> None:
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    assert_passed(run_lab(path))
