"""Neither a timeout nor a notice ends a rank that has yet to save its state."""

import signal

import pytest
from harness import until
from launched import finish, hosts, program, run, send, start  # noqa: F401

COUNTER = """
    import numpy
    comm, state = driftsum.init(replica_size=1), numpy.zeros(2, int)
    comm.share_state(lambda: state, lambda saved: numpy.copyto(state, saved))
    print("begins with", *state, flush=True)

    def at(place):
        if state[1] == 5 and place == os.environ.get("PLACE"):
            happen()

    def update():
        state[0] += 1
        at("update")
        state[1] += 1

    while comm.committed < 8:
        with comm.iteration(update) as it:
            at("body")
            comm.barrier()
            at("vote")
        if it.committed:
            at("between")
            try:
                comm.barrier()
            except driftsum.Incomplete:
                pass
"""
RAISES = """
    def happen():
        raise OSError("the data's disk is away")
"""
WAITS = """
    def happen():
        print("has come", flush=True)
        wait_for(lambda: comm.rank == 0 or os.path.exists("go on"))
"""
REPLICA = """
    import torch, driftsum.torch
    driftsum.torch.init_process_group(replica_size=1)
    model = torch.nn.BatchNorm1d(2)
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))

    def body(number):
        print("body", number)
        model(torch.eye(2)).sum().backward()
        assert number != int(os.environ.get("FAILS_AT", -1))

    replica.run(8, body)
    print("batches:", int(model.num_batches_tracked))
"""
# These have one rank, since one that is still entering as another fails gets a timeout, and saves.
UNSAVED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an error of the program's own saves nothing"
)


def saved(folder) -> list[int]:
    return sorted(int(it.parent.name.split("-")[1]) for it in folder.glob("*/shard-0-of-1"))


def beside_a_silent_host(hosts, place, **settings):  # noqa: F811
    script = program(f"os.environ['PLACE'] = {place!r}\n", WAITS, COUNTER)
    job = hosts(2, "--restart", "--hang-timeout=1h", program=script, patience=2, **settings)
    for host in range(2):
        job.until(host, "has come")
    send(job.processes(1), signal.SIGSTOP)
    return job


@pytest.mark.parametrize(
    ("place", "due"),
    [*(pytest.param(it, [5], marks=UNSAVED) for it in ("body", "between")), ("update", [])],
)
def test_ranks_that_all_fail_save_unless_their_state_is_torn(tmp_path, place, due):
    variables = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store")}
    code, output = run(
        tmp_path, "-n 1" if due else "-n 2", RAISES, COUNTER, PLACE=place, **variables
    )
    assert code == 1 and saved(tmp_path / "store") == due, output
    code, output = run(tmp_path, "-n 2", COUNTER, **variables)
    assert code == 0 and f"begins with {sum(due)} {sum(due)}" in output, output


@pytest.mark.parametrize(
    ("place", "end"),
    [("body", "raise OSError"), ("between", "raise OSError"), ("body", "raise SystemExit(1)")],
)
def test_a_state_that_a_failing_program_has_changed_is_not_saved(tmp_path, place, end):
    spoils = f"def happen():\n    state[0] = 1024\n    {end}\n"
    variables = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store")}
    code, output = run(tmp_path, "-n 1", spoils, COUNTER, PLACE=place, **variables)
    assert code == 1 and "begins with" in output and not saved(tmp_path / "store"), output


@pytest.mark.parametrize("place", ["body", "between"])
def test_a_holder_with_no_folder_outwaits_its_timeout(hosts, tmp_path, place):  # noqa: F811
    job = beside_a_silent_host(hosts, place, timeout=10)
    job.until(0, "may have the last copy of 5 iterations")
    (tmp_path / "go on").touch()
    send(job.processes(1), signal.SIGCONT)
    assert job.exit_codes() == [0, 0] and job.logs().count("begins with") == 2, job.logs()
    assert "Traceback" not in job.logs()


def test_a_holder_gets_its_timeout_once_it_has_saved(hosts, tmp_path):  # noqa: F811
    job = beside_a_silent_host(hosts, "body", timeout=10, checkpoints=tmp_path / "store")
    job.until(0, "Traceback")
    assert saved(tmp_path / "store") == [5], job.logs()


def test_a_holder_outwaits_its_timeout_between_iterations(hosts, tmp_path):  # noqa: F811
    job = beside_a_silent_host(hosts, "between", timeout=10, checkpoints=tmp_path / "store")
    job.until(0, "may have the last copy of 5 iterations")
    job.launchers[0].terminate()
    assert job.exit_codes(0) == [143] and saved(tmp_path / "store") == [5], job.logs()
    assert "Traceback" not in job.logs()


@pytest.mark.parametrize("place", ["vote", "between"])
def test_sigterm_has_a_rank_save_in_a_wait_for_a_silent_host(hosts, tmp_path, place):  # noqa: F811
    job = beside_a_silent_host(hosts, place, timeout="1h", checkpoints=tmp_path / "store")
    job.launchers[0].terminate()
    assert job.exit_codes(0) == [143] and saved(tmp_path / "store") == [5], job.logs()


def test_sigterm_waits_for_a_rank_that_is_busy_between_iterations(tmp_path):
    script = program(WAITS.replace("comm.rank == 0 or ", ""), COUNTER)
    variables = {"PLACE": "between", "DRIFTSUM_PATIENCE": "1"}
    variables["DRIFTSUM_CHECKPOINTS"] = str(tmp_path / "store")
    launcher = start(tmp_path, "-n 2 --restart", "python", "-c", script, **variables)
    try:
        until(lambda: (tmp_path / "log").read_text().count("has come") == 2)
        launcher.terminate()
        until(lambda: "is busy between iterations" in (tmp_path / "log").read_text())
    finally:
        (tmp_path / "go on").touch()
        code, output = finish(tmp_path, launcher)
    assert code == 143 and saved(tmp_path / "store") == [5], output


@UNSAVED
def test_an_error_in_a_replicas_body_saves_the_state_without_that_body(tmp_path):
    pytest.importorskip("torch")
    variables = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store")}
    assert run(tmp_path, "-n 1", REPLICA, FAILS_AT="5", **variables)[0] == 1
    code, output = run(tmp_path, "-n 2", REPLICA, **variables)
    assert code == 0 and "body 4" not in output and "batches: 8" in output, output


DISK_IS_AWAY = """
    import torch, driftsum.torch
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard
    from driftsum.torch._replica import leaving
    # A rank that comes seconds after the other would find its attempt aborted.
    leaving._LEAVING_S = 600
    size = int(os.environ["SHARDS"])
    comm = driftsum.torch.init_process_group(replica_size=size)
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2))
    if size > 1:
        fully_shard(model, mesh=init_device_mesh("cpu", (size,)))
    optimizer = torch.optim.Adam(model.parameters(), lr=0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=lambda _: None)

    def body(number):
        print("body", number)
        loss = (model(torch.eye(2) + number) - torch.eye(2)).square().sum()
        if number == 5:
            exec(os.environ.get("HAPPENS", ""))
        loss.backward()

    replica.run(8, body)
    values = [getattr(it, "_local_tensor", it).tolist() for it in model.state_dict().values()]
    open(f"{os.environ['RESULT']} {comm.rank}", "w").write(repr(values))
"""


@UNSAVED
@pytest.mark.parametrize("shards", ["1", "2"])
def test_a_replica_saves_if_an_os_error_ends_all_bodies(tmp_path, shards):
    pytest.importorskip("torch")
    assert run(tmp_path, "-n 2", DISK_IS_AWAY, SHARDS=shards, RESULT="calm")[0] == 0
    variables = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store"), "SHARDS": shards}
    slow = "__import__('time').sleep(3 * comm.rank)"
    happens = f"model.register_state_dict_pre_hook(lambda *_: {slow}); open('gone')"
    code, output = run(tmp_path, "-n 2", DISK_IS_AWAY, HAPPENS=happens, **variables)
    assert code == 1 and "FileNotFoundError" in output, output
    code, output = run(tmp_path, "-n 2", DISK_IS_AWAY, RESULT="resumed", **variables)
    assert code == 0 and "body 4" not in output and "body 5" in output, output
    for rank in (0, 1):
        assert (tmp_path / f"resumed {rank}").read_text() == (tmp_path / f"calm {rank}").read_text()


@pytest.mark.parametrize(
    "happens",
    [
        "assert comm.rank; open('gone')",
        "model[0].bias.detach().zero_(); open('gone')",
        "model[0].bias.data = torch.zeros(2); open('gone')",
    ],
    ids=["a guard", "weights that are written", "weights that are swapped"],
)
def test_an_os_error_saves_no_state_that_may_be_bad(tmp_path, happens):
    pytest.importorskip("torch")
    variables = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store"), "SHARDS": "1"}
    code, output = run(tmp_path, "-n 2", DISK_IS_AWAY, HAPPENS=happens, **variables)
    assert code == 1 and "body 5" in output and not saved(tmp_path / "store"), output


def test_a_replica_saves_in_its_vote_without_that_body(hosts, tmp_path):  # noqa: F811
    pytest.importorskip("torch")
    before_the_vote = """
    leave = driftsum.Iteration._exit

    def leave_late(block, *outcome):
        if block.number == 5:
            print("has come", flush=True)
            wait_for(lambda: os.environ["RANK"] == "0")
        return leave(block, *outcome)

    driftsum.Iteration._exit = leave_late
    """
    settings = {"patience": 5, "timeout": "1h", "checkpoints": tmp_path / "store"}
    job = hosts(2, "--restart", program=program(before_the_vote, REPLICA), **settings)
    for host in range(2):
        job.until(host, "has come")
    send(job.processes(1), signal.SIGSTOP)
    job.launchers[0].terminate()
    assert job.exit_codes(0) == [143] and saved(tmp_path / "store") == [5], job.logs()
    job.destroy()
    job.program[-1] = program(REPLICA)
    for host in range(2):
        job.boot(host)
    assert job.exit_codes() == [0, 0], job.logs()
    assert job.log(0).count("body 4") == 1 and "batches: 8" in job.log(0), job.logs()


FINAL_SAVE = """
    comm = driftsum.init(replica_size=1)
    train(comm, 3)
    print("writes the model", flush=True)
    wait_for(lambda: os.path.exists("go on"))
    print("has written", flush=True)
"""


def test_sigterm_waits_for_a_final_save(hosts, tmp_path):  # noqa: F811
    job = hosts(2, "--restart", program=program(FINAL_SAVE), patience=2)
    job.until(0, "writes the model")
    job.launchers[0].terminate()
    job.until(0, "is busy between iterations")
    (tmp_path / "go on").touch()
    assert job.exit_codes(0) == [143] and "has written" in job.log(0), job.logs()


def test_a_lost_final_save_is_an_error_of_the_next_launcher(hosts, tmp_path):  # noqa: F811
    job = hosts(3, "--restart", program=program(FINAL_SAVE), max_missing=1)
    job.until(0, "writes the model")
    send(job.processes(0), signal.SIGKILL)
    job.launchers[0].wait()
    job.boot(0)
    until(lambda: "rank 0 joined" in job.logs() or "rank 0 was replaced" in job.logs())
    (tmp_path / "go on").touch()
    assert job.exit_codes() == [1, 0, 0], job.logs()
