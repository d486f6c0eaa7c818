"""Models, meshes and optimizers that `Replica` can't keep right, and refuses at the start."""

import os
import re
from collections.abc import Sequence

import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.tensor import DTensor
from torch.nn.parallel import DistributedDataParallel
from torch.optim import LBFGS, Optimizer
from torch.utils.data import DataLoader

from driftsum import Communicator, ConfigError
from driftsum.torch._backend.policy import Policy
from driftsum.torch._state.carried import Stateful, groups_of

_PIPELINE = re.compile(r"(^|_)pp($|_)|pipe|stage", re.IGNORECASE)


def spans_replicas(parameter: Tensor, replica_size: int) -> bool:
    """Whether its mesh reaches into other replicas, as under HSDP. Refuses a mesh that is askew."""
    if not isinstance(parameter, DTensor):
        return False
    replicas = parameter.device_mesh.mesh // replica_size
    if replicas.min() == replicas.max():
        return False
    for dimension, placement in enumerate(parameter.placements):
        if not placement.is_replicate() and replicas.diff(dim=dimension).any():
            raise ConfigError(
                f"a parameter is sharded over more than the {replica_size} consecutive ranks of a "
                "replica. Check replica_size, and put the mesh's replicate dimension first"
            )
    return True


def check_stages(model: nn.Module, replica_size: int) -> None:
    """Stages that look alike would pass for replicas, and all get the first one's weights."""
    for mesh in {it.device_mesh for it in model.parameters() if isinstance(it, DTensor)}:
        root = mesh._get_root_mesh()
        for dimension, name in enumerate(root.mesh_dim_names or ()):
            if _PIPELINE.search(name) and (root.mesh // replica_size).diff(dim=dimension).any():
                raise ConfigError(
                    f'the mesh\'s dimension "{name}" puts the stages of a pipeline in different '
                    "replicas, but a replica is consecutive ranks that hold the whole model. Put "
                    "the replicate dimension first, and count all stages in replica_size"
                )


def check_ddp(ddp: DistributedDataParallel, replica_size: int) -> None:
    if ddp.static_graph:
        raise ConfigError("Replica can't take over DDP with static_graph=True")
    if getattr(ddp, "_delay_all_reduce_params", None):
        raise ConfigError("Replica can't take over DDP with delay_all_reduce_named_params")
    ranks = dist.get_process_group_ranks(ddp.process_group)
    if len({rank // replica_size for rank in ranks}) < len(ranks):
        raise ConfigError(
            f"DDP averages within a replica of {replica_size} ranks, but Replica takes it over and "
            "averages only across replicas. If each rank holds the whole model, set replica_size=1"
        )


def check_optimizer(optimizer: Optimizer, model: nn.Module, state: Sequence[Stateful]) -> None:
    if isinstance(optimizer, LBFGS):
        raise ConfigError("LBFGS computes gradients within its step, where Replica averages none")
    known = set(map(id, model.parameters()))
    if any(id(it) not in known for group in groups_of(optimizer) for it in group["params"]):
        raise ConfigError(
            "the optimizer has a parameter that isn't in the model, so Replica would neither "
            "average its gradient nor heal it. Register it in the model, or pass an "
            "nn.ModuleList that holds both. Make the optimizer after sharding the model"
        )
    if any(isinstance(part, DataLoader) for part in state):
        raise ConfigError(
            "`state` is the same in all replicas, and a loader's place is each rank's own. Read "
            "the loader through driftsum.torch.Batches, which resumes it"
        )


def check_earlier_replica(comm: Communicator, policy: Policy) -> None:
    if may_heal(comm, policy):
        raise ConfigError(
            "this Replica trains after a later one was made, but a heal carries only the newest "
            "one's state. To train two models by turns, give one Replica an nn.ModuleList of both, "
            "the second optimizer in `state`, and an `update` that steps them"
        )


def may_heal(comm: Communicator, policy: Policy) -> bool:
    return policy.may_lose_replicas or (
        comm._native.is_restarted()
        or os.environ.get("TORCHELASTIC_MAX_RESTARTS", "0") != "0"
        or _is_launched_apart(comm)
    )


def _is_launched_apart(comm: Communicator) -> bool:
    """A launcher of this replica alone can't say whether something will start it again."""
    is_apart = int(os.environ.get("WORLD_SIZE") or comm.world_size) < comm.world_size
    return is_apart and comm._native.allows_replacements()
