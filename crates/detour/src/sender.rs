//! The sending end of a connection. It follows the receiver's plan, and judges nothing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::attention::Attention;
use crate::board::Way;
use crate::copies::Copies;
use crate::turnstile::Pass;
use crate::{
    BEAT, Board, Broken, Failure, HOME, LaneId, Lanes, MOST_REQUESTS, MOST_UNANSWERED, Opening,
    Plan, QUIET_BEAT, Report, Time, repeat_after,
};

/// The most messages that may be unacknowledged.
pub(crate) const WINDOW: usize = 256;
/// A closed sender keeps its copies for a silent peer for about 15 minutes, as TCP does for a silent host.
const MOST_UNANSWERED_WHEN_CLOSED: u64 = 9000;

struct Message<'a, B> {
    buffer: B,
    size: usize,
    copy: Option<B>,
    /// [`Copies::end`] once it was posted.
    copies_end: usize,
    /// The lane to which it was last given, and that lane's route.
    issued: Option<(LaneId, usize)>,
    /// A lane has finished reading it.
    was_read: bool,
    pass: Pass<'a>,
}

struct Lane<R> {
    id: LaneId,
    route: usize,
    is_open: bool,
    /// A message could not be given to it this time, and so no later one may be.
    is_full: bool,
    /// Since when its next message has waited for a turn at the NIC.
    waits_since: Option<Time>,
    /// Each with its message's number.
    requests: VecDeque<(u64, R)>,
}

/// The sending end of a connection. After any other call, the driver sends what [`Sender::poll_report`] gives.
pub struct Sender<'a, L: Lanes> {
    board: &'a Board,
    /// This host's NIC on each route, and its nominal rate.
    nics: Vec<(usize, f32)>,
    plan: Plan,
    /// From `plan.arrived` on.
    messages: VecDeque<Message<'a, L::Buffer>>,
    /// So many of the first messages are known to be on the lanes that the plan has for them.
    issued: usize,
    /// The messages whose end NCCL has yet to be told of, ascending.
    requests: VecDeque<u64>,
    lanes: Vec<Lane<L::Request>>,
    invited: LaneId,
    copies: Copies,
    attention: Attention,
    attended: Duration,
    version: u64,
    beat: u64,
    next_beat: Time,
    posted_at_beat: u64,
    /// At the last beat a lane was broken, or a message from before the one before had yet to be acknowledged.
    is_behind: bool,
    wants_acks: bool,
    owes_report: bool,
    /// NCCL has closed the connection, but copies may have yet to arrive.
    is_closed: bool,
    end: Option<Failure>,
}

impl<'a, L: Lanes> Sender<'a, L> {
    /// `nics` has this host's NIC on each route, by its place on the `board`, and the bytes a second that it claims.
    pub fn new(board: &'a Board, nics: Vec<(usize, f32)>) -> Self {
        Sender {
            board,
            nics,
            plan: Plan::default(),
            messages: VecDeque::new(),
            issued: 0,
            requests: VecDeque::new(),
            lanes: Vec::new(),
            invited: 0,
            copies: Copies::default(),
            attention: Attention::default(),
            attended: Duration::ZERO,
            version: 0,
            beat: 0,
            next_beat: Time::ZERO,
            posted_at_beat: 0,
            is_behind: false,
            wants_acks: false,
            owes_report: false,
            is_closed: false,
            end: None,
        }
    }

    /// NCCL's `isend`. Returns the message's number, or nothing if there is no room for it now.
    pub fn post(
        &mut self,
        now: Time,
        io: &mut L,
        buffer: L::Buffer,
        size: usize,
    ) -> Result<Option<u64>, Failure> {
        self.end.map_or(Ok(()), Err)?;
        let number = self.posted();
        let open = self.requests.front().map_or(0, |oldest| (number - oldest) as usize);
        let has_room = open < MOST_REQUESTS && self.messages.len() < WINDOW;
        if has_room {
            if self.messages.is_empty() && self.next_beat <= now {
                self.next_beat = now + QUIET_BEAT;
            }
            let copy = self.copies.add(size, |offset| io.copy(buffer, offset));
            if copy.is_none() {
                self.owes_report |= !std::mem::replace(&mut self.wants_acks, true);
                self.next_beat = self.next_beat.min(now + BEAT);
            }
            let copies_end = self.copies.end();
            let message = Message {
                buffer,
                size,
                copy,
                copies_end,
                issued: None,
                was_read: false,
                pass: Pass::default(),
            };
            self.messages.push_back(message);
            self.requests.push_back(number);
        }
        self.advance(now, io);
        Ok(has_room.then_some(number))
    }

    /// NCCL's `test`: whether it may have this message's buffer back. It is told so once.
    pub fn test(&mut self, now: Time, io: &mut L, number: u64) -> Result<bool, Failure> {
        if !self.is_done(number) {
            self.advance(now, io);
        }
        if !self.is_done(number) {
            return self.end.map_or(Ok(false), Err);
        }
        self.requests.retain(|&it| it != number);
        Ok(true)
    }

    fn is_done(&self, number: u64) -> bool {
        let Some(index) = number.checked_sub(self.plan.arrived) else { return true };
        let message = &self.messages[index as usize];
        message.was_read && message.copy.is_some()
    }

    /// Takes a note from the receiver. Returns whether it was news. It calls only `connect` and `close` on the lanes.
    pub fn handle_plan(&mut self, io: &mut L, plan: Plan) -> bool {
        let is_possible = (self.plan.arrived..=self.posted()).contains(&plan.arrived)
            && plan.beat <= self.beat
            && plan.lanes.len() <= self.nics.len()
            && plan.invitations.iter().all(|it| {
                it.route < self.nics.len()
                    && it.probe.is_none_or(|rate| (1e3..1e12).contains(&rate))
            });
        if plan.version <= self.plan.version || !is_possible {
            return false;
        }
        for message in self.messages.drain(..(plan.arrived - self.plan.arrived) as usize) {
            self.copies.free_up_to(message.copies_end);
            if let Some((_, route)) = message.issued {
                self.board.count_arrival(self.nics[route].0, Way::Out, message.size);
            }
        }
        // A message whose receive is late is not using its NIC.
        self.messages.iter_mut().skip(plan.grants.len()).for_each(|it| it.pass = Pass::default());
        self.close_lanes(io, |lane| !plan.lanes.contains(&lane.id));
        for invitation in &plan.invitations {
            if invitation.lane > self.invited && self.end.is_none() {
                self.invited = invitation.lane;
                io.connect(invitation);
                let (id, route, requests) = (invitation.lane, invitation.route, VecDeque::new());
                let lane =
                    Lane { id, route, is_open: false, is_full: false, waits_since: None, requests };
                self.lanes.extend(invitation.probe.is_none().then_some(lane));
            }
        }
        self.owes_report |= plan.wants_answer;
        (self.plan, self.issued) = (plan, 0);
        if self.plan.has_ended {
            self.finish(io, Failure::Closed);
        }
        true
    }

    /// Moves every message on. NCCL tests only its oldest request, and makes no call at all for a copy.
    pub fn advance(&mut self, now: Time, io: &mut L) {
        if self.end.is_some() {
            return;
        }
        self.attention.handle_poll(now);
        while let Err(lane) = self.issue(now, io).and_then(|()| self.reap(io)) {
            self.close_lanes(io, |it| it.id == lane);
            self.owes_report = true;
        }
        if self.is_closed && self.messages.is_empty() {
            self.finish(io, Failure::Closed);
        } else if now >= self.next_beat {
            self.beat(now, io);
        }
    }

    /// Gives messages to their lanes. Fails with a lane that has broken.
    fn issue(&mut self, now: Time, io: &mut L) -> Result<(), LaneId> {
        for lane in &mut self.lanes {
            lane.is_open =
                lane.is_open || io.opening(lane.id).map_err(|Broken| lane.id)? == Opening::Open;
            lane.is_full = !lane.is_open;
        }
        for index in self.issued..self.messages.len() {
            let (number, message) = (self.plan.arrived + index as u64, &mut self.messages[index]);
            let Some(id) = self.plan.lane_of(number) else { continue };
            if message.issued.is_none_or(|(lane, _)| lane != id) {
                let lane = self.lanes.iter_mut().find(|lane| lane.id == id && !lane.is_full);
                let Some(lane) = lane else { continue };
                let (nic, nominal_rate) = self.nics[lane.route];
                let time = Duration::from_secs_f32(message.size as f32 / nominal_rate);
                let since = *lane.waits_since.get_or_insert(now);
                let pass = self.board.turnstile(nic).enter(now, since, time, lane.route != HOME);
                // The first attempt reads NCCL's buffer, so the copies need no registration while all is well.
                let buffer =
                    message.copy.filter(|_| message.issued.is_some()).unwrap_or(message.buffer);
                let posted = if pass.is_some() { io.post(id, buffer) } else { Ok(None) };
                let Some((pass, request)) = pass.zip(posted.map_err(|Broken| id)?) else {
                    lane.is_full = true;
                    continue;
                };
                lane.requests.push_back((number, request));
                lane.waits_since = None;
                (message.issued, message.pass) = (Some((id, lane.route)), pass);
            }
            self.issued += usize::from(self.issued == index);
        }
        Ok(())
    }

    /// Collects the sends that lanes have finished. Fails with a lane that has broken.
    fn reap(&mut self, io: &mut L) -> Result<(), LaneId> {
        for lane in &mut self.lanes {
            while let Some(&(number, request)) = lane.requests.front()
                && io.test(request).map_err(|Broken| lane.id)?.is_some()
            {
                lane.requests.pop_front();
                if let Some(index) = number.checked_sub(self.plan.arrived) {
                    self.messages[index as usize].was_read = true;
                }
            }
        }
        Ok(())
    }

    fn beat(&mut self, now: Time, io: &mut L) {
        let has_broken = self.broken().next().is_some();
        if self.messages.is_empty() && !has_broken {
            return;
        }
        let most = if has_broken { MOST_UNANSWERED } else { MOST_UNANSWERED_WHEN_CLOSED };
        if self.unanswered() >= most && (has_broken || self.is_closed) {
            return self.finish(io, Failure::PeerGone);
        }
        (self.beat, self.owes_report) = (self.beat + 1, true);
        self.attended = self.attention.take();
        self.wants_acks = self.messages.iter().any(|message| message.copy.is_none());
        self.is_behind = self.plan.arrived < self.posted_at_beat || has_broken;
        self.posted_at_beat = self.posted();
        let is_quiet = !self.wants_acks && !self.is_behind;
        self.next_beat = now + if is_quiet { QUIET_BEAT } else { repeat_after(self.unanswered()) };
        for lane in &self.lanes {
            let is_on_lane = |it: &&Message<_>| it.issued == Some((lane.id, lane.route));
            if let Some(message) = self.messages.iter().find(is_on_lane) {
                self.board.count_waiting(self.nics[lane.route].0, Way::Out, message.size as u32);
            }
        }
        if self.plan.avoids_home {
            self.board.count_avoidance(self.nics[HOME].0);
        }
    }

    /// The note to send, if one is due.
    pub fn poll_report(&mut self) -> Option<Report> {
        if !std::mem::take(&mut self.owes_report) {
            return None;
        }
        self.version += 1;
        let meter = |route: usize| (route, self.board.meter(self.nics[route].0, Way::Out));
        let abandoned = self.requests.front().filter(|_| self.end.is_some());
        Some(Report {
            version: self.version,
            beat: self.beat,
            attended: self.attended,
            posted: abandoned.copied().unwrap_or(self.posted()),
            acknowledged: self.plan.arrived,
            largest: self.messages.iter().map(|it| it.size as u32).max().unwrap_or(0),
            meters: self.lanes.iter().map(|lane| meter(lane.route)).collect(),
            invited: self.invited,
            broken: self.broken().collect(),
            wants_acks: self.wants_acks,
            is_repeat: self.unanswered() % 4 == 3,
            has_ended: self.end.is_some(),
        })
    }

    /// NCCL is about to take these buffers away. If a message is still to be read from one, that is an abort, and so ends the
    /// connection. A lane may also hold a message which has arrived, if its NIC died before it learned of that, and is then closed.
    pub fn let_go_of_buffers(
        &mut self,
        now: Time,
        io: &mut L,
        is_meant: impl Fn(&L::Buffer) -> bool,
    ) {
        let mut messages = self.messages.iter().zip(self.plan.arrived..);
        if messages.any(|(it, number)| is_meant(&it.buffer) && !self.is_done(number)) {
            self.finish(io, Failure::Closed);
        }
        let arrived = self.plan.arrived;
        let holds_one = |lane: &Lane<_>| lane.requests.iter().any(|&(number, _)| number < arrived);
        if self.lanes.iter().any(holds_one) {
            self.advance(now, io);
            self.close_lanes(io, holds_one);
        }
    }

    /// NCCL's `closeSend`. The driver goes on until [`Sender::is_over`], since NCCL takes copied messages for sent.
    pub fn close(&mut self, now: Time, io: &mut L) {
        (self.is_closed, self.next_beat) = (true, now);
        if self.has_requests() {
            self.finish(io, Failure::Closed);
        }
        self.advance(now, io);
    }

    /// Whether NCCL has closed it, and nothing is left to do.
    pub fn is_over(&self) -> bool {
        self.is_closed && self.end.is_some()
    }

    /// Whether NCCL has a reason to poll. If not, the driver must call [`Sender::advance`] now and then.
    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Whether a message that NCCL takes for sent may have to be sent again.
    pub fn owes_messages(&self) -> bool {
        self.end.is_none() && self.plan.arrived < *self.requests.front().unwrap_or(&self.posted())
    }

    /// Whether the driver should advance it every [`BEAT`]. Otherwise every [`QUIET_BEAT`] will do.
    pub fn needs_haste(&self) -> bool {
        self.is_behind && !self.has_requests() && self.owes_messages()
    }

    /// Whether any lane takes messages.
    pub fn is_open(&self) -> bool {
        self.lanes.iter().any(|lane| lane.is_open)
    }

    fn posted(&self) -> u64 {
        self.plan.arrived + self.messages.len() as u64
    }

    fn unanswered(&self) -> u64 {
        self.beat - self.plan.beat
    }

    fn broken(&self) -> impl Iterator<Item = LaneId> {
        let is_lost = |&id: &LaneId| id <= self.invited && self.lanes.iter().all(|it| it.id != id);
        self.plan.lanes.iter().copied().filter(is_lost)
    }

    fn close_lanes(&mut self, io: &mut L, is_meant: impl Fn(&Lane<L::Request>) -> bool) {
        self.lanes.extract_if(.., |lane| is_meant(lane)).for_each(|lane| io.close(lane.id));
    }

    fn finish(&mut self, io: &mut L, reason: Failure) {
        self.close_lanes(io, |_| true);
        self.end.get_or_insert(reason);
        self.owes_report = true;
    }
}
