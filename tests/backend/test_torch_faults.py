"""Processes die under PyTorch's backend, with tensors on the CPU and on a GPU."""

import itertools
import os
import signal

import pytest
from harness import MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402

import driftsum  # noqa: E402
import driftsum.torch  # noqa: E402
from driftsum.torch._backend.registration import group_or_default  # noqa: E402

LAYOUT = [[0, 1], [2], [3]]
COUNT = 1 << 20


def start(job, ranks, device):
    def init(settings):
        torch.set_num_threads(1)
        torch.zeros(1, device=device)
        MEMORY.comm = driftsum.torch.init_process_group(**settings)

    for rank in ranks:
        job[rank].start(lambda _, settings=job[rank].settings: init(settings))
    job.results(ranks)


def die(with_agent):
    if with_agent:
        os.kill(MEMORY.comm.agent_pid, signal.SIGKILL)
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("with_agent", [False, True])
def test_a_rank_is_killed_with_steps_in_flight(launch, device, with_agent):
    def part(rank, step):
        """Averages over three ranks and over four are exact."""
        draw = torch.Generator().manual_seed(step * 4 + rank)
        return torch.randint(0, 1000, (COUNT,), generator=draw).to(device) * 12.0

    def run(_):
        members = []
        for first in range(0, 24, 8):
            steps = range(first, first + 8)
            tensors = [part(dist.get_rank(), step) for step in steps]
            works = [group_or_default(None).average_members(tensor) for tensor in tensors]
            if dist.get_rank() == 3 and first == 8:
                works[0].wait()
                die(with_agent)
            for step, tensor, work in zip(steps, tensors, works, strict=True):
                work.wait()
                sums = itertools.accumulate(part(rank, step).long() for rank in range(4))
                members += [n for n, total in enumerate(sums, 1) if (total // n == tensor).all()]
        return members

    job = launch(LAYOUT, init=False, max_missing=1, patience=30)
    start(job, range(4), device)
    job.start(run)
    members, *others = job.results(range(3))
    assert others == [members] * 2
    whole = members.count(4)
    assert members == [4] * whole + [3] * (24 - whole) and 9 <= whole <= 16


@pytest.mark.parametrize("columns", [(), (2,)], ids=["contiguous", "strided"])
def test_an_error_leaves_the_tensor_unchanged(launch, device, columns):
    def fails(kind, count):
        whole = torch.full((count, *columns), dist.get_rank() + 1.0, device=device)
        with pytest.raises(kind):
            dist.all_reduce(whole.view(count, -1)[:, 0])
        assert (whole == dist.get_rank() + 1).all()

    def impatient(_):
        group_or_default(None)._channel.timeout_s = 0.2
        fails((driftsum.Timeout, driftsum.TooManyMissing), COUNT)
        group_or_default(None)._channel.timeout_s = None

    job = launch(LAYOUT, init=False)
    start(job, range(4), device)
    job.run(lambda _: fails(driftsum.Mismatch, COUNT + dist.get_rank()))
    job[3].kill()
    job.run(impatient, range(3))
    os.kill(job[2].run(lambda _: MEMORY.comm.agent_pid), signal.SIGKILL)
    job[2].run(lambda _: fails(driftsum.AgentLost, COUNT))


def trainer(device, fault):
    """Trains until all four ranks have been in ten updates in a row."""

    def loss(model, iteration, rank):
        draw = torch.Generator().manual_seed(iteration * 4 + rank)
        return model(torch.randn(5, 64, generator=draw).to(device)).square().mean()

    def members(model, iteration):
        """For each parameter, how many ranks' gradients it has the average of."""
        parameters = list(model.parameters())
        own = [torch.autograd.grad(loss(model, iteration, rank), parameters) for rank in range(4)]
        for parameter, *parts in zip(parameters, *own, strict=True):
            (chosen,) = (
                chosen
                for chosen in [parts, *itertools.combinations(parts, 3)]
                if torch.allclose(parameter.grad, sum(chosen) / len(chosen), atol=1e-7)
            )
            yield len(chosen)

    def train(_):
        torch.manual_seed(os.getpid())
        layers = torch.nn.Linear(64, 512), torch.nn.Tanh(), torch.nn.Linear(512, 64)
        model = torch.nn.Sequential(*layers).to(device)
        model.register_buffer("left", torch.tensor(10))
        optimizer = torch.optim.Adam(model.parameters(), lr=1e-4)

        def update():
            if min(members(model, replica.iteration)) < 4:
                model.left.fill_(10)
            else:
                model.left -= 1
            optimizer.step()

        replica = driftsum.torch.Replica(model, optimizer, update=update, bucket_bytes=4096)
        # By the time that backward gets here, the last layer's bucket is under way.
        model[0].weight.register_post_accumulate_grad_hook(lambda _: fault(replica.iteration))
        while model.left != 0:
            for iteration in replica.iterations(replica.iteration + 1):
                loss(model, iteration, dist.get_rank()).backward()
        weights = torch.nn.utils.parameters_to_vector(model.parameters())
        return replica.iteration, weights.detach().cpu().numpy().tobytes()

    return train


@pytest.mark.parametrize("victim", ["rank", "agent"])
def test_a_replica_comes_back_from_a_crash_in_backward(launch, device, victim):
    def crash(iteration):
        if iteration == 5 and not hasattr(MEMORY, "has_crashed"):
            MEMORY.has_crashed = True
            os.kill(os.getpid() if victim == "rank" else MEMORY.comm.agent_pid, signal.SIGKILL)

    job = launch(LAYOUT, init=False, replica_size=1, max_missing=1, patience=30)
    start(job, range(4), device)
    healthy = trainer(device, lambda _: None)
    job.start(healthy, range(3))
    job[3].start(trainer(device, crash))
    if victim == "rank":
        until(lambda: job[3].process.poll() is not None)
        job._ranks[3] = job.spawn(job[3].settings)
        start(job, [3], device)
        job[3].start(healthy)
    assert len(set(job.results())) == 1


@pytest.mark.parametrize("call", ["broadcast", "all_gather", "all_to_all", "send"])
def test_calls_that_only_copy_compare_their_tensors_types(launch, device, call):
    def run(_):
        rank = dist.get_rank()
        tensor = torch.ones(2, dtype=(torch.float16, torch.bfloat16)[rank], device=device)
        calls = {
            "broadcast": lambda: dist.broadcast(tensor, 0),
            "all_gather": lambda: dist.all_gather_into_tensor(tensor.new_empty(4), tensor),
            "all_to_all": lambda: dist.all_to_all_single(tensor.new_empty(2), tensor),
            "send": lambda: dist.recv(tensor, 0) if rank else dist.send(tensor, 1),
        }
        with pytest.raises(driftsum.Mismatch):
            calls[call]()

    job = launch([[0, 1]], init=False)
    start(job, range(2), device)
    job.run(run)
