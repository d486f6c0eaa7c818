"""What a pre-emption saves, however the program takes the signal and ends."""

import pytest
from launched import hosts, program, run  # noqa: F401

COUNTER = """
    import numpy
    comm, state, notices = driftsum.init(replica_size=1), numpy.zeros(1), []
    comm.share_state(lambda: state, lambda saved: numpy.copyto(state, saved))

    def step():
        with comm.iteration(lambda: numpy.add(state, 1, out=state)):
            comm.barrier()
"""
TRAINS_ON = """
    signal.signal(signal.SIGTERM, lambda *_: notices.append(1))
    step()
    os.kill(os.getppid(), signal.SIGTERM)
    while not notices:
        step()
    last = comm.committed + 2
    while comm.committed < last:
        step()
    pathlib.Path("last").write_text(str(last))
"""
REPLICA = """
    import torch, driftsum.torch
    comm = driftsum.torch.init_process_group(replica_size=1)
    model = torch.nn.BatchNorm1d(2)
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))

    def body(number):
        happen(number)
        model(torch.eye(2)).sum().backward()

    replica.run(8, body)
    print("batches:", int(model.num_batches_tracked))
"""


@pytest.mark.parametrize(
    ("ending", "lost"),
    [
        ("", 0),
        ("sys.exit(143)", 0),
        ("with comm: sys.exit(143)", 0),
        ("try: sys.exit(143)\nfinally: comm.close()", 0),
        # The state may be bad, or is no longer the commit's.
        ("sys.exit(1)", 1),
        ("assert False", 1),
        ("try: assert False\nfinally: comm.close()", 1),
        ("state /= 1000", 1),
        ("state /= 1000; comm.close()", 1),
    ],
)
def test_a_program_that_trains_on_saves_its_last_good_commit(tmp_path, ending, lost):
    store = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store")}
    _, output = run(tmp_path, "-n 1 --restart-job", COUNTER, TRAINS_ON, ending, **store)
    due = int((tmp_path / "last").read_text()) - lost
    _, resumed = run(tmp_path, "-n 1", COUNTER, "print('has', comm.committed, *state)", **store)
    assert f"has {due} {due}.0" in resumed, output + resumed


@pytest.mark.parametrize(
    ("ending", "lost"),
    [("", 1), ("state /= 1000", 1), ("comm.save_now(); state /= 1000; comm.close()", 0)],
)
def test_a_count_that_is_kept_after_the_block_hides_no_export(tmp_path, ending, lost):
    counts = """
    steps, bare_step = numpy.zeros(1), step
    comm.share_state(lambda: (state, steps), lambda it: (numpy.copyto(state, it[0]), print(it[1])))

    def step():
        bare_step()
        steps[0] += 1
    """
    script = COUNTER.replace("comm.share_state", "#"), counts
    store = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store")}
    _, output = run(tmp_path, "-n 1 --restart-job", *script, TRAINS_ON, ending, **store)
    due = int((tmp_path / "last").read_text()) - lost
    _, resumed = run(tmp_path, "-n 1", *script, "print('has', *state)", **store)
    assert f"[{due}.]" in resumed and f"has {due}.0" in resumed, output + resumed


@pytest.mark.parametrize(
    ("ending", "lost"),
    [("comm.save_now()", 0), ("more['epoch'] = 1", 1), ("more['epoch'] = 1; comm.close()", 1)],
)
def test_values_that_are_kept_after_the_block_hide_no_other(tmp_path, ending, lost):
    keeps = """
    more = dict(name='a "[b', losses=[], best=float("inf"), seconds=0.0, epoch=0)
    comm.share_state(lambda: (state, more), lambda it: numpy.copyto(state, it[0]))
    bare_step = step

    def step():
        bare_step()
        more["losses"].append(0.5)
        more["seconds"] = time.monotonic()
    """
    script = COUNTER.replace("comm.share_state", "#"), keeps
    store = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store")}
    _, output = run(tmp_path, "-n 1 --restart-job", *script, TRAINS_ON, ending, **store)
    due = int((tmp_path / "last").read_text()) - lost
    _, resumed = run(tmp_path, "-n 1", *script, "print('has', *state)", **store)
    assert f"has {due}.0" in resumed, output + resumed


def test_a_handler_that_is_installed_late_is_put_off_too(tmp_path):
    late = """
    step()
    signal.signal(signal.SIGTERM, lambda *_: os._exit(143))
    step()
    with comm.iteration(lambda: None):
        for pid in (os.getppid(), os.getpid()):
            os.kill(pid, signal.SIGTERM)
    while True:
        step()
    """
    store = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store")}
    code, output = run(tmp_path, "-n 1 --restart-job", COUNTER, late, **store)
    assert code == 143 and any(tmp_path.glob("store/*/shard-0-of-1")), output


def test_a_replica_that_was_just_healed_saves(hosts, tmp_path):  # noqa: F811
    pytest.importorskip("torch")
    faults = """
    wait_for(lambda: not (life and os.environ["RANK"] == "0"))

    def happen(number):
        if number == 5 and life:
            pathlib.Path("healed").touch()
        elif number == 5:
            wait_for(lambda: comm.rank == 1 or os.path.exists("healed") or has_aborted())
            if comm.rank == 1 or os.path.exists("healed"):
                print("dies", flush=True)
                die()

    def has_aborted():
        return replica._attempts.current._attempt.poll_aborted()
    """
    settings = {"replica_size": 1, "checkpoints": tmp_path / "store"}
    job = hosts(2, "--restart", program=program(faults, REPLICA), **settings)
    job.until(0, "dies")
    job.launchers[1].terminate()
    assert job.exit_codes(1) == [143], job.logs()
    job.destroy()
    job.program[-1] = program("def happen(number): print('again', number)", REPLICA)
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(2):
        job.boot(host)
    assert job.exit_codes() == [0, 0], job.logs()
    assert "again 4" not in job.log(0) and "batches: 8" in job.log(0), job.logs()


def test_a_fork_servers_other_children_still_die_of_sigterm(tmp_path):
    pytest.importorskip("torch")
    script = """
    import multiprocessing, driftsum.torch
    context = multiprocessing.get_context("forkserver")
    (child := context.Process(target=signal.raise_signal, args=[signal.SIGTERM])).start()
    child.join()
    assert child.exitcode == -signal.SIGTERM
    """
    code, output = run(tmp_path, "-n 1 --restart-job", script, DRIFTSUM_REPLICA_SIZE="1")
    assert code == 0, output


def test_two_replicas_that_differ_keep_the_checkpoint_from_before(tmp_path):
    pytest.importorskip("torch")
    corrupts = """
    def happen(number):
        saved = lambda: [int(it.parts[1].split("-")[1]) for it in pathlib.Path().glob("*/*/whole")]
        if os.environ.get("RESUMES"):
            print("is sound:", model.weight.abs().max().item() < 500)
            replica.stop()
        elif number == 20:
            wait_for(saved)
            model.weight.data += 1000 * (1 + comm.rank)
        elif max(saved(), default=0) > 20:
            replica.stop()
    """
    script = corrupts, REPLICA.replace("run(8", "run(10**9")
    store = {"DRIFTSUM_CHECKPOINTS": "store", "DRIFTSUM_CHECKPOINT_EVERY": "1ms"}
    assert "Diverged" in run(tmp_path, "-n 2", *script, **store)[1]
    output = run(tmp_path, "-n 2", *script, RESUMES="1", **store)[1]
    assert "is sound: True" in output, output
