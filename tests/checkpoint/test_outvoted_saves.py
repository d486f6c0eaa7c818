"""A replica whose memory is faulty does not become the job's checkpoint."""

import copy

import pytest
from harness import HANG_SECONDS, MEMORY, captured_stderr, until

pytest.importorskip("torch")

from saving import counter, saved_weights
from torch_jobs import started

import driftsum
from driftsum.torch._checkpoint import save
from driftsum.torch._state.carried import local


class Fault:
    """Spoils the weights of the rank that writes the job's first checkpoint after `AFTER`."""

    AFTER = 5

    def __init__(self, comm, sign):
        self._comm, self._sign, self.replica = comm, sign, None

    def state_dict(self):
        is_due = self._comm._native.saves_to_file() and self.replica.iteration > self.AFTER
        if is_due and not self._sign.exists():
            self._sign.write_text(f"{self._comm.committed:09}")
            self.replica._model.weight.data.neg_()
        return {}

    def load_state_dict(self, _):
        pass


@pytest.mark.usefixtures("capfd")
def test_a_saved_state_is_compared_at_once_and_withdrawn_if_it_is_outvoted(launch, tmp_path):
    def script(_):
        comm = MEMORY.comm

        def on_commit(_):
            # A loop's last iteration is compared anyway.
            if sign.exists() and comm.committed > int(sign.read_text() or 10**9) + 3:
                weights.append(replica._model.weight.unique().tolist() == [replica.iteration])
                replica.stop()

        fault, weights = Fault(comm, sign), []
        replica, train = counter(state=[fault], on_commit=on_commit, compare_every=10**9)
        fault.replica = replica
        train(10**9)
        comm.close()
        return weights

    sign = tmp_path / "spoilt"
    job = started(launch, [[0, 1, 2]], checkpoints=tmp_path / "job", checkpoint_every="300ms")
    assert job.run(script) == [[True]] * 3
    until(lambda: f"withdraws its checkpoint of {int(sign.read_text())} " in captured_stderr())


@pytest.mark.parametrize(("size", "faulty"), [(1, 0), (1, 1), (2, 1)])
def test_save_checkpoint_publishes_the_majoritys_state(launch, tmp_path, size, faulty):
    def script(_):
        replica, train = counter()
        train(3)
        if MEMORY.comm.rank == faulty:
            replica._model.weight.data.neg_()
        MEMORY.comm.barrier()
        return replica.save_checkpoint(tmp_path)

    job = started(launch, [list(range(3 * size))], replica_size=size)
    # A busy machine must not make the votes late.
    job.run(lambda _: setattr(save, "_VOTES_S", HANG_SECONDS / 4))
    assert job.run(script)[0] and saved_weights(tmp_path) == [3]


@pytest.mark.parametrize(("size", "faulty"), [(1, 0), (1, 1), (2, 1)])
def test_two_replicas_that_differ_keep_both_states_and_the_checkpoint(
    launch, tmp_path, size, faulty
):
    def script(_):
        save._VOTES_S = HANG_SECONDS / 4
        replica, train = counter()
        train(2)
        replica.save_checkpoint(tmp_path)
        train(3)
        if MEMORY.comm.rank == faulty:
            local(replica._model.weight).neg_()
        with pytest.raises(driftsum.Diverged, match="two replicas differ after 3"):
            replica.save_checkpoint(tmp_path)

    started(launch, [list(range(2 * size))], replica_size=size).run(script)
    assert saved_weights(tmp_path) == [2]
    (both,) = tmp_path.glob("disputed-3-*")
    assert saved_weights(both / f"replica-{1 - faulty // size}") == [3]
    assert -3 in saved_weights(both / f"replica-{faulty // size}")


def test_the_first_of_two_replicas_may_load_other_weights_for_a_last_save(launch, tmp_path):
    def script(_):
        save._VOTES_S = HANG_SECONDS / 4
        replica, train = counter()
        train(2)
        best = copy.deepcopy(replica._model.state_dict())
        train(3)
        if not replica.index:
            replica._model.load_state_dict(best)
        return replica.save_checkpoint(tmp_path)

    assert started(launch, [[0, 1]]).run(script)[0] and saved_weights(tmp_path) == [2]
