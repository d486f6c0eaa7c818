"""A rank closes during an exception, and its exit code comes late, or never reaches the library."""

import sys
import textwrap

import pytest
from launching import run_on_hosts, run_together
from test_launcher_verdicts import program, run

READS_BYTECODE = (3, 11) <= sys.version_info < (3, 14)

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
SLOW_FAILURES = {
    "finally": ("pass", "finally: comm.close(); time.sleep(2 * (comm.committed < 6))", {}),
    "raise": ("pass", "except MemoryError: comm.close(); time.sleep(2); raise", {}),
    # Nothing foretells these, so the exit must begin before the wait for it is over.
    "exit handler": (
        "atexit.register(time.sleep, 5)",
        "except MemoryError: comm.close(); sys.exit(3)",
        {"DRIFTSUM_TEST_EXIT_WITHIN": "4s"},
    ),
    "thread": (
        "threading.Thread(target=time.sleep, args=[5]).start()",
        "except MemoryError: comm.close(); raise OSError",
        {"DRIFTSUM_TEST_EXIT_WITHIN": "4s"},
    ),
    "_exit": (
        "pass",
        "except MemoryError: comm.close(); os._exit(3)",
        {"DRIFTSUM_TEST_EXIT_WITHIN": "1h"},
    ),
}


def skip_if_unforeseen(cleanup):
    if not READS_BYTECODE and "sleep" in cleanup:
        pytest.skip("on this Python, Driftsum can't see whether an exception will be caught")


def under_a_shell(script, **settings):
    """Runs two ranks, of which each is started again if it fails."""
    script = program(script).replace("DRIFTSUM_RESTARTS", "LIFE")
    # The pause only gives rank 0 the time to give up, should it take the exit for a close.
    twice = 'export DRIFTSUM_RANK=$0; LIFE=0 python -c "$1" || { sleep 1; LIFE=1 python -c "$1"; }'
    commands = (["sh", "-c", twice, rank, script] for rank in range(2))
    return run_together(*commands, world_size=2, **settings)


@pytest.mark.parametrize("how", SLOW_FAILURES)
def test_a_rank_that_closes_and_then_fails_is_waited_for(tmp_path, how):
    before, cleanup, variables = SLOW_FAILURES[how]
    skip_if_unforeseen(cleanup)
    script = FAILS_ONCE.format(before=before, cleanup=cleanup)
    code, output = run(tmp_path, "-n2 --restart --max-restarts=1", script, **variables)
    assert code == 0 and "TooManyMissing" not in output, output
    assert "[0] reached 6 in life 0" in output and "[1] reached 6 in life 1" in output, output


@pytest.mark.parametrize(
    ("cleanup", "settings"),
    [
        (SLOW_FAILURES["finally"][1], {}),
        ("except MemoryError: comm.close(); sys.exit(3)", {"test_exit_within": "1h"}),
    ],
    ids=["finally", "exit code"],
)
def test_it_is_waited_for_under_another_launcher_too(cleanup, settings):
    skip_if_unforeseen(cleanup)
    output = under_a_shell(FAILS_ONCE.format(before="pass", cleanup=cleanup), **settings)
    assert "TooManyMissing" not in output and output.count("reached") == 2, output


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

QUICK_EXITS = {
    "_exit": "comm.close(); os._exit(0)",
    "exec": "comm.close(); os.execlp('sh', 'sh', '-c', f'until [ -e {told} ]; do sleep 1; done')",
}


@pytest.mark.parametrize("how", QUICK_EXITS)
@pytest.mark.parametrize("launcher", ["one host", "two hosts", "a shell"])
def test_a_rank_that_closes_and_runs_no_exit_handler_has_left_for_good(tmp_path, launcher, how):
    script = RUNS_OUT.format(cleanup="pass", then=QUICK_EXITS[how])
    settings = {"told": tmp_path / "told", "timeout": "1h", "test_exit_within": "1h"}
    if launcher == "a shell":
        under_a_shell(script, **settings)
    else:
        layout = [2] if launcher == "one host" else [1, 1]
        run_on_hosts(layout, "python", "-c", program(script), **settings)
    assert settings["told"].exists()


@pytest.mark.parametrize(
    ("cleanup", "then"),
    [
        ("comm.close(); wait_for(told.exists)", "pass"),
        ("pass", "comm.close(); atexit.register(wait_for, told.exists)"),
    ],
    ids=["in finally", "at exit"],
)
def test_a_rank_that_closes_and_does_not_fail_may_wait_for_its_peers(tmp_path, cleanup, then):
    """As it does in `MPI_Finalize`."""
    script = RUNS_OUT.format(cleanup=cleanup, then=then)
    under_a_shell(script, told=tmp_path / "told", timeout="1h")
    assert (tmp_path / "told").exists()


def cleans_up(handler):
    return f"def work():\n    try: raise OSError\n    {handler}\n"


FINALLY = cleans_up("finally: ask()")
STACKS = [
    (True, FINALLY + "work()"),
    (True, FINALLY + "try: work()\nfinally: print()"),
    (True, FINALLY + "try: work()\nexcept OSError as error: print(error); raise"),
    (True, cleans_up("finally:\n        for _ in range(2): ask()") + "work()"),
    (True, cleans_up("except OSError as error: ask(); raise") + "work()"),
    (False, FINALLY + "try: work()\nexcept OSError: pass"),
    (False, FINALLY + "with contextlib.suppress(OSError): work()"),
    (False, FINALLY + "threading.Thread(target=work).start()"),
    (False, FINALLY + "atexit.register(work)"),
    (False, FINALLY + "class Owner:\n    def __del__(self): work()\nOwner()"),
    (False, FINALLY.replace("OSError", "StopIteration") + "list(iter(work, 0))"),
    (False, FINALLY.replace("raise OSError", "yield") + "next(work())"),
    (False, cleans_up("finally: ask(); sys.exit()") + "work()"),
    (False, cleans_up("except OSError: ask()") + "work(); raise OSError"),
    (False, cleans_up("except OSError: ask(); raise SystemExit") + "work()"),
    (False, cleans_up("except OSError:\n        if ask(): raise") + "work()"),
    (False, cleans_up("except OSError:\n        while True: ask(); 1 / 0") + "work()"),
]


@pytest.mark.parametrize(("is_bound", "script"), STACKS, ids=map(str, range(len(STACKS))))
def test_only_an_exception_that_nothing_can_catch_is_bound_to_fail(is_bound, script):
    prelude = textwrap.dedent("""
        import atexit, contextlib, sys, threading
        from driftsum._unwinding import is_bound_to_fail
        def ask(): print("bound:", is_bound_to_fail(sys.exc_info()[1]))
    """)
    output = run_together(["sh", "-c", 'python -c "$0"; true', prelude + script])
    assert f"bound: {is_bound and READS_BYTECODE}" in output, output


@pytest.mark.xfail(strict=True, reason="peers must hear of a close before the exit code is known")
def test_a_rank_that_decides_to_fail_long_after_it_has_closed_is_waited_for(tmp_path):
    script = """
        if (left := pathlib.Path("left")).exists():
            sys.exit()
        comm = driftsum.init(replica_size=1)
        try:
            train(comm, 3)
            if (comm.rank, life) == (1, 0):
                raise MemoryError
            train(comm, 6)
        except driftsum.TooManyMissing:
            left.touch()
        except MemoryError:
            comm.close()
            # As if it wrote a log. That takes at most a minute.
            end = time.monotonic() + 60
            wait_for(lambda: left.exists() or time.monotonic() > end)
            sys.exit(3)
    """
    run(tmp_path, "-n2 --restart --max-restarts=1", script)
    assert not (tmp_path / "left").exists()


@pytest.mark.parametrize(
    "trouble",
    ["constant = 0x" + "f" * 5000, "sys.setrecursionlimit(8)", "sys.version_info = (3, 99)"],
    ids=["a constant too long to print", "a full stack", "an unknown Python"],
)
def test_code_that_cannot_be_analysed_is_not_bound_to_fail(trouble):
    script = textwrap.dedent(f"""
        import sys
        from driftsum._unwinding import is_bound_to_fail
        {trouble}
        try: raise OSError
        finally: print("bound:", is_bound_to_fail(sys.exc_info()[1]))
    """)
    output = run_together(["sh", "-c", 'python -c "$0"; true', script])
    assert "bound: False" in output, output


def test_a_rank_that_closes_and_runs_to_its_end_may_wait_for_its_peers_at_exit(tmp_path):
    script = RUNS_OUT.format(
        cleanup="pass", then="atexit.register(wait_for, told.exists); comm.close()"
    )
    told = tmp_path / "told"
    code, output = run(tmp_path, "-n2", script, DRIFTSUM_TOLD=str(told), DRIFTSUM_TIMEOUT="1h")
    assert code == 0 and told.exists(), output


def test_peers_hear_at_once_of_a_close_during_an_error_that_c_code_absorbs(tmp_path):
    script = """
        class Source:
            @property
            def more(self):
                try:
                    raise AttributeError
                finally:
                    comm.close()

        comm = driftsum.init()
        if comm.rank == 0:
            try:
                comm.barrier()
                comm.barrier()
            finally:
                pathlib.Path("over").touch()
        comm.barrier()
        if not hasattr(Source(), "more"):
            wait_for(pathlib.Path("over").exists)
    """
    _, output = run(tmp_path, "-n2", script, DRIFTSUM_TIMEOUT="5s")
    assert "left the job for good" in output, output


SEEMS_TO_FAIL = """
    import atexit
    def leave():
        sys.exit(0)

    def work():
        try:
            raise EOFError
        except EOFError:
            comm.close()
            {then}
            raise

    comm = driftsum.init()
    if comm.rank == 0:
        try:
            comm.barrier()
            comm.barrier()
        finally:
            pathlib.Path("over").touch()
    comm.barrier()
    atexit.register(wait_for, pathlib.Path("over").exists)
    {call}
"""


def test_peers_hear_of_a_close_during_an_error_that_a_callback_absorbs(tmp_path):
    call = "import ctypes; ctypes.CFUNCTYPE(None)(work)(); wait_for(pathlib.Path('over').exists)"
    script = SEEMS_TO_FAIL.format(then="pass", call=call)
    _, output = run(tmp_path, "-n2", script, DRIFTSUM_TIMEOUT="1h")
    assert "left the job for good" in output, output


@pytest.mark.xfail(strict=True, reason="an exit handler can't learn the exit code")
def test_peers_hear_at_once_of_a_close_before_an_exit_with_0_that_waits_for_them(tmp_path):
    script = SEEMS_TO_FAIL.format(then="leave()", call="work()")
    _, output = run(tmp_path, "-n2", script, DRIFTSUM_TIMEOUT="5s", DRIFTSUM_TEST_EXIT_WITHIN="1h")
    assert "left the job for good" in output, output


@pytest.mark.skipif(not READS_BYTECODE, reason="on this Python, no error is seen to be uncaught")
def test_a_rank_whose_error_is_replaced_by_another_is_still_waited_for(tmp_path):
    """Python frees the property's error, and calls `__getattr__`."""
    script = """
        class Source:
            @property
            def more(self):
                try:
                    raise AttributeError
                finally:
                    comm.close()

            def __getattr__(self, name):
                raise MemoryError

        comm = driftsum.init(replica_size=1)
        try:
            train(comm, 3)
            if (comm.rank, life) == (1, 0):
                Source().more
            train(comm, 6)
            print("reached", comm.committed, "in life", life)
        finally:
            time.sleep(2 * (comm.committed < 6))
    """
    code, output = run(tmp_path, "-n2 --restart --max-restarts=1", script)
    assert code == 0 and "[0] reached 6 in life 0" in output, output
