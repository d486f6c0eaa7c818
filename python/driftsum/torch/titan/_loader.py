"""A TorchTitan loader whose place outlives its process."""

import contextlib
import io
import itertools
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from types import SimpleNamespace
from typing import Any

import torch
from torchtitan.components.data.loader import BaseDataLoader
from torchtitan.components.validator import Validator

from driftsum import ConfigError
from driftsum.torch._replica.reading import opened
from driftsum.torch._state.carried import unpickle


def pickle(value: object) -> bytes:
    torch.save(value, data := io.BytesIO())
    return data.getvalue()


class ReplicaLoader(BaseDataLoader):
    """Reads one replica's share of the data, and knows where every replica is in its own.

    A replica's place moves only when a step commits with that replica in it. So no batch is skipped
    or trained on twice. The places are shared state: a replacement gets its own from whoever heals
    it, and whichever replica writes a checkpoint has them all.
    """

    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):
        inner: BaseDataLoader.Config
        replica: int
        replicas: int

    def __init__(self, config: Config, *, dp_world_size: int, dp_rank: int, **rest: Any) -> None:
        self._inner = config.inner.build(
            dp_world_size=config.replicas * dp_world_size,
            dp_rank=config.replica * dp_world_size + dp_rank,
            **rest,
        )
        self.max_num_documents = self._inner.max_num_documents
        self._replica = config.replica
        # A checkpoint keeps one value for each key, and one of another layout must not fit.
        self._key = f"rank {dp_rank} of {dp_world_size} in each of {config.replicas} replicas"
        # For each replica: how many steps it has trained in, and its loader's state after them.
        self._steps = [0] * config.replicas
        self._places: list[bytes | None] = [None] * config.replicas
        self.absences = 0
        """How many steps the replicas have missed, all together."""
        self.completed_steps: Callable[[], int] | None = None
        """The job's. It is set if the data may begin again for another number of replicas."""
        # How many steps' batches lie behind `_inner`, and the last of those, for another attempt.
        self._steps_read = 0
        self._batches: list[Any] = []
        self._source: Iterator[Any] | None = None
        self.next_place = b""
        """Where this rank will be if the step whose batches it has just read commits."""

    def __iter__(self) -> Iterator[Any]:
        raise TypeError("read a ReplicaLoader step by step, with batches()")

    def batches(self, count: int) -> Iterator[Any]:
        """The `count` batches at this replica's place. They are the same until `advance`."""
        steps, place = self._steps[self._replica], self._places[self._replica]
        if self._steps_read != steps + 1:
            if self._steps_read != steps:
                assert place, "a place moves only forward"
                self._inner.load_state_dict(unpickle(place))
                self._source = None
            self._source = self._source or opened(self._inner)
            self._batches = list(itertools.islice(self._source, count))
            self.next_place, self._steps_read = pickle(self._inner.state_dict()), steps + 1
            if not steps:
                _check_readable(self.next_place)
        yield from self._batches

    def advance(self, next_places: Mapping[int, bytes]) -> None:
        """Takes the `next_place` of each replica that is in a committed step."""
        self.absences += len(self._steps) - len(next_places)
        for replica, place in next_places.items():
            self._steps[replica] += 1
            self._places[replica] = place

    def state_dict(self) -> dict[str, Any]:
        return {self._key: (tuple(self._steps), tuple(self._places), self.absences)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if self._key in state:
            steps, places, self.absences = state[self._key]
            self._steps, self._places = list(steps), list(places)
            return
        ((key, (steps, _, absences)),) = state.items()
        if not self.completed_steps:
            raise ConfigError(
                f"the checkpoint has the place in the data of {key}, and this is {self._key}. To "
                'begin the data again, put "dataloader" in checkpointer.exclude_from_loading'
            )
        count = len(self._steps)
        self._steps, self._places = [0] * count, [None] * count
        # So the job's count of tokens goes on from where it was.
        self.absences = absences + self.completed_steps() * (count - len(steps))

    def close(self) -> None:
        self._inner.close()


def validate_on_all_streams(validator: Any, replicas: int) -> None:
    """Has each replica read the batches that all would have under HSDP, so none needs another."""
    if not isinstance(validator, Validator):
        return
    inner, steps = validator.dl_config, validator.config.steps
    is_piped = validator.parallelism_context.pp_enabled
    batches = steps * (validator.parallelism.num_pp_microbatches if is_piped else 1)

    def build(*, dp_world_size: int, dp_rank: int, **rest: Any) -> Iterator[Any]:
        readers = replicas * dp_world_size
        for reader in range(dp_rank, readers, dp_world_size):
            loader = inner.build(dp_world_size=readers, dp_rank=reader, **rest)
            with contextlib.closing(loader):
                yield from itertools.islice(loader, batches)

    validator.config = replace(validator.config, steps=steps * replicas)
    validator.dl_config = SimpleNamespace(build=build, max_num_documents=inner.max_num_documents)


def _check_readable(place: bytes) -> None:
    try:
        unpickle(place)
    except Exception as error:
        raise ConfigError(
            "a replacement could not take the loader's state_dict(). It may hold only tensors, "
            f"NumPy arrays, numbers and strings, in plain containers. The cause: {error!r}"
        ) from error
