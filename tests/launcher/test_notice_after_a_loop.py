"""A scheduler signals a `Replica` after a loop, and its script comes to no other."""

import re

import pytest
from launched import run

SCRIPT = """
    import torch, torch.distributed as dist, driftsum.torch
    comm = driftsum.torch.init_process_group()
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := torch.nn.Linear(2, 1)).parameters(), 0.1)
    replica = driftsum.torch.Replica(model, optimizer)

    def body(number):
        print(f"trains {number}.", flush=True)
        model(torch.ones(2)).square().sum().backward()

    def is_noted():
        comm._native.say_writing(False)
        return comm._native.expects_resume()

    replica.run(5, body)
    LAST_LOOP
    # No two replicas are alike after this, which must not reach the checkpoint.
    model.bias.data *= 2 + comm.rank
    print(f"rank {comm.rank} exports {model.bias.item()}.", flush=True)
    dist.barrier()
    if os.environ.get("IS_PRE_EMPTED"):
        os.kill(os.getppid(), signal.SIGTERM)
        wait_for(is_noted)
        os.kill(os.getpid(), signal.SIGTERM)
    ENDING
"""


def launch(folder, last_loop, ending, **variables):
    pytest.importorskip("torch")
    script = SCRIPT.replace("LAST_LOOP", last_loop).replace("ENDING", ending)
    variables |= {"DRIFTSUM_CHECKPOINTS": str(folder / "saved"), "DRIFTSUM_REPLICA_SIZE": "1"}
    return run(folder, "-n 2 --restart", script, **variables)


@pytest.mark.parametrize(
    ("last_loop", "ending"),
    [
        ("", ""),
        ("", "dist.destroy_process_group()"),
        ("replica.wait_for_all(60)", "sys.exit(143)"),
        ("replica.record(lambda: 1)", "model.half(); dist.destroy_process_group()"),
    ],
)
def test_the_state_in_which_the_loop_ended_is_saved(tmp_path, last_loop, ending):
    code, first = launch(tmp_path, last_loop, ending, IS_PRE_EMPTED="1")
    assert code == 143, first
    code, second = launch(tmp_path, last_loop, "")
    assert code == 0 and "trains" not in second, first + second
    exports = [sorted(re.findall(r"rank \d exports \S+", it)) for it in (first, second)]
    assert exports[0] == exports[1] and len(exports[0]) == 2, first + second


def test_a_script_that_fails_saves_nothing(tmp_path):
    _, output = launch(tmp_path, "", "sys.exit(3)", IS_PRE_EMPTED="1")
    assert "exports" in output and not [*tmp_path.glob("saved/iteration-*/shard*")], output
