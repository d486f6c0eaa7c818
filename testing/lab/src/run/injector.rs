//! Starts and ends each event on time. It has a thread to itself, so that a flood of messages from
//! the ranks delays no fault.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use nix::unistd::Pid;

use super::control::ControlFile;
use super::launch::Ranks;
use super::processes::ProcessScanner;
use super::starver::{Order, Starver, signal};
use crate::error::Result;
use crate::fabric::Fabric;
use crate::record::{FaultInterval, now};
use crate::scenario::{Fault, Scenario};

pub struct Injector<'a> {
    scenario: &'a Scenario,
    fabric: Option<&'a Fabric<'a>>,
    ranks: &'a Ranks<'a>,
    scanner: &'a ProcessScanner<'a>,
    control: &'a ControlFile,
    timers: Vec<Timer>,
    intervals: Vec<FaultInterval>,
    /// A cache of the agents' processes, and the time that it is for. Scanning `/proc` once for
    /// each host would spread simultaneous kills over seconds.
    agents: (f64, Vec<(Pid, usize)>),
    /// `None` if no event starves a host.
    starver: Option<Sender<Order>>,
}

/// One event's progress. A time is infinite while it isn't known.
#[derive(Clone, Copy)]
struct Timer {
    armed: bool,
    /// When it starts, or next flaps.
    flips: f64,
    ends: f64,
    /// Its place in `intervals`, while it is in force.
    interval: Option<usize>,
}

impl Timer {
    fn due(&self) -> f64 {
        if self.interval.is_some() { self.flips.min(self.ends) } else { self.flips }
    }
}

impl<'a> Injector<'a> {
    pub fn new(
        scenario: &'a Scenario,
        fabric: Option<&'a Fabric>,
        ranks: &'a Ranks,
        scanner: &'a ProcessScanner,
        control: &'a ControlFile,
    ) -> Self {
        let timer =
            Timer { armed: false, flips: f64::INFINITY, ends: f64::INFINITY, interval: None };
        let timers = vec![timer; scenario.events.len()];
        Self {
            scenario,
            fabric,
            ranks,
            scanner,
            control,
            timers,
            intervals: Vec::new(),
            agents: (f64::NAN, Vec::new()),
            starver: None,
        }
    }

    /// Returns the intervals in which events were in force. `reached` reports each step's first
    /// call, and is closed when the run is over.
    pub fn run(mut self, reached: Receiver<(u64, f64)>) -> Result<Vec<FaultInterval>> {
        thread::scope(|scope| {
            if self.scenario.events.iter().any(|event| event.fault.starves()) {
                let (sender, orders) = mpsc::channel();
                let starver = Starver::new(self.scenario, self.fabric, self.scanner);
                scope.spawn(|| starver.run(orders));
                self.starver = Some(sender);
            }
            self.follow(reached)
        })
    }

    fn follow(mut self, reached: Receiver<(u64, f64)>) -> Result<Vec<FaultInterval>> {
        loop {
            let dues = self.timers.iter().map(Timer::due).enumerate();
            let next = dues.min_by(|a, b| a.1.total_cmp(&b.1));
            let wait_s = next.map_or(f64::INFINITY, |(_, due)| due - now());
            match reached.recv_timeout(Duration::from_secs_f64(wait_s.clamp(0.0, 60.0))) {
                Ok((step, at)) => self.arm(step, at),
                Err(RecvTimeoutError::Disconnected) => return Ok(self.intervals),
                Err(RecvTimeoutError::Timeout) => {
                    if let Some((event, due)) = next.filter(|(_, due)| *due <= now()) {
                        self.flip(event, due)?;
                    }
                }
            }
        }
    }

    fn arm(&mut self, step: u64, at: f64) {
        for (event, timer) in self.scenario.events.iter().zip(&mut self.timers) {
            let moment = at + event.after_ms / 1e3;
            if !timer.armed && event.step <= step {
                (timer.armed, timer.flips) = (true, moment);
                timer.ends = moment + event.seconds().unwrap_or(f64::INFINITY);
            }
            if event.end_step().is_some_and(|end| end <= step) {
                timer.ends = timer.ends.min(moment);
            }
        }
    }

    fn flip(&mut self, index: usize, due: f64) -> Result<()> {
        let (event, timer) = (&self.scenario.events[index], &mut self.timers[index]);
        if is_whole_host(&event.fault) && self.agents.0 != due {
            self.agents = (due, self.scanner.others());
        }
        let is_over = due >= timer.ends;
        let flap_s = event.flap_ms.filter(|_| !is_over).map_or(f64::INFINITY, |ms| ms / 1e3);
        timer.flips = due + flap_s;
        if let Some(interval) = timer.interval.take() {
            self.apply(index, false)?;
            self.intervals[interval].until = now();
        } else if !is_over || event.flap_ms.is_none() {
            timer.interval = Some(self.intervals.len());
            self.apply(index, true)?;
            let from = now();
            let overdue_s = from - due;
            self.intervals.push(FaultInterval {
                event: index,
                from,
                until: f64::INFINITY,
                overdue_s,
            });
        }
        Ok(())
    }

    fn apply(&self, index: usize, begins: bool) -> Result<()> {
        let fault = &self.scenario.events[index].fault;
        match *fault {
            Fault::Late { ref ranks, .. } => ranks.iter().try_for_each(|&rank| self.delay(rank)),
            Fault::PauseRank { rank } | Fault::KillRank { rank, .. } => {
                self.signal_processes(fault, self.scenario.host_of(rank), begins)
            }
            Fault::PauseHost { host } | Fault::KillHost { host, .. } => {
                self.signal_processes(fault, host, begins)
            }
            Fault::Starve(_) | Fault::PageFaults(_) => {
                self.tell_starver(if begins { Order::Begin(index) } else { Order::End(index) });
                Ok(())
            }
            Fault::SlowFlows { .. } | Fault::SlowConnection { .. } => {
                self.fabric.map_or(Ok(()), |fabric| fabric.divert(index, begins))
            }
            Fault::OtherJob { .. } => {
                self.fabric.map_or(Ok(()), |fabric| fabric.run_other_job(index, begins))
            }
            Fault::ResetTcp { host } if begins => {
                self.fabric.map_or(Ok(()), |fabric| fabric.reset_connections(host))
            }
            _ => self.fabric.map_or(Ok(()), |fabric| fabric.update(fault, &self.in_force())),
        }
    }

    fn tell_starver(&self, order: Order) {
        if let Some(starver) = &self.starver {
            starver.send(order).expect("the starver runs for as long as it gets orders");
        }
    }

    fn in_force(&self) -> Vec<&Fault> {
        let events = self.scenario.events.iter().zip(&self.timers);
        let live = events.filter(|(e, timer)| timer.interval.is_some() && !e.is_planned_lateness());
        live.map(|(event, _)| &event.fault).collect()
    }

    fn delay(&self, rank: usize) -> Result<()> {
        let delays = self.in_force().into_iter().filter_map(|fault| match fault {
            Fault::Late { ranks, delay_ms } if ranks.contains(&rank) => Some(*delay_ms),
            _ => None,
        });
        self.control.delay(rank, delays.fold(0.0, f64::max))
    }

    /// Begins or ends a pause or a kill, of one of `host`'s ranks or of all its processes.
    fn signal_processes(&self, fault: &Fault, host: usize, begins: bool) -> Result<()> {
        let mut ranks = fault.touches(self.scenario);
        if !begins {
            // A rank that another event still holds down stays down.
            let holds = |f: &&Fault| f.kills() || f.pauses();
            let others = self.in_force().into_iter().filter(holds);
            let held: Vec<_> = others.flat_map(|other| other.touches(self.scenario)).collect();
            ranks.retain(|rank| !held.contains(rank));
            if fault.kills() {
                return self.ranks.start(host, ranks);
            }
        }
        let agents = self.agents.1.iter().filter(|agent| agent.1 == host && is_whole_host(fault));
        let mut pids = Vec::from_iter(agents.map(|agent| agent.0));
        pids.extend(self.ranks.set_faulted(&ranks, begins));
        let signals: &[Signal] = match (begins, fault.kills()) {
            // Stopped first, so that none of a host's processes lives to see another die.
            (true, true) => &[Signal::SIGSTOP, Signal::SIGKILL],
            (true, false) => &[Signal::SIGSTOP],
            (false, _) => &[Signal::SIGCONT],
        };
        signals.iter().for_each(|&it| signal(&pids, it));
        if fault.pauses() {
            self.tell_starver(if begins { Order::Hold(pids) } else { Order::Release(pids) });
        }
        Ok(())
    }
}

fn is_whole_host(fault: &Fault) -> bool {
    matches!(fault, Fault::PauseHost { .. } | Fault::KillHost { .. })
}
