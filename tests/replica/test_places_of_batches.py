"""A batch depends only on its loader and its place there."""

import random
import threading
from contextlib import nullcontext

import pytest

torch = pytest.importorskip("torch")

from test_batches import seed_all  # noqa: E402
from torch.utils.data import DataLoader, IterableDataset  # noqa: E402
from torch_jobs import started  # noqa: E402

from driftsum import ConfigError  # noqa: E402
from driftsum.torch import Batches, Replica  # noqa: E402
from driftsum.torch._replica.batch_seeds import count_loaders_anew  # noqa: E402


def test_two_loaders_shuffle_alike_only_if_the_script_seeds_them_alike():
    def first_batch(loader):
        return Batches(loader)[0].tolist()

    loaders = [DataLoader(range(50), 50, shuffle=True) for _ in range(3)]
    seed_all(77)
    first, second = map(first_batch, loaders[:2])
    assert first != second == first_batch(loaders[1])
    seed_all(77)
    assert first_batch(loaders[2]) == first


@pytest.mark.parametrize("earlier", [0, 1, 623, 624, 625])
def test_wrapping_a_loader_changes_no_draw(earlier):
    """Or a ported script would build another model than the original does."""
    seed_all(79)
    expected = torch.rand(2000)
    seed_all(79)
    first = torch.rand(earlier)
    Batches(DataLoader(range(4), shuffle=True))
    assert torch.equal(torch.cat([first, torch.rand(2000 - earlier)]), expected)


class Stream(IterableDataset):
    def __iter__(self):
        yield from random.sample(range(20), 20)


class Packing:
    """Its epochs have 3 to 9 batches, and `len` is only a guess."""

    def __len__(self):
        return 6

    def __iter__(self):
        return ([it] for it in random.sample(range(20), random.randint(3, 9)))


@pytest.mark.parametrize(
    "options", [{"batch_size": 4}, {"batch_sampler": Packing()}], ids=["stream", "packs"]
)
def test_a_replacement_finds_every_batch_wherever_it_begins(options):
    def batches():
        seed_all(78)
        return Batches(DataLoader(Stream() if "batch_size" in options else range(20), **options))

    whole, jumping = batches(), batches()
    expected = [whole[i].tolist() for i in range(30)]
    for i in [*range(0, 30, 4), *range(29, 0, -3)]:
        fresh = batches()
        seed_all(i)
        assert fresh[i].tolist() == jumping[i].tolist() == expected[i]


class Pack:
    def __init__(self, rest):
        self.targets, self.rest = torch.ones(100)[:2], rest


@pytest.mark.parametrize("rest", [None, threading.Lock()], ids=["plain", "with a lock"])
def test_a_batch_of_the_scripts_own_class_is_given_again_as_it_was(rest):
    batches = Batches([Pack(rest)])
    for _ in range(3):
        pack = batches[0]
        assert pack.targets.tolist() == [1, 1]
        pack.targets = pack.targets.div_(2) + 1
    assert batches[0].targets.untyped_storage().nbytes() == 8


def test_an_object_that_a_batch_only_names_is_given_again_itself():
    task = Pack([random.Random(), {"labels": ["yes", "no"]}])
    task.itself = task
    batches = Batches([Pack({"task": task})])
    for _ in range(3):
        pack = batches[0]
        assert pack.rest["task"] is task and pack.targets.tolist() == [1, 1]
        pack.targets += 1


class Forwarding:
    __slots__ = ("fields",)

    def __init__(self, **fields):
        self.fields = fields

    def __getattr__(self, name):
        if name in self.fields:
            return self.fields[name]
        raise AttributeError(name)


def test_a_changed_object_deep_in_a_batch_is_given_again_as_it_was():
    batches = Batches([{"rows": [Pack(Forwarding(tokens=[1]))]}])
    for _ in range(3):
        tokens = batches[0]["rows"][0].rest.tokens
        assert tokens == [1]
        tokens.append(2)


def test_an_epochs_loaders_shuffle_alike_whatever_a_resumed_script_has_left_out():
    def last_orders(epochs, has_loops):
        def wrapped():
            return Batches(DataLoader(range(50), 50, shuffle=True))

        seed_all(80)
        lasting = wrapped()
        for _ in range(epochs):
            pair = wrapped(), wrapped()
            if has_loops:
                count_loaders_anew()
        count_loaders_anew()
        return [tuple(it[0].tolist()) for it in (lasting, *pair)]

    assert len(set(calm := last_orders(3, True))) == 3
    assert last_orders(1, True) == calm
    assert last_orders(3, False)[1:] == calm[1:]


@pytest.mark.parametrize("case", ["both", "only the new one", "not shuffled", "own generator"])
def test_loaders_with_a_loop_between_their_wrappings_never_pair_alike(launch, case):
    def script(_):
        def wrapped(**options):
            return Batches(DataLoader(range(50), 50, shuffle=case != "not shuffled", **options))

        def body(i):
            pairs.append((new[i].tolist(), case == "only the new one" or old[i].tolist()))

        model, pairs, old = torch.nn.Linear(1, 1), [], wrapped()
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        replica.run(2, lambda i: old[i])
        new = wrapped(generator=torch.Generator().manual_seed(1) if "own" in case else None)
        if case == "both":
            with pytest.raises(ConfigError, match="would shuffle alike"):
                replica.run(4, body)
        else:
            replica.run(4, body)
        return sum(one == other for one, other in pairs)

    assert started(launch, [[0]]).run(script) == [2 * (case == "not shuffled")]


@pytest.mark.parametrize("case", ["two", "one twice", "one in on_commit"])
def test_loaders_that_are_wrapped_in_a_loop_never_pair_alike(launch, case):
    def script(_):
        def read(i, loader=None):
            return Batches(loader or DataLoader(range(50), 50, shuffle=True))[i].tolist()

        def body(i):
            loader = DataLoader(range(50), 50, shuffle=True)
            first = read(i, loader)
            if case != "one in on_commit":
                assert first == read(i, loader if case == "one twice" else None)

        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(model.parameters())
        replica = Replica(model, optimizer, on_commit=lambda it: read(it.iteration))
        with pytest.raises(ConfigError, match="alike") if case == "two" else nullcontext():
            replica.run(3, body)

    started(launch, [[0]]).run(script)
