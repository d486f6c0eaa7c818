"""Inputs of a late `update` that a library or the kernel keeps, and no variable shows."""

import contextlib
import contextvars
import io
import itertools
import os
from collections import deque

import numpy as np
import pytest
from driftsum._snapshot import Snapshot


def run_late(update, loop):
    """Runs `update` after `loop`, as a rank would. Gives what it returned, or else "refused"."""
    seen = []
    snapshot = Snapshot(update)
    loop()
    is_refused = snapshot.run_as_before(lambda: seen.append(update()), None)
    return "refused" if is_refused else seen[0]


@pytest.mark.parametrize(("before", "after"), [("1", "0"), ("1", None), (None, "0")])
def test_the_environment_is_put_back(monkeypatch, before, after):
    def write(value):
        monkeypatch.setenv("RATE", value) if value else monkeypatch.delenv("RATE", raising=False)

    write(before)
    assert run_late(lambda: os.getenv("RATE"), lambda: write(after)) == before
    assert os.getenv("RATE") == after


def test_a_context_variable_is_put_back_or_noticed():
    rate = contextvars.ContextVar("rate")
    assert run_late(lambda: rate.get(1), lambda: rate.set(None)) in (1, "refused")
    rate.set(1)
    assert run_late(lambda: rate.get(), lambda: rate.set(0)) == 1
    assert rate.get() == 0


def test_text_in_memory_is_put_back():
    text = io.StringIO("1")
    assert run_late(lambda: text.read(), lambda: text.write("0")) == "1"
    assert text.getvalue() == "0"

    def replace():
        nonlocal text
        text = io.StringIO()

    assert run_late(lambda: text.getvalue(), replace) == "0"


def test_a_log_in_memory_keeps_the_lines_of_both_update_and_the_loop():
    log = io.StringIO()
    log.write("body, ")
    assert run_late(lambda: log.write("update, "), lambda: log.write("timeout, ")) != "refused"
    log.write("end")
    assert log.getvalue() == "body, update, timeout, end"


def two_rates():
    yield 1
    yield 0


ITERATORS = {
    "list": lambda: iter([1, 0]),
    "range": lambda: iter(range(1, 9)),
    "deque": lambda: iter(deque([1, 0])),
    "count": lambda: itertools.count(1),
    "map": lambda: map(int, "10"),
    "generator": two_rates,
    "generator expression": lambda: (it for it in [1, 1, 0]),
}


@pytest.mark.parametrize("kind", ITERATORS)
def test_an_iterator_that_the_loop_has_moved_is_noticed(kind):
    moved, left_alone = ITERATORS[kind](), ITERATORS[kind]()
    assert run_late(lambda: next(moved), lambda: next(moved)) == "refused"
    assert run_late(lambda: next(left_alone), lambda: None) == 1


@pytest.mark.filterwarnings("ignore:Sparse")
@pytest.mark.parametrize("layout", ["coo", "csr", "csc"])
def test_a_sparse_tensor_that_the_loop_has_cleared_is_noticed(layout):
    torch = pytest.importorskip("torch")
    gradient = torch.ones(1, 1).to_sparse(layout=getattr(torch, f"sparse_{layout}"))

    def update():
        return gradient.to_dense().item()

    assert run_late(update, lambda: None) == 1
    assert run_late(update, lambda: gradient.data.values().zero_()) == "refused"


def test_a_parameter_that_the_loop_has_frozen_is_thawed_for_the_update():
    weight = pytest.importorskip("torch").ones(1, requires_grad=True)
    assert run_late(lambda: weight.requires_grad, lambda: weight.requires_grad_(False)) is True
    assert not weight.requires_grad


@pytest.mark.parametrize("how", ["rewritten", "replaced"])
def test_a_file_that_the_loop_has_changed_is_noticed(tmp_path, how):
    def clear():
        if how == "replaced":
            os.replace(tmp_path / "zeros.npy", tmp_path / "gradient.npy")
        else:
            np.save(tmp_path / "gradient.npy", 0)

    np.save(tmp_path / "zeros.npy", 0)
    np.save(tmp_path / "gradient.npy", 1)
    assert run_late(lambda: np.load(tmp_path / "gradient.npy"), clear) == "refused"


def test_files_that_are_no_changed_inputs_do_not_stop_a_late_update(tmp_path):
    def log():
        with open(tmp_path / "log", "a+") as file:
            file.write("a line")

    def update():
        log()
        with open("/proc/self/status") as status:
            (tmp_path / "its own").write_text(status.read())
        return (tmp_path / "its own").read_text() and (tmp_path / "gradient").read_text()

    (tmp_path / "gradient").write_text("1")
    assert run_late(update, log) == "1"


@pytest.mark.xfail(strict=True, reason="nothing that Python can see has changed")
def test_a_late_update_never_reads_what_only_the_kernel_knows_to_have_changed(tmp_path):
    with contextlib.ExitStack() as stack:
        file = os.open(tmp_path / "gradient", os.O_RDWR | os.O_CREAT)
        stack.callback(os.close, file)
        os.pwrite(file, b"1", 0)
        seen = run_late(lambda: os.pread(file, 1, 0), lambda: os.pwrite(file, b"0", 0))
    assert seen in (b"1", "refused")


@pytest.mark.parametrize("kind", ["range", "count", "deque"])
def test_an_iterator_that_only_the_loop_moves_does_not_stop_a_late_update(kind):
    trainer = {"rate": 1, "batches": ITERATORS[kind]()}
    assert run_late(lambda: trainer["rate"], lambda: next(trainer["batches"])) == 1


def test_an_iterator_that_the_loop_has_used_up_is_noticed():
    rates = iter([1])
    assert run_late(lambda: next(rates, 0), lambda: next(rates)) == "refused"


def test_a_tensor_that_the_loop_has_drawn_into_a_graph_is_noticed_without_an_error():
    torch = pytest.importorskip("torch")
    total, loss = torch.zeros(1), torch.ones(1, requires_grad=True)
    assert run_late(lambda: total.item(), lambda: total.add_(loss)) == "refused"


def test_a_layer_that_has_no_weights_yet_does_not_stop_a_late_update():
    layer = pytest.importorskip("torch").nn.LazyLinear(1)
    assert run_late(lambda: layer.out_features, lambda: None) == 1


@pytest.mark.parametrize("offset", [0, 2])
def test_a_shard_of_a_larger_buffer_does_not_stop_a_late_update(offset):
    """FSDP2's gradients are such shards."""
    torch = pytest.importorskip("torch")
    from torch.distributed.tensor import DTensor, Shard, init_device_mesh

    torch.distributed.init_process_group(
        "gloo", store=torch.distributed.HashStore(), rank=0, world_size=1
    )
    try:
        shard = DTensor.from_local(
            torch.ones(4)[offset:], init_device_mesh("cpu", (1,)), [Shard(0)]
        )
        assert run_late(lambda: shard.to_local()[0].item(), lambda: None) == 1
        assert run_late(lambda: shard.to_local()[0].item(), lambda: shard.zero_()) == "refused"
    finally:
        torch.distributed.destroy_process_group()


UNSEEN = pytest.mark.xfail(strict=True, reason="its place would not show whether `update` used it")


@pytest.mark.parametrize("kind", [pytest.param("generator", marks=UNSEEN), "used up"])
def test_no_iterator_that_update_leaves_alone_stops_it(kind):
    trainer = {"rate": 1, "batches": two_rates() if kind == "generator" else iter([1])}
    assert run_late(lambda: trainer["rate"], lambda: next(trainer["batches"])) == 1


@pytest.mark.xfail(strict=True, reason="a file that is read may be an input")
def test_a_log_that_is_read_and_rewritten_does_not_stop_a_late_update(tmp_path):
    def log():
        file.write_text(file.read_text() + "a line")

    (file := tmp_path / "log").touch()
    assert run_late(log, log) != "refused"


@UNSEEN
def test_an_iterator_that_has_said_that_it_is_used_up_does_not_stop_a_late_update():
    trainer = {"rate": 1, "batches": iter([1])}
    assert run_late(lambda: trainer["rate"], lambda: list(trainer["batches"])) == 1


def test_an_iterator_that_had_no_item_left_at_the_vote_may_be_asked_for_more():
    next(batches := iter([1]))
    assert run_late(lambda: next(batches, 0), lambda: None) == 0
    next(batches := iter([1]))
    assert run_late(lambda: next(batches, 0), lambda: next(batches, None)) == 0


def test_an_update_may_reach_a_function_that_cython_has_compiled():
    draw = np.random.default_rng(1).normal
    assert run_late(lambda: draw(), draw) == np.random.default_rng(1).normal()


def test_a_seed_that_both_the_loop_and_the_update_spawn_from_is_noticed():
    seed = np.random.SeedSequence(1)
    assert run_late(lambda: seed.spawn(1)[0].spawn_key, lambda: seed.spawn(1)) in ((0,), "refused")
    assert run_late(lambda: seed.entropy, lambda: seed.spawn(1)) == 1
