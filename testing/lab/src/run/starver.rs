//! Stops and continues starved hosts. It has a thread to itself, since pauses are as short as a millisecond.

use std::collections::{BTreeMap, HashSet};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::processes::ProcessScanner;
use crate::fabric::Fabric;
use crate::scenario::{HostState, Pauses, Scenario};

/// How long a new process, such as an agent, may go unnoticed.
const SCAN_EVERY: Duration = Duration::from_millis(100);

/// From the injector.
pub enum Order {
    Begin(usize),
    End(usize),
    /// Another fault has paused these processes, so the end of a short pause must not continue them.
    Hold(Vec<Pid>),
    Release(Vec<Pid>),
}

pub struct Starver<'a> {
    scenario: &'a Scenario,
    fabric: Option<&'a Fabric<'a>>,
    scanner: &'a ProcessScanner<'a>,
    /// Every process with its host, and when they were listed.
    processes: (Vec<(Pid, usize)>, Option<Instant>),
    /// By host.
    stopped: BTreeMap<usize, Vec<Pid>>,
    held: HashSet<Pid>,
}

impl<'a> Starver<'a> {
    pub fn new(
        scenario: &'a Scenario,
        fabric: Option<&'a Fabric>,
        scanner: &'a ProcessScanner,
    ) -> Self {
        let (processes, stopped, held) = Default::default();
        Self { scenario, fabric, scanner, processes, stopped, held }
    }

    /// Returns when `orders` is closed, with every host running.
    pub fn run(mut self, orders: Receiver<Order>) {
        let began = Instant::now();
        let mut pauses = Pauses::at_launch(self.scenario, Duration::ZERO);
        loop {
            while let Some(state) = pauses.poll(began.elapsed()) {
                self.apply(state);
            }
            let next = pauses.next_change().unwrap_or(Duration::MAX);
            match orders.recv_timeout(next.saturating_sub(began.elapsed())) {
                Ok(Order::Begin(event)) => pauses.begin(self.scenario, event, began.elapsed()),
                Ok(Order::End(event)) => pauses.end(event, began.elapsed()),
                Ok(Order::Hold(pids)) => {
                    signal(&pids, Signal::SIGSTOP);
                    self.held.extend(pids);
                }
                Ok(Order::Release(pids)) => {
                    signal(&pids, Signal::SIGCONT);
                    self.held.retain(|pid| !pids.contains(pid));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        (0..self.scenario.events.len()).for_each(|event| pauses.end(event, Duration::ZERO));
        while let Some(state) = pauses.poll(Duration::ZERO) {
            self.apply(state);
        }
    }

    fn apply(&mut self, state: HostState) {
        let host = state.host;
        if let Some(fabric) = self.fabric {
            fabric.starve(&state);
        }
        if !state.are_processes_stopped {
            let mut pids = self.stopped.remove(&host).unwrap_or_default();
            pids.retain(|pid| !self.held.contains(pid));
            signal(&pids, Signal::SIGCONT);
        } else if !self.stopped.contains_key(&host) {
            if self.processes.1.is_none_or(|at| at.elapsed() > SCAN_EVERY) {
                self.processes = (self.scanner.all(), Some(Instant::now()));
            }
            let pids = self.processes.0.iter().filter(|it| it.1 == host).map(|it| it.0);
            signal(self.stopped.entry(host).or_insert(pids.collect()), Signal::SIGSTOP);
        }
    }
}

/// A signal fails only for a process that has just ended.
pub fn signal(pids: &[Pid], signal: Signal) {
    pids.iter().for_each(|&pid| _ = kill(pid, signal));
}
