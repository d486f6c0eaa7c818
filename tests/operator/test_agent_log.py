"""A log that can't be written costs its lines, and nothing else."""

import contextlib
import os
import pty
import resource
import signal
import time

import pytest
from harness import MEMORY, step, until


def lose_a_rank(job):
    """The agent logs that the members have changed, and the others must go on."""
    job.init()
    job.run(step)
    job[2].kill()
    for _ in range(3):
        assert [report.members for report in job.run(step, [0, 1])] == [[0, 1]] * 2


@pytest.fixture
def job(launch):
    return launch([[0, 1, 2]], init=False, max_missing=1)


def log_to(job, path):
    job.run(lambda _: os.environ.update(DRIFTSUM_LOG_FILE=str(path)))


def test_a_full_disk(job):
    log_to(job, "/dev/full")
    job.run(lambda _: os.dup2(os.open("/dev/full", os.O_WRONLY), 2))
    lose_a_rank(job)


def test_a_file_that_has_reached_its_limit(job, tmp_path):
    def set_limit(_):
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)  # As in any program but Python.

    (log := tmp_path / "log").touch()
    os.truncate(log, 1 << 30)
    log_to(job, log)
    job.run(set_limit)
    lose_a_rank(job)


def test_a_file_whose_writes_hang_gets_its_lines_later(job, tmp_path):
    os.mkfifo(log := tmp_path / "log")
    with open(os.open(log, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        log_to(job, log)
        lose_a_rank(job)
        until(lambda: b"members changed" in (pipe.read(1 << 20) or b""))


def test_a_terminal_that_nobody_reads(job):
    def use_terminal(_):
        MEMORY.far_end, terminal = pty.openpty()
        os.dup2(terminal, 2)
        # Fill it but for a little room, which runs out in the middle of some line.
        os.set_blocking(terminal, False)
        for _ in range(3):
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(terminal, b"earlier output" * 8)
            time.sleep(0.1)  # The kernel moves some to another buffer.
        os.set_blocking(terminal, True)
        os.read(MEMORY.far_end, 4096)

    def rejoin_often(comm):
        while comm.barrier().step < 220:
            if comm.rank == 2 and comm.step < 200 and comm.step % 2:
                comm.rejoin()

    job.run(use_terminal)
    job.init()
    job.run(rejoin_often)


@pytest.mark.parametrize("closed", [[2], [0, 1, 2]])
def test_closed_standard_streams(job, closed):
    job.run(lambda _: [os.close(number) for number in closed])
    lose_a_rank(job)


def test_a_file_that_took_the_place_of_standard_error_is_left_alone(job, tmp_path):
    def open_file(_):
        os.close(2)
        assert os.open(tmp_path / "data", os.O_WRONLY | os.O_CREAT) == 2

    job.run(open_file)
    lose_a_rank(job)
    job.run(lambda comm: comm.close(), [0, 1])
    until(lambda: not job.agents())
    assert (tmp_path / "data").read_bytes() == b""


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("DRIFTSUM_LOG_FILE", "/no/such/folder/log"),
        ("DRIFTSUM_LOG", "driftsum_agent=loud"),
        ("DRIFTSUM_LOG", "warning"),  # It would pass for a module's name, and silence all others.
    ],
)
def test_a_setting_that_cannot_be_used_is_reported_and_warnings_go_on(job, tmp_path, name, value):
    (log := tmp_path / "stderr").touch()
    job.run(lambda _: os.dup2(os.open(log, os.O_WRONLY | os.O_APPEND), 2))
    job.run(lambda _: os.environ.update({name: value}))
    lose_a_rank(job)
    until(lambda: "members changed" in log.read_text())
    assert f"{name} is ignored" in log.read_text()
