//! What an agent knows of itself and of the job, whether it is in a run or not.

use super::Action;
use super::deaths::Deaths;
use super::linger::Linger;
use super::locals::Locals;
use super::message::Actions;
use super::milestone::Milestone;
use super::post::Post;
use crate::types::Electorate;
use crate::view::View;
use crate::{Assignment, Config, Fault, Head, PeerAddress, Rank, Seat, Settings, Time};

pub(super) struct Local {
    pub me: PeerAddress,
    pub is_behind_nat: bool,
    /// See [`super::Membership::set_sees_checkpoint`].
    pub sees_checkpoint: bool,
    /// The ranks whose last process has [`crate::Past::has_closed_one`].
    pub in_later_job: std::collections::BTreeSet<Rank>,
    pub settings: Settings,
    /// Whether a rank or the job has said what they are. An agent that a launcher has started only guesses at first.
    pub knows_settings: bool,
    pub ranks: Locals,
    pub linger: Linger,
    /// Whether a rank that dies may be restarted.
    pub expects_replacements: bool,
    pub post: Option<Post>,
    /// The newest state that it knows of.
    pub known: Head,
    /// It has voted in a view or consented to a run since it started.
    pub remembers: bool,
    /// Until then, whether it has heard as a spare that the job has gone on since it started.
    pub since_start: Milestone,
    pub deaths: Deaths,
    pub electorate: Electorate,
    /// Its peers have yet to be told of the deaths.
    pub has_news_of_deaths: bool,
}

impl Local {
    pub fn new(now: Time, config: &Config) -> Local {
        let record = config.launch.as_ref().map(|launch| &launch.record);
        let recorded = record.and_then(|record| record.settings.clone());
        let mut local = Local {
            me: config.me.clone(),
            is_behind_nat: false,
            sees_checkpoint: false,
            in_later_job: Default::default(),
            knows_settings: record.is_none() || recorded.is_some(),
            settings: recorded.unwrap_or_else(|| config.settings.clone()),
            ranks: Locals::default(),
            linger: Linger::new(now, config.timeout),
            expects_replacements: true,
            post: config.launch.clone().map(|launch| Post::new(now, launch)),
            known: record.map(|record| record.known).unwrap_or_default(),
            remembers: record.is_some_and(|record| record.remembers),
            since_start: Milestone::default(),
            deaths: Deaths::default(),
            electorate: record.map(|record| record.electorate.clone()).unwrap_or_default(),
            has_news_of_deaths: false,
        };
        local.count_ranks(now);
        local
    }

    pub fn seat(&self) -> Option<Seat> {
        Some(self.post.as_ref()?.launch.seat)
    }

    pub fn is_transactional(&self) -> bool {
        self.settings.replica_size.is_some()
    }

    pub fn may_have_state(&self) -> bool {
        self.is_transactional() || !self.knows_settings
    }

    /// Whether this is a plain job that starts all ranks again once it lacks too many.
    pub fn restarts_as_a_whole(&self) -> bool {
        !self.is_transactional() && self.post.is_some() && !self.expects_replacements
    }

    /// Whether the ranks of a job that can't go on may all be killed and started again.
    pub fn may_go_back(&self) -> bool {
        self.restarts_as_a_whole()
            || self.post.as_ref().is_some_and(|post| post.launch.restarts_job)
    }

    /// Whether a rank that dies has left for good.
    pub fn loses_for_good(&self) -> bool {
        !self.expects_replacements && !self.restarts_as_a_whole()
    }

    /// Whether some rank here may hold a state, or have finished, without the agent's knowing.
    pub fn is_unsettled(&self) -> bool {
        let has_absentee = self.post.as_ref().is_some_and(|post| !post.unsettled.is_empty());
        self.may_have_state()
            && (has_absentee || !self.ranks.closing.is_empty() || !self.ranks.loading.is_empty())
    }

    /// Whether this host knows of no run, though it may have been in one before it booted.
    pub fn may_have_forgotten(&self) -> bool {
        self.known.generation == 0 && self.post.iter().any(|it| it.launch.record.may_have_forgotten)
    }

    /// Whether the job has gone past all that the ranks here hold.
    pub fn is_passed_by(&self, head: Head) -> bool {
        !self.is_unsettled() && self.ranks.holdings.values().all(|it| it.is_passed_by(head))
    }

    /// This agent has released a commit.
    pub fn handle_commit(&mut self, head: Head) {
        self.known = self.known.newer(head);
        self.has_news_of_deaths |= self.deaths.end_evictions();
    }

    /// Takes in what a view says of the electors.
    pub fn follow(&mut self, view: &View) {
        let is_named = view.host_of(self.me.id).is_some()
            || self.seat().is_some_and(|seat| view.electors.spares.get(&seat) == Some(&self.me.id));
        if is_named && view.term() != self.electorate.term {
            self.has_news_of_deaths |= self.deaths.end_evictions();
        }
        // A new term may have begun before any view could retire a spare that had left.
        let (term, spares) = (view.term(), view.electors.spares.iter());
        let left = spares.filter(|&(&seat, &agent)| self.deaths.has_left(seat, agent, term));
        let retired = left.map(|(&seat, _)| seat).chain(view.electors.retired.iter()).collect();
        self.electorate.follow(term, &retired, is_named);
    }

    /// Whether its launcher is among the newest electors that it knows of.
    pub fn is_elector(&self) -> bool {
        let Electorate { is_listed, retired, .. } = &self.electorate;
        *is_listed && self.seat().is_some_and(|seat| !retired.contains(seat))
    }

    /// Tells `linger` whether this host has ranks.
    pub fn count_ranks(&mut self, now: Time) {
        let is_at_work = self.post.as_ref().is_some_and(Post::is_at_work);
        self.linger.set_empty(now, self.ranks.incarnations.is_empty() && !is_at_work);
    }

    /// Turns away each rank for which `fault` gives a reason.
    pub fn refuse(&mut self, now: Time, out: &mut Actions, fault: impl Fn(Rank) -> Option<Fault>) {
        let ranks = self.ranks.incarnations.keys();
        for (rank, fault) in Vec::from_iter(ranks.filter_map(|&rank| Some((rank, fault(rank)?)))) {
            self.ranks.end_incarnation(rank);
            self.count_ranks(now);
            out.push(Action::Refuse(rank, fault));
        }
    }

    /// Tells the launcher what to run. Any other ranks are forgotten at once, since it will kill them.
    pub fn assign(&mut self, now: Time, assignment: Assignment, out: &mut Actions) {
        if self.post.as_mut().is_some_and(|post| post.assign(assignment)) {
            self.ranks = Locals::default();
            out.push(Action::Dismiss);
        }
        self.count_ranks(now);
    }

    /// Takes the job's settings. Ranks that came with others are turned away.
    pub fn adopt(&mut self, now: Time, settings: &Settings, out: &mut Actions) {
        self.knows_settings = true;
        let ours = std::mem::replace(&mut self.settings, settings.clone());
        if ours != *settings {
            self.refuse(now, out, |rank| {
                Some(Fault::SettingsDiffer(format!(
                    "rank {rank} was started with {ours}, but the job with {settings}. {}",
                    ours.remedy(settings)
                )))
            });
            out.push(Action::Reset);
        }
    }
}
