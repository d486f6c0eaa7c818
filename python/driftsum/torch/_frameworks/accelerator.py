"""Accelerate's collectives and loaders on the `Team`. The Hugging Face Trainer uses them too."""

import contextlib
import copy
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

import accelerate
import torch
from accelerate.data_loader import DataLoaderShard
from accelerate.utils import DistributedType, operations
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader, IterableDataset

from driftsum import ConfigError
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.dealt import Dealt
from driftsum.torch._frameworks.epochs import Epochs, batch_size_of
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team, join
from driftsum.torch._replica.batch_seeds import Seeds, Stream, of_generator
from driftsum.torch._replica.reading import opened

_Result = TypeVar("_Result")
# An evaluation's loader draws the same in every run and on every rank, as for a language model's
# masks. So its figures don't depend on which rank has read which batch.
_SEEDS = Seeds(0, 0, 0)
PLACE_FILE = "driftsum_place.json"


class TeamAccelerator(accelerate.Accelerator):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        self.team = join()
        super().__init__(*arguments, **options)
        kind, layout = self.distributed_type, self.parallelism_config
        is_split = layout is not None and layout.total_size > layout.dp_replicate_size
        if is_split or not (kind is DistributedType.NO or kind.name.startswith("MULTI_")):
            raise ConfigError(
                f"under {kind.name} a rank holds only a part of the model, which this adapter "
                "can't heal. Use driftsum.torch.Replica with FSDP2, or Driftsum as a plain backend"
            )
        if self.num_processes != self.team.world_size:
            raise ConfigError(
                f"the job has {self.team.world_size} ranks, but Accelerate has found no GPU, and "
                "takes each for a run of its own. Pass cpu=True, or the Trainer's use_cpu=True"
            )

    def prepare_model(self, *arguments: Any, **options: Any) -> Any:
        quiet = functools.partialmethod(DistributedDataParallel.__init__, init_sync=False)
        with patched(DistributedDataParallel, __init__=quiet):
            return super().prepare_model(*arguments, **options)

    def prepare_data_loader(self, data_loader: Any, *arguments: Any, **options: Any) -> Any:
        if type(data_loader) is Loader:
            return super().prepare_data_loader(data_loader, *arguments, **options)
        if self.dispatch_batches or self.use_stateful_dataloader:
            raise ConfigError(
                "each rank must be able to find any of its batches by itself, so turn "
                "dispatch_batches and use_stateful_dataloader off. Driftsum keeps the place"
            )
        collate = data_loader.collate_fn
        # The Trainer may have wrapped it, to leave columns out.
        inner = getattr(collate, "data_collator", collate)
        if hasattr(inner, "create_rng") and inner.seed is not None:
            data_loader = copy.copy(data_loader)
            data_loader.collate_fn = functools.partial(_collate_by_place, collate, inner)
        with patched(self.dataloader_config, dispatch_batches=False):
            shard = super().prepare_data_loader(data_loader, *arguments, **options)
        loader: Any = object.__new__(Loader)
        self._dataloaders[-1] = loader
        loader.__dict__.update(
            vars(shard), whole=data_loader, read=self._read, readers=self._readers
        )
        loader._is_accelerate_prepared, loader.config = True, copy.copy(self.dataloader_config)
        is_stream = isinstance(data_loader.dataset, IterableDataset)
        if is_stream and self.dispatch_batches is None and self.team.world_size > 1:
            loader.dealt = Dealt(
                data_loader, self.team.rank, self.team.world_size, self.split_batches
            )
        return loader

    def gather(self, tensor: Any) -> Any:
        def gather_one(it: torch.Tensor) -> torch.Tensor:
            return self.team.for_script(torch.cat(self.team.gather(it if it.dim() else it[None])))

        return operations.recursively_apply(gather_one, tensor, error_on_other_type=True)

    def gather_for_metrics(self, *arguments: Any, **options: Any) -> Any:
        """Over a whole evaluation it gives the same rows for any ranks. `gather` adds padding."""
        with (
            patched(accelerate.accelerator, gather_object=self._gather_objects),
            self.team.excused(self.team.is_repeating),
        ):
            return super().gather_for_metrics(*arguments, **options)

    def pad_across_processes(self, *arguments: Any, **options: Any) -> Any:
        with patched(operations, gather=self.gather), self.team.excused(self.team.is_repeating):
            return super().pad_across_processes(*arguments, **options)

    def reduce(self, tensor: Any, reduction: str = "sum", scale: float = 1.0) -> Any:
        """As in Accelerate, `scale` is only for XLA, and the reduction "none" is a sum."""
        op = "sum" if reduction == "none" else reduction
        return self.team.for_script(
            operations.recursively_apply(self.team.reduce, tensor, error_on_other_type=True, op=op),
            op=op,
        )

    def wait_for_everyone(self) -> None:
        self.team.barrier("wait_for_everyone()")

    @contextlib.contextmanager
    def local_main_process_first(self) -> Iterator[None]:
        """A replacement leaves Accelerate's own barriers out."""
        if not self.is_local_main_process:
            self.team.milestones.reach("local_main_process_first()")
        with super().local_main_process_first():
            yield
        if self.is_local_main_process:
            self.team.milestones.reach("local_main_process_first()")

    @contextlib.contextmanager
    def as_only_process(self) -> Iterator[None]:
        """The frameworks' code for saving writes nothing unless it takes itself for rank 0."""
        alone = {"process_index": 0, "local_process_index": 0, "num_processes": 1}
        with (
            patched(accelerate.PartialState(), distributed_type=DistributedType.NO, **alone),
            patched(self.state, **alone),
            patched(torch.distributed, get_rank=lambda group=None: 0),
        ):
            yield

    def publish(self, folder: Any, write: Callable[[str], object]) -> None:
        files.publish(self.team, folder, self.as_only_process()(lambda draft: write(str(draft))))

    def _gather_objects(self, items: Iterable[_Result]) -> list[_Result]:
        return self.team.for_script([it for own in self.team.gather_objects(items) for it in own])

    def _read(self, loader: "Loader") -> Iterator[Any]:
        return loader.share(self.team.ranks, self.team)

    def _readers(self, loader: "Loader") -> tuple[int, int]:
        """Among how many ranks `_read` shares it out, and how many the job has."""
        world = self.team.world_size
        return len(self.team.ranks) if self.team.is_repeating else world, world


class Loader(DataLoaderShard):
    """A prepared loader, which its accelerator reads in one of the two ways below."""

    whole: DataLoader[Any]
    """As the script has made it."""
    read: Callable[["Loader"], Iterator[Any]]
    readers: Callable[["Loader"], tuple[int, int]]
    config: accelerate.DataLoaderConfiguration
    dealt: Dealt | None = None
    """This rank's part of a stream that Accelerate would have rank 0 read for all."""
    forward_seed: int | None = None
    """If set, what the model draws for a batch of `share` depends only on this and the batch."""

    def __len__(self) -> int:
        count, world = self.readers(self)
        if count == world:
            return len(self.base_dataloader if self.dealt is None else self.dealt)
        return -(-(len(self.whole) if self._is_stream else len(self._plan(world))) // count)

    def __iter__(self) -> Iterator[Any]:
        return self.read(self)

    @property
    def _is_stream(self) -> bool:
        return isinstance(self.whole.dataset, IterableDataset) or not self.whole.batch_sampler

    @property
    def seed(self) -> int:
        if self.dealt is not None:
            return torch.initial_seed()
        generator = self.synchronized_generator
        return 0 if generator is None else of_generator(generator)

    def rows_per_rank(self, world: int) -> int:
        return max(batch_size_of(self.whole) // (world if self.config.split_batches else 1), 1)

    def for_training(self, seed: int, undealt: Callable[[], int]) -> Callable[[int], Epochs]:
        """Gives each epoch's data. All ranks must shuffle alike, without Accelerate's broadcasts.

        Earlier releases had no `Dealt`. The epoch that one has begun, `undealt`, ends in its way.
        """
        if self.synchronized_generator is not None:
            self.synchronized_generator.manual_seed(seed)
        shard = Epochs(self.base_dataloader)
        usual = shard if self.dealt is None else Epochs(self.dealt, seed=seed)
        return lambda epoch: shard if epoch == undealt() else usual

    def on_device(self, batch: Any) -> Any:
        if self.device is None:
            return batch
        return operations.send_to_device(batch, self.device, non_blocking=self._non_blocking)

    def share(self, ranks: list[int], team: Team) -> Iterator[Any]:
        """For evaluation: the whole loader's batches, dealt to `ranks` in turn.

        The batches are the same for any number of ranks, and gathers give them in the same order.
        """
        deal = self._deal_stream if self._is_stream else self._deal_indices
        own, count = ranks.index(team.rank), len(ranks)
        self.begin()
        try:
            for turn, (batch, remainder) in enumerate(deal(own, count, team.world_size)):
                self.end_of_dataloader = remainder is not None or team.is_spoilt
                self.remainder = remainder or -1
                with self._seeded(own + turn * count):
                    yield self.on_device(batch)
                if self.end_of_dataloader:
                    return
        finally:
            self.end()

    @contextlib.contextmanager
    def _seeded(self, number: int) -> Iterator[None]:
        if (seed := self.forward_seed) is None:
            yield
            return
        gpus = [self.device] if self.device is not None and self.device.type == "cuda" else []
        with torch.random.fork_rng(gpus), Stream(Seeds(seed, seed, seed), number).drawing():
            if gpus:
                torch.cuda.manual_seed(torch.initial_seed())
            yield

    def _plan(self, world: int) -> list[list[Any]]:
        """The rows of all ranks' batches."""
        with Stream(_SEEDS, -1).drawing():
            batches = [list(it) for it in self.whole.batch_sampler or ()]
        if self.config.split_batches and (size := self._size(world)):
            batches = [it[at : at + size] for it in batches for at in range(0, len(it), size)]
        if self.whole.drop_last:
            del batches[len(batches) - len(batches) % world :]
        return batches

    def _size(self, world: int) -> int:
        return (self.whole.batch_size or 0) // (world if self.config.split_batches else 1)

    def _deal_indices(self, own: int, count: int, world: int) -> Iterator[tuple[Any, int | None]]:
        """With the last batch comes the number of that round's rows which are no padding."""
        if not (batches := self._plan(world)):
            return
        last_round = (len(batches) - 1) // count * count
        remainder = sum(map(len, batches[last_round:]))
        if self.config.even_batches and world > 1 and (size := self._size(world)):
            # Accelerate fills the last batch up from the first, which shows in its mean loss.
            batches[-1] = (batches[-1] + batches[0] * size)[:size]
        # If all ranks together have even shares, the script may gather after each batch.
        is_even = self.config.even_batches or len(batches) % world == 0
        numbers = range(own, last_round + count if is_even else len(batches), count)
        loader = copy.copy(self.whole)
        share = [_Indices(batches[it % len(batches)], it) for it in numbers]
        vars(loader).update(batch_sampler=share, _iterator=None, in_order=True)
        with Stream(_SEEDS, -1).drawing():
            source = iter(loader)
        for number in numbers:
            with Stream(_SEEDS, number).drawing():
                batch = next(source)
            yield batch, remainder * (number >= last_round) if number == numbers[-1] else None

    def _deal_stream(self, own: int, count: int, world: int) -> Iterator[tuple[Any, int | None]]:
        with (stream := Stream(_SEEDS, -1)).drawing():
            source = stream.each(opened(self.whole))
        batches = list(itertools.islice(source, count))
        while batches:
            following = list(itertools.islice(source, count))
            rows = None if following else sum(map(operations.find_batch_size, batches))
            yield batches[own % len(batches)], rows
            batches = following


def _collate_by_place(collate: Any, inner: Any, rows: Any) -> Any:
    """A seeded collator of transformers' has a generator, which a replacement would begin again."""
    with patched(inner, seed=inner.seed + int(torch.randint(1 << 31, ())), generator=None):
        return collate(rows)


class _Indices(list[Any]):
    """A batch's. A worker unpickles them just before it loads the batch, and that seeds it."""

    def __init__(self, indices: list[Any], number: int) -> None:
        super().__init__(indices)
        self._number = number

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrive, (list(self), self._number)


def _arrive(indices: list[Any], number: int) -> list[Any]:
    _SEEDS.at(number).apply()
    return indices
