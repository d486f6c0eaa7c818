//! Shows the recorder what the other machines are doing.

use super::Node;
use crate::collective::Collectives;
use crate::iteration;
use crate::local::{Notice, Request};
use crate::ranks::LocalRanks;
use crate::record::{self, Event, HostRecord, Moved, Obstacle, Recorder, Usage};
use crate::transport::Transport;
use crate::{GroupId, Memory, Rank, Time};

struct Scene<'a, M: Memory> {
    collectives: &'a Collectives<M>,
    ranks: &'a LocalRanks<M>,
    transport: &'a Transport<M::Value>,
}

impl<M: Memory> record::Scene for Scene<'_, M> {
    fn moved(&self) -> impl Iterator<Item = Moved> {
        self.transport.nic_readings().map(|it| Moved { received: it.moved[0], sent: it.moved[1] })
    }

    fn obstacle(&self, is_moving: bool) -> Obstacle {
        let is_blocked = |rank| self.ranks.get(rank).is_some_and(|local| local.is_blocked());
        let dead = self.transport.dead_paths().map(|it| it.0);
        let silent = dead.filter(|&host| self.transport.troubles_most(host));
        self.collectives.obstacle(self.ranks, is_blocked, is_moving, silent)
    }

    fn name(&self, group: GroupId) -> String {
        let logs = self.collectives.logs();
        let log = logs.get(&group).or_else(|| logs.get(&group.provisional()));
        let (name, ranks) = log.map_or(("", &[][..]), |it| (&it.group.name, &it.group.ranks));
        crate::health::group_label(group, name, ranks)
    }
}

/// The record of where each training step's time went.
impl<M: Memory> Node<M> {
    /// Lets the record tell the agent's own work, and its waits for a processor, from its waits for others. `usage` gives
    /// those since it was last called, which is only now and then.
    ///
    /// Call it on waking, before any input. It is optional.
    pub fn measure_usage(&mut self, now: Time, usage: impl FnOnce() -> Usage) {
        let (recorder, scene) = self.recording();
        recorder.measure(now, &scene, usage);
    }

    /// This host's `last` so many training steps.
    pub fn record(&mut self, now: Time, last: usize) -> HostRecord {
        let (recorder, scene) = self.recording();
        HostRecord {
            steps: recorder.entries(now, &scene, last),
            host: self.collectives.host(),
            name: self.health.names.host.clone(),
            nics: self.health.names.nics.clone(),
            iterates: self.config.settings.replica_size.is_some(),
            now: now.as_secs_f64(),
        }
    }

    pub(super) fn record_time(&mut self, now: Time) {
        let (recorder, scene) = self.recording();
        recorder.advance(now, &scene);
    }

    pub(super) fn record_event(&mut self, now: Time, rank: Rank, event: Event) {
        let (recorder, scene) = self.recording();
        recorder.handle_event(now, &scene, rank, event);
    }

    pub(super) fn record_request(&mut self, now: Time, rank: Rank, request: &Request<M::Input>) {
        use iteration::Request::{Enter, Vote};
        let is_in_attempt = || self.ranks.get(rank).is_some_and(|it| it.gate.iteration().is_some());
        let event = match request {
            Request::Call { group, .. } => Event::Called(*group),
            Request::Iteration(Enter) => Event::Waits,
            // A vote for an attempt that has ended gets no answer.
            Request::Iteration(Vote) if is_in_attempt() => Event::Waits,
            Request::Rejoin { .. } | Request::Closing => Event::Gone,
            _ => return self.record_time(now),
        };
        self.record_event(now, rank, event);
    }

    pub(super) fn record_notice(&mut self, now: Time, rank: Rank, notice: &Notice<M::Buffer>) {
        use iteration::Notice::{Aborted, Committed, Denied, Entered};
        let gate = || self.ranks.get(rank).map(|local| &local.gate);
        let event = match notice {
            Notice::Ready { .. } | Notice::Rejoined { .. } => Event::Ready,
            Notice::Done { step, .. } => {
                Event::Answered(self.config.settings.replica_size.is_none().then_some(*step))
            }
            Notice::Iteration(Committed) => {
                Event::Released(gate().and_then(|it| it.holding().state?.count.checked_sub(1)))
            }
            Notice::Iteration(Entered(_) | Denied(_)) => Event::Released(None),
            // The rank may have left that attempt by itself, and be waiting for the next.
            Notice::Iteration(Aborted) if !gate().is_some_and(|it| it.is_waiting()) => {
                Event::Released(None)
            }
            _ => return,
        };
        self.record_event(now, rank, event);
    }

    fn recording(&mut self) -> (&mut Recorder, Scene<'_, M>) {
        let Node { recorder, collectives, ranks, transport, .. } = self;
        (recorder, Scene { collectives, ranks, transport })
    }
}
