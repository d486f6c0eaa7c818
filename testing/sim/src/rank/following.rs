//! The hooks with which a program records its iterations for other replicas, and replays theirs.
//!
//! A record holds only the difference between two states. So it gives a wrong state if it is applied to another than its own,
//! twice, or out of order, and the oracle sees that.

use driftsum_protocol::{Collective, DataType, Item, Signature, StateName, Time};

use super::{Activity, Milestone, Process};
use crate::memory::{Call, Simulated, State, StepName, digest};
use crate::program::Program;
use crate::trace::mark;

impl<M: Simulated> Process<M> {
    /// Its agent has sent it something that leads to this state. Like an `update`, that is due from now on.
    pub fn expect_replay(&mut self, to: StateName) {
        self.due =
            Some(to).filter(|_| matches!(self.activity, Activity::Entering | Activity::Copying(_)));
    }

    /// The state that it will have once it has replayed what it was sent.
    pub fn due(&self) -> Option<StateName> {
        self.due
    }

    /// The client makes a barrier by itself, which can hold a step up like any call.
    pub(super) fn come_to_barrier(&mut self) {
        let attempt = self.attempt.expect("a barrier is made in an attempt");
        self.reach(Milestone::AtBarrier(attempt, self.barriers.end));
        self.barriers.end += 1;
    }

    pub(super) fn pass_barrier(&mut self) {
        if let Some((attempt, index)) = self.attempt.zip(self.barriers.next()) {
            self.reach(Milestone::PastBarrier(attempt, index));
        }
    }

    /// Makes a record of the last `update`, or a snapshot.
    pub(super) fn make(&mut self, item: Item, to: StateName, program: &Program) {
        let training = program.training.as_ref().expect("it trains");
        let hooks = training.hooks.expect("only a program with hooks is asked");
        let (state, bytes) = match item {
            Item::RecordAfter(_) => (self.state.xor(self.recorded_from), hooks.record_bytes),
            Item::Snapshot => (self.state, training.state.iter().sum()),
        };
        if digest((self.rank, item, to)) % 100 < hooks.failures {
            mark("a rank can't make a record or a snapshot".into());
            return self.client.handle_made(item, to, None);
        }
        let Process { rank, incarnation, round, .. } = *self;
        let step = StepName { run: to.run, iteration: to.count, epoch: None, group: 0, index: 0 };
        let signature = Signature::new(Collective::Broadcast { root: 0 }, DataType::U8, bytes);
        let input = M::input(Call { rank, incarnation, step, signature, round, state }, bytes);
        M::set_valid(&input, bytes);
        self.client.handle_made(item, to, Some((input, 0)));
    }

    pub(super) fn begin_replay(&mut self, now: Time, program: &Program) {
        let training = program.training.as_ref().expect("it trains");
        let (label, bytes) = self.client.begin_replay();
        let time = if label.item == Item::Snapshot { training.load } else { training.update };
        self.replay = Some((label, M::state_in_item(&bytes)));
        self.busy_until(Activity::Replaying, now + time);
    }

    pub(super) fn end_replay(&mut self, now: Time, program: &Program) {
        let (label, content) = self.replay.take().expect("a replay has begun");
        self.state = match label.item {
            _ if content == State::DAMAGED => content,
            Item::RecordAfter(_) => self.state.xor(content),
            Item::Snapshot => content,
        };
        self.due = None;
        if self.callback_raises(now, program) {
            return mark("a replay raises".into());
        }
        (self.name, self.activity) = (Some(label.to), Activity::Entering);
        self.reach(Milestone::Replayed(label.to, self.state));
        self.client.handle_replayed(label.to);
    }
}
