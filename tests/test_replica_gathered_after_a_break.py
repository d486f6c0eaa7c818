"""What FSDP2 has gathered after a `break` lets one rank run a model alone."""

import pytest
from harness import HANG_SECONDS, MEMORY
from ports import free_port

torch = pytest.importorskip("torch")

from torch_jobs import start, started  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def left_after_a_forward_pass(group):
    """Gives a model whose root is still gathered, a teacher that is so in full, and the loss."""
    from torch.distributed.device_mesh import DeviceMesh
    from torch.distributed.fsdp import fully_shard

    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
    teacher = torch.nn.Linear(2, 2).requires_grad_(False)
    for part in model[0], model, teacher:
        fully_shard(part, mesh=DeviceMesh.from_group(group, "cpu"))
    MEMORY.replica = Replica(model, torch.optim.SGD(model.parameters()))
    for i in MEMORY.replica.iterations(9):
        loss = model(teacher(torch.ones(2))).sum()
        if i == 2:
            break
        loss.backward()
    return model, teacher, loss


@pytest.mark.parametrize("alone", ["the model", "the teacher"])
def test_with_gloo_inside_one_rank_may_run_what_is_gathered_after_a_break(launch, alone):
    def script(_):
        group = torch.distributed.new_subgroups(2, backend="gloo")[0]
        model, teacher, loss = left_after_a_forward_pass(group)
        with torch.no_grad():
            inputs = teacher(torch.ones(2))
            if alone == "the model":
                model.unshard()
                model[0].unshard()
            else:
                assert model(inputs).sum() == loss
            if torch.distributed.get_rank() == 0:
                # A gather would wait for rank 1 for ever.
                model.set_custom_all_gather(None)
                teacher.set_custom_all_gather(None)
                assert teacher(torch.ones(2)).equal(inputs)
                assert alone != "the model" or model(inputs).sum() == loss

    job = launch([[0, 1]], init=False, replica_size=2, patience=HANG_SECONDS)
    store = f"127.0.0.1:{free_port()}"
    for place in job:
        place.settings |= {"replica_store": store}
    start(job, range(2))
    job.run(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the inner gather reshards the root")
def test_a_model_that_is_gathered_by_hand_after_a_break_is_whole(launch):
    def script(_):
        model, *_ = left_after_a_forward_pass(torch.distributed.new_subgroups(2)[0])
        model.unshard()
        model[0].unshard()
        return [type(it).__name__ for it in model.parameters()]

    assert started(launch, [[0, 1]], replica_size=2).run(script) == [["Parameter"] * 4] * 2
