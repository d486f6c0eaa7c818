"""A rank that exits with 0 while the job trains on must not end its launchers' care for the job."""

import signal
import subprocess

import pytest
from launched import RANK, having, hosts, program, run, send  # noqa: F401

# Rank 0 leaves the first run after three iterations. While "hold" exists, the rest make no fourth.
LEAVES = RANK.replace(
    "while not stop[0]:\n",
    """while not stop[0]:
    if (run, comm.rank, comm.committed) == ("0", 0, 3):
        break
    while comm.committed == 3 and os.path.exists("hold"):
        time.sleep(0.05)
""",
)


def test_a_spare_replaces_a_dead_host_but_not_one_that_has_finished(hosts, tmp_path):  # noqa: F811
    (tmp_path / "hold").touch()
    job = hosts(6, "--restart", "--spares=2", program=LEAVES, replica_size=1, max_missing=2)
    assert job.exit_codes(0) == [0]
    with pytest.raises(subprocess.TimeoutExpired):
        job.launchers[4].wait(1)
    (tmp_path / "hold").unlink()
    job.until(1, "run 0 has 3 ranks")
    send(job.processes(3), signal.SIGKILL)
    job.first_to_say("[3] run 0 has 3 ranks", 4, 5)
    job.finish(1, 2, 4, 5)
    assert "takes rank 0" not in job.logs()


def test_the_whole_job_starts_again_if_it_is_lost_after_an_early_finish(hosts):  # noqa: F811
    job = hosts(4, "--restart-job", "--spares=1", program=LEAVES, replica_size=1, max_missing=1)
    assert job.exit_codes(0) == [0]
    job.until_again(1, "run 0 has 2 ranks")
    send(copies := job.ranks(1) + job.ranks(2), signal.SIGSTOP)
    send(copies, signal.SIGKILL)
    job.until(3, "[0] run 1 has 3 ranks")
    job.finish(1, 2, 3)
    assert "run 2" not in job.logs()


def test_a_host_on_which_one_rank_has_finished_still_counts_as_working(tmp_path):
    """Else the run would seem deserted, and be started again."""
    script = """
        with driftsum.init(replica_size=1, max_missing=1) as comm:
            train(comm, 3 if comm.rank == 0 else 60, lambda it: time.sleep(0.05))
    """
    code, output = run(tmp_path, "-n2 --restart-job --host-timeout=1s", script)
    assert (code, output.count("began at 0")) == (0, 1), output


def test_a_job_that_fails_after_its_end_is_not_trained_again_after_an_early_finish(hosts):  # noqa: F811
    script = """
        with driftsum.init(replica_size=1, max_missing=1) as comm:
            train(comm, 3 if comm.rank == 2 else 40, lambda it: time.sleep(0.05))
        sys.exit(0 if comm.rank == 2 else 3)
    """
    job = hosts(4, "--restart-job", "--spares=1", "--max-restarts=1", program=program(script))
    codes = job.exit_codes()
    assert all(codes[:2]) and job.log(0).count("began at 0") == 1, job.logs()
    assert "run 1" not in job.logs()


def test_a_rank_is_restarted_though_another_of_its_host_has_finished_early(tmp_path):
    script = """
        with driftsum.init(replica_size=1, max_missing=2) as comm:
            train(comm, 3)
            if comm.rank == 0:
                pathlib.Path("finished").write_text(str(os.getpid()))
                sys.exit()
            train(comm, 5)
            if (comm.rank, life) == (1, 0):
                wait_for_exit(pathlib.Path("finished").read_text())
                train(comm, comm.committed + 20, lambda it: time.sleep(0.05))
                die()
            train(comm, 200, lambda it: time.sleep(0.05))
    """
    _, output = run(tmp_path, "-n3 --restart --host-timeout=4s", script, DRIFTSUM_PATIENCE="1h")
    assert "rank 1 died of SIGKILL; starting it again" in output, output


def test_a_job_on_one_machine_starts_again_though_a_rank_had_finished_early(tmp_path):
    script = """
        is_first = os.environ["DRIFTSUM_RUN"] == "0"
        with driftsum.init(replica_size=1, max_missing=1) as comm:
            train(comm, 3)
            if is_first and comm.rank == 0:
                pathlib.Path("finished").write_text(str(os.getpid()))
                sys.exit()
            train(comm, 5)
            if is_first:
                wait_for_exit(pathlib.Path("finished").read_text())
                train(comm, comm.committed + 40, lambda it: time.sleep(0.05))
                die()
    """
    code, output = run(tmp_path, "-n2 --restart-job --host-timeout=4s", script)
    assert (code, output.count("began at 0")) == (0, 2), output


def test_a_job_that_fails_after_closing_is_not_trained_again_if_an_early_rank_never_closed(
    tmp_path,
):
    script = """
        if life:
            wait_for_exit(pathlib.Path("agent").read_text())
        comm = driftsum.init(replica_size=1, max_missing=1)
        train(comm, 3)
        if comm.rank == 0:
            pathlib.Path("finished").write_text(str(os.getpid()))
            sys.stdout.flush()
            os._exit(0)
        pathlib.Path("agent").write_text(str(agent := comm.agent_pid))
        train(comm, 5)
        wait_for_exit(pathlib.Path("finished").read_text())
        train(comm, 40, lambda it: time.sleep(0.05))
        os.kill(agent, signal.SIGKILL)
        comm.close()
        sys.exit(3)
    """
    code, output = run(tmp_path, "-n2 --restart-job --max-restarts=1 --host-timeout=4s", script)
    assert code and output.count("began at 0") == 1, output


def test_the_job_outlives_all_of_its_agents_after_an_early_finish(hosts):  # noqa: F811
    job = hosts(3, "--restart", program=LEAVES, replica_size=1, max_missing=1)
    assert job.exit_codes(0) == [0]
    job.until_again(1, "run 0 has 2 ranks")
    agents = set(having("cmdline", b"\0agent\0")) & {*job.processes(1), *job.processes(2)}
    assert len(agents) == 2
    send(agents, signal.SIGSTOP)
    send(agents, signal.SIGKILL)
    for _ in range(10):
        job.until_again(1, "run 0 has 2 ranks")
    job.finish(1, 2)


def test_a_spare_does_not_fail_because_most_hosts_have_finished_early(hosts):  # noqa: F811
    script = """
        with driftsum.init() as comm:
            train(comm, 3 if comm.rank < 3 else 300, lambda it: time.sleep(0.05))
    """
    settings = {"replica_size": 1, "max_missing": 3, "timeout": "10s", "patience": "2s"}
    options = ("--restart", "--spares=1", "--host-timeout=3s")
    job = hosts(5, *options, program=program(script), **settings)
    assert job.exit_codes() == [0] * 5, job.logs()
    assert "takes rank" not in job.logs()
