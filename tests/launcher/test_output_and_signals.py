"""`driftsum run` beside what surrounds it: a reader of its output, a scheduler, and a container."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from harness import until
from launching import LIMIT_S, environment
from wiring import SANDBOX

# 40 MB, which is more than the launcher queues.
LINES = 400_000
TALKS = f"yes {'.' * 99} | head -n {LINES}"


@contextlib.contextmanager
def launcher(folder, *words, prefix=(), **variables):
    how = {"env": environment() | variables, "cwd": folder, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*prefix, "driftsum", "run", *words], **how) as process:
        try:
            yield process
        finally:
            process.kill()


def test_output_that_nobody_reads_stops_neither_ranks_nor_restarts(tmp_path):
    script = f'[ "$DRIFTSUM_RESTARTS" = 0 ] && {{ {TALKS}; exit 1; }}; touch restarted'
    with launcher(tmp_path, "--restart", "--", "sh", "-c", script) as process:
        until((tmp_path / "restarted").exists)
        output = process.communicate(timeout=LIMIT_S)[0]
    dropped = sum(map(int, re.findall(r"(\d+) lines were dropped", output)))
    assert dropped and output.count("[0] ...") + dropped == LINES and process.returncode == 0


def test_a_reader_that_keeps_reading_gets_every_line(tmp_path):
    with launcher(tmp_path, "-n2", "--", "sh", "-c", TALKS) as process:
        lines = process.communicate(timeout=LIMIT_S)[0].splitlines()
    assert len(lines) == 2 * LINES and {it[4:] for it in lines} == {"." * 99}


def test_a_job_that_a_signal_has_stopped_has_not_succeeded(tmp_path):
    script = "trap 'exit 0' TERM; echo up; while :; do sleep 0.05; done"
    with launcher(tmp_path, "--", "sh", "-c", script) as process:
        process.stdout.readline()
        process.terminate()
        assert process.wait(LIMIT_S) == 143


COUNTS = """
import os, select, signal, time
reader, writer = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(writer)
signal.signal(signal.SIGTERM, lambda *_: None)
print("up")
select.select([reader], [], [])
time.sleep(1.5)
print("signals", len(os.read(reader, 99)))
"""


@pytest.mark.parametrize("to_all", [True, False])
def test_ranks_get_one_sigterm_whether_or_not_slurm_signals_every_process(tmp_path, to_all):
    with launcher(tmp_path, "-n4", "--", "python", "-c", COUNTS, SLURM_JOB_ID="1") as process:
        for _ in range(4):
            process.stdout.readline()
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        for pid in [*children * to_all, process.pid]:
            os.kill(int(pid), signal.SIGTERM)
        assert process.communicate(timeout=LIMIT_S)[0].count("signals 1\n") == 4


def test_ranks_get_one_sigterm_though_slurm_comes_to_the_launcher_last(tmp_path):
    with launcher(tmp_path, "-n", "4", "--", "python", "-c", COUNTS, SLURM_JOB_ID="1") as process:
        for _ in range(4):
            process.stdout.readline()
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
        for pid in (swept := set(children.read_text().split())):
            os.kill(int(pid), signal.SIGTERM)
        while swept <= set(children.read_text().split()):
            pass  # Until the launcher has reaped the one that died.
        process.terminate()
        assert process.communicate(timeout=LIMIT_S)[0].count("signals 1\n") == 4


def test_orphans_are_reaped_by_a_launcher_that_is_process_1(tmp_path):
    if subprocess.run([*SANDBOX, "true"], capture_output=True).returncode:
        pytest.skip("cannot make namespaces")
    script = "(sleep 0.1 & echo $! >orphan); while [ -e /proc/$(cat orphan) ]; do sleep 0.05; done"
    with launcher(tmp_path, "--", "sh", "-c", script, prefix=SANDBOX) as process:
        assert process.wait(LIMIT_S) == 0
