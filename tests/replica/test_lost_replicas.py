"""A body is not run again for a replica that is lost before any gradients have been averaged."""

import pytest

torch = pytest.importorskip("torch")

from harness import until  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch_jobs import batch, die, started  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def train(launch, folder, shards, reads_present):
    """The last of three replicas is lost in iteration 2. Gives what each other rank has seen."""

    def script(_):
        torch.manual_seed(0)
        model, bodies, commits = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 2)), [], []
        if shards > 1:
            mesh = init_device_mesh("cpu", (3, shards), mesh_dim_names=("replicate", "shard"))
            for module in (*model, model):
                fully_shard(module, mesh=mesh)
        replica = Replica(model, optim.SGD(model.parameters(), 0.1), on_commit=commits.append)

        def body(iteration):
            bodies.append(iteration)
            loss = model(batch(iteration, torch.distributed.get_rank())).square().mean()
            if reads_present:
                assert replica.index in replica.present
            if iteration == 2:
                (folder / str(torch.distributed.get_rank())).touch()
                until(lambda: len(list(folder.iterdir())) == 3 * shards)
                die(3 * shards - 1)
            loss.backward()

        replica.run(4, body)
        weights = [getattr(it, "_local_tensor", it).tolist() for it in model.parameters()]
        return bodies, [it.replicas for it in commits], weights

    folder.mkdir()
    layout = [[rank] for rank in range(3 * shards)]
    job = started(launch, layout, replica_size=shards, max_missing=shards)
    job.start(script)
    return job.results(range(2 * shards))


@pytest.mark.parametrize("shards", [1, 2])
def test_the_body_runs_once_and_gives_the_weights_of_a_second_run(launch, tmp_path, shards):
    once = train(launch, tmp_path / "once", shards, reads_present=False)
    twice = train(launch, tmp_path / "twice", shards, reads_present=True)
    for (bodies, commits, weights), (more_bodies, *same) in zip(once, twice, strict=True):
        assert (bodies, more_bodies) == ([0, 1, 2, 3], [0, 1, 2, 2, 3])
        assert commits == [[0, 1, 2]] * 2 + [[0, 1]] * 2
        assert [commits, weights] == same
