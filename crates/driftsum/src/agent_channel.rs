//! The rank's sending and receiving halves of its connection to the agent. They track the shared-memory segments that
//! messages refer to.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use driftsum_ipc::headroom::Reservations;
use driftsum_ipc::{
    BusyPoll, Connection, LastCall, MAX_SEGMENTS, Manifest, Receiver, Segment, SegmentId, Sender,
    Silence, Span, ToAgent, ToRank,
};
use driftsum_protocol::local::{Notice, Request};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Resource, getrlimit, pidfd_open};

use crate::fork::{self, NotInherited, Process};
use crate::staging::Exported;
use crate::{Error, ErrorKind, Region, Result};

/// Counts dropped [`Export`]s, so that a sender can check cheaply whether it has any to detach.
static EXPORTS_DROPPED: AtomicU64 = AtomicU64::new(0);

/// Released results are reported to the agent as soon as they total this many bytes, so that it reuses the same few
/// pages. Fewer bytes are not worth a message of their own.
const PROMPT_RETURN_BYTES: u64 = 1 << 20;

/// Each export keeps a descriptor open. This many are left, since a rank that can't receive the descriptor of a result's
/// segment loses its connection.
const SPARE_DESCRIPTORS: u64 = 16;

/// This many checksums cover 1 GiB, and are far below the largest message.
const PREFIXES_PER_MANIFEST: usize = 1 << 18;

/// How many messages an idle rank reads ahead. Later ones stay in the socket and the agent's queue, which is bounded.
const MAX_READ_AHEAD: usize = 4096;

/// How long a rank waits for its agent to end after a bad result, so that it doesn't rejoin that same agent.
const BAD_RESULT_GRACE: Duration = Duration::from_secs(2);

/// How long after its socket has closed a killed agent's process may take to end.
const DEATH_WITHIN: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// Held by each call that wants `Partial` notices. The agent sends them for all calls while any such handle exists.
#[derive(Clone, Debug, Default)]
pub(crate) struct Interest(Arc<()>);

/// A segment that this process shares with the agent. After it is dropped, the agent is told to unmap it.
#[derive(Debug)]
pub(crate) struct Export {
    pub segment: Segment,
}

impl Export {
    pub fn new(segment: Segment) -> io::Result<Arc<Export>> {
        // Descriptors are numbered from the lowest that is free, so this many are in use at least.
        let open = segment.file_at(segment.as_ptr()).map_or(0, |(file, _)| file.as_raw_fd() as u64);
        if getrlimit(Resource::Nofile).current.is_some_and(|most| open + SPARE_DESCRIPTORS > most) {
            return Err(io::Error::other(format!(
                "{open} files are open, and `ulimit -n` is near"
            )));
        }
        Ok(Arc::new(Export { segment }))
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        EXPORTS_DROPPED.fetch_add(1, Ordering::Release);
    }
}

/// What the loans of one connection share.
#[derive(Debug)]
struct Lease {
    /// The spans of dropped loans that have not been reported to the agent yet.
    returns: Mutex<Vec<Span>>,
    /// Of the file of [`ToAgent::Lease`].
    _mapping: memmap2::MmapRaw,
    process: Process,
}

pub(crate) fn open(connection: Connection) -> io::Result<(AgentSender, AgentReceiver)> {
    let Connection { mut sender, receiver, agent_pid } = connection;
    let agent =
        Pid::from_raw(agent_pid as i32).and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
    let ((file, _mapping), busy_poll) = (fork::mapped_file()?, BusyPoll::default());
    let (returns, process) = (Mutex::default(), Process::current());
    let lease = Arc::new(Lease { returns, _mapping, process });
    // Every result is a loan, also one that is only copied, and that copy may run after the connection has ended.
    sender.push_descriptor(&ToAgent::Lease, Arc::new(file.into()));
    let to_agent = AgentSender {
        _not_inherited: NotInherited::new(receiver.as_fd()),
        sender,
        attached: HashMap::new(),
        exports_dropped: 0,
        interest: Interest::default(),
        gets_partials: true,
        lease: Arc::downgrade(&lease),
        last_call: busy_poll.calls.clone(),
    };
    Ok((
        to_agent,
        AgentReceiver {
            receiver,
            agent,
            ahead: VecDeque::new(),
            segments: HashMap::new(),
            reservations: None,
            checksum: 0,
            is_new: true,
            lease,
            busy_poll,
        },
    ))
}

/// The sending half. It never blocks, so a frozen agent can't hold a caller past its timeout.
#[derive(Debug)]
pub(crate) struct AgentSender {
    _not_inherited: NotInherited,
    sender: Sender,
    attached: HashMap<SegmentId, Weak<Export>>,
    exports_dropped: u64,
    interest: Interest,
    gets_partials: bool,
    lease: Weak<Lease>,
    last_call: LastCall,
}

impl AgentSender {
    /// The span by which the agent knows these bytes. Their segment is attached first if need be.
    pub fn attach(&mut self, bytes: &Exported) -> Result<Span> {
        let segment = &bytes.export.segment;
        if !self.attached.contains_key(&segment.id()) {
            // Detach first, so that segments which have been dropped don't count against the limit.
            self.give_back();
            if self.attached.len() >= MAX_SEGMENTS {
                let text = format!(
                    "this rank's shared arrays and copies of inputs take {MAX_SEGMENTS} blocks of \
                     shared memory, which is the limit. Wait for earlier calls, or drop some arrays"
                );
                return Err(Error::new(ErrorKind::OutOfMemory, text));
            }
            self.sender.push_segment(&ToAgent::Attach(segment.id()), segment);
            self.attached.insert(segment.id(), Arc::downgrade(&bytes.export));
        }
        Ok(bytes.span())
    }

    /// Queues a [`ToAgent::Expect`].
    pub fn expect(&mut self, bytes: u64) {
        self.sender.push(&ToAgent::Expect(bytes));
    }

    /// Sends a [`ToAgent::IfSilent`].
    pub fn if_silent(&mut self, silence: Silence) {
        self.sender.push(&ToAgent::IfSilent(silence));
        self.flush();
    }

    /// Called before each call. Turns `Partial` notices on if this call or an unfinished one wants them, and otherwise
    /// off.
    pub fn ask_for_partials(&mut self, wanted: bool) -> Option<Interest> {
        let interest = wanted.then(|| self.interest.clone());
        let any = Arc::strong_count(&self.interest.0) > 1;
        if std::mem::replace(&mut self.gets_partials, any) != any {
            self.sender.push(&ToAgent::Partials(any));
        }
        interest
    }

    /// Queues a request. Releases of memory are queued before it, so that the agent can reuse that memory for the
    /// request.
    pub fn push(&mut self, request: Request<Span>) {
        if let Request::Call { signature, .. } = &request {
            self.last_call.record(signature.result_bytes(1));
        }
        self.give_back();
        self.sender.push(&ToAgent::Request(request));
    }

    /// Queues a `Call` or a `Filled`.
    pub fn push_input(&mut self, manifest: Manifest, request: Request<Span>) {
        self.sender.push(&ToAgent::Manifest(manifest));
        self.push(request);
    }

    /// Queues an `Offer`, with the checksums of all its bytes.
    pub fn push_offer(&mut self, prefixes: &[u32], request: Request<Span>) {
        for prefixes in prefixes.chunks(PREFIXES_PER_MANIFEST).map(<[u32]>::to_vec) {
            self.sender.push(&ToAgent::Manifest(Manifest { prefixes, ..Manifest::default() }));
        }
        self.push(request);
    }

    /// Has the agent end, since its memory is corrupt. The receiving half then reports it as lost, even if it is frozen.
    pub fn report_bad_result(&mut self) {
        self.sender.push(&ToAgent::BadResult);
        self.hang_up(BAD_RESULT_GRACE);
    }

    /// Queues the messages that release results and detach segments which are no longer in use.
    pub fn give_back(&mut self) {
        fork::forget_ended_children();
        if let Some(lease) = self.lease.upgrade() {
            lease.returns.lock().drain(..).for_each(|it| self.sender.push(&ToAgent::Release(it)));
        }
        let dropped = EXPORTS_DROPPED.load(Ordering::Acquire);
        if std::mem::replace(&mut self.exports_dropped, dropped) != dropped {
            for (id, _) in self.attached.extract_if(|_, export| export.strong_count() == 0) {
                self.sender.push(&ToAgent::Detach(id));
            }
        }
    }

    /// Sends as much as fits, and returns whether that was all. The receiving half reports a broken connection.
    pub fn flush(&mut self) -> bool {
        let returned = |lease: Arc<Lease>| lease.returns.lock().iter().map(|span| span.len).sum();
        if self.lease.upgrade().map_or(0, returned) >= PROMPT_RETURN_BYTES {
            self.give_back();
        }
        self.sender.flush(Some(Duration::ZERO)).unwrap_or(true)
    }

    /// Whether the agent has left several messages unread.
    pub fn has_backlog(&self) -> bool {
        self.sender.has_backlog()
    }

    /// Closes the connection, after waiting up to `grace` for queued messages to be sent, and for the agent to hang up.
    ///
    /// The agent does that once it has passed a `Close` on to the other hosts. A launcher may kill it as soon as this
    /// process has ended, and they would otherwise take that for a crash.
    pub fn hang_up(&mut self, grace: Duration) {
        let deadline = Instant::now() + grace;
        self.give_back();
        if let Ok(true) = self.sender.flush(Some(grace)) {
            self.sender.wait_for_hang_up(deadline);
        }
        self.sender.shut_down();
    }
}

/// The receiving end.
#[derive(Debug)]
pub(crate) struct AgentReceiver {
    receiver: Receiver,
    /// A pidfd.
    agent: Option<OwnedFd>,
    /// What [`AgentReceiver::read_ahead`] has left for [`AgentReceiver::next`], oldest first. An error comes last.
    ahead: VecDeque<io::Result<ToRank>>,
    segments: HashMap<SegmentId, Arc<Segment>>,
    reservations: Option<Arc<Reservations>>,
    /// The last [`ToRank::Checksum`].
    checksum: u32,
    /// It has yet to read. Notices may have come with the handshake, and the agent may send nothing after them.
    is_new: bool,
    lease: Arc<Lease>,
    busy_poll: BusyPoll,
}

impl AgentReceiver {
    /// Waits until the socket is readable or, with `for_room`, writable. Returns whether a signal interrupted the wait.
    pub fn wait(&mut self, timeout: Duration, for_room: bool) -> bool {
        if self.is_new || !self.ahead.is_empty() {
            return false;
        }
        let events = if for_room { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN };
        let began = Instant::now();
        loop {
            let left = timeout.saturating_sub(began.elapsed());
            let sleep = if self.busy_poll.should_spin() { Duration::ZERO } else { left };
            let limit = Timespec::try_from(sleep).ok();
            match poll(&mut [PollFd::new(&self.receiver, events)], limit.as_ref()) {
                Ok(0) if sleep < left => {}
                // Any other error only ends the wait early, and `read` tells what is wrong.
                outcome => return outcome == Err(rustix::io::Errno::INTR),
            }
        }
    }

    /// Whether the agent's process has ended, now that the connection has. An agent may also hang up and live on.
    pub fn has_agent_died(&self) -> bool {
        let ended = |it| poll(&mut [PollFd::new(it, PollFlags::IN)], Some(&DEATH_WITHIN));
        self.agent.as_ref().is_some_and(|it| ended(it) == Ok(1))
    }

    /// Reads one datagram, if there is one.
    pub fn read(&mut self) -> io::Result<bool> {
        self.is_new = false;
        self.receiver.read()
    }

    /// The next notice among those already read.
    pub fn next(&mut self) -> io::Result<Option<Notice<Span>>> {
        loop {
            match self.ahead.pop_front().map_or_else(|| self.decode(), |it| it.map(Some))? {
                Some(ToRank::Attach(_) | ToRank::Reservations(_) | ToRank::Returned(_)) => {}
                Some(ToRank::Checksum(checksum)) => self.checksum = checksum,
                Some(ToRank::Detach(id)) => drop(self.segments.remove(&id)),
                Some(ToRank::Notice(notice)) => {
                    if let Notice::Done { .. } = notice {
                        self.busy_poll.step_ended();
                    }
                    return Ok(Some(notice));
                }
                None => return Ok(None),
            }
        }
    }

    /// Reads all that has come, and returns the segments that the agent has freed. Notices, and the end of the
    /// connection, are kept for [`AgentReceiver::next`].
    pub fn read_ahead(&mut self) -> Vec<Arc<Segment>> {
        let mut freed = Vec::new();
        while self.ahead.len() < MAX_READ_AHEAD && self.ahead.back().is_none_or(|it| it.is_ok()) {
            match self.decode() {
                Ok(Some(ToRank::Detach(id))) if !self.is_named_ahead(id) => {
                    freed.extend(self.segments.remove(&id));
                }
                Ok(Some(message)) => self.ahead.push_back(Ok(message)),
                Ok(None) => match self.receiver.read() {
                    Ok(true) => {}
                    Ok(false) => break,
                    Err(error) => self.ahead.push_back(Err(error)),
                },
                Err(error) => self.ahead.push_back(Err(error)),
            }
        }
        freed
    }

    /// Whether [`AgentReceiver::read_ahead`] has come to the end of the connection.
    pub fn has_ended(&self) -> bool {
        self.ahead.back().is_some_and(|it| it.is_err())
    }

    /// Whether a `Partial` that has yet to be taken lies in this segment. A `Done` can't, since its result is on loan.
    fn is_named_ahead(&self, id: SegmentId) -> bool {
        self.ahead.iter().any(
            |it| matches!(it, Ok(ToRank::Notice(Notice::Partial { result, .. })) if result.segment == id),
        )
    }

    /// The next message among the datagrams already read. If a segment comes with it, that is mapped.
    fn decode(&mut self) -> io::Result<Option<ToRank>> {
        let message = self.receiver.buffered()?;
        match message {
            Some(ToRank::Attach(id)) => {
                self.segments.insert(id, Arc::new(self.receiver.take_segment(id)?));
            }
            Some(ToRank::Reservations(id)) => {
                self.reservations = Some(Reservations::respect(self.receiver.take_segment(id)?));
            }
            _ => {}
        }
        Ok(message)
    }

    /// Where a span is. The region stays readable until the next notice is taken.
    fn locate(&self, span: Span) -> io::Result<Region> {
        if span.len == 0 {
            return Ok(Region::EMPTY);
        }
        let start = self.segments.get(&span.segment).and_then(|segment| segment.locate(span));
        let start = start.ok_or_else(|| io::Error::other("it named memory that isn't there"))?;
        Ok(Region::new(start, span.len as usize))
    }

    /// Finds the result that the last notice names. If the notice lends it, dropping the loan releases it.
    pub fn resolve(&self, notice: Notice<Span>) -> io::Result<Notice<Loan>> {
        let is_lent = matches!(notice, Notice::Done { .. } | Notice::Feed(_));
        notice.try_map(|span| {
            let (region, lease) = (self.locate(span)?, self.lease.clone());
            let _segment = self.segments.get(&span.segment).cloned();
            let span = if is_lent { span } else { Span::EMPTY };
            Ok(Loan { region, checksum: self.checksum, span, lease, _segment })
        })
    }
}

/// Bytes of the agent's that stay readable until this is dropped. A `Done`'s also stay unchanged.
#[derive(Debug)]
pub(crate) struct Loan {
    pub region: Region,
    /// See [`ToRank::Checksum`].
    pub checksum: u32,
    span: Span,
    lease: Arc<Lease>,
    _segment: Option<Arc<Segment>>,
}

impl Drop for Loan {
    fn drop(&mut self) {
        // Do nothing in a forked child, where the lock may be held by a thread that no longer exists.
        if self.span.len > 0 && self.lease.process == Process::current() {
            self.lease.returns.lock().push(self.span);
        }
    }
}

#[cfg(test)]
mod tests {
    use driftsum_protocol::GroupId;
    use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

    use super::*;

    #[test]
    fn reading_ahead_unmaps_only_what_no_notice_needs_and_loses_nothing() {
        let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
        let (near, far) = socketpair(family, kind, SocketFlags::CLOEXEC, None).unwrap();
        let ((sender, receiver), (mut agent, _)) =
            (driftsum_ipc::split(near), driftsum_ipc::split(far));
        let (_to_agent, mut from_agent) =
            open(Connection { sender, receiver, agent_pid: 0 }).unwrap();
        let [named, unnamed] = [(); 2].map(|()| Segment::create(8).unwrap());
        let (group, result) = (GroupId::WORLD, named.span(0, 8));
        let partial = Notice::Partial { group, step: 0, attempt: 0, result, bytes: 0..8 };
        [&named, &unnamed].iter().for_each(|it| agent.push_segment(&ToRank::Attach(it.id()), it));
        agent.push(&ToRank::Notice(partial));
        [&named, &unnamed].iter().for_each(|it| agent.push(&ToRank::Detach(it.id())));
        agent.send(&ToRank::Notice(Notice::Rejoined { step: 7 })).unwrap();

        let freed = Vec::from_iter(from_agent.read_ahead().iter().map(|it| it.id()));
        assert_eq!(freed, [unnamed.id()]);
        // The socket is empty now, so this would hang if it waited for that.
        from_agent.wait(Duration::from_secs(3600), false);
        agent.shut_down();
        assert!(from_agent.read_ahead().is_empty());

        assert!(matches!(from_agent.next(), Ok(Some(Notice::Partial { .. }))));
        assert!(from_agent.locate(result).is_ok());
        assert!(matches!(from_agent.next(), Ok(Some(Notice::Rejoined { step: 7 }))));
        assert!(from_agent.locate(result).is_err());
        assert_eq!(from_agent.next().unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
