"""Calls of the library's own in the body of `Replica.iterations`, which raise at a fault.

The script is a file, since a rank of the harness catches every error.
"""

import pytest
from launched import finish, start

pytest.importorskip("torch")

SCRIPT = """
import contextlib, os, numpy as np, torch, driftsum, driftsum.torch

comm = driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))

def average():
    with torch.no_grad():
        comm.all_reduce(np.ones(1), op="avg")

for _ in replica.iterations(1):
    model(torch.ones(1)).sum().backward()
    torch.distributed.all_reduce(torch.ones(1), torch.distributed.ReduceOp.AVG)
    try:
        comm.barrier()
    except driftsum.Aborted:
        pass
    with contextlib.suppress(driftsum.Aborted):
        comm.all_reduce_async(np.ones(1), op="avg").wait()
    os.write(1, b"past " + b"the caught calls\\n")
    average()
"""


@pytest.mark.parametrize("max_missing", [0, 1])
def test_an_uncaught_call_is_refused_at_the_start_if_replicas_may_be_lost(tmp_path, max_missing):
    (script := tmp_path / "train.py").write_text(SCRIPT)
    settings = {"DRIFTSUM_MAX_MISSING": str(max_missing), "DRIFTSUM_PATIENCE": "1h"}
    code, output = finish(tmp_path, start(tmp_path, "-n2", "python", str(script), **settings))
    assert "past the caught calls" in output, output
    assert bool(code) == ("nothing catches the Aborted" in output) == bool(max_missing), output


def test_a_script_is_not_judged_by_a_file_that_was_edited_after_its_start(tmp_path):
    (edited := tmp_path / "edited.py").write_text("print('the next experiment')")
    original = SCRIPT.removesuffix("    average()\n")
    (script := tmp_path / "train.py").write_text(
        f"exec(compile({original!r}, {str(edited)!r}, 'exec'))"
    )
    settings = {"DRIFTSUM_MAX_MISSING": "1", "DRIFTSUM_PATIENCE": "1h"}
    code, output = finish(tmp_path, start(tmp_path, "-n2", "python", str(script), **settings))
    assert code == 0, output


CAUGHT_IN_A_HEAD = """\
    class Synchronized(contextlib.nullcontext):
        def __enter__(self):
            comm.barrier()

    with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost), Synchronized():
        pass
"""


def test_a_call_in_the_head_of_a_with_may_be_caught_by_an_earlier_item(tmp_path):
    original = SCRIPT.removesuffix("    average()\n")
    (script := tmp_path / "train.py").write_text(original + CAUGHT_IN_A_HEAD)
    settings = {"DRIFTSUM_MAX_MISSING": "1", "DRIFTSUM_PATIENCE": "1h"}
    code, output = finish(tmp_path, start(tmp_path, "-n2", "python", str(script), **settings))
    assert code == 0, output
