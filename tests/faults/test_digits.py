"""examples/digits.py on eight ranks in the lab's network, with and without faults."""

import re

import pytest
from launching import run_together

pytest.importorskip("sklearn")

CLUSTER = """
hosts = 4
ranks_per_host = 2
rails = 2
rail_mbit = 1000
steps = 200
bytes = 4
timeout_s = 120.0
"""

STRAGGLERS = """
events = [
  { step = 10, kind = "slow_rail", host = 1, rail = 0, factor = 0.1 },
  { step = 30, kind = "pause_rank", rank = 5, for_s = 0.5 },
  { step = 60, kind = "slow_pair", host = 0, peer = 3, factor = 0.1, for_steps = 30 },
  { step = 100, kind = "pause_rank", rank = 0, for_s = 0.5 },
  { step = 150, kind = "slow_host", host = 2, factor = 0.1, for_steps = 20 },
]
"""

FAILURES = """
expect = "survivors"
max_missing = 3
patience_s = 1.0
events = [
  { step = 10, kind = "slow_rail", host = 1, rail = 0, factor = 0.1 },
  { step = 20, after_ms = 20, kind = "kill_rank", rank = 0, restart_s = 0.1 },
  { step = 60, after_ms = 20, kind = "pause_host", host = 2, for_s = 4.0 },
]
"""


def train(folder, faults, pause_s):
    """Returns the weights' digest, which all ranks share, and how many iterations each computed."""
    scenario = folder / "scenario.toml"
    scenario.write_text(CLUSTER + faults)
    program = ["python", "examples/digits.py", "--iterations=200", f"--pause={pause_s}"]
    try:
        output = run_together(["driftsum", "lab", scenario, "--", *program])
    except AssertionError as failure:
        if re.search("cannot make namespaces|cannot shape the network", str(failure)):
            pytest.skip(str(failure))
        raise
    assert output.count("injected at") == faults.count("kind ="), output
    ends = re.findall(r"\[(\d)\] done: computed (\d+) .* accuracy (\S+), weights (\w+)", output)
    ranks, computed, accuracies, digests = zip(*sorted(ends), strict=True)
    assert ranks == tuple("01234567") and len(set(digests)) == 1, output
    assert float(accuracies[0]) > 0.95, output
    return digests[0], [int(count) for count in computed]


def test_stragglers_change_no_bit(tmp_path):
    assert train(tmp_path, STRAGGLERS, 0) == train(tmp_path, "", 0)


def test_training_survives_a_crash_a_pause_and_a_slow_nic(tmp_path):
    _, computed = train(tmp_path, FAILURES, 0.03)
    assert all(computed[rank] < 200 for rank in (0, 4, 5)), "a fault left no trace"
