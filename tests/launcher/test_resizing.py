"""A job starts with the hosts that are there, and takes the others in as they come."""

import signal

import counting_job
import pytest
from harness import until
from launched import RANK, hosts, send  # noqa: F401
from needs import needs_torch

SOON = ("--restart", "--host-timeout=2s")

REPLICA = """
import os, time, torch, driftsum.torch
comm = driftsum.torch.init_process_group()
model = torch.nn.Linear(8, 8)

def on_commit(commit):
    print(f"{len(commit.replicas)} replicas")
    if os.path.exists("stop"):
        replica.stop()

def body(_):
    time.sleep(0.05)
    model(torch.full((8,), comm.rank / 8)).square().mean().backward()

replica = driftsum.torch.Replica(model, torch.optim.Adam(model.parameters()), on_commit=on_commit)
replica.run(10**6, body)
print("weights", model.weight.tolist())
"""


def test_a_job_starts_without_a_host_and_takes_it_in_later(hosts):  # noqa: F811
    job = hosts(4, *SOON, "--new", max_missing=2, down=[0])
    job.until(2, "run 0 has 2 ranks")
    job.boot(0)
    job.until(0, "run 0 has 4 ranks")
    job.finish()
    assert "starts without some of its hosts" in job.log(2)
    assert "starting it again" not in job.logs()


def test_half_of_the_hosts_start_only_once_the_others_are_evicted(hosts):  # noqa: F811
    job = hosts(4, *SOON, replica_size=1, max_missing=2, down=[2, 3])
    job.until(0, "the job waits for hosts 2-3, which may be cut off and go on alone")
    assert "run 0" not in job.logs()
    assert job.command("evict", "2", "3")[0] == 0
    job.until(0, "run 0 has 2 ranks")
    for host in (2, 3):
        job.boot(host)
        job.until(host, f"run 0 has {host + 1} ranks")
    job.finish()


def test_a_program_that_needs_every_rank_to_set_up_waits_for_the_late_host(hosts):  # noqa: F811
    needy = RANK.replace("while not", "comm.joined_late or comm.barrier()\nwhile not")
    job = hosts(3, *SOON, "--new", program=needy, replica_size=1, max_missing=1, down=[2])
    job.until(0, "the job waits for its state")
    job.boot(2)
    job.until(0, "run 1 has 3 ranks")
    job.finish()


def test_a_job_that_may_not_be_new_starts_without_a_host_once_that_is_evicted(hosts):  # noqa: F811
    job = hosts(4, *SOON, replica_size=1, max_missing=1, down=[3])
    job.until(0, "type `driftsum evict 3`")
    assert "driftsum evict 3" in job.command("status")[1]
    assert job.command("evict", "3")[0] == 0
    job.until(0, "run 0 has 3 ranks")
    job.boot(3)
    job.until(3, "run 0 has 4 ranks")
    job.finish()


def test_such_a_job_starts_by_itself_once_it_may_give_the_host_up(hosts):  # noqa: F811
    options = "--restart-job", "--host-timeout=2s", "--give-up-after=4s"
    job = hosts(4, *options, replica_size=1, max_missing=1, down=[3])
    job.until(0, "run 0 has 3 ranks")
    job.boot(3)
    job.until(3, "run 0 has 4 ranks")
    job.finish()


@pytest.mark.parametrize("is_said_to_be_new", [False, True])
def test_the_state_outlives_a_boot_of_all_other_hosts(hosts, tmp_path, is_said_to_be_new):  # noqa: F811
    def first_commits():
        return sum(it["number"] == 0 for it in counting_job.events(tmp_path, "commit"))

    job = hosts(4, *SOON, program=counting_job.program(), replica_size=1, max_missing=1)
    until(lambda: counting_job.committed(tmp_path) > 3)
    send([pid for host in range(4) for pid in job.processes(host)], signal.SIGSTOP)
    for host in range(3):
        send(job.processes(host), signal.SIGKILL)
    until(lambda: not any(map(job.processes, range(3))))
    job.env["HOME"] = str(tmp_path / "an empty disk")
    job.options += ["--new"] * is_said_to_be_new
    for host in range(3):
        job.boot(host)
    job.until(0, "starts without some" if is_said_to_be_new else "host 3, which may hold its state")
    until(lambda: not is_said_to_be_new or first_commits() == 7)
    send(job.processes(3), signal.SIGCONT)
    if is_said_to_be_new:
        job.first_to_say("is still in an earlier run", 0, 1, 2)
        for host in range(3):
            job.launchers[host].send_signal(signal.SIGINT)
        job.exit_codes(0, 1, 2)
        until(lambda: not any(map(job.processes, range(3))))
        job.options.remove("--new")
        for host in range(3):
            job.boot(host)
    goal = counting_job.committed(tmp_path) + 5
    until(lambda: counting_job.committed(tmp_path) > goal)
    job.finish()
    assert first_commits() == (7 if is_said_to_be_new else 4)


def test_a_host_with_a_longer_hostfile_is_told_how_a_job_grows(hosts):  # noqa: F811
    job = hosts(3, *SOON, replica_size=1, down=[0, 1, 2])
    lines = (job.folder / "hosts").read_text().splitlines(keepends=True)
    (job.folder / "hosts").write_text("".join(lines[:2]))
    job.boot(0)
    job.boot(1)
    job.until(1, "run 0 has 2 ranks")
    (job.folder / "hosts").write_text("".join(lines))
    job.boot(2)
    job.until(2, "must be launched at its largest size")
    job.until_again(0, "run 0 has 2 ranks")
    job.finish(0, 1)


@needs_torch
def test_a_replica_is_added_to_a_model_that_trains(hosts):  # noqa: F811
    job = hosts(3, *SOON, "--new", program=REPLICA, replica_size=1, max_missing=1, down=[2])
    job.until(0, "2 replicas")
    job.boot(2)
    job.until(2, "3 replicas", times=3)
    job.finish()
    assert len({job.log(host).split("weights ")[1].splitlines()[0] for host in range(3)}) == 1
