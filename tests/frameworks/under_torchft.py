"""Driftsum under the real torchft, through a kill and a pause. `./x frameworks` runs these."""

import json
import re
import secrets
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from launching import LIMIT_S, ROOT, environment
from torchft.coordination import LighthouseServer

import driftsum
from driftsum.torch.ft import ProcessGroupDriftsum


class Replicas:
    def __init__(self, folder, transport, is_hasty):
        """A hasty lighthouse leaves out whoever is 100 ms late, as after a slow `configure`."""
        self.folder, self.transport = folder, transport
        self.processes = {}
        self.lighthouse = LighthouseServer(
            "127.0.0.1:0", min_replicas=2, join_timeout_ms=100 if is_hasty else 60_000
        )
        port = self.lighthouse.address().rpartition(":")[2]
        self.env = {**environment(), "TORCHFT_LIGHTHOUSE": f"http://127.0.0.1:{port}"}

    def start(self, index):
        command = [sys.executable, ROOT / "tests/frameworks/torchft_replica.py", str(index)]
        with open(self.folder / f"{index}.log", "a") as log:
            self.processes[index] = subprocess.Popen(
                [*command, self.transport], env=self.env, stdout=log, stderr=log
            )

    def commits(self, index):
        text = (self.folder / f"{index}.log").read_text()
        return [json.loads(line) for line in re.findall(r"committed (\{.*\})\n", text)]

    def wait_for(self, live):
        """Until each commits five more sums of all `live`."""
        whole = [sum(10**index for index in live)]
        deadline = time.monotonic() + LIMIT_S
        for index, seen in [(index, len(self.commits(index))) for index in live]:
            while sum(commit["probe"] == whole for commit in self.commits(index)[seen:]) < 5:
                is_going = time.monotonic() < deadline and self.processes[index].poll() is None
                assert is_going, (self.folder / f"{index}.log").read_text()[-4000:]
                time.sleep(0.1)

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.lighthouse.shutdown()


@pytest.fixture(params=["http patient", "group patient", "http hasty", "group hasty"])
def replicas(request, tmp_path):
    transport, lighthouse = request.param.split()
    yield (replicas := Replicas(tmp_path, transport, lighthouse == "hasty"))
    replicas.close()


def test_training_goes_on_through_a_kill_and_a_pause(replicas):
    for index in range(3):
        replicas.start(index)
    replicas.wait_for({0, 1, 2})

    replicas.processes[0].kill()
    replicas.processes[0].wait()
    replicas.wait_for({1, 2})
    replicas.start(0)
    replicas.wait_for({0, 1, 2})

    replicas.processes[2].send_signal(signal.SIGSTOP)
    replicas.wait_for({0, 1})
    replicas.processes[2].send_signal(signal.SIGCONT)
    replicas.wait_for({0, 1, 2})

    assert [process.poll() for process in replicas.processes.values()] == [None] * 3
    by_step = {}
    for commit in (commit for index in range(3) for commit in replicas.commits(index)):
        (probe,) = commit["probe"]
        assert set(str(probe)) <= {"0", "1"} and str(probe).count("1") == commit["count"]
        assert by_step.setdefault(commit["step"], commit) == commit


def test_an_abort_fails_every_rank_until_the_next_quorum():
    store, token = dist.TCPStore("127.0.0.1", 0, is_master=True), secrets.token_hex(16)
    timeout = timedelta(seconds=LIMIT_S)
    groups = [ProcessGroupDriftsum(timeout, token=token) for _ in range(3)]

    def configure(quorum, members):
        def one(rank):
            members[rank].configure(f"127.0.0.1:{store.port}/{quorum}", "", rank, len(members))

        with ThreadPoolExecutor(len(members)) as pool:
            list(pool.map(one, range(len(members))))

    configure(1, groups)
    works = [group.allreduce([torch.ones(4)], dist.ReduceOp.SUM) for group in groups[:2]]
    groups[2].abort()
    for work in works:
        with pytest.raises(driftsum.TooManyMissing):
            work.wait()
    assert all(group.errored() for group in groups)

    configure(2, groups := groups[:0:-1])
    tensors = [torch.full((4,), 1.0), torch.full((4,), 2.0)]
    works = [g.allreduce([t], dist.ReduceOp.SUM) for g, t in zip(groups, tensors, strict=True)]
    for group, work, tensor in zip(groups, works, tensors, strict=True):
        work.wait()
        assert tensor.tolist() == [3] * 4 and group.size() == 2 and not group.errored()
    for group in groups:
        group.shutdown()


def test_a_wait_that_begins_after_the_failure_still_names_its_cause():
    store, token = dist.TCPStore("127.0.0.1", 0, is_master=True), secrets.token_hex(16)
    groups = [ProcessGroupDriftsum(timedelta(seconds=LIMIT_S), token=token) for _ in range(2)]
    address = f"127.0.0.1:{store.port}/1"
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda rank: groups[rank].configure(address, "", rank, 2), range(2)))
    work = groups[0].allreduce([torch.ones(4)], dist.ReduceOp.SUM)
    groups[1].abort()
    # The second wait is sure to begin after the failure.
    for _ in range(2):
        with pytest.raises(driftsum.TooManyMissing):
            work.wait()
    groups[0].shutdown()
