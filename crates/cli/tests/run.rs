//! `driftsum run`, with shell scripts as ranks.

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};

fn launcher(options: &str, script: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftsum"));
    command.arg("run").args(options.split_whitespace()).args(["--", "sh", "-c", script]);
    command.env_remove("DRIFTSUM_TOKEN");
    command
}

fn sorted_lines(output: &Output) -> Vec<&str> {
    let mut lines = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines());
    lines.sort_unstable();
    lines
}

fn assert_says(output: &Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(words), "`{words}` is not in: {said}");
}

#[test]
fn ranks_learn_who_they_are_and_their_output_is_marked() {
    let script = "printf '%s of %s, %s' $DRIFTSUM_RANK $WORLD_SIZE ${#DRIFTSUM_TOKEN}";
    let output = launcher("-n 2", script).output().unwrap();
    assert_eq!(sorted_lines(&output), ["[0] 0 of 2, 32", "[1] 1 of 2, 32"]);
    assert_says(&output, "ranks 0-1: finished");
    assert!(output.status.success());
}

#[test]
fn the_rest_go_on_when_one_dies() {
    let output =
        launcher("-n 3", "[ $RANK = 1 ] && kill -9 $$; sleep 0.3; echo on").output().unwrap();
    assert_eq!(sorted_lines(&output), ["[0] on", "[2] on"]);
    assert_says(&output, "rank 1: died of SIGKILL");
    assert_eq!(output.status.code(), Some(137));
}

#[test]
fn a_failed_rank_is_started_again_up_to_the_limit() {
    let output = launcher("--restart", "[ $DRIFTSUM_RESTARTS = 1 ]").output().unwrap();
    assert_says(&output, "rank 0: failed with exit code 1, then finished");
    assert!(output.status.success());

    let output = launcher("--restart --max-restarts 1", "echo up; exit 3").output().unwrap();
    assert_eq!((sorted_lines(&output).len(), output.status.code()), (2, Some(3)));
}

#[test]
fn signals_are_passed_on_and_end_restarts() {
    let mut command = launcher("-n 2 --restart", "echo up; exec sleep 600");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    assert_eq!(BufReader::new(child.stdout.take().unwrap()).lines().take(2).count(), 2);
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    assert_says(&child.wait_with_output().unwrap(), "ranks 0-1: died of SIGTERM\n");
}

#[test]
fn a_hostfile_gives_this_host_its_share() {
    let path = format!("{}/hosts", env!("CARGO_TARGET_TMPDIR"));
    // 192.0.2.1 is reserved for documentation, so no machine has it. Nothing is sent there.
    std::fs::write(&path, "192.0.2.1 slots=3\n127.0.0.1\n").unwrap();
    let script = "echo $LOCAL_RANK $WORLD_SIZE $DRIFTSUM_SEEDS";
    let mut command = launcher("-n 2 --hostfile hosts", script);
    command.current_dir(env!("CARGO_TARGET_TMPDIR"));
    assert_says(&command.output().unwrap(), "Set DRIFTSUM_TOKEN");

    command.env("DRIFTSUM_TOKEN", "secret");
    assert_says(&command.output().unwrap(), "needs a name");

    let output = command.env("DRIFTSUM_JOB", "share").output().unwrap();
    let seeds = "192.0.2.1,127.0.0.1";
    assert_eq!(sorted_lines(&output), [format!("[3] 0 5 {seeds}"), format!("[4] 1 5 {seeds}")]);
}

#[test]
fn a_missing_program_is_named() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftsum"));
    let output = command.args(["run", "no-such-program"]).output().unwrap();
    assert_says(&output, "cannot start no-such-program as rank 0");
}
