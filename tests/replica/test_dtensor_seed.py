"""DTensor's random operations need one seed on all ranks' GPUs, in every body and after a heal.

A generator of the CPU's stands in for the GPU's, and a broadcast for the one that DTensor makes.
"""

import types

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from harness import MEMORY  # noqa: E402
from scripts import assert_same_with_kills, linear, point  # noqa: E402
from torch.distributed.tensor import _random  # noqa: E402

from driftsum.torch._replica import seeding  # noqa: E402


def spread(dist, seed):
    dist.broadcast(seed, 0)


def script(begins):
    def draw():
        if not _random._rng_tracker:
            # As if DTensor's module had defined it.
            broadcast = types.FunctionType(spread.__code__, {"__name__": _random.__name__})
            broadcast(dist, state := gpu.get_state())
            gpu.set_state(state)
            _random._rng_tracker = object()
        return torch.rand((), generator=gpu).item()

    gpu, draws = torch.Generator().manual_seed(dist.get_rank()), {}
    seeding.gpu_generators = lambda _: [gpu]
    if begins == "told a seed for each stage":
        gpu.manual_seed(MEMORY.comm.shard)
        _random._rng_tracker = object()
    elif begins == "in the set-up":
        draw()
    replica = linear()[1]
    for count in (4, 6):
        for i in replica.iterations(count):
            point(f"body {i}")
            if i:
                draws[i] = draw()
            dist.barrier()
    return draws[3], draws[4], draws[5]


@pytest.mark.parametrize("killed_in", [1, 2, 3])
@pytest.mark.parametrize("begins", ["in the set-up", "in a body", "told a seed for each stage"])
def test_ranks_that_dtensor_needs_alike_draw_alike(launch, tmp_path, begins, killed_in):
    kills, settings = [(3, f"body {killed_in}")], {"ranks": 4, "replica_size": 2}
    draws = assert_same_with_kills(launch, tmp_path, lambda: script(begins), kills, **settings)
    assert draws.results == draws.results[:2] * 2 and len(set(draws.results[0])) == 3
    assert (draws.results[0] != draws.results[1]) == (begins == "told a seed for each stage")
