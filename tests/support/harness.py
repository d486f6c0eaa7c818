"""Jobs of real processes on loopback, steered from a test.

    job = launch([[0, 1], [2]], max_missing=1)       # two hosts, three ranks
    reports = job.run(lambda comm: comm.barrier())   # runs in every rank
    job[2].kill()

A function is sent to the rank's process, where it gets the communicator. Its result, or its
exception, comes back. `MEMORY` is a rank's place for whatever must last between functions.
"""

import contextlib
import os
import secrets
import signal
import socket
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import cloudpickle
import numpy as np
import warm
from ports import free_port

import driftsum

# Only a hang takes this long. No test's verdict depends on speed.
HANG_SECONDS = 120

_TESTS = Path(__file__).parents[1]
# A function that is sent to a rank may name any module of the tests.
_PATH = os.pathsep.join(
    sorted({str(it.parent) for it in _TESTS.rglob("test_*.py")} | {str(_TESTS / "support")})
)

Function = Callable[[driftsum.Communicator], Any]


class MEMORY:
    """Attributes set here stay in the process that set them."""


class Rank:
    """One process. If it `is_warm`, it has imported PyTorch already."""

    def __init__(self, settings: dict[str, Any], is_warm: bool = False) -> None:
        self.settings = settings
        ours, theirs = socket.socketpair()
        hidden = ("DRIFTSUM_", "PYTEST_CURRENT_TEST")
        environment = {k: v for k, v in os.environ.items() if not k.startswith(hidden)}
        environment |= {"OPENBLAS_NUM_THREADS": "1", "PYTHONPATH": _PATH}
        command = [sys.executable, "-c", f"import harness; harness.serve({theirs.fileno()})"]
        with theirs:
            self.process = (
                warm.fork(environment, theirs)
                if is_warm
                else subprocess.Popen(command, env=environment, pass_fds=[theirs.fileno()])
            )
        self._line = Connection(ours.detach())

    def start_init(self, **changes: Any) -> None:
        self._line.send_bytes(cloudpickle.dumps(self.settings | changes))

    def start(self, function: Function) -> None:
        self._line.send_bytes(cloudpickle.dumps(function))

    def is_done(self) -> bool:
        return self._line.poll()

    def result(self) -> Any:
        assert self._line.poll(HANG_SECONDS), f"rank {self.settings['rank']} hangs"
        value, error, trace = self._line.recv()
        if error is not None:
            raise error from RuntimeError(f"in rank {self.settings['rank']}:\n{trace}")
        return value

    def error(self, kind: type[BaseException], text: str = "") -> Any:
        """The exception that the function must have raised."""
        try:
            value = self.result()
        except kind as error:
            assert text in str(error)
            return error
        raise AssertionError(f"expected {kind.__name__}, but got {value!r}")

    def run(self, function: Function) -> Any:
        self.start(function)
        return self.result()

    def exit(self) -> int:
        """Lets the interpreter end normally, with no call to `close`."""
        self._line.close()
        return self.process.wait(HANG_SECONDS)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def pause(self) -> None:
        pause(self.process.pid)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)


class Job:
    """The processes of a job. `layout` lists the ranks of each host."""

    def __init__(
        self, layout: list[list[int]], settings: dict[str, Any], is_warm: bool = False
    ) -> None:
        self.layout, self._is_warm = layout, is_warm
        self.ports = [free_port() for _ in layout]
        self._name = secrets.token_hex(8)
        common = {
            "world_size": sum(map(len, layout)),
            "seeds": [f"127.0.0.1:{port}" for port in self.ports],
            "token": secrets.token_hex(16),
            "timeout": HANG_SECONDS / 2,
        }
        self._started: list[Rank] = []
        self._ranks: dict[int, Rank] = {}
        for host, ranks in enumerate(layout):
            place = {"host": f"{self._name}-{host}", "port": self.ports[host]}
            for rank in ranks:
                self._ranks[rank] = self.spawn(common | place | {"rank": rank} | settings)

    def __getitem__(self, rank: int) -> Rank:
        return self._ranks[rank]

    def __iter__(self) -> Iterator[Rank]:
        return iter(self._select(None))

    def spawn(self, settings: dict[str, Any]) -> Rank:
        """A process that has not called `init` yet."""
        self._started.append(rank := Rank(settings, self._is_warm))
        # Its agent inherits this, which is how `agents` finds it.
        rank.run(lambda _, name=self._name: os.environ.update(HARNESS_JOB=name))
        return rank

    def init(self, ranks: Iterable[int] | None = None) -> None:
        chosen = self._select(ranks)
        for rank in chosen:
            rank.start_init()
        for rank in chosen:
            rank.result()

    def restart(self, *ranks: int, **changes: Any) -> None:
        """Replaces ranks that have ended."""
        for rank in ranks:
            self._ranks[rank] = self.spawn(self._ranks[rank].settings | changes)
        self.init(ranks)

    def start(self, function: Function, ranks: Iterable[int] | None = None) -> None:
        for rank in self._select(ranks):
            rank.start(function)

    def results(self, ranks: Iterable[int] | None = None) -> list[Any]:
        return [rank.result() for rank in self._select(ranks)]

    def run(self, function: Function, ranks: Iterable[int] | None = None) -> list[Any]:
        ranks = None if ranks is None else list(ranks)
        self.start(function, ranks)
        return self.results(ranks)

    def agent(self, rank: int) -> int:
        """The process id of a rank's agent. The rank must be idle."""
        return int(self[rank].run(lambda comm: comm.agent_pid))

    def agents(self) -> list[int]:
        """The live processes that this job's ranks have started."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if f"HARNESS_JOB={self._name}".encode() in (process / "environ").read_bytes():
                    found.append(int(process.name))
        return found

    def destroy(self) -> None:
        for rank in self._started:
            rank.kill()
        for agent in self.agents():
            with contextlib.suppress(ProcessLookupError):
                os.kill(agent, signal.SIGKILL)

    def _select(self, ranks: Iterable[int] | None) -> list[Rank]:
        return [self._ranks[rank] for rank in (sorted(self._ranks) if ranks is None else ranks)]


def serve(descriptor: int) -> None:
    """A rank's main loop."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    line, comm = Connection(descriptor), None
    while True:
        try:
            task = cloudpickle.loads(line.recv_bytes())
        except EOFError:
            return
        try:
            if isinstance(task, dict):
                comm, value = driftsum.init(**task), None
            else:
                value = task(comm)
        except Crash:
            raise
        except BaseException as error:
            MEMORY.error = error
            line.send((None, _portable(error), traceback.format_exc()))
        else:
            line.send((value, None, None))


def _portable(error: BaseException) -> BaseException:
    """Neither an interrupt's handle nor pytest's own failures can be pickled."""
    if isinstance(error, KeyboardInterrupt):
        return KeyboardInterrupt()
    return error if isinstance(error, Exception) else AssertionError(repr(error))


class Crash(Exception):
    """Ends a rank's process, as an uncaught exception."""


def pause(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    until_stopped(pid)


def until_stopped(pid: int) -> None:
    until(lambda: Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "T")


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + HANG_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


def captured_stderr() -> str:
    """All that `capfd` has captured. `readouterr` loses a line that is written meanwhile."""
    return os.pread(2, os.fstat(2).st_size, 0).decode(errors="replace")


def data(rank: int, step: int, size: int, dtype: Any = np.float32) -> np.ndarray:
    """Values of many magnitudes, so that any other order of additions gives other bits."""
    generator = np.random.default_rng([rank, step])
    if np.dtype(dtype).kind != "f":
        return np.frombuffer(generator.bytes(size * np.dtype(dtype).itemsize), dtype).copy()
    # A prime period keeps large arrays cheap, and still exposes a misplaced slice.
    period = min(size, 100_003)
    values = generator.standard_normal(period) * 10.0 ** generator.integers(-3, 3, period)
    return np.resize(values.astype(dtype), size)


def assert_same_bits(got: np.ndarray, expected: np.ndarray) -> None:
    assert (got.dtype, got.shape) == (expected.dtype, expected.shape)
    bits = f"u{got.dtype.itemsize}"
    wrong = np.flatnonzero(got.view(bits) != expected.view(bits))
    assert wrong.size == 0, f"at {wrong[:5]}: {got.flat[wrong[:5]]}, not {expected.flat[wrong[:5]]}"


def check_sum(comm: driftsum.Group, array: np.ndarray, report: driftsum.Report) -> None:
    """Checks a sum of `data` against the members that the step reported, this rank among them."""
    parts = {rank: data(rank, report.step, array.size, array.dtype) for rank in report.members}
    assert_same_bits(array, driftsum.reference_sum(parts, comm.layout))
    assert comm.rank in report.members and report.included, report


def step(comm: driftsum.Group, size: int = 1000) -> driftsum.Report:
    """One checked all-reduce."""
    number = comm.step
    array = data(comm.rank, number, size)
    report = comm.all_reduce(array)
    assert report.step == number
    check_sum(comm, array, report)
    return report
