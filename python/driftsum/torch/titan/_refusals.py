"""TorchTitan's options that `ReplicaTrainer` can't keep right, or that have never run under it."""

from collections.abc import Iterator
from importlib.metadata import version
from typing import Any

import torch.distributed as dist
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.components.optim import Optim
from torchtitan.components.optim.optimizer import Adam, AdamW, OptimizersContainer
from torchtitan.models.common import aux_loss
from torchtitan.models.common.moe import MoE
from torchtitan.quantization.utils import has_quantization
from torchtitan.tools import utils

from driftsum import ConfigError

# These lists are complete only for the releases whose options somebody has read.
_RELEASES = "0.4."
_UNTRIED = "has never run with replicas"


def check_config(config: Any) -> None:
    if problems := list(_problems(config)):
        raise ConfigError(
            "TorchTitan can't run with replicas like this:\n- " + "\n- ".join(problems)
        )


def check_hooks(optimizers: Any) -> None:
    """Dense models may have the hook for auxiliary losses too, where it does nothing."""
    for hooks in (optimizers._optimizer_step_pre_hooks, optimizers._optimizer_step_post_hooks):
        for hook in hooks.values():
            if getattr(hook, "__module__", None) != aux_loss.__name__:
                raise ConfigError(
                    f"the model hooks {hook!r} into the optimizer's step. An update may use only "
                    "the averaged gradients and what all replicas share, and can't communicate"
                )


def _problems(config: Any) -> Iterator[str]:
    if not (release := version("torchtitan")).startswith(_RELEASES):
        yield f"this is TorchTitan {release}, and only {_RELEASES}x is supported"
    backend = dist.Backend.default_device_backend_map.get(utils.device_type)
    if dist.is_initialized() or backend == "driftsum" or config.comm.backend != "default":
        yield "TorchTitan must start torch.distributed itself, with its usual backend"
    if not config.training.disable_cuda_graphs:
        yield f"set training.disable_cuda_graphs, since a CUDA graph {_UNTRIED}"
    if config.create_seed_checkpoint:
        yield "create_seed_checkpoint needs one process: use the recipe without with_replicas"
    if config.override.imports:
        yield "override.imports would change the configuration after this check: edit the recipe"
    if any(any(config.model.traverse(it.Config)) for it in (MoE, aux_loss.AuxLoss)):
        yield "experts and auxiliary losses keep statistics that would differ between replicas"

    optim, checkpointer = config.optim, config.checkpointer
    kinds = [type(optim), type(optim.optimizer), *map(type, optim.optimizer.optimizers)]
    for kind in set(kinds) - {it.Config for it in (Optim, OptimizersContainer, Adam, AdamW)}:
        yield f"{kind.__qualname__} may communicate in its update: use Adam or AdamW"

    untried = {
        "optim.ema": optim.ema,
        "sdc_replayer": config.sdc_replayer,
        "dist_moe_runtime": config.dist_moe_runtime,
        "training.enable_cpu_offload": config.training.enable_cpu_offload,
        "a quantized model": has_quantization(config.model),
    }
    if checkpointer:
        is_pinned = getattr(checkpointer, "async_mode", None) == "async_with_pinned_mem"
        untried['checkpointer.async_mode="async_with_pinned_mem"'] = is_pinned
        untried["checkpointer.last_save_in_hf"] = checkpointer.last_save_in_hf
        untried[type(checkpointer).__qualname__] = (
            type(checkpointer) is not CheckpointManager.Config
        )
    yield from (f"{name} {_UNTRIED}" for name, is_used in untried.items() if is_used)
