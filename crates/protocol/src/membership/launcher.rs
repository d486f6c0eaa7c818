//! Membership's dealings with this host's launcher, and with the operator.

use std::time::Duration;

use super::deaths::Proof;
use super::message::Kind;
use super::post::FIRST_LOOK;
use super::run::{Condition, Run};
use super::start::Pledges;
use super::{Action, Bits, Membership, Message, Waiting};
use crate::view::{Ending, View};
use crate::{
    Fate, Fault, Need, Orders, PeerAddress, Rank, Ranks, Record, Seat, Settings, Stall, Time,
    Verdict,
};

/// A stall is logged once it has lasted this long, and then again whenever it changes, or after the second time.
const LOG_AFTER: Duration = Duration::from_secs(3);
const LOG_EVERY: Duration = Duration::from_secs(60);

/// How a rank's process has ended, and what it was doing before.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exit {
    /// Its exit code was 0.
    pub succeeded: bool,
    /// It had been told that the job runs.
    pub had_joined: bool,
    /// Its last wait had run out.
    pub had_timed_out: bool,
    /// It had closed, right after a commit.
    pub had_closed_in_good_order: bool,
}

impl Membership {
    /// What the launcher should be doing, as far as membership knows.
    pub fn orders(&self) -> Orders {
        let Some(post) = &self.local.post else {
            return Orders { assignment: self.last_assignment.clone(), ..Orders::default() };
        };
        let placed = self.run.as_ref().filter(|_| post.place().is_some());
        let known =
            placed.map_or(self.local.known, |run| run.view().head().newer(self.local.known));
        let record = Record {
            assignment: post.assignment.clone(),
            known,
            remembers: self.local.remembers && post.place().is_none(),
            settings: Some(self.local.settings.clone()).filter(|_| known.generation > 0),
            finished: post.finished.iter().copied().collect(),
            may_have_forgotten: self.local.may_have_forgotten(),
            electorate: self.lasting_electorate(),
            promised: self.pledges.promised(),
        };
        let (assignment, verdict) = (post.assignment.clone(), post.verdict.clone());
        let has_spare = !self.spares().is_empty();
        Orders { assignment, verdict, record, has_spare, ..Orders::default() }
    }

    /// A process wants to be this rank, with these settings. The first decides them, unless the job has already.
    pub fn handle_process(
        &mut self,
        now: Time,
        rank: Rank,
        settings: &Settings,
        restarts: u32,
    ) -> Result<(), Fault> {
        let Some(post) = &self.local.post else { return Ok(()) };
        if restarts != post.restarts() {
            let committed = self.local.known.state.map_or(0, |state| state.count);
            return Err(Fault::StateLost { committed });
        }
        let ranks = post.launch.layout().concat().len();
        let is_launchers = post.runs(rank) && settings.world_size as usize == ranks;
        if !is_launchers && !self.local.knows_settings {
            tracing::debug!(
                "the program numbers its ranks itself, so the hostfile says nothing of this job"
            );
            self.last_assignment = self.local.post.take().and_then(|post| post.assignment);
        } else if !post.runs(rank) {
            return Err(Fault::Config(format!(
                "rank {rank} is not among those that this host's launcher runs. Leave DRIFTSUM_RANK as it sets it"
            )));
        }
        if !self.local.knows_settings && settings.check().is_ok() {
            self.local.adopt(now, settings, &mut self.out);
        }
        Ok(())
    }

    /// See [`crate::Past::has_closed_one`].
    pub fn set_has_closed_one(&mut self, rank: Rank, has_closed_one: bool) {
        self.local.in_later_job.remove(&rank);
        self.local.in_later_job.extend(has_closed_one.then_some(rank));
    }

    /// The launcher has seen a rank's process end.
    pub fn handle_exit(&mut self, now: Time, rank: Rank, exit: Exit) -> Fate {
        self.review_at = now;
        let is_whole = self.local.restarts_as_a_whole() && exit.had_joined;
        let post = self.local.post.as_mut().filter(|post| post.runs(rank));
        let Some(post) = post else {
            return if exit.succeeded { Fate::Leave } else { Fate::Restart };
        };
        post.settle(rank);
        post.elders.remove(&rank);
        if exit.succeeded {
            self.handle_rank_departed(now, rank);
            return Fate::Leave;
        } else if post.finished.contains(&rank) {
            // It has left by its next `init`. A transactional job that trains on can take a replacement in.
            let goes_on = |run: &Run| run.view().replicas.is_some() && !run.has_finished();
            let is_wanted = post.verdict.is_none() && self.run.as_deref().is_some_and(goes_on);
            if !is_wanted {
                return Fate::Fail;
            }
            post.finished.remove(&rank);
            return Fate::Restart;
        } else if exit.had_closed_in_good_order {
            // Its next process may skip to the program's next job, which would show that it had finished with this one.
            post.failed_after_closing.insert(rank);
            post.unsettled.insert(rank, now.saturating_add(post.launch.host_timeout));
        }
        let Some(run) = &self.run else { return Fate::Restart };
        if is_whole && !run.can_do_without(rank) {
            if run.departures.ranks().is_empty() {
                post.is_broken = true;
                return Fate::Leave;
            }
            tracing::debug!(
                rank,
                "a rank fails after another has finished, so the job doesn't start again"
            );
            self.handle_rank_departed(now, rank);
            return Fate::Fail;
        }
        let only_waited = exit.had_timed_out || run.lacks_a_host_of_its_replica(now, rank);
        if only_waited && run.departures.ranks().is_empty() {
            Fate::RestartFreely
        } else {
            Fate::Restart
        }
    }

    /// The launcher has gone. Unless the job is over for this host, the others are told that its seat is dead.
    pub fn handle_launcher_left(&mut self, now: Time) {
        // Only this agent knows that its ranks had closed. With no member left, a spare would train the job again.
        if self.run.as_ref().is_some_and(|run| run.view().member_ranks().is_empty()) {
            let closed = self.local.post.iter().flat_map(|post| &post.failed_after_closing);
            for rank in Vec::from_iter(closed.copied()) {
                self.handle_rank_departed(now, rank);
            }
        }
        let electorate = self.lasting_electorate();
        let Some(post) = &mut self.local.post else { return };
        // An earlier agent may have released a commit that its record lacks.
        let is_untrained = self.local.remembers
            && post.launch.record.known.generation == 0
            && self.local.known.state.is_some_and(|it| it.generation > 0 && it.count == 0);
        let proof = match (electorate.is_listed, is_untrained) {
            (true, true) => Proof::LeftUntrainedIn(electorate.term),
            (true, false) => Proof::LeftIn(electorate.term),
            (false, _) => Proof::Nothing,
        };
        let is_through = post.is_done()
            || matches!(post.verdict, Some(Verdict::Finished { .. } | Verdict::Lost(_)));
        post.has_left = true;
        if !is_through {
            tracing::debug!("gives its seat up");
            self.local.deaths.declare(post.launch.seat, Some(self.local.me.id), proof);
        }
        // Otherwise its vote may be needed, and others may have yet to hear of the end.
        if !is_through || post.place().is_none() {
            self.announce_deaths();
            // A new agent may have learnt of its run from a spare, and the view may name no live agent.
            let is_outside = self.run.as_ref().is_some_and(|run| !run.votes()) && !is_through;
            let informant = self.informant.iter().filter(|_| is_outside);
            for addr in informant.chain(self.unreached_spares()).cloned().collect::<Vec<_>>() {
                self.out.push(Action::Send(addr, Message(Kind::Deaths(self.local.deaths.clone()))));
            }
            (self.has_quit, self.leaving) = (true, true);
            self.out.push(Action::Exit);
        }
        self.local.count_ranks(now);
    }

    /// The operator says that the host on this seat is dead.
    pub fn evict(&mut self, now: Time, seat: Seat) -> Result<(), String> {
        let view = self.run.as_ref().map(|run| run.view());
        let launched = self.local.post.as_ref().map(|post| post.launch.slots.len());
        let seats = launched.or(view.map(|view| view.agents.len())).unwrap_or(0);
        if seat as usize >= seats {
            return Err(format!("this agent knows of {seats} hosts, so of no host {seat}"));
        }
        let place =
            |view: &View| view.seating.seats.iter().position(|&it| it == seat).map(|it| it as u32);
        let agent = view.and_then(|view| view.agent(place(view)?));
        let is_absent = self.stall(now).is_some_and(|stall| stall.absent.contains(&seat));
        let unheard = self.silent(now).0;
        let is_unheard =
            view.and_then(|view| place(view)).is_some_and(|place| unheard.contains(&place));
        let is_outside = self.run.as_ref().is_some_and(|run| run.votes())
            && agent.is_none()
            && self.start.is_none()
            && !self.spares().contains(&seat);
        if Some(seat) == self.own_seat() || !(is_absent || is_unheard || is_outside) {
            return match self.local.deaths.contains(seat) {
                true => Ok(()),
                false => Err(format!("host {seat} answers, or nothing has had to wait for it yet")),
            };
        }
        tracing::warn!("the operator has declared host {seat} dead");
        self.local.deaths.declare(seat, agent.map(|addr| addr.id), Proof::Evicted);
        (self.local.has_news_of_deaths, self.review_at) = (true, now);
        Ok(())
    }

    /// What the job is waiting for, if it can't go on by itself.
    pub fn stall(&self, now: Time) -> Option<Stall> {
        let formation = self.start.as_ref().and_then(|start| start.stall().cloned());
        formation.or_else(|| self.run.as_ref()?.shortage(now, &self.local))
    }

    /// The ranks that are older than this agent and have yet to reach it, and since when it has waited.
    pub fn unconnected_survivors(&self) -> impl Iterator<Item = (Rank, Time)> {
        self.local.post.iter().flat_map(|post| post.survivors().map(|rank| (rank, post.began)))
    }

    /// Whether the job is transactional, or not yet known to be plain.
    pub fn may_have_state(&self) -> bool {
        self.local.may_have_state()
    }

    /// The number of the newest run that this agent knows of.
    pub fn run_number(&self) -> Option<u64> {
        self.run.as_ref().map(|run| run.view().run)
    }

    /// This host's launcher has looked for a whole checkpoint, which counts while no rank lists the folder.
    pub fn set_sees_checkpoint(&mut self, sees: bool) {
        self.local.sees_checkpoint = sees;
    }

    /// Why a new process must stay out of this view's run, if it is in an earlier part of its program than the others.
    pub fn check_turn(&self, rank: Rank, view: &View) -> Result<(), Fault> {
        if view.origin.is_later_job && !self.local.in_later_job.contains(&rank) {
            return Err(Fault::Config(format!(
                "the other ranks have closed an earlier job of this name, and this process of rank \
                 {rank} has not, so it may be running that job's code. Give each job of the program \
                 its own `job=`, and have a restarted rank skip those that are done"
            )));
        }
        Ok(())
    }

    /// The spares that answer and have no place, as far as this agent knows.
    pub fn spares(&self) -> Vec<Seat> {
        self.run.as_ref().map_or(Vec::new(), |run| run.spares(&self.local))
    }

    pub(super) fn own_seat(&self) -> Option<Seat> {
        self.local.seat().or_else(|| self.run.as_ref()?.own_place())
    }

    /// The spares among the electors that have yet to call on this agent, or have not lately.
    fn unreached_spares(&self) -> impl Iterator<Item = &PeerAddress> {
        self.run.iter().flat_map(|run| {
            let met = |(seat, id)| self.spares_met.get(seat).filter(|it| &it.id == id);
            let spares = run.view().electors.spares.iter().filter_map(met);
            spares.filter(|spare| run.peers().all(|it| it.id != spare.id))
        })
    }

    pub(super) fn announce_deaths(&mut self) {
        let peers = self.run.iter().flat_map(|run| run.peers());
        for addr in peers.chain(self.start.iter().flat_map(|start| start.relatives())) {
            let message = Message(Kind::Deaths(self.local.deaths.clone()));
            self.out.push(Action::Send(addr.clone(), message));
        }
    }

    /// Logs what the job waits for. A job that is only starting is left to the driver, which knows more of the cause.
    pub(super) fn log_stall(&mut self, now: Time) {
        let is_felt = self.waiting != Waiting::No || self.local.post.is_some();
        let is_news = |stall: &Stall| {
            self.local.known.state.is_some()
                || !stall.absent.is_empty() && self.local.post.is_some()
        };
        match (self.stall(now).filter(|stall| is_felt && is_news(stall)), &mut self.logged) {
            (None, logged) => *logged = None,
            (Some(stall), Some((logged, at))) if stall == *logged => {
                if *at <= now {
                    *at = now + LOG_EVERY;
                    tracing::warn!("{stall}");
                }
            }
            (Some(stall), logged) => {
                // A silence that is shorter than `patience` is one that the user expects.
                let is_silence = stall.need == Need::MoreHosts && !stall.absent.is_empty();
                let patience = if is_silence { self.local.settings.patience } else { LOG_AFTER };
                *logged = Some((stall, now + patience.max(LOG_AFTER)));
            }
        }
    }

    /// Gives the launcher its first ranks, and the job's verdict once there is one.
    pub(super) fn review_post(&mut self, now: Time) {
        let stall = self.stall(now);
        let lacks_only_ranks = stall.as_ref().is_some_and(|stall| stall.need == Need::Ranks);
        let lacks_only_time = stall.as_ref().is_some_and(|stall| match stall.need {
            Need::Time => true,
            Need::MoreHosts => self.start.is_none() && !self.spares().is_empty(),
            _ => false,
        });
        let Some(post) = &mut self.local.post else { return };
        post.unsettled.retain(|_, until| now < *until);
        let is_well = |condition| condition == Condition::Well && stall.is_none();
        if lacks_only_ranks
            || lacks_only_time
            || self.run.as_ref().is_some_and(|run| is_well(run.condition))
        {
            post.hope_at = now;
        }
        // Ranks that wait again after their timeouts may have outlasted the stall.
        if self.run.as_ref().is_some_and(|run| run.votes() && is_well(run.condition)) {
            post.verdict.take_if(|it| matches!(it, Verdict::NoJob(_)));
        }
        if post.assignment.is_none() && (lacks_only_ranks || post.began + FIRST_LOOK <= now) {
            let assignment = post.first_assignment();
            self.local.assign(now, assignment, &mut self.out);
        }
        // The launcher starts the ranks again, and the mistake may have been a passing one.
        if self.failure.take_if(|(_, until)| *until <= now).is_some() {
            (self.local.knows_settings, self.pledges) = (false, Pledges::default());
        }
        let verdict = self.find_verdict(now, stall);
        let Some(post) = self.local.post.as_mut().filter(|post| post.verdict.is_none()) else {
            return;
        };
        post.verdict = verdict.inspect(|verdict| tracing::debug!(?verdict, "the job is over"));
        post.open_at = now;
        self.local.count_ranks(now);
    }

    /// Since when the job is known to have finished without this local rank, if it has.
    pub fn finished_without(&self, rank: Rank) -> Option<Time> {
        let post = self.local.post.as_ref()?;
        matches!(&post.verdict, Some(Verdict::Finished { out, .. }) if out.0.contains(&rank))
            .then_some(post.open_at)
    }

    fn find_verdict(&self, now: Time, stall: Option<Stall>) -> Option<Verdict> {
        let post = self.local.post.as_ref()?;
        if let Some(run) = &self.run {
            let (view, departed) = (run.view(), run.departures.ranks());
            let committed = self.commits_at_the_end();
            let has_left = |ranks: &Vec<Rank>| ranks.iter().all(|&rank| departed.contains(rank));
            let has_finished = match &view.replicas {
                Some(replicas) => {
                    run.has_finished() || replicas.ending() == Some(&Ending::Finished)
                }
                None if post.place().is_none() => view.layout.hosts().iter().any(has_left),
                None => {
                    !departed.is_empty()
                        && view.member_ranks().minus(departed).is_empty()
                        && post.is_done()
                }
            };
            if has_finished {
                let own: Bits =
                    post.place().into_iter().flat_map(|it| post.launch.ranks(it)).collect();
                let is_behind =
                    |rank: &Rank| post.most_reached(*rank).is_some_and(|it| it < committed);
                // A rank may have finished on a spare, while its old process here still hangs.
                let out = own.iter().filter(|rank| !post.finished.contains(rank));
                let out = Ranks::from_iter(out.filter(is_behind));
                return Some(Verdict::Finished { committed, out });
            }
            let fault = view.replicas.as_ref().and_then(|replicas| replicas.fault(view.commits()));
            if let Some(fault) = fault.filter(|_| run.condition == Condition::Well) {
                return Some(Verdict::Lost(fault));
            }
        }
        // The program may never call `init`.
        let is_over = stall.as_ref().is_some_and(|stall| stall.need == Need::Nothing);
        if is_over && post.place().is_none() || self.leaving && post.is_done() {
            let committed = self.local.known.state.map_or(0, |state| state.count);
            return Some(Verdict::Finished { committed, out: Ranks::default() });
        }
        let holds_state = self.local.ranks.holdings.values().any(|it| it.state.is_some());
        let is_due = post.hope_at.saturating_add(self.timeout) <= now;
        let text = || stall.map_or("no other host answers".into(), |stall| stall.to_string());
        (is_due && !holds_state && !self.local.is_unsettled()).then(|| Verdict::NoJob(text()))
    }
}
