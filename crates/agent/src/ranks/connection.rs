//! One rank's connection: its segments, and the results that it has been lent.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};

use driftsum_ipc::checksum::Prefixes;
use driftsum_ipc::{
    MAX_SEGMENTS, Manifest, Receiver, Segment, SegmentId, Sender, Silence, Span, ToAgent, ToRank,
    headroom, split,
};
use driftsum_protocol::local::{Completed, FeedRequest, Notice, Request};
use driftsum_protocol::{GroupId, Step};
use rustix::fs::{SealFlags, fcntl_add_seals};

use crate::memory::corruption::{self, Damage};
use crate::memory::{Buffer, Input, InputChecks, free_idle_blocks};

/// Translates between the spans that a rank names and the memory that the node uses.
pub struct RankConnection {
    /// Queues messages for the rank.
    pub sender: Sender,
    /// Reads messages from the rank.
    pub receiver: Receiver,
    theirs: BTreeMap<SegmentId, Arc<Segment>>,
    /// The rank's segments for which there were no addresses. Each call that names one tries again.
    unmapped: BTreeMap<SegmentId, OwnedFd>,
    ours: BTreeSet<SegmentId>,
    /// The results lent to the rank: one buffer for each loan of the span that has not been released.
    loans: BTreeMap<Span, Vec<Buffer>>,
    lease: Option<OwnedFd>,
    /// It is about the next request.
    manifest: Manifest,
    unanswered: BTreeMap<(GroupId, Step), Unanswered>,
    /// The bytes of each offer that the rank has not been given back. The node, and each frame that is made of them, holds
    /// their checks.
    offered: Vec<(Span, Weak<InputChecks>)>,
    /// Output: the last [`ToAgent::Partials`].
    pub wants_partials: bool,
    /// Output: the largest [`ToAgent::Expect`] since the caller last took this.
    pub expected_bytes: Option<u64>,
    /// Output: the last [`ToAgent::IfSilent`].
    pub silence: Silence,
}

/// What is needed to guard a call's bytes.
struct Unanswered {
    checks: Arc<InputChecks>,
    input_bytes: u64,
    output_bytes: u64,
}

/// Keeps a closed connection's results alive while the rank may still read them: see [`ToAgent::Lease`].
pub struct Lease {
    file: OwnedFd,
    _loans: BTreeMap<Span, Vec<Buffer>>,
}

impl Lease {
    /// Whether the rank may still be reading them.
    pub fn is_held(&self) -> bool {
        fcntl_add_seals(&self.file, SealFlags::WRITE) == Err(rustix::io::Errno::BUSY)
    }
}

impl RankConnection {
    /// A connection on a connected socket.
    pub fn new(socket: OwnedFd) -> RankConnection {
        let ((sender, receiver), (theirs, unmapped, ours, loans)) =
            (split(socket), Default::default());
        let (lease, wants_partials) = (None, true);
        RankConnection {
            sender,
            receiver,
            theirs,
            unmapped,
            ours,
            loans,
            lease,
            manifest: Manifest::default(),
            unanswered: BTreeMap::new(),
            offered: Vec::new(),
            wants_partials,
            expected_bytes: None,
            silence: Silence::Crash,
        }
    }

    /// Ends the connection. Its loans last for as long as the returned value.
    pub fn end(self) -> Option<Lease> {
        let file = self.lease.filter(|_| !self.loans.is_empty())?;
        Some(Lease { file, _loans: self.loans })
    }

    /// The next request among the messages that have been read. An error means that the rank broke the rules.
    pub fn next_request(&mut self) -> io::Result<Option<Request<Input>>> {
        while let Some(message) = self.receiver.buffered()? {
            match message {
                ToAgent::Attach(_) if self.theirs.len() + self.unmapped.len() >= MAX_SEGMENTS => {
                    return Err(invalid("too many buffers are shared at once"));
                }
                ToAgent::Attach(id) => {
                    let file = self.receiver.take_descriptor()?;
                    self.map(id, file)?;
                }
                ToAgent::Detach(id) => drop((self.theirs.remove(&id), self.unmapped.remove(&id))),
                ToAgent::Release(span) => self.release(span),
                ToAgent::Lease => self.lease = Some(self.receiver.take_descriptor()?),
                ToAgent::Partials(wanted) => self.wants_partials = wanted,
                ToAgent::Expect(bytes) => {
                    self.expected_bytes = self.expected_bytes.max(Some(bytes))
                }
                ToAgent::IfSilent(silence) => self.silence = silence,
                ToAgent::Manifest(mut manifest) => {
                    if !self.manifest.prefixes.is_empty() {
                        self.manifest.prefixes.append(&mut manifest.prefixes);
                        manifest.prefixes = std::mem::take(&mut self.manifest.prefixes);
                    }
                    self.manifest = manifest;
                }
                ToAgent::BadResult => corruption::stop(Damage::Result),
                ToAgent::Request(request) => {
                    if let Request::Call { input, .. } = &request
                        && let Some(file) = self.unmapped.remove(&input.segment)
                    {
                        free_idle_blocks();
                        self.map(input.segment, file)?;
                    }
                    let outside = || invalid("a buffer lies outside the shared memory");
                    let request = resolve(request, |span| self.find(span)).ok_or_else(outside)?;
                    return self.apply_manifest(&request).map(|()| Some(request));
                }
            }
        }
        Ok(None)
    }

    /// The next call's input, with the array that its manifest lends. The agent does without an array that it can't map.
    fn find(&self, span: Span) -> Option<Input> {
        let is_mapped = |span: &Span| !self.unmapped.contains_key(&span.segment);
        if !is_mapped(&span) {
            return Some(Input::unmapped(span));
        }
        let input = Input::new(self.theirs.get(&span.segment), span)?;
        let Some(array) = self.manifest.array.filter(is_mapped) else { return Some(input) };
        input.with_array(self.theirs.get(&array.segment)?, array, self.unanswered.len())
    }

    /// Gives an input its checksums, before the node hears that it may read the bytes.
    fn apply_manifest(&mut self, request: &Request<Input>) -> io::Result<()> {
        let Manifest { prefixes, is_programs_array, output_bytes, .. } =
            std::mem::take(&mut self.manifest);
        let (call, filled) = match *request {
            Request::Call { group, step, ref input, filled, .. } => {
                let (checks, input_bytes) = (input.checks.clone(), input.size());
                self.unanswered
                    .insert((group, step), Unanswered { checks, input_bytes, output_bytes });
                ((group, step), filled)
            }
            Request::Filled { group, step, filled } => ((group, step), filled),
            Request::Feed(FeedRequest::Offer { bytes: Some(ref input), .. }) => {
                self.offered.push((input.span(), Arc::downgrade(&input.checks)));
                return give_prefixes(&input.checks, (&prefixes, false), input.size());
            }
            Request::Rejoin { .. } => {
                self.unanswered.clear();
                return Ok(());
            }
            _ => return Ok(()),
        };
        // A call may fail while the rank is still filling it.
        let Some(call) = self.unanswered.get(&call) else { return Ok(()) };
        give_prefixes(&call.checks, (&prefixes, is_programs_array), filled.min(call.input_bytes))
    }

    /// Tells the rank of the offers that the agent is done with.
    pub fn return_offers(&mut self) {
        for (span, _) in self.offered.extract_if(.., |(_, checks)| checks.strong_count() == 0) {
            self.sender.push(&ToRank::Returned(span));
        }
    }

    /// The size of each call that has yet to be answered: the larger of its input and its output.
    pub fn open_calls(&self) -> impl Iterator<Item = u64> {
        self.unanswered.values().map(|call| call.input_bytes.max(call.output_bytes))
    }

    /// Queues a notice.
    pub fn notify(&mut self, notice: Notice<Buffer>) {
        let notice = match notice {
            Notice::Partial { group, step, attempt, result, bytes } => {
                Notice::Partial { group, step, attempt, result: self.show(&result), bytes }
            }
            Notice::Done { group, step, outcome } => {
                if let Some(call) = self.unanswered.remove(&(group, step)) {
                    call.checks.end();
                    if let Ok(Completed { result, offset, .. }) = &outcome {
                        let part = *offset..offset.saturating_add(call.output_bytes);
                        self.sender.push(&ToRank::Checksum(result.checksum(part)));
                    }
                }
                let outcome = outcome.map(
                    |Completed { result, offset, attempt, missing, trouble, host_rate }| {
                        Completed {
                            offset,
                            result: self.lend(result),
                            attempt,
                            missing,
                            trouble,
                            host_rate,
                        }
                    },
                );
                Notice::Done { group, step, outcome }
            }
            Notice::Ready { run, layout, founder, step, state } => {
                Notice::Ready { run, layout, founder, step, state }
            }
            Notice::Rejoined { step } => Notice::Rejoined { step },
            Notice::NewRun { run, step } => Notice::NewRun { run, step },
            Notice::Feed(notice) => {
                let Ok(notice) = notice.try_map(|bytes| Ok::<_, Infallible>(self.lend(bytes)));
                Notice::Feed(notice)
            }
            Notice::Save => Notice::Save,
            Notice::List => Notice::List,
            Notice::Away(ranks) => Notice::Away(ranks),
            Notice::Sought(by) => Notice::Sought(by),
            Notice::Passed(state) => Notice::Passed(state),
            Notice::Peeked { ticket, groups } => Notice::Peeked { ticket, groups },
            Notice::Refused(fault) => Notice::Refused(fault),
            Notice::Stuck { group, fault } => Notice::Stuck { group, fault },
            Notice::HostLeaves => Notice::HostLeaves,
            Notice::GiveUp => Notice::GiveUp,
            Notice::Iteration(notice) => Notice::Iteration(notice),
        };
        self.sender.push(&ToRank::Notice(notice));
    }

    /// Has the rank unmap a segment of results that is gone.
    pub fn retire(&mut self, id: SegmentId) {
        if self.ours.remove(&id) {
            self.sender.push(&ToRank::Detach(id));
        }
    }

    fn map(&mut self, id: SegmentId, file: OwnedFd) -> io::Result<()> {
        match Segment::open_to_send(id, &file).and_then(leaving_addresses) {
            Ok(segment) => drop(self.theirs.insert(id, segment.into())),
            Err(error) if error.kind() == io::ErrorKind::OutOfMemory => {
                tracing::warn!("no addresses for a rank's input");
                self.unmapped.insert(id, file);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn show(&mut self, buffer: &Buffer) -> Span {
        if let Some(segment) = buffer.segment().filter(|segment| self.ours.insert(segment.id())) {
            self.sender.push_segment(&ToRank::Attach(segment.id()), segment);
        }
        buffer.span()
    }

    fn lend(&mut self, buffer: Buffer) -> Span {
        let span = self.show(&buffer);
        if span.len > 0 {
            self.loans.entry(span).or_default().push(buffer);
        }
        span
    }

    fn release(&mut self, span: Span) {
        let loans = self.loans.get_mut(&span);
        if loans.is_some_and(|loans| loans.pop().is_some() && loans.is_empty()) {
            self.loans.remove(&span);
        }
    }
}

/// Appends to an input's checksums, which must then cover just the bytes that are `filled`.
fn give_prefixes(
    checks: &InputChecks,
    (prefixes, is_programs_array): (&[u32], bool),
    filled: u64,
) -> io::Result<()> {
    let blocks = filled.div_ceil(Prefixes::BLOCK_BYTES as u64);
    let fits = checks.append(prefixes, is_programs_array) as u64 == blocks;
    fits.then_some(()).ok_or_else(|| invalid("an input's checksums don't fit its bytes"))
}

/// Replaces the span in a request by the input that `find` returns for it.
pub fn resolve(
    request: Request<Span>,
    find: impl Fn(Span) -> Option<Input>,
) -> Option<Request<Input>> {
    Some(match request {
        Request::Call { group, step, signature, splits, input, filled } => {
            Request::Call { group, step, signature, splits, input: find(input)?, filled }
        }
        Request::Feed(request) => Request::Feed(request.try_map(|span| find(span).ok_or(())).ok()?),
        Request::Join(group) => Request::Join(group),
        Request::Filled { group, step, filled } => Request::Filled { group, step, filled },
        Request::Explain { group } => Request::Explain { group },
        Request::Rejoin { incarnation } => Request::Rejoin { incarnation },
        Request::Iteration(request) => Request::Iteration(request),
        Request::Saved(state) => Request::Saved(state),
        Request::WriteHangs => Request::WriteHangs,
        Request::Ends(cause) => Request::Ends(cause),
        Request::Writing(is_writing) => Request::Writing(is_writing),
        Request::Seek(rank) => Request::Seek(rank),
        Request::Listed(listing) => Request::Listed(listing),
        Request::Close => Request::Close,
        Request::Closing => Request::Closing,
        Request::NoReplacements => Request::NoReplacements,
        Request::Probe { group } => Request::Probe { group },
        Request::Waiting => Request::Waiting,
        Request::WaitingElsewhere => Request::WaitingElsewhere,
        Request::Peek { ticket, groups } => Request::Peek { ticket, groups },
        Request::TiedToReplica => Request::TiedToReplica,
        Request::Leave(group) => Request::Leave(group),
    })
}

/// Refuses a segment that has taken the agent's last addresses. It is better to fail a call than the agent's
/// next allocation. Inputs may use most of the margin that results leave.
fn leaving_addresses(segment: Segment) -> io::Result<Segment> {
    let is_short =
        headroom::available_addresses().is_some_and(|left| left < headroom::MARGIN_BYTES / 4);
    if is_short { Err(io::ErrorKind::OutOfMemory.into()) } else { Ok(segment) }
}

fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
