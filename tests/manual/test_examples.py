"""The examples of coming back, under `driftsum run`."""

import json
import re
import subprocess

from launching import PROGRAMS, ROOT, run_on_hosts


def test_a_crashed_rank_ends_with_the_same_weights():
    output = run_on_hosts([2, 1, 1], "python", "examples/comeback.py", options=["--restart"])
    endings = re.findall(r"loss (\S+), weights (\w+)", output)
    assert len(endings) == 4 and len(set(endings)) == 1, output
    assert float(endings[0][0]) < 1e-3


def test_the_rust_example():
    build = ["cargo", "build", "--package=driftsum", "--example=descent", "--message-format=json"]
    messages = subprocess.run(build, cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout
    (program,) = filter(None, (json.loads(it).get("executable") for it in messages.splitlines()))
    # Left to itself it would take the agent beside it, which may be from an older build.
    output = run_on_hosts([2, 1, 1], program, agent=PROGRAMS / "driftsum")
    assert output.count("the weight is 1.500") == 4
