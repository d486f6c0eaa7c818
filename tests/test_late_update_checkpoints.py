"""A checkpoint that is written after every block, also after one whose outcome is still open."""

import pytest
from test_late_updates import CertainStall, run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for the loop's test")
def test_a_checkpoint_just_before_the_loops_test_gets_the_count_of_its_state(run):  # noqa: F811
    def rank(comm):
        updates, checkpoints, stall = [], [], CertainStall(comm, 1)
        for _ in range(9):
            with stall.catching(), comm.iteration(lambda: updates.append(None)) as it:
                stall.before_the_vote(it)
            checkpoints.append((len(updates), comm.committed))
            if comm.committed >= 4:
                break
        return checkpoints

    assert all(state == count for state, count in run(rank))
