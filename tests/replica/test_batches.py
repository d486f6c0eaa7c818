"""`Batches` gives an iteration the same data in every attempt, and in every process."""

import random
from collections import UserDict, namedtuple
from dataclasses import dataclass

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from torch import nn, optim  # noqa: E402
from torch.utils.data import DataLoader, RandomSampler, get_worker_info  # noqa: E402
from torch_jobs import (  # noqa: E402
    die,
    started,
    state_of,
    with_a_replacement,
)

from driftsum.torch import Batches, Replica  # noqa: E402


def seed_all(seed):
    torch.manual_seed(seed)
    np.random.seed(seed)
    random.seed(seed)


class Augmented(torch.utils.data.Dataset):
    def __len__(self):
        return 12

    def __getitem__(self, index):
        return torch.tensor([index, torch.rand(()), np.random.rand(), random.random()]).float()


class Shuffled:
    def __init__(self, shuffle):
        self.shuffle = shuffle

    def __len__(self):
        return 12

    def __iter__(self):
        self.shuffle(order := list(range(12)))
        return iter(order)


class Drawn(Shuffled):
    def __iter__(self):
        return (random.randrange(6) + int(torch.randint(6, ())) for _ in range(12))


@pytest.mark.parametrize("kind", ["own generator", "numpy", "python", "one by one"])
def test_a_replacement_shuffles_an_epoch_as_its_predecessor_did(kind):
    def batches(seed=0):
        seed_all(seed)
        sampler = {
            "own generator": RandomSampler(
                range(12), generator=torch.Generator().manual_seed(seed)
            ),
            "numpy": Shuffled(np.random.shuffle),
            "python": Shuffled(random.shuffle),
            "one by one": Drawn(None),
        }[kind]
        torch.manual_seed(0)
        return Batches(DataLoader(range(12), 6, sampler=sampler))

    whole = batches()
    expected = [whole[iteration].tolist() for iteration in range(6)]
    assert expected[:2] != expected[2:4] != expected[4:]
    assert batches()[5].tolist() == expected[5]
    assert batches(seed=1)[5].tolist() != expected[5]


def test_workers_transform_a_batch_alike_wherever_they_began(launch):
    def script(_):
        def batches(seed=0):
            torch.manual_seed(0)

            def seed_worker(number):
                assert isinstance(get_worker_info().dataset, Augmented)
                np.random.seed(seed * 10 + number)

            options = {"worker_init_fn": seed_worker, "multiprocessing_context": "fork"}
            return Batches(DataLoader(Augmented(), 2, num_workers=2, **options))

        whole = batches()
        expected = [whole[iteration].tolist() for iteration in range(12)]
        draws = [draw for batch in expected for row in batch for draw in row[1:]]
        assert len(set(draws)) == len(draws)
        resumed = batches()
        for iteration in (3, 4, 5, 6, 10, 1):
            assert resumed[iteration].tolist() == expected[iteration]
        assert batches(seed=1)[0].tolist() != expected[0]

    launch([[0]], init=False).run(script)


Pair = namedtuple("Pair", "inputs rest")


@dataclass(frozen=True)
class Labelled:
    labels: np.ndarray


def test_a_batch_that_the_body_has_changed_is_given_again_as_it_was():
    batch = UserDict(pair=Pair(torch.ones(2), [Labelled(np.ones(2)), "text"]))
    batches = Batches([batch])
    for _ in range(3):
        pair = batches[0].pop("pair")
        assert pair.inputs.tolist() == pair.rest[0].labels.tolist() == [1, 1]
        assert pair.rest.pop() == "text"
        pair.inputs.zero_()
        pair.rest[0].labels.fill(0)


def test_a_survivor_and_a_replacement_read_what_an_undisturbed_run_does(launch):
    """Both ranks are seeded alike, as those of a tensor-parallel group are."""

    def trainer(victim):
        def script(_):
            seed_all(0)
            model = nn.Linear(4, 1)
            replica = Replica(model, optim.SGD(model.parameters(), lr=0.1))
            for count in (3, 8):
                batches = Batches(DataLoader(Augmented(), 2, shuffle=True))
                for iteration in replica.iterations(count):
                    torch.manual_seed(100 + iteration)
                    inputs = batches[iteration].div_(12)
                    if iteration == 5:
                        die(victim)
                    model(inputs).square().mean().backward()
            return state_of(model)

        return script

    job = started(launch, [[0], [1]])
    assert with_a_replacement(job, 1, trainer(1)) == job.run(trainer(None))


@pytest.mark.parametrize("owner", ["loader", "sampler"])
def test_a_loader_that_an_earlier_loop_has_read_is_shuffled_as_a_fresh_one_is(owner):
    """A replacement skips the earlier loop."""

    def loader():
        generator = torch.Generator().manual_seed(3)
        if owner == "loader":
            return DataLoader(range(12), 6, shuffle=True, generator=generator)
        return DataLoader(range(12), 6, sampler=RandomSampler(range(12), generator=generator))

    Batches(used := loader())[0]
    assert Batches(used)[3].tolist() == Batches(loader())[3].tolist()


@pytest.mark.parametrize("options", [{"replacement": True}, {"num_samples": 400}])
def test_an_evaluation_that_shares_the_samplers_generator_leaves_the_batches_alone(options):
    """These samplers draw all through an epoch. A replacement has not run the evaluations."""

    def read(iterations, evaluates):
        generator = torch.Generator().manual_seed(3)
        sampler = RandomSampler(range(100), generator=generator, **options)
        batches, seen, draws = Batches(DataLoader(range(100), 10, sampler=sampler)), [], set()
        for iteration in iterations:
            seen.append(batches[iteration].tolist())
            if evaluates:
                list(DataLoader(range(4), generator=generator))
                draws.add(torch.rand(1, generator=generator).item())
        assert len(draws) == evaluates * len(seen)
        return seen

    assert read(range(25), True)[7:] == read(range(7, 25), False)
