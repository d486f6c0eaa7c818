"""A late `update` runs in the modes of PyTorch that were set around its block."""

import contextlib
import threading

import pytest
from test_late_update_passes import LateVote

import driftsum

torch = pytest.importorskip("torch")

MODES = {
    "no_grad": torch.no_grad,
    "inference_mode": torch.inference_mode,
    "autocast": lambda: torch.autocast("cpu", torch.bfloat16),
}


def modes():
    product = torch.ones(1, 1) @ torch.ones(1, 1)
    return torch.is_grad_enabled(), torch.is_inference_mode_enabled(), str(product.dtype)


def train(comm, mode):
    seen = []
    while comm.committed < 2:
        block = comm.iteration(lambda: seen.append(modes()))
        with contextlib.suppress(driftsum.Timeout), MODES[mode](), block as it:
            if it.number == 1:
                it._attempt = LateVote(it._attempt)
    return *seen, modes()


@pytest.mark.parametrize("mode", MODES)
def test_an_update_that_the_loops_test_applies_has_the_modes_of_its_block(launch, mode):
    on_time, late, afterwards = launch([[0]], replica_size=1)[0].run(lambda comm: train(comm, mode))
    assert late == on_time != afterwards == modes()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the program can enter it again")
def test_a_late_update_holds_the_lock_that_was_around_its_block(launch):
    def rank(comm):
        seen, lock = [], threading.Lock()
        while comm.committed < 1:
            block = comm.iteration(lambda: seen.append(lock.locked()))
            with contextlib.suppress(driftsum.Timeout), lock, block as it:
                it._attempt = LateVote(it._attempt)
        return seen

    assert launch([[0]], replica_size=1)[0].run(rank) == [True]


def run_the_model_after_the_step(comm, late):
    model, seen = torch.nn.Linear(1, 1, bias=False), []
    torch.nn.init.ones_(model.weight)

    def update():
        model.weight.data += 1
        seen.append(model(torch.ones(1)).item())

    while comm.committed < 2:
        block = comm.iteration(update)
        with contextlib.suppress(driftsum.Timeout), MODES["autocast"](), block as it:
            model(torch.ones(1))
            if it.number == late:
                it._attempt = LateVote(it._attempt)
    return seen


def test_a_late_update_under_autocast_uses_the_same_weights_as_one_on_time(launch):
    on_time, late = (launch([[0]], replica_size=1)[0] for _ in range(2))
    expected = on_time.run(lambda comm: run_the_model_after_the_step(comm, None))
    assert late.run(lambda comm: run_the_model_after_the_step(comm, 1)) == expected


CASTS = {
    "cached": MODES["autocast"],
    "uncached": lambda: torch.autocast("cpu", torch.bfloat16, cache_enabled=False),
    "off": lambda: torch.autocast("cpu", enabled=False),
}


def run_the_model_around_the_step(comm, late, around, by_the_test):
    """The loop's test applies a late update, or else the next block does."""
    model, seen = torch.nn.Linear(1, 1, bias=False), []
    torch.nn.init.ones_(model.weight)

    def forward():
        with MODES["autocast"]():
            seen.append(model(torch.ones(1)).item())

    def update():
        forward()
        model.weight.data += 1
        forward()

    for _ in range(3):
        if by_the_test and comm.committed == 3:
            break
        block = comm.iteration(update)
        with contextlib.suppress(driftsum.Timeout), CASTS[around](), block as it:
            forward()
            if it.number == late:
                it._attempt = LateVote(it._attempt)
    return seen


@pytest.mark.parametrize("by_the_test", [False, True])
@pytest.mark.parametrize("around", CASTS)
def test_autocast_caches_the_same_for_a_late_update(launch, around, by_the_test):
    on_time, late = (launch([[0]], replica_size=1)[0] for _ in range(2))
    expected = on_time.run(lambda c: run_the_model_around_the_step(c, None, around, by_the_test))
    assert late.run(lambda c: run_the_model_around_the_step(c, 1, around, by_the_test)) == expected
