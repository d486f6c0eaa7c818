"""Parameters and data beside a `Replica`: right scripts, refused ones, and mistakes that pass."""

import copy
import gc
import io
import itertools
import pickle
import random
import threading
import weakref

import pytest

torch = pytest.importorskip("torch")

from driftsum._inputs import Inputs  # noqa: E402
from test_replica_beside_the_loop import PARAMETER, ZIPPED, bar, beside, data  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.distributed.tensor import DTensor, parallel  # noqa: E402
from torch.utils.data import DataLoader  # noqa: E402
from torch_jobs import batch, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def sharded():
    return fully_shard(nn.Linear(8, 1), mesh=init_device_mesh("cpu", (1,)))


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


def with_a_scale_in(iterations, model):
    def body(iteration):
        factor = scale if iteration in iterations else 1
        (model(batch(iteration, 0)) * factor).sum().backward()

    first, second = optim.SGD(model.parameters()), optim.SGD([scale := nn.Parameter(torch.ones(1))])
    Replica(model, first, update=lambda: (first.step(), second.step(), second.zero_grad())).run(
        6, body
    )


def for_one_iteration(read, model):
    replica = Replica(model, optim.SGD(model.parameters()))
    list(zip(replica.iterations(1), read(), strict=False))


def drawn_batches():
    generator = random.Random(0)
    while True:
        yield batch(generator.randrange(1000), 0)


def own_generator():
    yield from data()


def clipped_and_stepped_after_the_loop(model):
    replica = Replica(model, optimizer := optim.SGD(model.parameters()))
    replica.run(2, lambda it: model(batch(it, 0)).sum().backward())
    nn.utils.clip_grad_norm_(model.parameters(), 0.1)
    optimizer.step()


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


def test_right_scripts_with_parameters_outside_the_model_run(launch):
    scripts = [with_masters, lambda it: with_masters(it, is_flat=True), with_a_sharded_teacher]
    assert refusals(launch, scripts) == [""] * 3


def test_master_weights_that_a_replacement_would_lack_are_refused_only_if_the_body_feeds_them(
    launch, monkeypatch
):
    """Those that `update` feeds may be mere copies, which it makes anew each time."""
    monkeypatch.setenv("TORCHELASTIC_MAX_RESTARTS", "1")
    in_body, in_update = refusals(launch, [with_masters, lambda it: with_masters(it, False, False)])
    assert PARAMETER in in_body
    assert not in_update


def test_a_parameter_that_trains_later_and_data_that_hides_its_place_are_refused(launch):
    scripts = [
        lambda it: with_a_scale_in(range(3, 6), it),
        lambda it: beside(it, io.StringIO("a line\n" * 9)),
        lambda it: beside(it, map(batch, itertools.count(), itertools.repeat(0))),
        lambda it: for_one_iteration(data, it),
    ]
    texts = zip([PARAMETER, ZIPPED, ZIPPED, ZIPPED], refusals(launch, scripts), strict=True)
    assert [part in text for part, text in texts] == [True] * 4


def test_a_scale_in_one_iteration_and_a_bar_beside_one_iteration_are_refused(launch):
    scripts = [
        lambda it: with_a_scale_in([3], it),
        lambda it: for_one_iteration(lambda: bar(data()), it),
    ]
    scale, zipped = refusals(launch, scripts)
    assert PARAMETER in scale
    assert ZIPPED in zipped


def test_a_loader_beside_a_loop_of_one_iteration_is_refused(launch):
    wrong = [
        lambda: DataLoader(data()),
        lambda: bar(DataLoader(data())),
        lambda: enumerate(DataLoader(data())),
        lambda: driftsum.torch.Batches(data()),
    ]
    right = [lambda: bar(range(9)), lambda: enumerate(range(9)), lambda: bar(drawn_batches())]
    scripts = [lambda it, read=read: for_one_iteration(read, it) for read in wrong + right]
    assert [ZIPPED in it for it in refusals(launch, scripts)] == [True] * 4 + [False] * 3


def once(model, is_by_hand=False, is_made_later=False, is_frozen=False):
    """Trains an outside parameter in iteration 6 alone, and no search comes before that one."""
    made = []

    def make():
        scale = nn.Parameter(torch.ones(1), requires_grad=not is_frozen)
        made.extend([scale, None if is_by_hand else optim.SGD([scale])])

    def body(iteration):
        if is_made_later and iteration == 5:
            make()
        factor = made[0].requires_grad_().mean() if iteration == 6 else 1
        (model(batch(iteration, 0)) * factor).sum().backward()

    def update():
        first.step()
        if made and made[0].grad is not None and is_by_hand:
            made[0].data.sub_(made[0].grad)
        elif made and not is_by_hand:
            made[1].step()
        if made:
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


@pytest.mark.parametrize("restarts", ["0", "1"])
def test_a_parameter_that_trains_in_one_iteration_is_refused(launch, monkeypatch, restarts):
    monkeypatch.setenv("TORCHELASTIC_MAX_RESTARTS", restarts)
    scripts = [
        once,
        sharded_once,
        refilled_from_iteration_3,
        lambda it: once(it, is_by_hand=True),
        lambda it: once(it, is_made_later=True),
        lambda it: once(it, is_frozen=True),
    ]
    assert [PARAMETER in it for it in refusals(launch, scripts)] == [True] * 6


def with_an_average_that_gets_a_gradient(model):
    def body(iteration):
        with torch.set_grad_enabled(iteration in (3, 5)):
            target = average(batch(iteration, 0))
        (model(batch(iteration, 0)) - target).sum().backward()

    @torch.no_grad()
    def update():
        optimizer.step()
        for old, new in zip(average.parameters(), model.parameters(), strict=True):
            old.lerp_(new, 0.1)

    average, optimizer = copy.deepcopy(model), optim.SGD(model.parameters())
    Replica(model, optimizer, update=update).run(8, body)
    pickle.dumps(copy.deepcopy(average))


def with_a_second_replica(model):
    """Each body gives both models gradients."""

    def body(iteration):
        critic(model(batch(iteration, 0))).sum().backward()

    critic = nn.Linear(1, 1)
    pairs = [(it, optim.Adam(it.parameters())) for it in (model, critic)]
    replicas = [Replica(it, optimizer, update=optimizer.step) for it, optimizer in pairs]
    for count in range(1, 8):
        for replica in replicas:
            replica.run(count, body)


def with_a_teacher_that_is_swapped_and_deleted(model):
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
        model(batch(iteration, 0)).sum().backward()

    heard, teachers, optimizer = [], [nn.Linear(8, 1)], optim.SGD(model.parameters())
    Replica(model, optimizer, update=optimizer.step).run(7, body)


def test_the_watch_between_searches_leaves_right_scripts_alone(launch):
    scripts = [
        with_an_average_that_gets_a_gradient,
        with_a_second_replica,
        with_a_teacher_that_is_swapped_and_deleted,
    ]
    assert refusals(launch, scripts) == [""] * 3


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


def averaged_before(step, pairs):
    for old, new in pairs:
        old.data.lerp_(new, 0.1)
    step()


def averaged_and_trained(step, pairs):
    averaged_after(step, pairs)
    for old, _ in pairs:
        old.sub_(0 if old.grad is None else old.grad, alpha=0.01)


@pytest.mark.parametrize("iterations", [(3, 7), range(8)], ids=["seldom", "always"])
def test_an_average_whose_gradients_are_cleared_unread_is_not_refused(launch, iterations):
    scripts = [
        lambda it, follow=follow: with_a_mean_teacher(it, iterations, follow)
        for follow in (averaged_after, averaged_before, averaged_and_trained)
    ]
    after, before, trained = refusals(launch, scripts)
    assert after == before == ""
    assert PARAMETER in trained


def test_an_average_that_a_replacement_would_lack_is_told_to_go_in_state(launch, monkeypatch):
    monkeypatch.setenv("TORCHELASTIC_MAX_RESTARTS", "1")
    [text] = refusals(launch, [lambda it: with_a_mean_teacher(it, [3], averaged_after)])
    assert "moving average of the model in state=" in text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rounding hides where it is going")
def test_an_average_in_bfloat16_whose_gradients_are_cleared_unread_is_not_refused(launch):
    def follow(step, pairs):
        step()
        for old, new in pairs:
            old.mul_(0.99).add_(new, alpha=0.01)

    def script(_):
        torch.manual_seed(0)
        model = nn.Linear(8, 8).bfloat16()
        model.register_forward_pre_hook(lambda _, inputs: inputs[0].bfloat16())
        with_a_mean_teacher(model, range(8), follow)

    assert refusals(launch, [script]) == [""]


def with_a_scale_beside_a_mean_teacher(model):
    """`update` trains the scale by hand, and each step takes it towards the model's bias."""

    def body(iteration):
        error = model(batch(iteration, 0)) - teacher(batch(iteration, 1))
        (error * scale).square().mean().mul(0.01).backward()

    @torch.no_grad()
    def update():
        averaged_after(optimizer.step, zip(teacher.parameters(), model.parameters(), strict=True))
        teacher.zero_grad()
        scale.sub_(scale.grad).grad = None

    teacher, scale = nn.Linear(8, 1), nn.Parameter(torch.tensor([5.0]))
    Replica(model, optimizer := optim.SGD(model.parameters()), update=update).run(4, body)


def test_a_trained_scale_does_not_pass_for_part_of_an_average(launch):
    assert PARAMETER in refusals(launch, [with_a_scale_beside_a_mean_teacher])[0]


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


def test_a_row_of_padding_does_not_make_a_table_a_master_weight(launch):
    roles = "stepped", "master", "averaged"
    scripts = [lambda _, role=role: with_a_second_table(role, padding_idx=0) for role in roles]
    stepped, master, averaged = refusals(launch, scripts)
    assert PARAMETER in stepped
    assert master == averaged == ""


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a trained table")
def test_a_padded_master_weight_that_a_backward_feeds_may_be_clamped(launch):
    assert refusals(launch, [lambda _: with_a_padded_master(nn.functional.hardtanh, True)]) == [""]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its first values are compared")
@pytest.mark.parametrize("role", ["copied and stepped", "trained and averaged"])
def test_a_trained_table_whose_first_row_follows_the_models_is_refused(launch, role):
    assert refusals(launch, [lambda _: with_a_second_table(role)]) != [""]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a search would find it")
def test_a_new_parameter_that_is_stepped_once_by_hand_is_refused(launch):
    assert refusals(launch, [lambda it: once(it, is_by_hand=True, is_made_later=True)]) != [""]


def test_the_gradients_of_another_threads_model_are_left_alone(launch):
    """To read one while that thread writes it crashes the process, but only now and then."""

    def script(_):
        def train_a_probe():
            ids.extend(map(id, (probe := nn.Linear(8, 1)).parameters()))
            probe(batch(0, 0)).sum().backward()
            has_begun.set()
            may_end.wait()

        def read(parameter):
            seen.add(id(parameter))
            return torch.Tensor.grad.__get__(parameter)

        ids, seen, has_begun, may_end = [], set(), threading.Event(), threading.Event()
        threading.Thread(target=train_a_probe, daemon=True).start()
        has_begun.wait()
        nn.Parameter.grad = property(read, torch.Tensor.grad.__set__)
        optimizer = optim.SGD((model := nn.Linear(8, 1)).parameters())
        Replica(model, optimizer, update=optimizer.step).run(1, lambda _: None)
        may_end.set()
        return seen.isdisjoint(ids)

    assert started(launch, [[0]]).run(script) == [True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="right scripts look the same")
@pytest.mark.parametrize(
    "script",
    [
        pytest.param(lambda it: beside(it, drawn_batches()), id="batches that are drawn"),
        pytest.param(lambda it: for_one_iteration(own_generator, it), id="one iteration"),
        clipped_and_stepped_after_the_loop,
    ],
)
def test_a_mistake_that_looks_like_a_right_script_is_refused(launch, script):
    assert refusals(launch, [script]) != [""]


def test_a_sharded_model_may_be_converted_after_training(launch):
    def script(_):
        replica = Replica(model := sharded(), optim.SGD(model.parameters()))
        replica.run(1, lambda it: model(batch(it, 0)).sum().backward())
        model.to(torch.float64)

    started(launch, [[0]]).run(script)


@pytest.mark.parametrize("kind", ["FSDP2", "HSDP", "tensor parallel", "plain"])
def test_backward_returns_averages_after_the_model_is_converted(launch, kind):
    """The same `Replica` trains on after each conversion, and at last a new one does."""

    def script(_):
        mesh = init_device_mesh("cpu", (2, 1), mesh_dim_names=("replicate", "inside"))
        model, seen = nn.Linear(8, 1, bias=False), []
        if kind == "plain":
            torch.__future__.set_swap_module_params_on_conversion(True)
        elif kind == "tensor parallel":
            parallel.parallelize_module(model, mesh["inside"], parallel.ColwiseParallel())
        else:
            fully_shard(model, mesh=mesh if kind == "HSDP" else mesh["inside"])

        def body(_):
            model(torch.full((1, 8), 2.0 * replica.index, dtype=dtype)).sum().backward()
            gradient = model.weight.grad
            gradient = gradient.to_local() if isinstance(gradient, DTensor) else gradient
            seen.append((gradient.dtype, gradient.mean().item()))

        replica, dtype = Replica(model, optim.SGD(model.parameters())), torch.float32
        replica.run(1, body)
        model.to("cpu").to("cpu")
        replica.run(2, body)
        # Once it has run, FSDP2 computes in one type only, with or without `Replica`.
        model.to(dtype := torch.float32 if "SDP" in kind else torch.float64)
        replica.run(3, body)
        model.to("cpu")
        replica = Replica(model, optim.SGD(model.parameters()))
        replica.run(1, body)
        return seen == [(torch.float32, 1)] * 2 + [(dtype, 1)] * 2

    assert started(launch, [[0], [1]]).run(script) == [True] * 2


def test_a_conversion_before_a_bodys_backward_is_refused(launch):
    def script(_):
        replica = Replica(model := sharded(), optim.SGD(model.parameters()))
        with pytest.raises(driftsum.ConfigError, match="has converted the model"):
            replica.run(1, lambda it: model.to("cpu")(batch(it, 0)).sum().backward())
        return replica.iteration

    assert started(launch, [[0]]).run(script) == [0]


def with_a_gradient_that_the_body_assigns(model, log):
    """No hook hears of it, and only a layer's attribute holds it. `update` also leads to `log`."""

    def body(iteration):
        loss = (model(batch(iteration, 0)) * model.scale).sum()
        [model.scale.grad] = torch.autograd.grad(loss, model.scale)

    def update():
        model.scale.data.sub_(model.scale.grad)
        log.append(0)

    model.scale = torch.ones(1, requires_grad=True)
    Replica(model, optim.SGD(model.parameters()), update=update).run(1, body)


def test_an_assigned_gradient_is_found_however_much_an_update_leads_to(launch):
    scripts = [
        lambda it, size=size: with_a_gradient_that_the_body_assigns(it, [0] * size)
        for size in (0, 1_000_000)
    ]
    assert [PARAMETER in it for it in refusals(launch, scripts)] == [True] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`update` might be what trains it")
def test_the_gradients_of_a_model_that_update_only_leads_to_are_left_alone(launch):
    """Another thread might be training it."""

    def script(_):
        def read(parameter):
            seen.add(id(parameter))
            return torch.Tensor.grad.__get__(parameter)

        seen, probe = set(), nn.Linear(8, 1)
        nn.Parameter.grad = property(read, torch.Tensor.grad.__set__)
        optimizer = optim.SGD((model := nn.Linear(8, 1)).parameters())
        replica = Replica(model, optimizer, update=lambda: (optimizer.step(), probe.training))
        replica.run(1, lambda _: None)
        return id(probe.weight) not in seen

    assert started(launch, [[0]]).run(script) == [True]


@pytest.mark.parametrize("package", ["torch", "numpy", "program"])
def test_a_library_that_runs_from_its_sources_is_not_searched_like_the_program(package):
    """All of PyTorch is a long way, and its global variables change by themselves."""
    scope = {"__name__": f"{package}.part", "__file__": f"/src/{package}/part.py", "calls": []}
    exec("def step(): calls.append(0)", scope)
    step = scope["step"]
    inputs = Inputs(lambda: step())
    step()
    assert inputs.first_change() == ("list" if package == "program" else None)


def beside_data_that_shuffles_itself(model):
    class Shuffled(list):
        def __iter__(self):
            passes.append(0)
            return iter(random.sample(self[:], len(self)))

    passes, samples, teacher = [], Shuffled(range(9)), nn.Linear(8, 1)
    optimizer = optim.SGD(model.parameters())
    replica = Replica(model, optimizer, update=lambda: (optimizer.step(), len(samples)))
    replica.run(1, lambda it: (model(batch(it, 0)) - teacher(batch(it, 0))).sum().backward())
    assert not passes


def test_the_search_makes_no_pass_over_the_scripts_data(launch):
    assert refusals(launch, [beside_data_that_shuffles_itself]) == [""]
