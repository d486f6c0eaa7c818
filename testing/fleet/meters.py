"""Reads what the kernel counts of the agents, the ranks and the machine."""

import contextlib
import os
import signal
from collections.abc import Iterable
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class Agent:
    """An agent that one of our ranks has started. Its descriptor outlasts any reuse of its id."""

    def __init__(self, pid: int):
        self.pid, self.folder = pid, Path(f"/proc/{pid}")
        self.descriptor, self.used_s = os.pidfd_open(pid), 0.0

    def send_signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.descriptor, number)

    def usage(self) -> tuple[float, float, int]:
        """Processor seconds since the last call, megabytes of heap, and descriptors."""
        threads = self.folder.glob("task/*/schedstat")
        total_s = sum(int(it.read_text().split()[0]) for it in threads) / 1e9
        used_s, self.used_s = total_s - self.used_s, total_s
        heap_kb = int((self.folder / "status").read_text().split("RssAnon:")[1].split()[0])
        return used_s, heap_kb / 1e3, len(os.listdir(self.folder / "fd"))


class ProcessorTime:
    """The processor seconds of some processes, which still count once these have ended."""

    def __init__(self) -> None:
        self._ticks: dict[int, int] = {}

    def read(self, pids: Iterable[int]) -> float:
        for pid in pids:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
                self._ticks[pid] = int(fields[11]) + int(fields[12])
        return round(sum(self._ticks.values()) * TICK_S, 2)


def busy_and_stolen() -> tuple[float, float]:
    """The seconds for which the machine's processors have worked, and were lent to others."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _, _, interrupts, soft, stolen = ticks
    return round((user + nice + system + interrupts + soft) * TICK_S, 2), round(stolen * TICK_S, 2)


def available_bytes() -> int:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) << 10
