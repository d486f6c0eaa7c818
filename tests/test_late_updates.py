"""A loop that goes on after leaving a block has timed out, so that `update` runs late."""

import contextlib
import io
import logging
import os
import random
import signal
import threading
import time
from collections import Counter, deque
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from harness import MEMORY, pause, until

import driftsum


class Stall:
    """Stops the agent as the rank is about to vote on iteration 2, for some number of timeouts."""

    def __init__(self, comm, timeouts):
        self.agent, self.left = comm.agent_pid, timeouts

    def before_the_vote(self, it):
        if it.number == 2 and self.left > 0:
            pause(self.agent)

    @contextlib.contextmanager
    def catching(self):
        try:
            yield
        except driftsum.Timeout:
            self.left -= 1
            if self.left == 0:
                os.kill(self.agent, signal.SIGCONT)


@pytest.fixture
def run(launch):
    def run(rank):
        job = launch([[0]], init=False, replica_size=1, timeout="1.5s")
        # So short a timeout may run out before a busy machine has started the agent.
        while True:
            with contextlib.suppress(driftsum.Timeout):
                job.init()
                break
        return job[0].run(rank)

    return run


@pytest.mark.parametrize("timeouts", [1, 2])
def test_a_loop_makes_no_iteration_past_its_end(run, timeouts):
    def rank(comm):
        updates, stall = [], Stall(comm, timeouts)
        while comm.committed < 3:
            with stall.catching(), comm.iteration(lambda: updates.append(None)) as it:
                stall.before_the_vote(it)
        return len(updates)

    assert run(rank) == 3


@pytest.mark.parametrize("timeouts", [1, 2])
def test_a_late_update_reads_what_the_block_left(run, timeouts):
    def rank(comm):
        weights, cleared, stall = np.zeros(4), np.zeros(1), Stall(comm, timeouts)
        model, named, replaced = SimpleNamespace(gradient=None), {}, None

        def gradients():
            return [cleared[0], replaced[0], model.gradient or 0, named.get("gradient", 0)]

        def update():
            weights[:] += gradients()

        number = 0
        while number < 4:
            cleared[:], replaced, model.gradient = 0, np.zeros(1), None
            named.clear()
            with stall.catching(), comm.iteration(update) as it:
                assert gradients() == [0] * 4
                cleared[:] = replaced[:] = model.gradient = named["gradient"] = 1
                number = it.number
                stall.before_the_vote(it)
        return comm.committed, weights.tolist()

    committed, weights = run(rank)
    assert weights == [committed] * 4


def clear_a_queue_before_each_block(comm, timeouts):
    total, gradients, stall = np.zeros(1), deque(), Stall(comm, timeouts)

    def update():
        total[:] += sum(gradients)

    while comm.committed < 4:
        gradients.clear()
        with stall.catching(), comm.iteration(update) as it:
            gradients.append(1)
            stall.before_the_vote(it)
    return total[0]


def test_the_loops_test_applies_a_late_update_before_anything_is_cleared(run):
    assert run(lambda comm: clear_a_queue_before_each_block(comm, 1)) == 4


def test_a_late_update_reads_what_the_block_left_in_any_object(run):
    assert run(lambda comm: clear_a_queue_before_each_block(comm, 2)) == 4


def test_a_snapshot_leaves_a_librarys_state_alone():
    """The library is not in this interpreter's own site-packages, as after `pip install --user`."""
    library = {"__file__": "/elsewhere/library.py", "count": 0}
    exec("def read(): return count", library)
    read = library["read"]
    snapshot = driftsum._snapshot.Snapshot(lambda: read())
    library["count"] = 1
    with snapshot.restored():
        assert read() == 1


class CertainStall(Stall):
    """A timeout that a busy machine causes earlier doesn't take the stall's place."""

    has_begun = False

    def before_the_vote(self, it):
        self.has_begun |= it.number == 2
        super().before_the_vote(it)

    @contextlib.contextmanager
    def catching(self):
        with super().catching():
            try:
                yield
            except driftsum.Timeout:
                if self.has_begun:
                    raise


@dataclass(slots=True)
class Slots:
    value: float = 0


class Plain:
    value = 0.0

    @property
    def shown(self):
        return self.value


def ways_to_hold_a_gradient():
    """For each: a function that sets the gradient to 0 or 1, and one that reads it."""
    slots, plain, members, buffer = Slots(), Plain(), set(), bytearray(1)
    counts, objects, base = Counter(), np.zeros(1, object), np.zeros(1)
    view, grown, keyed, holder = np.broadcast_to(base, 1), [], {}, None

    local, stream = threading.local(), io.BytesIO(b"0")

    def rebind(value):
        nonlocal holder
        holder = Plain()
        holder.value = value

    def by_name(name):
        return getattr(plain, name)

    return {
        "slots": (partial(setattr, slots, "value"), lambda: slots.value),
        "property": (partial(setattr, plain, "value"), lambda: plain.shown),
        "getattr": (partial(setattr, plain, "value"), partial(by_name, "value")),
        "class": (partial(setattr, Plain, "value"), lambda: Plain.value),
        "new object": (rebind, lambda: holder.value),
        "set": (lambda it: members.add(1) if it else members.clear(), lambda: len(members)),
        "bytearray": (partial(buffer.__setitem__, 0), lambda: buffer[0]),
        "thread's own": (partial(setattr, local, "value"), lambda: local.value),
        "stream": (lambda it: stream.getbuffer().__setitem__(0, it), lambda: stream.getvalue()[0]),
        "bound method": (partial(base.__setitem__, 0), base.sum),
        "read-only view": (partial(base.__setitem__, 0), lambda: view[0]),
        "array of objects": (partial(objects.__setitem__, 0), lambda: objects[0]),
        "new key": (lambda it: it or counts.update("a"), lambda: 1 - len(counts)),
        "grown list": (lambda it: it or grown.append(1), lambda: 1 - len(grown)),
        "grown dict": (lambda it: it or keyed.update(a=1), lambda: 1 - len(keyed)),
    }


@pytest.mark.parametrize("way", ways_to_hold_a_gradient())
def test_a_changed_input_is_put_back_or_noticed(way):
    write, read = ways_to_hold_a_gradient()[way]
    write(1)
    snapshot = driftsum._snapshot.Snapshot(read)
    assert not snapshot.inputs.first_change()
    write(0)
    with snapshot.restored():
        assert read() == 1 or snapshot.inputs.first_change()
    assert read() == 0


def test_counting_and_logging_a_timeout_does_not_stop_a_late_update(tmp_path):
    class Trainer:
        def __init__(self, file):
            self.file, self.log, self.timeouts, self.batch = file, [], 0, None
            self.logger = logging.Logger("trainer")

        def update(self):
            self.log.append("update")
            self.logger.info("update")
            print("update", file=self.file)

    with open(tmp_path / "log", "w") as file:
        trainer = Trainer(file)
        snapshot = driftsum._snapshot.Snapshot(trainer.update)
        trainer.timeouts, trainer.batch = 1, object()
        trainer.log.append("timeout")
        trainer.logger.warning("timeout")
        print("timeout", file=file)
        with snapshot.restored():
            assert not snapshot.inputs.first_change()
            trainer.update()
    assert trainer.log == ["update", "timeout"]


def clear_a_set_before_each_block(comm, stall):
    """A snapshot doesn't put a set's members back. Returns the weight, or None if it is lost."""
    weight, gradients = np.zeros(1), set()
    comm.share_state(lambda: weight, lambda saved: np.copyto(weight, saved))

    def update():
        weight[:] += sum(gradients)

    number = 0
    with contextlib.suppress(driftsum.StateLost):
        while number < 3:
            gradients.clear()
            with stall.catching(), comm.iteration(update) as it:
                gradients.add(1)
                stall.before_the_vote(it)
                number = it.number
        return weight[0] / comm.committed


def test_the_loops_test_applies_a_late_update_whose_inputs_cannot_be_put_back(run):
    def rank(comm):
        applied, gradients, stall = [], set(), CertainStall(comm, 1)
        while comm.committed < 4:
            # On a busy machine that wait may run out too.
            if comm._undecided:
                comm._postponed = None
                continue
            gradients.clear()
            with stall.catching(), comm.iteration(lambda: applied.extend(gradients)) as it:
                gradients.add(1)
                stall.before_the_vote(it)
        return applied

    assert run(rank) == [1] * 4


def test_no_update_runs_late_on_what_cannot_be_put_back(run):
    assert run(lambda comm: clear_a_set_before_each_block(comm, CertainStall(comm, 1))) in (1, None)


@pytest.mark.xfail(strict=True, reason="no rank has what `update` needs")
def test_the_only_replica_keeps_its_state_whatever_the_loop_clears(launch):
    job = time_out_for_a_slow_peer(launch)
    # This commits the iteration, before rank 0 can withdraw its vote.
    job[1].run(lambda _: MEMORY.block.__exit__(None, None, None))
    assert job.run(finish_two_iterations) == [[1, 1]] * 2


@pytest.mark.xfail(strict=True, reason="the change is noticed, but no other rank has the state")
def test_a_late_update_never_reads_a_file_that_the_loop_has_changed(run, tmp_path):
    def rank(comm):
        applied, stall, number = [], CertainStall(comm, 1), 0
        file = tmp_path / "gradient"
        while number < 3:
            file.write_text("0")
            with stall.catching(), comm.iteration(lambda: applied.append(file.read_text())) as it:
                file.write_text("1")
                stall.before_the_vote(it)
                number = it.number
        return set(applied)

    assert run(rank) == {"1"}


def count_by_the_state(comm):
    """At the top level, since a nested function reaches its rank without its source."""
    updates, stall = [], CertainStall(comm, 1)
    while len(updates) < 3:
        with stall.catching(), comm.iteration(lambda: updates.append(None)) as it:
            stall.before_the_vote(it)
    return len(updates)


def test_a_loop_that_counts_by_its_state_makes_no_iteration_past_its_end(run):
    assert run(count_by_the_state) == 3


@pytest.mark.parametrize("where", ["in the loop", "after the loop"])
def test_a_checkpoints_count_is_that_of_the_state_copied_before_it(run, where):
    def rank(comm):
        updates, checkpoints, stall = [], [], CertainStall(comm, 1)
        while comm.committed < 4:
            with stall.catching(), comm.iteration(lambda: updates.append(None)) as it:
                stall.before_the_vote(it)
            if where == "in the loop":
                checkpoints.append((len(updates), comm.committed))
            elif stall.left == 0:
                break
        return [*checkpoints, (len(updates), comm.committed)]

    assert all(state == count for state, count in run(rank))


def test_a_dataclasss_field_that_update_does_not_name_may_change():
    @dataclass
    class Progress:
        steps: int = 0
        timeouts: int = 0

    progress = Progress()
    snapshot = driftsum._snapshot.Snapshot(lambda: progress.steps)
    progress.timeouts += 1
    assert not snapshot.inputs.first_change()


def ways_to_draw():
    """For each: a function that seeds a generator, and one that draws from it."""
    python, legacy, modern = random.Random(), np.random.RandomState(), np.random.default_rng()

    def seed_modern(seed):
        modern.bit_generator.state = np.random.PCG64(seed).state

    return {
        "random": (random.seed, lambda: random.random()),
        "Random": (python.seed, lambda: python.gauss(0, 1)),
        "np.random": (np.random.seed, lambda: np.random.normal()),
        "RandomState": (legacy.seed, lambda: legacy.normal()),
        "Generator": (seed_modern, lambda: modern.normal()),
    }


@pytest.mark.parametrize("way", ways_to_draw())
def test_a_late_update_draws_the_numbers_that_it_would_have_drawn_on_time(way):
    assert_a_generator_is_put_back(*ways_to_draw()[way])


def assert_a_generator_is_put_back(seed, draw):
    seed(2)
    of_the_loop = draw()
    seed(1)
    first, second = draw(), draw()
    seed(1)
    snapshot = driftsum._snapshot.Snapshot(draw)
    seed(2)
    with snapshot.restored():
        assert not snapshot.inputs.first_change() and draw() == first
    assert draw() == of_the_loop
    # If the loop leaves the generator alone, the draws of `update` last.
    seed(1)
    with snapshot.restored():
        draw()
    assert draw() == second


class Buffers:
    """The loop clears `sums` before each block, and `update` makes it the weights, or adds it."""

    def __init__(self, swaps):
        self.swaps, self.weights, self.sums = swaps, np.zeros(1), np.zeros(1)

    def update(self):
        if self.swaps:
            self.sums += self.weights
            self.weights, self.sums = self.sums, self.weights
        else:
            self.weights += self.sums

    def save(self):
        return {"weights": self.weights, "sums": self.sums, "time": time.monotonic_ns()}


@pytest.mark.parametrize("swaps", [False, True])
def test_the_loops_clearing_never_hits_a_buffer_that_a_late_update_has_swapped_in(run, swaps):
    def rank(comm):
        model, stall, number = Buffers(swaps), CertainStall(comm, 1), 0
        comm.share_state(model.save, lambda _: None)
        with contextlib.suppress(driftsum.StateLost):
            while number < 3:
                model.sums.fill(0)
                with stall.catching(), comm.iteration(model.update) as it:
                    model.sums += 1
                    stall.before_the_vote(it)
                    number = it.number
            return model.weights[0] / comm.committed

    assert run(rank) in ((1, None) if swaps else (1,))


def test_a_late_update_may_swap_buffers_if_the_loop_leaves_them_alone():
    model = Buffers(swaps=True)
    model.sums += 1
    snapshot = driftsum._snapshot.Snapshot(model.update)
    assert not snapshot.run_as_before(model.update, model.save) and model.weights == 1


def time_out_for_a_slow_peer(launch):
    """One replica of two ranks. Rank 0 votes, times out, and clears what its `update` reads."""

    def begin(comm):
        MEMORY.applied, MEMORY.gradients = applied, gradients = [], set()
        MEMORY.update = lambda: applied.extend(gradients)
        while not gradients:
            with contextlib.suppress(driftsum.Timeout):
                MEMORY.block = comm.iteration(MEMORY.update).__enter__()
                gradients.add(1)

    def time_out(_):
        with pytest.raises(driftsum.Timeout):
            MEMORY.block.__exit__(None, None, None)
        MEMORY.gradients.clear()

    job = launch([[0, 1]], init=False, replica_size=2, patience="1h")
    job[1].start_init()
    until(job.agents)
    while True:
        with contextlib.suppress(driftsum.Timeout):
            job[0].start_init(timeout="4s")
            job[0].result()
            break
    job[1].result()
    job.run(begin)
    job[0].run(time_out)
    return job


def finish_two_iterations(comm):
    while comm.committed < 2:
        MEMORY.gradients.clear()
        with contextlib.suppress(driftsum.Timeout), comm.iteration(MEMORY.update):
            MEMORY.gradients.add(1)
    return MEMORY.applied


def test_a_rank_whose_update_can_no_longer_run_withdraws_its_vote(launch):
    def vote_too_late(_):
        until(MEMORY.block._attempt.poll_aborted)
        MEMORY.block.__exit__(None, None, None)

    job = time_out_for_a_slow_peer(launch)
    job[0].start(finish_two_iterations)
    job[1].run(vote_too_late)
    job[1].start(finish_two_iterations)
    assert job.results() == [[1, 1]] * 2
