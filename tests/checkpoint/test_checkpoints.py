"""A checkpoint that is reported as written is whole, stays whole, and resumes the run exactly.

`test_as_one_process.py` resumes every optimizer, type and layout.
"""

import copy
import errno
import functools
import itertools
import os
import pickle
import shutil
import signal
import sys
import threading
import time
import traceback
from types import SimpleNamespace

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, until, until_stopped

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
import torch.distributed.checkpoint as dcp  # noqa: E402
from saving import before_each_file_operation, counter, saved_weights  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.checkpoint.state_dict import get_state_dict  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch_jobs import (  # noqa: E402
    PAIRS,
    batch,
    die,
    started,
    started_warm,
    state_of,
    with_a_replacement,
)

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def test_a_kill_at_any_file_operation_would_leave_a_whole_checkpoint(launch, tmp_path):
    """Each writing rank reads the folder before each operation, as if it had died there."""

    def script(_):
        replica, train = counter()
        train(3)
        replica.save_checkpoint(tmp_path)
        train(6)
        seen = []

        def look(event, path):
            if path.startswith(str(tmp_path)) or event == "os.remove":
                try:
                    seen.append(saved_weights(tmp_path))
                except BaseException as error:
                    seen.append(repr(error))

        before_each_file_operation(look)
        return replica.save_checkpoint(tmp_path), list(seen)

    results = started(launch, PAIRS, replica_size=2).run(script)
    assert [has_written for has_written, _ in results] == [True, True, False, False]
    for _, seen in results[:2]:
        assert [key for key, _ in itertools.groupby(seen)] == [[3], [6]]
    assert saved_weights(tmp_path) == [6] and len(list(tmp_path.iterdir())) == 2


class Writer(threading.Thread):
    """Makes one save's file operations, and is paused before the one numbered `pause_at`."""

    def __init__(self, folder, iteration, pause_at):
        super().__init__(daemon=True)
        self.folder, self.iteration, self.left = folder, iteration, pause_at
        self.is_idle, self.may_go_on = threading.Event(), threading.Event()
        self.is_in_the_job, self.outcome = True, None
        self.start()
        assert self.is_idle.wait(HANG_SECONDS)

    def before_operation(self):
        self.left -= 1
        if self.left == -1:
            self.is_idle.set()
            self.may_go_on.wait()

    def run(self):
        from driftsum.torch._checkpoint.folder import Save

        save, place = (
            Save(self.folder, self.iteration),
            SimpleNamespace(relative_path="data", offset=0, length=1),
        )
        try:
            save.announce()
            self.outcome = save.may_begin(self.is_in_the_job) and self.write(save, place)
        except Exception as error:
            self.outcome = False if save.is_cancelled() else error
        save.close()
        self.is_idle.set()

    def write(self, save, place):
        (self.folder / save.name).mkdir()
        (self.folder / save.name / "data").write_text(str(self.iteration))
        return save.publish(SimpleNamespace(storage_data={"": place}))

    def finish(self):
        self.may_go_on.set()
        self.join(HANG_SECONDS)
        assert self.outcome in (False, True), self.outcome
        return self.outcome


def test_two_writers_may_each_be_paused_at_any_file_operation(launch, tmp_path):
    def held(folder):
        place = pickle.loads((folder / ".metadata").read_bytes()).storage_data[""]
        return int((folder / place.relative_path).read_text())

    def race(folder, iteration, first_pause, second_pause):
        """The second writer begins once the job has dropped the first. Says which were paused."""
        assert Writer(folder, 1, -1).finish()
        first = Writer(folder, 2, first_pause)
        first.is_in_the_job, least = False, held(folder)
        second = Writer(folder, iteration, second_pause)
        were_paused = first.left < 0, second.left < 0
        least = iteration if second.outcome else max(least, held(folder))
        least = max(least, 2) if first.finish() else least
        assert held(folder) >= least
        assert second.finish() and held(folder) == iteration
        return were_paused

    def script(_):
        os.fsync = lambda _: None
        before_each_file_operation(
            lambda *_: getattr(threading.current_thread(), "before_operation", lambda: None)()
        )
        races = 0
        for iteration in (2, 3):
            for first in itertools.count():
                for second in itertools.count():
                    were_paused = race(tmp_path / str(races := races + 1), iteration, first, second)
                    if not were_paused[1]:
                        break
                if not were_paused[0]:
                    break
        return races

    assert launch([[0]], init=False).run(script)[0] > 200


@pytest.mark.parametrize("fault", ["slow", "killed", "paused"])
def test_a_checkpoint_is_written_whatever_befalls_its_first_writer(launch, tmp_path, fault):
    folder, patience = tmp_path / "latest", HANG_SECONDS if fault == "killed" else 4

    def script(_):
        def strike(event, path):
            if path.endswith(".distcp") and not (tmp_path / "struck").exists():
                (tmp_path / "struck").write_text(str(dist.get_rank()))
                if fault == "slow":
                    return time.sleep(2 * patience)
                os.kill(os.getpid(), signal.SIGKILL if fault == "killed" else signal.SIGSTOP)

        def on_commit(commit):
            if commit.replicas == [0, 1] and not marks:
                marks.extend([replica.iteration, replica.save_checkpoint(folder)])
                marks.append(saved_weights(folder) if (folder / ".metadata").exists() else None)

        marks, (replica, train) = [], counter(on_commit=on_commit)
        if dist.get_rank() == 1:
            before_each_file_operation(strike)
        # On a busy machine a replica may be dropped early on.
        while not marks:
            train(replica.iteration + 1)
        MEMORY.replica, MEMORY.train = replica, train
        return marks

    def save_later(_):
        MEMORY.train(MEMORY.replica.iteration + 3)
        assert MEMORY.replica.save_checkpoint(folder)
        return MEMORY.replica.iteration

    job = started(launch, PAIRS, replica_size=2, max_missing=2, patience=patience)
    job.start(script)
    iteration, has_written, found = job[2].result()
    assert job[3].result() == [iteration, has_written, found]
    assert found == [iteration] and has_written == (fault != "slow")
    if fault == "paused":
        until_stopped(job[1].process.pid)
        later, _ = job.run(save_later, [2, 3])
        job[1].resume()
        assert [it[1] for it in job.results([0, 1])] == [False, False]
        assert saved_weights(folder) == [later]


def test_files_and_folders_reach_the_disk_before_a_checkpoint_is_reported(launch, tmp_path):
    folder = tmp_path / "new" / "latest"

    def script(_):
        (replica, train), log, fsync = counter(), [], os.fsync
        os.fsync = lambda it: (log.append(os.fstat(it).st_ino), fsync(it))
        before_each_file_operation(lambda event, _: event == "os.rename" and log.append("rename"))
        train(1)
        assert replica.save_checkpoint(folder)
        return log

    (log,) = started(launch, [[0]]).run(script)
    published = len(log) - log[::-1].index("rename")
    places = dcp.FileSystemReader(folder).read_metadata().storage_data.values()
    files = {folder / it.relative_path for it in places}
    for path in (*files, *(it.parent for it in files), folder / ".metadata"):
        assert path.stat().st_ino in log[:published], path
    for path in (folder, folder.parent, tmp_path):
        assert path.stat().st_ino in log[published:], path


class Stage(nn.Module):
    """Each shard has its own, with the same names."""

    def __init__(self):
        super().__init__()
        self.first, self.last = nn.Linear(4, 4), nn.Linear(4, 4)
        self.first.requires_grad_(False)
        self.register_buffer("calls", torch.zeros(()), persistent=False)

    def forward(self, iteration):
        if iteration == 1:
            self.first.requires_grad_(True)
        self.calls += 1
        hidden = self.first(torch.full((4,), iteration / 9) * self.calls)
        return self.last(hidden * (1 + self.training)).square().mean()


class Oddities:
    def __init__(self):
        self.values = {}

    def update(self, seed):
        tensors = torch.arange(4.0).add(seed).split(1)
        self.values = {1: tensors[0], "1": tensors[1], "a.b": tensors[2], "a": {"b": tensors[3]}}
        self.values |= {"sparse": tensors[0].to_sparse(), "none": torch.empty(0), "set": {"x", "y"}}

    def state_dict(self):
        return self.values

    def load_state_dict(self, values):
        self.values = values


def test_a_checkpoint_is_saved_though_pytorch_returns_only_part_of_its_metadata(launch, tmp_path):
    """Imitates PyTorch 2.11, whose writer completes a copy."""

    def script(_):
        finish = dcp.FileSystemWriter.finish
        dcp.FileSystemWriter.finish = lambda self, metadata, results: finish(
            self, copy.copy(metadata), results
        )
        model = nn.Linear(8, 8)
        replica = Replica(model, optim.SGD(model.parameters()))
        replica.run(1, lambda _: model(batch(0, 0)).sum().backward())
        saved = state_of(model)
        assert replica.save_checkpoint(tmp_path)
        nn.init.zeros_(model.weight)
        replica.load_checkpoint(tmp_path)
        assert state_of(model) == saved

    started(launch, [[0]]).run(script)


def test_each_rank_resumes_its_own_state_whatever_that_holds(launch, tmp_path):
    def script(action):
        shard, oddities = MEMORY.comm.shard, Oddities()
        torch.manual_seed(shard)
        model = Stage()
        optimizer = optim.Adam(model.parameters(), lr=torch.tensor(0.1 / (1 + shard)))
        scheduler = optim.lr_scheduler.LambdaLR(optimizer, lambda i: np.cos(i / 9) if i > 1 else 1)

        def update():
            # As a GradScaler may, it skips the first step. So Adam has no state at the first save.
            if replica.iteration:
                optimizer.step(), scheduler.step()
            if replica.iteration == 2:
                oddities.update(shard)

        def on_commit(_):
            model.eval()
            if action == "save":
                replica.save_checkpoint(tmp_path / str(replica.iteration))
            model.train()

        state = [scheduler, oddities]
        replica = Replica(model, optimizer, update=update, state=state, on_commit=on_commit)
        if isinstance(action, int):
            replica.load_checkpoint(tmp_path / str(action))
        replica.run(6, lambda iteration: model(iteration).backward())
        odd = {key: repr(sorted(it) if key == "set" else it) for key, it in oddities.values.items()}
        return [it.tolist() for it in model.parameters()], odd

    job = started(launch, PAIRS, replica_size=2)
    expected = job.run(lambda _: script(None))
    for action in ("save", 1, 4):
        assert job.run(lambda _, action=action: script(action)) == expected, action


def test_a_checkpoint_is_an_ordinary_one_and_fits_another_layout(launch, tmp_path):
    def network():
        torch.manual_seed(0)
        return nn.Sequential(nn.Linear(4, 6), nn.BatchNorm1d(6))

    def save(_):
        mesh = init_device_mesh("cpu", (1, 2), mesh_dim_names=("replicate", "shard"))
        model = fully_shard(network(), mesh=mesh)
        replica = Replica(model, optimizer := optim.AdamW(model.parameters()))
        replica.run(2, lambda _: model(torch.randn(5, 4)).pow(3).sum().backward())
        # As `Replica` of version 0.1.0 wrote them.
        weights, moments = get_state_dict(model, optimizer)
        torch.save([2], rest := tmp_path / f"rest{dist.get_rank()}")
        state = {"model": weights, "optimizer": moments, "rest": rest.read_bytes()}
        dcp.save(state, checkpoint_id=tmp_path / "old")
        assert replica.save_checkpoint(f"file://{tmp_path}/new")

    def load(folder):
        model = nn.parallel.DistributedDataParallel(network())
        replica = Replica(model, optimizer := optim.AdamW(model.parameters()))
        replica.load_checkpoint(folder)
        moments = [it["exp_avg"].tolist() for it in optimizer.state.values()]
        return replica.iteration, [it.tolist() for it in model.parameters()], moments

    def read_without_driftsum(folder):
        model = network()
        weights, moments = get_state_dict(model, optim.AdamW(model.parameters(), lr=9))
        dcp.load({"model": weights, "optimizer": moments}, checkpoint_id=folder, no_dist=True)
        return weights["0.weight"].tolist(), repr(moments)

    started(launch, [[0, 1]], replica_size=2).run(save)
    rank = started(launch, [[0]])[0]
    for read in (load, read_without_driftsum):
        new, old = (rank.run(lambda _, f=read, it=it: f(tmp_path / it)) for it in ("new", "old"))
        assert new == old


def test_a_rank_saves_its_state_after_the_job_has_failed(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(2)
        if replica.index == 0:
            return MEMORY.comm.close()
        with pytest.raises(driftsum.Error):
            train(3)
        return replica.save_checkpoint(tmp_path)

    assert started(launch, [[0, 1]]).run(script)[1] and saved_weights(tmp_path) == [2]


def test_async_save_does_not_share_the_order_of_the_trainings_calls(launch, tmp_path):
    """One rank's save makes its first call before the training's next, and the other's after it."""

    def script(_):
        is_planning, has_summed = threading.Event(), threading.Event()

        class Planner(dcp.DefaultSavePlanner):
            def create_local_plan(self):
                is_planning.set()
                if dist.get_rank():
                    has_summed.wait(HANG_SECONDS)
                return super().create_local_plan()

        def is_in_a_call(thread):
            frames = traceback.walk_stack(sys._current_frames()[thread.ident])
            names = [frame.f_code.co_name for frame, _ in frames]
            return "gather_object" in names and "wait" in names

        state = {"model": {"weight": torch.ones(4, 4)}}
        saving = dcp.async_save(state, checkpoint_id=tmp_path, planner=Planner())
        assert is_planning.wait(HANG_SECONDS)
        if not dist.get_rank():
            until(lambda: any(map(is_in_a_call, threading.enumerate())))
        dist.all_reduce(total := torch.ones(3))
        has_summed.set()
        saving.result(HANG_SECONDS)
        return total.tolist()

    assert started(launch, [[0], [1]], replica_size=None).run(script) == [[2, 2, 2]] * 2
    assert saved_weights(tmp_path) == [1]


def test_async_save_is_refused_while_a_replica_trains_and_works_after_that(launch, tmp_path):
    def script(_):
        def save():
            state = {"model": {"weight": torch.ones(4, 4)}}
            dcp.async_save(state, checkpoint_id=tmp_path, process_group=replica.group).result()

        def on_commit(_):
            with pytest.raises(driftsum.ConfigError, match="save_checkpoint"):
                save()

        replica, train = counter(on_commit=on_commit)
        train(1)
        save()

    started(launch, [[0, 1]], replica_size=2).run(script)
    assert saved_weights(tmp_path) == [1]


@pytest.mark.parametrize("save", [dcp.save, dcp.async_save])
def test_a_frameworks_own_save_leaves_its_folder_whole(launch, tmp_path, save):
    """`driftsum.torch.titan` wraps TorchTitan's saves in this way."""

    def script(_):
        from driftsum.torch._checkpoint.aside import write_aside

        def write(value, subfolder):
            saving = save({"model": {"weight": torch.full((4, 4), value)}}, checkpoint_id=subfolder)
            return saving if save is dcp.async_save else None

        def look(_, path):
            if path.startswith(str(tmp_path)):
                seen.append(saved_weights(tmp_path))

        seen = []
        for value in (1.0, 2.0):
            if saving := write_aside(functools.partial(write, value), str(tmp_path), 5, None):
                saving.result(HANG_SECONDS)
            dist.barrier()
            if value == 1 and not dist.get_rank():
                before_each_file_operation(look)
        return [key for key, _ in itertools.groupby(seen)]

    assert started(launch, [[0, 1]], replica_size=None).run(script)[0] == [[1], [2]]


@pytest.mark.parametrize("save", [dcp.save, dcp.async_save])
def test_a_frameworks_save_fails_unless_a_later_one_has_deleted_its_folder(launch, tmp_path, save):
    """Its files are lost once they are written. Only the last time is that for a later one."""

    def script(_):
        from driftsum.torch._checkpoint.aside import write_aside
        from driftsum.torch._checkpoint.folder import cancel_saves

        def has_failed(is_cancelled, is_outdated):
            class Writer(dcp.FileSystemWriter):
                def finish(self, *arguments, **options):
                    if is_cancelled:
                        cancel_saves(folder)
                    shutil.rmtree(self.path)
                    super().finish(*arguments, **options)

            def write(subfolder):
                return save({"weight": torch.ones(4)}, storage_writer=Writer(subfolder))

            folder = tmp_path / f"{is_cancelled} {is_outdated}"
            try:
                if saving := write_aside(write, str(folder), 5, None, lambda: is_outdated):
                    saving.result(HANG_SECONDS)
            except dcp.CheckpointException:
                return True
            assert not (folder / ".metadata").exists()
            return False

        return [has_failed(*it) for it in [(False, True), (True, False), (True, True)]]

    first, second = started(launch, [[0, 1]], replica_size=None).run(script)
    # The first rank takes its ticket away when it has failed, so the second may miss that failure.
    assert first == [True, True, False] and second[1:] == [True, False]


def test_a_frameworks_save_may_return_whatever_pytorchs_does(launch, tmp_path):
    """TorchTitan passes on the metadata that a plain `save` returns."""

    def script(_):
        from driftsum.torch._checkpoint.aside import write_aside

        state = {"model": {"weight": torch.ones(4, 4)}}
        write_aside(lambda it: dcp.save(state, checkpoint_id=it), str(tmp_path), 5, None)
        return saved_weights(tmp_path)

    assert started(launch, [[0]], replica_size=None).run(script) == [[1]]


@pytest.mark.parametrize("end", ["break", "error"])
def test_a_sharded_replica_saves_after_its_loop_was_cut_short(launch, tmp_path, end):
    """After an abort its ranks can make no calls. A killed job has left its own meeting behind."""
    (stale := tmp_path / f"save-2-{'0' * 16}").mkdir()
    (stale / ".replica-0-meets-here").touch()
    (stale / ".answer-1").write_bytes(pickle.dumps((["another word"], (stale.name, set()))))
    stale.with_suffix(".ticket").touch()

    def script(_):
        replica, train = counter()
        train(2)
        if end == "break":
            for _ in replica.iterations(3):
                break
        elif replica.index == 1:
            MEMORY.comm.close()
            return False
        else:
            with pytest.raises(driftsum.Error):
                train(3)
        return replica.save_checkpoint(tmp_path)

    def resume(_):
        replica, train = counter()
        replica.load_checkpoint(tmp_path)
        train(3)
        return replica._model.weight.to_local().unique().tolist()

    assert started(launch, PAIRS, replica_size=2).run(script) == [True, True, False, False]
    assert saved_weights(tmp_path) == [2]
    if end == "break":
        assert started(launch, [[0, 1]], replica_size=2).run(resume) == [[3], [3]]


@pytest.mark.parametrize("end", ["count", "break", "error"])
def test_a_full_disk_is_reported_and_leaves_the_last_checkpoint(launch, tmp_path, end):
    def script(_):
        def fail(_, path):
            if path.endswith(".distcp") and dist.get_rank() == 1:
                raise OSError(errno.ENOSPC, "full")

        replica, train = counter()
        train(1)
        replica.save_checkpoint(tmp_path)
        train(2)
        for _ in replica.iterations(2 + (end == "break")):
            break
        if end == "error":
            if replica.index == 1:
                return MEMORY.comm.close()
            with pytest.raises(driftsum.Error):
                train(3)
        before_each_file_operation(fail)
        try:
            return replica.save_checkpoint(tmp_path)
        except (OSError, dcp.CheckpointException) as error:
            return "full" in str(error) or "full" in repr(error.failures)

    results = started(launch, PAIRS if end == "error" else [[0, 1]], replica_size=2).run(script)
    assert results[:2] == [True, True] and saved_weights(tmp_path) == [1]


def test_the_wait_for_a_writer_whose_disk_hangs_times_out(launch, tmp_path):
    def script(_):
        def hang(_, path):
            if path.endswith(".distcp"):
                threading.Event().wait()

        replica, train = counter()
        train(1)
        if replica.index == 0:
            before_each_file_operation(hang)
        return replica.save_checkpoint(tmp_path)

    job = started_warm(launch, [[0], [1]], timeout=15)
    job.start(script)
    job[1].error(driftsum.Timeout, "`timeout` must cover the writing")


def test_another_replicas_own_initial_weights_are_never_saved(launch, tmp_path):
    """A job that resumed from them would lack the pretrained weights that the first has read."""

    def script(_):
        replica, _ = counter()
        return MEMORY.comm.close() if replica.index == 0 else replica.save_checkpoint(tmp_path)

    assert not started(launch, [[0], [1]]).run(script)[1]
    assert not (tmp_path / ".metadata").exists()


def test_the_first_replica_alone_may_save(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        if replica.index == 0:
            replica.save_checkpoint(tmp_path)
        train(2)

    started(launch, [[0], [1]]).run(script)
    assert saved_weights(tmp_path) == [1]


def test_going_back_restores_an_unsaved_buffer_that_first_changed_later(launch, tmp_path):
    def script(_):
        model = Stage()
        replica = Replica(model, optim.SGD(model.parameters()))
        replica.save_checkpoint(tmp_path)
        replica.run(2, lambda iteration: model(iteration).backward())
        replica.load_checkpoint(tmp_path)
        return model.calls.item()

    assert started(launch, [[0]]).run(script) == [0]


class Settling(nn.Module):
    """From iteration 1 on it changes one unsaved buffer, fills a second and registers a third."""

    def __init__(self, scale):
        super().__init__()
        self.weight, self.has_settled = nn.Parameter(torch.ones(4)), False
        self.register_buffer("scale", torch.full((4,), scale), persistent=False)
        self.register_buffer("offset", None, persistent=False)

    def forward(self, iteration):
        if iteration and not self.has_settled:
            self.has_settled, self.offset = True, torch.ones(4)
            self.scale *= 3
            self.register_buffer("floor", torch.zeros(4), persistent=False)
        return (self.weight * self.scale).sum()


def test_going_back_gives_every_rank_the_unsaved_buffers_that_the_job_began_with(launch, tmp_path):
    """Those are the first replica's. The second has built others, and so has the replacement."""

    def script(_):
        def body(iteration):
            if iteration == 2:
                die(2)
            model(iteration).backward()

        model = Settling(scale=2.0 + dist.get_rank())
        replica = Replica(model, optim.SGD(model.parameters()))
        replica.run(1, body)
        replica.save_checkpoint(tmp_path)
        replica.run(3, body)
        replica.load_checkpoint(tmp_path)
        traces = model.offset is not None, hasattr(model, "floor"), model.has_settled
        return model.scale.tolist(), *traces

    assert with_a_replacement(started(launch), 2, script) == [([2] * 4, False, False, False)] * 3


def test_the_others_give_up_once_a_writer_has_used_up_timeout(launch, tmp_path):
    """They must not wait for another `timeout` then. Their clock jumps as its disk hangs."""

    def script(_):
        from driftsum.torch._checkpoint import save

        def hang(_, path):
            if path.endswith(".distcp"):
                threading.Event().wait()

        def wait_for(call, found, wait=save.Call._wait_for):
            wait(call, found)
            save.time = SimpleNamespace(
                monotonic=lambda: time.monotonic() + timeout, sleep=time.sleep
            )

        replica, train = counter()
        train(1)
        if replica.index == 0:
            before_each_file_operation(hang)
        save._TURN_S, save.Call._wait_for = HANG_SECONDS, wait_for
        return replica.save_checkpoint(tmp_path)

    timeout = 10 * HANG_SECONDS
    job = started(launch, [[0], [1]], timeout=timeout)
    job.start(script)
    assert list(job[1].error(driftsum.Timeout, "while replica 0 was writing").ranks) == [0]


def test_a_frameworks_save_begins_again_if_its_new_folder_is_deleted(launch, tmp_path):
    """Another replica's purge comes between the making of the folder and that of the ticket."""

    def script(_):
        from driftsum.torch._checkpoint.aside import write_aside

        def purge(_, path):
            if path.endswith(".ticket") and not purged:
                purged.append(path)
                shutil.rmtree(folder)

        def write(subfolder):
            return dcp.save({"model": {"weight": torch.ones(4, 4)}}, checkpoint_id=subfolder)

        purged = []
        before_each_file_operation(purge)
        write_aside(write, str(folder), 5, None)
        return len(purged)

    folder = tmp_path / "step-5"
    assert started(launch, [[0, 1]], replica_size=None).run(script) == [1, 0]
    assert saved_weights(folder) == [1] and len(list(folder.iterdir())) == 2
