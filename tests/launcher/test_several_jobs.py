"""Known faults of `driftsum run`. Each test is expected to fail, and has a page in the journal."""

import signal

import pytest
from launched import hosts, run, send  # noqa: F401


def test_a_rank_that_dies_between_two_jobs_is_restarted_into_the_second(tmp_path):
    script = """
        if not life:
            with driftsum.init(replica_size=1, job="first") as comm:
                train(comm, 2)
            die()
        with driftsum.init(replica_size=1, job="second") as comm:
            train(comm, 2)
    """
    code, output = run(tmp_path, "--restart --max-restarts=1", script)
    assert code == 0, output


@pytest.mark.xfail(strict=True, reason="an ended job looks like one whose hosts have yet to start")
def test_a_launcher_that_was_down_at_the_end_does_not_restart_its_ranks(hosts):  # noqa: F811
    job = hosts(3, "--restart", "--max-restarts=1", replica_size=1, max_missing=1)
    job.until(2, "run 0 has 3 ranks")
    send(job.processes(2), signal.SIGKILL)
    job.finish(0, 1)
    job.launchers[2].wait()
    job.env["DRIFTSUM_TIMEOUT"] = "1s"
    job.boot(2)
    job.exit_codes(2)
    assert "starting it again" not in job.log(2)
