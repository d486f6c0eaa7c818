"""A loop that goes on after leaving a block has timed out, so that `update` runs late."""

import contextlib
import io
import logging
import os
import signal
import threading
from collections import Counter, deque
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from harness import pause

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
def test_the_only_replica_keeps_its_state_whatever_the_loop_clears(run):
    assert run(lambda comm: clear_a_set_before_each_block(comm, CertainStall(comm, 1))) == 1


@pytest.mark.xfail(strict=True, reason="nothing that Python can see has changed")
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


@pytest.mark.xfail(strict=True, reason="the loop has tested its count before the update is made")
def test_a_loop_that_counts_by_its_state_makes_no_iteration_past_its_end(run):
    def rank(comm):
        updates, stall = [], CertainStall(comm, 1)
        while len(updates) < 3:
            with stall.catching(), comm.iteration(lambda: updates.append(None)) as it:
                stall.before_the_vote(it)
        return len(updates)

    assert run(rank) == 3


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
