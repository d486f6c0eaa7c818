//! What the root of a formation makes of the offers: a run, a new seating, or a reason to wait.
//!
//! | the offers show | the plan |
//! |---|---|
//! | too many absent hosts, and too few electors: see [`Count`] | none |
//! | no state, in a job that is new or has gone back | a run from nothing, once every rank has come that has a host |
//! | no state, while a host is absent and the job may not be new | none; with `--restart-job`, only until `--give-up-after` |
//! | every shard of the newest state, and that nothing newer can exist | a run from that state |
//! | less, while an absent host or a rank may hold more | none; with `--restart-job`, only until `--give-up-after` |
//! | every shard of the newest state that is known | a run from that state |
//! | less, with `--restart-job` | a run from an older whole state, or else all ranks start again |
//! | less | a run that only tells its ranks that the state is lost |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::count::Count;
use super::plan::{Aim, Clocks, Context};
use super::roster::{Entry, GoesBack, Offer, Offered};
use crate::view::{Ending, Layout, Origin, Replicas, Units, View};
use crate::{
    Bits, Generation, Head, Host, Lineage, Listing, Need, Rank, Ranks, Seat, Seating, Settings,
    StateName, Time,
};

/// Hosts notice a stall at different times. A plan that would do without some waits until none has come for this long.
pub const SETTLE: Duration = Duration::from_secs(1);

/// If all voters of the stalled run have come, it is most likely about to go on by itself, as when a split has healed.
/// It gets this long, which covers dialling every lane again.
const RECOVERY: Duration = Duration::from_secs(3);

/// The offers, sorted out.
pub struct Planner<'a> {
    pub now: Time,
    pub cx: Context<'a>,
    pub entries: &'a [Arc<Entry>],
    pub clocks: &'a Clocks,
    pub settings: &'a Settings,
    pub layout: Arc<Layout>,
    pub generation: Generation,
    pub head: Head,
    pub restarts: u32,
    /// The newest among the offers.
    pub lineage: Lineage,
    /// The seats that are no electors, if enough of those have come to show that.
    pub retired: Option<Bits>,
    /// The seats that take no part, and those of them that are not known to be dead.
    pub away: Bits,
    pub absent: Vec<Seat>,
    /// The job's checkpoints: see [`super::files`].
    pub files: Option<Listing>,
}

/// The agent of each place.
type Places<'a> = Vec<Option<&'a Entry>>;

/// What a run lacks if some places stay vacant.
#[derive(Default)]
struct Shortfall {
    places: Bits,
    /// The ranks of the replicas that have a rank there.
    missing: Bits,
    /// For [`View::closed`].
    closed: Bits,
}

pub(super) fn require(condition: bool, need: Need) -> Result<(), Need> {
    condition.then_some(()).ok_or(need)
}

impl<'a> Planner<'a> {
    pub fn aim(&self) -> Result<Aim, Need> {
        let count = Count::new(&self.layout, self.settings);
        require(self.retired.is_some() || count.outnumbers(self.absent.len()), Need::AbsentHosts)?;
        let rests_on_word = self.retired.is_none() && !count.outnumbers(self.away.len() as usize);
        self.heed_signs(rests_on_word)?;
        match (self.head.state, self.settings.replica_size) {
            (None, _) => self.begin(),
            (Some(_), None) => self.end_plain_run(&count),
            (Some(newest), Some(shards)) => self.go_on(newest, shards, &count),
        }
    }

    /// A run from nothing needs every rank, but for the replicas that it may do without and that lack a host.
    pub(super) fn begin(&self) -> Result<Aim, Need> {
        if let Some(launch) = self.cx.launch {
            require(!self.may_pass_over_a_holder() || self.has_given_up(), Need::History)?;
            let is_known = self.head.generation > 0;
            require(is_known || self.have_lacked_all_for(launch.host_timeout), Need::Time)?;
        }
        let mut places = self.seat_holders(None);
        self.seat_spares(&mut places, false)?;
        let shortfall = self.shortfall_at_start(&places)?;
        if let Some(launch) = self.cx.launch.filter(|_| !shortfall.places.is_empty()) {
            let is_due = |place| self.has_lacked_for(self.seat_of(place), launch.host_timeout);
            require(
                shortfall.places.iter().all(is_due) && self.has_been_calm_for(SETTLE),
                Need::Time,
            )?;
        }
        let seated = (0..).zip(&places).filter_map(|(place, it)| Some((&(*it)?.addr, place)));
        let seated = BTreeMap::<_, Host>::from_iter(seated);
        let is_as_told = |entry: &Entry| {
            entry.offer.place == seated.get(&entry.addr).copied() && self.is_up_to_date(entry)
        };
        if self.cx.launch.is_some() && !self.entries.iter().all(|entry| is_as_told(entry)) {
            let only_from = self.only_from();
            return Ok(Aim::Seat(Seating { only_from, ..self.seating(&places, self.restarts) }));
        }
        let members = self.members(&places, |it| !shortfall.missing.contains(it.rank));
        let expected = self.settings.world_size - shortfall.missing.len();
        require(members.len() == expected as usize, Need::Ranks)?;
        let is_short = !shortfall.places.is_empty();
        let origin = Origin { is_short, ..self.origin(None, self.restarts > 0) };
        let view = View { closed: shortfall.closed, ..self.view(&places, &members, origin) };
        self.begin_from_files(view.with_settings(self.settings))
    }

    /// Whether an absent host may hold the state of a run that those who are here have all forgotten. A host with an empty
    /// disk looks like one that was never in the job, so only the way in which the launchers were started can rule that out.
    fn may_pass_over_a_holder(&self) -> bool {
        let sure = self.entries.iter().filter(|it| !it.offer.may_have_forgotten).count();
        // If the job has gone back, a few hosts that remember only that may have been absent from the next run.
        let are_few = Count::new(&self.layout, self.settings).outnumbers(sure);
        let is_ruled_out = sure == self.entries.len() || self.head.generation > 0 && !are_few;
        let is_ruled_out = is_ruled_out && !self.shows_a_forgotten_run();
        self.settings.replica_size.is_some() && !self.absent.is_empty() && !is_ruled_out
    }

    /// A plain job has no state to offer, so the only way on is to start all ranks again.
    fn end_plain_run(&self, count: &Count) -> Result<Aim, Need> {
        let launch = self.cx.launch.ok_or(Need::Ranks)?;
        let is_broken = self.current().any(|entry| entry.offer.is_broken);
        let votes = |entry: &Option<&Entry>| entry.is_some_and(|entry| entry.offer.votes);
        if !is_broken {
            let voters = self.current().filter(|entry| entry.offer.votes).count();
            let may_vote = voters + self.absent.len();
            let is_outvoted = |view: &View| 2 * may_vote < view.agents.iter().flatten().count();
            let is_past_help = count.are_too_few_to_change_a_view(may_vote)
                || self.cx.view.is_none_or(is_outvoted);
            // Offers find their way round a broken path that may hold a view change up.
            let has_given_up = self.have_lacked_all_for(self.give_up_after())
                && (!self.absent.is_empty() || self.has_been_calm_for(self.give_up_after()));
            require(is_past_help || has_given_up, Need::State)?;
            let could_recover = self.seat_holders(None).iter().all(votes);
            require(!could_recover, Need::Time)?;
            // The surviving ranks hold the program's progress. They get errors, and may save it. This comes before any wait
            // for time, since that puts off the moment at which launchers give up.
            let has_survivors = self.current().any(|it| it.offer.goes_back == GoesBack::Never);
            require(launch.restarts_job || !has_survivors, Need::Quorum)?;
            require(self.has_been_calm_for(RECOVERY), Need::Time)?;
        }
        require(self.absent.is_empty() || self.has_been_calm_for(SETTLE), Need::Time)?;
        require(self.entries.iter().all(|entry| entry.offer.departed_at.is_none()), Need::Ranks)?;
        let aim = self.go_back()?;
        require(is_broken || launch.restarts_job || self.absent.is_empty(), Need::State)?;
        Ok(aim)
    }

    pub(super) fn go_back(&self) -> Result<Aim, Need> {
        let mut places = self.seat_holders(None);
        self.seat_spares(&mut places, true)?;
        self.shortfall_at_start(&places)?;
        Ok(Aim::Seat(self.seating(&places, self.restarts.saturating_add(1))))
    }

    fn go_on(&self, newest: StateName, shards: u32, count: &Count) -> Result<Aim, Need> {
        let is_unsettled = self.entries.iter().any(|entry| self.is_unsettled(entry));
        let is_complete = self.absent.is_empty() && !is_unsettled;
        let is_over = self.current().any(|entry| entry.offer.is_over);
        let all_vote = self.seat_holders(None).iter().all(|it| it.is_some_and(|it| it.offer.votes));
        let calm = match (is_over, all_vote) {
            (true, _) if is_complete => Duration::ZERO,
            (false, true) => RECOVERY,
            _ => SETTLE,
        };
        require(self.has_been_calm_for(calm), Need::Time)?;

        let may_go_back =
            self.cx.launch.is_some_and(|it| it.restarts_job || self.started_too_soon())
                && !self.is_ending(shards);
        if self.current().any(|entry| entry.offer.is_broken) {
            return if may_go_back { self.go_back() } else { Ok(self.end(newest, shards)) };
        }
        let is_sure = self.without_memory() < count.to_commit || self.is_anchored(count);
        let is_enough = self.is_whole(newest, shards) && !self.awaits_silent(newest, shards);
        if is_sure && !self.shows_a_later_checkpoint(shards) && is_enough {
            return self.resume(newest, shards, false);
        }
        require(is_complete || self.has_given_up(), Need::State)?;
        if self.settings.checkpoints.is_some()
            && !self.is_ending(shards)
            && let Some(aim) = self.fall_back_on_files(newest, shards, may_go_back)?
        {
            return Ok(aim);
        }
        // Anything newer is dead or given up, so ending the job would only destroy the best state that there is.
        if self.is_whole(newest, shards) {
            return self.resume(newest, shards, true);
        } else if !may_go_back {
            return Ok(self.end(newest, shards));
        }
        match self.best_held(shards) {
            Some(best) => self.resume(best, shards, true),
            None => self.go_back(),
        }
    }

    /// Whether the job may do without whatever state the absent hosts hold. What came after a checkpoint can be computed
    /// again. To give up all there is takes the operator's word.
    fn has_given_up(&self) -> bool {
        let Some(launch) = self.cx.launch.filter(|it| it.restarts_job) else { return false };
        let shards = self.settings.replica_size.unwrap_or(1);
        let has_checkpoint =
            self.files.as_ref().is_some_and(|it| it.whole(shards).next().is_some())
                || self.cx.sees_checkpoint
                    && self.entries.iter().all(|it| it.offer.place.is_none());
        (launch.give_up_after.is_some() || has_checkpoint)
            && self.have_lacked_all_for(self.give_up_after())
    }

    /// See [`Units::await_silent`]. Once all of the state is in files, every replica may start again.
    fn awaits_silent(&self, state: StateName, shards: u32) -> bool {
        let is_tied = self.entries.iter().any(|it| it.offer.launch.is_some_and(|it| it.is_tied));
        let places = self.seat_holders(Some(state));
        let holders = self.members(&places, |it| it.holding.has(state));
        let heard = Bits::from_iter(holders.iter().map(|it| it.rank));
        let silent = (0..).zip(self.layout.hosts()).filter(|&(place, _)| {
            places[place as usize].is_none() && self.absent.contains(&self.seat_of(place))
        });
        let may_hold = heard.iter().chain(silent.flat_map(|it| it.1.iter().copied())).collect();
        Units::new(Some(shards), is_tied).await_silent(&may_hold, |it| heard.contains(it))
            && self.files.as_ref().is_none_or(|it| it.shards_of(state).len() < shards)
    }

    /// The root may be a spare, which doesn't know what the program has passed to `init`.
    pub(super) fn timeout(&self) -> Duration {
        let of_ranks = self.entries.iter().filter_map(|entry| entry.offer.timeout);
        of_ranks.max().unwrap_or(self.cx.timeout)
    }

    pub(super) fn give_up_after(&self) -> Duration {
        self.cx.launch.and_then(|it| it.give_up_after).unwrap_or(self.timeout() / 2)
    }

    /// The best whole state that some rank holds.
    pub(super) fn best_held(&self, shards: u32) -> Option<StateName> {
        let held = self.current().flat_map(|entry| &entry.offer.ranks);
        let mut states = Vec::from_iter(held.filter_map(|it| it.holding.state));
        states.sort_by_key(|&it| (!it.count, !it.generation, it.epoch, it.run));
        states.dedup();
        states.into_iter().find(|&state| self.is_whole(state, shards))
    }

    /// Whether the job's work seems to be done, so that none of it may be done again.
    fn is_ending(&self, shards: u32) -> bool {
        let newest = self.head.state.unwrap_or_default();
        // A rank may leave once it has the last commit, a moment before another host has that.
        let departures = self.current().filter_map(|entry| entry.offer.departed_at);
        let is_finishing = departures.max().is_some_and(|at| at.saturating_add(1) >= newest.count);
        is_finishing || self.has_trained(newest, shards)
    }

    /// How many hosts may have voted for a commit of which no offer knows. If they were too few to commit, every commit had
    /// a vote from some host that is here and remembers, so at most the last is unknown here.
    fn without_memory(&self) -> usize {
        let booted = self
            .entries
            .iter()
            .filter(|it| !self.remembers(it) || it.offer.is_astray(self.lineage));
        booted.count() + self.away.iter().filter(|&seat| !self.is_retired(seat)).count()
    }

    fn is_retired(&self, seat: Seat) -> bool {
        self.retired.as_ref().is_some_and(|retired| retired.contains(seat))
    }

    /// Whether the agents that are here show that the newest view is the last, and that they know of its commits.
    fn is_anchored(&self, count: &Count) -> bool {
        let in_run = || {
            self.current()
                .map(|it| &it.offer)
                .filter(|it| it.known.generation == self.head.generation)
        };
        let newest = in_run().filter_map(|offer| offer.epoch).max();
        let anchors =
            Vec::from_iter(in_run().filter(|it| it.epoch == newest).filter_map(|it| it.anchor));
        // No later view was chosen without half of the voters, and no later run has formed without so many hosts.
        anchors.iter().any(|it| it.blocks_commits && 2 * anchors.len() >= it.voters as usize)
            && !count.outnumbers(anchors.len())
    }

    /// A run whose members are the ranks that hold this state. All others are admitted later, and heal.
    pub(super) fn resume(
        &self,
        state: StateName,
        shards: u32,
        went_back: bool,
    ) -> Result<Aim, Need> {
        let mut places = self.seat_holders(Some(state));
        let spares_wait = self.seat_spares(&mut places, false);
        let Some(Shortfall { places: vacant, closed, .. }) = self.shortfall(&places, shards) else {
            return spares_wait.and(Err(Need::MoreHosts));
        };
        // A view change would leave a silent host out after `patience`, and costs less than a new run.
        let wait = self.settings.patience + SETTLE;
        require(vacant.iter().all(|it| self.has_lacked_for(self.seat_of(it), wait)), Need::Time)?;

        let members = self.members(&places, |rank| rank.holding.has(state));
        let mut view = self.view(&places, &members, self.origin(Some(state), went_back));
        let replicas = Replicas::first(self.shape(shards), &view.member_ranks(), None);
        let stored = self.stored_beside(&members, state, shards);
        let replicas = replicas.with_files(view.member_ranks(), stored);
        (view.unbroken, view.closed) = (Bits::default(), closed);
        Ok(Aim::Run(Arc::new(view.with_state(state, replicas))))
    }

    /// Only a replica can be added later, and only a hostfile says which ranks the missing hosts would have.
    fn shortfall_at_start(&self, places: &Places) -> Result<Shortfall, Need> {
        if places.iter().all(Option::is_some) {
            return Ok(Shortfall::default());
        }
        let shards =
            self.cx.launch.and(self.settings.replica_size).filter(|_| !self.started_too_soon());
        shards.and_then(|shards| self.shortfall(places, shards)).ok_or(Need::MoreHosts)
    }

    /// Whether the last run began short, and has ended before its first commit. Its program may call on every rank as it sets
    /// up, so the next run waits for them all.
    fn started_too_soon(&self) -> bool {
        let origin = self.cx.view.map(|view| view.origin).filter(|it| it.is_short);
        let began_at = origin.map(|it| it.state.unwrap_or_default().count);
        self.head.state.is_some_and(|state| Some(state.count) == began_at)
    }

    /// Nothing if the run could not commit without the vacant places, or could not change its view.
    fn shortfall(&self, places: &Places, shards: u32) -> Option<Shortfall> {
        let Settings { world_size, max_missing, .. } = *self.settings;
        let vacant: Bits = (0..).zip(places).filter(|it| it.1.is_none()).map(|it| it.0).collect();
        let ranks_of = |place: Host| self.layout.hosts()[place as usize].iter().copied();
        let hostless: Bits = vacant.iter().flat_map(ranks_of).collect();
        let replicas: Bits = hostless.iter().map(|rank| rank / shards).collect();
        let missing: Bits = (0..world_size).filter(|it| replicas.contains(it / shards)).collect();
        // The view has to be able to change, so it must be home to most of the ranks that may be alive.
        let is_gone = |seat| {
            self.away.contains(seat) && (self.is_retired(seat) || !self.absent.contains(&seat))
        };
        let dead = vacant.iter().filter(|&it| is_gone(self.seat_of(it)));
        let housed = world_size - hostless.len();
        let closed: Bits = dead.filter(|_| 2 * housed <= world_size).flat_map(ranks_of).collect();
        let can_commit = missing.len() <= max_missing && missing.len() < world_size;
        (can_commit && 2 * housed > world_size - closed.len()).then_some(Shortfall {
            places: vacant,
            missing,
            closed,
        })
    }

    /// A run that commits nothing, and tells every rank why.
    pub(super) fn end(&self, newest: StateName, shards: u32) -> Aim {
        let has_finished = self.covers(shards, |offer| &offer.finished);
        let ending = if has_finished { Ending::Finished } else { Ending::StateLost };
        let places = self.seat_holders(Some(newest));
        let origin = self.origin(Some(newest), false);
        let view = self.view(&places, &self.members(&places, |_| true), origin);
        let replicas = Replicas::first(self.shape(shards), &view.member_ranks(), Some(ending));
        Aim::Run(Arc::new(view.with_state(newest, replicas)))
    }

    /// Whether all ranks that took part closed after the last commit, and failed only then.
    fn has_trained(&self, newest: StateName, shards: u32) -> bool {
        let closers: usize =
            self.current().map(|entry| entry.offer.failed_after_closing.0.len()).sum();
        let mut connected = self.current().flat_map(|entry| &entry.offer.ranks);
        closers as u32 >= self.settings.world_size.saturating_sub(self.settings.max_missing)
            && self.covers(shards, |offer| &offer.failed_after_closing)
            && !connected.any(|rank| rank.holding.known.state == Some(newest))
    }

    /// Whether the ranks that the offers list in one field include every shard.
    fn covers(&self, shards: u32, field: impl Fn(&Offer) -> &Ranks) -> bool {
        let ranks = self.current().flat_map(|entry| &field(&entry.offer).0);
        Bits::from_iter(ranks.map(|rank| rank % shards)).len() == shards
    }

    /// Gives each place to an agent that runs its ranks. Of two, the one with more last copies of `state`'s shards wins,
    /// or else the one with more copies.
    fn seat_holders(&self, state: Option<StateName>) -> Places<'a> {
        let holds = |it: &&Offered| state.is_some_and(|state| it.holding.has(state));
        let shards = self.settings.replica_size.unwrap_or(1);
        let mut copies = BTreeMap::<Rank, u32>::new();
        for holder in self.entries.iter().flat_map(|it| self.ranks_of(it)).filter(holds) {
            *copies.entry(holder.rank % shards).or_default() += 1;
        }
        let merit = |entry: &Entry| {
            let ranks = self.ranks_of(entry);
            (
                ranks.iter().filter(holds).filter(|it| copies[&(it.rank % shards)] == 1).count(),
                ranks.iter().filter(holds).count(),
                self.is_up_to_date(entry),
                entry.offer.votes,
                ranks.len(),
            )
        };
        let mut places: Places = vec![None; self.layout.hosts().len()];
        for entry in self.entries {
            if let Some(place) = entry.place_in(&self.layout).map(|it| &mut places[it as usize])
                && place.is_none_or(|rival| merit(rival) < merit(entry))
            {
                *place = Some(entry);
            }
        }
        places
    }

    /// Gives vacant places to agents that have none, and that hold no state unless `all_start_again`. Fails if some
    /// place stays vacant only because its last host still has time to return.
    fn seat_spares(&self, places: &mut Places<'a>, all_start_again: bool) -> Result<(), Need> {
        let Some(launch) = self.cx.launch else { return Ok(()) };
        let seated = BTreeSet::from_iter(places.iter().flatten().filter_map(|it| it.offer.seat()));
        let is_free = |entry: &Entry| {
            let holds = self.ranks_of(entry).iter().any(|it| it.holding.state.is_some());
            all_start_again
                || !holds && !entry.offer.is_unsettled && entry.offer.finished.0.is_empty()
        };
        let spares = self.entries.iter().filter(|entry| is_free(entry));
        let mut spares =
            BTreeMap::from_iter(spares.filter_map(|it| Some((it.offer.seat()?, &**it))));
        spares.retain(|seat, _| !seated.contains(seat));
        let mut outcome = Ok(());
        for (place, agent) in (0..).zip(places).filter(|(_, agent)| agent.is_none()) {
            let (last, needed) = (self.seat_of(place), launch.slots[place as usize]);
            let slots = |seat: Seat| launch.slots.get(seat as usize).copied().unwrap_or(0);
            let fit = spares.keys().copied().filter(|&seat| slots(seat) >= needed);
            let Some(seat) = fit.min_by_key(|&seat| (seat != last, slots(seat))) else { continue };
            match all_start_again || self.has_lacked_for(last, launch.host_timeout) {
                true => *agent = spares.remove(&seat),
                false => outcome = Err(Need::Time),
            }
        }
        outcome
    }

    /// Whether the agents that would get places hold every shard of this state that has no file.
    pub(super) fn is_whole(&self, state: StateName, shards: u32) -> bool {
        let holders = self.members(&self.seat_holders(Some(state)), |it| it.holding.has(state));
        let stored = self.stored_beside(&holders, state, shards);
        let held = holders.iter().map(|it| it.rank % shards);
        Bits::from_iter(held.chain(stored.iter())).len() == shards
    }

    /// The shards of a state that have files, unless its holders need none.
    fn stored_beside(&self, holders: &[&Offered], state: StateName, shards: u32) -> Bits {
        let held = Bits::from_iter(holders.iter().map(|it| it.rank % shards));
        let files = self.files.as_ref().filter(|_| held.len() < shards && !self.is_ending(shards));
        files.map(|files| files.shards_of(state)).unwrap_or_default()
    }

    /// The ranks that run in the places which their agents get, and that pass the test.
    fn members(&self, places: &Places<'a>, test: impl Fn(&Offered) -> bool) -> Vec<&'a Offered> {
        let seated = (0..).zip(places).filter_map(|(place, entry)| Some((place, (*entry)?)));
        let ranks = seated.flat_map(|(place, entry)| {
            self.ranks_of(entry).iter().filter(move |it| self.layout.home(it.rank) == place)
        });
        ranks.filter(|it| test(it)).collect()
    }

    fn view(&self, places: &Places, members: &[&Offered], origin: Origin) -> View {
        let agents = places.iter().map(|entry| entry.map(|entry| entry.addr.clone())).collect();
        let members = members.iter().map(|it| (it.rank, it.incarnation));
        View::of_origin(
            origin,
            self.layout.clone(),
            agents,
            members,
            self.seating(places, self.restarts),
        )
    }

    fn origin(&self, state: Option<StateName>, went_back: bool) -> Origin {
        // An absent host may know of one more view than any that is here.
        let last = self.entries.iter().filter_map(|entry| entry.offer.epoch).max();
        let epoch = last.map_or(0, |last| last.saturating_add(2));
        Origin {
            lineage: self.lineage,
            generation: self.generation,
            epoch,
            state,
            went_back,
            has_founders: false,
            is_short: false,
            is_later_job: self.current().any(|it| it.offer.is_later_job),
        }
    }

    fn seating(&self, places: &Places, restarts: u32) -> Seating {
        let seat = |(place, entry): (Host, &Option<&Entry>)| {
            entry.and_then(|entry| entry.offer.seat()).unwrap_or(self.seat_of(place))
        };
        Seating { restarts, only_from: None, seats: (0..).zip(places).map(seat).collect() }
    }

    pub(super) fn shape(&self, shards: u32) -> (u32, u32, u32) {
        (self.settings.world_size, shards, self.settings.max_missing)
    }

    /// The seat that had a place last.
    fn seat_of(&self, place: Host) -> Seat {
        self.cx.seating.and_then(|it| it.seats.get(place as usize).copied()).unwrap_or(place)
    }

    /// Whether an agent has followed the job each time that it went back, and has the job's settings if it has any.
    fn is_up_to_date(&self, entry: &Entry) -> bool {
        entry.offer.launch.is_none_or(|launch| launch.restarts == self.restarts)
            && !entry.offer.is_astray(self.lineage)
            && entry.offer.settings.as_ref().is_none_or(|settings| settings == self.settings)
    }

    /// The agents that know of the newest run.
    pub(super) fn current(&self) -> impl Iterator<Item = &'a Entry> {
        let is_current = |entry: &&Entry| {
            self.is_up_to_date(entry)
                && (entry.offer.known.generation == self.head.generation || !entry.offer.is_broken)
        };
        self.entries.iter().map(|entry| &**entry).filter(is_current)
    }

    pub(super) fn ranks_of(&self, entry: &'a Entry) -> &'a [Offered] {
        let fits = entry.offer.ranks.last().is_none_or(|it| it.rank < self.settings.world_size);
        if fits && self.is_up_to_date(entry) { &entry.offer.ranks } else { &[] }
    }

    /// Whether all ranks of an agent's place have come to it, and pass the test.
    fn has_all_ranks(&self, entry: &'a Entry, test: impl Fn(&Offered) -> bool) -> bool {
        let place = entry.place_in(&self.layout).map(|it| &self.layout.hosts()[it as usize]);
        let ranks = self.ranks_of(entry).iter().filter(|it| test(it));
        place.is_some_and(|place| ranks.count() == place.len())
    }

    /// Whether the agent or its ranks would know of any commit that their host has voted for, or of the one before it.
    fn remembers(&self, entry: &'a Entry) -> bool {
        entry.offer.remembers || self.has_all_ranks(entry, |it| it.holding.known.generation > 0)
    }

    /// Whether some rank of this agent's may hold a state, or have finished, without its knowing.
    fn is_unsettled(&self, entry: &'a Entry) -> bool {
        let has_no_witness = entry.offer.launch.is_none() && entry.offer.place.is_none();
        entry.offer.is_unsettled || has_no_witness && !self.has_all_ranks(entry, |_| true)
    }

    fn has_lacked_for(&self, seat: Seat, time: Duration) -> bool {
        let since = self.clocks.lacking.get(&seat).filter(|_| self.absent.contains(&seat));
        since.is_none_or(|&since| self.now - since >= time)
    }

    fn have_lacked_all_for(&self, time: Duration) -> bool {
        self.clocks.lacking.values().all(|&since| self.now - since >= time)
    }

    pub(super) fn has_been_calm_for(&self, time: Duration) -> bool {
        self.now - self.clocks.agents.1 >= time
    }
}
