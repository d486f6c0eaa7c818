"""How the adapters put a checkpoint in place, wherever its writer is lost or paused."""

import contextlib
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import torch  # noqa: F401

from driftsum.torch._frameworks import files

NAMES = ("model.safetensors", "optimizer.bin", "average/weights")


def save(folder, text, names=NAMES, seconds_apart=None):
    """With `seconds_apart`, the writer's loop has raised."""

    def write(draft):
        for name in names:
            (draft / name).parent.mkdir(parents=True, exist_ok=True)
            (draft / name).write_text(text)

    team = SimpleNamespace(rank=0, is_writing=False, may_replace=True, seconds_apart=seconds_apart)
    team.by_first, team.confirm_soon = lambda act, **_: act(), lambda: seconds_apart is None
    files.publish(team, folder, write)


def texts(folder):
    return [(folder / it).read_text() for it in NAMES if (folder / it).exists()]


def before_rename(monkeypatch, number, action):
    renames = itertools.count()
    for name in ("rename", "replace"):

        def rename(*paths, real=getattr(os, name)):  # noqa: B008
            if next(renames) == number:
                action()
            real(*paths)

        monkeypatch.setattr(os, name, rename)


@pytest.mark.parametrize("rename", range(6))
def test_a_lost_writer_leaves_one_checkpoint_or_the_other(tmp_path, monkeypatch, rename):
    def die():
        raise KeyboardInterrupt

    save(tmp_path, "old")
    before_rename(monkeypatch, rename, die)
    with pytest.raises(KeyboardInterrupt):
        save(tmp_path, "new")
    assert len(set(texts(tmp_path))) == 1
    with ThreadPoolExecutor(4) as ranks:
        loaded = list(
            ranks.map(lambda _: files.finish_moves(tmp_path) or texts(tmp_path), range(4))
        )
    assert loaded == [["new" if rename else "old"] * 3] * 4


@pytest.mark.parametrize("rename", range(6))
def test_a_paused_writer_leaves_a_later_checkpoint_alone(tmp_path, monkeypatch, rename):
    save(tmp_path, "old")
    before_rename(monkeypatch, rename, lambda: save(tmp_path, "later"))
    with pytest.raises(FileNotFoundError) if rename == 0 else contextlib.nullcontext():
        save(tmp_path, "new")
    assert texts(tmp_path) == ["later"] * 3 and not list(tmp_path.glob(".*"))


@pytest.mark.parametrize("age, due", [(9000, "new"), (1000, "old")])
def test_a_rank_that_has_failed_replaces_only_what_it_has_outlived(tmp_path, age, due):
    save(tmp_path, "old")
    for name in NAMES:
        os.utime(tmp_path / name, (time.time() - age,) * 2)
    save(tmp_path, "new", seconds_apart=5000)
    assert texts(tmp_path) == [due] * 3


def test_a_model_replaces_its_other_form_and_nothing_else(tmp_path):
    shards = ["model-00001-of-00002.safetensors", "model.safetensors.index.json"]
    save(tmp_path, "old", [*shards, "notes"])
    save(tmp_path, "new", ["model.safetensors"])
    assert sorted(os.listdir(tmp_path)) == ["model.safetensors", "notes"]
