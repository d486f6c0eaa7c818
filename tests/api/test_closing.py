"""Where something restarts ranks, only an exit code says that a rank has finished."""

import pytest
from launched import program, run
from launching import run_on_hosts, run_together

FAILS_ONCE = """
    import atexit, threading
    comm = driftsum.init(replica_size=1)
    try:
        train(comm, 3)
        if (comm.rank, life) == (1, 0):
            {before}
            raise MemoryError
        train(comm, 6)
        print("reached", comm.committed, "in life", life)
    {cleanup}
"""

# The sleeps only give rank 0 the time to give up, should it take the failure for a close.
FAILURES = {
    "finally": ("pass", "finally: comm.close(); time.sleep(2 * (comm.committed < 6))"),
    "raise": ("pass", "except MemoryError: comm.close(); time.sleep(2); raise"),
    "exit code": ("pass", "except MemoryError: comm.close(); time.sleep(2); sys.exit(3)"),
    "no handler": ("comm.close(); time.sleep(2)", "finally: pass"),
    "exit handler": ("atexit.register(time.sleep, 2)", "except MemoryError: comm.close(); exit(3)"),
    "thread": (
        "threading.Thread(target=time.sleep, args=[2]).start()",
        "except MemoryError: comm.close(); raise OSError",
    ),
    "_exit": ("pass", "except MemoryError: comm.close(); os._exit(3)"),
    "killed": ("pass", "except MemoryError: comm.close(); die()"),
}


def under_a_shell(script, **settings):
    """Runs two ranks, of which each is started again if it fails."""
    script = program(script).replace("DRIFTSUM_RESTARTS", "LIFE")
    # The pause only gives rank 0 the time to give up, should it take the exit for a close.
    twice = 'export DRIFTSUM_RANK=$0; LIFE=0 python -c "$1" || { sleep 1; LIFE=1 python -c "$1"; }'
    commands = (["sh", "-c", twice, rank, script] for rank in range(2))
    return run_together(*commands, world_size=2, **settings)


@pytest.mark.parametrize("how", FAILURES)
def test_a_rank_that_closes_and_then_fails_is_waited_for(tmp_path, how):
    before, cleanup = FAILURES[how]
    script = FAILS_ONCE.format(before=before, cleanup=cleanup)
    code, output = run(tmp_path, "-n2 --restart --max-restarts=1", script)
    assert code == 0 and "TooManyMissing" not in output, output
    assert "[0] reached 6 in life 0" in output and "[1] reached 6 in life 1" in output, output


@pytest.mark.parametrize("how", ["finally", "exit code", "_exit", "killed"])
def test_it_is_waited_for_under_another_launcher_with_replacements_on(how):
    before, cleanup = FAILURES[how]
    output = under_a_shell(FAILS_ONCE.format(before=before, cleanup=cleanup), replacements="on")
    assert "TooManyMissing" not in output and output.count("reached") == 2, output


@pytest.mark.parametrize("finalizer", ["pass", "self.comm.close()"])
def test_exit_1_without_a_close_is_a_crash_under_any_launcher(finalizer):
    """Between `atexit` and the exit, the interpreter drops the communicator and runs finalizers."""
    script = f"""
        class Trainer:
            def __del__(self):
                {finalizer}

        trainer = Trainer()
        comm = trainer.comm = driftsum.init()
        train(comm, 3)
        if (comm.rank, life) == (1, 0):
            sys.exit(1)
        train(comm, 6)
    """
    assert "TooManyMissing" not in under_a_shell(script, replica_size=1)


# Rank 0 can only end by hearing that rank 1 has left for good.
RUNS_OUT = """
    import atexit
    told = pathlib.Path(os.environ["DRIFTSUM_TOLD"])
    comm = driftsum.init(replica_size=1)
    train(comm, 1)
    if comm.rank == 0:
        try:
            train(comm, 2)
        except driftsum.TooManyMissing as error:
            told.touch()
            assert "for good" in str(error)
        sys.exit()
    try:
        try:
            raise EOFError
        finally:
            {cleanup}
    except EOFError:
        {then}
"""

SUCCESSES = {
    "exit": "comm.close(); sys.exit()",
    "_exit": "comm.close(); os._exit(0)",
    "exec": "comm.close(); os.execlp('sh', 'sh', '-c', f'until [ -e {told} ]; do sleep 1; done')",
    "init": "comm.close(); driftsum.init(rank=0, world_size=1, job='next'); wait_for(told.exists)",
}


@pytest.mark.parametrize("how", SUCCESSES)
@pytest.mark.parametrize("layout", [[2], [1, 1]], ids=["one host", "two hosts"])
def test_a_rank_that_closes_and_succeeds_has_left_for_good(tmp_path, layout, how):
    script = program(RUNS_OUT.format(cleanup="pass", then=SUCCESSES[how]))
    settings = {"told": tmp_path / "told", "timeout": "1h"}
    run_on_hosts(layout, "python", "-c", script, options=["--restart"], **settings)
    assert settings["told"].exists()


@pytest.mark.parametrize("how", ["exit", "exec", "init"])
def test_it_has_left_for_good_under_another_launcher_with_replacements_on(tmp_path, how):
    script = RUNS_OUT.format(cleanup="pass", then=SUCCESSES[how])
    under_a_shell(script, told=tmp_path / "told", timeout="1h", replacements="on")
    assert (tmp_path / "told").exists()


@pytest.mark.parametrize(
    ("cleanup", "then"),
    [
        ("comm.close(); wait_for(told.exists)", "pass"),
        ("pass", "comm.close(); atexit.register(wait_for, told.exists)"),
        ("pass", SUCCESSES["_exit"]),
    ],
    ids=["in finally", "at exit", "_exit"],
)
@pytest.mark.parametrize("launcher", ["driftsum run", "a shell"])
def test_where_nothing_restarts_ranks_a_close_counts_at_once(tmp_path, launcher, cleanup, then):
    """So the rank may then wait for its peers, as it does in `MPI_Finalize`."""
    script = RUNS_OUT.format(cleanup=cleanup, then=then)
    settings = {"told": tmp_path / "told", "timeout": "1h"}
    if launcher == "a shell":
        under_a_shell(script, **settings)
    else:
        run_on_hosts([2], "python", "-c", program(script), **settings)
    assert settings["told"].exists()


@pytest.mark.parametrize("options", ["-n2", "-n2 --restart"])
def test_ranks_that_close_in_a_handler_can_start_a_new_job(tmp_path, options):
    script = """
        comm = driftsum.init(replica_size=1)
        try:
            train(comm, 2)
            raise FloatingPointError
        except FloatingPointError:
            comm.close()
            comm = driftsum.init(replica_size=1)
        assert (comm.committed, comm.joined_late, life) == (0, False, 0)
        train(comm, 2)
    """
    code, output = run(tmp_path, options, script)
    assert code == 0 and output.count("began at 0") == 2, output


@pytest.mark.parametrize("cleanup", ["comm.close()", "pass"])
def test_a_job_whose_ranks_all_fail_midway_is_started_again(tmp_path, cleanup):
    script = f"""
        comm = driftsum.init(replica_size=1)
        try:
            train(comm, 2)
            if os.environ.get("DRIFTSUM_RUN", "0") == "0":
                sys.exit(3)
        finally:
            {cleanup}
    """
    code, output = run(tmp_path, "-n2 --restart-job", script)
    assert code == 0 and output.count("began at 0") == 2, output


def test_the_next_job_waits_for_the_port_of_one_that_a_slow_rank_has_closed(tmp_path):
    script = """
        for job in "first", "second":
            with driftsum.init(replica_size=1, job=job) as comm:
                train(comm, 2)
            # An agent itself waits only 5 s for its port.
            time.sleep(8 * ((comm.rank, job) == (0, "first")))
    """
    code, output = run(tmp_path, "-n2 --restart", script)
    assert code == 0 and "failed" not in output and output.count("began at 0") == 2, output


def test_a_forked_worker_that_closes_has_left_for_good(tmp_path):
    """`multiprocessing` ends it by `os._exit`, and its parent outlives the job."""
    script = """
        import multiprocessing
        told = pathlib.Path(os.environ["DRIFTSUM_TOLD"])

        def work():
            with driftsum.init() as comm:
                comm.barrier()
                if comm.rank == 0:
                    try:
                        comm.barrier()
                    except driftsum.TooManyMissing:
                        told.touch()

        (worker := multiprocessing.get_context("fork").Process(target=work)).start()
        worker.join()
        wait_for(told.exists)
    """
    under_a_shell(script, told=tmp_path / "told", timeout="1h", replacements="on")


def test_a_rank_prints_its_stacks_at_the_signal_that_its_launcher_names():
    script = """
        def hang():
            os.kill(os.getpid(), signal.SIGUSR2)

        hang()
    """
    assert "in hang" in run_together(["python", "-c", program(script)], restarts=0, stack_signal=12)
