"""A DDP communication hook for steps that may lack ranks."""

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import GradBucket

from driftsum.torch._backend.registration import group_or_default


def average_hook(
    group: dist.ProcessGroup | None, bucket: GradBucket
) -> torch.futures.Future[torch.Tensor]:
    """Averages a bucket over the members of its step, where DDP would divide by the world size.

    Install it with `model.register_comm_hook(None, average_hook)`; the first argument is DDP's
    process group, or None for the default one.
    """
    work = group_or_default(group).average_members(bucket.buffer())
    return work.get_future().then(lambda future: future.wait()[0])
