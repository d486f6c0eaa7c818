"""A start that cannot succeed says why, long before its timeout."""

import pytest
from harness import captured_stderr, until
from launching import run_in_lab

import driftsum

# It ends as soon as its agent has said something, which is the only way for it to end in time.
RANK = """if True:
    import os, subprocess, sys, threading, time, driftsum
    rank, case, folder = int(os.environ["RANK"]), sys.argv[1], sys.argv[2]
    verdict = {"drop": "drop", "reject": "reject with tcp reset", "dead NIC": "iifname rail1 drop"}
    if case in verdict:
        rule = f"tcp dport 14600-14663 iifname != lo {verdict[case]}"
        chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
        subprocess.run(["nft", f"table inet wall {{ {chain}; }}"], check=True)
    open(f"{folder}/ready-{rank}", "w").close()
    while not os.path.exists(f"{folder}/ready-{1 - rank}"):
        time.sleep(0.05)
    os.environ["DRIFTSUM_LOG_FILE"] = f"{folder}/log-{rank}"
    nics = {"lo": "lo", f"lo on {rank}": "lo", "dead NIC": "rail1"}.get(case)
    settings = {"seeds": os.environ["MASTER_ADDR"], "nics": nics, "timeout": "1h"}
    threading.Thread(target=driftsum.init, kwargs=settings, daemon=True).start()
    deadline = time.monotonic() + 60
    def said(log):
        return os.path.exists(log) and "still starting" in open(log).read()
    while not all(said(f"{folder}/log-{it}") for it in range(2)) and time.monotonic() < deadline:
        time.sleep(0.05)
    os._exit(0)
"""


@pytest.mark.parametrize(
    ("case", "on_the_seed", "on_the_other"),
    [
        ("drop", "a firewall between them", "does not answer (a firewall"),
        ("reject", "a firewall between them", "a firewall rejects"),
        ("lo", "listens on loopback only", "Unset DRIFTSUM_NICS"),
        ("lo on 0", "listens on loopback only", "DRIFTSUM_NICS is different there"),
        ("dead NIC", "Likely cause", "check DRIFTSUM_NICS on both hosts"),
    ],
)
def test_two_hosts_that_cannot_meet(tmp_path, case, on_the_seed, on_the_other):
    scenario = tmp_path / "two.toml"
    scenario.write_text("hosts = 2\nrails = 2\nrail_mbit = 1000\nsteps = 2\nbytes = 4")
    run_in_lab(scenario, "python", "-c", RANK, case, tmp_path)
    logs = [(tmp_path / f"log-{rank}").read_text() for rank in range(2)]
    assert "rank 1 never came" in logs[0] and on_the_seed in logs[0], logs
    assert on_the_other in logs[1], logs


def test_ranks_that_name_their_job_differently(launch):
    job = launch([[0], [1]], init=False, timeout="3s")
    job[0].start_init(job="one", timeout="1h")
    until(job.agents)
    job[1].start_init(job="other")
    error = job[1].error(driftsum.Timeout, 'belongs to the job "one"')
    assert """This job's name is "other\"""" in str(error) and error.ranks == [0]


def test_a_seed_whose_name_is_unknown(launch, capfd):
    job = launch([[0]], init=False, world_size=2, seeds="nobody..invalid", timeout="1h")
    job[0].start_init()
    until(lambda: "no name server knows the seeds nobody" in captured_stderr())
