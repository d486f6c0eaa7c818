"""A subclass in the state arrives as its nearest known base, and what that changes is noticed."""

import enum
import functools
import json
import time
import typing
from collections import Counter, OrderedDict, defaultdict, namedtuple

import numpy as np
import pytest
from harness import MEMORY
from test_carried_state import heal

import driftsum
from driftsum._state import _Packer, _Unpacker


def instance(base, **attributes):
    kind = type("Own", (base,), {"__module__": __name__, **attributes})
    return np.zeros((1, 1)).view(kind) if issubclass(base, np.ndarray) else kind()


@pytest.mark.parametrize("base", [Counter, OrderedDict, np.matrix, np.recarray])
def test_a_subclass_keeps_the_arithmetic_of_its_base(base):
    assert _Packer().describe(instance(base))[0] == base.__name__


OVERRIDES = {
    "a property": (np.ndarray, {"T": property(lambda self: self)}),
    "a partial method": (list, {"append": functools.partialmethod(list.insert, 0)}),
    "another method": (list, {"reverse": list.sort}),
    "an operator in place": (tuple, {"__iadd__": lambda self, other: self}),
    "a Counter's method": (Counter, {"subtract": lambda self, other: None}),
    "a missing key": (defaultdict, {"__missing__": lambda self, key: 1}),
}


@pytest.mark.parametrize("override", OVERRIDES)
def test_each_kind_of_override_is_noticed(override):
    base, attributes = OVERRIDES[override]
    (packer := _Packer()).describe(instance(base, **attributes))
    assert packer.subclasses == {"Own": 1}


def test_a_subclass_that_only_adds_to_its_base_is_let_through():
    class Typed(typing.NamedTuple):
        index: int

    class Listed(list, typing.Generic[typing.AnyStr]):
        pass

    harmless = [Typed(1), namedtuple("Pair", "count b")(1, 2), instance(dict, extra=lambda _: 1)]
    (packer := _Packer()).describe(
        [*harmless, np.ma.array([1]), instance(Counter), Listed(), time.gmtime()]
    )
    assert not packer.subclasses


@pytest.mark.parametrize("base", [int, float, str, bytes, bytearray, np.float32])
def test_an_override_in_a_number_or_a_string_is_noticed(base):
    (packer := _Packer()).describe([instance(base, extra=lambda _: 1), base()])
    assert not packer.subclasses
    packer.describe(type("Own", (base,), {"__add__": lambda self, other: self})(1))
    assert packer.subclasses == {"Own": 1}


def test_a_newcomer_does_not_count_on_with_a_plain_number(launch):
    def start(comm):
        class Cyclic(int):
            def __add__(self, other):
                return Cyclic((int(self) + other) % 3)

        state = {"turn": Cyclic()}
        comm.share_state(lambda: state, state.update)

    heal(launch, start)[1].error(driftsum.InvalidArgument, "Cyclic")


def test_a_newcomer_gets_the_very_member_of_an_enum(launch):
    def start(comm):
        class Phase(enum.IntEnum):
            WARMING, TRAINING = 0, 1

        class Mode(str, enum.Enum):
            SLOW, FAST = "slow", "fast"

        state = [Phase.WARMING, Mode.SLOW] if comm.joined_late else [Phase.TRAINING, Mode.FAST]
        comm.share_state(lambda: state, lambda saved: state.__setitem__(slice(2), saved))
        MEMORY.compare = lambda: (state[0] is Phase.TRAINING, state[1] is Mode.FAST)

    job = heal(launch, start)
    job.results()
    assert job.run(lambda _: MEMORY.compare()) == [(True, True)] * 2


def test_a_member_that_cannot_be_told_by_its_name_arrives_as_its_value_and_is_noticed():
    twins = [enum.IntEnum("Twin", "ONE") for _ in range(2)]
    bits = enum.IntFlag("Bits", "ONE TWO")
    tree = (packer := _Packer()).describe([twins[0].ONE, bits.ONE | bits.TWO])
    arrived = _Unpacker([], []).restore(json.loads(json.dumps(tree)))
    assert [(type(it), it) for it in arrived] == [(int, 1), (int, 3)]
    assert packer.subclasses == {"Twin": 1, "Bits": 1}


def test_a_state_may_note_the_version_of_pytorch(launch):
    pytest.importorskip("torch")

    def start(comm):
        import torch

        MEMORY.state = {} if comm.joined_late else {"made with": torch.__version__}
        comm.share_state(lambda: MEMORY.state, MEMORY.state.update)

    job = heal(launch, start)
    job[1].result()
    # As plain strings, "2" comes after "10".
    assert job[1].run(lambda _: MEMORY.state["made with"] < "10")


def test_a_newcomer_s_chararray_still_ignores_trailing_spaces(launch):
    def start(comm):
        MEMORY.state = {} if comm.joined_late else {"names": np.char.array(["a ", "b"])}
        comm.share_state(lambda: MEMORY.state, MEMORY.state.update)

    job = heal(launch, start)
    job.results()
    assert job.run(lambda _: (MEMORY.state["names"] == "a").tolist()) == [[True, False]] * 2
