"""Checkpoints of earlier versions load whole, and those of later ones are refused."""

import json
import pickle
import subprocess
from pathlib import Path

import pytest

torch = pytest.importorskip("torch")

from earlier.recipe import Training  # noqa: E402
from saving import counter  # noqa: E402
from torch_jobs import started  # noqa: E402

import driftsum  # noqa: E402

# What each version had yet to save.
LACKING = {
    "f7d8a68": {"unsaved buffers", "attributes", "trained"},
    "b257ad5": {"attributes"},
    "2e0c33d": set(),
    "d2df974": set(),
}


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("commit", LACKING)
def test_an_earlier_versions_checkpoint_loads_whole_in_any_layout(launch, tmp_path, commit, size):
    def resume(folder):
        training = Training(seed=1)
        if "trained" in LACKING[commit]:
            training.model.first.requires_grad_(True)
        training.replica.load_checkpoint(folder)
        held = training.held()
        training.train(4)
        return held, training.held()["state"][1]

    archive = Path(__file__).parent / f"earlier/{commit}.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    for folder in (tmp_path / "1", tmp_path / "2"):
        expected = json.loads((folder / "expected.json").read_text())
        job = started(launch, [list(range(size))], replica_size=size)
        for held, tokens in job.run(lambda _, folder=folder: resume(folder)):
            for part in expected.keys() - LACKING[commit]:
                assert held[part] == expected[part], part
            assert tokens == {"seen": [28]}


def test_a_later_versions_checkpoint_is_refused_before_anything_is_loaded(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        replica.save_checkpoint(tmp_path)
        train(2)
        metadata = pickle.loads((tmp_path / ".metadata").read_bytes())
        assert metadata.driftsum_format == 2
        metadata.driftsum_format = 3
        (tmp_path / ".metadata").write_bytes(pickle.dumps(metadata))
        with pytest.raises(driftsum.ConfigError, match=r"has format 3.*Upgrade"):
            replica.load_checkpoint(tmp_path)
        return replica.iteration, replica._model.weight.unique().tolist()

    assert started(launch, [[0]]).run(script) == [(2, [2])]
