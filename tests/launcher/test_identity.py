"""Two jobs that share a token, or have none, must stay apart, and both must work."""

import os
import shlex
import signal

import pytest
from harness import step, until
from launching import free_ports, run_together
from needs import needs, needs_torch

import driftsum

TORCHRUN = ["python", "-m", "torch.distributed.run", "--nproc-per-node=2"]


def rank(how, job, folder):
    return ["python", "tests/launcher/identity_rank.py", how, job, folder]


def check(output):
    assert (output.count("job 0 got 2."), output.count("job 1 got 200.")) == (2, 2), output


@needs_torch
@pytest.mark.parametrize("how", ["library", "backend"])
def test_torchrun(how, tmp_path):
    launchers = [[*TORCHRUN, f"--master-port={port}", "--no-python"] for port in free_ports(2)]
    check(run_together(*([*it, *rank(how, job, tmp_path)] for job, it in enumerate(launchers))))


@needs_torch
@pytest.mark.parametrize("scheme", ["tcp", "file"])
def test_an_init_method_with_no_token(scheme, tmp_path):
    urls = {
        "tcp": [f"tcp://127.0.0.1:{port}" for port in free_ports(2)],
        "file": [f"file://{tmp_path}/store-{job}" for job in range(2)],
    }[scheme]
    ranks = [
        ["env", f"RANK={number}", *rank(url, job, tmp_path)]
        for job, url in enumerate(urls)
        for number in range(2)
    ]
    check(run_together(*ranks, token=""))


@needs("mpirun")
def test_mpirun(tmp_path):
    def mpirun(job):
        # Two that start at once race to make the same folder.
        (folder := tmp_path / str(job)).mkdir()
        return ["env", f"TMPDIR={folder}", "mpirun", "--allow-run-as-root", "--oversubscribe"]

    jobs = [[*mpirun(job), "-n", 2, *rank("library", job, tmp_path)] for job in range(2)]
    check(run_together(*jobs))


@needs("srun", "salloc", "slurmd", "slurmctld", "ip")
def test_two_steps_of_one_slurm_job(slurm, tmp_path):
    srun = ["srun", "--overlap", "--nodes=2", "--ntasks=2"]
    steps = [shlex.join(map(str, [*srun, *rank("library", job, tmp_path)])) for job in range(2)]
    script = f"{steps[0]} & {steps[1]} && wait $!"
    check(run_together([*slurm, "salloc", "--nodes=2", "sh", "-c", script]))


def test_hostfiles_that_overlap_on_one_host(tmp_path):
    launchers = []
    for job, hosts in enumerate([["127.0.0.1", "127.0.0.2"], ["127.0.0.3", "127.0.0.2"]]):
        (hostfile := tmp_path / f"hosts-{job}").write_text(" slots=1\n".join([*hosts, ""]))
        run = ["env", f"DRIFTSUM_JOB={job}", "driftsum", "run", "--hostfile", hostfile]
        run += ["--host-index"]
        launchers += [[*run, index, "--", *rank("library", job, tmp_path)] for index in range(2)]
    check(run_together(*launchers))


def test_named_jobs_that_overlap_on_one_host(launch):
    jobs = [launch([[0], [1]], init=False, port=None, seeds=None) for _ in range(2)]
    token, hosts = jobs[0][0].settings["token"], [["a", "b"], ["c", "b"]]
    for number, rank in [(0, 0), (1, 1), (0, 1), (1, 0)]:
        before = len(jobs[number].agents())
        jobs[number][rank].start_init(token=token, job=f"job {number}", host=hosts[number][rank])
        until(lambda job=jobs[number], before=before: len(job.agents()) > before)
    for job in jobs:
        job.results()
    for job in jobs:
        job.run(step)


RESTARTS = """if True:
    import os, sys, time
    attempt, over = os.environ["TORCHELASTIC_RESTART_COUNT"], sys.argv[2]
    # This worker escapes torchrun's signals, like one that is stuck in a driver.
    escapes = attempt == "0" and os.environ["RANK"] == "0"
    if escapes:
        os.wait() if os.fork() else os.setsid()
    import numpy, driftsum
    if sys.argv[1] == "backend":
        import torch.distributed as dist, driftsum.torch
        dist.init_process_group("driftsum")
        comm = driftsum.torch.communicator()
    else:
        comm = driftsum.init()
    report = comm.all_reduce(numpy.ones(1))
    os.write(1, f"attempt {attempt} began at step {report.step}.\\n".encode())
    while escapes and not os.path.exists(over):
        time.sleep(0.1)
    if attempt == "0":
        os._exit(1)
"""


@needs_torch
@pytest.mark.parametrize("how", ["library", "backend"])
def test_each_attempt_of_torchrun_is_a_new_job(how, tmp_path):
    torchrun = [*TORCHRUN, "--standalone", "--max-restarts=1", "--no-python"]
    try:
        output = run_together([*torchrun, "python", "-c", RESTARTS, how, tmp_path / "over"])
    finally:
        (tmp_path / "over").touch()
    assert output.count("attempt 1 began at step 0.") == 2, output


def as_under_torchrun(rank):
    rank.run(lambda _: os.environ.update(TORCHELASTIC_RUN_ID="none"))
    return rank


def launch_as_torchrun(launch, layout, **settings):
    job = launch(layout, init=False, **settings)
    for worker in job:
        as_under_torchrun(worker)
    job.init()
    job.run(step)
    return job


@pytest.mark.parametrize("layout", [[[0, 1]], [[0], [1]]])
def test_a_relaunched_worker_waits_for_the_orphans_of_an_earlier_torchrun(launch, layout):
    job = launch_as_torchrun(launch, layout)
    job[0].kill()
    job[1].start(step)
    new = [as_under_torchrun(job.spawn(job[rank].settings)) for rank in range(2)]
    new[1].start_init()
    new[0].start_init(timeout=5)
    new[0].error(driftsum.Timeout, "earlier torchrun")
    job[1].error(driftsum.TooManyMissing)

    new[0].start_init()
    job[1].exit()
    for worker in new:
        worker.result()
        worker.start(step)
    assert [worker.result().step for worker in new] == [0, 0]


def test_a_worker_of_torchrun_may_return_to_its_own_job(launch):
    job = launch_as_torchrun(launch, [[0], [1]])
    job[0].run(lambda comm: comm.abort())
    job.init([0])
    assert [report.step for report in job.run(step)] == [1, 1]


def test_a_worker_of_torchrun_does_not_wait_for_the_rank_that_it_holds_itself(launch):
    job = launch_as_torchrun(launch, [[0, 1]], timeout="1h")
    job[0].start_init()
    job[0].error(driftsum.ConfigError, "two processes claim rank 0")


def test_a_job_that_has_been_given_a_name_takes_replacements_from_another_torchrun(launch):
    job = launch_as_torchrun(launch, [[0], [1]], job="named")
    job[0].kill()
    replacement = as_under_torchrun(job.spawn(job[0].settings))
    replacement.start_init()
    replacement.result()
    job[1].start(step)
    assert replacement.run(step).step == job[1].result().step == 1


def test_an_orphan_of_torchrun_cannot_rejoin_a_later_launch(launch):
    job = launch_as_torchrun(launch, [[0, 1]])
    orphan = job[1]
    job[0].kill()
    os.kill(job.agent(1), signal.SIGKILL)
    new = [as_under_torchrun(job.spawn(job[rank].settings)) for rank in range(2)]
    for worker in new:
        worker.start_init()
    for worker in new:
        worker.result()
    new[1].run(lambda comm: comm.abort())
    new[0].run(lambda comm: comm.group([0]).barrier())
    orphan.start(lambda comm: comm.rejoin())
    orphan.error(driftsum.ConfigError, "outlived its torchrun")
