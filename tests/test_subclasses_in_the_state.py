"""A subclass in the state arrives as its nearest known base, and what that changes is noticed."""

import functools
import time
import typing
from collections import Counter, OrderedDict, defaultdict, namedtuple

import numpy as np
import pytest

from driftsum._state import _Packer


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
