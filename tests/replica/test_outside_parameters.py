"""`update` may not train a parameter that no heal brings. Right scripts that look alike run."""

import copy
import gc
import itertools
import weakref

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_conversions import sharded  # noqa: E402
from test_refusals import Box  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import batch  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402

PARAMETER = "trains a parameter that isn't in the model"


def refusals(launch, scripts):
    """The text of each script's `ConfigError`, or "". Each is a job, and all share a process."""

    def run(script, settings):
        torch.set_num_threads(1)
        driftsum.torch.init_process_group(**settings)
        try:
            script(nn.Linear(8, 1))
            return ""
        except driftsum.ConfigError as error:
            return str(error)
        finally:
            torch.distributed.destroy_process_group()

    rank = launch([[0]], init=False, replica_size=1)[0]
    return [rank.run(lambda _, it=it, settings=rank.settings: run(it, settings)) for it in scripts]


def with_masters(model, is_flat=False, copies_in_body=True):
    """Steps float32 copies of the weights, which are in no `state`."""
    weights = list(model.bfloat16().parameters())

    def widened(tensors):
        tensors = [it.detach().float().flatten() for it in tensors]
        return [torch.cat(tensors)] if is_flat else tensors

    def copy_gradients():
        for master, gradient in zip(masters, widened(it.grad for it in weights), strict=True):
            master.grad = gradient

    def body(iteration):
        second.zero_grad(set_to_none=False)
        model(batch(iteration, 0).bfloat16()).sum().backward()
        if copies_in_body:
            copy_gradients()

    def update():
        if not copies_in_body:
            copy_gradients()
        second.step()
        nn.utils.vector_to_parameters(torch.cat(masters).bfloat16(), weights)

    second = optim.Adam(masters := [nn.Parameter(it) for it in widened(weights)])
    Replica(model, optim.SGD(weights), update=update).run(5, body)


def with_a_sharded_teacher(model):
    def body(iteration):
        # As in offloading. PyTorch swaps each sharded parameter for a new one.
        teacher.to("cpu")
        (model(batch(iteration, 0)) - teacher(batch(iteration, 0))).sum().backward()

    teacher, optimizer = sharded(), optim.SGD(model.parameters())
    Replica(model, optimizer, update=optimizer.step).run(3, body)
    teacher.to("cpu")


def with_a_teacher_that_is_swapped_and_deleted(model):
    """No check may spoil its hooks, or keep it alive."""

    def body(iteration):
        if iteration == 3:
            for it in teachers[0].parameters():
                torch.utils.swap_tensors(it, nn.Parameter(it.detach().clone()))
            teachers[0].bias.register_post_accumulate_grad_hook(heard.append)
            teachers[0].bias.sum().backward()
            assert heard.pop() is teachers[0].bias
        if iteration == 6:
            weight = weakref.ref(teachers.pop().weight)
            gc.collect()
            assert weight() is None
        with torch.no_grad():
            target = sum(it(batch(iteration, 0)) for it in teachers)
        (model(batch(iteration, 0)) - target).sum().backward()

    heard, teachers, optimizer = [], [nn.Linear(8, 1)], optim.SGD(model.parameters())
    Replica(model, optimizer, update=optimizer.step).run(7, body)


def with_a_second_replica(model):
    """Each body gives both models gradients. Where no rank is healed, they may train by turns."""

    def body(iteration):
        critic(model(batch(iteration, 0))).sum().backward()

    critic = nn.Linear(1, 1)
    pairs = [(it, optim.Adam(it.parameters())) for it in (model, critic)]
    replicas = [Replica(it, optimizer, update=optimizer.step) for it, optimizer in pairs]
    for count in range(1, 8):
        for replica in replicas:
            replica.run(count, body)


def with_a_padded_master(change, is_fed_by_backward=False):
    """The model gets what `change` makes of the master weight."""

    def body(_):
        model(torch.tensor([1, 2])).sum().backward()
        if is_fed_by_backward:
            master.backward(model.weight.grad)
        else:
            master.grad = model.weight.grad.clone()

    @torch.no_grad()
    def update():
        second.step()
        second.zero_grad()
        model.weight.copy_(change(master))

    torch.manual_seed(0)
    model = nn.Embedding(4, 8, padding_idx=0)
    second = optim.Adam([master := copy.deepcopy(model.weight)])
    Replica(model, optim.SGD(model.parameters()), update=update).run(4, body)


def with_a_scale_in(iterations, model):
    def body(iteration):
        factor = scale if iteration in iterations else 1
        (model(batch(iteration, 0)) * factor).sum().backward()

    first, second = optim.SGD(model.parameters()), optim.SGD([scale := nn.Parameter(torch.ones(1))])
    Replica(model, first, update=lambda: (first.step(), second.step(), second.zero_grad())).run(
        6, body
    )


def once(model, is_made_later=False, is_frozen=False):
    """Trains an outside parameter in iteration 6 alone, whose body no check watches."""
    made = []

    def make():
        scale = nn.Parameter(torch.ones(1), requires_grad=not is_frozen)
        made.extend([scale, optim.SGD([scale])])

    def body(iteration):
        if is_made_later and iteration == 5:
            make()
        factor = made[0].requires_grad_().mean() if iteration == 6 else 1
        (model(batch(iteration, 0)) * factor).sum().backward()

    def update():
        first.step()
        if made:
            made[1].step()
            made[0].grad = None

    if not is_made_later:
        make()
    replica = Replica(model, first := optim.SGD(model.parameters()), update=update)
    replica.run(3, body)
    replica.run(8, body)


def sharded_once(model):
    def body(iteration):
        extra = head(batch(iteration, 0)) if iteration == 3 else 0
        (model(batch(iteration, 0)) + extra).sum().backward()

    first, second = optim.SGD(model.parameters()), optim.SGD((head := sharded()).parameters())
    Replica(model, first, update=lambda: (first.step(), second.step())).run(4, body)


def refilled_from_iteration_3(model):
    """Outside the body its gradient looks like one that nothing reads or clears."""

    def body(iteration):
        scale.grad.zero_()
        (model(batch(iteration, 0)) * (scale if iteration >= 3 else 1)).sum().backward()

    first, scale = optim.SGD(model.parameters()), nn.Parameter(torch.ones(1))
    scale.grad = torch.zeros(1)
    Replica(model, first, update=lambda: (first.step(), scale.data.sub_(scale.grad))).run(6, body)


def with_a_mean_teacher(model, iterations, follow):
    """The teacher gets gradients in these iterations, and `update` clears them unread."""

    def body(iteration):
        with torch.set_grad_enabled(iteration in iterations):
            target = teacher(batch(iteration, 1))
        (model(batch(iteration, 0)) - target).square().mean().backward()

    @torch.no_grad()
    def update():
        follow(optimizer.step, list(zip(teacher.parameters(), model.parameters(), strict=True)))
        teacher.zero_grad()

    teacher, optimizer = copy.deepcopy(model), optim.SGD(model.parameters(), lr=0.1)
    Replica(model, optimizer, update=update).run(8, body)


def averaged_after(step, pairs):
    step()
    for old, new in pairs:
        old.mul_(0.999).add_(new, alpha=0.001)


def with_a_second_table(role, padding_idx=None):
    """No batch has token 0, so the first row of a table gets no gradient."""

    def body(_):
        model(tokens := torch.tensor([1, 2])).sum().backward()
        if role == "master":
            table.weight.grad = model.weight.grad.float()
        else:
            table(tokens).square().sum().backward()

    @torch.no_grad()
    def update():
        first.step()
        if role in ("stepped", "copied and stepped", "master"):
            second.step()
        if role == "master":
            model.weight.copy_(table.weight)
        if role == "trained and averaged":
            table.weight.sub_(table.weight.grad, alpha=0.1)
        if "averaged" in role:
            table.weight.lerp_(model.weight, 0.1)
        table.zero_grad()

    model, table = (nn.Embedding(4, 8, padding_idx) for _ in range(2))
    if role in ("copied and stepped", "master"):
        table.load_state_dict(model.state_dict())
    model.to(torch.bfloat16 if role == "master" else torch.float32)
    first, second = (optim.SGD(it.parameters(), lr=0.1) for it in (model, table))
    Replica(model, first, update=update).run(4, body)


def with_scale(model, scale, step, **options):
    """Averages the scale's gradient by hand, so that the replicas never differ in it."""

    def body(iteration):
        scale.grad = None
        (model(batch(iteration, dist.get_rank())) * scale).sum().backward()
        dist.all_reduce(scale.grad, dist.ReduceOp.AVG)

    first = optim.SGD(model.parameters())
    Replica(model, first, update=lambda: (first.step(), step()), **options).run(4, body)


def a_tensor_that_is_stepped_by_hand(model):
    scale = torch.ones(1, requires_grad=True)
    with_scale(model, scale, lambda: scale.data.sub_(scale.grad))


def a_parameter_that_is_first_stepped_later(model):
    second, turns = optim.SGD([scale := nn.Parameter(torch.ones(1))]), itertools.count()
    with_scale(model, scale, lambda: next(turns) >= 2 and second.step())


def a_parameter_of_a_module_in_state(model):
    second = optim.Adam(scales := nn.ParameterList([torch.ones(1)]))
    with_scale(model, scales[0], second.step, state=[scales, second])


def a_parameter_that_is_in_state_as_a_number(model):
    second, box = optim.SGD([scale := nn.Parameter(torch.ones(1))], lr=0), Box(None)
    box.state_dict, box.load_state_dict = scale.item, scale.data.fill_
    with_scale(model, scale, second.step, state=[box])
    assert scale.item() == 1


def with_two(model, second, state):
    first = optim.SGD([model.weight])
    replica = Replica(model, first, update=lambda: (first.step(), second.step()), state=state)
    replica.run(4, lambda it: model(batch(it, 0)).sum().backward())


def a_second_optimizer_in_state(model):
    with_two(model, second := optim.Adam([model.bias]), [second])


def a_second_optimizer_inside_a_part_of_state(model):
    second, box = optim.Adam([model.bias]), Box(None)
    box.state_dict, box.load_state_dict = second.state_dict, second.load_state_dict
    with_two(model, second, [box])
    assert second.state[model.bias]["step"] == 4


def a_second_optimizer_without_state(model):
    with_two(model, optim.SGD([model.bias]), [])


def a_copy_that_is_stepped_for_its_parameter(model):
    def update():
        copy.data, copy.grad = model.bias.data.clone(), model.bias.grad.clone()
        second.step()
        model.bias.data.copy_(copy)

    second = optim.SGD([copy := nn.Parameter(torch.ones(1))])
    replica = Replica(model, optim.SGD([model.weight]), update=update)
    replica.run(4, lambda it: model(batch(it, 0)).sum().backward())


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


def a_parameter_of_which_only_the_optimizer_is_in_state(model):
    second = optim.Adam([scale := nn.Parameter(torch.ones(1))])
    with_scale(model, scale, second.step, state=[second])


def test_a_parameter_that_backward_feeds_and_update_changes_is_refused(launch):
    scripts = [
        a_tensor_that_is_stepped_by_hand,
        a_parameter_that_is_first_stepped_later,
        a_parameter_of_which_only_the_optimizer_is_in_state,
        once,
        sharded_once,
        refilled_from_iteration_3,
        lambda it: once(it, is_made_later=True),
        lambda it: once(it, is_frozen=True),
        lambda it: with_a_scale_in(range(3, 6), it),
        lambda it: with_a_scale_in([3], it),
        lambda it: with_a_mean_teacher(it, range(8), averaged_after),
        lambda _: with_a_second_table("copied and stepped"),
        lambda _: with_a_second_table("trained and averaged"),
    ]
    assert [at for at, it in enumerate(refusals(launch, scripts)) if PARAMETER not in it] == []


def test_a_second_optimizer_must_be_in_state_if_ranks_may_be_replaced(launch, monkeypatch):
    monkeypatch.setenv("TORCHELASTIC_MAX_RESTARTS", "1")
    scripts = [
        lambda it: with_two(it, optim.Adam([it.bias]), []),
        a_second_optimizer_in_state,
        a_second_optimizer_inside_a_part_of_state,
        a_second_optimizer_without_state,
        a_copy_that_is_stepped_for_its_parameter,
        a_probe_that_is_trained_to_evaluate,
    ]
    outside, *right = refusals(launch, scripts)
    assert "second optimizer (Adam)" in outside and right == [""] * 5


def test_right_scripts_with_parameters_outside_the_model_run(launch):
    scripts = [
        a_parameter_of_a_module_in_state,
        a_parameter_that_is_in_state_as_a_number,
        a_second_optimizer_in_state,
        a_second_optimizer_inside_a_part_of_state,
        a_second_optimizer_without_state,
        a_copy_that_is_stepped_for_its_parameter,
        a_probe_that_is_trained_to_evaluate,
        with_masters,
        with_a_sharded_teacher,
        with_a_teacher_that_is_swapped_and_deleted,
        with_a_second_replica,
        lambda it: with_masters(it, is_flat=True),
        lambda it: with_masters(it, copies_in_body=False),
        lambda _: with_a_padded_master(nn.functional.hardtanh),
    ]
    assert refusals(launch, scripts) == [""] * len(scripts)
