"""With Gloo inside each replica, an error after an abort must not part its ranks' calls."""

import pytest
from launching import run_together

pytest.importorskip("torch")

PROGRAM = """if True:
    import datetime, os, signal, sys, time
    import torch, torch.distributed as dist, driftsum.torch
    who, then, folder = sys.argv[1:]
    if then == "waits":
        driftsum.torch._backend.inside._AFTER_ERROR_S = 2
    restarts = int(os.environ["DRIFTSUM_RESTARTS"])
    comm = driftsum.torch.init_process_group(replica_size=2, max_missing=2)
    soon = datetime.timedelta(seconds=30)
    inside = dist.new_subgroups(2, backend="gloo")[0]
    unawaited = dist.new_subgroups(2, timeout=soon, backend="gloo")[0]
    torch.manual_seed(0)
    model, has_failed = torch.nn.Linear(4, 4), bool(restarts)

    def body(iteration):
        global has_failed
        fails = iteration == 2 and not has_failed
        has_failed |= fails
        dist.barrier(inside)
        if fails:
            dist.barrier()  # After a result from across replicas, a loss aborts the attempt.
            if comm.rank == 5:
                os.kill(os.getpid(), signal.SIGKILL)
            while not replica.aborted:
                dist.barrier()
                time.sleep(0.05)
            assert comm.rank not in eval(who)
        if then == "waits":
            dist.all_reduce(total := torch.full((9,), float(iteration)), group=inside)
            assert total[0] == 2 * iteration
        if then == "launches":
            # As with NCCL, the caller doesn't wait.
            dist.all_reduce(torch.ones(9), group=unawaited, async_op=True)
        model(torch.ones(4)).sum().backward()

    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=None if comm.shard else print)
    replica.run(6, body)
    assert not replica.wait_for_all(120)
    open(f"{folder}/{comm.rank}", "w").write(f"{restarts} {model.weight.tolist()}")
"""


@pytest.mark.parametrize(
    ("who", "then", "is_restarted"),
    [
        ("[0]", "waits", True),
        ("[0]", "launches", True),
        ("[0]", "ends", False),
        ("[0, 1]", "launches", False),
    ],
)
def test_a_replica_is_restarted_if_its_ranks_skip_different_calls(
    who, then, is_restarted, tmp_path
):
    launcher = ["driftsum", "run", "-n", "6", "--restart", "--"]
    run_together([*launcher, "python", "-c", PROGRAM, who, then, str(tmp_path)])
    ends = [(tmp_path / str(rank)).read_text().split(" ", 1) for rank in range(6)]
    assert [int(restarts) > 0 for restarts, _ in ends[:4]] == [is_restarted] * 2 + [False] * 2
    assert len({weights for _, weights in ends}) == 1
