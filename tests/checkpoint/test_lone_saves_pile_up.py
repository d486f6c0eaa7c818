"""What a lone save leaves behind must not grow with the length of the run."""

import pytest
from harness import HANG_SECONDS, until

torch = pytest.importorskip("torch")

from asking import status  # noqa: E402
from saving import saved_weights  # noqa: E402
from test_lone_saves import save_and_doubt, set_wait, with_no_wait  # noqa: E402
from torch_jobs import started  # noqa: E402


def test_the_calls_of_earlier_lone_saves_are_freed(launch, tmp_path):
    """An agent that has those of several hundred saves spends all its time on them."""
    saves = 20

    def script(_):
        replica, train = with_no_wait()
        for count in range(1, saves + 1):
            train(count)
            if replica.index == 0:
                replica.save_checkpoint(tmp_path)
        train(saves + 1)

    job = started(launch, [[0], [1]])
    job.run(script)
    assert len(status(job)["steps"]) < saves


@pytest.mark.parametrize(("layout", "size"), [([[0, 1], [2]], 1), ([[0, 2], [1, 3]], 2)])
def test_no_call_of_any_partial_save_stays(launch, tmp_path, layout, size):
    """Various replicas save, also twice between two iterations. A save by all then still works."""

    def script(_):
        replica, train = with_no_wait()
        for count, savers in enumerate([[0, 0], [1], [0, replica.count - 1]], 1):
            train(count)
            for _ in range(savers.count(replica.index)):
                save_and_doubt(replica, tmp_path / f"of {replica.index}")
        train(17)
        set_wait(HANG_SECONDS)
        return save_and_doubt(replica, tmp_path / "all")

    job = started(launch, layout, replica_size=size)
    results = job.run(script)
    assert results == [(rank < size, False) for rank in range(len(results))]
    assert saved_weights(tmp_path / "all") == [17]
    until(lambda: not any("roll call" in it["group"] for it in status(job)["steps"]))
