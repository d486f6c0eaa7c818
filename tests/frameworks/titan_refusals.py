"""Builds recipes that `with_replicas` must refuse before it joins a job."""

import dataclasses

import pytest
import titan_recipe
import torch
from torchtitan.components.optim import EMA
from torchtitan.components.optim.optimizer import DistMuon
from torchtitan.trainer import Trainer
from torchtitan_recipes.tests.models.deepseek_v3 import deepseek_v3_debugmodel

import driftsum
from driftsum.torch.titan import _refusals, with_replicas


def recipe():
    return titan_recipe.tiny(folder="unused", steps=1, checkpoint_every=1)


def refuses(words, config):
    with pytest.raises(driftsum.ConfigError, match=words):
        with_replicas(config, replica_size=1).build()


muon = DistMuon.Config(pattern=".*", compute_sharding_by_fqn={}, bucket_configs=[])
for path, value, words in [
    ("training.disable_cuda_graphs", False, "disable_cuda_graphs"),
    ("create_seed_checkpoint", True, "create_seed_checkpoint"),
    ("comm.backend", "fake", "usual backend"),
    ("override.imports", ["some.module"], "override.imports"),
    ("optim.ema", EMA.Config(decays=[0.9]), "optim.ema"),
    ("optim.optimizer.optimizers", [muon], "DistMuon"),
    ("checkpointer.async_mode", "async_with_pinned_mem", "pinned"),
]:
    owner = config = recipe()
    *parents, name = path.split(".")
    for parent in parents:
        owner = getattr(owner, parent)
    setattr(owner, name, value)
    refuses(words, config)

refuses("experts", deepseek_v3_debugmodel())


@dataclasses.dataclass(kw_only=True, slots=True)
class OtherConfig(Trainer.Config):
    pass


refuses("OtherConfig", OtherConfig(model=None))

optimizer = torch.optim.SGD([torch.zeros(1)])
optimizer.register_step_post_hook(lambda *_: None)
with pytest.raises(driftsum.ConfigError, match="hooks"):
    _refusals.check_hooks(optimizer)
