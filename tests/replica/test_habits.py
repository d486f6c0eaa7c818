"""A script that passes a healthy run under `Replica` survives a fault."""

import os
import signal
import warnings

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.utils.data import DataLoader, DistributedSampler  # noqa: E402
from torch_jobs import (  # noqa: E402
    PAIRS,
    batch,
    die,
    replace,
    started,
    state_of,
    wait_for_all,
    with_a_replacement,
)

import driftsum  # noqa: E402
import driftsum.torch  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


class Rotary(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.last = nn.Linear(8, 8), nn.Linear(8, 8)
        self.register_buffer("table", torch.empty(8), persistent=False)

    def forward(self, inputs):
        return self.last(self.first(inputs * self.table).tanh()).square().mean()


def sharded_rotary():
    with torch.device("meta"):
        model = Rotary()
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    for module in (model.first, model):
        fully_shard(module, mesh=mesh)
    model.to_empty(device="cpu")
    model.table.zero_()
    for weight in model.parameters():
        nn.init.trunc_normal_(weight, std=0.3)
    return model


def reduced(value, op=dist.ReduceOp.SUM):
    dist.all_reduce(tensor := torch.tensor(float(value)), op)
    return tensor.item()


def gathered(value):
    try:
        dist.all_gather_object(values := [None] * dist.get_world_size(), value)
    except driftsum.Incomplete as error:
        return f"lacks {list(error.ranks)}"
    return values


def test_a_script_sets_up_logs_and_evaluates_while_a_replica_comes_and_goes(launch, tmp_path):
    def script(_):
        rank, log, model = dist.get_rank(), {}, sharded_rotary()
        dist.barrier()
        if not MEMORY.comm.joined_late:
            model.table.copy_(torch.arange(8.0).cos())
        optimizer = optim.AdamW(model.parameters())
        scheduler = optim.lr_scheduler.LambdaLR(optimizer, lambda i: np.cos(i / 20))

        def evaluate():
            with torch.no_grad():
                loss = model(batch(0, 0))
            dist.barrier()
            assert reduced(loss, dist.ReduceOp.AVG) == loss
            return reduced(1), reduced(rank, dist.ReduceOp.AVG), gathered(rank)

        def on_commit(commit):
            log[commit.iteration] = share, *evaluate()

        replica = Replica(model, optimizer, state=[scheduler], on_commit=on_commit)
        with warnings.catch_warnings(record=True) as caught:
            for iteration in replica.iterations(4):
                (loss := model(batch(iteration, rank))).backward()
                if iteration == 2:
                    die(0)
                assert reduced(loss.isfinite(), dist.ReduceOp.MIN)
                share = 1 / reduced(1)
            between = reduced(1)
        wait_for_all(replica, tmp_path / "waits")
        for iteration in replica.iterations(6):
            model(batch(iteration, rank)).backward()
            share = None
        model.reshard()
        weights = [it.full_tensor().tolist() for it in model.parameters()]
        return log, between, [str(it.message) for it in caught], weights, model.table.tolist()

    job = started(launch, PAIRS, replica_size=2, max_missing=2)
    results = with_a_replacement(job, 0, script, tmp_path / "waits")
    log, between, told, *state = results[2]
    everyone, second = (4, 1.5, [0, 1, 2, 3]), (2, 2.5, "lacks [0, 1]")
    expected = [(1 / 4, *everyone)] * 2 + [(1 / 2, *second)] * 2 + [(None, *everyone)] * 2
    assert list(log.values()) == expected and between == 2
    assert any("a SUM across replicas lacks it" in it for it in told)
    assert results[0][1] == between
    assert all(list(it[3:]) == state for it in results)


def test_a_rank_dies_during_an_evaluation(launch, tmp_path):
    def script(_):
        rank, log, model = dist.get_rank(), [], sharded_rotary()

        def on_commit(commit):
            model.eval()
            first = reduced(1)
            if commit.iteration == 1:
                # Every rank has the first sum by the time that any is through this.
                dist.barrier()
                die(1)
            with torch.no_grad():
                model(batch(0, 0))
            log.append((commit.iteration, first, reduced(1)))
            model.train()

        replica = Replica(model, optim.AdamW(model.parameters()), on_commit=on_commit)
        for iteration in replica.iterations(3):
            assert model.training
            model(batch(iteration, rank)).backward()
        wait_for_all(replica, tmp_path / "waits")
        for iteration in replica.iterations(4):
            assert model.training
            model(batch(iteration, rank)).backward()
        return log

    job = started(launch, PAIRS, replica_size=2, max_missing=2)
    logs = with_a_replacement(job, 1, script, tmp_path / "waits")
    assert logs[:2] == [[(0, 4, 4), (3, 4, 4)], [(3, 4, 4)]]
    assert logs[2:] == [[(0, 4, 4), (1, 4, 2), (2, 2, 2), (3, 4, 4)]] * 2


def test_run_drops_an_error_that_follows_an_abort(launch, tmp_path):
    def script(_):
        model, calls = sharded_rotary(), []

        def in_the_middle_of_backward(gradient):
            if replica.iteration == 1:
                die(3)
            assert reduced(1, dist.ReduceOp.AVG) == 1

        def body(iteration):
            calls.append(iteration)
            dist.barrier()  # After a result from across replicas, a loss aborts the attempt.
            hidden = []
            hook = model.last.register_forward_pre_hook(lambda _, inputs: hidden.extend(inputs))
            loss = model(batch(iteration, dist.get_rank()))
            hook.remove()
            hidden[0].register_hook(in_the_middle_of_backward)
            loss.backward()

        replica = Replica(model, optim.AdamW(model.parameters()))
        replica.run(3, body)
        wait_for_all(replica, tmp_path / "waits")
        return calls

    job = started(launch, PAIRS, replica_size=2, max_missing=2)
    assert with_a_replacement(job, 3, script, tmp_path / "waits") == [[0, 1, 1, 2]] * 2 + [
        [0, 1],
        [],
    ]


class Counter:
    """A loader that is its own iterator, and whose place is the same in all replicas."""

    place = 0

    def __next__(self):
        self.place += 1
        return self.place - 1

    def __iter__(self):
        return self

    def state_dict(self):
        return {"place": self.place}

    def load_state_dict(self, state):
        self.place = state["place"]


def test_loaders_go_on_where_they_would_have_been(launch):
    def trainer(victim):
        def script(_):
            torch.manual_seed(0)
            model, counter = nn.Linear(8, 1), Counter()
            data = torch.randn(16, 8)
            loader = DataLoader(data, 2, sampler=DistributedSampler(data))
            batches = driftsum.torch.Batches(loader)
            optimizer = optim.Adam(model.parameters())
            (settings,) = optimizer.param_groups
            for iteration in Replica(model, optimizer, state=[counter]).iterations(10):
                assert next(counter) == iteration
                settings["lr"] *= 0.9
                loss = model(batches[iteration]).square().mean()
                if iteration == 5:
                    die(victim)
                loss.backward()
            return state_of(model)

        return script

    job = started(launch, [[0], [1]])
    assert with_a_replacement(job, 1, trainer(1)) == job.run(trainer(None))


def test_a_scaler_and_epochs_that_a_replacement_has_missed(launch):
    def trainer(victim):
        def script(_):
            torch.manual_seed(0)
            model = nn.Linear(8, 1)
            optimizer = optim.SGD(model.parameters(), lr=0.1)
            scaler = torch.amp.GradScaler("cpu", growth_interval=3)
            replica = Replica(model, optimizer, state=[scaler])
            for epoch in range(1, 9):
                for iteration in replica.iterations(2 * epoch):
                    loss = model(batch(iteration, replica.index)).square().mean()
                    if iteration == 13:
                        die(victim)
                    scaler.scale(loss).backward()
                    scaler.unscale_(optimizer)
                assert replica.wait_for_all(HANG_SECONDS) == [] and reduced(1) >= 1
            return state_of(model), scaler.get_scale()

        return script

    job = started(launch, [[0], [1]])
    results = with_a_replacement(job, 1, trainer(1))
    assert results == job.run(trainer(None)) and results[0][1] == 2.0 ** (16 + 5)


def test_state_that_a_heal_leaves_behind_is_noticed(launch):
    def script(_):
        model, updates = nn.Linear(8, 1), []

        def update():
            updates.append(None)
            model.bias.data += len(updates)

        for iteration in Replica(model, optim.Adam(model.parameters()), update=update).iterations(
            50
        ):
            if iteration == 3:
                die(1)

    job = started(launch, [[0], [1]])
    job.start(script)
    replace(job, 1)
    job[1].start(script)
    for rank in job:
        rank.error(driftsum.Diverged, "after 4 iterations: parameter bias")


class Noisy(torch.utils.data.Dataset):
    def __init__(self):
        self.loaded = 0

    def __len__(self):
        return 10

    def __getitem__(self, index):
        self.loaded += 1
        return index + torch.rand(())


class Streamed(torch.utils.data.IterableDataset):
    def __iter__(self):
        return (index + torch.rand(()) for index in range(10))


@pytest.mark.parametrize("per_iteration", [None, 3])
@pytest.mark.parametrize("kind", ["shuffled", "own generator", "streamed"])
def test_a_batch_depends_only_on_the_iteration(kind, per_iteration):
    def batches():
        torch.manual_seed(0)
        generator = torch.Generator().manual_seed(1) if kind == "own generator" else None
        data = Streamed() if kind == "streamed" else Noisy()
        loader = DataLoader(data, 3, shuffle=kind != "streamed", generator=generator)
        return driftsum.torch.Batches(loader, per_iteration), data

    def flat(batch):
        return torch.cat(batch if per_iteration else [batch]).tolist()

    whole, _ = batches()
    expected = [flat(whole[iteration]) for iteration in range(12)]
    values = [value for batch in expected for value in batch]
    epochs = [[int(it) for it in values[start : start + 10]] for start in (0, 10)]
    assert sorted(epochs[0]) == sorted(epochs[1]) == list(range(10))
    assert (epochs[0] == epochs[1]) == (kind == "streamed")

    resumed, data = batches()
    assert flat(resumed[6]) == expected[6]
    assert kind == "streamed" or data.loaded == len(expected[6])
    for iteration in (6, 7, 11, 2):
        assert flat(resumed[iteration]) == expected[iteration]


def test_a_digest_shows_flipped_swapped_and_negated_values():
    digest = driftsum.torch._state.digest.digest
    whole = torch.randn(4 * 2 * 1021 + 6)[1:]
    changed = [whole.clone() for _ in range(4)]
    changed[0][-1] += 1
    changed[1][[2, 4]] = whole[[4, 2]]
    changed[2][[2, 2 + 2 * 1021]] = whole[[2 + 2 * 1021, 2]]
    changed[3][: 4 * 1021].neg_()
    assert digest(whole) == digest(whole.clone())
    assert len({digest(it) for it in (whole, *changed)}) == 5


def test_a_tensor_can_be_resized_after_a_collective(launch):
    def script(_):
        dist.all_reduce(tensor := torch.ones(3))
        assert tensor.resize_(1000)[:3].tolist() == [2] * 3
        tensor.untyped_storage().resize_(0)

    started(launch, [[0, 1]], replica_size=None).run(script)


def test_a_replacement_takes_the_modes_that_the_script_has_set(launch, tmp_path):
    def script(_):
        model = nn.Sequential(nn.Linear(8, 8), nn.Dropout(), nn.BatchNorm1d(8))
        replica = Replica(model, optim.SGD(model.parameters()))
        for iteration in replica.iterations(3):
            if iteration == 1:
                model[1].eval()
            if iteration == 2:
                die(0)
            model(batch(iteration, replica.index)).sum().backward()
        wait_for_all(replica, tmp_path / "waits")
        return [layer.training for layer in model]

    job = started(launch, [[0], [1]], max_missing=1)
    assert with_a_replacement(job, 0, script, tmp_path / "waits") == [[True, False, True]] * 2


@pytest.mark.parametrize("victim", ["rank", "agent"])
def test_a_script_may_catch_the_loss_of_its_replica_between_loops(launch, tmp_path, victim):
    def script(_):
        rank, model, has_failed, losses = dist.get_rank(), sharded_rotary(), False, {}
        replica = Replica(model, optim.AdamW(model.parameters()))

        def body(iteration):
            (loss := model(batch(iteration, 0))).backward()
            losses[iteration] = loss.item()

        def strike(*_):
            if victim == "rank":
                die(1)
            elif rank == 1:
                os.kill(MEMORY.comm.agent_pid, signal.SIGKILL)

        replica.run(2, body)
        # The outer module has gathered its weights by then, and the inner one has not.
        hook = model.first.register_forward_pre_hook(strike, prepend=True)
        try:
            model(batch(0, 0))
        except (driftsum.Incomplete, driftsum.AgentLost):
            has_failed = True
            until((tmp_path / "waits").exists)
        hook.remove()
        replica.run(4, body)
        wait_for_all(replica, tmp_path / "waits")
        replica.run(6, body)
        return has_failed, losses[4], losses[5]

    job = started(launch, [[0], [1], [2], [3]], replica_size=2, max_missing=2)
    if victim == "rank":
        results = with_a_replacement(job, 1, script, tmp_path / "waits")
    else:
        results = job.run(script)
    assert [it[0] for it in results] == [True, victim == "agent", False, False]
    assert all(it[1:] == results[2][1:] for it in results)


def test_a_sum_that_lacks_a_rank_names_its_iteration(launch):
    def script(_):
        comm = MEMORY.comm
        comm.share_state(lambda: 0, lambda _: None)
        while True:
            with comm.iteration(lambda: None) as attempt:
                if attempt.number == 3:
                    die(2)
                dist.all_reduce(torch.ones(1))

    job = started(launch, max_missing=1)
    job.start(script)
    assert job[0].error(driftsum.Incomplete, "a call in iteration 3 lacks ranks [2]").step == 3


@pytest.mark.parametrize("loop", ["run", "iterations"])
def test_a_call_of_the_library_s_own_in_a_body_survives_an_abort(launch, loop):
    def script(comm):
        model = nn.Linear(8, 1)
        replica = Replica(model, optim.SGD(model.parameters()), comm=comm)

        def body(iteration):
            model(batch(iteration, comm.rank)).sum().backward()
            if (iteration, comm.rank) == (1, 2):
                os.kill(os.getpid(), signal.SIGKILL)
            comm.all_reduce(np.ones(1), op="avg")

        if loop == "run":
            replica.run(3, body)
        for iteration in replica.iterations(3):
            body(iteration)
        return replica.iteration

    job = launch([[0], [1], [2]], replica_size=1, max_missing=1, patience=HANG_SECONDS)
    job.start(script)
    assert job.results([0, 1]) == [3, 3]
