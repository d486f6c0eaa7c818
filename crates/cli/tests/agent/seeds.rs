//! Hosts that die in the middle of start-up. The last rank is held back, so that start-up can't be over yet.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::*;

const HOSTS: u32 = 12;

/// Time for the agents that are there to join into one tree. Nothing depends on whether they have.
const MINGLE: Duration = Duration::from_millis(300);

/// Not a test: the one rank of a host, which succeeds if its first step has every rank's part.
#[test]
#[ignore = "run by other tests"]
fn rank_process() {
    let (Ok(token), Ok(rank)) = (std::env::var("DRIFTSUM_TOKEN"), std::env::var("DRIFTSUM_RANK"))
    else {
        return;
    };
    let (job, rank) = (Job { token, world_size: HOSTS }, rank.parse().unwrap());
    let announce = ["sh", "-c", "echo $$ >&2; exec \"$0\" agent", DRIFTSUM];
    let comm = job.rank(rank, rank).agent_command(announce).init().unwrap();
    let mut buffer = [1u32 << rank];
    let report = comm.all_reduce(&mut buffer, Op::Sum).unwrap();
    assert_eq!((report.step, buffer), (0, [(1 << HOSTS) - 1]));
    comm.close().unwrap();
}

/// A rank and its agent. Dropping it is a crash of both.
struct Host {
    rank: Child,
    agent: u32,
}

impl Host {
    fn start(job: &Job, rank: u32, seeds: &[u16], port: Option<u16>) -> Host {
        let seeds = Vec::from_iter(seeds.iter().map(|port| format!("127.0.0.1:{port}")));
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--ignored", "--exact", "seeds::rank_process", "--nocapture"]);
        command.env("DRIFTSUM_TOKEN", &job.token).env("DRIFTSUM_RANK", rank.to_string());
        command.env("DRIFTSUM_SEEDS", seeds.join(","));
        command.envs(port.map(|port| ("DRIFTSUM_PORT", port.to_string())));
        let mut rank = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(rank.stderr.as_mut().unwrap()).read_line(&mut line).unwrap();
        Host { rank, agent: line.trim().parse().expect(&line) }
    }

    fn succeeds(mut self) {
        let complaints = std::io::read_to_string(self.rank.stderr.take().unwrap()).unwrap();
        assert!(self.rank.wait().unwrap().success(), "{complaints}");
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if self.rank.try_wait().unwrap().is_none() {
            // Stopped first, so that neither lives to see the other die.
            let agent = Pid::from_raw(self.agent as i32).unwrap();
            _ = kill_process(agent, Signal::STOP);
            self.rank.kill().unwrap();
            _ = kill_process(agent, Signal::KILL);
            self.rank.wait().unwrap();
            wait_until("the agent has gone", || !is_running(self.agent));
        }
    }
}

#[test]
fn two_of_three_seeds_die_and_come_back_elsewhere() {
    let (job, seeds) = (Job::new(HOSTS), [free_port(), free_port(), free_port()]);
    let start = |rank, port| Host::start(&job, rank, &seeds, port);
    let mut hosts =
        Vec::from_iter((0..HOSTS / 2).map(|rank| start(rank, seeds.get(rank as usize).copied())));
    thread::sleep(MINGLE);
    hosts.drain(..2);
    hosts.extend((HOSTS / 2..HOSTS).chain(0..2).map(|rank| start(rank, None)));
    hosts.into_iter().for_each(Host::succeeds);
}

/// Nobody can tell beforehand which host will be the tree's root, so each has its turn.
#[test]
fn every_host_in_turn_dies_and_is_restarted() {
    let (job, seeds) = (Job::new(HOSTS), [free_port(), free_port(), free_port()]);
    let start = |rank| Host::start(&job, rank, &seeds, seeds.get(rank as usize).copied());
    let mut hosts = Vec::from_iter((0..HOSTS - 1).map(start));
    for rank in 0..HOSTS - 1 {
        thread::sleep(MINGLE);
        drop(hosts.remove(0));
        hosts.push(start(rank));
    }
    hosts.push(start(HOSTS - 1));
    hosts.into_iter().for_each(Host::succeeds);
}
