"""Who ends with a host that leaves, and what the launchers' exit codes then say."""

import signal

import pytest
from launched import hosts, program, run  # noqa: F401

COUNTER = """
    import numpy
    comm, state, notices = driftsum.init(), numpy.zeros(1), []
    comm.share_state(lambda: state, lambda saved: numpy.copyto(state, saved))

    def step(agree=None):
        with comm.iteration(lambda: numpy.add(state, 1, out=state), agree=agree):
            comm.barrier()
"""
HANDLE = "signal.signal(signal.SIGTERM, lambda *_: notices.append(1))"
SWEEP = "os.kill(os.getpid(), signal.SIGTERM)"
HEED, WARN = HANDLE.replace("TERM", "USR1"), "signal.raise_signal(signal.SIGUSR1)"
NOTICE = """
    os.kill(os.getppid(), signal.SIGTERM)
    wait_for(lambda: (comm.barrier(), comm._native.expects_resume())[1])
"""
IN_A_BODY = "; ".join(map(str.strip, NOTICE.strip().splitlines()))


@pytest.mark.parametrize(
    ("lines", "due"),
    [
        (["step()", NOTICE], 0),
        (["step()", NOTICE, "comm.close()"], 0),
        ([HANDLE, "step()", NOTICE], 0),
        (["step()", NOTICE, "sys.exit(3)"], 3),
        # The signal may be why these end.
        (["step()", HANDLE, NOTICE, SWEEP], 143),
        (["step()", HANDLE, NOTICE, SWEEP, "os._exit(0)"], 143),
        ([HANDLE, "step()", NOTICE, "while not notices: step()"], 143),
        # So may a warning that came before it.
        ([HEED, "step()", WARN, NOTICE, "comm.close()"], 143),
        ([HEED, "step()", WARN, "step()", "assert notices == [1]", NOTICE], 143),
        (["step()", HEED, NOTICE, "comm.close()"], 143),
        ([HEED, "step()", NOTICE, "comm.close()"], 0),
        ([HEED, "step()", NOTICE], 0),
        (["step()", f"with comm.iteration(lambda: None): {IN_A_BODY}", "comm.close()"], 143),
    ],
)
def test_a_notice_gives_0_only_if_the_ranks_end_by_themselves(tmp_path, lines, due):
    settings = {"DRIFTSUM_CHECKPOINTS": str(tmp_path / "store"), "DRIFTSUM_REPLICA_SIZE": "1"}
    lines = [f"{it}\n" for it in lines]
    code, output = run(tmp_path, "-n 1 --restart-job", COUNTER, *lines, **settings)
    assert code == due, output


TIED = """
    while True:
        step(agree=lambda _: None)
        print("committed", comm.committed, flush=True)
        time.sleep(0.01)
"""


def test_all_of_a_tied_replica_saves_before_one_host_leaves(hosts, tmp_path):  # noqa: F811
    store = tmp_path / "store"
    job = hosts(2, "--restart", program=program(COUNTER, TIED), checkpoints=store)
    job.until(0, "committed 3")
    job.launchers[0].send_signal(signal.SIGTERM)
    assert job.exit_codes(0) == [143] and any(store.glob("*/whole")), job.logs()


def test_a_host_that_stays_reports_no_success_after_a_stop_for_another(hosts, tmp_path):  # noqa: F811
    pytest.importorskip("torch")
    stops = """
    import torch, driftsum.torch
    driftsum.torch.init_process_group()
    model, notices = torch.nn.Linear(1, 1), []
    signal.signal(signal.SIGTERM, lambda *_: notices.append(1))
    replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    for number in replica.iterations(10**9):
        print("body", number, flush=True)
        model(torch.ones(1)).backward()
        if notices:
            replica.stop()
    """
    settings = {"replica_size": 1, "checkpoints": tmp_path / "store"}
    job = hosts(2, "--restart", program=program(stops), **settings)
    job.until(0, "body 3")
    job.launchers[1].send_signal(signal.SIGTERM)
    assert job.exit_codes() == [143, 143], job.logs()
