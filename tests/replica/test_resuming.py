"""A resumed script runs the code between its past loops again, which must change nothing."""

import copy
import functools

import pytest

torch = pytest.importorskip("torch")

from scripts import finish, linear, loss, point, run  # noqa: E402

import driftsum.torch  # noqa: E402


def phases(folder, cut_at=None, waits=False):
    """Each has a frozen copy and a rate of its own, and counts from where the last one stopped."""

    def on_commit(_):
        if replica.iteration == 3:
            replica.stop()
        if replica.iteration == cut_at:
            replica.save_checkpoint(folder / "latest")
            raise InterruptedError

    def body(i):
        point(f"body {i}")
        (loss(model, i) + loss(model, i, reference.weight.sum().item())).backward()

    model = linear()[0]
    reference, optimizer = copy.deepcopy(model), torch.optim.SGD(model.parameters(), 0.1, 0.9)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    replica = driftsum.torch.Replica(
        model, optimizer, state=[reference, scheduler], update=optimizer.step, on_commit=on_commit
    )
    if (folder / "latest").exists():
        replica.load_checkpoint(folder / "latest")
    try:
        replica.run(50, body)
        for _ in range(3):
            count = replica.iteration + 4
            if waits:
                replica.wait_for_all(60)
            reference.load_state_dict(model.state_dict())
            scheduler.step()
            replica.run(count, body)
    except InterruptedError:
        return replica.iteration
    return finish(replica, model), replica.iteration, reference.weight.tolist()


@pytest.mark.parametrize(("cut_at", "waits"), [(9, False), (9, True), (11, False)])
def test_a_resumed_job_ends_as_one_that_was_never_cut(launch, tmp_path, cut_at, waits):
    whole = run(launch, tmp_path / "whole", lambda: phases(tmp_path / "none"))
    script = functools.partial(phases, tmp_path, waits=waits)
    assert run(launch, tmp_path / "cut", lambda: script(cut_at)).results == [cut_at] * 2
    rest = run(launch, tmp_path / "rest", script, kills=[(1, "body 13")])
    assert rest.results == whole.results and not rest.errors


def test_it_does_not_replace_the_checkpoints_of_its_past(launch, tmp_path):
    def script(counts):
        model, replica = linear()
        if (tmp_path / "4").exists():
            replica.load_checkpoint(tmp_path / "4")
        wrote = []
        for count in counts:
            replica.run(count, lambda i: loss(model, i).backward())
            wrote.append(replica.save_checkpoint(tmp_path / str(replica.iteration)))
        return wrote

    assert run(launch, tmp_path / "a", lambda: script([2, 4])).results[0] == [True, True]
    assert run(launch, tmp_path / "b", lambda: script([2, 4, 6])).results[0] == [False, True, True]
