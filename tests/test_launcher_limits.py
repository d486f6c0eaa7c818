"""Known faults of `driftsum run`. Each test is expected to fail, and has a page in the journal."""

import signal

import pytest
from harness import until
from test_lasting import hosts, send  # noqa: F401
from test_launcher_verdicts import run
from test_two_launches import RANK, cluster  # noqa: F401


@pytest.mark.xfail(strict=True, reason="the second launch looks just like a repaired host")
def test_a_second_launch_from_another_login_stays_out_of_a_failed_first(cluster):  # noqa: F811
    cluster.use_fixed_ports()
    crash = "    if os.environ.get('CRASH'): os._exit(1)\n    for _ in"
    program = RANK.replace("    for _ in", crash)
    first = cluster.start(0, program=program, VALUE="1")
    cluster.start(1, program=program, VALUE="1", CRASH="yes").wait()
    cluster.start(1, program=program, is_new_login=True, VALUE="100")
    until(lambda: first.poll() is not None)
    assert "got 101." not in first.log()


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
