"""A job knows its folder from whatever else is at that path, and shares it with no other job."""

import fcntl
import shutil
import subprocess

import pytest
from harness import MEMORY, captured_stderr, until
from needs import needs_torch
from test_automatic_saves import count_of, train, whole

import driftsum

UNSHARE = ["unshare", "--map-root-user", "--mount"]


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    return tmp_path / "shared" / "run"


@pytest.fixture
def start(launch, folder):
    defaults = {"replica_size": 1, "checkpoints": folder, "checkpoint_every": "50ms", "job": "a"}
    return lambda layout=([0],), **settings: launch(list(layout), **defaults | settings)


def save(job, folder):
    """Trains until the folder has a new checkpoint."""
    before = set(whole(folder))
    job.run(lambda comm: train(comm, 1, lambda: bool(set(whole(folder)) - before)))
    return job


def end(job, folder):
    job.run(lambda comm: comm.close())
    job.destroy()
    return count_of(whole(folder)[-1])


def train_until_it_says(job, text):
    job.run(lambda comm: train(comm, 1, lambda: text in captured_stderr()))


def fill_a_disk(folder, source):
    """Puts a copy of `source` at `folder`, on a disk that takes no new file."""
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "nr_inodes=64", "none", folder.parent], check=True
    )
    shutil.copytree(source, folder)
    (others := folder.with_name("others")).mkdir()
    with pytest.raises(OSError, match="No space"):
        for number in range(64):
            (others / str(number)).touch()


class Mounts:
    """Starts jobs of one rank, each with mounts of its own."""

    def __init__(self, start, folder, monkeypatch):
        self._start, self._monkeypatch, self._point = start, monkeypatch, folder.parent
        self.real = self._point.with_name("server") / folder.name
        self._point.mkdir()
        self.real.parent.mkdir()

    def start(self, **settings):
        popen = subprocess.Popen
        with self._monkeypatch.context() as patch:
            patch.setattr(subprocess, "Popen", lambda it, **more: popen([*UNSHARE, *it], **more))
            return self._start(init=False, **settings)

    def mount(self, job):
        self._run(job, "mount", "--bind", self.real.parent, self._point)
        return job

    def unmount(self, job):
        self._run(job, "umount", "--lazy", self._point)

    def _run(self, job, *command):
        enter = ["nsenter", "--preserve-credentials", "-U", "-m", "-t", str(job[0].process.pid)]
        subprocess.run([*enter, *command], check=True)


@pytest.fixture
def mounts(start, folder, monkeypatch):
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        pytest.skip("needs namespaces")
    return Mounts(start, folder, monkeypatch)


@pytest.mark.usefixtures("capfd")
def test_nothing_is_saved_below_a_bare_mount_point(mounts, folder):
    (job := mounts.mount(mounts.start())).init()
    mounts.unmount(save(job, folder))
    train_until_it_says(job, "is no longer mounted")
    assert not folder.exists()
    save(mounts.mount(job), mounts.real)


@pytest.mark.usefixtures("capfd")
@pytest.mark.parametrize("home", ["writable", "read-only"])
def test_a_launch_waits_for_the_mount_that_has_its_checkpoints(mounts, folder, home, monkeypatch):
    if home == "read-only":
        monkeypatch.setenv("HOME", "/proc")
    (job := mounts.mount(mounts.start())).init()
    count = end(save(job, folder), mounts.real)
    with pytest.raises(driftsum.ConfigError, match=f"not mounted, and had {count} iterations"):
        mounts.start(timeout=1).init()
    waits = captured_stderr().count("waits for the folder")
    (job := mounts.start())[0].start_init()
    until(lambda: captured_stderr().count("waits for the folder") > waits)
    assert not folder.exists()
    mounts.mount(job).results()
    assert job.run(train) == [[count]]


@needs_torch
def test_save_checkpoint_confirms_nothing_below_a_bare_mount_point(mounts, folder):
    def save_own(_):
        if not hasattr(MEMORY, "replica"):
            from saving import counter

            MEMORY.comm = driftsum.torch.init_process_group(replica_size=1)
            MEMORY.replica, train_to = counter()
            train_to(1)
        return MEMORY.replica.save_checkpoint(folder)

    job = mounts.mount(mounts.start())
    assert job.run(save_own) == [True]
    mounts.unmount(job)
    with pytest.raises(OSError, match="no longer mounted"):
        job.run(save_own)
    assert not folder.exists() and mounts.mount(job).run(save_own) == [True]


def test_a_folder_may_move_to_another_mount(mounts, start, folder):
    (job := mounts.mount(mounts.start())).init()
    count = end(save(job, folder), mounts.real)
    mounts.real.rename(folder)
    assert start().run(train) == [[count]]


@pytest.mark.parametrize("command", ["rm -r run", "rm -r run/*"])
def test_a_folder_that_is_emptied_on_purpose_starts_afresh(mounts, folder, command):
    (job := mounts.mount(mounts.start(token="same"))).init()
    end(save(job, folder), mounts.real)
    subprocess.run(command, shell=True, cwd=mounts.real.parent, check=True)
    (job := mounts.mount(mounts.start(token="same"))).init()
    assert job.run(train) == [[0]]


def test_a_job_whose_folder_is_deleted_saves_again_and_takes_replacements(start, folder):
    job = save(start([[0, 1]], replacements=True), folder)
    folder.rename(folder.with_name("deleted"))
    save(job, folder)[1].kill()
    job.restart(1)
    save(job, folder)


def test_a_job_that_began_on_a_full_disk_saves_once_that_has_room(mounts, folder):
    (job := mounts.mount(mounts.start())).init()
    count = end(save(job, folder), real := mounts.real)
    (job := mounts.start()).run(lambda _: fill_a_disk(folder, real))
    job.init()
    assert job.run(train) == [[count]]
    job.run(lambda _: shutil.rmtree(folder.with_name("others")))
    job.run(lambda _: until(lambda: len(list(folder.glob(".launch-*"))) == 2))
    job.run(lambda comm: train(comm, 1, lambda: count_of(whole(folder)[-1]) > count))


def test_a_backup_without_any_checkpoint_is_no_new_folder(start, folder):
    end(save(start(), folder), folder)
    for checkpoint in folder.glob("iteration-*"):
        shutil.rmtree(checkpoint)
    with pytest.raises(driftsum.ConfigError, match="damaged or missing file"):
        start()


def test_copies_of_a_folder_are_not_one_folder(start, folder):
    end(save(start(), folder), folder)
    job = start([[0], [1]], init=False)
    job[0].start_init(checkpoints=shutil.copytree(folder, folder.with_name("copy")))
    job[1].start_init()
    for rank in job:
        rank.error(driftsum.Mismatch, "one folder that all hosts share")


@pytest.mark.parametrize("name", ["a", "b"])
def test_another_launch_is_refused_though_no_lock_works(start, folder, name):
    job = start()
    (folder / ".driftsum-lock").unlink()
    with pytest.raises(driftsum.ConfigError, match="another job is using it"):
        start(job=name, patience="200ms")
    save(job, folder)


def test_a_lock_on_the_whole_file_is_no_jobs(start, folder):
    start().destroy()
    with (folder / ".driftsum-lock").open() as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        start(patience="200ms")


@pytest.mark.usefixtures("capfd")
def test_a_paused_launch_that_has_lost_its_folder_confirms_and_deletes_nothing(start, folder):
    (first := save(start(), folder))[0].pause()
    second = save(start(), folder)
    first[0].resume()
    train_until_it_says(first, "another job has taken the folder over")
    end(save(second, folder), folder)
    theirs = {it for it in whole(folder) if "-g2-" in it.name}
    train_until_it_says(first, "another run has saved")
    assert theirs and theirs <= set(whole(folder))


def test_a_launch_outranks_earlier_ones_that_never_saved(start, folder):
    for _ in range(3):
        start().destroy()
    save(start(), folder)
    assert "-g4-" in whole(folder)[-1].name
    assert {it.name for it in folder.glob(".generation-*")} == {".generation-3", ".generation-4"}
