"""Runs a script as a job of real processes, on Gloo or under `driftsum run`."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from .faults import Fault
from .outcome import Outcome
from .rank.tracing import PAUSE_S
from .script import Script

_HERE = Path(__file__).resolve().parent
_RANK = [sys.executable, "-m", "testing.scripts.rank"]


@dataclass
class Runner:
    command: list[str]
    """Starts one rank."""
    limit_s: float = 240
    keep: Path | None = None
    """Where each job's folder is left."""

    def plain(self, script: Script, members: dict[str, list[int]] | None = None) -> Outcome:
        with self._folder(script, "plain") as folder, socket.socket() as holder:
            # Rank 0 can listen on a port that is only bound, and nobody else is given it.
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            holder.bind(("", 0))
            job = {
                "SCRIPT_IS_PLAIN": 1,
                "SCRIPT_MEMBERS": json.dumps(members or {}),
                "MASTER_ADDR": "127.0.0.1",
                "MASTER_PORT": holder.getsockname()[1],
                "GLOO_SOCKET_IFNAME": "lo",
                "TORCHELASTIC_RUN_ID": "plain",
                "GROUP_RANK": 0,
                "WORLD_SIZE": script.ranks,
                "LOCAL_WORLD_SIZE": script.ranks,
            }
            ranks = [
                _start(self.command, folder, job | {"RANK": it, "LOCAL_RANK": it})
                for it in range(script.ranks)
            ]
            return Outcome.read(folder, script, self._wait(ranks))

    def ported(self, script: Script, fault: Fault | None = None) -> Outcome:
        command = ["driftsum", "run", "-n", str(script.ranks), "--restart"]
        command += ["--max-restarts=2", "--", *self.command]
        with self._folder(script, fault.kind if fault else "undisturbed") as folder:
            settings = _settings(script, fault, folder)

            def launch() -> int | None:
                launcher = _start(command, folder, settings)
                (folder / "launcher.new").write_text(str(launcher.pid))
                (folder / "launcher.new").rename(folder / "launcher")
                return self._wait([launcher])

            code = launch()
            if code and fault and fault.ends_the_launch and (folder / "struck").exists():
                self._await_no_process_in(folder)
                code = launch()
            return Outcome.read(folder, script, code)

    @contextlib.contextmanager
    def _folder(self, script: Script, purpose: str) -> Iterator[Path]:
        folder = Path(tempfile.mkdtemp(prefix=f"{purpose}-", dir=self.keep)).resolve()
        (folder / "train.py").write_text(script.text())
        (folder / "out").mkdir()
        try:
            yield folder
        finally:
            if not self.keep:
                shutil.rmtree(folder, ignore_errors=True)

    def _wait(self, processes: list[subprocess.Popen[bytes]]) -> int | None:
        """Until all have ended, or one has failed."""
        deadline = time.monotonic() + self.limit_s
        try:
            while time.monotonic() < deadline:
                codes = [it.poll() for it in processes]
                if any(codes) or None not in codes:
                    return next(filter(None, codes), 0)
                time.sleep(0.02)
            return None
        finally:
            for it in processes:
                if it.poll() is None:
                    with contextlib.suppress(ProcessLookupError):  # Only a stub leads a group.
                        os.killpg(it.pid, signal.SIGKILL)
                    it.kill()
                    it.wait()

    def _await_no_process_in(self, folder: Path) -> None:
        """As a scheduler does before it starts a job again."""

        def is_there(link: Path) -> bool:
            with contextlib.suppress(OSError):
                return link.readlink() == folder
            return False

        deadline = time.monotonic() + self.limit_s
        while time.monotonic() < deadline and any(
            is_there(Path("/proc", it, "cwd")) for it in os.listdir("/proc") if it.isdigit()
        ):
            time.sleep(0.1)


@contextlib.contextmanager
def rank_command(fronts: Sequence[str], cold: bool = False) -> Iterator[list[str]]:
    """Unless `cold`, it starts the warm process, and the command is that of a stub."""
    if cold:
        yield _RANK
        return
    with tempfile.TemporaryDirectory() as private:
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(address := f"{private}/warm")
            listener.listen(128)
            server = subprocess.Popen(
                [*_RANK, str(listener.fileno()), *fronts],
                env=_environment({}),
                stdin=subprocess.PIPE,
                pass_fds=[listener.fileno()],
            )
        with server:
            yield [sys.executable, "-IS", str(_HERE / "rank/stub.py"), address]


def _settings(script: Script, fault: Fault | None, folder: Path) -> dict[str, object]:
    settings: dict[str, object] = {"DRIFTSUM_TOKEN": secrets.token_hex(16)}
    if not fault:
        return settings
    sites = [it.site for it in script.lines()]
    line = sites.index(fault.site) + 1 if fault.site in sites else None
    settings["SCRIPT_FAULT"] = json.dumps([fault.kind, fault.rank, line, fault.visit])
    if fault.kind == "pause":
        settings["DRIFTSUM_PATIENCE"] = f"{PAUSE_S - 1}s"
    if fault.kind == "drop":
        settings["DRIFTSUM_MAX_MISSING"] = 1
    if fault.ends_the_launch and not script.has("resumes"):
        settings["DRIFTSUM_CHECKPOINTS"] = folder / "automatic"
        if fault.kind == "crash":
            settings["DRIFTSUM_CHECKPOINT_EVERY"] = "1ms"
    return settings


def _environment(more: dict[str, object]) -> dict[str, str]:
    inherited = {name: it for name, it in os.environ.items() if not name.startswith("DRIFTSUM_")}
    own = {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": ":".join(filter(None, [str(_HERE.parents[1]), os.getenv("PYTHONPATH")])),
        "OMP_NUM_THREADS": "1",
        "CUDA_VISIBLE_DEVICES": "",
        "HF_HUB_OFFLINE": "1",
        "HF_HUB_DISABLE_TELEMETRY": "1",
    }
    return inherited | own | {name: str(it) for name, it in more.items()}


def _start(command: list[str], folder: Path, more: dict[str, object]) -> subprocess.Popen[bytes]:
    with open(folder / "log", "a") as log:
        return subprocess.Popen(command, cwd=folder, env=_environment(more), stdout=log, stderr=log)
