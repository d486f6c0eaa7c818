"""Folders that hosts don't share, that they see late, or that they name in other ways."""

import os

import pytest
from harness import MEMORY

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
import torch.distributed.checkpoint as dcp  # noqa: E402
from fsspec.implementations.local import LocalFileSystem  # noqa: E402
from saving import counter, saved_weights  # noqa: E402
from torch_jobs import PAIRS, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch._checkpoint.aside import write_aside  # noqa: E402


@pytest.mark.parametrize("fault", ["another disk", "another name", "a short file"])
def test_a_save_that_would_not_load_raises_and_keeps_the_last_one(launch, tmp_path, fault):
    def lose_the_end(write_data):
        def write(writer, *arguments):
            (written := write_data(writer, *arguments)).wait()
            (file,) = writer.path.glob("__1_*.distcp")
            os.truncate(file, file.stat().st_size - 1)
            return written

        return write

    def script(_):
        os.chdir(tmp_path)
        replica, train = counter()
        train(1)
        assert replica.save_checkpoint(folder := "latest")
        train(2)
        if dist.get_rank() == 1 and fault == "another disk":
            os.chdir(tmp_path / "local")
        if dist.get_rank() == 1 and fault == "another name":
            folder = "other"
        if dist.get_rank() == 1 and fault == "a short file":
            dcp.FileSystemWriter.write_data = lose_the_end(dcp.FileSystemWriter.write_data)
        with pytest.raises(OSError, match="which their hosts share"):
            replica.save_checkpoint(folder)
        train(3)

    (tmp_path / "local").mkdir()
    started(launch, [[0], [1]], replica_size=2).run(script)
    assert saved_weights(tmp_path / "latest") == [1]
    signs = [it.stat().st_size for it in (tmp_path / "latest").glob("*.failed")]
    assert signs == [0] * (fault == "a short file")
    assert len(list((tmp_path / "latest").iterdir())) == 2 + len(signs)


def test_a_frameworks_save_to_disks_that_differ_keeps_the_last_one(launch, tmp_path):
    def save(value):
        # Each rank has something of its own to write.
        state = {"model": {"weight": torch.full((4, 4), value)}, f"of {dist.get_rank()}": 0}
        write_aside(lambda it: dcp.save(state, checkpoint_id=it), "latest", 5, None)

    (tmp_path / "local").mkdir()
    job = started(launch, [[0], [1]], replica_size=None)
    job.run(lambda _: (os.chdir(tmp_path), save(1.0)))
    job[1].run(lambda _: os.chdir(tmp_path / "local"))
    job.start(lambda _: save(2.0))
    job[0].error(OSError, "which their hosts share")
    assert saved_weights(tmp_path / "latest") == [1]


def test_a_folder_may_begin_with_a_tilde(launch, tmp_path):
    def script(_):
        os.chdir(tmp_path)
        os.environ["HOME"] = str(tmp_path / "home")
        replica, train = counter()
        train(1)
        assert replica.save_checkpoint("~/latest")
        train(2)
        replica.load_checkpoint("~/latest")
        return replica.iteration

    assert started(launch, [[0, 1]], replica_size=2).run(script) == [1, 1]
    assert os.listdir(tmp_path) == ["home"] and saved_weights(tmp_path / "home/latest") == [1]


def remember_names_as_nfs_does():
    """Until this process makes a file in a folder, it sees there the names that it first saw."""
    names = {}

    def listed(folder):
        if folder not in names:
            names[folder] = os.listdir(folder)
        return names[folder]

    def is_seen(path):
        folder, name = os.path.split(path)
        return os.path.isdir(folder) and name in listed(folder)

    def forgetting(method):
        def change(files, path, *arguments, **options):
            names.pop(os.path.dirname(path), None)
            return method(files, path, *arguments, **options)

        return change

    def cat_file(files, path, read=LocalFileSystem.cat_file, **options):
        # A name that was never asked for is not remembered as absent.
        if not (path.endswith(".distcp") or is_seen(path)):
            raise FileNotFoundError(path)
        return read(files, path, **options)

    LocalFileSystem.exists = lambda _, path: is_seen(path)
    LocalFileSystem.ls = lambda _, path, detail: [f"{path}/{it}" for it in listed(path)]
    LocalFileSystem.cat_file = cat_file
    for name in ("touch", "pipe_file", "mv", "rm_file"):
        setattr(LocalFileSystem, name, forgetting(getattr(LocalFileSystem, name)))


def test_ranks_meet_in_a_folder_though_nfs_remembers_what_was_not_there(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(2)
        if replica.index == 1:
            return MEMORY.comm.close()
        with pytest.raises(driftsum.Error):
            train(3)
        remember_names_as_nfs_does()
        return replica.save_checkpoint(tmp_path)

    assert started(launch, PAIRS, replica_size=2).run(script)[:2] == [True, True]
    assert saved_weights(tmp_path) == [2]
