"""A job that resumes by itself goes on at the right place in its script."""

import os

import pytest
from harness import MEMORY
from launched import hosts  # noqa: F401

torch = pytest.importorskip("torch")

from test_automatic_replicas import crash_in, script  # noqa: E402
from torch_jobs import started, with_a_replacement  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402

PRE_EMPTED = """
import os, signal, time
import torch, driftsum.torch

comm = driftsum.torch.init_process_group()
model, told = torch.nn.Linear(1, 1, bias=False), []
model.weight.data.zero_()
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
if {handles}:
    signal.signal(signal.SIGTERM, lambda *_: told.append(True))
for i in replica.iterations(9):
    model(-torch.ones(1)).backward()
    if i == 2 and os.environ["DRIFTSUM_JOB"] != "requeued":
        os.kill(os.getppid(), signal.SIGTERM)
        while not comm._native.expects_resume():
            comm.barrier()
            time.sleep(0.01)
        {ending}
model.weight.data *= 10
replica.wait_for_all(0)
replica.record(lambda: None)
print(os.environ["DRIFTSUM_JOB"], "ends with", model.weight.item())
"""


@pytest.mark.parametrize(
    ("handles", "ending", "due"),
    [(True, "replica.stop()", 90), (True, "break", 90), (False, "replica.stop()", 30)],
)
def test_only_a_stop_that_may_answer_a_pre_emption_is_undone(hosts, tmp_path, handles, ending, due):  # noqa: F811
    program = PRE_EMPTED.format(handles=handles, ending=ending)
    job = hosts(1, "--restart", program=program, replica_size=1, checkpoints=tmp_path / "store")
    job.exit_codes()
    job.env["DRIFTSUM_JOB"] = "requeued"
    job.boot(0)
    assert job.exit_codes() == [0] and "resumes" in job.log(0), job.logs()
    assert f"requeued ends with {due}.0" in job.log(0), job.logs()


def with_each_replica(action):
    """Runs `script`, and `action` on its `Replica` as soon as that is made."""
    make = Replica.__init__

    def make_and_act(replica, *arguments, **options):
        make(replica, *arguments, **options)
        action(replica)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Replica, "__init__", make_and_act)
        return script()


@pytest.mark.parametrize(("own", "named"), [(3, 9), (7, 2)])
def test_it_takes_the_later_of_its_own_checkpoint_and_the_scripts(launch, tmp_path, own, named):
    def save_on_commit(replica):
        replica._training.on_commit = lambda _: (
            replica.iteration == named and replica.save_checkpoint(latest)
        )

    latest, store = tmp_path / "latest", tmp_path / "store"
    store.mkdir()
    crash_in(own, launch, store, 1)
    whole = started(launch, [[0], [1]]).run(lambda _: with_each_replica(save_on_commit))
    job = started(launch, [[0], [1]], checkpoints=store)
    resumed = job.run(lambda _: with_each_replica(lambda it: it.load_checkpoint(latest)))
    assert resumed == [(ran[ran.index(max(own, named)) :], state) for ran, state in whole]


def test_a_replacement_may_join_before_the_first_commit_with_a_greater_count(launch, tmp_path):
    def die(_):
        if MEMORY.comm.rank == 1 and not (tmp_path / "killed").exists():
            (tmp_path / "killed").touch()
            os._exit(1)

    crash_in(7, launch, tmp_path, 1)
    job = started(launch, [[0], [1]], checkpoints=tmp_path)
    first, second = with_a_replacement(job, 1, lambda _: script(15, die))
    assert second == (list(range(7, 15)), first[1])


def test_a_loop_that_had_ended_may_not_get_another_count(launch, tmp_path):
    crash_in(7, launch, tmp_path, 1)
    job = started(launch, [[0]], checkpoints=tmp_path)
    with pytest.raises(driftsum.ConfigError, match="their old counts"):
        job.run(lambda _: with_each_replica(lambda it: it.run(2, lambda _: None)))
