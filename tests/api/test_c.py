"""Compiles C programs against the header and the library, and runs them as ranks."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import pause
from launched import finish, start
from launching import ROOT, environment, run_in_lab, run_on_hosts, run_together
from other_user import plant


@pytest.fixture(scope="module")
def library_folder():
    if not shutil.which("cargo"):
        pytest.skip("the C library is built with cargo")
    command = ["cargo", "build", "--package=driftsum-capi", "--message-format=json"]
    built = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE)
    files = (f for line in built.stdout.splitlines() for f in json.loads(line).get("filenames", ()))
    return next(Path(file).parent for file in files if file.endswith("libdriftsum_c.so"))


@pytest.fixture
def build(library_folder, tmp_path):
    def build(source, compiler, *language):
        if not shutil.which(compiler):
            pytest.skip(f"{compiler} is not installed")
        program = tmp_path / "program"
        flags = ["-Wall", "-Wextra", "-Wpedantic", "-Werror", "-Icrates/capi/include"]
        link = [f"-L{library_folder}", f"-Wl,-rpath,{library_folder}", "-ldriftsum_c"]
        run_together([compiler, *language, *flags, source, *link, "-o", program])
        return program

    return build


def test_the_example(build):
    output = run_on_hosts([2, 2], build("examples/c/train.c", "cc", "-std=c99"))
    assert output.count("the weights are 1.500, from 4 ranks") == 4, output


@pytest.mark.parametrize("compiler", [("cc", "-std=c11"), ("c++", "-xc++")], ids=["c", "c++"])
@pytest.mark.parametrize("kind", [{}, {"replica_size": 1}], ids=["plain", "transactional"])
@pytest.mark.parametrize("compute_ms", [0, 30])
def test_every_function(build, compiler, kind, compute_ms):
    program = build("crates/capi/tests/calls.c", *compiler)
    launcher = ["driftsum", "run", "-n3", "--restart", "--max-restarts=1"]
    output = run_together([*launcher, program, compute_ms], **kind)
    assert "rank 1: died of SIGKILL, then finished" in output


def test_a_program_resumes_from_its_jobs_own_checkpoint(build, tmp_path):
    launcher = ["driftsum", "run", "-n2", build("crates/capi/tests/resume.c", "cc", "-std=c11")]
    settings = {"replica_size": 1, "checkpoints": tmp_path / "saved", "checkpoint_every": "1ns"}
    outputs = [run_together([*launcher, count], **settings) for count in (20, 40, 1)]
    assert [it.count("from the start") for it in outputs] == [2, 0, 0], outputs


def test_a_late_rank_replays_the_updates_that_it_has_missed(build, tmp_path):
    launcher = ["driftsum", "run", "-n3", build("crates/capi/tests/follow.c", "cc", "-std=c11")]
    settings = {"replica_size": 1, "max_missing": 1, "patience": "60s"}
    output = run_together([*launcher, tmp_path / "gone on"], **settings)
    totals, replays = zip(*re.findall(r"total (\d+), replays (\d+)", output), strict=True)
    assert len(totals) == 3 and len(set(totals)) == 1 and sum(map(int, replays)) > 0, output


def test_the_report_names_a_slow_nic(build, tmp_path):
    (scenario := tmp_path / "slow.toml").write_text(
        "hosts = 4\nrails = 4\nrail_mbit = 100\nsteps = 2\nbytes = 4\n"
        'events = [{ step = 1, kind = "slow_rail", host = 1, rail = 3, factor = 0.1 }]'
    )
    run_in_lab(scenario, build("crates/capi/tests/slow_nic.c", "cc"))


@pytest.fixture
def edges(build):
    return build("crates/capi/tests/edges.c", "cc", "-std=c11")


def test_calls_work_in_an_atexit_handler(edges):
    run_together([edges, "exit"])


def test_a_program_ends_with_its_last_thread_though_its_communicator_is_open(edges):
    run_together([edges, "thread"])


def test_a_program_ends_with_its_last_thread_where_proc_is_not_mounted(edges):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], capture_output=True).returncode:
        pytest.skip("namespaces are not allowed")
    run_together([*unshare, "sh", "-c", 'mount -t tmpfs none /proc && exec "$0" thread', edges])


def test_a_call_with_a_bad_argument_aborts_its_attempt(edges):
    run_together([edges, "fail"], replica_size=1)


def test_a_forked_child_reads_the_true_count(edges):
    run_together([edges, "fork"], replica_size=1)


def test_a_vote_that_outlasts_the_timeout_leaves_nothing_to_free(launch, edges):
    job = launch([], init=False)
    env = environment(replica_size=1, timeout="3s") | {"HARNESS_JOB": job._name}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([edges, "free"], env=env, text=True, **pipes) as program:
        assert program.stdout.readline() == "stop\n"
        (agent,) = set(job.agents()) - {program.pid}
        pause(agent)
        print(file=program.stdin, flush=True)
        assert any("waits for the outcome of its vote" in line for line in program.stderr)
        os.kill(agent, signal.SIGCONT)
        assert program.stdout.readline() == "the weight is 3\n"


def test_no_agent_is_run_that_another_user_has_planted(edges, tmp_path):
    (tmp_path / "alice").mkdir()
    mark = plant(planted := tmp_path / "driftsum", planted)
    run_together([shutil.copy(edges, tmp_path / "alice"), "join"])
    assert not mark.exists()


def run_cleanup(build, folder, option, case):
    program = build("crates/capi/tests/cleanup.c", "cc", "-std=c11")
    options = f"-n2 {option} --max-restarts=1"
    variables = {"DRIFTSUM_REPLICA_SIZE": "1"}
    return finish(folder, start(folder, options, program, case, **variables))


def test_a_rank_that_closes_on_its_way_out_of_an_error_is_waited_for(build, tmp_path):
    code, output = run_cleanup(build, tmp_path, "--restart", "midway")
    assert code == 0, output
    assert "[0] reached 6 in life 0" in output and "[1] reached 6 in life 1" in output, output


def test_a_job_that_fails_after_closing_is_not_trained_again(build, tmp_path):
    code, output = run_cleanup(build, tmp_path, "--restart-job", "after")
    assert code and output.count("[0] reached 6") == 1, output
