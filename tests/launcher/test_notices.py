"""SIGTERM and `driftsum drain` end a host's ranks at a commit, and lose nothing."""

import os
import signal
import time

import counting_job
import pytest
from counting_job import check_nothing_lost, committed, events, repeated
from harness import until
from launched import Hosts, hosts, send  # noqa: F401


def train_on(job: Hosts, members: int) -> None:
    """Waits for a few more iterations, the last of which has so many ranks in it."""
    goal = committed(job.folder) + 3

    def has_come() -> bool:
        assert None in [it.poll() for it in job.launchers.values()], job.logs()
        commits = events(job.folder, "commit")
        return any(it["number"] >= goal and len(it["members"]) == members for it in commits)

    until(has_come)


def start(hosts, count, spares=0, rank=(), **settings) -> Hosts:  # noqa: F811
    program = counting_job.program(*rank)
    job = hosts(count, "--restart", f"--spares={spares}", program=program, **settings)
    train_on(job, count - spares)
    until(lambda: job.count_spares() == spares)
    return job


def finish_with_no_loss(job: Hosts, *staying: int) -> None:
    job.finish(*staying)
    check_nothing_lost(job.folder)
    assert not repeated(job.folder, "attempt"), job.logs()


@pytest.mark.parametrize("is_swept", [False, True], ids=["to the launcher", "to every process"])
@pytest.mark.parametrize("size", [1, 3], ids=["with other copies", "with the only copy"])
def test_sigterm_hands_a_place_to_a_spare(hosts, tmp_path, size, is_swept):  # noqa: F811
    job = start(hosts, 4, spares=1, replica_size=size, checkpoints=tmp_path / "store")
    send(job.processes(1)[::-1] if is_swept else [job.launchers[1].pid], signal.SIGTERM)
    assert job.exit_codes(1) == [143]
    train_on(job, 3)
    assert sorted(it["rank"] for it in events(tmp_path, "start")) == [0, 1, 1, 2]
    finish_with_no_loss(job, 0, 2, 3)


@pytest.mark.parametrize(
    ("gap", "max_missing", "is_swept", "rank"),
    [(0, 0, False, ()), (0.25, 0, True, ()), (0.25, 2, False, ()), (0, 2, False, ("handles",))],
)
def test_a_job_that_is_pre_empted_goes_on_where_it_was(
    hosts,  # noqa: F811
    tmp_path,
    gap,
    max_missing,
    is_swept,
    rank,
):
    job = start(hosts, 4, rank=rank, max_missing=max_missing, checkpoints=tmp_path / "store")
    for host in (2, 0, 3, 1):
        send(job.processes(host) if is_swept else [job.launchers[host].pid], signal.SIGTERM)
        time.sleep(gap)
    assert job.exit_codes() == [143] * 4, job.logs()
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(4):
        job.boot(host)
    train_on(job, 4)
    finish_with_no_loss(job)


def test_a_program_that_handles_sigterm_saves_as_it_closes(hosts, tmp_path):  # noqa: F811
    job = start(hosts, 3, spares=1, rank=["handles"], checkpoints=tmp_path / "store")
    job.launchers[1].terminate()
    assert job.exit_codes(1) == [143] and "rank 1: finished" in job.log(1)
    train_on(job, 2)
    finish_with_no_loss(job, 0, 2)


def test_the_last_host_saves_though_its_attempt_cannot_end(hosts, tmp_path):  # noqa: F811
    job = start(hosts, 2, replica_size=1, patience=2, timeout="1h", checkpoints=tmp_path / "store")
    (tmp_path / "freeze 1").touch()
    until(lambda: events(tmp_path, "freeze"))
    send(job.processes(1), signal.SIGSTOP)
    job.launchers[0].terminate()
    assert job.exit_codes(0) == [143]
    job.destroy()
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(2):
        job.boot(host)
    train_on(job, 2)
    job.finish()
    check_nothing_lost(tmp_path)


def test_sigterm_to_one_rank_alone_ends_it_and_it_is_restarted(hosts, tmp_path):  # noqa: F811
    job = start(hosts, 2, replica_size=1)
    (pid,) = [it["pid"] for it in events(tmp_path, "start") if it["rank"] == 1]
    os.kill(pid, signal.SIGTERM)
    job.until(1, "rank 1 died of SIGTERM; starting it again")
    train_on(job, 2)
    job.finish()
    check_nothing_lost(tmp_path)


def test_drain_hands_the_only_copy_of_a_shard_to_a_spare(hosts, tmp_path):  # noqa: F811
    job = start(hosts, 4, spares=2, checkpoints=tmp_path / "store")
    assert job.command("drain", job.line(3))[0] == 0
    code, text = job.command("drain", job.line(0))
    assert code == 0 and "has left the job" in text, text
    assert job.exit_codes(0, 3) == [0, 0]
    train_on(job, 2)
    assert sorted(it["rank"] for it in events(tmp_path, "start")) == [0, 0, 1]
    finish_with_no_loss(job, 1, 2)


def test_drain_shrinks_a_job_as_far_as_max_missing_allows_and_it_grows_again(hosts):  # noqa: F811
    job = start(hosts, 4, replica_size=1, max_missing=2)
    for host in (3, 2):
        assert job.command("drain", job.line(host))[0] == 0
        train_on(job, host)
    code, text = job.command("drain", job.line(1))
    assert code == 1 and "the job would stall" in text, text
    train_on(job, 2)
    for host in (3, 2):
        assert job.exit_codes(host) == [0]
        job.boot(host)
    train_on(job, 4)
    finish_with_no_loss(job)


@pytest.mark.parametrize("has_folder", [False, True])
def test_drain_refuses_to_lose_a_shard(hosts, tmp_path, has_folder):  # noqa: F811
    job = start(hosts, 3, spares=1, **({"checkpoints": tmp_path / "store"} if has_folder else {}))
    if has_folder:
        (tmp_path / "store").rename(tmp_path / "unmounted")
        (tmp_path / "store").touch()
    code, text = job.command("drain", job.line(1))
    assert code == 1 and ("could not save" if has_folder else "DRIFTSUM_CHECKPOINTS") in text, text
    train_on(job, 2)
    finish_with_no_loss(job)


def test_drain_refuses_a_plain_job_a_stranger_and_a_dead_host(hosts):  # noqa: F811
    plain = "import time, driftsum\nwith driftsum.init():\n print('up'); time.sleep(600)"
    job = hosts(3, "--restart", program=plain, replica_size="")
    job.until(0, "up")
    send(job.processes(2), signal.SIGKILL)
    for host, words in [(job.line(1), "is plain"), ("127.0.0.99", "no host"), ("2", "evict")]:
        code, text = job.command("drain", host)
        assert code == 1 and words in text, text
    assert job.launchers[1].poll() is None
