"""A loop may be wrapped, or zipped with whatever follows from the iteration and the state."""

import itertools

import pytest

torch = pytest.importorskip("torch")

from scripts import assert_same_with_kills, finish, inputs, linear, point  # noqa: E402
from test_refusals import Box  # noqa: E402


class Stream(Box):
    """Data that keeps its own place, and is in `state`."""

    def __iter__(self):
        while True:
            self.value += 1
            yield inputs(self.value)


def bar(iterable):
    """As `tqdm` reads what it wraps."""
    for _, item in enumerate(iterable):
        yield item


def drawn():
    while True:
        yield torch.randn(8, 8)


def beside(data, loop):
    return zip(loop, data, strict=False)


LOOPS = {
    "a bar": lambda loop, replica, stream: ((it, inputs(it)) for it in bar(loop)),
    "a stream in state": lambda loop, replica, stream: beside(stream, loop),
    "drawn batches": lambda loop, replica, stream: beside(drawn(), bar(loop)),
    "data that follows the iteration": lambda loop, replica, stream: beside(
        (inputs(replica.iteration) for _ in itertools.count()), loop
    ),
}


@pytest.mark.parametrize("kind", LOOPS)
@pytest.mark.parametrize("leaves_by", ["its count", "break"])
def test_a_kill_in_a_wrapped_loop_changes_nothing(launch, tmp_path, kind, leaves_by):
    def script():
        model, replica = linear(state=[stream := Stream(0)])
        for count in (4, 8):
            for iteration, rows in LOOPS[kind](replica.iterations(count), replica, stream):
                if leaves_by == "break" and iteration == count - 1:
                    break
                point(f"body {iteration}")
                model(rows).square().mean().backward()
        return finish(replica, model)

    assert not assert_same_with_kills(launch, tmp_path, script, [(1, "body 5")]).errors
