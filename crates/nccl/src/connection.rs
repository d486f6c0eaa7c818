//! One end of a connection: its rules, its lanes, and its line to the other end.

use driftsum_detour::{Failure, HealthChange, Receiver, Sender, Time};

use crate::abi::{Code, INVALID_USAGE, REMOTE_ERROR, Result, SYSTEM_ERROR};
use crate::control::{Datagram, Key, Line, Note, Sockets};
use crate::gpu::Gpu;
use crate::lanes::{Buffer, InnerLanes};
use crate::{explain, now, say};

pub enum Machine {
    Sender(Sender<'static, InnerLanes>),
    Receiver(Receiver<'static, InnerLanes>),
}

/// Whether the other end has answered. A receiver exists only once it has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    /// With the key of a refusal.
    Awaited(Key),
    Refused,
    /// Since then.
    Accepted(Time),
}

pub struct Connection {
    pub machine: Machine,
    pub lanes: InnerLanes,
    pub line: Line,
    pub sockets: &'static Sockets,
    pub answer: Answer,
    /// That of the thread on which NCCL has asked for it.
    pub gpu: Gpu,
    /// Its failure has been explained.
    pub has_failed: bool,
}

impl Connection {
    /// Starts a send or a receive. Returns the message's number, unless there is no room for it now.
    pub fn post(&mut self, buffer: Buffer) -> Result<Option<u64>> {
        let now = now();
        let outcome = match &mut self.machine {
            Machine::Sender(it) => it.post(now, &mut self.lanes, buffer, buffer.size),
            Machine::Receiver(it) => it.post(now, &mut self.lanes, buffer),
        };
        self.send_notes(now);
        outcome.map_err(|failure| self.explain(failure))
    }

    /// Whether a message has ended, and its size if it is a receive.
    pub fn test(&mut self, number: u64) -> Result<(bool, Option<usize>)> {
        let now = now();
        let outcome = match &mut self.machine {
            Machine::Sender(it) => it.test(now, &mut self.lanes, number).map(|it| (it, None)),
            Machine::Receiver(it) => {
                it.test(now, &mut self.lanes, number).map(|size| (size.is_some(), size))
            }
        };
        self.send_notes(now);
        outcome.map_err(|failure| self.explain(failure))
    }

    pub fn handle_datagram(&mut self, datagram: &Datagram) {
        if datagram.header.from != self.line.theirs {
            return;
        }
        let (is_news, is_repeat) = match (datagram.open(&self.line.key), &mut self.machine) {
            (Some(Note::Plan(plan)), Machine::Sender(sender)) => {
                let is_repeat = plan.is_repeat;
                (sender.handle_plan(&mut self.lanes, plan), is_repeat)
            }
            (Some(Note::Report(report)), Machine::Receiver(receiver)) => {
                let is_repeat = report.is_repeat;
                (receiver.handle_report(report), is_repeat)
            }
            _ => (false, false),
        };
        if let Answer::Awaited(key) = self.answer {
            if is_news {
                self.answer = Answer::Accepted(now());
            } else if let Some(Note::Refusal) = datagram.open(&key) {
                self.answer = Answer::Refused;
            }
        }
        if is_news {
            self.line.handle_news(datagram.header, is_repeat);
            self.attend();
        }
    }

    /// Does what is due, on any thread. While NCCL has requests it polls them, and the wrapped plugin's data path is
    /// left to NCCL's thread.
    pub fn attend(&mut self) {
        let now = now();
        match &mut self.machine {
            Machine::Sender(it) if !it.has_requests() => it.advance(now, &mut self.lanes),
            Machine::Receiver(it) if !it.has_requests() => it.advance(now, &mut self.lanes),
            _ => {}
        }
        self.send_notes(now);
    }

    pub fn deregister(&mut self, region: usize) {
        let is_meant = |buffer: &Buffer| buffer.region == region;
        match &mut self.machine {
            Machine::Sender(it) => it.let_go_of_buffers(now(), &mut self.lanes, is_meant),
            Machine::Receiver(it) => it.let_go_of_buffers(&mut self.lanes, is_meant),
        }
        self.lanes.deregister(region);
    }

    /// See [`Receiver::pin`].
    pub fn pin(&mut self, route: Option<usize>) {
        let Machine::Receiver(receiver) = &mut self.machine else { panic!("a sender has no say") };
        receiver.pin(&mut self.lanes, route);
    }

    pub fn close(&mut self) {
        match &mut self.machine {
            Machine::Sender(it) => it.close(now(), &mut self.lanes),
            Machine::Receiver(it) => it.close(&mut self.lanes),
        }
        self.send_notes(now());
    }

    /// Whether it has failed or has requests, so that NCCL would close it only in an abort.
    pub fn is_unfinished(&self) -> bool {
        self.has_failed
            || match &self.machine {
                Machine::Sender(it) => it.has_requests(),
                Machine::Receiver(it) => it.has_requests(),
            }
    }

    /// Whether a lane takes messages.
    pub fn is_open(&self) -> bool {
        match &self.machine {
            Machine::Sender(it) => it.is_open(),
            Machine::Receiver(it) => it.is_open(),
        }
    }

    /// Whether it has been closed, and can be forgotten.
    pub fn is_over(&self) -> bool {
        match &self.machine {
            Machine::Sender(it) => it.is_over(),
            Machine::Receiver(it) => it.is_over(),
        }
    }

    /// See [`Sender::owes_messages`].
    pub fn owes_messages(&self) -> bool {
        matches!(&self.machine, Machine::Sender(it) if it.owes_messages())
    }

    /// Whether the other end might wait for ever if this process exited now. If so, this does what it can about that.
    pub fn holds_up_exit(&mut self) -> bool {
        match &mut self.machine {
            Machine::Sender(it) => it.owes_messages(),
            Machine::Receiver(it) => it.seek_confirmation(),
        }
    }

    fn send_notes(&mut self, now: Time) {
        let (is_repeat, note) = match &mut self.machine {
            Machine::Sender(sender) => {
                let Some(report) = sender.poll_report() else { return };
                (report.is_repeat, Note::Report(report))
            }
            Machine::Receiver(receiver) => {
                let Some(plan) = receiver.poll_plan(now) else { return };
                (plan.is_repeat, Note::Plan(plan))
            }
        };
        self.line.send(self.sockets, &note, is_repeat);
        while let Machine::Receiver(receiver) = &mut self.machine
            && let Some(change) = receiver.poll_change()
        {
            self.announce(now, change);
        }
    }

    fn announce(&self, now: Time, HealthChange { route, is_well, rate, expected }: HealthChange) {
        let ours = self.lanes.devices.iter().find(|device| device.nic == route.to);
        let (time, peer) = (now.as_secs_f64(), self.line.peer.first().ip());
        say(format_args!(
            "detour: {time:.3} the path from NIC {} of {peer} to {} is {}: {:.0} of {:.0} Mbit/s",
            route.from,
            ours.map_or("?", |device| &device.name),
            if is_well { "well again" } else { "slow or dead" },
            rate * 8e-6,
            expected * 8e-6,
        ));
    }

    fn explain(&mut self, failure: Failure) -> Code {
        let (code, reason) = match failure {
            Failure::Closed => (REMOTE_ERROR, "has been closed there"),
            Failure::PeerGone => (REMOTE_ERROR, "has broken, and that rank does not answer"),
            Failure::NoLaneWorks => (
                SYSTEM_ERROR,
                "fails in the wrapped plugin on every NIC. NCCL_DEBUG=WARN may say why",
            ),
        };
        if !std::mem::replace(&mut self.has_failed, true) {
            explain(
                code,
                format_args!("a connection with {} {reason}", self.line.peer.first().ip()),
            );
        }
        code
    }

    pub fn explain_refusal(&self) -> Code {
        let peer = self.line.peer.first().ip();
        explain(INVALID_USAGE, format_args!("{peer} has another DRIFTSUM_TOKEN or DRIFTSUM_JOB"))
    }
}
