"""With `checkpoints`, a job saves itself and resumes. No fault of the folder gives it a wrong
state, costs an earlier checkpoint, or lets it start from nothing unnoticed."""

import os
import resource
import shutil
import signal
import sys
import time

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, until

import driftsum

PAIRS = [[0, 1], [2, 3]]
PRIME = 2**31 - 1


def expected(shard, count):
    value = shard
    for number in range(count):
        value = (31 * value + number + 1) % PRIME
    return value


def train(comm, count=0, is_over=lambda: True):
    """Goes on for `count` iterations, and until any rank finds `is_over`. Gives their numbers.

    Each body checks that it begins from the state which an undisturbed job has there.
    """
    if not hasattr(MEMORY, "state"):
        MEMORY.state = np.full(50_000, comm.shard, np.int64)
        comm.share_state(lambda: {"values": MEMORY.state}, lambda it: load(it["values"]))
    numbers, news = [], np.zeros(2, np.int64)
    while True:
        with comm.iteration(lambda: load((31 * MEMORY.state + news[0]) % PRIME)) as it:
            assert (expected(comm.shard, it.number) == MEMORY.state).all()
            news[:] = it.number + 1, len(numbers) + 1 >= count and is_over()
            comm.all_reduce(news, op="max")
            time.sleep(0.005)
        if it.committed:
            numbers.append(it.number)
            if news[1]:
                return numbers


def load(values):
    MEMORY.state[:] = values


def whole(folder):
    """The subfolders of the whole checkpoints, oldest first."""
    return sorted(it.parent for it in folder.glob("*/whole"))


def count_of(checkpoint):
    return int(checkpoint.name.split("-")[1])


@pytest.fixture
def start(launch, tmp_path):
    defaults = {"replica_size": 2, "checkpoints": tmp_path, "checkpoint_every": "50ms"}
    return lambda layout=PAIRS, **settings: launch(layout, **defaults | settings)


@pytest.fixture
def saved(start, tmp_path):
    """The two checkpoints of a job that has ended."""
    job = start()
    job.run(lambda comm: train(comm, 30, lambda: len(whole(tmp_path)) > 1))
    job.run(lambda comm: comm.close())
    job.destroy()
    older, newer = whole(tmp_path)
    return older, newer


@pytest.mark.parametrize("layout", [PAIRS, [[0], [1]], [[0, 1, 2], [3, 4, 5]]], ids=str)
def test_a_killed_job_resumes_with_any_number_of_replicas(start, tmp_path, layout, capfd):
    job = start()
    assert not any(job.run(lambda comm: comm.joined_late))
    job.start(lambda comm: train(comm, 10**9))
    until(lambda: len(whole(tmp_path)) > 1)
    job.destroy()
    newest = max(it for it in tmp_path.iterdir() if len(list(it.glob("shard-?-of-2"))) == 2)

    def resume(comm):
        comm.barrier()
        return comm.joined_late, train(comm, 3)[0]

    assert set(start(layout).run(resume)) == {(True, count_of(newest))}
    log = capfd.readouterr().err
    assert "starts afresh" in log and f"resumes after {count_of(newest)} iterations" in log


@pytest.mark.parametrize("more", [-1, 0, 1])
def test_a_resumed_loop_makes_no_iteration_too_many(start, saved, more, capfd):
    def script(comm):
        MEMORY.state, numbers = np.zeros(50_000, np.int64), []
        comm.share_state(lambda: {"values": MEMORY.state}, lambda it: load(it["values"]))
        while comm.committed < count + more:
            numbers += train(comm)
        assert (expected(comm.shard, comm.committed) == MEMORY.state).all()
        comm.barrier()
        comm.close()
        return numbers

    count = count_of(saved[1])
    assert start().run(script) == [list(range(count, count + more))] * 4
    assert capfd.readouterr().err.count(f"resumes after {count} iterations") == 1


@pytest.mark.parametrize("layout", [PAIRS, [[0, 1]]], ids=str)
def test_a_damaged_file_mixes_no_states_before_the_loop(start, saved, layout):
    def script(comm):
        MEMORY.state = np.zeros(50_000, np.int64)
        comm.share_state(lambda: {"values": MEMORY.state}, lambda it: load(it["values"]))
        comm.barrier()
        assert comm.committed == older and (expected(comm.shard, older) == MEMORY.state).all()
        updates = []
        while comm.committed < newer:
            with comm.iteration(lambda: updates.append(1)):
                comm.barrier()
        return len(updates)

    older, newer = map(count_of, saved)
    os.truncate(saved[1] / "shard-1-of-2", 500)
    assert set(start(layout).run(script)) == {newer - older}


def train_to(comm, count):
    """Gives the iterations that it has run, and the count that it ends with."""
    MEMORY.state, numbers = np.zeros(50_000, np.int64), []
    comm.share_state(lambda: {"values": MEMORY.state}, lambda it: load(it["values"]))
    while comm.committed < count:
        numbers += train(comm)
    assert (expected(comm.shard, comm.committed) == MEMORY.state).all()
    return numbers, comm.committed


@pytest.mark.parametrize("more", [0, 1])
def test_a_resumed_rank_whose_load_cannot_run_yet_is_refused_until_it_can(start, saved, more):
    def script(comm):
        with pytest.raises(driftsum.ConfigError, match="Define all that it uses"):
            comm.share_state(lambda: {"values": MEMORY.state}, lambda it: load(it["values"]))
        MEMORY.state = np.zeros(50_000, np.int64)
        with pytest.raises(driftsum.ConfigError, match="Call share_state"):
            train(comm)
        return train_to(comm, count + more)

    count = count_of(saved[1])
    assert start().run(script) == [([count] * more, count + more)] * 4


@pytest.mark.parametrize("more", [0, 1])
@pytest.mark.parametrize("lost", [[1], [1, 2], [0, 1, 2, 3]], ids=str)
def test_ranks_that_are_lost_as_a_job_resumes_add_no_iteration(start, saved, lost, more):
    count = count_of(saved[1])
    job, others = start(patience=HANG_SECONDS, replacements=True), sorted({0, 1, 2, 3} - {*lost})
    job.start(lambda comm: train_to(comm, count + more), others)
    for rank in lost:
        job[rank].kill()
        job.restart(rank)
    job.start(lambda comm: train_to(comm, count + more), lost)
    assert job.results() == [([count] * more, count + more)] * 4


def test_a_replacement_whose_file_is_damaged_adds_no_iteration(start, saved):
    job = start([[0, 1]], patience=HANG_SECONDS, replacements=True)
    os.truncate(saved[1] / "shard-1-of-2", 500)
    job[1].kill()
    job.restart(1)
    count = count_of(saved[0])
    for rank in 1, 0:
        assert job[rank].run(lambda comm: train_to(comm, count)) == ([], count)


def test_no_call_runs_on_the_initial_state_if_all_checkpoints_are_damaged(start, saved):
    def script(comm):
        MEMORY.state = np.zeros(50_000, np.int64)
        comm.share_state(lambda: {"values": MEMORY.state}, lambda it: load(it["values"]))
        with pytest.raises((driftsum.Aborted, driftsum.Incomplete, driftsum.StateLost)):
            comm.all_reduce(MEMORY.state)
        train(comm)

    for checkpoint in saved:
        os.truncate(checkpoint / "shard-0-of-2", 500)
    (job := start()).start(script)
    for rank in job:
        rank.error(driftsum.StateLost)


@pytest.mark.parametrize("damage", ["a bit", "its end", "all of it", "another state's"])
def test_a_job_goes_on_from_the_older_checkpoint_if_a_file_is_bad(start, saved, damage, capfd):
    older, newer = saved
    data = (file := newer / "shard-1-of-2").read_bytes()
    match damage:
        case "a bit":
            file.write_bytes(data[:9000] + bytes([data[9000] ^ 4]) + data[9001:])
        case "its end":
            file.write_bytes(data[:-1])
        case "all of it":
            file.unlink()
        case _:
            shutil.copy(older / file.name, file)
    job = start(checkpoint_every="1h")
    assert job.run(lambda comm: train(comm, 3)[0]) == [count_of(older)] * 4
    log = capfd.readouterr().err
    assert f"{newer} has lost a file" in log
    assert (f"{file} is damaged" in log) == (damage != "all of it")


def test_a_job_whose_checkpoints_are_all_damaged_never_starts_from_nothing(start, saved):
    for checkpoint in saved:
        os.truncate(checkpoint / "shard-0-of-2", 500)
    (job := start()).start(train)
    for rank in job:
        rank.error(driftsum.StateLost)
    job.destroy()
    for rank in (job := start(init=False)):
        rank.start_init()
    for rank in job:
        rank.error(driftsum.ConfigError, "every checkpoint in DRIFTSUM_CHECKPOINTS has a damaged")
    assert all((it / "shard-1-of-2").exists() for it in saved)


def test_checkpoints_after_going_back_replace_later_ones_from_before(start, saved, tmp_path):
    """The newer one is out of sight while the second job starts, and is never mixed in."""
    older, newer = saved
    newer.rename(hidden := tmp_path / "hidden")
    job = start(checkpoint_every="1ms")
    job.run(lambda comm: (train(comm, 3), comm.close()))
    job.destroy()
    hidden.rename(newer)
    (own,) = set(whole(tmp_path)) - {older, newer}
    assert start().run(train) == [[count_of(own)]] * 4


def test_a_job_that_loses_every_copy_of_a_shard_goes_back_and_says_so(start, saved, capfd):
    job = start([[0], [1], [2], [3]], checkpoint_every="1h", patience=HANG_SECONDS)
    job.run(lambda comm: train(comm, 5))
    capfd.readouterr()
    job[1].kill()
    job[3].kill()
    job.start(train, [0, 2])
    job.restart(1, 3)
    job.start(train, [1, 3])
    assert job.results() == [[count_of(saved[1])]] * 4
    assert f"resumes after {count_of(saved[1])} iterations" in capfd.readouterr().err


def test_a_stalled_job_saves_what_it_has(start, tmp_path):
    job = start(checkpoint_every="1h", patience=1)
    job.run(lambda comm: train(comm, 7))
    job[3].kill()
    until(lambda: job[0].run(lambda comm: is_broken(comm)))
    job.start(train, [0, 1])
    until(lambda: 7 in map(count_of, whole(tmp_path)))
    job.destroy()
    assert start().run(train) == [[7]] * 4


def is_broken(comm):
    with pytest.raises(driftsum.Incomplete):
        comm.barrier()
    return True


def test_a_disk_that_takes_no_more_costs_no_checkpoint_and_no_iteration(
    start, saved, tmp_path, capfd
):
    def limit_files(size):
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def has_failed_thrice():
        log.append(capfd.readouterr().err)
        return "".join(log).count("failed to save the checkpoint") >= 3

    job, log = start([[0, 1]]), []
    job.run(train)
    job[1].run(lambda _: limit_files(100_000))
    job.start(lambda comm: train(comm, 1, (tmp_path / "enough").exists))
    until(has_failed_thrice)
    (tmp_path / "enough").touch()
    job.results()
    assert whole(tmp_path) == list(saved) and len(list(tmp_path.glob("iteration-*"))) <= 5
    assert f"newest whole checkpoint has {count_of(saved[1])} iterations" in "".join(log)
    job[1].run(lambda _: limit_files(resource.RLIM_INFINITY))
    job.run(lambda comm: train(comm, 1, lambda: not saved[1].exists()))


def test_hosts_that_do_not_share_the_folder_are_refused_at_the_start(start, tmp_path):
    job = start([[0], [1]], init=False)
    for number, rank in enumerate(job):
        rank.start_init(checkpoints=tmp_path / f"disk {number}")
    for rank in job:
        rank.error(driftsum.Mismatch, "one folder that all hosts share")


def test_a_replacement_that_does_not_share_the_folder_is_refused(start, tmp_path):
    job = start()
    job[3].kill()
    with pytest.raises(driftsum.Mismatch, match="all hosts must share"):
        job.restart(3, checkpoints=tmp_path / "local")


def test_a_host_whose_copy_of_the_folder_lacks_a_file_says_so(start, saved, tmp_path):
    (copy := tmp_path / "copy").mkdir()
    shutil.copy(tmp_path / ".driftsum", copy)
    job = start([[0], [1]], init=False)
    earlier = set(tmp_path.glob(".launch-*"))
    job[0].start_init()
    until(lambda: list(tmp_path.glob(".live-*")))
    shutil.copy(*set(tmp_path.glob(".launch-*")) - earlier, copy)
    job[1].start_init(checkpoints=copy)
    job.results()
    job.start(train)
    job[1].error(driftsum.ConfigError, "only other hosts see it")


def test_a_second_job_may_not_use_the_folder_of_a_live_one(start):
    start(job="first")
    with pytest.raises(driftsum.ConfigError, match="another job is using it"):
        start([[0, 1]], job="second", patience="200ms")


def test_a_programs_next_job_does_not_resume_its_last(start):
    job = start([[0]], replica_size=1)
    job.run(lambda comm: (train(comm, 2), comm.close()))
    with pytest.raises(driftsum.ConfigError, match="Give each job its own folder"):
        job.init()


def start_as(start, *commands):
    """A job with one replica for each of these command lines."""
    job = start([list(range(len(commands)))], replica_size=1, init=False)
    for rank, command in zip(job, commands, strict=True):
        rank.run(lambda _, command=command: setattr(sys, "argv", command.split()))
    job.init()
    return job


def save_as(start, folder, *commands):
    job = start_as(start, *commands)
    job.run(lambda comm: train(comm, 1, lambda: bool(whole(folder))))
    job.run(lambda comm: comm.close())
    job.destroy()
    return count_of(whole(folder)[-1])


def test_another_script_is_refused_until_it_is_given_the_checkpoints(start, tmp_path):
    start_as(start, "tune.py").destroy()  # It has saved nothing, so the folder is not its own.
    count, files = save_as(start, tmp_path, "train.py"), set(tmp_path.rglob("*"))
    with pytest.raises(driftsum.ConfigError, match=r'of "train.py".* is "tune.py".* \.program-\*'):
        start_as(start, "tune.py")
    assert set(tmp_path.rglob("*")) == files
    for note in tmp_path.glob(".program-*"):
        note.unlink()
    job = start_as(start, "tune.py")
    assert job.run(train) == [[count]]
    job.destroy()
    with pytest.raises(driftsum.ConfigError, match=r'of "tune.py"'):
        start_as(start, "train.py")


def test_a_jobs_scripts_resume_from_other_paths_with_other_arguments(start, tmp_path):
    count = save_as(start, tmp_path, "a/chief.py --steps 5", "a/worker/__main__.py")
    with pytest.raises(driftsum.ConfigError, match=r'of "chief.py" and "worker"'):
        start_as(start, "a/other/__main__.py")
    job = start_as(start, "b/worker/__main__.py", "b/chief.py --steps 9", "chief.py")
    assert job.run(train) == [[count]] * 3


def test_a_folder_of_replicas_of_another_size_is_refused_and_kept(start, saved, tmp_path):
    with pytest.raises(driftsum.ConfigError, match="a job with replica_size=2"):
        start([[0]], replica_size=1)
    assert whole(tmp_path) == list(saved)


def test_a_job_that_has_no_state_or_no_folder_is_told_so(start, tmp_path):
    with pytest.raises(driftsum.ConfigError, match="a plain job has no state to save"):
        start([[0]], replica_size=None)
    (tmp_path / "file").touch()
    with pytest.raises(driftsum.ConfigError, match="file can't be used"):
        start([[0]], replica_size=1, checkpoints=tmp_path / "file")
    with pytest.raises(driftsum.ConfigError, match="Call share_state"):
        start([[0]], replica_size=1).run(lambda comm: comm.iteration(print).__enter__())
