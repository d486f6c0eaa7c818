"""The agents' record of where each training step's time went, as `driftsum timeline` reads it."""

import collections
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time

import pytest
from asking import ask, status
from harness import MEMORY, pause, step, until
from lab_support import COMMAND


def timeline(job, *flags, host=0):
    done = ask(job, host, "--json", *flags, command="timeline")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def latest(job, host):
    (record,) = timeline(job, "--local", "--last", "1", host=host)["hosts"]
    assert record["host"] == host
    return record["steps"][0]


def until_blamed(job, host, cause, /, **who):
    """Waits until the host's open step has lost a second to this culprit, and less to any other."""

    def is_blamed():
        entry = latest(job, host)
        worst = entry["culprits"][0] if entry["culprits"] and not entry["committed"] else {"s": 0}
        return worst["s"] > 1 and (worst["cause"], worst["who"]) == (cause, who)

    until(is_blamed)


def assert_adds_up(record):
    for entry in record["steps"]:
        whole = (entry["committed"] or record["now"]) - entry["first_call"]
        assert sum(entry["time_s"].values()) == pytest.approx(whole, abs=1e-4)


def large_step(comm):
    time.sleep(0.1)  # Shorter steps would share an entry.
    step(comm, 1 << 20)


def test_a_late_rank_is_named_by_its_host_and_its_host_by_the_others(launch):
    job = launch([[0, 1], [2, 3], [4, 5]], patience=300)
    job.run(large_step)
    before = time.time()
    job.start(large_step, [0, 1, 2, 4, 5])
    until_blamed(job, 1, "local_rank", rank=3)
    until_blamed(job, 0, "peer", host=1)
    until_blamed(job, 2, "peer", host=1)
    job.start(large_step, [3])
    job.results()

    answer = timeline(job)
    assert ([it["host"] for it in answer["hosts"]], answer["silent"]) == ([0, 1, 2], [])
    for record in answer["hosts"]:
        assert_adds_up(record)
        assert [(it["step"], it["calls"]) for it in record["steps"]] == [(0, 2), (1, 2)]
        last = record["steps"][1]
        assert before < last["first_call"] <= last["last_call"] <= last["committed"] < time.time()
        assert last["first_call"] < last["received_all"] <= last["committed"]
        assert sum(last["received_bytes"]) > 1 << 20
    prompt, late = answer["hosts"][1]["steps"][1]["ranks"]
    assert late["rank"] == 3 and late["outside_s"] > prompt["outside_s"] + 1


def test_a_stopped_agent_is_named_by_the_others_and_knows_it_afterwards(launch):
    job = launch([[0], [1], [2]], patience=300, silence=300)
    job.run(large_step)
    agent = job.agent(2)
    job.start(large_step, [2])
    until(lambda: not latest(job, 2)["committed"])
    pause(agent)
    job.start(large_step, [0, 1])
    until_blamed(job, 0, "peer", host=2)
    answer = timeline(job)
    assert ([it["host"] for it in answer["hosts"]], answer["silent"]) == ([0, 1], [2])
    os.kill(agent, signal.SIGCONT)
    job.results()
    assert latest(job, 2)["time_s"]["stolen"] > 0.8


def test_an_iteration_is_one_entry_and_its_commit_waits_for_the_last_vote(launch):
    def begin(comm):
        MEMORY.iteration = comm.iteration(lambda: None)
        MEMORY.iteration.__enter__()
        for _ in range(3):
            time.sleep(0.1)
            comm.barrier()

    def vote(comm):
        MEMORY.iteration.__exit__(None, None, None)

    job = launch([[0], [1], [2]], replica_size=1, patience=300)
    for number in range(2):
        job.run(begin)
        job.start(vote, [0, 1])
        until_blamed(job, 0, "commit", host=2)
        job.start(vote, [2])
        job.results()
        entry = latest(job, 0)
        assert (entry["step"], entry["calls"]) == (number, 3)
        assert entry["answered"] + 1 < entry["committed"]


def test_a_step_that_lacks_a_dead_rank_waits_for_a_view_change(launch):
    job = launch([[0], [1], [2]], patience=300)
    job.run(large_step)
    job[2].kill()
    job.start(large_step, [0, 1])
    until(lambda: latest(job, 0)["time_s"].get("view_change", 0) > 1)


@pytest.mark.parametrize("replica_size", [None, 3])
def test_a_slow_rank_is_named_and_not_its_replica_that_waited_for_it(launch, replica_size):
    def train(comm):
        first = comm.rank // 3 * 3
        inside = comm.group(range(first, first + 3), "shards")
        across = comm.group(range(comm.rank % 3, 9, 3), "copies")
        for _ in range(6):
            with comm.iteration(lambda: None) if replica_size else contextlib.nullcontext():
                time.sleep(1 if comm.rank == 4 else 0)
                inside.barrier()
                across.barrier()

    job = launch([[0, 1, 2], [3, 4, 5], [6, 7, 8]], replica_size=replica_size, patience=300)
    job.run(train)
    assert [it["rank"] for it in status(job)["late_ranks"]] == [4]
    unit = "training steps" if replica_size else "steps"
    assert re.search(f"late ranks +rank 4 .* of its last 5 {unit}\n", ask(job, 0).stdout)
    assert re.search("suspects +rank 4 on host 1 ", ask(job, 0, command="timeline").stdout)
    names = {it["name"] for entry in timeline(job)["hosts"][0]["steps"] for it in entry["groups"]}
    assert any(re.fullmatch(r"copies of ranks \d, \d, \d", name) for name in names), names


def test_it_needs_the_token_and_a_sensible_count(launch):
    job = launch([[0]])
    refused = ask(job, 0, "--json", command="timeline", token="wrong")
    assert (refused.returncode, refused.stdout) == (1, "") and "another token" in refused.stderr
    assert ask(job, 0, "--json", "--last", "0", command="timeline").returncode == 2
    assert timeline(job)["hosts"][0]["steps"] == []


ON_SLOW_LINKS = """
import subprocess, sys, driftsum, numpy
with driftsum.init(compress="off") as comm:
    for _ in range(5):
        print("step", comm.step, flush=True)
        comm.all_reduce(numpy.zeros(1 << 19, "f4"))
    if comm.rank == 0:
        subprocess.run([sys.argv[1], "timeline", "--json"], stdout=open(sys.argv[2], "w"))
    comm.barrier()
"""


def on_slow_links(folder, slow_rails):
    """Each host's seconds by cause and by culprit, while host 2 has these rails at a tenth."""
    event = '{{ step = 0, kind = "slow_rail", host = 2, rail = {}, factor = 0.1 }}'
    (folder / "slow.toml").write_text(f"""
        hosts = 6
        ranks_per_host = 1
        rails = 2
        rail_mbit = 40
        steps = 5
        bytes = 4
        events = [{", ".join(map(event.format, slow_rails))}]
    """)
    program = [sys.executable, "-c", ON_SLOW_LINKS, COMMAND, folder / "answer"]
    command = [COMMAND, "lab", folder / "slow.toml", "--", *program]
    done = subprocess.run(command, capture_output=True, text=True, timeout=600)
    if "cannot make namespaces" in done.stderr:
        pytest.skip(done.stderr)
    assert done.returncode == 0, done.stderr
    hosts = []
    for record in json.loads((folder / "answer").read_text())["hosts"]:
        assert_adds_up(record)
        causes, culprits = collections.Counter(), collections.Counter()
        for entry in (it for it in record["steps"] if it["step"] in (2, 3, 4)):
            causes.update(entry["time_s"])
            for culprit in entry["culprits"]:
                culprits[culprit["who"].popitem()] += culprit["s"]
        hosts.append((causes, culprits))
    assert len(hosts) == 6
    return hosts


def test_a_slow_nic_is_named_by_its_host(tmp_path):
    _, culprits = on_slow_links(tmp_path, [1])[2]
    assert culprits.most_common(1)[0][0] == ("rail", 1)


def test_a_slow_host_waits_for_its_links_and_the_others_for_it(tmp_path):
    hosts = on_slow_links(tmp_path, [0, 1])
    causes, _ = hosts.pop(2)
    assert causes["sending"] + causes["receiving"] > causes["peer"] + causes["commit"]
    assert [culprits.most_common(1)[0][0] for _, culprits in hosts] == [("host", 2)] * 5
