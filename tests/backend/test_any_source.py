"""`recv` without a source, and the other rare calls that Gloo has."""

from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from harness import HANG_SECONDS, MEMORY, until
from ports import free_port
from torch_jobs import started

import driftsum

HOSTS = [[0, 1], [2]]


def plain(launch, **settings):
    return started(launch, HOSTS, replica_size=None, **settings)


@pytest.mark.parametrize("size", [0, 1, 1 << 20])
def test_a_server_gets_every_message_once_and_each_senders_in_order(launch, size):
    def serve(_):
        group = dist.new_group([2, 0, 1], sort_ranks=False)
        if rank := dist.get_rank():
            for work in [
                dist.isend(torch.full([size], 10 * rank + it), 0, group) for it in range(5)
            ]:
                work.wait()
            return None
        messages = [(dist.recv(got := torch.full([size], 0), None, group), got) for _ in range(10)]
        return [[got.unique().tolist() for it, got in messages if it == rank] for rank in (1, 2)]

    expected = [[[10 * rank + it][:size] for it in range(5)] for rank in (1, 2)]
    assert plain(launch).run(serve)[0] == expected


def test_receives_are_matched_by_tag_and_in_order_while_nobody_waits(launch):
    def exchange(_):
        rank, got = dist.get_rank(), torch.zeros(4)
        posts = [(None, 7), (None, 0), (2, 0), (None, 0)] * (rank == 0)
        works = [dist.irecv(got[at], it, tag=tag) for at, (it, tag) in enumerate(posts)]
        assert not any(it.is_completed() for it in works)
        dist.barrier()
        for value, tag in {1: [(9.0, 7)], 2: [(1.0, 0), (2.0, 0), (3.0, 0)]}.get(rank, ()):
            dist.send(torch.tensor(value), 0, tag=tag)
        dist.barrier()
        return [(it.get_future().wait()[0].item(), it._source_rank()) for it in works]

    assert plain(launch).run(exchange)[0] == [(9, 1), (1, 2), (2, 2), (3, 2)]


def test_a_receive_that_has_timed_out_takes_no_later_message(launch):
    def exchange(_):
        group, got = dist.new_group(timeout=timedelta(seconds=0.2)), torch.zeros(2)
        if dist.get_rank() == 0:
            with pytest.raises(driftsum.Timeout, match="no rank has sent"):
                dist.recv(got[0], group=group)
        group.set_timeout(timedelta(seconds=HANG_SECONDS))
        if dist.get_rank() == 0:
            work = dist.irecv(got[1], group=group)
            with pytest.raises(driftsum.Timeout, match="goes on"):
                work.wait(timedelta(seconds=0.05))
        dist.barrier()
        if dist.get_rank() == 2:
            dist.send(torch.tensor(5.0), 0, group)
        return dist.get_rank() == 0 and work.wait() and got.tolist()

    assert plain(launch).run(exchange)[0] == [0, 5]


def test_a_server_outlives_a_worker_and_closes_with_a_receive_posted(launch):
    job = plain(launch, max_missing=1)
    job[0].start(lambda _: dist.recv(torch.zeros(1)))
    job[1].kill()
    job[2].run(lambda _: dist.send(torch.ones(1), 0))
    assert job[0].result() == 2

    def close(_):
        work = dist.irecv(torch.zeros(1))
        dist.destroy_process_group()
        work.wait()

    job[0].start(close)
    job[0].error(driftsum.Closed)
    job[2].run(lambda _: bool(dist.irecv(torch.zeros(1))))
    assert job[0].exit() == job[2].exit() == 0


def test_a_receive_belongs_to_its_attempt(launch):
    def iterate(_):
        comm, got = MEMORY.comm, torch.zeros(2)
        with comm.iteration(lambda: None):
            if comm.rank == 0:
                MEMORY.dropped = dist.irecv(got[0], tag=1)
                dist.recv(got[0])
            elif comm.rank == 1:
                raise driftsum.Aborted("on purpose")
        while not comm.committed:
            with comm.iteration(lambda: None):
                if comm.rank == 2:
                    dist.send(torch.tensor(5.0), 0, tag=1)
                elif comm.rank == 0:
                    until(dist.irecv(got[1], tag=1).is_completed)
        return got.tolist()

    assert started(launch, HOSTS, replica_size=3).run(iterate)[0] == [0, 5]


def test_each_of_several_tensors_counts_as_a_rank_as_with_gloo(launch):
    def call(_):
        def own():
            return [torch.tensor([1.0 + dist.get_rank()]), torch.tensor([10.0 + dist.get_rank()])]

        group, options = dist.group.WORLD, dist.BroadcastOptions()
        options.rootRank = options.rootTensor = 1
        group.allreduce(sums := own()).wait()
        group.broadcast(copies := own(), options).wait()
        group.allgather(rows := [list(torch.zeros(6, 1)) for _ in range(2)], own()).wait()
        return [torch.cat(it).tolist() for it in (sums, copies, *rows)]

    rows = [1, 10, 2, 11, 3, 12]
    assert plain(launch).run(call) == [[[39, 39], [11, 11], rows, rows]] * 3


def test_the_groups_of_two_jobs_merge(launch):
    def merge(is_first):
        store = dist.TCPStore("127.0.0.1", port, 2, is_first)
        merged = dist.group.WORLD.merge_remote_group(store, 2, timedelta(seconds=HANG_SECONDS), "m")
        merged.allreduce([total := torch.tensor(1.0 + is_first)]).wait()
        return total.item()

    port, jobs = free_port(), [started(launch, [[0]], replica_size=None) for _ in range(2)]
    for job in jobs:
        job.start(lambda _, is_first=job is jobs[0]: merge(is_first))
    assert [job.results() for job in jobs] == [[3.0]] * 2
