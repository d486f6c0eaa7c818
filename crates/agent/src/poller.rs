//! Waiting for sockets and for the next deadline.
//!
//! Readiness is level-triggered, so a socket is read once a turn, with no second call to find it empty. Deadlines use
//! a timer descriptor, because `epoll_wait` counts in milliseconds.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftsum_protocol::Time;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

/// The most events handled in one turn. More would delay acks, and so inflate the RTTs that peers measure.
const EVENTS_PER_TURN: usize = 64;

/// What a descriptor is for. The numbers are never used twice, so a stale event finds nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Alarm,
    Signal,
    Launcher,
    RankListener,
    Rank(u64),
    RankProcess(u64),
    PeerListener,
    Handshake(u64),
    Lane(u64),
    Pool,
}

impl Source {
    fn pack(self) -> EventData {
        EventData::new_u64(match self {
            Source::Alarm => 0,
            Source::Pool => 1 << 3,
            Source::Signal => 1,
            Source::Launcher => 1 | 1 << 3,
            Source::RankListener => 2,
            Source::Rank(id) => 3 | id << 3,
            Source::RankProcess(id) => 4 | id << 3,
            Source::PeerListener => 5,
            Source::Handshake(id) => 6 | id << 3,
            Source::Lane(id) => 7 | id << 3,
        })
    }

    fn unpack(data: EventData) -> Source {
        let id = data.u64() >> 3;
        match data.u64() & 7 {
            0 if id == 0 => Source::Alarm,
            0 => Source::Pool,
            1 if id == 0 => Source::Signal,
            1 => Source::Launcher,
            2 => Source::RankListener,
            3 => Source::Rank(id),
            4 => Source::RankProcess(id),
            5 => Source::PeerListener,
            6 => Source::Handshake(id),
            _ => Source::Lane(id),
        }
    }
}

/// What to be woken for, besides errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interest {
    pub read: bool,
    pub write: bool,
}

impl Interest {
    pub const NOTHING: Interest = Interest { read: false, write: false };
    pub const READ: Interest = Interest { read: true, write: false };
    pub const WRITE: Interest = Interest { read: false, write: true };

    pub fn flags(self) -> EventFlags {
        let mut flags = EventFlags::empty();
        flags.set(EventFlags::IN, self.read);
        flags.set(EventFlags::OUT, self.write);
        flags
    }
}

/// A descriptor that needs attention. An error counts as readable.
#[derive(Clone, Copy, Debug)]
pub struct Ready {
    pub source: Source,
    pub readable: bool,
    pub writable: bool,
    pub hung_up: bool,
}

/// The set of descriptors that the loop waits for, which any thread may change. Closing a descriptor removes it.
pub struct Registry {
    epoll: OwnedFd,
    bell: OwnedFd,
}

impl Registry {
    pub fn add(&self, file: impl AsFd, source: Source, interest: Interest) -> io::Result<()> {
        Ok(epoll::add(&self.epoll, file, source.pack(), interest.flags())?)
    }

    pub fn change(&self, file: impl AsFd, source: Source, interest: Interest) -> io::Result<()> {
        Ok(epoll::modify(&self.epoll, file, source.pack(), interest.flags())?)
    }

    pub fn remove(&self, file: impl AsFd) -> io::Result<()> {
        Ok(epoll::delete(&self.epoll, file)?)
    }

    /// Makes the loop take a turn.
    pub fn wake(&self) {
        rustix::io::write(&self.bell, &1u64.to_ne_bytes()).expect("the counter never overflows");
    }
}

/// The loop's clock, and its way to sleep.
pub struct Poller {
    pub registry: Arc<Registry>,
    timer: OwnedFd,
    armed_for: Option<Time>,
    origin: Instant,
    /// All the time spent in [`Poller::wait`] before the timer was due.
    pub slept: Duration,
    events: Vec<epoll::Event>,
}

impl Poller {
    pub fn new() -> io::Result<Poller> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let bell = eventfd(0, EventfdFlags::CLOEXEC)?;
        for alarm in [&timer, &bell] {
            // Edge-triggered, so that they need not be read.
            epoll::add(&epoll, alarm, Source::Alarm.pack(), EventFlags::IN | EventFlags::ET)?;
        }
        let (registry, events) =
            (Registry { epoll, bell }.into(), Vec::with_capacity(EVENTS_PER_TURN));
        Ok(Poller {
            registry,
            timer,
            armed_for: None,
            origin: Instant::now(),
            slept: Duration::ZERO,
            events,
        })
    }

    pub fn now(&self) -> Time {
        self.origin.elapsed()
    }

    /// Sleeps until something is ready or the deadline has come. It may also return early.
    pub fn wait(&mut self, deadline: Option<Time>, ready: &mut Vec<Ready>) -> io::Result<()> {
        let now = self.now();
        let due = deadline.is_some_and(|deadline| deadline <= now);
        if let Some(deadline) = deadline.filter(|_| !due) {
            self.arm(now, deadline)?;
        }
        let timeout = due.then_some(Timespec::default());
        self.events.clear();
        match epoll::wait(&self.registry.epoll, spare_capacity(&mut self.events), timeout.as_ref())
        {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if !due {
            let timer = self.armed_for.filter(|&at| at > now).unwrap_or(Time::MAX);
            self.slept += self.now().min(timer) - now;
        }
        ready.clear();
        ready.extend(self.events.iter().map(|&epoll::Event { flags, data, .. }| Ready {
            source: Source::unpack(data),
            readable: flags != EventFlags::OUT,
            writable: flags.contains(EventFlags::OUT),
            hung_up: flags.intersects(EventFlags::HUP | EventFlags::ERR),
        }));
        Ok(())
    }

    /// Sets the timer, but only ever earlier. Deadlines mostly move later, and one spurious wake-up is cheaper than
    /// resetting the timer every turn.
    fn arm(&mut self, now: Time, deadline: Time) -> io::Result<()> {
        if self.armed_for.is_some_and(|armed| now < armed && armed <= deadline) {
            return Ok(());
        }
        let delay = (deadline - now).min(Duration::from_secs(3600));
        let it_value = delay.try_into().expect("an hour fits");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        self.armed_for = Some(now + delay);
        Ok(())
    }
}
