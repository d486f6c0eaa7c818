"""`driftsum run` over a long job: spares, whole restarts, and `driftsum status` beside it."""

import importlib.util
import json
import signal
import subprocess
import sys

import pytest
from launched import RANK, hosts, send  # noqa: F401
from launching import ROOT, environment, run_together
from wiring import SANDBOX

# Gloo inside replicas of two hosts, which meet at the address of their first rank's host.
TIED_RANK = """
import os, time, torch, torch.distributed as dist, driftsum.torch
comm = driftsum.torch.init_process_group()
groups = [dist.new_group([first, first + 1], backend="gloo") for first in (0, 2)]
dist.barrier(groups[comm.replica])
while True:
    with comm.iteration(lambda: None) as it:
        time.sleep(0.05)
    print(f"run {os.environ['DRIFTSUM_RUN']} has {len(it.members)} ranks")
"""


def lose_a_shard(job):
    """Kills both copies, so closely that neither can be replaced from the other."""
    copies = job.ranks(0) + job.ranks(2)
    send(copies, signal.SIGSTOP)
    send(copies, signal.SIGKILL)


def test_when_the_state_is_lost_all_hosts_start_again_until_the_limit(hosts):  # noqa: F811
    job = hosts(4, "--restart-job", "--max-restarts=2", job="named")
    for run in range(3):
        for host in range(4):
            job.until(host, f"run {run} has 4 ranks")
        seed = (job.folder / "hosts").read_text().split()[0].replace("127.0.0.2", "localhost")
        asked = subprocess.run(["driftsum", "status", seed], env=job.env, capture_output=True)
        assert b"4 of 4 ranks" in asked.stdout, asked.stderr
        lose_a_shard(job)
    assert all(job.exit_codes())
    assert all("all hosts end" in job.log(host) for host in range(4)), job.logs()


def test_without_restart_job_all_hosts_end_and_the_spare_too(hosts):  # noqa: F811
    job = hosts(5, "--restart", "--spares=1", timeout="1h")
    job.until(0, "run 0 has 4 ranks")
    lose_a_shard(job)
    assert all(job.exit_codes()) and "run 1" not in job.logs()


def test_a_job_whose_state_is_lost_with_a_host_starts_again_once_that_is_back(hosts):  # noqa: F811
    job = hosts(4, "--restart-job", timeout="1h")
    job.until(0, "run 0 has 4 ranks")
    # An agent that saw its launcher die first would declare the host dead.
    send(job.processes(0), signal.SIGSTOP)
    send(sorted(job.processes(0), key=job.launchers[0].pid.__eq__) + job.ranks(2), signal.SIGKILL)
    job.until(1, "the job waits for its state, which may be on host 0")
    job.launchers[0].wait()
    job.boot(0)
    job.until(1, "run 1 has 4 ranks")
    job.finish()


def test_all_end_if_one_rank_can_never_join_the_new_run():
    rank = """if True:
        import os, driftsum
        assert (os.environ["DRIFTSUM_RUN"], os.environ["RANK"]) != ("1", "1")
        with driftsum.init(replica_size=2) as comm, comm.iteration(lambda: None):
            os._exit(1)
    """
    launcher = ["driftsum", "run", "-n2", "--restart-job", "--max-restarts=2", "--"]
    output = run_together(
        ["sh", "-c", '! "$@"', "sh", *launcher, "python", "-c", rank], timeout="1h"
    )
    assert "run 1" in output and "a rank keeps failing" in output


def test_one_of_two_spares_replaces_a_paused_host_which_then_becomes_a_spare(hosts):  # noqa: F811
    job = hosts(6, "--restart", "--spares=2", max_missing=2, patience="4s")
    job.until(1, "run 0 has 4 ranks")
    send(paused := job.processes(0), signal.SIGSTOP)
    _, idle = job.first_to_say("run 0 has 4 ranks", 4, 5)
    send(paused, signal.SIGCONT)
    job.until(0, "it is now a spare")
    assert "has 4 ranks" not in job.log(idle)

    send(job.processes(3), signal.SIGKILL)
    job.first_to_say("[3] run 0 has 4 ranks", 0, idle)
    job.finish(0, 1, 2, 4, 5)


def test_a_host_whose_launcher_was_started_again_takes_another_place(hosts):  # noqa: F811
    job = hosts(5, "--restart", "--spares=1", max_missing=2)
    job.until(0, "run 0 has 4 ranks")
    job.launchers[0].terminate()
    job.until(4, "[0] run 0 has 4 ranks")
    job.launchers[0].wait()
    job.boot(0)
    job.launchers[3].terminate()
    job.until(0, "[3] run 0 has 4 ranks")
    job.finish(0, 1, 2, 4)


def test_a_run_starts_again_on_spares_once_the_silent_holders_are_evicted(hosts):  # noqa: F811
    job = hosts(6, "--restart-job", "--spares=2", max_missing=2, patience="4s", timeout="1h")
    job.until(1, "run 0 has 4 ranks")
    send(paused := job.processes(0) + job.processes(2), signal.SIGSTOP)
    job.until(1, "the job waits for hosts 0, 2")
    lines = (job.folder / "hosts").read_text().split()
    env = job.env | {"DRIFTSUM_SEEDS": lines[1].replace("127.0.0.3", "localhost")}
    for host in (0, 2):
        subprocess.run(["driftsum", "evict", lines[host]], env=env, check=True)
    job.until(1, "run 1 has 4 ranks")
    # The old run's ranks wake up, and look for their job.
    send(paused, signal.SIGCONT)
    job.until(0, "it is now a spare")
    job.until(2, "it is now a spare")
    job.until_again(1, "run 1 has 4 ranks")
    job.finish()


def test_the_mate_of_a_dead_host_does_not_use_up_its_restarts(hosts):  # noqa: F811
    """Two failures may count: one before the host is known to be gone, one after it is back."""
    impatient = RANK.replace(
        "while not", "os.path.exists('dead') and comm.rank == 2 and sys.exit(1)\nwhile not"
    )
    job = hosts(4, "--restart", "--max-restarts=2", program=impatient, max_missing=2)
    job.until(0, "run 0 has 4 ranks")
    (job.folder / "dead").touch()
    job.launchers[3].terminate()
    job.launchers[3].wait()
    send(job.ranks(2), signal.SIGKILL)
    job.until(2, "starting it again", times=5)
    (job.folder / "dead").unlink()
    job.boot(3)
    job.until_again(2, "run 0 has 4 ranks")
    job.finish()


def test_a_host_whose_rank_keeps_failing_gives_way_to_a_spare(hosts):  # noqa: F811
    broken = "import os; assert '127.0.0.3:' not in os.environ['DRIFTSUM_HOST']" + RANK
    job = hosts(5, "--restart", "--spares=1", "--max-restarts=1", program=broken)
    job.until(4, "[1] run 0 has 4 ranks")
    assert job.exit_codes(1) == [1]
    job.finish(0, 2, 3, 4)


def test_a_rank_that_must_start_again_for_a_spare_does_not_join_first(hosts):  # noqa: F811
    slow = """
import os, pathlib, time
assert '127.0.0.3:' not in os.environ['DRIFTSUM_HOST']
import numpy, driftsum
if (os.environ['RANK'], os.environ['DRIFTSUM_RESTARTS']) == ('2', '0'):
    while 'has to start again' not in pathlib.Path('2.log').read_text():
        time.sleep(0.01)
"""
    job = hosts(5, "--restart", "--spares=1", "--max-restarts=1", program=slow + RANK)
    job.until(2, "[2] run 0 has 4 ranks")
    job.finish(0, 2, 3, 4)
    assert "rank 2: died of SIGKILL, then finished" in job.logs()


@pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch")
def test_a_replica_with_gloo_inside_meets_again_on_a_spare(hosts):  # noqa: F811
    job = hosts(5, "--restart", "--spares=1", program=TIED_RANK, max_missing=2, timeout="240s")
    job.until(0, "run 0 has 4 ranks")
    send(job.processes(2), signal.SIGKILL)
    job.until(4, "[2] run 0 has 4 ranks")


def test_ranks_that_are_asked_to_stop_may_take_their_time():
    rank = """if True:
        import os, signal, time, driftsum
        signal.signal(signal.SIGTERM, lambda *_: None)
        with driftsum.init(replica_size=1):
            time.sleep(0.5)
            os.kill(os.getppid(), signal.SIGTERM)
            time.sleep(3)
    """
    launcher = ["driftsum", "run", "--restart-job", "--host-timeout=1s", "--"]
    output = run_together(["sh", "-c", '"$@"; [ $? = 143 ]', "sh", *launcher, "python", "-c", rank])
    assert "starts again" not in output and "rank 0: finished" in output


def test_the_count_of_restarts_decays():
    script = 'sleep 1; [ "$DRIFTSUM_RESTARTS" = 3 ]'
    options = ["--restart", "--max-restarts=1", "--restart-decay=1s"]
    run_together(["driftsum", "run", *options, "--", "sh", "-c", script])


def test_status_finds_a_job_whose_launcher_made_up_the_token(tmp_path):
    env = environment(replica_size=1) | {"TMPDIR": str(tmp_path)}
    del env["DRIFTSUM_TOKEN"]
    command = ["driftsum", "run", "-n2", "--", "python", "-c", RANK]
    with subprocess.Popen(command, env=env, cwd=tmp_path, stdout=subprocess.PIPE) as launcher:
        try:
            launcher.stdout.readline()
            asked = subprocess.run(["driftsum", "status", "--json"], env=env, capture_output=True)
            (folder,) = tmp_path.glob("driftsum-run-*")
            assert folder.stat().st_mode & 0o077 == 0
        finally:
            launcher.terminate()
            launcher.communicate()
    assert json.loads(asked.stdout)["members"] == [0, 1] and not folder.exists()


def test_the_soak_in_short(tmp_path):
    if subprocess.run([*SANDBOX, "true"], capture_output=True).returncode:
        pytest.skip("cannot make namespaces")
    soak = [sys.executable, "-m", "testing.soak", tmp_path / "soak", "--faults=11", "--gap=2"]
    options = {"env": environment(), "cwd": ROOT, "capture_output": True, "text": True}
    done = subprocess.run([*soak, "--host-timeout=6"], **options)
    assert done.returncode == 0 and "equal the replay's" in done.stdout, done.stdout + done.stderr
    assert "whole restarts: 0" not in done.stdout
