"""Programs that give `init` its settings, run several jobs, or never call it."""

import signal

import pytest
from launched import hosts, program, run, send  # noqa: F401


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


@pytest.mark.parametrize("names", ["ab", "aa"])
def test_jobs_in_turn_wait_for_a_rank_that_is_slow_between_them(tmp_path, names):
    script = f"""
        for job in {names!r}:
            with driftsum.init(replica_size=1, job=job) as comm:
                train(comm, 3)
            time.sleep(7 * comm.rank * (not pathlib.Path("slept").exists()))
            comm.rank and pathlib.Path("slept").touch()
    """
    code, output = run(tmp_path, "-n2 --restart", script)
    assert (code, output.count("began at 0")) == (0, 2) and "again" not in output, output


def test_a_rank_is_restarted_into_two_jobs_that_run_at_once(tmp_path):
    script = """
        del os.environ["DRIFTSUM_PORT"]
        jobs = [driftsum.init(replica_size=1, job=name) for name in "ab"]
        while jobs[1].committed < 10:
            if (jobs[1].rank, jobs[1].committed, life) == (1, 5, 0):
                die()
            for comm in jobs:
                it = None
                while not (it and it.committed):
                    with comm.iteration(lambda: None) as it:
                        comm.barrier()
        print("reached", [comm.committed for comm in jobs])
    """
    code, output = run(tmp_path, "-n2 --restart", script)
    assert code == 0 and output.count("reached [10, 10]") == 2, output


def test_a_spare_stays_for_the_programs_next_job(hosts):  # noqa: F811
    script = """
        if not pathlib.Path("first is done").exists():
            with driftsum.init(job="first") as comm:
                train(comm, 20, lambda it: time.sleep(0.1))
        with driftsum.init(job="second") as comm:
            pathlib.Path("first is done").touch()
            train(comm, 100, lambda it: (print("second", it.number), time.sleep(0.1)))
    """
    job = hosts(4, "--restart", "--spares=1", program=program(script), replica_size=1, patience=2)
    job.until(0, "second 60")
    send(job.processes(1), signal.SIGKILL)
    assert job.exit_codes(0, 2, 3) == [0, 0, 0] and "[1] second 99" in job.log(3), job.logs()


def test_a_rank_that_fails_before_init_begins_the_job_on_its_second_try(tmp_path):
    script = """
        assert life or os.environ["RANK"] == "0"
        with driftsum.init(replica_size=1) as comm:
            train(comm, 3)
    """
    code, output = run(tmp_path, "-n2 --restart", script)
    assert (code, output.count("began at 0")) == (0, 1), output


def test_a_program_that_never_calls_init_is_restarted_also_after_timeout(tmp_path):
    script = "time.sleep(0 if life else 3); sys.exit(not life)"
    code, output = run(tmp_path, "--restart", script, DRIFTSUM_TIMEOUT="1s")
    assert code == 0, output


def test_spares_end_with_a_program_that_never_calls_init(hosts):  # noqa: F811
    job = hosts(3, "--restart", "--spares=1", program="import time; time.sleep(2)", timeout="1h")
    assert job.exit_codes() == [0, 0, 0], job.logs()


def test_a_program_may_override_a_setting_with_which_no_agent_can_start(tmp_path):
    script = "driftsum.init(nics='lo').barrier()"
    code, output = run(tmp_path, "-n2 --restart", script, DRIFTSUM_NICS="nowhere0")
    assert code == 0 and "again" not in output, output


def test_a_rank_that_cannot_reach_its_launcher_is_restarted_into_the_job(tmp_path):
    """As from a container that was given only the job's settings."""
    script = """
        del os.environ["DRIFTSUM_LAUNCHER"]
        with driftsum.init(replica_size=1) as comm:
            train(comm, 3)
            if (comm.rank, life) == (1, 0):
                die()
            train(comm, 6)
    """
    code, output = run(tmp_path, "-n2 --restart", script)
    assert (code, output.count("began at 0")) == (0, 1), output
