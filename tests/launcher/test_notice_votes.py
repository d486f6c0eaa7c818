"""What a pre-emption saves of ranks that wait in a vote, beside a silent host."""

import signal

import pytest
from launched import hosts, program, send  # noqa: F401

# A rank holds back its vote on iteration 5, until a file has its host's name.
LATE_VOTES = """
    leave = driftsum.Iteration._exit

    def leave_late(block, *outcome):
        if block.number == 5 and not os.path.exists("go on"):
            print("has come", flush=True)
            vote = os.environ["LAUNCHED_ON"] + ".votes"
            wait_for(lambda: os.path.exists(vote) or os.path.exists("go on"))
            print(f"votes {os.getpid()}", flush=True)
            absorbs = leave(block, *outcome)
            print("leaves with", block.committed, flush=True)
            return absorbs
        return leave(block, *outcome)

    driftsum.Iteration._exit = leave_late
"""
# Its `save` overwrites what `update` reads.
PLAIN = """
    import numpy
    comm, state, flat = driftsum.init(), numpy.zeros(1), numpy.zeros(1)
    comm.share_state(lambda: numpy.add(state, 0, out=flat), lambda it: numpy.copyto(state, it))
    while comm.committed < 8:
        with comm.iteration(lambda: numpy.add(state, flat, out=state)) as it:
            print("body", it.number, flush=True)
            flat[0] = 1
            comm.all_reduce(flat, op="avg")
    print("ends with", *state)
"""
REPLICA = """
    import torch, driftsum.torch
    driftsum.torch.init_process_group()
    model = torch.nn.BatchNorm1d(2)
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))

    def body(number):
        print("body", number, flush=True)
        model(torch.eye(2)).sum().backward()
        if number == STOPS_AT:
            replica.stop()

    replica.run(8, body)
    print("ends with", int(model.num_batches_tracked))
"""


def beside_a_silent_host(hosts, folder, script, has_voted, ranks=1, **settings):  # noqa: F811
    """Host 0 waits in its vote. If host 1 has voted too, that may yet commit."""
    options = "--restart", "--hang-timeout=1h", f"-n{ranks}"
    settings |= {"patience": 5, "timeout": "1h", "checkpoints": folder / "store"}
    job = hosts(2, *options, program=program(LATE_VOTES, *script), **settings)
    for host in range(2):
        job.until(host, "has come", ranks)
    if has_voted:
        (folder / "1.votes").touch()
        job.until_voted(1, ranks)
    send(job.processes(1), signal.SIGSTOP)
    (folder / "0.votes").touch()
    job.until(0, "votes ", ranks)
    job.launchers[0].terminate()
    return job


def resume(job):
    job.destroy()
    (job.folder / "go on").touch()
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(2):
        job.boot(host)
    assert job.exit_codes() == [0, 0], job.logs()
    assert "resumes after 5 iterations" in job.logs(), job.logs()


@pytest.mark.parametrize("has_voted", [False, True])
@pytest.mark.parametrize("shards", [1, 2])
def test_a_host_with_all_shards_saves_them(hosts, tmp_path, shards, has_voted):  # noqa: F811
    job = beside_a_silent_host(hosts, tmp_path, [PLAIN], has_voted, shards, replica_size=shards)
    assert job.exit_codes(0) == [143], job.logs()
    resume(job)
    assert job.log(0).count("ends with 8.0") == shards, job.logs()


def test_a_shard_that_is_saved_before_all_have_voted_is_never_passed(hosts, tmp_path):  # noqa: F811
    job = beside_a_silent_host(hosts, tmp_path, [PLAIN], has_voted=False)
    assert job.exit_codes(0) == [143], job.logs()
    (tmp_path / "go on").touch()
    send(job.processes(1), signal.SIGCONT)
    job.launchers[1].terminate()
    assert job.exit_codes(1) == [143], job.logs()
    resume(job)
    assert "ends with 8.0" in job.log(0), job.logs()


def test_a_shard_is_saved_once_all_others_are(hosts, tmp_path):  # noqa: F811
    job = beside_a_silent_host(hosts, tmp_path, [PLAIN], has_voted=True)
    job.until(0, "saves once its vote has an outcome")
    (pledge,) = tmp_path.glob("store/*/.pledge-0")
    assert not any(tmp_path.glob("store/*/shard-*"))
    pledge.with_name(".pledge-1").touch()
    assert job.exit_codes(0) == [143] and pledge.with_name("shard-0-of-2").exists(), job.logs()


def test_a_pledge_that_others_count_on_outlasts_a_commit(hosts, tmp_path):  # noqa: F811
    job = beside_a_silent_host(hosts, tmp_path, [PLAIN], has_voted=True)
    job.until(0, "saves once its vote has an outcome")
    (pledge,) = tmp_path.glob("store/*/.pledge-0")
    send(ranks := job.ranks(0), signal.SIGSTOP)
    pledge.with_name(".choice").mkdir()
    send(job.processes(1), signal.SIGCONT)
    job.until(1, "leaves with True")
    send(ranks, signal.SIGCONT)
    assert job.exit_codes(0) == [143] and pledge.with_name("shard-0-of-2").exists(), job.logs()


@pytest.mark.parametrize("has_voted", [False, True])
@pytest.mark.parametrize(("stops_at", "due"), [(-1, 8), (5, 6)])
def test_a_replica_saves_without_the_open_body(hosts, tmp_path, stops_at, due, has_voted):  # noqa: F811
    pytest.importorskip("torch")
    script = [REPLICA.replace("STOPS_AT", str(stops_at))]
    job = beside_a_silent_host(hosts, tmp_path, script, has_voted, replica_size=1)
    assert job.exit_codes(0) == [143], job.logs()
    resume(job)
    assert job.log(0).count("body 4") == 1 and f"ends with {due}" in job.log(0), job.logs()


@pytest.mark.parametrize(
    "line",
    [
        "replica.wait_for_all(60)",
        "replica.record(lambda: model.bias.data.add_(1).sum())",
        "for _ in replica.iterations(100): break",
    ],
)
def test_a_replica_saves_in_a_vote_that_updates_nothing(hosts, tmp_path, line):  # noqa: F811
    pytest.importorskip("torch")
    loops = f"replica.run(5, body)\n    {line}\n    replica.run(8, body)"
    script = REPLICA.replace("STOPS_AT", "-1").replace("replica.run(8, body)", loops)
    script += "    print('bias', round(model.bias[0].item(), 2))\n"
    job = beside_a_silent_host(hosts, tmp_path, [script], True, replica_size=1)
    assert job.exit_codes(0) == [143], job.logs()
    resume(job)
    assert job.log(0).count("body 4") == 1 and "ends with 8" in job.log(0), job.logs()
    assert f"bias {-0.6 if 'record' in line else -1.6}" in job.log(0), job.logs()
