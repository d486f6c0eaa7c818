"""`driftsum status` says what a job waits for, and `driftsum evict` says that a host is dead."""

import json
import os
import re
import signal
import subprocess

import pytest
from asking import page
from harness import step, until
from launched import Hosts, hosts, send  # noqa: F401
from launching import LIMIT_S, environment, free_ports
from network import Network, on_a_network, shell


def command(env: dict[str, str], *words: str) -> tuple[int, str]:
    how = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, "timeout": LIMIT_S}
    done = subprocess.run(["driftsum", *words], env=env, **how)
    return done.returncode, done.stdout


def lines(job: Hosts) -> list[str]:
    return (job.folder / "hosts").read_text().split()


def first_status(env: dict[str, str], address: str, pattern: str) -> tuple[int, str]:
    """The first answer that matches. The next may be of another state."""
    answers = []

    def matches():
        answers.append(command(env, "status", address))
        return re.search(pattern, answers[-1][1])

    until(matches)
    return answers[-1]


def until_status(job: Hosts, pattern: str, host: int = 0) -> tuple[int, str]:
    return first_status(job.env, lines(job)[host], pattern)


def cut_power(job: Hosts, *dead: int) -> None:
    pids = [pid for host in dead for pid in job.processes(host)]
    for number in (signal.SIGSTOP, signal.SIGKILL):  # So that none sees another die.
        send(pids, number)


def two_hosts(hosts) -> Hosts:  # noqa: F811
    """Either may train alone, so neither may take the other's silence for its death."""
    job = hosts(2, "--restart", replica_size=1, max_missing=1, patience=1)
    job.until(0, "run 0 has 2 ranks")
    return job


@pytest.mark.parametrize("way", ["line", "address", "number"])
def test_a_stalled_job_names_the_absent_host_and_goes_on_once_it_is_evicted(hosts, way):  # noqa: F811
    job = two_hosts(hosts)
    cut_power(job, 1)
    code, text = until_status(job, f"driftsum evict {lines(job)[1]}")
    assert code == 3 and re.search("wrong +.*stalled", text), text
    assert "has 1 ranks" not in job.log(0)
    name = {"line": lines(job)[1], "address": "127.0.0.3", "number": "1"}[way]
    assert command(job.env, "evict", name)[0] == 0
    job.until(0, "run 0 has 1 ranks")
    job.boot(1)
    job.until_again(0, "run 0 has 2 ranks")
    job.finish()
    assert "starting it again" not in job.log(0)


def test_evict_refuses_a_wrong_token_another_job_a_live_host_and_a_stranger(hosts):  # noqa: F811
    job = two_hosts(hosts)
    ask = f"--ask={lines(job)[0]}"

    def refusal(*names: str, **variables: str) -> str:
        code, text = command(job.env | variables, "evict", ask, *names)
        assert code == 1, text
        return text

    assert "answers, so it is not dead" in refusal(lines(job)[1])
    cut_power(job, 1)
    until_status(job, "driftsum evict")
    assert "another token" in refusal("1", DRIFTSUM_TOKEN="wrong")
    assert "belongs to the job" in refusal("1", DRIFTSUM_JOB="another")
    assert "no host of this job" in refusal("1", "127.0.0.99")
    assert "there is no host 2" in refusal("2")
    assert "it is not dead" in refusal("1", "0")
    assert "driftsum evict" in command(job.env, "status", lines(job)[0])[1]
    assert "has 1 ranks" not in job.log(0)


def test_an_eviction_reaches_every_host_and_spares_take_the_places(hosts):  # noqa: F811
    job = hosts(6, "--restart", "--spares=2", replica_size=1, max_missing=2, patience=1)
    job.until(0, "run 0 has 4 ranks")
    cut_power(job, 2, 3)
    until_status(job, "driftsum evict")
    assert command(job.env, "evict", f"--ask={lines(job)[1]}", *lines(job)[2:4])[0] == 0
    for spare in (4, 5):
        job.until(spare, "run 0 has 4 ranks")
    assert "may mean two hosts" in command(job.env, "evict", f"--ask={lines(job)[0]}", "2")[1]
    job.finish(0, 1, 4, 5)


def test_a_job_without_launchers_goes_on_after_an_eviction(launch):
    job = launch([[0], [1]], replica_size=1, max_missing=1, patience=1)
    env, ask = environment(token=job[0].settings["token"]), f"127.0.0.1:{job.ports[0]}"
    job.run(iterate)
    os.kill(job.agent(1), signal.SIGKILL)
    job[1].kill()
    job[0].start(iterate)
    until(lambda: "driftsum evict" in command(env, "status", ask)[1])
    (name,) = re.findall(r"dead: driftsum evict (\S+)", command(env, "status", ask)[1])
    assert command(env, "evict", f"--ask={ask}", name)[0] == 0
    assert job[0].result() == [0]


def iterate(comm) -> list[int]:
    while True:
        with comm.iteration(lambda: None) as it:
            step(comm)
        if it.committed:
            return list(it.members)


def test_status_shows_spares_whichever_host_is_asked(hosts):  # noqa: F811
    job = hosts(5, "--restart", "--spares=2", replica_size=1)
    job.until(0, "run 0 has 3 ranks")
    for asked in (0, 2, 4):
        code, text = until_status(job, rf"spares +{lines(job)[3]}\s+{lines(job)[4]}\n", asked)
        assert code == 0 and "3 of 3 ranks" in text, text
    job.launchers[4].terminate()
    job.launchers[1].terminate()
    job.until(3, "run 0 has 3 ranks")
    until_status(job, "spares +none")
    answer = json.loads(command(job.env, "status", "--json", lines(job)[0])[1])
    assert [host["seat"] for host in answer["hosts"]] == [0, 3, 2]
    job.finish(0, 2, 3)


@pytest.mark.parametrize("replica_size", [None, 1], ids=["plain", "transactional"])
@pytest.mark.parametrize("max_missing", [0, 1])
def test_status_names_a_hung_rank(launch, replica_size, max_missing):
    job = launch([[0], [1], [2]], replica_size=replica_size, max_missing=max_missing, patience=1)
    env, ask = environment(token=job[0].settings["token"]), f"127.0.0.1:{job.ports[0]}"
    work = iterate if replica_size else step
    job.start(work, [0, 1])
    first_status(env, ask, "hung ranks")
    code, text = command(env, "status", ask)
    assert code == 3 and re.search(r"hung ranks +rank 2 on host 2 .*: no call for", text), text
    assert re.search("wrong +.*ranks hung", text) and "rank 1 on" not in text, text


def test_the_metrics_go_on_across_restarts_of_the_job_and_count_them(hosts):  # noqa: F811
    (port,) = free_ports(1)
    job = hosts(2, "--restart-job", metrics_port=port)
    for run in range(3):
        job.until(0, f"run {run} has 2 ranks")
        until(lambda: f'job_restarts_total{{job_name="lasting"}} {run}' in page(port))  # noqa: B023
        if run < 2:
            send(job.ranks(1), signal.SIGKILL)
    job.finish()


@on_a_network
def test_evict_refuses_a_host_that_the_job_cannot_hear_but_the_operator_can(net: Network) -> None:
    net.build(2, "--restart", iterations=10**9, replica_size=1, max_missing=1, patience=1)
    shell("ip address add 10.0.0.99/24 dev rail0")
    net.launch()
    net.train()
    chain = "chain in { type filter hook input priority 0; ip saddr { 10.0.0.1, 10.1.0.1 } drop; }"
    net.hosts[1].run(f"echo 'table inet wall {{ {chain}; }}' | nft -f -")
    env, evict = dict(os.environ), ["evict", "--ask=10.0.0.1", "10.0.0.2"]
    until(lambda: "driftsum evict 10.0.0.2" in command(env, "status", "10.0.0.1")[1])
    code, text = command(env, *evict)
    assert code == 1 and "answers, so it is not dead" in text, text
    net.cut_power(1)
    assert command(env, *evict)[0] == 0
    net.end_soon()
    net.judge(may_repeat=1)
