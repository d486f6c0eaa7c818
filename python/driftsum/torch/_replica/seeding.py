"""Seeds the global generators before each body, from the script's seeds and the iteration.

So a body draws the same numbers in every attempt and in every process of its rank, and ranks that
the script has seeded alike draw alike. A loop leaves the generators as it found them.

DTensor has no generator of its own. It reads the current GPU's, and needs one seed on all ranks of
a mesh. Unless the script has told it a seed, its first random operation broadcasts rank 0's. No
replacement takes part in that, and it may come in a body. So a seed that all ranks are seen to have
becomes part of the job's history, and lasts.
"""

import contextlib
from collections.abc import Iterator

import torch
from torch import nn

from driftsum.torch._backend.setup import SeedBroadcast
from driftsum.torch._replica import batch_seeds
from driftsum.torch._replica.position import Position
from driftsum.torch._state.carried import gpus_of

# `Seeds.at` has 0 and 1.
BODIES, RECORDS = 2, 3


def gpu_generators(model: nn.Module) -> list[torch.Generator]:
    """The current GPU's comes first."""
    gpus = sorted(gpus_of(model), key=lambda it: it.index != torch.cuda.current_device())
    return [torch.cuda.default_generators[it.index] for it in gpus]


class Seeding:
    def __init__(self, model: nn.Module, position: Position, broadcast: SeedBroadcast) -> None:
        self._model, self._position, self._broadcast = model, position, broadcast
        self._on_cpu = batch_seeds.Seeds(0, 0, 0)
        # While a loop runs: each GPU's generator, with the script's seed and state.
        self._on_gpus: list[tuple[torch.Generator, int, torch.Tensor]] = []
        self._was_broadcast = False

    @contextlib.contextmanager
    def loop(self) -> Iterator[None]:
        self._on_gpus = list(map(_as_it_is, gpu_generators(self._model)))
        if self._gpu_seed() != self._position.history.gpu_seed:
            self._position.history.gpu_seed = None
        try:
            with batch_seeds.set_aside() as self._on_cpu:
                yield
        finally:
            for generator, _, state in self._on_gpus:
                generator.set_state(state)

    def seed(self, stream: int, iteration: int) -> None:
        batch_seeds.Seeds(*(hash((it, stream, iteration)) for it in self._on_cpu)).apply()
        for generator, seed, _ in self._on_gpus:
            generator.manual_seed(hash((seed, stream, iteration)))
        self._was_broadcast = self._broadcast.state_dict()

    def keep_broadcast_seed(self) -> None:
        """After the script's code for a committed attempt, in which DTensor may have begun."""
        if self._on_gpus and self._broadcast.state_dict() and not self._was_broadcast:
            self._position.history.gpu_seed = self._on_gpus[0][0].initial_seed()
            self.take_the_jobs_seed()

    def take_the_jobs_seed(self) -> None:
        seed = self._position.history.gpu_seed
        if self._on_gpus and seed not in (None, self._gpu_seed()):
            self._on_gpus[0] = _as_it_is(self._on_gpus[0][0].manual_seed(seed))

    def votes(self) -> dict[str, int]:
        seed = self._gpu_seed() if self._broadcast.state_dict() else None
        return {"gpu_seed": -1 if seed is None else seed % (1 << 62)}

    def hear(self, bounds: dict[str, tuple[int, int]]) -> None:
        least, most = bounds["gpu_seed"]
        self._position.history.gpu_seed = self._gpu_seed() if least == most != -1 else None

    def _gpu_seed(self) -> int | None:
        return self._on_gpus[0][1] if self._on_gpus else None


def _as_it_is(generator: torch.Generator) -> tuple[torch.Generator, int, torch.Tensor]:
    return generator, generator.initial_seed(), generator.get_state()
