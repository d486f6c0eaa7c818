//! The receiving end of a connection. It opens and closes the lanes and places each message, since only it can post a buffer.

use std::collections::VecDeque;
use std::time::Duration;

use crate::attention::Attention;
use crate::routes::{Choice, Routes};
use crate::sender::WINDOW;
use crate::watch::Activity;
use crate::{
    BEAT, Board, Broken, COPY_ROOM, Failure, HOME, HealthChange, Invitation, LaneId, Lanes,
    MOST_REQUESTS, MOST_UNANSWERED, Opening, Plan, Report, Route, Time, repeat_after,
};

/// With no more than these, a plan fits one packet.
const INVITATIONS_A_PLAN: usize = 6;
/// Fewer bytes than this may be under way at every beat only because of latency.
const BULK: u64 = 128 << 10;
/// The connection fails once so many open lanes have broken, over so long, with no arrival. An error that every lane has, such
/// as a message that is too large for its buffer, must reach NCCL in the end.
const HOPELESS: (u32, Duration) = (32, Duration::from_secs(10));
/// It also fails if its lanes have failed to open for so long, and none ever has. The wrapped plugin may be unable to open any.
const NEVER_OPENS: Duration = Duration::from_secs(120);
/// How often the last plan is sent to a sender that doesn't answer. It may be waiting for the acknowledgements in it.
const LAST_PLANS: u64 = 30;

struct Message<B> {
    buffer: B,
    lane: Option<LaneId>,
    /// Its size, once it has arrived.
    size: Option<usize>,
    is_reported: bool,
}

struct Lane<R> {
    id: LaneId,
    is_open: bool,
    /// It was given its latest message in the belief that it is well.
    is_trusted: bool,
    /// Its messages that have yet to arrive, ascending.
    queue: VecDeque<u64>,
    /// The requests of the first of those.
    requests: VecDeque<R>,
    /// The first message's size, if its request is by now a flush.
    flushing: Option<usize>,
    /// The message that both ends were waiting for at the last beat.
    awaited: Option<u64>,
}

impl<R> Lane<R> {
    fn activity(&mut self, report: &Report) -> Activity {
        let due = self.queue.iter().take_while(|&&number| number < report.posted).count();
        let first = self.queue.front().copied().filter(|_| due > 0 && !self.requests.is_empty());
        let is_stuck = std::mem::replace(&mut self.awaited, first) == first;
        match first {
            Some(_) if due as u64 * u64::from(report.largest) >= BULK => Activity::Moving,
            Some(_) if is_stuck => Activity::Stuck,
            None if due > 0 || !self.is_open => Activity::Preparing,
            _ => Activity::Idle,
        }
    }
}

/// The receiving end of a connection. After any other call, the driver sends what [`Receiver::poll_plan`] gives.
pub struct Receiver<'a, L: Lanes> {
    routes: Routes<'a>,
    /// By route.
    lanes: Vec<Option<Lane<L::Request>>>,
    /// Each with its route.
    probes: Vec<(LaneId, usize)>,
    last_lane: LaneId,
    /// Those that the sender has yet to confirm.
    invitations: Vec<Invitation>,
    /// From `oldest` on, which is the first that NCCL has not been told of.
    messages: VecDeque<Message<L::Buffer>>,
    oldest: u64,
    /// Home's lane has been promised all messages that have yet to be posted, and the sender may have sent any of them.
    is_home_promised: bool,
    needs_placing: bool,
    report: Report,
    /// The last beat that was sampled.
    sampled: u64,
    attention: Attention,
    /// If any lane has broken since the last arrival: how many open ones have, and when the first did.
    breaks: Option<(u32, Time)>,
    has_opened: bool,
    first_break: Option<Time>,
    version: u64,
    owes_plan: bool,
    /// The messages and bytes that have arrived since the last plan.
    unacknowledged: (usize, usize),
    /// How many plans in a row have needed an answer and had none, and when the next is due.
    unanswered: u64,
    next_repeat: Time,
    is_closed: bool,
    is_exiting: bool,
    end: Option<Failure>,
}

impl<'a, L: Lanes> Receiver<'a, L> {
    /// `peer_host` is [`Board::host`] of the sender's host, and `routes` begins with home.
    pub fn new(board: &'a Board, peer_host: u64, routes: &[Route]) -> Self {
        Receiver {
            routes: Routes::new(board, peer_host, routes),
            lanes: routes.iter().map(|_| None).collect(),
            probes: Vec::new(),
            last_lane: 0,
            invitations: Vec::new(),
            messages: VecDeque::new(),
            oldest: 0,
            is_home_promised: false,
            needs_placing: true,
            report: Report::default(),
            sampled: 0,
            attention: Attention::default(),
            breaks: None,
            has_opened: false,
            first_break: None,
            version: 0,
            owes_plan: true,
            unacknowledged: (0, 0),
            unanswered: 0,
            next_repeat: Time::ZERO,
            is_closed: false,
            is_exiting: false,
            end: None,
        }
    }

    /// NCCL's `irecv`. Returns the message's number, or nothing if there is no room for it now.
    pub fn post(
        &mut self,
        now: Time,
        io: &mut L,
        buffer: L::Buffer,
    ) -> Result<Option<u64>, Failure> {
        self.end.map_or(Ok(()), Err)?;
        if self.messages.len() == MOST_REQUESTS {
            return Ok(None);
        }
        let number = self.oldest + self.messages.len() as u64;
        self.messages.push_back(Message { buffer, lane: None, size: None, is_reported: false });
        match self.is_home_promised {
            true => self.assign(number, HOME, true),
            false => self.needs_placing = true,
        }
        self.place(now, io);
        self.drive(now, io, Self::issue);
        Ok(Some(number))
    }

    /// NCCL's `test`: this message's size, once it has arrived. It is told so once.
    pub fn test(&mut self, now: Time, io: &mut L, number: u64) -> Result<Option<usize>, Failure> {
        let index = (number - self.oldest) as usize;
        if self.messages[index].size.is_none() {
            self.advance(now, io);
        }
        let Some(size) = self.messages[index].size else { return self.end.map_or(Ok(None), Err) };
        self.messages[index].is_reported = true;
        while self.messages.pop_front_if(|message| message.is_reported).is_some() {
            self.oldest += 1;
        }
        Ok(Some(size))
    }

    /// Takes a note from the sender. Returns whether it was news.
    pub fn handle_report(&mut self, report: Report) -> bool {
        if report.version <= self.report.version {
            return false;
        }
        let held_some_back = self.invitations.len() > INVITATIONS_A_PLAN;
        self.invitations.retain(|it| it.lane > report.invited);
        self.owes_plan |= report.beat > self.report.beat
            || report.wants_acks && self.unacknowledged.0 > 0
            || held_some_back && report.invited > self.report.invited;
        (self.report, self.unanswered) = (report, 0);
        true
    }

    /// Moves every message on, and judges the lanes if a beat has come.
    pub fn advance(&mut self, now: Time, io: &mut L) {
        if self.end.is_some() {
            return;
        }
        self.attention.handle_poll(now);
        self.drive(now, io, |this, io, route| {
            this.issue(io, route)?;
            this.reap(io, route)
        });
        if self.sampled < self.report.beat {
            self.sample(now, io);
        }
        self.reap_probes(now, io);
        if let Some(failure) = self.failure(now) {
            return self.finish(io, failure);
        }
        self.place(now, io);
    }

    /// Does some work on each lane, and closes those that break.
    fn drive(
        &mut self,
        now: Time,
        io: &mut L,
        work: impl Fn(&mut Self, &mut L, usize) -> Result<(), Broken>,
    ) {
        for route in 0..self.lanes.len() {
            if self.lanes[route].is_some() && work(self, io, route).is_err() {
                let was_open = self.lanes[route].as_ref().is_some_and(|lane| lane.is_open);
                self.close_lane(io, route);
                self.count_break(now, route, was_open);
            }
        }
    }

    /// Posts a lane's receives.
    fn issue(&mut self, io: &mut L, route: usize) -> Result<(), Broken> {
        let lane = self.lanes[route].as_mut().expect("only lanes are driven");
        if !lane.is_open && io.opening(lane.id)? == Opening::Open {
            (lane.is_open, self.has_opened) = (true, true);
        }
        while let Some(&number) = lane.queue.get(lane.requests.len())
            && lane.is_open
            && !io.is_closing()
            && let buffer = self.messages[(number - self.oldest) as usize].buffer
            && let Some(request) = io.post(lane.id, buffer)?
        {
            lane.requests.push_back(request);
        }
        Ok(())
    }

    /// Collects what has arrived on a lane.
    fn reap(&mut self, io: &mut L, route: usize) -> Result<(), Broken> {
        let lane = self.lanes[route].as_mut().expect("only lanes are driven");
        while let Some(request) = lane.requests.front_mut()
            && let Some(size) = io.test(*request)?
        {
            let message = &mut self.messages[(lane.queue[0] - self.oldest) as usize];
            if lane.flushing.is_none()
                && let Some(flush) = io.flush(lane.id, message.buffer, size)?
            {
                (*request, lane.flushing) = (flush, Some(size));
                continue;
            }
            let size = lane.flushing.take().unwrap_or(size);
            message.size = Some(size);
            lane.queue.pop_front();
            lane.requests.pop_front();
            self.routes.handle_arrival(route, size);
            self.breaks = None;
            let (count, bytes) = (self.unacknowledged.0 + 1, self.unacknowledged.1 + size);
            self.unacknowledged = (count, bytes);
            self.owes_plan |=
                self.report.wants_acks || count >= WINDOW / 2 || bytes >= COPY_ROOM / 2;
        }
        if self.report.broken.contains(&lane.id) && !self.report.has_ended {
            Err(Broken)
        } else {
            Ok(())
        }
    }

    /// A beat has come: the sender polled its lanes, and since then so have we. However long either end was paused, that
    /// is one sample.
    fn sample(&mut self, now: Time, io: &mut L) {
        self.sampled = self.report.beat;
        let attended = self.attention.take().min(self.report.attended).min(BEAT * 5 / 4);
        self.routes.handle_beat(now);
        // Lanes may be waiting for the one that is closing, which is not their fault.
        let attended = if io.is_closing() { Duration::ZERO } else { attended };
        for route in 0..self.lanes.len() {
            let Some(lane) = &mut self.lanes[route] else { continue };
            let state = (lane.activity(&self.report), lane.is_trusted);
            if self.routes.judge(now, route, state, attended, &self.report) {
                self.close_lane(io, route);
            }
        }
        if let Some((route, nominal_rate)) = self.routes.claim_probe(now) {
            match self.invite(io, route, Some(nominal_rate)) {
                Ok(id) => self.probes.push((id, route)),
                Err(Broken) => self.routes.handle_probe(now, route, 0.0),
            }
        }
    }

    fn reap_probes(&mut self, now: Time, io: &mut L) {
        self.probes.retain(|&(id, route)| {
            let rate = match io.opening(id) {
                Ok(Opening::UnderWay) => return true,
                Ok(Opening::Probed(rate)) => rate,
                Ok(Opening::Open) | Err(Broken) => 0.0,
            };
            io.close(id);
            self.invitations.retain(|it| it.lane != id);
            self.routes.handle_probe(now, route, rate);
            false
        });
    }

    /// Gives a lane to each message that has none, in order, and opens the lanes that are wanted.
    fn place(&mut self, now: Time, io: &mut L) {
        if !self.needs_placing || self.report.has_ended {
            return;
        }
        let choice =
            self.routes.choice(now, |it| self.lanes[it].as_ref().is_some_and(|it| it.is_open));
        let (wanted, is_trusted) = match &choice {
            Choice::Home => (&[HOME][..], true),
            Choice::Detours(routes) => (&routes[..], true),
            Choice::LastResort(routes) => (&routes[..], false),
        };
        let is_home = matches!(choice, Choice::Home);
        wanted.iter().for_each(|&route| self.open_lane(now, io, route));
        while let Some(index) = self.messages.iter().position(|message| message.lane.is_none()) {
            let number = self.oldest + index as u64;
            let lane = |route: usize| self.lanes[route].as_ref();
            // A detour that has yet to open may be dead, and another will be open in a moment.
            let is_ready = |&route: &usize| lane(route).is_some_and(|it| it.is_open || is_home);
            let keeps_order = |&route: &usize| {
                let has_later = lane(route).is_some_and(|it| it.queue.back() > Some(&number));
                !(has_later || route == HOME && self.is_home_promised)
            };
            let ready = wanted.iter().copied().filter(is_ready);
            let Some(route) = self.routes.pick(&choice, ready.clone().filter(keeps_order)) else {
                // To wait for the later messages could deadlock: NCCL may not send them until this one has arrived.
                if let Some(route) = self.routes.pick(&choice, ready) {
                    self.close_lane(io, route);
                }
                return;
            };
            self.assign(number, route, is_trusted);
            self.owes_plan = true;
        }
        if is_home {
            let Some(home) = &mut self.lanes[HOME] else { return };
            (home.is_trusted, self.is_home_promised, self.owes_plan) = (true, true, true);
        }
        self.needs_placing = false;
    }

    fn assign(&mut self, number: u64, route: usize, is_trusted: bool) {
        let lane = self.lanes[route].as_mut().expect("only a lane is chosen or promised");
        lane.queue.push_back(number);
        lane.is_trusted = is_trusted;
        self.messages[(number - self.oldest) as usize].lane = Some(lane.id);
    }

    fn open_lane(&mut self, now: Time, io: &mut L, route: usize) {
        if self.lanes[route].is_some() {
            return;
        }
        let Ok(id) = self.invite(io, route, None) else {
            return self.count_break(now, route, false);
        };
        self.routes.handle_new_lane(route);
        self.lanes[route] = Some(Lane {
            id,
            is_open: false,
            is_trusted: false,
            queue: VecDeque::new(),
            requests: VecDeque::new(),
            flushing: None,
            awaited: None,
        });
    }

    fn invite(&mut self, io: &mut L, route: usize, probe: Option<f32>) -> Result<LaneId, Broken> {
        self.last_lane += 1;
        let handle = io.listen(self.last_lane, route, probe)?;
        self.invitations.push(Invitation { lane: self.last_lane, route, probe, handle });
        self.owes_plan = true;
        Ok(self.last_lane)
    }

    fn close_lane(&mut self, io: &mut L, route: usize) {
        let Some(lane) = self.lanes[route].take() else { return };
        io.close(lane.id);
        for number in lane.queue {
            self.messages[(number - self.oldest) as usize].lane = None;
        }
        self.invitations.retain(|it| it.lane != lane.id);
        self.is_home_promised &= route != HOME;
        (self.needs_placing, self.owes_plan) = (true, true);
    }

    /// A lane that fails to open shows an outage, which may end, and so doesn't count towards [`HOPELESS`].
    fn count_break(&mut self, now: Time, route: usize, was_open: bool) {
        self.routes.handle_break(now, route);
        self.first_break.get_or_insert(now);
        let (count, since) = self.breaks.filter(|it| it.0 > 0).unwrap_or((0, now));
        self.breaks = Some((count + u32::from(was_open), since));
    }

    fn failure(&self, now: Time) -> Option<Failure> {
        if self.report.has_ended {
            // What the sender had sent may still be buffered in a lane.
            let next = self.messages.iter().zip(self.oldest..).find(|it| it.0.size.is_none());
            let is_lost = next.is_some_and(|(it, n)| it.lane.is_none() || n >= self.report.posted);
            return is_lost.then_some(Failure::Closed);
        }
        let (breaks, since) = self.breaks?;
        if self.unanswered >= MOST_UNANSWERED {
            return Some(Failure::PeerGone);
        }
        if !self.has_opened && self.first_break.is_some_and(|it| now >= it + NEVER_OPENS) {
            return Some(Failure::NoLaneWorks);
        }
        let is_hopeless = breaks >= HOPELESS.0 && now >= since + HOPELESS.1;
        (is_hopeless && self.arrived() < self.report.posted).then_some(Failure::NoLaneWorks)
    }

    fn finish(&mut self, io: &mut L, reason: Failure) {
        (0..self.lanes.len()).for_each(|route| self.close_lane(io, route));
        self.probes.drain(..).for_each(|(id, _)| io.close(id));
        self.invitations.clear();
        if self.end.is_none() {
            (self.end, self.owes_plan, self.unanswered) = (Some(reason), true, 0);
        }
    }

    fn arrived(&self) -> u64 {
        self.oldest + self.messages.iter().take_while(|it| it.size.is_some()).count() as u64
    }

    /// A sender that lacks anything else asks for it with its next beat.
    fn needs_answer(&self) -> bool {
        let is_leaving = self.end.is_some() || self.is_exiting && self.is_unconfirmed();
        let is_leaving = is_leaving && self.unanswered < LAST_PLANS;
        (is_leaving || !self.invitations.is_empty()) && !self.report.has_ended
    }

    /// The note to send, if one is due.
    pub fn poll_plan(&mut self, now: Time) -> Option<Plan> {
        let is_due = self.needs_answer() && (self.unanswered == 0 || now >= self.next_repeat);
        if !std::mem::take(&mut self.owes_plan) && !is_due {
            return None;
        }
        if is_due {
            self.next_repeat = now + repeat_after(self.unanswered);
            self.unanswered += 1;
        }
        (self.version, self.unacknowledged) = (self.version + 1, (0, 0));
        let pending = self.messages.iter().skip_while(|message| message.size.is_some());
        Some(Plan {
            version: self.version,
            beat: self.report.beat,
            arrived: self.arrived(),
            grants: pending.map(|message| message.lane).collect(),
            onward: self.lanes[HOME].as_ref().filter(|_| self.is_home_promised).map(|it| it.id),
            lanes: self.lanes.iter().flatten().map(|lane| lane.id).collect(),
            invitations: self.invitations.iter().take(INVITATIONS_A_PLAN).cloned().collect(),
            wants_answer: self.needs_answer(),
            avoids_home: !self.is_home_promised && self.routes.is_unwell(HOME),
            is_repeat: is_due && self.unanswered % 4 == 3,
            has_ended: self.end.is_some(),
        })
    }

    /// Returns whether the sender may lack an acknowledgement, and from now on repeats each until it is confirmed. A
    /// process that is about to exit won't be there when the sender asks.
    pub fn seek_confirmation(&mut self) -> bool {
        self.is_exiting = true;
        self.is_unconfirmed() && self.needs_answer()
    }

    fn is_unconfirmed(&self) -> bool {
        self.report.acknowledged < self.arrived()
    }

    /// Closes all lanes, and from now on uses only this route, whatever its health. That is for trying hardware out.
    pub fn pin(&mut self, io: &mut L, route: Option<usize>) {
        (0..self.lanes.len()).for_each(|route| self.close_lane(io, route));
        self.routes.pinned = route;
    }

    /// A verdict that this connection was the first on its host to reach.
    pub fn poll_change(&mut self) -> Option<HealthChange> {
        self.routes.poll_change()
    }

    /// NCCL is about to take these buffers away. If a message has yet to arrive in one, that is an abort, and so ends the connection.
    pub fn let_go_of_buffers(&mut self, io: &mut L, is_meant: impl Fn(&L::Buffer) -> bool) {
        if self.messages.iter().any(|it| it.size.is_none() && is_meant(&it.buffer)) {
            self.finish(io, Failure::Closed);
        }
    }

    /// NCCL's `closeRecv`. The driver goes on until [`Receiver::is_over`].
    pub fn close(&mut self, io: &mut L) {
        self.is_closed = true;
        self.finish(io, Failure::Closed);
    }

    /// Whether NCCL has closed it, and nothing is left to do.
    pub fn is_over(&self) -> bool {
        self.is_closed && !self.needs_answer()
    }

    /// Whether NCCL has a reason to poll. If not, the driver must call [`Receiver::advance`] now and then.
    pub fn has_requests(&self) -> bool {
        !self.messages.is_empty()
    }

    /// Whether any lane takes messages.
    pub fn is_open(&self) -> bool {
        self.lanes.iter().flatten().any(|lane| lane.is_open)
    }
}
