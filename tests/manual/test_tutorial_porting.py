"""Follows docs/start/tutorial-porting.md, with the page's own code and commands."""

import re
import shutil

import pytest
from launching import ROOT, run_together

PAGE = (ROOT / "docs/start/tutorial-porting.md").read_text()


def blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", PAGE, re.M | re.S)


def script(without):
    """One side of the page's diffs."""
    lines = "".join(blocks("diff")).splitlines()
    return "\n".join(line[1:] for line in lines if not line.startswith(without))


def losses(output):
    found = re.findall(r"step (\d+): (.*loss) (\S+)", output)
    return {(int(step), name): float(value) for step, name, value in found}


def weights(output):
    found = re.findall(r"final weights (\w{12})", output)
    assert len(found) == 4 and len(set(found)) == 1, output
    return found[0]


@pytest.mark.parametrize(
    "name, without", [("examples/porting/before.py", "+"), ("examples/porting/after.py", "-")]
)
def test_the_diffs_are_the_examples(name, without):
    shown, kept = script(without), (ROOT / name).read_text()
    assert re.findall(".+", shown) == re.findall(".+", kept)


def test_the_port_matches_gloo_through_a_kill_and_a_checkpoint(tmp_path):
    (tmp_path / "before.py").write_text(script("+"))
    (tmp_path / "after.py").write_text(script("-"))
    shutil.copy(ROOT / "examples/porting/crash.py", tmp_path)
    # With this patience, a busy machine can't get a live rank dropped.
    gloo, ported, waiting, going_on, resumed = (
        run_together(["env", "-C", tmp_path, "sh", "-ec", commands], patience="100s")
        for commands in blocks("sh")
    )

    expected = losses(gloo)
    assert len(expected) == 33, gloo
    rest = {key: value for key, value in expected.items() if key[0] > 20}
    for output, wanted in [(ported, expected), (waiting, expected), (resumed, rest)]:
        # The two scripts average the loss in different ways, and print four decimals.
        assert losses(output) == pytest.approx(wanted, abs=1.5e-4), output
        assert weights(output) == weights(gloo)

    for output in (waiting, going_on):
        assert "rank 3 died of SIGKILL; starting it again" in output
    assert losses(going_on).keys() == expected.keys(), going_on
    assert "from replicas [0]" in going_on and weights(going_on) != weights(gloo)
