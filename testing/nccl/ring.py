"""Builds the C programs of this folder, and runs `ring.c` on a network."""

import importlib.util
import os
import re
import subprocess
import tempfile
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from .network import PREFIX, Network

# Only a hang takes this long.
HANG_SECONDS = 300
CALL = re.compile(r"^call (\S+) (\S+)\n", re.MULTILINE)
CHANGE = re.compile(r"^detour: (\S+) .* to (\S+) is (well)?", re.MULTILINE)


class Call(NamedTuple):
    began: float
    ms: float


class Change(NamedTuple):
    time: float
    nic: str
    is_well: bool


def package_folder(name: str) -> Path:
    spec = importlib.util.find_spec(name)
    if not spec or not spec.submodule_search_locations:
        raise ModuleNotFoundError(name)
    return Path(next(iter(spec.submodule_search_locations)))


def shipped_plugin() -> Path:
    return package_folder("driftsum") / "libnccl-net-driftsum.so"


def build(folder: Path) -> None:
    library = ["-shared", "-fPIC", "-Wl,-Bsymbolic"]
    outputs = {
        "ring": ["ring.c"],
        "tcp.so": ["tcp.c", *library],
        "tcp11.so": ["newer.c", "-DVERSION=11", *library],
        "tcp12.so": ["newer.c", "-DVERSION=12", *library],
        "builtin.so": ["builtin.c", *library],
        "libcuda.so.1": ["cuda.c", *library],
    }
    for output, arguments in outputs.items():
        command = ["cc", "-O3", *arguments, "-ldl", "-o", str(folder.resolve() / output)]
        subprocess.run(command, cwd=Path(__file__).parent, check=True)


def part_of_nccl(name: str) -> dict[str, str]:
    """The variables with which `builtin.so` offers that part of PyPI's libnccl."""
    library = package_folder("nvidia.nccl") / "lib/libnccl.so.2"
    symbols = subprocess.check_output(["nm", "--demangle", library], text=True)
    found = re.search(rf"^(\w+) . {name}(\(|$)", symbols, re.MULTILINE)
    assert found, f"{library} has no {name}"
    return {"BUILTIN_LIBRARY": str(library), "BUILTIN_OFFSET": found[1]}


def plain_tcp(network: Network) -> dict[str, str]:
    """The variables that give `tcp.so`, and the plugin's own TCP, the network's rails."""
    rails = ",".join(network.rails)
    mbit = str(network.mbit or 10_000)
    return {"PLAINTCP_NICS": rails, "PLAINTCP_MBIT": mbit, "NCCL_SOCKET_IFNAME": f"={rails}"}


class Log(ABC):
    """What a ring and the plugin have printed."""

    @abstractmethod
    def text(self) -> str: ...

    @abstractmethod
    def is_running(self) -> bool: ...

    def calls(self) -> list[Call]:
        return [Call(float(at), float(ms)) for at, ms in CALL.findall(self.text())]

    def changes(self) -> list[Change]:
        found = CHANGE.findall(self.text())
        return [Change(float(at), nic, bool(well)) for at, nic, well in found]

    def remarks(self) -> str:
        return CALL.sub("", self.text())[-4000:]

    def until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + HANG_SECONDS
        while not condition():
            assert self.is_running(), f"the ring has failed:\n{self.remarks()}"
            assert time.monotonic() < deadline, f"the ring hangs:\n{self.remarks()}"
            time.sleep(0.05)

    def make_calls(self, count: int) -> None:
        goal = len(self.calls()) + count
        self.until(lambda: len(self.calls()) >= goal)


class Ring(Log):
    """All-reduces, one after the other, of which every element is checked."""

    def __init__(
        self,
        network: Network,
        programs: Path,
        plugin: Path,
        shape: tuple[int, int, int],
        **variables: object,
    ) -> None:
        """`shape` has the ranks of a host, and the channels and bytes of a rank."""
        self.folder = tempfile.TemporaryDirectory()
        self.log = Path(self.folder.name, "log")
        env = os.environ | plain_tcp(network) | {"DRIFTSUM_TOKEN": "a ring's"}
        env |= {name: str(value) for name, value in variables.items()}
        command = [programs / "ring", plugin, PREFIX, network.hosts, *shape, self.folder.name]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                [*network.inside, *map(str, command)], env=env, stdout=log, stderr=log
            )

    def __enter__(self) -> "Ring":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()
        self.folder.cleanup()

    def text(self) -> str:
        return self.log.read_text()

    def is_running(self) -> bool:
        return self.process.poll() is None

    def finish(self) -> None:
        Path(self.folder.name, "stop").write_text("0" * 9)
        assert self.process.wait(HANG_SECONDS) == 0, self.remarks()
