"""What a lone save leaves behind must not grow with the length of the run."""

import pytest

torch = pytest.importorskip("torch")

from test_lone_saves import with_no_wait  # noqa: E402
from test_replica import started  # noqa: E402
from test_status import status  # noqa: E402


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")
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
