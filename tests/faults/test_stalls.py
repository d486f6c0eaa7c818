"""Ranks that freeze or hang are dropped, and groups that nobody uses are freed."""

import contextlib
import gc
import os
import signal
import threading
import time
import weakref

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, step, until

import driftsum

KINDS = {"plain": {}, "transactional": {"replica_size": 1}}


def post_a_receive(comm):
    MEMORY.handle = comm.recv_async(np.zeros(4), 3)


def attempt(comm, body):
    """Runs `body` once in a plain job, and until it commits in a transactional one."""
    if comm.replica_size is None:
        return body()
    committed = comm.committed
    while comm.committed == committed:
        with comm.iteration(lambda: None):
            result = body()
    return result


def who_is_missing(comm):
    return attempt(comm, lambda: comm.all_reduce(np.ones(4)).missing)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "hung"])
def test_a_rank_with_a_posted_receive_is_dropped(launch, kind, is_stopped):
    job = launch([[0, 1], [2], [3, 4]], max_missing=1, patience=2, **KINDS[kind])
    job[4].run(post_a_receive)
    if is_stopped:
        job[4].pause()
    assert job.run(who_is_missing, range(4)) == [[4]] * 4


def by_waiting(handle):
    handle.wait()


def by_short_waits(handle):
    while True:
        with contextlib.suppress(driftsum.Timeout):
            return handle.wait(0.02)


def by_polling(handle):
    while not handle.done():
        time.sleep(0.01)


def by_callback(handle):
    done = threading.Event()
    handle.add_done_callback(lambda _: done.set())
    done.wait()


@pytest.mark.parametrize("wait", [by_waiting, by_short_waits, by_polling, by_callback])
def test_a_rank_that_waits_for_a_message_stays_in(launch, wait):
    """Its sender is slow to send, but has called the sum, and so holds nothing up."""

    def program(comm):
        if comm.rank == 4:
            wait(comm.recv_async(np.zeros(4), 3))
        handle = comm.all_reduce_async(np.ones(4))
        if comm.rank == 3:
            time.sleep(5)
            comm.send(np.ones(4), 4)
        return handle.wait().missing

    job = launch([[0, 1], [2], [3, 4]], max_missing=1, patience=3)
    assert job.run(program) == [[]] * 5


@pytest.mark.parametrize(
    "layout", [[[0, 1], [2, 3], [4], [5, 6, 7, 8]], [[0, 5], [1, 6], [2, 7], [3, 4, 8]]]
)
def test_hung_replicas_are_dropped_together(launch, layout):
    def program(comm):
        """The ranks that each attempt lacks."""
        attempts = []
        while not comm.committed:
            with comm.iteration(lambda: None) as it:
                attempts.append(it.missing)
                # Dropped one at a time, each would cost an attempt. Hosts differ by less than this.
                time.sleep(1 if it.missing else 0)
                comm.all_reduce(np.ones(4))
        return attempts

    job = launch(layout, max_missing=4, patience=2, replica_size=1)
    for attempts in job.run(program, range(5)):
        assert attempts[-1] == [5, 6, 7, 8] and len(attempts) <= 3, attempts


def test_a_replica_that_waits_in_another_library_outlasts_the_hung_one(launch, tmp_path):
    """Rank 0 hangs, 2 waits here for it, and 3 waits for 2 elsewhere. So 0 and 3 both look late."""

    def program(comm):
        comm.restart_with_replica()
        peers = comm.group([0, 2]) if comm.rank in (0, 2) else None
        while not comm.committed:
            with comm.iteration(lambda: None) as it:
                if comm.rank == 0:
                    time.sleep(HANG_SECONDS)
                if comm.rank == 2 and not it.missing:
                    try:
                        peers.barrier()
                    finally:
                        (tmp_path / "2").touch()
                while comm.rank == 3 and not (tmp_path / "2").exists():
                    time.sleep(0.01)
                missing = comm.all_reduce(np.ones(4)).missing
        return missing

    job = launch([[0, 1, 2, 3], [4, 5], [6, 7]], max_missing=4, patience=2, replica_size=2)
    job.start(program)
    assert job.results(range(2, 8)) == [[0, 1]] * 6


@pytest.mark.parametrize(
    "hosts",
    [
        [[0, 1, 2, 3, 4, 5, 6, 7], [8, 9, 10, 11], [12, 13, 14, 15]],
        [[0, 9], [1, 2, 11], [3, 4], [5, 6, 13], [7, 8, 15], [10, 12, 14]],
    ],
    ids=["on one host", "spread"],
)
def test_hung_replicas_with_another_library_inside_go_together(launch, tmp_path, hosts):
    """Replicas 1 to 3 hang, and the first shards of the others wait for them.

    In replicas 0 and 4, the second shard waits for the first elsewhere, and so looks late too.
    """

    def program(comm):
        comm.restart_with_replica()
        replica, shard = divmod(comm.rank, 2)
        peers, attempts = comm.group(range(shard, 16, 2)), []
        while not comm.committed:
            with comm.iteration(lambda: None) as it:
                attempts.append(it.missing)
                turn = tmp_path / f"{replica} {len(it.missing):02}"
                if replica in (1, 2, 3) and shard == 0:
                    time.sleep(HANG_SECONDS)
                if replica in (0, 4) and shard == 1:
                    until(lambda turn=turn: any(at >= turn for at in tmp_path.glob(f"{replica} *")))
                try:
                    # Dropped one at a time, each would cost an attempt. Hosts differ by less than
                    # this. The first view change drops nobody if a healthy replica's host began it.
                    time.sleep(1 if len(attempts) > 1 else 0)
                    if replica not in (1, 2, 3):
                        peers.barrier()
                    else:
                        MEMORY.handle = peers.barrier_async()
                        time.sleep(HANG_SECONDS)
                finally:
                    turn.touch()
        return attempts

    job = launch(hosts, max_missing=10, patience=3, replica_size=2)
    job.start(program)
    for attempts in job.results([0, 1, *range(8, 16)]):
        assert attempts[-1] == [2, 3, 4, 5, 6, 7] and len(attempts) <= 3, attempts


@pytest.mark.parametrize("kind", KINDS)
def test_a_new_tag_for_every_message(launch, kind):
    """Old tags come back too, long after both ends have freed them."""

    def exchange(comm, tags):
        arrays = {tag: np.full(2, tag * (comm.rank == 0)) for tag in tags}
        call = comm.recv_async if comm.rank else comm.send_async
        for handle in [call(arrays[tag], 1 - comm.rank, tag) for tag in tags if comm.rank < 2]:
            handle.wait()
        assert comm.rank == 2 or all(list(arrays[tag]) == [tag, tag] for tag in tags)

    def program(comm):
        for first in range(0, 70_000, 200):
            tags = {*range(first, first + 200), *range(first // 2, first // 2 + 10)}
            attempt(comm, lambda tags=tags: exchange(comm, sorted(tags)))
        return comm.group([comm.rank]).barrier().members

    job = launch([[0], [1, 2]], **KINDS[kind])
    assert job.run(program) == [[0]] * 3


def test_groups_that_are_dropped_are_freed_and_the_rest_go_on(launch):
    def program(comm):
        kept = comm.group(range(3))
        for turn in range(17_000):
            group, array = comm.group(range(3)), np.full(2, turn + comm.rank)
            group.all_reduce(array)
            assert list(array) == [3 * turn + 3] * 2
            if turn % 100 == 0:
                assert step(kept).step == turn // 100

    job = launch([[0], [1], [2]])
    job.run(program)


def test_groups_that_are_never_called_cost_the_agent_nothing(launch):
    def program(comm):
        for _ in range(100_000):
            group = comm.group([0, 1])
        return step(group).members

    assert launch([[0], [1]]).run(program) == [[0, 1]] * 2


@pytest.mark.parametrize("waits", [False, True], ids=["hung", "waiting"])
def test_a_receive_of_pytorch_excuses_only_a_rank_that_waits_for_it(launch, waits):
    torch = pytest.importorskip("torch")
    import torch.distributed as dist

    import driftsum.torch

    def program(settings):
        comm = driftsum.torch.init_process_group(**settings)
        if comm.rank == 2:
            work = dist.irecv(torch.zeros(4), 1)
            work.wait() if waits else time.sleep(HANG_SECONDS)
        handle = comm.all_reduce_async(np.ones(4))
        if comm.rank == 1 and waits:
            time.sleep(5)
            dist.send(torch.ones(4), 2)
        return handle.wait().missing

    job = launch([[0], [1], [2]], init=False, max_missing=1, patience=3)
    for rank in job:
        rank.start(lambda _, settings=rank.settings: program(settings))
    assert job.results([0, 1]) == [[] if waits else [2]] * 2


def test_a_destroyed_group_of_pytorch_is_freed_and_the_rest_go_on(launch):
    torch = pytest.importorskip("torch")
    import torch.distributed as dist

    import driftsum.torch
    from driftsum.torch._backend.registration import group_or_default

    def program(settings):
        driftsum.torch.init_process_group(**settings)
        kept, channels, total = dist.new_group([0, 1]), weakref.WeakSet(), torch.ones(1)
        for _ in range(10):
            group = dist.new_group([0, 1])
            channels.add(group_or_default(group)._channel)
            work = dist.all_reduce(total, group=group, async_op=True)
            dist.destroy_process_group(group)
            work.wait()
        del group, work

        def are_freed():
            gc.collect()
            return not channels

        until(are_freed)
        dist.all_reduce(total, group=kept)
        return total.item()

    job = launch([[0], [1]], init=False)
    for rank in job:
        rank.start(lambda _, settings=rank.settings: program(settings))
    assert job.results() == [2048] * 2


def test_a_view_change_may_name_more_groups_than_fit_in_a_packet(launch):
    def make_groups(comm):
        # 17 MB of names in all, so the view that a new host needs is too large for a packet too.
        MEMORY.groups = [comm.group([comm.rank], f"{number:0800}") for number in range(5400)]
        for group in MEMORY.groups:
            group.barrier()

    job = launch([[0], [1], [2], [3], [4]], max_missing=1, patience="1h")
    job.run(make_groups, [0, 1, 2, 3])
    os.kill(job.agent(4), signal.SIGKILL)
    job[4].kill()
    assert job.run(who_is_missing, [0, 1, 2, 3]) == [[4]] * 4
    job.restart(4)
    assert job.run(who_is_missing) == [[]] * 5
