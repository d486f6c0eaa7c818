//! Wires up a host's way out of its job: [`Farewell`](crate::ranks::Farewell) says when, and this finds the ranks that
//! have to save first.

mod mates;

use std::collections::BTreeMap;
use std::time::Duration;

use self::mates::Parting;
use super::Node;
use crate::local::Notice;
use crate::membership::Stance;
use crate::ranks::{LocalRank, RankState, Safety, Situation, WAITING_LEASE};
use crate::transport::QueuedMessage;
use crate::view::{Replicas, View};
use crate::wire::{Message, Word};
use crate::{Fault, Holding, Leave, Memory, Rank, StateName, Time};

/// How often a host that leaves asks the next rank that might keep a shard.
const ASK_EVERY: Duration = Duration::from_millis(50);

/// How long it asks, before its own rank saves instead.
const HEIR_WITHIN: Duration = Duration::from_secs(2);

/// How often a host that has to leave tries a save again.
const SAVE_EVERY: Duration = Duration::from_secs(5);

/// How often it tells a rank to give up that still waits in a call between iterations.
const HURRY_EVERY: Duration = Duration::from_secs(1);

/// What has been done about one rank's copy of one state.
#[derive(Default)]
pub(super) struct Rescue {
    state: StateName,
    /// The rank that has given its word, and the state that it has.
    heir: Option<(Rank, StateName)>,
    /// The same, for a rank that could not save that state if its own host had to leave next.
    keeper: Option<(Rank, StateName)>,
    asks_since: Option<Time>,
    ask_at: Time,
    questions: usize,
    hurried_at: Option<Time>,
    has_told_heirs: bool,
    asked_to_save_at: Option<Time>,
    saved_at: Option<Time>,
    /// The rank is local, and will end with another host of its replica.
    parting: Option<Parting>,
    /// The rank is on such another host, which has last said this.
    answer: Option<Safety>,
}

pub(super) type Rescues = BTreeMap<Rank, Rescue>;

impl<M: Memory> Node<M> {
    /// The launcher has been told to end its ranks, and waits for [`Leave::Granted`] in its orders.
    pub fn handle_notice(&mut self, now: Time) {
        self.farewell.begin(now, true);
        if self.has_nothing_to_finish() {
            self.farewell.answer(Leave::Granted);
        }
        for rank in Vec::from_iter(self.ranks.numbered().map(|it| it.0)) {
            self.ranks.notify(rank, Notice::HostLeaves);
        }
        self.run_farewell(now);
    }

    /// The launcher has passed that signal on to its ranks.
    pub fn handle_ranks_signalled(&mut self, now: Time) {
        self.farewell.handle_signalled(now);
    }

    /// The operator asks this host to leave, if that costs the job nothing. Unless this fails,
    /// [`Node::leave_status`] will have the answer.
    pub fn drain(&mut self, now: Time) -> Result<(), String> {
        let is_spare = self.membership.orders().assignment.is_some_and(|it| it.place.is_none());
        if self.config.launch.is_none() {
            return Err(
                "only a host under `driftsum run --restart` or `--restart-job` can be drained"
                    .into(),
            );
        } else if is_spare {
            self.farewell.answer(Leave::Granted);
        } else if !self.membership.may_have_state() {
            return Err("the job is plain, so nothing would take its ranks' state over. Set \
                        DRIFTSUM_REPLICA_SIZE, or send the launcher SIGTERM to end them even so"
                .into());
        }
        self.farewell.begin(now, false);
        self.run_farewell(now);
        Ok(())
    }

    /// Like [`Node::drain`], for a host whose launcher has given a rank up. The others may wait for that one for ever, so they
    /// need not come to rest.
    pub fn handle_unfit(&mut self, now: Time) {
        self.farewell.is_unfit = true;
        self.farewell.is_unfit &= self.drain(now).is_ok();
    }

    /// Whether this host may end its ranks.
    pub fn leave_status(&self) -> &Leave {
        self.farewell.leave()
    }

    pub(super) fn run_farewell(&mut self, now: Time) {
        if !self.farewell.is_under_way() {
            return;
        }
        self.settle_votes_by_files();
        let (job, patience) = (self.situation(now), self.config.settings.patience);
        if self.farewell.review(now, job, patience) {
            let objection =
                (!self.farewell.is_forced()).then(|| self.objection(now, job)).flatten();
            let safety = objection.map_or_else(|| self.rescue_state(now), Safety::Unsafe);
            self.farewell.conclude(now, job, safety, (patience, self.config.timeout));
        } else {
            self.forget_rescues(now);
        }
        let waiting = self.ranks.numbered().filter(|(_, it)| it.is_open() && it.gate.is_waiting());
        let dismissed = waiting.filter(|(_, it)| self.farewell.must_dismiss(it.heard));
        for rank in Vec::from_iter(dismissed.map(|it| it.0)) {
            let text = "this host has been drained, so its ranks train no more. The job goes on without them";
            self.refuse(now, rank, Fault::Config(text.into()));
        }
        let stance = self.farewell.stance();
        self.ranks.set_barred(stance == Stance::Hurrying || self.farewell.is_drained());
        self.membership.set_stance(stance);
    }

    /// The hosts that have heard of a commit may have saved it and left. Only a state that has committed has files, so the
    /// voters here follow them, unless some other shard has been saved only as it was before.
    fn settle_votes_by_files(&mut self) {
        let Some(files) = self.membership.files().filter(|_| self.farewell.is_held()) else {
            return;
        };
        let shards = self.config.settings.replica_size.unwrap_or(1);
        let is_proven = |Holding { state, vote, .. }| {
            state.zip(vote).is_some_and(|(from, to)| {
                let (saved, here) = (files.shards_of(to), self.holders());
                let here = here.iter().map(|it| it.0 % shards).collect();
                !saved.is_empty() && files.shards_of(from).minus(&saved).minus(&here).is_empty()
            })
        };
        let proven = self.ranks.numbered().filter(|it| is_proven(it.1.gate.holding()));
        for rank in Vec::from_iter(proven.map(|it| it.0)) {
            tracing::debug!(rank, "a file shows that a vote has committed");
            self.ranks.handle_proof(rank);
        }
    }

    /// Whether no rank here can have taken part in an iteration.
    fn has_nothing_to_finish(&self) -> bool {
        let has_worked = |it: &LocalRank<_>| {
            it.gate.is_in_attempt() || it.gate.holding().known.state.is_some_and(|it| it.count > 0)
        };
        let has_survivors = self.membership.unconnected_survivors().next().is_some();
        !self.membership.may_have_state() || !has_survivors && !self.ranks.all().any(has_worked)
    }

    /// Whether a rank waits in its vote, or in a call between iterations, beside a host that may never answer.
    fn is_stuck(&self, now: Time, local: &LocalRank<M::Input>) -> bool {
        let waits = local.is_blocked() && now < local.heard + WAITING_LEASE;
        let is_outside_body = local.is_busy() || local.gate.holding().vote.is_some();
        is_outside_body && waits && !self.membership.silent(now).0.is_empty()
            || local.has_stray_vote()
    }

    fn situation(&self, now: Time) -> Situation {
        let is_busy = |it: &LocalRank<_>| {
            it.is_busy()
                && (it.is_member || it.is_closing)
                && !self.is_stuck(now, it)
                && !it.waits_elsewhere(now)
        };
        // The job has trained on without such a rank, which may hang for ever.
        let is_left_behind =
            |rank, it: &LocalRank<_>| !it.is_member && self.membership.has_passed(rank);
        let rests = |(rank, it): (Rank, &LocalRank<_>)| {
            it.waits_for_view() && !it.has_stray_vote()
                || it.waits_elsewhere(now)
                || is_left_behind(rank, it) && it.writing_since.is_none()
        };
        let open = || self.ranks.all().filter(|it| it.is_open());
        let me = self.collectives.host();
        let pausing = self.view_of_leave().map(|(_, it)| &it.farewells().pausing);
        Situation {
            is_paused: pausing.zip(me).is_some_and(|(pausing, me)| pausing.contains(me)),
            awaits_commit: self.membership.awaits_commit() && !self.collectives.is_wedged(),
            is_at_rest: self.ranks.numbered().filter(|it| it.1.is_open()).all(rests)
                && self.membership.unconnected_survivors().next().is_none(),
            is_in_attempt: open().any(|it| it.gate.is_in_attempt()),
            busy: self.ranks.numbered().find(|it| is_busy(it.1)).map(|it| it.0),
            heard: open().map(|it| it.heard).max().unwrap_or_default(),
        }
    }

    /// The installed view, if it says that this host leaves. All other hosts then know not to count on this one.
    fn view_of_leave(&self) -> Option<(&View, &Replicas)> {
        let (view, me) = self.view().zip(self.collectives.host())?;
        let replicas = view.replicas.as_ref().filter(|it| it.farewells().leaving.contains(me))?;
        Some((view, replicas))
    }

    /// Whether no rank here is at work after a commit. In a pause, any attempt is lost already.
    fn has_no_work_to_lose(&self) -> bool {
        self.ranks.all().all(|it| !it.is_busy())
            && self.membership.unconnected_survivors().next().is_none()
    }

    /// Why the job would not go on without this host, whatever becomes of the state.
    fn objection(&self, now: Time, job: Situation) -> Option<String> {
        if self.ranks.all().any(|it| !it.is_open()) {
            return Some("its ranks are finishing, and it leaves once they have".into());
        }
        let is_ready = job.is_paused
            && (job.is_at_rest || self.farewell.is_unfit && self.has_no_work_to_lose());
        let Some((view, replicas)) = self.view_of_leave().filter(|_| is_ready) else {
            return Some("the job has not come to a commit. See `driftsum status`".into());
        };
        let leaving = &replicas.farewells().leaving;
        let ranks = leaving.iter().flat_map(|host| &view.layout.hosts()[host as usize]);
        // A spare may be about to take the place of a host that has left already.
        let unheard = self.membership.silent(now).0;
        let is_vacant = |&host: &_| {
            leaving.contains(host) || view.agent(host).is_none() || unheard.contains(&host)
        };
        let vacancies = (0..view.agents.len() as u32).filter(is_vacant).count();
        let goes_on = replicas.can_spare(&ranks.copied().collect(), false)
            || self.membership.count_successors() >= vacancies;
        (!goes_on).then(|| {
            "the job would stall: no spare is free, and `max_missing` doesn't cover its ranks. To \
             take it out even so, send its launcher SIGTERM"
                .into()
        })
    }

    /// Has each rank save that would end with this host, and may hold the last copy of its shard.
    fn rescue_state(&mut self, now: Time) -> Safety {
        let mates = self.ask_mates(now);
        let each = self.holders().into_iter().map(|(rank, state)| self.rescue(now, rank, state));
        each.fold(mates, Safety::max)
    }

    fn holders(&self) -> Vec<(Rank, StateName)> {
        let open = self.ranks.numbered().filter(|(_, it)| it.is_open());
        open.filter_map(|(rank, it)| Some((rank, it.gate.holding().state?))).collect()
    }

    fn rescue_of(&mut self, rank: Rank, state: StateName) -> &mut Rescue {
        self.rescues.retain(|&of, it| of != rank || it.state == state);
        self.rescues.entry(rank).or_insert(Rescue { state, ..Rescue::default() })
    }

    fn rescue(&mut self, now: Time, rank: Rank, state: StateName) -> Safety {
        self.rescue_of(rank, state);
        if self.membership.has_passed(rank) {
            return Safety::Safe;
        } else if let Some(safety) = self.find_heir(now, rank) {
            return safety;
        } else if self.config.settings.checkpoints.is_none() {
            return Safety::Unsafe(format!(
                "rank {rank} may have the last copy of its shard, and nowhere to save it. Launch \
                 the job with DRIFTSUM_CHECKPOINTS"
            ));
        }
        // All holders that leave are asked. They take turns in the folder, where a writer's progress shows.
        let local = self.ranks.get(rank).expect("it holds a state");
        let is_stuck = self.is_stuck(now, local);
        let rescue = self.rescues.get_mut(&rank).expect("it has just been made");
        // The disk may be back before the scheduler kills. But a rank never saves a state that it has only loaded.
        let tries_again = (self.farewell.is_held() || rescue.parting.is_some_and(|it| it.is_held))
            && local.saving.has_made(state);
        let must_give_up = local.gate.is_in_attempt() || is_stuck;
        // A rank forgets a word that comes with its vote's outcome, since that is progress. Its next call may wait again.
        let may_have_forgotten = is_stuck && local.gate.holding().vote.is_none();
        if must_give_up
            && (local.state == RankState::Running || local.has_stray_vote())
            && rescue.hurried_at.is_none_or(|at| may_have_forgotten && at + HURRY_EVERY <= now)
        {
            rescue.hurried_at = Some(now);
            tracing::debug!(rank, "has a rank give its attempt up, so that it can save");
            match local.gate.holding().vote {
                Some(to) if local.is_member => self.refuse_commit(now, rank, to),
                // It may have come to this agent after the notice.
                Some(_) if self.farewell.is_forced() => self.ranks.notify(rank, Notice::HostLeaves),
                _ => {}
            }
            self.ranks.notify(rank, Notice::GiveUp);
        } else if local.gate.is_in_attempt() && !is_stuck {
        } else if local.saving.has_saved(state) {
            if !self.awaits_other_files(now, rank, state) {
                return Safety::Safe;
            }
        } else if local.saving.is_busy() {
        } else if rescue.asked_to_save_at.is_some() && !tries_again {
            return Safety::Unsafe(format!("rank {rank} could not save its shard. See its log"));
        } else if rescue.asked_to_save_at.is_none_or(|at| at + SAVE_EVERY <= now) {
            rescue.asked_to_save_at = Some(now);
            tracing::debug!(rank, "has a rank save what may be the last copy of its shard");
            self.ranks.ask_to_save(rank);
        }
        Safety::Saving
    }

    /// Whether a rank that has saved in its vote should stay. If the vote has committed, the other shards' files are of the next
    /// state, and [it must follow them](Self::settle_votes_by_files). Their writers may begin a little later than it, or never.
    fn awaits_other_files(&mut self, now: Time, rank: Rank, state: StateName) -> bool {
        let shards = self.config.settings.replica_size.unwrap_or(1);
        let vote = self.ranks.get(rank).and_then(|it| it.gate.holding().vote);
        let files = self.membership.files().map_or(&[][..], |it| it.entries());
        let is_whole = files.iter().any(|it| it.state == state && it.shards.len() == shards);
        let has_begun = files.iter().any(|it| Some(it.state) == vote && it.shards.is_empty());
        if vote.is_none() || shards == 1 || is_whole || !self.farewell.is_held() {
            return false;
        }
        let saved_at = *self.rescue_of(rank, state).saved_at.get_or_insert(now);
        has_begun || now < saved_at + self.config.settings.patience
    }

    /// Aborts a rank's vote here and now, if that is still up to this host. The rank then saves as it enters, which any can.
    fn refuse_commit(&mut self, now: Time, rank: Rank, to: StateName) {
        let mut is_refused = false;
        self.with_collectives(now, |it, _| is_refused = it.refuse_commit(to));
        if is_refused {
            self.ranks.handle_refusal(rank);
        }
    }

    /// Asks ranks on hosts that stay for their word that they have this one's shard, and wait in this very pause. That their
    /// agents answer is not enough, since a rank may hang. Gives nothing once it is time to do without.
    fn find_heir(&mut self, now: Time, rank: Rank) -> Option<Safety> {
        let holders = self.other_holders(now, rank).into_iter();
        let staying = Vec::from_iter(holders.filter(|it| it.1 == Stance::Staying).map(|it| it.0));
        let view = self.collectives.view().filter(|_| !staying.is_empty())?;
        let (rescue, settings) = (self.rescues.get_mut(&rank)?, &self.config.settings);
        let (state, saving) = (rescue.state, &self.ranks.get(rank)?.saving);
        let holds = |(heir, state)| state == view.state && staying.contains(&heir);
        let has_tried = rescue.asked_to_save_at.is_some() && saving.has_tried_in_vain();
        if rescue.heir.is_some_and(holds) || has_tried && rescue.keeper.is_some_and(holds) {
            return Some(Safety::Safe);
        } else if saving.has_saved(state) {
            let is_due = !std::mem::replace(&mut rescue.has_told_heirs, true);
            for &heir in staying.iter().filter(|_| is_due) {
                let news = Message::Heir { heir, of: rank, state, word: Word::Stored };
                self.transport.post_to(now, view.layout.home(heir), QueuedMessage::control(news));
            }
            return None;
        } else if rescue.ask_at <= now {
            let heir = staying[rescue.questions % staying.len()];
            (rescue.ask_at, rescue.questions) = (now + ASK_EVERY, rescue.questions + 1);
            let question =
                Message::Heir { heir, of: rank, state: view.state, word: Word::Question };
            self.transport.post_to(now, view.layout.home(heir), QueuedMessage::control(question));
        }
        let limit = match settings.checkpoints {
            Some(_) => HEIR_WITHIN,
            None => HEIR_WITHIN.max(settings.patience),
        };
        (now < *rescue.asks_since.get_or_insert(now) + limit).then_some(Safety::Saving)
    }

    /// See [`Message::Heir`].
    pub(super) fn handle_heir(
        &mut self,
        now: Time,
        heir: Rank,
        of: Rank,
        state: StateName,
        word: Word,
    ) {
        match word {
            Word::Question => self.answer_as_heir(now, heir, of, state),
            Word::Yes => _ = self.rescues.entry(of).and_modify(|it| it.heir = Some((heir, state))),
            Word::CannotSave => {
                self.rescues.entry(of).and_modify(|it| it.keeper = Some((heir, state)));
            }
            Word::Stored => self.ranks.handle_stored(heir, state),
            Word::Mate(word) => self.handle_mate(now, heir, of, state, word),
        }
    }

    fn answer_as_heir(&mut self, now: Time, heir: Rank, of: Rank, state: StateName) {
        let is_fit = self.ranks.get(heir).is_some_and(|it| {
            let waits = it.is_open() && it.gate.is_waiting() && now < it.heard + WAITING_LEASE;
            (waits || it.waits_elsewhere(now)) && it.gate.holding().state == Some(state)
        });
        if let Some(host) = self.view().and_then(|it| it.layout.find_home(of)).filter(|_| is_fit)
            && Some(host) != self.collectives.host()
        {
            let cannot_save = self.ranks.get(heir).is_some_and(|it| it.saving.is_in_vain());
            let word = if cannot_save { Word::CannotSave } else { Word::Yes };
            let answer = Message::Heir { heir, of, state, word };
            self.transport.post_to(now, host, QueuedMessage::control(answer));
        }
    }

    /// The installed view, if it is paused and says that this rank is about to end. Only such a view can tell who stays: in any
    /// other, two hosts might each count on the other.
    fn view_of_pause(&self, rank: Rank) -> Option<(&View, &Replicas)> {
        let view = self.view()?;
        let replicas = view.replicas.as_ref().filter(|it| it.is_stalled())?;
        let leaves = |it| replicas.farewells().leaving.contains(view.layout.home(it));
        self.ending_with(rank).any(leaves).then_some((view, replicas))
    }

    /// The other ranks that answer and hold this one's shard, ascending, each with the stance of the hosts that it needs.
    fn other_holders(&self, now: Time, rank: Rank) -> Vec<(Rank, Stance)> {
        let Some((view, replicas)) = self.view_of_pause(rank) else { return Vec::new() };
        let (size, unheard) = (replicas.size(), self.membership.silent(now).0);
        let is_sound = |it| {
            replicas.is_current(it)
                && !self.membership.has_closed(it)
                && !unheard.contains(&view.layout.home(it))
        };
        let stance = |holder| {
            let of = |it| Stance::of(view.layout.home(it), replicas.farewells());
            let mut stances = self.ending_with(holder).map(of);
            stances.find(|&it| it != Stance::Staying).unwrap_or(Stance::Staying)
        };
        let shard = (rank % size..view.members.len() as Rank).step_by(size as usize);
        let holders = shard.filter(|&it| it != rank && self.ending_with(it).all(is_sound));
        holders.map(|it| (it, stance(it))).collect()
    }
}
