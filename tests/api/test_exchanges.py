"""The calls that give each rank different bytes: send, recv, gather, scatter and all_to_all."""

import contextlib
import os
import signal

import numpy as np
import pytest
from harness import MEMORY, assert_same_bits, data, step

import driftsum

LAYOUT = [[0, 3], [1], [2, 4]]


def exercise(comm):
    """Every exchange, blocking and not, from ordinary and from shared memory."""
    me, ranks = comm.rank, range(comm.world_size)
    for size, dtype in zip([0, 1, 333, 200_003], "fBef", strict=True):
        for shared in (False, True):

            def part(source, to, length=size, dtype=dtype):
                return data(source, to, length, dtype)

            def new(parts, shared=shared):
                values = np.concatenate(parts)
                array = (comm.empty if shared else np.empty)(values.size, values.dtype)
                array[:] = values
                return array

            def check(name, expected, array, *arguments, shared=shared):
                out = new([np.zeros_like(it) for it in expected])
                if shared:
                    getattr(comm, f"{name}_async")(out, array, *arguments).wait()
                else:
                    getattr(comm, name)(out, array, *arguments)
                assert_same_bits(out, np.concatenate(expected))

            root = comm.step % len(ranks)
            sent, got = [part(me, to) for to in ranks], [part(source, me) for source in ranks]
            check("all_to_all", got, new(sent))
            check("gather", got if me == root else [sent[0][:0]], new([sent[root]]), root)
            check("scatter", [got[root]], new(sent) if me == root else None, root)

            def uneven(source, to, size=size):
                return part(source, to, size * ((source + 2 * to) % 3))

            sent, got = [uneven(me, to) for to in ranks], [uneven(it, me) for it in ranks]
            check("all_to_all", got, new(sent), [*map(len, got)], [*map(len, sent)])
            got = [uneven(source, 1) for source in ranks]
            check("all_gather", got, new([got[me]]), [*map(len, got)])


@pytest.mark.parametrize("layout", [[[0]], LAYOUT], ids=["one rank", "five ranks"])
def test_every_exchange(launch, layout):
    launch(layout).run(exercise)


def test_sizes_count_rows_of_any_type_and_results_can_be_borrowed_or_in_place(launch):
    def rank(comm):
        me, ranks = comm.rank, range(comm.world_size)
        rows = np.full((sum(ranks), 3), me, np.complex64)
        report = comm.all_to_all(None, rows, [me] * len(ranks), list(ranks))
        assert_same_bits(report.result, np.repeat(ranks, 3 * me).astype(np.complex64))

        array = np.repeat(np.arange(len(ranks)) + 10 * me, 100_000)
        comm.all_to_all(array, array)
        assert_same_bits(array, np.repeat(np.arange(len(ranks)) * 10 + me, 100_000))

    launch(LAYOUT).run(rank)


def test_messages_keep_their_order_within_a_tag_and_pass_other_tags(launch):
    def rank(comm):
        right, left = (comm.rank + 1) % comm.world_size, (comm.rank - 1) % comm.world_size
        sizes = [300_000, 0, 5]
        sends = [
            comm.send_async(data(comm.rank, tag, size), right, tag)
            for tag in (0, 7)
            for size in sizes
        ]
        step(comm)
        for tag in (7, 0):
            for size in sizes:
                comm.recv(array := np.empty(size, np.float32), left, tag)
                assert_same_bits(array, data(left, tag, size))
        assert [send.wait().step for send in sends] == [0, 1, 2] * 2
        assert comm.step == 1

    launch(LAYOUT).run(rank)


def test_a_message_needs_only_its_two_ranks_and_belongs_to_its_group(launch):
    def rank(comm):
        group = comm.group([1, 4])
        if comm.rank == 4:
            inner = group.send_async(np.array([1]), 0)
            comm.send(np.array([2]), 1)
            inner.wait()
        else:
            comm.recv(outer := np.array([0]), 4)
            group.recv(inner := np.array([0]), 1)
            assert (inner[0], outer[0]) == (1, 2)

    launch(LAYOUT).run(rank, [1, 4])


@pytest.mark.parametrize("sender", [0, 2], ids=["on another host", "on the same host"])
@pytest.mark.parametrize(("sent", "expected"), [(2, 3), (0, 1), (1, 0)])
def test_splits_that_differ_fail_on_every_rank(launch, sender, sent, expected):
    def rank(comm):
        sizes, out_sizes = [1] * 5, [1] * 5
        if comm.rank == sender:
            sizes[4] = sent
        if comm.rank == 4:
            out_sizes[sender] = expected
        out = np.zeros(sum(out_sizes))
        text = f"rank {sender} sends {sent} elements to rank 4, which expects {expected}"
        with pytest.raises(driftsum.Mismatch, match=text):
            comm.all_to_all(out, np.ones(sum(sizes)), out_sizes, sizes)
        assert not out.any()
        step(comm)

    launch(LAYOUT).run(rank)


def test_other_calls_that_differ_fail_on_every_rank(launch):
    def rank(comm):
        me = comm.rank
        sizes = [1, 2] if me else [2, 1]
        for call in (
            lambda: comm.all_gather(np.empty(3), np.ones(2), sizes),
            lambda: comm.gather(np.empty(2), np.ones(1), root=me),
            lambda: comm.scatter(np.empty(1 + me), np.ones(2)),
            lambda: comm.recv(np.empty(2), 0) if me else comm.send(np.ones(1), 1),
        ):
            with pytest.raises(driftsum.Mismatch):
                call()
        step(comm)

    launch([[0], [1]]).run(rank)


def test_bad_arguments_use_no_step(launch):
    def rank(comm):
        four, frozen = np.zeros(4), np.frombuffer(bytes(32))
        for text, call in [
            ("itself", lambda: comm.send(four, comm.rank)),
            ("must be 0 to 1", lambda: comm.recv(four, 2)),
            ("tag", lambda: comm.send(four, 1 - comm.rank, -1)),
            ("read-only", lambda: comm.recv(frozen, 1 - comm.rank)),
            ("can't be split", lambda: comm.all_to_all(four[:3], four[:3])),
            ("both", lambda: comm.all_to_all(four, four, [2, 2])),
            ("each of 2 ranks", lambda: comm.all_to_all(four, four, [4], [4])),
            ("number of rows", lambda: comm.all_to_all(four, four, [5, -1], [2, 2])),
            ("input must have 3", lambda: comm.all_to_all(four, four, [2, 2], [1, 2])),
            ("output must have 5", lambda: comm.all_to_all(four, four, [3, 2], [2, 2])),
            ("input must have 2", lambda: comm.all_gather(four, four, [2, 2])),
            ("output must have 8", lambda: comm.gather(four, four, comm.rank)),
            ("needs an array", lambda: comm.scatter(four, None, comm.rank)),
        ]:
            with pytest.raises(driftsum.InvalidArgument, match=text):
                call()
        assert step(comm).step == 0

    launch([[0], [1]]).run(rank)


def test_an_exchange_that_loses_a_rank_fails_alike_on_the_rest(launch):
    def start(comm):
        MEMORY.out = np.zeros(500_000)
        sizes = [100_000] * 5
        MEMORY.calls = [
            comm.all_to_all_async(MEMORY.out, np.ones(500_000), sizes, sizes),
            comm.scatter_async(MEMORY.out[:10], np.ones(50)),
        ]

    def finish(comm):
        for call in MEMORY.calls:
            with pytest.raises(driftsum.Incomplete):
                call.wait()
        assert not MEMORY.out.any()
        assert step(comm).missing == [1]

    job, rest = launch(LAYOUT, max_missing=1), [0, 2, 3, 4]
    job.run(start, rest)
    job[1].kill()
    job.run(finish, rest)


def test_a_pipeline_of_two_stages_survives_the_loss_of_one(launch):
    """Rank 3 dies between its recv and its send, once. Every replica ends with the same state."""

    def train(comm, dies=False):
        state, change = np.zeros(2), np.zeros(2)
        stages = comm.group([2 * comm.replica, 2 * comm.replica + 1])
        peers = comm.group(range(comm.shard, comm.world_size, 2))
        comm.share_state(lambda: state, lambda loaded: np.copyto(state, loaded))
        while comm.committed < 4:
            with comm.iteration(lambda: np.add(state, change, out=state)) as it:
                activations = np.full(100_000, it.number + 1.0)
                if comm.shard == 0:
                    stages.send(activations, 1)
                    stages.recv(activations, 1)
                else:
                    stages.recv(activations := np.zeros(100_000), 0)
                    if dies and it.number == 2:
                        os.kill(os.getpid(), signal.SIGKILL)
                    stages.send(2 * activations, 0)
                stages.all_to_all(change, activations[-2:], [1, 1], [1, 1])
                peers.all_reduce(change)
        return state.tolist()

    job = launch([[0], [1], [2], [3]], replica_size=2)
    job.start(lambda comm: train(comm, dies=comm.rank == 3))
    with contextlib.suppress(EOFError):
        job[3].result()
    job[3].kill()
    job.restart(3)
    job[3].start(train)
    assert job.results() == [[40.0, 20.0]] * 4


def test_types_that_cannot_be_summed_are_compared_too(launch):
    def rank(comm):
        pairs = [
            (np.ones(2, "c8"), np.ones(1, "c16")),
            (np.ones(1, "M8[s]"), np.ones(1, "M8[ms]")),
            (np.ones(2, "u1"), np.ones(2, bool)),
            (np.ones(1, ">f4"), np.ones(1, ">i4")),
            (np.ones(1, "i4,f4"), np.ones(1, "f4,i4")),
        ]
        for sent, received in pairs:
            with pytest.raises(driftsum.Mismatch):
                comm.recv(received, 0) if comm.rank else comm.send(sent, 1)
        with pytest.raises(driftsum.InvalidArgument, match="can't be split"):
            comm.all_to_all(np.ones(3, "c8"), np.ones(3, "c8"))
        # These differ only in how they were made.
        comm.broadcast(array := np.full(3, comm.rank, np.dtype("i4,f4", align=bool(comm.rank))))
        return array.tolist()

    assert launch([[0], [1]]).run(rank) == [[(0, 0)] * 3] * 2


def test_records_whose_fields_lie_otherwise_are_told_apart():
    padded = np.dtype({"names": ["x"], "formats": ["u1"], "itemsize": 2})
    pairs = [
        {"names": ["a", "b"], "formats": [(item, (2,)), "u1"], "offsets": [0, 4]}
        for item in (padded, np.dtype([("x", "u1")]))
    ]
    first, second = (driftsum._arrays.copy("broadcast", None, np.zeros(1, it))[2] for it in pairs)
    assert first != second
