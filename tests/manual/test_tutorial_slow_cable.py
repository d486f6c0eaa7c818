"""Types the commands of docs/start/tutorial-slow-cable.md into a shell on each of two hosts."""

import re
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import HANG_SECONDS
from launching import ROOT, run_together
from wiring import SANDBOX, Nic, build, shell

PAGE = (ROOT / "docs/start/tutorial-slow-cable.md").read_text()
# For each output that the page shows, what must be both in it and in the real one.
OUTPUTS = [
    r"\[0\] step \d+: sum 2.0 in",
    r"2 of 2 ranks.*eth0: in use on 2 of 2.*eth1: in use on 2 of 2.*wrong +nothing",
    r"eth1 of host 1 \(10.0.0.2, 10.0.0.2\): \d+ of \d+ Mbit/s since.*MAC.*wrong +slow NICs",
    r"eth1 of host 1 [^\n]*recovered.*wrong +nothing",
]
STAND_INS = """
unset DRIFTSUM_TOKEN
exec 2>&1
sudo() { "$@"; }
scp() { cp "${@:1:$#-1}" "../${!#%:}"; }
"""


def test_the_slow_nic_is_named_and_recovers(tmp_path):
    if subprocess.run([*SANDBOX, "true"], capture_output=True).returncode:
        pytest.skip("cannot make namespaces")
    run_together([*SANDBOX, sys.executable, __file__, tmp_path])


class Terminal:
    """A host, and a shell that stays open on it."""

    def __init__(self, number, home):
        nics = [Nic(f"eth{it}", f"10.{it}.0.{number}/24", f"s{it}", 100) for it in range(2)]
        home.mkdir()
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self._shell = subprocess.Popen([*build(number, nics), "bash"], cwd=home, **pipes)
        self.type(STAND_INS)

    def type(self, commands):
        """Returns the output, and the exit code of the last command."""
        print(commands, 'echo "EXIT $?"', sep="\n", file=self._shell.stdin, flush=True)
        output = ""
        for line in self._shell.stdout:
            if end := re.search(r"EXIT (\d+)$", line):
                return output, int(end[1])
            output += line
        raise AssertionError(f"the shell has ended: {output}")

    def repeat_until(self, commands, pattern):
        deadline = time.monotonic() + HANG_SECONDS
        while not re.search(pattern, output := self.type(commands)[0], re.S):
            assert time.monotonic() < deadline, output + self.type("tail -n 30 log")[0]
            time.sleep(0.2)


def follow_the_page(folder):
    shell("ip link add s0 up type bridge; ip link add s1 up type bridge")
    node1, node2 = (Terminal(number, folder / f"node{number}") for number in (1, 2))
    places = {"node1": [node1], "node2": [node2], "both hosts": [node1, node2]}
    patterns = iter(OUTPUTS)
    block = r"^```sh\n# On (.*?)\n(.*?)^```\n(?:\n```text\n(.*?)^```)?"
    steps = re.findall(block, PAGE, re.M | re.S)
    assert len(steps) == PAGE.count("```sh")
    for place, commands, shown in steps:
        for terminal in places[place]:
            if shown:
                pattern = next(patterns)
                assert re.search(pattern, shown, re.S), shown
                terminal.repeat_until(commands, pattern)
            else:
                output, code = terminal.type(commands)
                assert code == 0, commands + output
    assert next(patterns, None) is None
    for terminal in (node1, node2):
        terminal.type("wait")


if __name__ == "__main__":
    follow_the_page(Path(sys.argv[1]))
