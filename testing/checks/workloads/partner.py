"""The transactor, with another library inside each replica. It takes the recorder's arguments.

Like NCCL, that library pairs calls by their order alone, waits for as long as it takes, and ends
the process if a peer dies. Unlike NCCL, it writes down when the calls that it paired differ.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import time
from multiprocessing.connection import Client, Connection, Listener

import numpy as np

import driftsum
from testing.checks.workloads.recorder import Log, main
from testing.checks.workloads.transactor import Transactor
from testing.checks.workloads.workload import Call

# Where the first rank of this start of the replica listens.
ADDRESS = "PARTNER_SOCKET"


class Library:
    def __init__(self, shard: int, size: int, log: Log):
        self.leads, self.log = shard == 0, log
        if self.leads:
            listener = Listener(os.environ[ADDRESS], backlog=size)
            self.peers = [listener.accept() for _ in range(size - 1)]
        else:
            self.peers = [self.connect()]

    def connect(self) -> Connection:
        while True:
            with contextlib.suppress(OSError):
                return Client(os.environ[ADDRESS])
            time.sleep(0.01)

    def all_gather(self, name: object, value: object = None) -> list:
        try:
            if self.leads:
                calls = [(name, value), *(peer.recv() for peer in self.peers)]
                for peer in self.peers:
                    peer.send(calls)
            else:
                self.peers[0].send((name, value))
                calls = self.peers[0].recv()
        except (EOFError, OSError):
            os._exit(1)
        if any(other != name for other, _ in calls):
            self.log("unpaired", calls=[other for other, _ in calls])
            os._exit(1)
        return [value for _, value in calls]

    def minimum(self, array: np.ndarray) -> None:
        array[:] = np.min(self.all_gather("minimum", array), axis=0)


class Partner(Transactor):
    def __init__(self, comm, log: Log, options: argparse.Namespace):
        super().__init__(comm, log, options)
        # The path of a socket must be short.
        os.chdir(options.folder)
        self.library = Library(comm.shard, self.work.replica_size, log)
        self.agree = self.library.minimum

    def make_calls(self, calls: list[Call]) -> list[str]:
        """Runs to its end even after an abort, as the documents ask."""
        results = []
        for slot, call in enumerate(calls):
            if call.group.startswith("peers"):
                self.exchange(call.step)
            pending, bits = self.prepare(call, slot), ""
            with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost):
                bits = self.finish(pending, self.method(pending, ""))
            results.append(bits)
        self.exchange(-1)
        return results

    def exchange(self, step: int) -> None:
        self.log("exchanging")
        self.library.all_gather([self.it.number, step])
        self.log("exchanged")


if __name__ == "__main__":
    main(Partner)
