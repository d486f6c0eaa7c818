"""What `load` gets must behave as what `save` gave, and no peer can make it unsafe to touch."""

import json
from collections import Counter, OrderedDict, defaultdict, namedtuple
from types import SimpleNamespace

import numpy as np
import pytest
from harness import MEMORY

import driftsum


def make_state():
    matrix = np.random.default_rng(0).random((300, 200), np.float32)
    flat, shared = np.arange(12.0), [0]
    return {
        "tied": [tied := np.zeros(3), tied],
        "views": [flat, flat[2:8].reshape(2, 3).T, flat[::-3], flat.view(np.int64)[5:]],
        "lists": [shared, shared],
        "fortran": matrix.copy().T,
        "permuted": matrix.reshape(30, 50, 40).copy().transpose(1, 2, 0),
        "strided": matrix.copy().T[::2],
        "masked": np.ma.array([1.0, 2.0], mask=[False, True], fill_value=7, hard_mask=True),
        "all masked": np.ma.masked,
        "records": np.rec.array([(1, 2.0)], dtype=[("a", "i4"), ("b", "f8")]),
        "mappings": [Counter(a=1), OrderedDict(a=1), defaultdict(int, a=1)],
        "small": [np.zeros((0, 3)), np.array(2.0), np.float32(3), np.str_(""), b"", (1, None)],
    }


def use(state):
    """Changes the state as an update might, and says what has become of each part."""
    state["tied"][0] += 1
    state["views"][0] *= 2
    state["lists"][0].append(1)
    state["masked"] += 1
    state["masked"][:] = 5
    for mapping in state["mappings"]:
        mapping.update({"a": 1})
    for name in ("fortran", "permuted", "strided"):
        state[name] = state[name].std(axis=0).tobytes()
    state["masked"] = state["masked"].data, state["masked"].filled()
    return {name: repr(value) for name, value in state.items()}


def heal(launch, start):
    """Replaces rank 1, and has both ranks go through the next iteration."""

    def train(comm, until):
        # Rank 0 may enter before the view without its old peer is in. That attempt is aborted.
        while comm.committed < until:
            with comm.iteration(lambda: None):
                comm.barrier()

    job = launch([[0, 1]], replica_size=1)
    job.run(start)
    job.run(lambda comm: train(comm, 1))
    job[1].kill()
    job.restart(1)
    job[1].run(start)
    job.start(lambda comm: train(comm, 2))
    return job


def test_a_state_that_load_keeps_behaves_as_the_donors(launch):
    def start(comm):
        MEMORY.state = {} if comm.joined_late else make_state()
        comm.share_state(lambda: MEMORY.state, MEMORY.state.update)

    job = heal(launch, start)
    job.results()
    donor, newcomer = job.run(lambda _: use(MEMORY.state))
    assert [name for name in donor if donor[name] != newcomer[name]] == []


@pytest.mark.parametrize("claimed", ["|O", [("field", "|O")]], ids=["objects", "a field"])
def test_a_peer_cannot_pass_its_bytes_off_as_pointers(launch, claimed):
    def start(comm):
        np.lib.format.dtype_to_descr = lambda _: claimed
        comm.share_state(lambda: np.zeros(4, np.uint64), lambda _: None)

    heal(launch, start)[1].error(driftsum.Mismatch, "malformed")


@pytest.mark.parametrize(
    ("shape", "strides", "offset"),
    [([5], [8], 0), ([2], [-8], 0), ([1], [8], -8), ([5], [1 << 62], 0), ([-1], [8], 0)],
)
def test_a_peer_cannot_describe_an_array_beyond_the_bytes_that_it_sent(shape, strides, offset):
    for size in (0, 32):
        with pytest.raises(ValueError, match="outside"):
            driftsum._state._lay_over(np.zeros(size, np.uint8), offset, "'<u8'", shape, strides)


@pytest.mark.parametrize("fault", ["nesting", "mask"])
def test_any_malformed_description_is_a_mismatch(fault):
    values = [["value", it] for it in ([1, 2, 3], [True, False], 0, False)]
    text = {"nesting": "[" * 100_000, "mask": json.dumps([["masked", *values], [], {}])}[fault]
    with pytest.raises(driftsum.Mismatch, match="malformed"):
        driftsum._state.unpack([SimpleNamespace(take_bytes=text.encode)])


@pytest.mark.parametrize("makes_it_again", [False, True])
def test_a_subclass_that_computes_otherwise_is_never_lost_in_silence(launch, makes_it_again):
    def start(comm):
        class Saturating(np.ndarray):
            def __iadd__(self, other):
                return np.minimum(self + other, 1, out=self)

        def load(saved):
            state[:] = saved[0].view(Saturating) if makes_it_again else saved[0], saved[1]

        # A plain tuple does all that this does, or else raises.
        state = [np.zeros(1).view(Saturating), namedtuple("Pair", "a b")(1, 2)]
        comm.share_state(lambda: state, load)

    job = heal(launch, start)
    if makes_it_again:
        job.results()
    else:
        job[1].error(driftsum.InvalidArgument, "Saturating")
