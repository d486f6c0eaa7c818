"""Data that is zipped with the loop, and what `update` trains beside the model."""

import functools
import itertools

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_replica_refusals import Box  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import batch, die, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Batches, Replica  # noqa: E402

ZIPPED, ITERATOR = "zipped with data", "reads from the iterator"
PARAMETER, OPTIMIZER = "trains a parameter that isn't in the model", "second optimizer (Adam)"
# Each script's name, and a part of its error's text. None means that the script is right.
SCRIPTS = {}


def expect(text):
    return lambda script: SCRIPTS.update({script.__name__: text}) or script


def data():
    return [batch(it, 0) for it in range(9)]


def bar(iterable):
    """As `tqdm` reads what it wraps. This one needs no package."""
    code = "def bar(iterable):\n for n, item in enumerate(iterable):\n  yield item"
    exec(code, scope := {"__name__": "tqdm.std"})
    return scope["bar"](iterable)


class Stream(Box):
    def __iter__(self):
        while True:
            self.value += 1
            yield (number := self.value), batch(number, 0)


def loop_over(model, wrap, **options):
    replica = Replica(model, optim.SGD(model.parameters()), **options)
    for _ in wrap(replica.iterations(4)):
        model(batch(0, 0)).sum().backward()
    assert replica.iteration == 4


def beside(model, *partners, **options):
    loop_over(model, lambda loop: zip(loop, *partners, strict=False), **options)


@expect(ZIPPED)
def a_generator(model):
    beside(model, (batch(it, 0) for it in itertools.count()))


@expect(ZIPPED)
def a_list_before_the_loop(model):
    loop_over(model, lambda loop: zip(data(), loop, strict=False))


@expect(ZIPPED)
def a_cycle_beside_a_wrapped_loop(model):
    loop_over(model, lambda it: zip(enumerate(bar(it)), itertools.cycle(data()), strict=False))


@expect(ZIPPED)
def a_bar_over_a_list(model):
    beside(model, bar(data()))


@expect(ZIPPED)
def batches_that_are_not_indexed(model):
    beside(model, Batches(data()))


@expect(ZIPPED)
def a_list_beside_a_later_loop(model):
    replica = Replica(model, optim.SGD(model.parameters()))
    replica.run(2, lambda _: None)
    list(zip(replica.iterations(4), data(), strict=False))


@expect(ZIPPED)
def a_shared_stream_that_is_read_before_the_attempt(model):
    stream = Stream(0)
    loop_over(model, lambda loop: zip(stream, loop, strict=False), state=[stream])


@expect(None)
def a_shared_stream(model):
    beside(model, stream := Stream(0), state=[stream])


@expect(None)
def counters(model):
    beside(model, itertools.count(), range(9), bar(range(9)), itertools.repeat(batch(0, 0), 9))


@expect(None)
def an_endless_range(model):
    beside(model, range(10**30))


@expect(None)
def wrappers(model):
    loop_over(model, lambda loop: map(str, enumerate(bar(loop))))


@expect(None)
def random_batches(model):
    def endless(rows):
        while True:
            yield torch.randn(rows, 8)

    beside(model, endless(6))


@expect(None)
def a_generator_that_follows_the_iteration(model):
    def following():
        while True:
            number = replica.iteration
            yield batch(number, 0)

    replica = Replica(model, optim.SGD(model.parameters()))
    list(zip(replica.iterations(4), following(), strict=False))


@expect(None)
def a_list_that_is_zipped_with_whole_loops(model):
    def epochs():
        for count in (3, 6):
            for _ in replica.iterations(count):
                pass
            yield

    replica = Replica(model, optim.SGD(model.parameters()))
    list(zip(epochs(), ["warm-up", "training"], strict=True))


@expect(None)
def a_list_without_the_check(model):
    beside(model, data(), check_loader=False)


@expect(None)
def a_break_from_a_watched_loop_ends_its_attempt(model):
    replica = Replica(model, optim.SGD(model.parameters()))
    for iteration, _ in zip(bar(replica.iterations(4)), data(), strict=False):
        if iteration:
            break
    replica.run(4, lambda _: None)


def read(source, _):
    next(source)


@expect(f"{ITERATOR} `source`")
def a_partial_as_the_body(model):
    Replica(model, optim.SGD(model.parameters())).run(4, functools.partial(read, iter(data())))


@expect(ITERATOR)
def a_partial_of_next(model):
    take = functools.partial(next, iter(data()))
    Replica(model, optim.SGD(model.parameters())).run(4, lambda _: take())


@expect(None)
def a_partial_with_indexed_data(model):
    def body(batches, iteration):
        model(batches[iteration]).sum().backward()

    Replica(model, optim.SGD(model.parameters())).run(4, functools.partial(body, data()))


def with_scale(model, scale, step, **options):
    """Averages the scale's gradient by hand, so that the replicas never differ in it."""

    def body(iteration):
        scale.grad = None
        (model(batch(iteration, dist.get_rank())) * scale).sum().backward()
        dist.all_reduce(scale.grad, dist.ReduceOp.AVG)

    first = optim.SGD(model.parameters())
    Replica(model, first, update=lambda: (first.step(), step()), **options).run(4, body)


@expect(PARAMETER)
def a_tensor_that_is_stepped_by_hand(model):
    scale = torch.ones(1, requires_grad=True)
    with_scale(model, scale, lambda: scale.data.sub_(scale.grad))


@expect(PARAMETER)
def a_parameter_that_is_first_stepped_later(model):
    second, turns = optim.SGD([scale := nn.Parameter(torch.ones(1))]), itertools.count()
    with_scale(model, scale, lambda: next(turns) == 2 and second.step())


@expect(PARAMETER)
def a_parameter_of_which_only_the_optimizer_is_in_state(model):
    second = optim.Adam([scale := nn.Parameter(torch.ones(1))])
    with_scale(model, scale, second.step, state=[second])


@expect(None)
def a_parameter_of_a_module_in_state(model):
    second = optim.Adam(scales := nn.ParameterList([torch.ones(1)]))
    with_scale(model, scales[0], second.step, state=[scales, second])


@expect(None)
def a_parameter_that_is_in_state_as_a_number(model):
    second, box = optim.SGD([scale := nn.Parameter(torch.ones(1))], lr=0), Box(None)
    box.state_dict, box.load_state_dict = scale.item, scale.data.fill_
    with_scale(model, scale, second.step, state=[box])
    assert scale.item() == 1


def with_two(model, second, state):
    first = optim.SGD([model.weight])
    replica = Replica(model, first, update=lambda: (first.step(), second.step()), state=state)
    replica.run(4, lambda it: model(batch(it, 0)).sum().backward())


@expect(OPTIMIZER)
def a_second_optimizer_outside_state(model):
    with_two(model, optim.Adam([model.bias]), [])


@expect(None)
def a_second_optimizer_in_state(model):
    with_two(model, second := optim.Adam([model.bias]), [second])


@expect(None)
def a_second_optimizer_inside_a_part_of_state(model):
    second, box = optim.Adam([model.bias]), Box(None)
    box.state_dict, box.load_state_dict = second.state_dict, second.load_state_dict
    with_two(model, second, [box])
    assert second.state[model.bias]["step"] == 4


@expect(None)
def a_second_optimizer_without_state(model):
    with_two(model, optim.SGD([model.bias]), [])


@expect(None)
def a_copy_that_is_stepped_for_its_parameter(model):
    def update():
        copy.data, copy.grad = model.bias.data.clone(), model.bias.grad.clone()
        second.step()
        model.bias.data.copy_(copy)

    second = optim.SGD([copy := nn.Parameter(torch.ones(1))])
    replica = Replica(model, optim.SGD([model.weight]), update=update)
    replica.run(4, lambda it: model(batch(it, 0)).sum().backward())


@expect(None)
def a_probe_that_is_trained_to_evaluate(model):
    def train_probe(_):
        probe(model(batch(0, dist.get_rank())).detach()).sum().backward()
        second.step()

    def body(iteration):
        model(batch(iteration, 0)).sum().backward()
        train_probe(iteration)

    first, second = (
        optim.SGD(model.parameters()),
        optim.Adam((probe := nn.Linear(1, 1)).parameters()),
    )
    Replica(model, first, update=first.step, on_commit=train_probe).run(4, body)


def outcome(name, settings):
    """Runs a script as a job of its own, in a process that has run others."""
    torch.set_num_threads(1)
    driftsum.torch.init_process_group(**settings)
    try:
        return globals()[name](nn.Linear(8, 1))
    except driftsum.ConfigError as error:
        return str(error)
    finally:
        dist.destroy_process_group()


def test_mistakes_are_refused_and_right_scripts_are_not(launch, monkeypatch):
    # As under a launcher that restarts ranks, so that a heal is possible.
    monkeypatch.setenv("TORCHELASTIC_MAX_RESTARTS", "1")
    rank, wrong = launch([[0]], init=False, replica_size=1)[0], {}
    for name, text in SCRIPTS.items():
        error = rank.run(lambda _, name=name, settings=rank.settings: outcome(name, settings))
        if not (error is None if text is None else text in (error or "")):
            wrong[name] = error
    assert not wrong, "\n".join(map(str, wrong.items()))


def test_zipped_data_is_refused_before_a_retry_commits_with_the_wrong_batch(launch):
    def script(_):
        model = nn.Linear(8, 1)
        replica = Replica(model, optim.SGD(model.parameters()))
        with pytest.raises(driftsum.ConfigError, match=ZIPPED):
            for _, inputs in zip(replica.iterations(4), data(), strict=False):
                dist.barrier()
                die(1)
                model(inputs).sum().backward()
        return replica.iteration

    job = started(launch, [[0], [1]], max_missing=1)
    job.start(script)
    assert job[0].result() == 0
