"""A process that trains a `Replica` in each of two jobs is pre-empted, and resumes both."""

import re

import pytest
from launched import run
from launching import free_ports

SCRIPT = """
    import torch, driftsum.torch
    rank = int(os.environ["RANK"])

    def join(name, port):
        place = dict(job=name, rank=rank, world_size=2, seeds=["127.0.0.1"], port=port)
        comm = driftsum.init(**place, replica_size=1, checkpoints=os.path.abspath(name))
        torch.manual_seed(0)
        optimizer = torch.optim.SGD((model := torch.nn.Linear(2, 1)).parameters(), 0.1)
        return model, optimizer, driftsum.torch.Replica(model, optimizer, comm=comm), comm

    def train(name, count, stops_at=None):
        model, optimizer, replica, comm = jobs[name]

        def body(number):
            print(f"{name} trains {number}.", flush=True)
            model(torch.ones(2)).square().sum().backward()
            if (name, number, rank) == ("a", 4, 0) and os.environ.get("IS_PRE_EMPTED"):
                os.kill(os.getppid(), signal.SIGTERM)
                wait_for(lambda: is_noted(comm))
            if number == stops_at:
                replica.stop()

        replica.run(count, body)

    def is_noted(comm):
        comm._native.say_writing(False)
        return comm._native.expects_resume()

    jobs = {name: join(name, int(port)) for name, port in zip("ab", os.environ["PORTS"].split())}
    model, optimizer, replica, comm = jobs["b"]
    train("a", 1)
    LAST_LOOP
    optimizer.param_groups[0]["lr"] /= 2
    comm.barrier()
    train("a", 8)
    train("b", 8)
    print("ends with", [it[0].bias.item() for it in jobs.values()])
"""


@pytest.mark.parametrize(
    "last_loop",
    [
        'train("b", 3)',
        'train("b", 7, stops_at=2)',
        'train("b", 3); replica.wait_for_all(60)',
        'train("b", 3); replica.record(lambda: 1)',
    ],
)
def test_a_job_that_is_between_its_loops_saves_too(tmp_path, last_loop):
    pytest.importorskip("torch")

    def launch(folder, **variables):
        folder.mkdir(exist_ok=True)
        variables |= {"PORTS": " ".join(map(str, free_ports(2))), "DRIFTSUM_PATIENCE": "5"}
        return run(
            folder, "-n 2 --restart-job", SCRIPT.replace("LAST_LOOP", last_loop), **variables
        )

    (due,) = set(re.findall("ends with .*", launch(tmp_path / "calm")[1]))
    code, first = launch(tmp_path / "job", IS_PRE_EMPTED="1")
    assert code == 143, first
    code, second = launch(tmp_path / "job")
    assert code == 0 and second.count(due) == 2, first + second
    assert "a trains 4." not in second and "b trains 2." not in second, first + second
