"""Gloo's thread must have freed our last tensor before the interpreter ends."""

import pytest
from launching import run_together

pytest.importorskip("torch")

# When Gloo's own thread lets go is up to the scheduler, so one of ours holds the tensors too.
PROGRAM = """if True:
    import atexit, os, threading, time
    held = []
    atexit.register(lambda: held and os._exit(7))
    import torch, torch.distributed as dist, driftsum.torch
    driftsum.torch._backend.inside._AT_EXIT_S = 3600
    driftsum.torch.init_process_group(replica_size=2)
    dist.new_subgroups(2, backend="gloo")
    model = torch.nn.Linear(4, 4)
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.01))
    replica.run(1, lambda iteration: model(torch.ones(4)).sum().backward())

    def all_reduce(tensor, op, group, real=dist.all_reduce):
        held.append(tensor)
        real(tensor, op, group)

    dist.all_reduce = all_reduce
    replica.wait_for_all(60)
    assert held
    threading.Thread(target=lambda: (time.sleep(2), held.clear()), daemon=True).start()
"""


def test_the_exit_waits_until_gloo_has_let_go_of_our_tensors():
    run_together(["driftsum", "run", "-n", "2", "--", "python", "-c", PROGRAM])


def test_the_exit_does_not_wait_for_the_tensor_of_a_call_that_failed():
    program = """if True:
        import numpy as np
        from driftsum.torch._backend import inside as _inside
        _inside._AT_EXIT_S = 3600
        try:
            _inside.minimum(None, np.zeros(1, np.int64))  # There is no process group.
        except ValueError as error:
            kept = error
        assert kept
    """
    run_together(["python", "-c", program])


def test_the_exit_waits_until_gloo_has_let_go_after_a_call_that_failed():
    program = """if True:
        import atexit, contextlib, os, threading, time
        held = []
        atexit.register(lambda: held and os._exit(7))
        import numpy as np, torch.distributed as dist
        from driftsum.torch._backend import inside as _inside
        _inside._AT_EXIT_S = 3600

        def all_reduce(tensor, op, group):
            held.append(tensor)
            raise RuntimeError("Connection closed by peer")

        dist.all_reduce = all_reduce
        with contextlib.suppress(RuntimeError):
            _inside.minimum(None, np.zeros(1, np.int64))
        is_exiting = threading.Event()
        atexit.register(is_exiting.set)
        let_go = lambda: (is_exiting.wait(), time.sleep(3), held.clear())
        threading.Thread(target=let_go, daemon=True).start()
    """
    run_together(["python", "-c", program])
