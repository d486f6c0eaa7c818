"""`backward()` returns with one process's gradients, on whichever thread or stream it made them."""

import copy
import threading

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import CPUOffloadPolicy, fully_shard  # noqa: E402
from torch.utils.checkpoint import checkpoint  # noqa: E402
from torch_jobs import (  # noqa: E402
    PAIRS,
    batch,
    die,
    started,
)

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402
from driftsum.torch._replica.gradients import _Bucket  # noqa: E402


def assert_averaged(model, alone, backward, **options):
    """`backward(network, inputs)` must leave in `model` the mean of what it leaves in `alone`."""
    replica = Replica(model, optim.SGD(model.parameters(), lr=0, foreach=False), **options)
    # Fresh inputs, so that memory which is read too early can't hold the right values by chance.
    for iteration in replica.iterations(3):
        backward(model, batch(iteration, dist.get_rank()))
        found = [it.grad for it in model.parameters()]
        alone.zero_grad()
        for rank in range(dist.get_world_size()):
            backward(alone, batch(iteration, rank))
        for ours, its in zip(found, alone.parameters(), strict=True):
            if its.grad is None:
                assert ours is None
                continue
            expected = its.grad / dist.get_world_size()
            if hasattr(ours, "to_local"):
                ours, expected = ours.to_local(), expected.chunk(2)[dist.get_rank() % 2]
            torch.testing.assert_close(ours.cpu(), expected.cpu())


def layers(count, device="cpu"):
    """Two equal networks."""
    torch.manual_seed(0)
    model = nn.Sequential(*(nn.Linear(8, 8) for _ in range(count))).to(device)
    return model, copy.deepcopy(model)


def test_all_parameters_are_inside_reentrant_checkpoints_and_one_is_unused(launch, device):
    def backward(model, inputs):
        hidden = inputs.to(device).requires_grad_()
        for layer in model[1:]:
            hidden = checkpoint(layer, hidden, use_reentrant=True)
        hidden.square().mean().backward()

    job = started(launch, [[0], [1]])
    job.run(lambda _: assert_averaged(*layers(3, device), backward, bucket_bytes=256))


def test_a_second_thread_of_backward_sends_no_bucket_again(launch):
    """Backward has a thread for each device. Here one arrives while another fills a bucket."""

    def train(_):
        collect, waiting = _Bucket.collect, []

        def collect_slowly(bucket):
            if waiting:
                (thread := waiting.pop()).start()
                # The thread must wait for this one, so with no bug this runs out.
                thread.join(0.5)
            collect(bucket)

        def backward(network, inputs):
            # Backward runs the nodes that were made first last.
            end = torch.zeros((), requires_grad=True) + 0
            first, last = (layer(inputs).square().mean() for layer in network)
            if network is alone:
                (first + last).backward()
                return

            def compute_first():
                gradients = torch.autograd.grad(first, list(model[0].parameters()))
                for parameter, gradient in zip(model[0].parameters(), gradients, strict=True):
                    parameter.grad = gradient
                    for hook in list(parameter._post_accumulate_grad_hooks.values()):
                        hook(parameter)

            waiting.append(thread := threading.Thread(target=compute_first))
            end.register_hook(lambda _: thread.join())
            (last + end).backward()

        _Bucket.collect = collect_slowly
        model, alone = layers(2)
        assert_averaged(model, alone, backward, bucket_bytes=256)

    started(launch, [[0], [1]]).run(train)


def delay(_):
    """Keeps the current stream busy for about 50 ms, as a large kernel would."""
    torch.cuda._sleep(100_000_000)


def test_a_branch_of_the_model_runs_on_another_of_the_gpu_s_streams(launch, gpu):
    def train(_):
        side = torch.cuda.Stream()

        def backward(model, inputs):
            # Backward takes the side stream's branch first, and fills the bucket on the other.
            loss = model[0](inputs := inputs.cuda()).square().mean()
            side.wait_stream(torch.cuda.current_stream())
            with torch.cuda.stream(side):
                (hidden := model[1](inputs)).register_hook(delay)
                other = hidden.square().mean()
            torch.cuda.current_stream().wait_stream(side)
            (loss + other).backward()

        assert_averaged(*layers(2, "cuda"), backward)

    started(launch, [[0], [1]]).run(train)


@pytest.mark.parametrize("kind", ["one layer is not sharded", "offloaded"])
def test_fsdp_is_still_reducing_on_a_stream_of_its_own(launch, gpu, kind):
    def train(_):
        model, alone = layers(3, "cuda")
        mesh = init_device_mesh("cuda", (2, 2), mesh_dim_names=("replicate", "shard"))["shard"]
        is_offloaded = kind == "offloaded"
        options = {"offload_policy": CPUOffloadPolicy()} if is_offloaded else {}
        for layer in model[1:]:
            fully_shard(layer, mesh=mesh, **options).set_all_reduce_hook(delay)
        ignored = None if is_offloaded else set(model[0].parameters())
        fully_shard(model, mesh=mesh, ignored_params=ignored, **options)

        def backward(network, inputs):
            network(inputs.cuda()).square().mean().backward()
            if not is_offloaded and network is model:
                for parameter in model[0].parameters():
                    dist.all_reduce(parameter.grad, dist.ReduceOp.AVG, mesh.get_group())

        assert_averaged(model, alone, backward, bucket_bytes=64 if is_offloaded else 1 << 20)

    started(launch, PAIRS, replica_size=2).run(train)


def test_parameters_lie_on_the_cpu_and_on_a_gpu(launch, gpu):
    def train(_):
        model, alone = layers(200)
        for network in (model, alone):
            network[1::2].cuda()

        def backward(network, inputs):
            on_cpu = sum(layer(inputs).square().mean() for layer in network[::2])
            on_gpu = sum(layer(inputs.cuda()).square().mean() for layer in network[1::2])
            (on_cpu + on_gpu.cpu()).backward()

        assert_averaged(model, alone, backward)

    started(launch, [[0], [1]]).run(train)


def assert_trained_as_alone(model, alone, iterations):
    """`model` has had a step of SGD at a rate of 0.1 in each of those, on two replicas."""
    optimizer = optim.SGD(alone.parameters(), lr=0.1)
    for iteration in iterations:
        optimizer.zero_grad()
        inputs = torch.cat([batch(iteration, rank) for rank in (0, 1)])
        alone(inputs.to(alone[0].weight.device)).square().mean().backward()
        optimizer.step()
    torch.testing.assert_close(model.state_dict(), alone.state_dict())


def test_a_body_may_skip_its_first_batches_by_clearing_the_gradients(launch):
    def train(_):
        model, alone = layers(2)
        for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.1)).iterations(4):
            model(batch(iteration, dist.get_rank())).square().mean().backward()
            if iteration < 2:
                model.zero_grad()
        assert_trained_as_alone(model, alone, [2, 3])

    started(launch, [[0], [1]]).run(train)


@pytest.mark.parametrize("hands_over", [False, True])
@pytest.mark.parametrize("captured", ["before the loop", "in a body"])
def test_a_cuda_graph_of_backward_trains_or_is_refused(launch, gpu, captured, hands_over):
    def train(_):
        model, alone = layers(2, "cuda")
        replica = Replica(model, optim.SGD(model.parameters(), lr=0.1))
        graph, inputs, static = torch.cuda.CUDAGraph(), torch.zeros(6, 8, device="cuda"), []

        def capture():
            torch.cuda.synchronize()
            with replica.no_sync():
                with torch.cuda.stream(torch.cuda.Stream()):
                    model(inputs).square().mean().backward()
                torch.cuda.synchronize()
                model.zero_grad()
                with torch.cuda.graph(graph):
                    model(inputs).square().mean().backward()
            static.extend(it.grad for it in model.parameters())

        if captured == "before the loop":
            capture()
        for iteration in replica.iterations(3):
            if not static:
                capture()
            inputs.copy_(batch(iteration, replica.index))
            graph.replay()
            if hands_over:
                for parameter, gradient in zip(model.parameters(), static, strict=True):
                    parameter.grad = gradient
                replica.average_gradients()
        assert_trained_as_alone(model, alone, range(3))

    if hands_over:
        started(launch, [[0], [1]]).run(train)
    else:
        with pytest.raises(driftsum.ConfigError, match="as a CUDA graph of backward does"):
            started(launch, [[0]]).run(train)


def test_sync_batch_norm_on_a_gpu_normalises_over_the_replicas_that_are_present(launch, gpu):
    def network(norm):
        torch.manual_seed(0)
        return nn.Sequential(nn.Linear(8, 8), norm(8), nn.Linear(8, 8)).cuda()

    def train(_):
        model, alone = network(nn.SyncBatchNorm), network(nn.BatchNorm1d)
        for iteration in Replica(model, optim.SGD(model.parameters(), lr=0.1)).iterations(4):
            model(batch(iteration, dist.get_rank()).cuda()).square().mean().backward()
            if iteration == 2:
                die(0)
        optimizer = optim.SGD(alone.parameters(), lr=0.1)
        for iteration, ranks in enumerate([[0, 1, 2]] * 2 + [[1, 2]] * 2):
            optimizer.zero_grad()
            alone(
                torch.cat([batch(iteration, it) for it in ranks]).cuda()
            ).square().mean().backward()
            optimizer.step()
        torch.testing.assert_close(model.state_dict(), alone.state_dict())

    job = started(launch, [[0], [1], [2]], max_missing=1)
    job.start(train)
    job.results([1, 2])
