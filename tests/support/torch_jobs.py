"""Jobs of the harness whose ranks have started `torch.distributed`, and their replacements."""

import os
import signal

import torch
import torch.distributed as dist
from harness import HANG_SECONDS, MEMORY, until
from torch import nn

import driftsum.torch
from driftsum.torch import Replica

LAYOUT = [[0], [1], [2]]
PAIRS = [[0, 1], [2, 3]]


def start(job, ranks):
    def init(settings):
        torch.set_num_threads(1)
        MEMORY.comm = driftsum.torch.init_process_group(**settings)

    for rank in ranks:
        job[rank].start(lambda _, settings=job[rank].settings: init(settings))
    job.results(ranks)


def started(launch, layout=LAYOUT, **settings):
    job = launch(layout, init=False, **{"replica_size": 1, "patience": HANG_SECONDS} | settings)
    start(job, range(sum(map(len, layout))))
    return job


def started_warm(launch, layout, **settings):
    """For a short `timeout`, which PyTorch's slow imports must not count against."""

    def import_everything(_):
        torch.optim.SGD(nn.Linear(1, 1).parameters()).step()
        return Replica.__name__

    job = launch(layout, init=False, **{"replica_size": 1, "patience": HANG_SECONDS} | settings)
    job.run(import_everything)
    start(job, range(sum(map(len, layout))))
    return job


def replace(job, rank):
    job[rank].process.wait(HANG_SECONDS)
    job._ranks[rank] = job.spawn(job[rank].settings)
    start(job, [rank])


def die(rank):
    if dist.get_rank() == rank and not MEMORY.comm.joined_late:
        os.kill(os.getpid(), signal.SIGKILL)


def batch(iteration, rank):
    return torch.randn(6, 8, generator=torch.Generator().manual_seed(iteration * 9 + rank))


def state_of(model):
    return {name: value.tolist() for name, value in model.state_dict().items()}


def with_a_replacement(job, victim, script, after=None):
    """The replacement starts once the file `after` exists."""
    job.start(script)
    # If one of the others has ended, that is with an error, which `results` raises.
    others = [rank for rank in job if rank is not job[victim]]
    until(lambda: after is None or after.exists() or any(it.is_done() for it in others))
    replace(job, victim)
    job[victim].start(script)
    return job.results()


def wait_for_all(replica, marker):
    marker.touch()
    assert replica.wait_for_all(HANG_SECONDS) == []
