"""A machine with a network of its own, a scratch folder, and two ordinary users of one group. Needs
root.
"""

import atexit
import contextlib
import importlib.util
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
FIRST, SECOND, GROUP = 61001, 61002, 61000

if "HAS_OWN_NETWORK" not in os.environ:
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        print("could not run: it needs namespaces")
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", sys.executable, *sys.argv],
        os.environ | {"HAS_OWN_NETWORK": "1"},
    )
subprocess.run("ip link set lo up", shell=True, check=True)
os.umask(0o022)
FOLDER = Path(tempfile.mkdtemp(prefix="site-"))
FOLDER.chmod(0o1777)
shutil.copy(Path(__file__).with_name("_train.py"), FOLDER / "train.py")
ENV = {name: it for name, it in os.environ.items() if not name.startswith(("DRIFTSUM_", "XDG_"))}
ENV |= dict(
    SITE=str(FOLDER),
    TMPDIR=str(FOLDER),
    HOME=str(FOLDER),
    OMP_NUM_THREADS="1",
    PYTHONDONTWRITEBYTECODE="1",
)


def start(line, user=None, log="log", **variables):
    """Runs a shell's line in the folder, and appends its output to the file `log`."""
    become = ["setpriv", f"--reuid={user}", f"--regid={GROUP}", "--clear-groups"] if user else []
    env = ENV | {"PART": log} | {name: str(it) for name, it in variables.items()}
    with open(FOLDER / log, "a") as out:
        return subprocess.Popen(
            [*become, "bash", "-c", line],
            cwd=FOLDER,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
        )


def read(name):
    return (FOLDER / name).read_text(errors="replace") if (FOLDER / name).exists() else ""


def processes(log=None, having=""):
    """Those that `start` has started, and their descendants."""
    marks = {f"SITE={FOLDER}".encode(), *([f"PART={log}".encode()] if log else [])}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if marks <= set(
                (process / "environ").read_bytes().split(b"\0")
            ) and having.encode() in (process / "cmdline").read_bytes().replace(b"\0", b" "):
                yield int(process.name)


def send(number, log=None, having=""):
    for pid in list(processes(log, having)):
        with contextlib.suppress(OSError):
            os.kill(pid, number)


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def end(is_right, text):
    for log in sorted(FOLDER.glob("log*")) * ("-v" in sys.argv):
        print(f"--- {log.name}\n{read(log)[-2500:]}", file=sys.stderr)
    print(("right: " if is_right else "BUG: ") + text)
    sys.exit(0 if is_right else 1)


@atexit.register
def clean_up():
    for _ in range(3):
        send(signal.SIGKILL)
    shutil.rmtree(FOLDER, ignore_errors=True)


def could_not_run(*error):
    traceback.print_exception(*error)
    for log in sorted(FOLDER.glob("log*")):
        print(f"--- {log.name}\n{read(log)[-1500:]}", file=sys.stderr)
    clean_up()
    print(f"could not run: {error[1]!r}", flush=True)
    os._exit(2)


sys.excepthook = could_not_run


def expose(folder):
    """A path by which anybody can read the folder. It exists only in our mount namespace."""
    public = tempfile.mkdtemp(dir="/mnt")
    subprocess.run(["mount", "--bind", "--read-only", folder, public], check=True)
    return public


# Python and the project may lie in private folders. Ordinary users then get the system's Python,
# with the same packages.
PYTHON = "python"
if start("python -c 'import driftsum'", FIRST, "probe").wait():
    PYTHON = shutil.which("python3", path=os.defpath)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", "/mnt"], check=True)
    package = Path(importlib.util.find_spec("driftsum").origin).parents[1]
    packages = [package, *(it for it in sys.path if it.endswith("-packages"))]
    ENV["PYTHONPATH"] = os.pathsep.join(map(expose, packages))
    ENV["PATH"] += os.pathsep + expose(Path(shutil.which("driftsum")).parent)
