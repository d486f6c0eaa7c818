"""`RailGroup` and `balance_rails` on real processes. The long forms of two of these are:

RAILS_CALLS=25000 ./x python tests/test_rails.py -k random_switches    # 100,000 calls in all
RAILS_KILLS=34 ./x python tests/test_rails.py -k kills                 # 102 kills in all
"""

import json
import os
import re
import urllib.request
import warnings
from datetime import timedelta

import launching
import pytest
import test_status
from harness import MEMORY, until
from launching import free_ports, run_on_hosts

torch = pytest.importorskip("torch")

import rails_replica  # noqa: E402
import test_replica  # noqa: E402
import torch.distributed as dist  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch._rails.layout import Block, find_block, hang_up  # noqa: E402
from driftsum.torch._rails.policy import Route, Schedule  # noqa: E402

CALLS, KILLS = int(os.environ.get("RAILS_CALLS", 400)), int(os.environ.get("RAILS_KILLS", 2))
LARGE, GRID = 1 << 15, [[0, 1], [2, 3]]
DETOUR = Route(Schedule.DETOUR, frozenset([0]))


def checks(hosts, *arguments):
    return run_on_hosts(hosts, "python", "tests/rails_checks.py", "--backend=gloo", *arguments)


@pytest.mark.parametrize(
    ("hosts", "options"),
    [([3] * 3, []), ([2] * 5, []), ([3] * 4, []), ([3] * 4, ["--inline"])],
    ids=["3x3", "5x2", "4x3", "4x3 launched as for NCCL"],
)
def test_every_element_is_right_through_random_switches(hosts, options, monkeypatch):
    monkeypatch.setattr(launching, "LIMIT_S", 300 + CALLS // 4)
    output = checks(hosts, "switches", "bits", f"--calls={CALLS}", *options)
    assert "bits passed" in output
    print(output)


def test_ddp_fsdp_and_hsdp_keep_their_losses():
    assert "DDP, FSDP, FSDP x TP, HSDP x TP" in checks([2] * 4, "models")


def test_on_a_gpu_with_nccl(gpu):
    """NCCL lets ranks share a GPU if it takes them for separate hosts."""
    rank = 'NCCL_HOSTID=rank$RANK exec python tests/rails_checks.py --calls=300 "$@"'
    output = run_on_hosts([2] * 2, "sh", "-c", rank, "-", "switches", "bits", "models")
    assert "models passed on nccl" in output


def under_replica(folder, shape, faults, *options, **settings):
    size = {"plain": 1, "hsdp": 2, "inside": 4}[shape]
    hosts = [2] * (6 if size == 4 else 3)
    program = ["python", "tests/rails_replica.py", folder, shape, f"--faults={faults}", *options]
    if size == 4:
        program += ["--stores", *(f"127.0.0.1:{port}" for port in free_ports(3))]
    settings |= {"timeout": "240s", "max_missing": size}
    # Each kill restarts a whole replica, so a long run needs more than the launcher's usual 10.
    restarts = ["--restart", f"--max-restarts={max(10, faults)}"]
    run_on_hosts(hosts, *program, options=restarts, **settings)
    log = rails_replica.check(folder, faults, sum(hosts))
    everyone = list(range(sum(hosts) // size))
    assert all(replicas == everyone for replicas, is_native in log if is_native)
    assert log[-1] == (everyone, True), "it has not returned to the native path"
    assert any(replicas != everyone for replicas, _ in log), "it has not gone on without a replica"
    print(sum(is_native for _, is_native in log), "of", len(log), "iterations were native")


@pytest.mark.parametrize(("shape", "ahead"), [("plain", 2), ("hsdp", None), ("inside", 6)])
def test_replica_goes_on_over_the_agent_after_kills_and_returns(
    tmp_path, shape, ahead, monkeypatch
):
    monkeypatch.setattr(launching, "LIMIT_S", 300 + 60 * KILLS)
    options = [f"--seed={os.environ.get('RAILS_SEED', 0)}", *[f"--ahead={ahead}"] * bool(ahead)]
    under_replica(tmp_path, shape, KILLS, *options)


def test_replica_goes_on_without_a_rank_that_stops(tmp_path):
    under_replica(tmp_path, "hsdp", 1, "--seed=0", "--pause=30")


@pytest.mark.parametrize("shape", ["plain", "hsdp"])
def test_replica_returns_to_nccl_on_a_gpu(gpu, tmp_path, shape):
    under_replica(tmp_path, shape, 1, "--seed=0", "--device=cuda")


def connected(launch, folder, route=None, swap=False, ahead=None, **settings):
    """Two hosts of two ranks, each with a `RailGroup` on bare backends in `MEMORY.group`."""

    def connect(comm):
        from rails_checks import fixed, rail_group

        def gloo(name, rank):
            store = dist.PrefixStore(name, dist.FileStore(str(folder / "store"), -1))
            return dist.ProcessGroupGloo(store, rank, 2, timedelta(seconds=100))

        MEMORY.warnings = []
        warnings.showwarning = lambda message, *_: MEMORY.warnings.append(str(message))
        rail_group.Policy = fixed(route or Route())
        host, rail = divmod(comm.rank, 2)
        groups = gloo(f"rail {rail}", host), gloo(f"host {host}", rail ^ (swap and host))
        MEMORY.group = driftsum.torch.RailGroup(*groups, comm, ahead)

    job = launch(GRID, **settings)
    job.run(connect)
    return job


def sums(count, size=lambda rank: LARGE):
    def run(comm):
        tensors = [torch.full([size(comm.rank)], float(comm.rank)) for _ in range(count)]
        for work in [MEMORY.group.all_reduce(tensor) for tensor in tensors]:
            work.wait()
        assert all((tensor == 2 + comm.rank % 2 * 2).all() for tensor in tensors)
        MEMORY.group.finish()
        return MEMORY.group.slow, MEMORY.warnings

    return run


def test_the_caller_is_not_held_while_all_rails_are_well(launch, tmp_path):
    def start(_):
        MEMORY.works = [MEMORY.group.all_reduce(torch.ones(LARGE)) for _ in range(100)]

    job = connected(launch, tmp_path)
    for rank in job:
        rank.run(start)
    job.run(lambda _: MEMORY.works[-1].wait())


@pytest.mark.parametrize("route", [Route(), DETOUR], ids=["straight", "in a detour"])
def test_different_calls_give_one_warning_and_the_native_result(launch, tmp_path, route):
    job = connected(launch, tmp_path, route, ahead=4)
    assert job.run(sums(8)) == [(sorted(route.rails), [])] * 4
    for slow, (warning,) in job.run(sums(20, lambda rank: LARGE + rank % 2)):
        assert not slow and "make different calls" in warning


def error_of_a_sum(_):
    with pytest.raises(RuntimeError) as caught:
        MEMORY.group.all_reduce(torch.ones(LARGE)).wait()
    return str(caught.value)


def test_a_rail_that_makes_more_calls_is_told_so_at_the_timeout(launch, tmp_path):
    def more(comm):
        from driftsum.torch._rails.group import Control

        def expired(_):
            raise driftsum.Timeout("nobody came")

        MEMORY.group._control = Control(expired, expired)
        with pytest.raises(driftsum.Timeout, match="make fewer large calls"):
            MEMORY.group.all_reduce(torch.ones(LARGE)).wait()

    job = connected(launch, tmp_path, DETOUR, ahead=4)
    assert job.run(sums(8)) == [([0], [])] * 4
    job[3].run(more)
    # The other host's carrier has passed its own check, and must not wait for Gloo's timeout.
    job.start(error_of_a_sum, [0, 1])
    assert not any("Timed out" in text for text in job.results([0, 1]))


@pytest.mark.parametrize("route", [Route(), DETOUR], ids=["straight", "in a detour"])
@pytest.mark.parametrize(("more", "ahead"), [(1, None), (4, None), (9, 4)])
def test_replica_goes_on_if_one_rail_begins_to_make_more_sums(launch, route, more, ahead):
    def script(_):
        from rails_checks import fixed, rail_group

        rail_group.Policy, rank, totals = fixed(route), dist.get_rank(), {}
        model = torch.nn.Linear(256, 256, bias=False)
        rails = driftsum.torch.balance_rails(model, ahead)
        replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters()))

        def body(iteration):
            model(torch.ones(256)).sum().backward()
            for _ in range(more * (rank % 2) * is_unequal):
                replica._peers.average_members(tensor := torch.full([LARGE], float(rank))).wait()
                totals[iteration] = tensor.unique().tolist()

        is_unequal = False
        while not rails.groups or rails.slow["replicate"] != sorted(route.rails):
            replica.run(replica.iteration + 1, body)
        is_unequal = True
        with warnings.catch_warnings(record=True) as caught:
            replica.run(replica.iteration + 2, body)
        return list(totals.values()), " ".join(str(it.message) for it in caught)

    results = test_replica.started(launch, GRID, replica_size=2).run(script)
    assert [totals for totals, _ in results] == [[], [[2.0]] * 2] * 2
    assert any(re.search("make different calls|over the agent", text) for _, text in results)


def test_stages_of_a_pipeline_that_share_a_host_are_left_as_they_are():
    program = """if True:
        import torch, torch.distributed as dist, driftsum, driftsum.torch
        dist.init_process_group("gloo")
        group, _ = dist.new_subgroups_by_enumeration([[0, 2], [1, 3]])
        stage = torch.nn.ModuleDict({str(dist.get_rank() % 2): torch.nn.Linear(8, 8)})
        model = torch.nn.parallel.DistributedDataParallel(stage, process_group=group)
        with driftsum.init() as comm:
            assert not driftsum.torch.balance_rails(model).groups
            comm.barrier()
        dist.destroy_process_group()"""
    assert "works on this model" in run_on_hosts([2] * 2, "python", "-c", program)


def test_groups_that_are_no_grid_give_one_warning_and_the_native_result(launch, tmp_path):
    for slow, (warning,) in connected(launch, tmp_path, DETOUR, swap=True).run(sums(20)):
        assert not slow and "one rank for each host and rail" in warning


def test_wrong_arguments_are_refused_before_any_call(launch, tmp_path):
    job = connected(launch, tmp_path)
    job[0].start(lambda _: MEMORY.group.all_gather(torch.ones(5), torch.ones(2)))
    job[0].error(driftsum.InvalidArgument, "2 elements can't give 5")
    job[0].start(lambda _: MEMORY.group.all_reduce(torch.ones(8)[::2]))
    job[0].error(driftsum.InvalidArgument, "contiguous")
    job.run(sums(4))


def test_an_iteration_waits_for_native_calls_and_an_abort_ends_the_group(launch, tmp_path):
    def iterate(comm, aborts=False):
        tensors, seen = torch.ones(10, LARGE), []
        with comm.iteration(lambda: seen.append(tensors.min().item())):
            for tensor in tensors:
                MEMORY.group.all_reduce(tensor)
            if aborts and comm.rank == 0:
                raise driftsum.Aborted("on purpose")
        return seen

    job = connected(launch, tmp_path, DETOUR, replica_size=2)
    for _ in range(3):
        assert job.run(iterate) == [[2]] * 4
    job[0].start(lambda comm: iterate(comm, aborts=True))
    job.start(iterate, [1, 2, 3])
    assert job.results() == [[]] * 4
    job[1].start(sums(1))
    job[1].error(driftsum.Error, "make a new one")


def test_a_carrier_that_fails_and_lives_on_does_not_strand_its_guest(launch, tmp_path):
    job = connected(launch, tmp_path, DETOUR, ahead=4)
    assert job.run(sums(8)) == [([0], [])] * 4
    job[3].run(lambda _: hang_up(MEMORY.group._across))
    job.start(error_of_a_sum, [0, 1])
    assert not any("Timed out" in text for text in job.results([0, 1]))


@pytest.mark.parametrize("place", ["report", "agreement", "survey"])
def test_a_rank_that_fails_between_calls_and_lives_on_strands_nobody(launch, tmp_path, place):
    def fail(_):
        def closed(_):
            raise RuntimeError("the peer has gone")

        group = MEMORY.group
        group._control = group._control._replace(block=closed)
        if place == "report":
            group.report()
            return group.finish()
        group._start_look = closed
        with pytest.raises(RuntimeError, match="the peer has gone"):
            group._survey() if place == "survey" else group._greatest(0)

    job = connected(launch, tmp_path)
    job[3].run(fail)
    assert "Timed out" not in job[1].run(error_of_a_sum)


def test_the_status_and_the_metrics_name_the_slow_rail_and_its_host(launch, tmp_path):
    def ask(*flags):
        return test_status.ask(job, 0, *flags).stdout

    route, (port,) = Route(Schedule.DETOUR, frozenset([1]), frozenset([(1, 1)])), free_ports(1)
    job = connected(launch, tmp_path, route, metrics_port=port)
    until(lambda: json.loads(ask("--json"))["slow_rails"] == [{"host": 1, "rail": 1, "rank": 3}])
    assert re.search(r"slow NICs +rail 1 of host 1 .*rank 3", ask())
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics/job") as page:
        assert re.search(r'rail_slow\{host="1",.*rail="1",rank="3"\} 1', page.read().decode())
    job.run(lambda _: MEMORY.group.abandon(RuntimeError()))
    until(lambda: not json.loads(ask("--json"))["slow_rails"])


def test_blocks():
    layout = [[0, 1, 2, 3], [4, 5, 6, 7]]
    assert find_block(5, [[it, it + 4] for it in range(4)], layout) == Block(
        across=[1, 5], within=[4, 5, 6, 7], mates=[1], ranks=list(range(8))
    )
    assert find_block(3, [[0, 2, 4, 6], [1, 3, 5, 7]], layout) == Block(
        across=[3, 7], within=[0, 2, 1, 3], mates=[2, 3], ranks=list(range(8))
    )
    assert find_block(1, layout, layout) is None
    assert "evenly" in find_block(0, [[0, 1, 4]], layout)
    assert "in order" in find_block(0, [[0, 4, 1, 5]], layout)
    assert "no other rank" in find_block(0, [[0, 4], [1, 2]], layout)
