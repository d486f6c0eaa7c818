"""Cleanup code closes the communicator, whether or not the process is about to fail."""

import pytest
from launching import run_together
from test_launcher_verdicts import program, run

CLEANUPS = {
    "finally": "finally: comm.close()",
    "exit code": "except MemoryError: comm.close(); sys.exit(3)",
    "a stall": "except MemoryError: comm.close(); time.sleep(2); sys.exit(3)",
}


@pytest.mark.parametrize("cleanup", CLEANUPS)
def test_a_rank_that_closes_on_its_way_out_of_an_error_is_waited_for(tmp_path, cleanup):
    script = f"""
        comm = driftsum.init(replica_size=1)
        try:
            train(comm, 3)
            if (comm.rank, life) == (1, 0):
                raise MemoryError
            train(comm, 6)
            print("reached", comm.committed, "in life", life)
        {CLEANUPS[cleanup]}
    """
    options = "-n2 --restart --max-restarts=1"
    code, output = run(tmp_path, options, script, DRIFTSUM_TEST_EXIT_WITHIN="1h")
    assert code == 0 and "TooManyMissing" not in output, output
    assert "[0] reached 6 in life 0" in output and "[1] reached 6 in life 1" in output, output


@pytest.mark.parametrize("then", ["sys.exit()", "wait_for(pathlib.Path('told').exists)"])
def test_a_rank_that_closes_in_a_handler_and_does_not_fail_has_left_for_good(tmp_path, then):
    script = f"""
        comm = driftsum.init()
        comm.barrier()
        if comm.rank == 1:
            try:
                next(iter([]))
            except StopIteration:
                comm.close()
                {then}
        else:
            try:
                comm.barrier()
            except driftsum.TooManyMissing:
                pathlib.Path("told").touch()
    """
    code, output = run(tmp_path, "-n2 --restart", script, DRIFTSUM_TIMEOUT="1h")
    assert code == 0 and (tmp_path / "told").exists(), output


def test_ranks_that_close_in_a_handler_can_start_a_new_job(tmp_path):
    script = """
        comm = driftsum.init(replica_size=1)
        try:
            train(comm, 2)
            raise FloatingPointError
        except FloatingPointError:
            comm.close()
            comm = driftsum.init(replica_size=1)
        assert (comm.committed, comm.joined_late) == (0, False)
        train(comm, 2)
    """
    code, output = run(tmp_path, "-n2", script, DRIFTSUM_TEST_EXIT_WITHIN="1h")
    assert code == 0 and output.count("began at 0") == 2, output


@pytest.mark.parametrize("finalizer", ["pass", "self.comm.close()"])
def test_exit_1_is_a_crash_under_another_launcher_too(finalizer):
    """Between `atexit` and the exit, the interpreter drops the communicator and runs finalizers."""
    script = program(f"""
        class Trainer:
            def __del__(self):
                {finalizer}

        trainer = Trainer()
        comm = trainer.comm = driftsum.init()
        train(comm, 3)
        if (comm.rank, life) == (1, 0):
            sys.exit(1)
        train(comm, 6)
    """).replace("DRIFTSUM_RESTARTS", "LIFE")
    # The pause only gives rank 0 the time to give up, should it take the exit for a close.
    twice = 'export DRIFTSUM_RANK=$0; LIFE=0 python -c "$1" || { sleep 1; LIFE=1 python -c "$1"; }'
    commands = (["sh", "-c", twice, rank, script] for rank in range(2))
    assert "TooManyMissing" not in run_together(*commands, world_size=2, replica_size=1)


def test_a_rank_that_closes_in_a_handler_and_skips_its_exit_handlers_has_left_for_good(tmp_path):
    script = """
        comm = driftsum.init()
        comm.barrier()
        if comm.rank == 1:
            try:
                next(iter([]))
            except StopIteration:
                comm.close()
                os._exit(0)
        comm.barrier()
    """
    # With the usual half second, a rank that is held up before its exit would say goodbye itself.
    _, output = run(tmp_path, "-n2", script, DRIFTSUM_TIMEOUT="1h", DRIFTSUM_TEST_EXIT_WITHIN="1h")
    assert "left the job for good" in output
