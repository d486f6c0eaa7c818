"""Calls the shipped plugin through NCCL's interface, as NCCL's proxy thread does. It needs no GPU.

Hosts are network namespaces, from the project's testing/nccl/network.py.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from ctypes import (
    CDLL,
    CFUNCTYPE,
    byref,
    c_int,
    c_size_t,
    c_uint64,
    c_void_p,
    cast,
    create_string_buffer,
)
from pathlib import Path

IS_HOST = sys.argv[1:2] == ["host"]
NAMES = (
    "name init devices properties listen connect accept register dma deregister isend irecv "
    "iflush test close_sender close_receiver"
)
NAMES = [*NAMES.split(), "close_listener", "", "", "", "finalize"]


def verdict(code, text):
    print(text)
    sys.exit(code)


sys.path.insert(0, os.environ.get("CHECKOUT", "."))
try:
    from testing.nccl.network import Network
    from testing.nccl.ring import shipped_plugin
except ImportError as error:
    verdict(2, f"set CHECKOUT to the project's root: {error}")


def until(attempt):
    while (result := attempt()) is None:
        time.sleep(1e-4)
    return result


class Plugin:
    def __init__(self, version=12):
        self.table = (c_void_p * 22).in_dll(CDLL(shipped_plugin()), f"ncclNetPlugin_v{version}")
        self.folder, self.context = Path(os.environ["FOLDER"]), c_void_p()
        first = (byref(self.context), c_uint64(1), byref(c_int(-1))) if version > 10 else ()
        self.call("init", *first, None, None)

    def call(self, name, *arguments):
        if code := CFUNCTYPE(c_int)(self.table[NAMES.index(name)])(*arguments):
            raise OSError(f"{name} gave NCCL the error {code}")

    def receiver(self, name, nic):
        handle, listener, end = create_string_buffer(128), c_void_p(), c_void_p()
        where = (self.context, nic) if self.context else (nic,)
        self.call("listen", *where, handle, byref(listener))
        (draft := self.folder / f".{name}").write_bytes(handle.raw)
        draft.rename(self.folder / name)
        until(lambda: self.call("accept", listener, byref(end), byref(c_void_p())) or end.value)
        self.call("close_listener", listener)
        return End(self, end, "receiver")

    def sender(self, name, nic):
        until(lambda: (self.folder / name).exists() or None)
        handle, end = create_string_buffer((self.folder / name).read_bytes(), 128), c_void_p()
        where = (self.context, nic) if self.context else (nic, None)
        until(
            lambda: self.call("connect", *where, handle, byref(end), byref(c_void_p())) or end.value
        )
        return End(self, end, "sender")


class End:
    """It has NCCL's 8 slots, which are used in turn."""

    SLOTS, SLOT = 8, 1 << 19

    def __init__(self, plugin, end, kind):
        self.call, self.end, self.kind, self.requests, self.posted = plugin.call, end, kind, [], 0
        self.room, self.memory = create_string_buffer(self.SLOTS * self.SLOT), c_void_p()
        self.bytes = memoryview(self.room).cast("B")
        self.call("register", end, self.room, c_size_t(len(self.room)), 1, byref(self.memory))

    def post(self, message=None):
        """Starts a send or a receive. Gives None if there is no room now."""
        if len(self.requests) == self.SLOTS:
            return None
        at, request = self.posted % self.SLOTS * self.SLOT, c_void_p()
        data = cast(byref(self.room, at), c_void_p)
        if self.kind == "sender":
            self.bytes[at : at + len(message)] = message
            self.call(
                "isend",
                self.end,
                data,
                c_size_t(len(message)),
                0,
                self.memory,
                None,
                byref(request),
            )
        else:
            self.call(
                "irecv",
                self.end,
                1,
                *map(
                    byref, (data, c_size_t(self.SLOT), c_int(0), self.memory, c_void_p(), request)
                ),
            )
        if request:
            self.requests.append((request, at))
            self.posted += 1
        return request.value

    def test(self):
        """The oldest message, once it has ended."""
        (request, at), done, size = self.requests[0], c_int(), c_int()
        self.call("test", request, byref(done), byref(size))
        return self.requests.pop(0) and bytes(self.bytes[at : at + size.value]) if done else None

    def close(self):
        self.call("deregister", self.end, self.memory)
        self.call(f"close_{self.kind}", self.end)


def stream(ends, goes_on=lambda: True):
    """Keeps messages of 256 KiB flowing, checks each, and prints the time of each round, which has
    one on each end.
    """
    message, number = lambda it: it.to_bytes(8, "little") * (1 << 15), 0
    while goes_on():
        waiting = list(ends)
        while waiting:
            for end in ends:
                while end.posted < number + 4 and end.post(message(end.posted)):
                    pass
                if end in waiting and (got := end.test()) is not None:
                    assert got == message(number), "WRONG bytes"
                    waiting.remove(end)
            time.sleep(1e-4)
        number += 1
        print(f"round {time.monotonic()}\n", end="", flush=True)


class Lab(contextlib.ExitStack):
    """Two hosts with `nics` NICs of `mbit` each, and one more for management. Each runs this script
    with `host N`.
    """

    def __init__(self, nics, mbit, **options):
        super().__init__()
        self.folder, self.hosts = Path(self.enter_context(tempfile.TemporaryDirectory())), []
        try:
            self.network = self.enter_context(Network(2, nics, mbit, **options))
        except (OSError, subprocess.CalledProcessError) as error:
            verdict(2, f"no network could be built: {error}")

    def start(self, *arguments):
        env = os.environ | {
            "FOLDER": str(self.folder),
            "DRIFTSUM_NCCL_INNER": "tcp",
            "DRIFTSUM_TOKEN": "a check's",
            "NCCL_SOCKET_IFNAME": "rail",
        }
        for host in "01":
            command = [
                *self.network.on(host),
                sys.executable,
                os.path.abspath(sys.argv[0]),
                "host",
                host,
                *arguments,
            ]
            log = self.enter_context((self.folder / f"log{host}").open("w"))
            self.hosts.append(
                self.enter_context(subprocess.Popen(command, env=env, stdout=log, stderr=log))
            )
            self.callback(self.hosts[-1].kill)

    def lines(self, host, start=""):
        return [
            it
            for it in (self.folder / f"log{host}").read_text().split("\n")[:-1]
            if it.startswith(start)
        ]

    def rounds(self):
        return [float(it.split()[1]) for it in self.lines(1, "round ")]

    def wait(self, condition, seconds):
        deadline = time.monotonic() + seconds
        while not condition() and time.monotonic() < deadline:
            time.sleep(0.1)
        return condition()
