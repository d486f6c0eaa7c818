"""HSDP's sums across replicas run beside backward, and that changes no gradient."""

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from harness import until  # noqa: E402
from torch import nn  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard  # noqa: E402
from torch.utils.checkpoint import checkpoint  # noqa: E402
from torch_jobs import PAIRS, batch, started  # noqa: E402

LAYERS = 12
TYPES = [
    (torch.float32, MixedPrecisionPolicy()),
    (torch.float32, MixedPrecisionPolicy(torch.bfloat16)),
    (torch.float32, MixedPrecisionPolicy(torch.bfloat16, torch.float32)),
    (torch.float32, MixedPrecisionPolicy(torch.float16)),
    (torch.bfloat16, MixedPrecisionPolicy(reduce_dtype=torch.float32)),
]


def new_mesh():
    shape = 2, dist.get_world_size() // 2
    return init_device_mesh("cpu", shape, mesh_dim_names=("replicate", "shard"))


def new_model(mesh, dtype=torch.float32, policy=TYPES[0][1]):
    torch.manual_seed(0)
    # Shards of 7 rows need padding.
    model = nn.Sequential(nn.Linear(8, 7), *(nn.Linear(7, 7) for _ in range(LAYERS - 1))).to(dtype)
    for module in (*model, model):
        fully_shard(module, mesh=mesh, mp_policy=policy)
    return model


def backward(model, number=0):
    inputs = batch(number, dist.get_rank()).to(next(model.parameters()).dtype)
    model(inputs).float().square().sum().backward()


def twice(model):
    backward(model, 0)
    backward(model, 1)


def with_one_sum_for_two(model):
    for number in range(2):
        model.set_requires_all_reduce(number == 1)
        backward(model, number)


def with_its_own_divisor(model):
    for module in model:
        module.set_gradient_divide_factor(3)
        module.set_force_sum_reduction_for_comms(True)
    backward(model)


def within_another_pass(model):
    inputs = batch(0, dist.get_rank()).to(next(model.parameters()).dtype).requires_grad_()
    checkpoint(model, inputs, use_reentrant=True).float().sum().backward()


def gradients(model):
    return [it.grad.to_local().tolist() for it in model.parameters()]


@pytest.mark.parametrize("layout", [[[0], [1]], PAIRS])
def test_the_gradients_are_those_of_synchronous_sums(launch, layout):
    def script(_):
        mesh = new_mesh()
        for types in TYPES:
            for step in (
                backward,
                twice,
                with_one_sum_for_two,
                with_its_own_divisor,
                within_another_pass,
            ):
                beside, in_turn = new_model(mesh, *types), new_model(mesh, *types)
                for module in in_turn:
                    module.set_all_reduce_hook(lambda _: None)
                step(beside)
                step(in_turn)
                assert gradients(beside) == gradients(in_turn), (types, step)

    started(launch, layout, replica_size=None).run(script)


def test_backward_reaches_the_first_layer_before_the_other_replica_has_begun(launch, tmp_path):
    def script(_):
        mesh = new_mesh()
        for index, types in enumerate(TYPES[:4]):
            model, reached = new_model(mesh, *types), tmp_path / str(index)

            def watch(_module, _inputs, output, reached=reached):
                output.register_hook(lambda _: reached.touch())

            if dist.get_rank() < 2:
                model[0].register_forward_hook(watch)
            else:
                until(reached.exists)
            backward(model)

    started(launch, PAIRS, replica_size=None).run(script)


def test_a_hook_on_a_parameter_has_its_gradient_in_the_midst_of_backward(launch):
    def script(_):
        model, events = new_model(new_mesh()), []

        def watch(_module, _inputs, output):
            output.register_hook(lambda _: events.append("the first layer"))

        model[0].register_forward_hook(watch)
        last = model[-1].bias
        last.register_post_accumulate_grad_hook(
            lambda it: events.append(it.grad.to_local().tolist())
        )
        backward(model)
        assert events == [gradients(model)[-1], "the first layer"]

    started(launch, PAIRS, replica_size=None).run(script)
