"""Launchers that disagree on the hosts never make one job, and no state is given up unasked."""

import signal
import time

import counting_job
import pytest
from harness import until
from launched import having, hosts, send  # noqa: F401
from launching import free_ports

DISAGREE = "disagree on the job's hosts"


@pytest.mark.parametrize("replaced", [(2,), (1, 2)])
def test_new_machines_on_the_lines_of_silent_hosts_are_refused(hosts, replaced):  # noqa: F811
    # The silent hosts may only be cut off, and two of them could train on.
    job = hosts(3, "--restart", replica_size=1, max_missing=1)
    job.until(0, "run 0 has 3 ranks")
    old, first = job.launchers.copy(), (job.folder / "hosts").read_text()
    silent = [pid for host in replaced for pid in job.processes(host)]
    send(silent, signal.SIGSTOP)
    lines = first.split()
    for host, port in zip(replaced, free_ports(2), strict=False):
        lines[host] = f"127.0.0.{12 + host}:{port}"
    (job.folder / "hosts").write_text("\n".join(lines))
    for host in replaced:
        job.boot(host)
    assert all(job.exit_codes(*replaced))
    assert all(DISAGREE in job.log(host) for host in replaced)
    job.launchers = old
    send(silent, signal.SIGCONT)
    job.until_again(0, "run 0 has 3 ranks")
    job.finish()


def test_a_spare_with_a_longer_hostfile_is_refused(hosts):  # noqa: F811
    job = hosts(3, "--restart", replica_size=1, down=[0, 1, 2])
    lines = (job.folder / "hosts").read_text().splitlines(keepends=True)
    (job.folder / "hosts").write_text("".join(lines[:2]))
    job.boot(0)
    job.boot(1)
    job.until(1, "run 0 has 2 ranks")
    (job.folder / "hosts").write_text("".join(lines))
    job.options.append("--spares=1")
    job.boot(2)
    assert job.exit_codes(2) == [1] and DISAGREE in job.log(2)
    assert job.count_spares() == 0
    job.finish(0, 1)


def test_with_no_checkpoint_a_silent_last_copy_is_not_given_up_by_default(hosts):  # noqa: F811
    options = "--restart-job", "--spares=1", "--host-timeout=2s"
    job = hosts(4, *options, replica_size=3, patience="2s", timeout="40s")
    job.until(0, "run 0 has 3 ranks", times=3)
    send(job.processes(2), signal.SIGSTOP)
    job.until(0, "the job waits for its state, which may be on host 2")
    time.sleep(20)  # Half of `timeout`, after which a job with a checkpoint would go back.
    send(job.processes(2), signal.SIGCONT)
    job.until_again(0, "run 0 has 3 ranks")
    job.finish()
    assert "run 1" not in job.logs()


def test_what_a_host_saves_after_it_was_given_up_is_not_resumed(hosts, tmp_path):  # noqa: F811
    def commits():
        return [it["number"] for it in counting_job.events(tmp_path, "commit")]

    def train(*booted):
        for host in booted:
            job.boot(host)
        goal = len(commits()) + 20
        until(lambda: len(commits()) > goal)

    def pre_empt(*which):
        send([job.launchers[host].pid for host in which], signal.SIGTERM)
        job.exit_codes(*which)
        until(lambda: not any(map(job.processes, which)))

    options = "--restart-job", "--host-timeout=2s", "--give-up-after=2s"
    settings = {"replica_size": 1, "max_missing": 1, "checkpoints": "saved"}
    job = hosts(4, *options, program=counting_job.program(), **settings)
    train()
    pre_empt(0, 1, 2, 3)
    first = set(tmp_path.glob("saved/iteration-*"))
    train(0, 1, 2, 3)
    # Each recovery raises the generation, which the folder doesn't show.
    for _ in range(2):
        ours = {pid for host in range(4) for pid in job.processes(host)}
        send(ours.intersection(having("cmdline", b"\0agent")), signal.SIGKILL)
        train()
    pre_empt(0, 1, 2, 3)
    # This stands for what host 3 holds while it is silent, and saves when it is pre-empted.
    (late,) = set(tmp_path.glob("saved/iteration-*")) - first
    hidden, given_up = late.rename(tmp_path / "hidden"), max(commits())
    train(0, 1, 2)
    until(lambda: max(commits()) > given_up + 5)
    pre_empt(0, 1, 2)
    hidden.rename(late)
    before = commits()
    train(0, 1, 2, 3)
    job.finish()
    assert commits()[len(before)] == max(before) + 1, job.logs()
