"""Forks ranks from a process that has imported PyTorch, which takes each new one about 4 s.

`multiprocessing`'s fork server ends its children with `os._exit`. These end as a script does, with
their exit handlers and an uncaught exception's status, since Driftsum acts on both.
"""

import contextlib
import importlib
import os
import signal
import socket
import subprocess
import sys

import numpy as np

PRELOADED = ["torch._dynamo", "torch.distributed.checkpoint", "torch.distributed.fsdp"]
MORE_MODULES = "WARM_MODULES"
"""A variable that names others."""


class Forked:
    """As much of `subprocess.Popen` as the tests use."""

    def __init__(self, reports: socket.socket) -> None:
        self._reports, self.returncode = reports, None
        pid, (self._pidfd,), _, _ = socket.recv_fds(reports, 32, 1)
        self.pid = int(pid)

    def poll(self) -> int | None:
        with contextlib.suppress(BlockingIOError):
            self.wait(0)
        return self.returncode

    def wait(self, timeout: float | None = None) -> int:
        if self.returncode is None:
            self._reports.settimeout(timeout)
            self.returncode = int(self._reports.recv(32))
            self._reports.close()
            os.close(self._pidfd)
        return self.returncode

    def send_signal(self, number: int) -> None:
        if self.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)


class Server:
    """Its children run `harness.serve`. It ends when this object does."""

    def __init__(self, environment: dict[str, str]) -> None:
        self._requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        code = f"import harness, warm; harness.serve(warm.await_fork({theirs.fileno()}))"
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-c", code], env=environment, pass_fds=[theirs.fileno()]
            )

    def fork(self, line: socket.socket) -> Forked:
        """The child gets `line`, and this process's present directory and output."""
        reports, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            descriptors = [theirs.fileno(), line.fileno(), 1, 2]
            socket.send_fds(self._requests, [os.getcwdb()], descriptors)
        return Forked(reports)


def await_fork(descriptor: int) -> int:
    """The server's loop. It returns only in a child, with that one's line."""
    for module in (*PRELOADED, *os.environ.get(MORE_MODULES, "").split()):
        importlib.import_module(module)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    with socket.socket(fileno=descriptor) as requests:
        while True:
            directory, descriptors, _, _ = socket.recv_fds(requests, 4096, 4)
            if not directory:
                os._exit(0)
            if os.fork() == 0:
                break
            for it in descriptors:
                os.close(it)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    reports, line, *outputs = descriptors
    if rank := os.fork():
        os.close(line)
        _report_and_exit(rank, socket.socket(fileno=reports))
    os.chdir(directory)
    for number, output in enumerate(outputs, 1):
        os.dup2(output, number)
    for it in (reports, *outputs):
        os.close(it)
    # Separate processes draw different numbers unless the script seeds them.
    np.random.seed()
    sys.modules["torch"].default_generator.seed()
    return line


def _report_and_exit(rank: int, reports: socket.socket) -> None:
    """Only a parent can learn an exit status, so each rank has one that passes it on."""
    with contextlib.suppress(BrokenPipeError):
        socket.send_fds(reports, [b"%d" % rank], [os.pidfd_open(rank)])
        reports.send(b"%d" % os.waitstatus_to_exitcode(os.waitpid(rank, 0)[1]))
    os._exit(0)


_servers: dict[frozenset, list[Server]] = {}


def fork(environment: dict[str, str], line: socket.socket) -> Forked:
    """PyTorch reads variables as it is imported, so another environment takes new servers.

    Two take turns, so that a job's ranks differ in their hashes of strings, as real ones do.
    """
    key = frozenset(environment.items())
    if key not in _servers:
        _servers.clear()
        _servers[key] = [Server(environment), Server(environment)]
    _servers[key].reverse()
    return _servers[key][0].fork(line)
