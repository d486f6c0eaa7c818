"""Runs each reproducer of bugs.txt as a test: `./x reproducers`, as root.

A reproducer is a program. It exits with 0 if the behaviour is right, with 1 if its bug has shown,
and with 2 if it could not bring its situation about. With CONTROL=1 each leaves its trigger out,
and must then pass whether or not its bug is open.
"""

import contextlib
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROWS = [it.split() for it in (HERE / "bugs.txt").read_text().splitlines() if it[0] != "#"]
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$0" "$@"']
IS_CONTROL = bool(os.environ.get("CONTROL"))
LIMIT_S = 400
# Faults on real processes can miss their moment. An open bug has this many chances to show, and a
# fixed one must be right at its only run.
CHANCES = 3


class BugShowed(AssertionError):
    pass


def end_all(mark):
    """Kills all that a reproducer has started, in whichever process group."""
    for process in [*Path("/proc").glob("[0-9]*")]:
        with contextlib.suppress(OSError):
            if mark.encode() in (process / "environ").read_bytes().split(b"\0"):
                os.kill(int(process.name), signal.SIGKILL)


def run(path):
    """The exit code, or None if the reproducer itself hangs or crashes, and all that it printed."""
    with (
        tempfile.TemporaryDirectory(prefix="bug-", ignore_cleanup_errors=True) as folder,
        tempfile.TemporaryFile("w+", errors="replace") as out,
        tempfile.TemporaryFile("w+", errors="replace") as err,
    ):
        os.chmod(folder, 0o755)  # Some run their jobs as other users.
        env = {name: it for name, it in os.environ.items() if not name.startswith("DRIFTSUM_")}
        del env["PYTHONPATH"]
        env |= {"PYTHONDONTWRITEBYTECODE": "1", "OMP_NUM_THREADS": "1"}
        env |= {"CHECKOUT": str(HERE.parents[1]), "REPRODUCER_FOLDER": folder}
        child = subprocess.Popen(
            # Under nohup, the signals that it sends would be ignored.
            ["env", "--default-signal", *OWN_NETWORK, HERE / path, *["--control"] * IS_CONTROL],
            cwd=folder,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=err,
            start_new_session=True,
        )
        try:
            code = child.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            code = None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            for _ in range(2):  # A launcher may have started one more meanwhile.
                end_all(f"REPRODUCER_FOLDER={folder}")
            child.wait()
        out.seek(0)
        err.seek(0)
        verdict = out.read().strip()
        # An uncaught exception exits with 1 too, but prints no verdict.
        return code if verdict else None, f"{err.read()[-6000:]}\n{verdict[-6000:]}"


@pytest.fixture
def frameworks(monkeypatch):
    """Runs the reproducer where `./x framework-tools` has installed its packages."""
    monkeypatch.setenv("PATH", str(HERE.parents[1] / ".venv/frameworks/bin"), prepend=os.pathsep)


def cases():
    for bug, status, path, *needs in ROWS:
        is_open = {"open": not IS_CONTROL, "fixed": False}[status]
        mark = pytest.mark.xfail(is_open, reason=f"{bug} is open", raises=BugShowed, strict=True)
        yield pytest.param(path, is_open, needs, marks=mark, id=f"{bug}-{Path(path).stem}")


@pytest.mark.parametrize(("path", "is_open", "needs"), list(cases()))
def test_the_behaviour_is_right(request, path, is_open, needs):
    if os.geteuid() or subprocess.run([*OWN_NETWORK, "true"]).returncode:
        pytest.skip("the reproducers need root, and network namespaces")
    for fixture in needs:
        request.getfixturevalue(fixture)
    for _ in range(CHANCES if is_open else 1):
        code, output = run(path)
        print(output)
        if code == 1:
            raise BugShowed(output.splitlines()[-1])
    assert code == 0, "the reproducer came to no verdict"


def test_every_reproducer_is_listed():
    found = [str(it.relative_to(HERE)) for it in HERE.glob("*/[!_]*.py")]
    assert sorted(found) == sorted(row[2] for row in ROWS)
