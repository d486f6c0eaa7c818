//! What must hold from one run of a job to the next. Each run has a [`Record`] with its own checkers.
//!
//! Nothing here reads an offer or a message. The rules are judged by what the processes really hold, and by the faults.

use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::view::{Ending, View};
use driftsum_protocol::{AgentId, GroupId, Host, Rank, StateName, Step, Time};

use driftsum_simnet::Impairment;

use super::causes::Causes;
use super::iterations::{Context, Iterations};
use super::log::{FaultLog, Interval, length};
use super::promises::Promises;
use super::views::Views;
use super::{Rule, Verdict, checkpoints, require};
use crate::memory::State;
use crate::memory::symbolic::Symbolic;
use crate::rank::Copy;
use crate::trace::mark;
use crate::world::{Dismissal, GRACE_PERIOD, InjectedFault, World, host_at};

/// How long a decision takes to have its effect, beyond `patience`. What was true when it was made may be so no longer.
const REACTION: Duration = Duration::from_secs(4);

/// The checkers of one run.
pub struct Record {
    pub first: Arc<View>,
    formed: Time,
    /// The agent that was the first to install its view.
    author: Option<(Host, AgentId)>,
    /// The latest moment at which a rank began a sum of the world that succeeded, or cast a vote that committed.
    worked: Option<Time>,
    pub views: Views,
    pub causes: Causes,
    pub promises: Promises,
    pub iterations: Iterations,
}

impl Record {
    fn has_kept_failing(&self) -> bool {
        let ending = self.views.latest().and_then(|view| view.replicas.as_ref()?.ending());
        matches!(ending, Some(Ending::KeepsFailing(_)))
    }
}

/// Every run of a job.
#[derive(Default)]
pub struct History {
    /// In the order in which they were first seen.
    records: Vec<Record>,
    /// The copies that launchers have destroyed at one moment.
    dismissed: (Time, Vec<(Rank, Copy)>),
    /// The job was right to give up the states of the run with this number, and has yet to form another.
    abandoned: Option<u64>,
    /// Whether some run began from less than the newest state.
    pub has_gone_back: bool,
}

/// The rest of the simulation, as far as these rules need it.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub world: &'a World<Symbolic>,
    pub log: &'a FaultLog,
}

impl History {
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    pub fn find(&self, run: u64) -> Option<&Record> {
        self.records.iter().rfind(|it| it.first.run == run)
    }

    pub fn record(&mut self, run: u64) -> &mut Record {
        let record = self.records.iter_mut().rfind(|it| it.first.run == run);
        record.expect("a rank hears of a run only after its agent has installed a view")
    }

    /// How many runs that formed after this time have ended since an iteration kept failing.
    pub fn failures_since(&self, time: Time) -> usize {
        self.records.iter().filter(|it| it.formed > time && it.has_kept_failing()).count()
    }

    /// The newest run.
    pub fn current(&self, world: &World<Symbolic>) -> Option<&Record> {
        self.find(world.view()?.run)
    }

    /// Checks the first view of a run, and opens its record. `previous` is the run that was the newest until now.
    pub fn formed(&mut self, facts: Facts, previous: Option<u64>, view: &Arc<View>) -> Verdict {
        let (world, size) = (facts.world, facts.world.cluster.settings.replica_size.unwrap_or(1));
        // Replacements know only that there was a state. A run of theirs can do nothing but say that it is lost.
        let only_ends = view.replicas.as_ref().is_some_and(|it| it.ending().is_some());
        let folds = match view.origin.state.filter(|&it| !only_ends || it != StateName::default()) {
            Some(name) => self.inherit(world, name)?,
            None => (0..size).map(State::initial).collect(),
        };
        if let Some(previous) =
            previous.filter(|_| world.view().is_some_and(|it| it.run == view.run))
        {
            self.check_unfinished(world, previous)?;
            self.check_start(facts, previous, view)?;
        }
        if world.view().is_some_and(|it| it.run == view.run) {
            checkpoints::check_first_view(facts, view)?;
        }
        check_holders(world, view, &folds)?;
        let is_in_it = |&host: &Host| world.view_of(host).is_some_and(|it| it.run == view.run);
        let author = (0..world.cluster.host_count()).find(is_in_it);
        self.records.push(Record {
            author: author.and_then(|host| Some((host, world.agent(host)?))),
            first: view.clone(),
            formed: world.now(),
            worked: None,
            views: Views::new(size),
            causes: Causes::default(),
            promises: Promises::default(),
            iterations: Iterations::new(world.now(), view, folds),
        });
        Ok(())
    }

    /// Each shard's part of the state that a run takes over. The formation may be the first news of its commit.
    fn inherit(&mut self, world: &World<Symbolic>, name: StateName) -> Verdict<Vec<State>> {
        let Some(record) = self.records.iter_mut().rfind(|it| {
            it.first.run == name.run && (it.iterations.has(name) || it.iterations.was_voted(name))
        }) else {
            return Err(Rule::State.broken(format!("a run begins from {name:?}, which never was")));
        };
        let Record { views, promises, iterations, first, .. } = record;
        if !iterations.has(name) {
            mark("a formation is the first news of a commit".into());
            iterations.commit_to(Context { world, views, promises }, name)?;
        }
        let (run, folds) = (first.run, iterations.folds(name.count).to_vec());
        self.check_commits(run)?;
        Ok(folds)
    }

    /// A follower has come to a state that some run has committed, bit for bit.
    pub fn replayed(&self, rank: Rank, name: StateName, state: State) -> Verdict {
        let folds = self.records.iter().map(|it| &it.iterations).rfind(|it| it.has(name));
        let fold = folds.map(|it| it.folds(name.count)).map(|it| it[rank as usize % it.len()]);
        require(fold == Some(state), Rule::State, || {
            format!("rank {rank}'s replay has not led to {name:?}, or that was never committed")
        })
    }

    /// To be called whenever a run may have committed.
    pub fn check_commits(&mut self, run: u64) -> Verdict {
        match self.record(run).iterations.last_vote() {
            Some(at) => self.worked(run, at),
            None => Ok(()),
        }
    }

    /// Two runs never both commit: once a run has formed, either it or every earlier one does no more work.
    pub fn worked(&mut self, run: u64, at: Time) -> Verdict {
        let record = self.record(run);
        record.worked = record.worked.max(Some(at));
        for (index, later) in self.records.iter().enumerate().filter(|it| it.1.worked.is_some()) {
            let rival = self.records[..index].iter().find(|it| it.worked > Some(later.formed));
            require(rival.is_none(), Rule::OneRun, || {
                let (old, new) = (rival.map(|it| it.first.origin), later.first.origin);
                format!("two runs commit: {old:?} went on after {new:?} had formed")
            })?;
        }
        Ok(())
    }

    fn check_unfinished(&self, world: &World<Symbolic>, previous: u64) -> Verdict {
        let record = self.find(previous).expect("it was seen");
        let has_finished = match world.program.training {
            Some(_) => {
                record.iterations.commits() == world.program.rounds
                    && record.iterations.last_voters().all(|rank| world.has_finished(rank))
            }
            None => (0..world.cluster.settings.world_size).all(|rank| world.has_finished(rank)),
        };
        require(!has_finished, Rule::OneRun, || "a job that has finished runs again".into())
    }

    /// No history forks: a run goes on from the newest commit, unless the job says that it goes back, and may.
    fn check_start(&mut self, facts: Facts, previous: u64, view: &View) -> Verdict {
        let (world, origin) = (facts.world, view.origin);
        let Some(replicas) = &view.replicas else {
            require(
                may_start_again(facts, self.find(previous).expect("it was seen")),
                Rule::Cause,
                || "a plain job starts again for no reason".into(),
            )?;
            mark("a plain job starts again".into());
            self.has_gone_back = true;
            return Ok(());
        };
        if replicas.ending().is_some() {
            self.check_lost(facts, previous)?;
            self.abandoned = Some(view.run);
            return Ok(());
        }
        let before = &self.find(previous).expect("it was seen").iterations;
        let (tip, count) = (before.tip(), origin.state.map_or(0, |it| it.count));
        let hosts = Vec::from_iter(view.agents.iter().flatten().map(host_at));
        let processes = world.processes().filter(|((host, _), _)| hosts.contains(host));
        let processes = Vec::from_iter(processes.map(|(_, it)| it).filter(|it| it.has_run()));
        // A run that never committed binds nobody to the state that it began from.
        if origin.state == Some(tip) || count > tip.count && before.last_vote().is_none() {
            mark("a run goes on from the newest state".into());
            if hosts.len() < view.agents.len() {
                mark("a run forms without some place".into());
            }
            return Ok(());
        } else if tip.count == 0 {
            return Ok(());
        }
        let is_unseen = processes.iter().all(|it| it.holding().known.state != Some(tip));
        let was_in_flight = origin.state.is_some_and(|it| before.has(it)) && count + 1 == tip.count;
        if was_in_flight && is_unseen {
            mark("a run repeats an iteration that none of its hosts saw commit".into());
            return Ok(());
        }
        let may_go_back = world.cluster.launchers.as_ref().is_some_and(|it| it.restarts_job);
        let is_new_to_all =
            origin.state.is_none() && processes.iter().all(|it| it.committed() == 0);
        // Without `--restart-job`, it passes over only commits that none of its ranks has seen.
        let is_newest_known = origin.state.is_some()
            && processes
                .iter()
                .all(|it| it.holding().known.state.is_none_or(|it| it.count <= count));
        // To ask for checkpoints is to allow going back to one.
        let is_saved = origin.state.is_some_and(|it| world.was_saved(it));
        require(
            origin.went_back && (may_go_back || is_newest_known || is_saved)
                || is_new_to_all
                || is_saved
                    && origin.has_founders
                    && processes.iter().all(|it| it.copy().name.is_none()),
            Rule::OneRun,
            || format!("the history forks: {origin:?} follows {tip:?}"),
        )?;
        // The iteration in flight may have committed for others, unseen by those who still have their votes for it.
        let kept = count + Step::from(is_newest_known);
        self.check_loss(facts, previous, kept)?;
        mark(format!(
            "a run goes back to {}",
            if count == 0 {
                "nothing"
            } else if is_saved {
                "a checkpoint"
            } else {
                "an older state"
            }
        ));
        self.has_gone_back = true;
        Ok(())
    }

    /// Somebody has been told that the state is lost, so it must be.
    pub fn check_lost(&mut self, facts: Facts, run: u64) -> Verdict {
        let newest = self.find(run).expect("it was seen").iterations.commits();
        self.check_loss(facts, run, newest.saturating_sub(1))
    }

    /// The job gives up all of this run's states that have more than `kept` commits. None of them may live, unless the job
    /// has waited in vain for as long as it must.
    fn check_loss(&mut self, facts: Facts, run: u64, kept: Step) -> Verdict {
        let record @ Record { iterations, .. } = self.find(run).expect("it was seen");
        // The program itself has given up on an iteration that keeps failing.
        if self.abandoned == Some(run) || record.has_kept_failing() {
            return Ok(());
        }
        let is_living =
            |&it: &StateName| it.count > kept && self.lives(facts.world, iterations, it, true);
        let living = iterations.states().rfind(is_living);
        if let Some(living) = living {
            let may_give_up = facts.world.cluster.launchers.as_ref().filter(|it| it.restarts_job);
            let wait = may_give_up.map(|it| it.give_up_after);
            let has_waited = wait.is_some_and(|it| iterations.moved_at() + it <= facts.world.now());
            require(has_waited && has_hidden_a_holder(facts), Rule::Loss, || {
                format!("the job gives up {living:?}, though a copy of each shard lives")
            })?;
            mark("the job gives up a state that lives out of reach".into());
        }
        self.abandoned = Some(run);
        Ok(())
    }

    /// A launcher has killed a rank that had this copy, on its agent's orders.
    pub fn dismissed(&mut self, facts: Facts, rank: Rank, why: Dismissal, had: Copy) -> Verdict {
        let Facts { world, log } = facts;
        if std::mem::replace(&mut self.dismissed.0, world.now()) != world.now() {
            self.dismissed.1.clear();
        }
        self.dismissed.1.push((rank, had));
        let record = self.current(world).filter(|it| it.first.replicas.is_some());
        let Some(Record { first, iterations, .. }) = record else { return Ok(()) };
        let (run, tip) = (first.run, iterations.tip());
        if why == Dismissal::WentBack {
            let may = world.cluster.launchers.as_ref().is_some_and(|it| it.restarts_job);
            require(may || tip.count == 0, Rule::Loss, || "the job goes back unasked".into())?;
            // A host may hear of it only after the next run has begun.
            let is_news = world.orders_restarts() > first.seating.restarts;
            let saved = checkpoints::newest(world, Duration::ZERO).map_or(0, |it| it.count);
            return if is_news { self.check_loss(facts, run, saved) } else { Ok(()) };
        }
        // The other copy may have died too lately for the agent to know.
        let deaths = log.intervals(InjectedFault::destroys_state);
        let since = world.now().saturating_sub(world.cluster.settings.patience + REACTION);
        let is_racing = why == Dismissal::Hung && deaths.iter().any(|it| it.start >= since);
        let was_the_last =
            self.lives(world, iterations, tip, true) && !self.lives(world, iterations, tip, false);
        // A hung rank's copy is not the last if a file has that very shard of that very state.
        let shard = rank % world.cluster.settings.replica_size.unwrap_or(1);
        let is_stored = why == Dismissal::Hung && world.is_on_disk(tip, shard);
        require(!was_the_last || tip.count == 0 || is_racing || is_stored, Rule::Loss, || {
            format!("rank {rank} is killed as {why:?}, with the last copy of its shard of {tip:?}")
        })
    }

    /// A host's agent has allowed its ranks to end. Each shard of the newest state that they hold must be on disk, or on a
    /// host that has been allowed no such thing.
    pub fn check_leave(&self, Facts { world, log }: Facts, host: Host) -> Verdict {
        let Some(Record { first, iterations, .. }) = self.current(world) else { return Ok(()) };
        // The job has given this state up. Whether it was right to is judged as the launcher kills the ranks.
        if world.restarts_ordered_by(host) > Some(first.seating.restarts) {
            return Ok(());
        }
        let (tip, size) = (iterations.tip(), world.cluster.settings.replica_size.unwrap_or(1));
        let holders =
            world.processes().filter(|(site, it)| self.is_newest(world, site.1, it.copy()));
        let holders = Vec::from_iter(holders.map(|((at, rank), _)| (at, rank % size)));
        let is_kept = |shard| {
            world.is_on_disk(tip, shard)
                || holders.iter().any(|&(at, it)| it == shard && !world.may_leave(at))
        };
        let last = holders.iter().find(|&&(at, shard)| at == host && !is_kept(shard));
        // The other copy may have died too lately for the agent to know. Hosts that leave on purpose are no such excuse.
        let notices =
            |host| log.intervals(|it| matches!(*it, InjectedFault::Notice(at, _) if at == host));
        let deaths = log.intervals(InjectedFault::destroys_state);
        let since = world.now().saturating_sub(world.cluster.settings.patience + REACTION);
        let is_announced = |death: &Interval| {
            let mut all = (0..world.cluster.host_count()).flat_map(notices);
            all.any(|it| it.end == death.start && length(&it) < GRACE_PERIOD)
        };
        let is_racing = deaths.iter().any(|it| it.start >= since && !is_announced(it));
        require(last.is_none() || tip.count == 0 || is_racing, Rule::Loss, || {
            format!("a host may leave with the last copy of a shard of {tip:?}: {last:?}")
        })
    }

    /// Whether a copy of each shard of the newest state is in some process.
    pub fn newest_lives(&self, world: &World<Symbolic>) -> bool {
        let record = self.current(world).filter(|it| it.first.replicas.is_some());
        record.is_some_and(|it| self.lives(world, &it.iterations, it.iterations.tip(), false))
    }

    /// Whether this copy of a rank's shard is of the newest state.
    pub fn is_newest(&self, world: &World<Symbolic>, rank: Rank, copy: Copy) -> bool {
        self.current(world)
            .is_some_and(|it| is_copy_of(&it.iterations, it.iterations.tip(), rank, copy))
    }

    /// Whether some process has each shard of a state. With `ghosts`, those that were killed just now count too.
    fn lives(
        &self,
        world: &World<Symbolic>,
        of: &Iterations,
        name: StateName,
        ghosts: bool,
    ) -> bool {
        let ghosts = self.dismissed.1.iter().filter(|_| ghosts && self.dismissed.0 == world.now());
        let copies = world.processes().map(|((_, rank), it)| (rank, it.copy()));
        let copies =
            copies.chain(ghosts.copied()).filter(|&(rank, it)| is_copy_of(of, name, rank, it));
        let (size, holders) = (of.folds(name.count).len() as Rank, Vec::from_iter(copies));
        (0..size).all(|shard| holders.iter().any(|(rank, _)| rank % size == shard))
    }
}

/// Whether a plain job has lost a run beyond repair, or has been kept from its hosts for as long as it must wait.
fn may_start_again(Facts { world, log }: Facts, record: &Record) -> bool {
    use InjectedFault::*;
    let (settings, views) = (&world.cluster.settings, record.views.since(0));
    let last = views.last().expect("a run has a view");
    let agents = last.agents.iter().flatten();
    let dead = agents.clone().filter(|it| !world.is_running(it) || log.has_ended(it.id));
    let is_lost = last.cuts[&GroupId::WORLD].lost || 2 * dead.clone().count() >= agents.count();
    let Some(launchers) = &world.cluster.launchers else { return is_lost };

    let since = |it: &Interval| it.start.max(record.formed)..it.end.min(world.now());
    let silences = log.intervals(|it| {
        matches!(
            it,
            Network(Impairment::Cut { .. }) | Reject(_) | PauseHost(_) | KillHost { .. } | Drain(_)
        )
    });
    let silence: Duration = silences.iter().map(|it| length(&since(it))).sum();
    if launchers.restarts_ranks && !launchers.restarts_job {
        // No rank with a result is killed unasked, so each must have failed, or lost its agent.
        // A run is also lost if its author dies before any other host has the word to start it.
        let is_in_it = |host| world.view_of(host).is_some_and(|it| it.run == last.run);
        let is_unknown = !(0..world.cluster.host_count()).any(is_in_it);
        let has_died = record.author.is_some_and(|(host, id)| world.agent(host) != Some(id));
        return record.worked.is_none()
            && (is_lost
                || has_died
                    && is_unknown
                    && views.len() == 1
                    && world.orders_restarts() == last.seating.restarts)
            || last.cuts[&GroupId::WORLD].lost
            || dead.count() == last.agents.iter().flatten().count();
    } else if launchers.restarts_ranks {
        return is_lost || silence >= launchers.give_up_after.mul_f64(0.75);
    }
    // Each view's drops have a cause of their own, and a rank that crashes need not wait for the view that drops it.
    let has_crashed = |rank| {
        let crashes = log.intervals(|it| match *it {
            KillRank(it) | CloseRank(it) | HangRank(it) | PauseRank(it) => it == rank,
            Late(ref it) => it.ranks.contains(&rank),
            KillHost { host, .. } | Drain(host) | KillAgent(host) => {
                world.hosts_of(rank).any(|it| it == host)
            }
            _ => false,
        });
        crashes.iter().any(|it| it.end >= record.formed)
    };
    let is_out = |&rank: &Rank| has_crashed(rank) || views.iter().any(|view| !view.has(rank));
    is_lost
        || (0..settings.world_size).filter(is_out).count() > settings.max_missing as usize
        || silence >= settings.patience.mul_f64(0.75)
}

/// A pending vote for a state that has committed is as good as that state, and its `update` will overwrite the one before.
fn is_copy_of(iterations: &Iterations, name: StateName, rank: Rank, copy: Copy) -> bool {
    let folds = iterations.folds(name.count);
    match copy.vote.filter(|&vote| iterations.has(vote)) {
        Some(committed) => committed == name,
        None => copy.name == Some(name) && copy.state == folds[rank as usize % folds.len()],
    }
}

/// Whether some fault has lately kept a living rank from making its offer.
fn has_hidden_a_holder(Facts { world, log }: Facts) -> bool {
    use InjectedFault::*;
    let hides = |fault: &InjectedFault| {
        matches!(
            fault,
            Network(_) | Reject(_) | PauseHost(_) | PauseRank(_) | HangRank(_) | Late(_)
        )
    };
    let since = world.now().saturating_sub(world.cluster.settings.patience + REACTION);
    log.intervals(hides).iter().any(|it| it.end >= since)
}

/// A member that has the state which its run begins from must be marked current, or that copy could be lost for nothing.
fn check_holders(world: &World<Symbolic>, view: &View, folds: &[State]) -> Verdict {
    let Some((name, replicas)) = view.origin.state.zip(view.replicas.as_ref()) else {
        return Ok(());
    };
    for rank in (0..view.members.len() as Rank).filter(|_| replicas.ending().is_none()) {
        let Some(copy) = world.member(view, rank).map(|it| it.copy()) else { continue };
        let has_it = copy.name == Some(name) && copy.state == folds[rank as usize % folds.len()];
        if copy.vote == Some(name) {
            mark("a formation applies a pending vote".into());
        }
        require(
            replicas.is_current(rank) || !has_it && copy.vote != Some(name),
            Rule::Loss,
            || format!("a run begins from {name:?}, and marks its holder {rank} empty"),
        )?;
    }
    Ok(())
}
