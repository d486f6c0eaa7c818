"""`driftsum run` never reports success after a failure, and never trains again from 0 unasked."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import until
from launched import finish, having, hosts, program, run, send, start  # noqa: F401
from launching import run_on_hosts

# The next life starts only once nothing is left of the job, as after a slow `import torch`.
AFTER_THE_AGENT = """
if life:
    wait_for_exit(pathlib.Path("agent").read_text())
comm = driftsum.init(replica_size=1)
if not life and comm.rank == 0:
    pathlib.Path("agent").write_text(str(comm.agent_pid))
"""


@pytest.mark.parametrize("option", ["--restart", "--restart-job"])
def test_a_job_that_fails_after_closing_is_not_trained_again(tmp_path, option):
    script = "train(comm, 5); comm.close(); sys.exit(3)"
    code, output = run(tmp_path, f"-n2 {option} --max-restarts=1", AFTER_THE_AGENT, script)
    assert code and output.count("began at 0") == 1, output


def test_a_job_whose_agent_died_as_it_closed_is_not_trained_again(tmp_path):
    script = "train(comm, 5); os.kill(comm.agent_pid, 9); comm.close(); sys.exit(3)"
    code, output = run(tmp_path, "--restart --max-restarts=1", AFTER_THE_AGENT, script)
    assert code and output.count("began at 0") == 1, output


# Rank 0 dies after closing a job.
DIES_AFTER = """
def do(job, is_fatal=False):
    with driftsum.init(replica_size=1, job=job) as comm:
        train(comm, 2)
    if is_fatal and comm.rank == 0:
        sys.exit(3)
"""


def test_ranks_go_on_to_their_second_job_after_one_has_died_before_it(tmp_path):
    script = """
        if not life:
            do("first", is_fatal=True)
        do("second")
    """
    code, output = run(tmp_path, "-n2 --restart", DIES_AFTER, script)
    assert (code, output.count("began at 0")) == (0, 2), output
    assert "Timeout" not in output


@pytest.mark.parametrize(
    "replacement",
    [
        "do('first')",
        "do('second')",
        "with contextlib.suppress(driftsum.StateLost): do('second')",
    ],
)
def test_a_failure_after_the_last_job_stands_and_no_job_is_done_again(tmp_path, replacement):
    script = f"""
        import contextlib
        if not life:
            do("first")
            do("second", is_fatal=True)
        {replacement}
    """
    code, output = run(tmp_path, "--restart-job", DIES_AFTER, script)
    assert (code, output.count("began at 0")) == (86, 2), output


@pytest.mark.parametrize("lack", ["the launcher's", "the rank's"])
def test_a_job_is_not_trained_again_for_want_of_a_temporary_folder(tmp_path, lack):
    # The second is how a rank in a container sees it.
    hide = "os.environ['DRIFTSUM_LAUNCHER'] = 'out of reach'\n" * (lack == "the rank's")
    script = "train(comm, 5); os.kill(comm.agent_pid, 9); die()"
    variables = {"TMPDIR": "/proc/0"} if lack == "the launcher's" else {}
    options = "--restart --max-restarts=1"
    code, output = run(tmp_path, options, hide, AFTER_THE_AGENT, script, **variables)
    assert (code, output.count("began at 0")) == (86, 1), output


def test_a_spare_does_not_begin_the_job_again(hosts):  # noqa: F811
    script = """
        comm = driftsum.init()
        print("agent", comm.agent_pid, "has started")
        train(comm, 1)
        time.sleep(3600)
    """
    job = hosts(3, "--restart", "--spares=2", program=program(script), replica_size=1)
    job.until(0, "began at 0")
    # A launcher votes only after `--host-timeout`. This time lets all hear that the job has begun.
    with pytest.raises(subprocess.TimeoutExpired):
        job.launchers[1].wait(9)
    agent = int(job.log(0).split("agent ")[1].split()[0])
    send([agent], signal.SIGKILL)
    job.launchers[0].terminate()
    spares = [job.launchers[1], job.launchers[2]]
    has_begun = lambda: "began at 0" in job.log(1) + job.log(2)  # noqa: E731
    until(lambda: has_begun() or None not in [it.poll() for it in spares])
    assert not has_begun() and all(job.exit_codes()), job.logs()


@pytest.mark.parametrize("replacement", ["fails", "exits quietly"])
def test_a_rank_that_is_killed_in_the_final_save_fails_the_job(tmp_path, replacement):
    script = f"""
        with driftsum.init(replica_size=1) as comm:
            if life:
                pathlib.Path("replaced").touch()
            try:
                train(comm, 5)
            except driftsum.Closed:
                sys.exit({replacement == "fails"})
            if comm.rank == 0:
                die()
            wait_for(pathlib.Path("replaced").exists)
        time.sleep(1)
    """
    code, output = run(tmp_path, "-n2 --restart", script)
    assert code and "was out" not in output, output


LEAVES_EARLY = """
    if life:
        time.sleep(3600)
    def body(it):
        assert it.number < 20, "the loss is not finite"
    with driftsum.init(replica_size=1, max_missing=1) as comm:
        train(comm, 3 if comm.rank == 2 else 100, body)
"""


def test_one_clean_exit_does_not_hide_the_failure_of_the_rest(tmp_path):
    code, output = run(tmp_path, "-n3 --restart", LEAVES_EARLY)
    assert code and "was out" not in output, output


def test_one_clean_exit_does_not_hide_the_failure_of_other_hosts(hosts):  # noqa: F811
    job = hosts(3, "--restart", program=program(LEAVES_EARLY))
    assert job.exit_codes() == [1, 1, 0], job.logs()


def test_a_lost_state_is_a_failure_even_if_the_rank_exits_quietly(tmp_path):
    script = """
        try:
            train(comm, 5)
        except driftsum.StateLost:
            sys.exit(0)
        os.kill(comm.agent_pid, 9)
        die()
    """
    code, output = run(tmp_path, "--restart", AFTER_THE_AGENT, script)
    assert code and "failed as a whole" in output, output


def test_a_launcher_that_is_stopped_before_its_ranks_start_has_not_succeeded(hosts):  # noqa: F811
    job = hosts(2, "--restart", "--spares=1", program="import time; time.sleep(3600)")
    job.destroy()
    job.boot(0)
    status = Path(f"/proc/{job.launchers[0].pid}/status")
    caught = lambda: int(status.read_text().split("SigCgt:")[1].split()[0], 16)  # noqa: E731
    until(lambda: caught() >> (signal.SIGTERM - 1) & 1)
    job.launchers[0].terminate()
    assert job.exit_codes(0) != [0]


def test_a_rank_that_calls_exit_1_is_restarted_into_the_job(tmp_path):
    script = """
        comm = driftsum.init(replica_size=1)
        train(comm, 3)
        if (comm.rank, life) == (1, 0):
            sys.exit(1)
        train(comm, 6)
    """
    code, output = run(tmp_path, "-n2 --restart --max-restarts=1", script)
    assert code == 0 and "rank 1: failed with exit code 1, then finished" in output, output
    assert "TooManyMissing" not in output


@pytest.mark.parametrize("ending", ["pass", "torch.distributed.destroy_process_group()"])
def test_a_replica_that_calls_exit_1_is_restarted_into_the_job(tmp_path, ending):
    pytest.importorskip("torch")
    script = f"""
        import torch, driftsum.torch
        comm = driftsum.torch.init_process_group(replica_size=1)
        model = torch.nn.Linear(4, 4)
        replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1))
        try:
            for _ in replica.iterations(6):
                if (comm.rank, comm.committed, life) == (1, 3, 0):
                    sys.exit(1)
                model(torch.ones(4)).sum().backward()
        finally:
            {ending}
    """
    code, output = run(tmp_path, "-n2 --restart --max-restarts=1", script)
    assert code == 0 and "TooManyMissing" not in output, output


def test_exit_1_is_a_crash_also_if_multiprocessing_was_imported_after_driftsum(tmp_path):
    """As `import torch` does. Its handler at exit then runs before ours."""
    script = """
        assert "multiprocessing.util" not in sys.modules
        import multiprocessing.util
        comm = driftsum.init(replica_size=1)
        train(comm, 3)
        if (comm.rank, life) == (1, 0):
            sys.exit(1)
        train(comm, 6)
    """
    code, output = run(tmp_path, "-n2 --restart --max-restarts=1", script)
    assert code == 0 and "TooManyMissing" not in output, output


def test_restarts_go_on_after_the_job_has_recovered_from_too_many_missing(tmp_path):
    script = """
        comm = driftsum.init(replica_size=1)
        def train_on(count):
            while comm.committed < count:
                try:
                    train(comm, count)
                except driftsum.TooManyMissing:
                    pathlib.Path(f"told {comm.rank}").touch()
                    time.sleep(0.1)
        train_on(3)
        if (comm.rank, life) == (2, 0):
            comm.close()
            # The peers hear of a close at the next `init`.
            del os.environ["DRIFTSUM_PORT"], os.environ["DRIFTSUM_SEEDS"]
            driftsum.init(rank=0, world_size=1, job="another")
            wait_for(lambda: len(list(pathlib.Path().glob("told *"))) == 2)
            os._exit(1)
        train_on(6)
        if (comm.rank, life) == (0, 0):
            die()
        train_on(9)
    """
    launcher = start(tmp_path, "-n3 --restart", "python", "-c", program(script))
    try:
        until(lambda: "cannot go on" in (log := (tmp_path / "log").read_text())
              or "any others go on" in log or launcher.poll() is not None)  # fmt: skip
        assert launcher.poll() == 0, (tmp_path / "log").read_text()
    finally:
        launcher.kill()


def test_a_state_that_is_lost_in_set_up_ends_the_restarts(tmp_path):
    script = "comm.barrier(); train(comm, 3); os.kill(comm.agent_pid, 9); die()"
    code, output = run(tmp_path, "--restart", AFTER_THE_AGENT, script)
    assert code and output.count("starting it again") == 1, output


def test_a_host_that_comes_back_after_the_end_does_not_wait_for_the_job():
    script = """
        if life:
            time.sleep(3600)
        def body(it):
            if (comm.rank, it.number) == (2, 2):
                os.kill(comm.agent_pid, 9)
                die()
        with driftsum.init(replica_size=1, max_missing=1) as comm:
            train(comm, 5, body)
    """
    options = ["--restart", "--host-timeout=8s"]
    output = run_on_hosts([1, 1, 1], "python", "-c", program(script), options=options)
    assert "was out when the job finished" in output


WAITS = 'touch up; until [ -e stop ]; do sleep 0.05; done; echo "has stopped"'


def test_a_launcher_under_nohup_outlives_its_terminal(tmp_path):
    launcher = start(tmp_path, "", "sh", "-c", WAITS, prefix=["nohup"])
    until((tmp_path / "up").exists)
    launcher.send_signal(signal.SIGHUP)
    with pytest.raises(subprocess.TimeoutExpired):
        launcher.wait(1)
    (tmp_path / "stop").touch()
    assert finish(tmp_path, launcher)[0] == 0


def test_a_restart_that_cannot_be_started_harms_no_other_rank(tmp_path):
    script = (
        f'[ $RANK = 0 ] || {{ until [ -e up ]; do sleep 0.05; done; rm "$0"; exit 1; }}; {WAITS}'
    )
    (tmp_path / "rank").write_text(f"#!/bin/sh\n{script}\n")
    (tmp_path / "rank").chmod(0o700)
    launcher = start(tmp_path, "-n2 --restart --max-restarts=1", "./rank")
    until(lambda: "cannot start ./rank" in (tmp_path / "log").read_text())
    (tmp_path / "stop").touch()
    code, output = finish(tmp_path, launcher)
    assert code == 127 and "[0] has stopped" in output, output


def test_a_repeated_sigterm_does_not_kill_the_last_save(tmp_path):
    launcher = start(tmp_path, "", "sh", "-c", f"trap 'touch asked' TERM; {WAITS}")
    until((tmp_path / "up").exists)
    launcher.terminate()
    until((tmp_path / "asked").exists)
    launcher.terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        launcher.wait(1)
    (tmp_path / "stop").touch()
    code, output = finish(tmp_path, launcher)
    assert code == 143 and "rank 0: finished" in output, output


def test_a_second_ctrl_c_kills(tmp_path):
    launcher = start(tmp_path, "", "sh", "-c", f"trap '' INT; {WAITS}")
    until((tmp_path / "up").exists)
    until(lambda: launcher.send_signal(signal.SIGINT) or launcher.poll() is not None)
    assert finish(tmp_path, launcher)[0] == 137


def sleepers(folder):
    return having(
        "cmdline", b"time.sleep", f"\0{folder}\0".encode(), sys.executable.encode() + b"\0"
    )


def sleeper(folder):
    return f'{sys.executable} -c \'import time; open("up", "w"); time.sleep(600)\' {folder}'


def test_a_rank_that_a_script_has_started_dies_with_its_launcher(tmp_path):
    launcher = start(tmp_path, "", "sh", "-c", f"{sleeper(tmp_path)}; true")
    try:
        until((tmp_path / "up").exists)
        assert sleepers(tmp_path)
        launcher.kill()
        launcher.wait()
        until(lambda: not sleepers(tmp_path))
    finally:
        send(sleepers(tmp_path), signal.SIGKILL)


@pytest.mark.parametrize("wrapper", ["timeout 600", "setsid --wait"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_a_rank_that_has_left_its_process_group_ends_with_its_launcher(tmp_path, wrapper, number):
    launcher = start(tmp_path, "", "sh", "-c", f"{wrapper} {sleeper(tmp_path)}; true")
    try:
        until((tmp_path / "up").exists)
        assert sleepers(tmp_path)
        launcher.send_signal(number)
        finish(tmp_path, launcher)
        until(lambda: not sleepers(tmp_path))
    finally:
        send(sleepers(tmp_path), signal.SIGKILL)


def test_a_script_that_cleans_up_as_it_exits_does_not_shield_its_rank(tmp_path):
    """Bash handles the signal for that. Its cleanup lasts until the launcher has gone."""
    cleanup = "until [ -e gone ]; do sleep 0.05; done"
    text = f"trap '{cleanup}' EXIT\ntimeout 600 {sleeper(tmp_path)}\n"
    (tmp_path / "inner").write_text(text)
    launcher = start(tmp_path, "", "sh", "-c", "bash inner; true")
    try:
        until((tmp_path / "up").exists)
        launcher.terminate()
        finish(tmp_path, launcher)
        until(lambda: not sleepers(tmp_path))
    finally:
        (tmp_path / "gone").touch()
        send(sleepers(tmp_path), signal.SIGKILL)


def test_a_shell_whose_file_is_replaced_does_not_shield_its_rank(tmp_path):
    shutil.copy(shutil.which("bash"), tmp_path / "bash")
    cleanup = "until [ -e gone ]; do sleep 0.05; done"
    (tmp_path / "inner").write_text(f"trap '{cleanup}' EXIT\ntimeout 600 {sleeper(tmp_path)}\n")
    launcher = start(tmp_path, "", "sh", "-c", "./bash inner; true")
    try:
        until((tmp_path / "up").exists)
        (tmp_path / "bash").unlink()
        launcher.terminate()
        finish(tmp_path, launcher)
        until(lambda: not sleepers(tmp_path))
    finally:
        (tmp_path / "gone").touch()
        send(sleepers(tmp_path), signal.SIGKILL)


def test_a_shell_under_another_name_does_not_shield_its_rank(tmp_path):
    shutil.copy(shutil.which("bash"), tmp_path / "shell")
    cleanup = "until [ -e gone ]; do sleep 0.05; done"
    (tmp_path / "inner").write_text(f"trap '{cleanup}' EXIT\ntimeout 600 {sleeper(tmp_path)}\n")
    launcher = start(tmp_path, "", "sh", "-c", "./shell inner; true")
    try:
        until((tmp_path / "up").exists)
        launcher.terminate()
        finish(tmp_path, launcher)
        # No state shows that a signal will never come. One that was sent takes far less.
        time.sleep(2)
        assert not sleepers(tmp_path)
    finally:
        (tmp_path / "gone").touch()
        send(sleepers(tmp_path), signal.SIGKILL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shell's traps don't count")
def test_a_rank_gets_no_signal_but_the_one_that_an_inner_script_passes_on(tmp_path):
    """The script passes SIGTERM on as SIGUSR1, so that the two can be told apart."""
    (tmp_path / "rank.py").write_text(
        "import os, pathlib, signal\n"
        "signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM, signal.SIGUSR1})\n"
        "os.setsid(); open('up', 'w')\n"
        "signal.sigtimedwait({signal.SIGUSR1}, 600)\n"
        "pathlib.Path('part').write_text(str(signal.SIGTERM in signal.sigpending()))\n"
        "os.rename('part', 'got both')\n"
    )
    (tmp_path / "inner").write_text(
        "trap 'until [ -e gone ]; do sleep 0.05; done; kill -USR1 $!' TERM\n"
        "python rank.py & wait; wait\n"
    )
    launcher = start(tmp_path, "", "sh", "-c", "bash inner; true")
    try:
        until((tmp_path / "up").exists)
        launcher.terminate()
        finish(tmp_path, launcher)
    finally:
        (tmp_path / "gone").touch()
    until((tmp_path / "got both").exists)
    assert (tmp_path / "got both").read_text() == "False"


def test_a_helper_that_a_rank_shields_from_signals_is_spared_under_a_script_too(tmp_path):
    """The signal ends the script at once. The rank handles it, and needs its helper for that."""
    script = """
        import subprocess
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        helper = subprocess.Popen(["cat"], start_new_session=True, **pipes)
        asked = []
        signal.signal(signal.SIGTERM, lambda *_: asked.append(True))
        pathlib.Path("up").touch()
        wait_for(lambda: asked and pathlib.Path("launcher has gone").exists())
        pathlib.Path("saving").write_bytes(helper.communicate(b"the model")[0])
        os.rename("saving", "saved")
    """
    launcher = start(tmp_path, "", "sh", "-c", '"$@"; true', "sh", "python", "-c", program(script))
    try:
        until((tmp_path / "up").exists)
    finally:
        launcher.terminate()
        finish(tmp_path, launcher)
        (tmp_path / "launcher has gone").touch()
    until((tmp_path / "saved").exists)
    assert (tmp_path / "saved").read_text() == "the model"


def test_a_program_that_handles_every_signal_is_not_taken_for_a_shell(tmp_path):
    script = """
        import subprocess
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        helper = subprocess.Popen(["cat"], start_new_session=True, **pipes)
        for number in set(range(1, 32)) - {signal.SIGKILL, signal.SIGSTOP}:
            signal.signal(number, lambda *_: None)
        pathlib.Path("up").touch()
        wait_for(pathlib.Path("launcher has gone").exists)
        pathlib.Path("saving").write_bytes(helper.communicate(b"the model")[0])
        os.rename("saving", "saved")
    """
    launcher = start(tmp_path, "", "sh", "-c", '"$@"; true', "sh", "python", "-c", program(script))
    try:
        until((tmp_path / "up").exists)
    finally:
        launcher.terminate()
        finish(tmp_path, launcher)
        (tmp_path / "launcher has gone").touch()
    until((tmp_path / "saved").exists)
    assert (tmp_path / "saved").read_text() == "the model"


def test_a_script_that_traps_the_signal_only_to_clean_up_does_not_shield_its_rank(tmp_path):
    cleanup = "until [ -e gone ]; do sleep 0.05; done"
    text = f"trap '{cleanup}' TERM\ntimeout 600 {sleeper(tmp_path)} & wait\n"
    (tmp_path / "inner").write_text(text)
    launcher = start(tmp_path, "", "sh", "-c", "bash inner; true")
    try:
        until((tmp_path / "up").exists)
        launcher.terminate()
        finish(tmp_path, launcher)
        until(lambda: not sleepers(tmp_path))
    finally:
        (tmp_path / "gone").touch()
        send(sleepers(tmp_path), signal.SIGKILL)


def test_the_agent_does_not_count_as_one_of_its_first_ranks_processes(tmp_path):
    script = """
        with driftsum.init() as comm:
            variables = pathlib.Path(f"/proc/{comm.agent_pid}/environ").read_bytes()
        assert variables and os.environ["DRIFTSUM_LIFELINE"].encode() not in variables
    """
    code, output = run(tmp_path, "", script)
    assert code == 0 and "no setting" not in output, output


def test_what_a_rank_leaves_running_outlives_the_launcher(tmp_path):
    launcher = start(tmp_path, "", "sh", "-c", f"{sleeper(tmp_path)} &")
    try:
        assert finish(tmp_path, launcher)[0] == 0
        until((tmp_path / "up").exists)
        assert sleepers(tmp_path)
    finally:
        send(sleepers(tmp_path), signal.SIGKILL)


def test_the_launchers_folder_is_private_whatever_the_umask(tmp_path):
    script = 'stat -c "mode %a" "$TMPDIR"/driftsum-run-*'
    prefix = ["sh", "-c", 'umask 0; exec "$@"', "sh"]
    launcher = start(tmp_path, "", "sh", "-c", script, prefix=prefix, TMPDIR=os.fspath(tmp_path))
    assert "mode 700" in finish(tmp_path, launcher)[1]


def test_a_spare_does_not_have_a_job_trained_again_that_failed_after_closing(hosts):  # noqa: F811
    """The replacements take longer than `--host-timeout` to reach `init`."""
    script = """
        if life:
            time.sleep(3600)
        with driftsum.init(replica_size=1) as comm:
            train(comm, 20, lambda it: time.sleep(0.05))
        sys.exit(3)
    """
    job = hosts(5, "--restart-job", "--spares=3", program=program(script))
    until(lambda: "run 1" in job.logs() or job.launchers[0].poll() is not None)
    assert "run 1" not in job.logs() and all(job.exit_codes(0, 1)), job.logs()


def test_a_spare_that_replaces_a_host_whose_ranks_had_closed_does_not_train_again(hosts):  # noqa: F811
    """The rank fails after closing, and so does its replacement. Its launcher then gives way."""
    script = """
        if not life:
            with driftsum.init(replica_size=1) as comm:
                train(comm, 20, lambda it: time.sleep(0.05))
        sys.exit(3)
    """
    options = ["--restart-job", "--spares=2", "--max-restarts=1"]
    job = hosts(3, *options, program=program(script))
    until(lambda: "run 1" in job.logs() or None not in [it.poll() for it in job.launchers.values()])
    assert "run 1" not in job.logs() and job.exit_codes(0) == [3], job.logs()


def test_a_spare_starts_the_job_again_if_its_ranks_closed_only_because_they_were_drained(hosts):  # noqa: F811
    script = """
        stop = []
        signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
        with driftsum.init(replica_size=1) as comm:
            while not stop:
                train(comm, comm.committed + 1, lambda it: time.sleep(0.05))
                print("trained", comm.committed, "in run", os.environ["DRIFTSUM_RUN"])
    """
    job = hosts(3, "--restart-job", "--spares=2", program=program(script))
    job.until(0, "trained 40 ")
    job.launchers[0].terminate()
    until(lambda: "in run 1" in job.log(1) + job.log(2))
