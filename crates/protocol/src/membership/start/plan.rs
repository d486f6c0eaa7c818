//! A plan, and the facts from which the root of a formation makes one: who is absent, and for how long.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::census::{self, Census};
use super::count::Count;
use super::planner::Planner;
use super::roster::{Entry, Offer, Roster};
use crate::membership::deaths::Deaths;
use crate::types::MAX_SEATS;
use crate::view::{Layout, View};
use crate::{
    AgentId, Bits, Electors, Generation, Head, Launch, Lineage, Listing, MAX_HOSTS, Need,
    PeerAddress, Seat, Seating, Settings, Stall, Time, digest,
};

/// A host that is passed over may yet save its state, and checkpoints are ordered by their generations alone. So a run that
/// can't know that host's generation skips more than its job could have used since the last save.
const LEAP: Generation = 10_000;

/// What all agents of a roster are asked to consent to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// A digest of all the rest. It names the run, if there is one.
    pub id: u64,
    pub lineage: Lineage,
    pub generation: Generation,
    /// The seats that take no part. All others are its electors.
    pub retired: Bits,
    /// It relies on the word of the last term's electors that no later one has begun.
    pub counts_on_electors: bool,
    /// Some of its electors were none of that term.
    pub adds_electors: bool,
    /// The root that made it, which alone gives the word to start.
    pub author: PeerAddress,
    /// The agents, ascending, each with the version of the offer that the plan relies on.
    pub offers: Vec<(AgentId, u64)>,
    pub settings: Settings,
    /// The longest `timeout` of any rank.
    pub timeout: Duration,
    pub aim: Aim,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Aim {
    /// A run begins, with this view.
    Run(Arc<View>),
    /// No state is kept. Launchers start the ranks of these places, and those then form a run from nothing.
    Seat(Seating),
    /// The same, for a job whose hosts died before any rank had told its settings. The plan's are only a guess.
    SeatFirst(Seating),
}

impl Plan {
    /// An agent's position among the offers, and its offer's version.
    pub fn find(&self, agent: AgentId) -> Option<(u32, u64)> {
        let at = self.offers.binary_search_by_key(&agent, |offer| offer.0).ok()?;
        Some((at as u32, self.offers[at].1))
    }

    /// Gives the plan its id, and its run that name and its electors.
    fn seal(&mut self, entries: &[Arc<Entry>]) {
        self.id = digest(self);
        let Aim::Run(view) = &mut self.aim else { return };
        let (view, retired) = (Arc::make_mut(view), self.retired.clone());
        let voters = view.voting_seats();
        let agents = entries.iter().filter_map(|it| Some((it.offer.seat()?, it.addr.id)));
        let spares = agents.filter(|&(seat, _)| !voters.contains(seat)).collect();
        view.electors = Electors { since: 0, retired: retired.minus(&voters), spares };
        view.origin.lineage = self.lineage;
        view.name(self.id);
    }

    /// Whether a plan from outside is sound.
    pub fn fits(&self) -> bool {
        let aim_fits = match &self.aim {
            Aim::Run(view) => {
                let is_first = view.epoch == view.origin.epoch && view.run == self.id;
                is_first
                    && (view.origin.lineage, view.origin.generation)
                        == (self.lineage, self.generation)
                    && view.suits(&self.settings)
            }
            Aim::Seat(seating) | Aim::SeatFirst(seating) => {
                seating.seats.len() <= MAX_HOSTS as usize
            }
        };
        aim_fits
            && self.retired.fits(MAX_SEATS)
            && self.settings.fit()
            && self.author.fits()
            && self.generation < Generation::MAX
    }
}

/// The root's clocks. A new root starts them again, which only makes it wait longer.
#[derive(Default)]
pub struct Clocks {
    /// Since when each seat has been absent, or has had ranks that are not accounted for.
    pub lacking: BTreeMap<Seat, Time>,
    /// A digest of the agents that have come, and since when they have been the same.
    pub agents: (u64, Time),
}

/// What the root knows besides the offers.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub launch: Option<&'a Launch>,
    /// Its own newest view and seating, which need not be the job's newest.
    pub view: Option<&'a View>,
    pub seating: Option<&'a Seating>,
    /// Its own settings, which come from the environment until a rank or the job has told others.
    pub guess: &'a Settings,
    /// Its own `timeout`, which is only the environment's if it has no ranks.
    pub timeout: Duration,
    /// Its own launcher has seen a whole checkpoint.
    pub sees_checkpoint: bool,
}

/// The plan for these offers, or else what has to happen first. `promised` is the author's newest consent.
pub fn decide(
    now: Time,
    roster: &Roster,
    (author, promised): (&PeerAddress, Generation),
    cx: Context,
    clocks: &mut Clocks,
) -> Result<Plan, Stall> {
    let entries = roster.entries();
    let offers = || entries.iter().map(|entry| &entry.offer);
    let count_of = |layout: &Layout| Some(Count::new(layout, roster.settings()?));
    let by_hostfile = cx.launch.and_then(|it| count_of(&Layout::new(it.layout())?));
    let Some(lineage) = census::newest_lineage(entries, by_hostfile.as_ref()) else {
        return Err(Stall { need: Need::Choice, absent: Vec::new() });
    };
    let (restarts, head) = find_head(entries, lineage);
    let mut deaths = Deaths::default();
    offers().for_each(|offer| _ = deaths.merge(&offer.deaths));
    // Spares can't wait for a rank to tell the settings if the hosts that would have started one are dead.
    let is_guess = roster.settings().is_none()
        && cx.launch.is_some()
        && head.state.is_none()
        && !deaths.is_empty();
    let settings = roster.settings().or(is_guess.then_some(cx.guess));
    let layout = settings.and_then(|settings| find_layout(roster, settings, cx, head));
    let (seats, present) = find_present(entries, cx, head, layout.as_deref());
    let census = Census::new(seats, &present, lineage, &deaths);
    let count = settings.zip(layout.as_deref()).map(|(settings, it)| Count::new(it, settings));
    let by_electors =
        settings.zip(layout.as_deref()).is_some_and(|(settings, it)| census.suffices(it, settings));
    let away = Bits::below(seats).minus(&present.iter().map(|it| it.0).collect());
    // A seat that died may have been let in again since, unless the electors show that nobody has. If the job has yet to run,
    // and the seats that are away are too few to begin it, there was nothing to let it into.
    let mut absent = Vec::from_iter(away.iter().filter(|&seat| !deaths.is_evicted(seat)));
    let are_few = count.as_ref().is_none_or(|it| it.outnumbers(absent.len()));
    let stay_dead = by_electors || are_few && head.generation == 0;
    absent.retain(|&seat| !(stay_dead && deaths.contains(seat)));
    let unsettled = offers().filter(|offer| offer.is_unsettled).filter_map(|offer| offer.seat());
    clocks.update(now, entries, absent.iter().copied().chain(unsettled).collect());

    let is_done = |offer: &Offer| {
        let slots = cx.launch.zip(offer.place).and_then(|(it, place)| it.slots.get(place as usize));
        slots.is_some_and(|&slots| offer.finished.0.len() == slots as usize)
    };
    if head.state.is_none() && offers().any(is_done) {
        return Err(Stall { need: Need::Nothing, absent });
    }
    let settings = settings.filter(|_| !is_guess || absent.is_empty());
    let (Some(settings), Some(layout)) = (settings, layout) else {
        return Err(Stall {
            need: if absent.is_empty() { Need::Ranks } else { Need::AbsentHosts },
            absent,
        });
    };
    let newest = offers().map(|offer| offer.promised.max(offer.known.generation)).max();
    let files = roster.files(settings);
    let signed = offers().filter_map(|offer| Some(offer.files.as_ref()?.signs().newest())).max();
    let newest = newest.max(files.as_ref().map(Listing::generation)).max(signed);
    let mut generation = newest.unwrap_or(0).max(promised).saturating_add(1);
    if let Some(files) = files.as_ref().filter(|_| !away.is_empty())
        && !(by_electors && head.state.is_some())
    {
        generation = generation.max(files.generation().max(head.generation).saturating_add(LEAP));
    }
    let mut planner = Planner {
        now,
        cx,
        entries,
        clocks,
        settings,
        layout,
        generation,
        head,
        restarts,
        lineage,
        retired: by_electors.then_some(census.retired),
        away: away.clone(),
        absent,
        files,
    };
    planner.head = planner.head_by_files();
    let aim = planner.aim().map_err(|need| Stall { need, absent: planner.absent.clone() })?;
    let aim = match aim {
        Aim::Seat(seating) if is_guess => Aim::SeatFirst(seating),
        aim => aim,
    };
    let offers = roster.versions();
    // Otherwise a host that is away may know of greater numbers.
    let is_in_order = lineage.id != 0 && (by_electors || away.is_empty()) || cx.launch.is_none();
    let id = digest(&(&offers, generation)) | 1;
    let family = if lineage.id == 0 { id } else { lineage.family };
    let born = Lineage { id, parent: lineage.id, family, born: generation };
    let mut plan = Plan {
        id: 0,
        lineage: if is_in_order { lineage } else { born },
        generation,
        retired: away,
        counts_on_electors: by_electors
            || entries.iter().any(|it| it.offer.lineage().is_foreign_to(lineage)),
        adds_electors: !is_in_order || !by_electors || census.here.len() as usize != entries.len(),
        author: author.clone(),
        offers,
        settings: settings.clone(),
        timeout: planner.timeout(),
        aim,
    };
    plan.seal(entries);
    // The offers are the word of other processes, and the author must not carry out what the rest would refuse.
    if plan.fits() { Ok(plan) } else { Err(Stall { need: Need::Ranks, absent: planner.absent }) }
}

/// How often the newest lineage has gone back, and the newest state that is known since.
fn find_head(entries: &[Arc<Entry>], lineage: Lineage) -> (u32, Head) {
    let offers = || entries.iter().map(|entry| &entry.offer).filter(|it| !it.is_astray(lineage));
    let kin = offers().filter(|offer| !offer.lineage().is_foreign_to(lineage));
    let restarts = kin.filter_map(|offer| Some(offer.launch?.restarts)).max().unwrap_or(0);
    let since_then = offers().filter(|offer| offer.launch.is_none_or(|it| it.restarts == restarts));
    (restarts, since_then.fold(Head::default(), |head, offer| head.newer(offer.known)))
}

/// Which ranks share a host: as the hostfile says, or the job's last view, or else the ranks themselves if all have come.
fn find_layout(
    roster: &Roster,
    settings: &Settings,
    cx: Context,
    head: Head,
) -> Option<Arc<Layout>> {
    let world_size = settings.world_size as usize;
    let layout = match (cx.launch, cx.view.filter(|_| head.state.is_some())) {
        (Some(launch), _) => Arc::new(Layout::new(launch.layout())?),
        (None, Some(view)) => view.layout.clone(),
        (None, None) => {
            let offers = || roster.entries().iter().map(|entry| &entry.offer.ranks);
            (offers().map(Vec::len).sum::<usize>() == world_size).then_some(())?;
            let hosts = offers().filter(|ranks| !ranks.is_empty());
            Arc::new(Layout::new(hosts.map(|it| it.iter().map(|it| it.rank).collect()).collect())?)
        }
    };
    (layout.hosts().iter().map(Vec::len).sum::<usize>() == world_size).then_some(layout)
}

/// How many seats the job has, and the offers that account for one.
fn find_present<'a>(
    entries: &'a [Arc<Entry>],
    cx: Context,
    head: Head,
    layout: Option<&Layout>,
) -> (u32, Vec<(Seat, &'a Offer)>) {
    match (cx.launch, layout) {
        (Some(launch), _) => {
            let seated = entries.iter().filter_map(|it| Some((it.offer.seat()?, &it.offer)));
            (launch.slots.len() as u32, seated.collect())
        }
        (None, None) => (0, Vec::new()),
        // Anybody may start a place's ranks anywhere. That the place's last agent is dead is known only to a new one which
        // listens where that did, or to which its ranks have come.
        (None, Some(layout)) => {
            let succeeds = |entry: &Entry, last: &PeerAddress| {
                !entry.offer.is_behind_nat
                    && entry.addr.rails.iter().any(|rail| last.rails.contains(rail))
                    || entry.offer.place.is_none()
                        && entry.offer.ranks.iter().any(|it| it.holding.known.generation > 0)
            };
            let present = entries.iter().filter_map(|entry| {
                let place = entry.place_in(layout)?;
                let last = cx.view.filter(|_| head.state.is_some()).and_then(|it| it.agent(place));
                last.is_none_or(|last| succeeds(entry, last)).then_some((place, &entry.offer))
            });
            (layout.hosts().len() as u32, present.collect())
        }
    }
}

impl Clocks {
    fn update(&mut self, now: Time, entries: &[Arc<Entry>], lacking: BTreeSet<Seat>) {
        let since = |seat| (seat, self.lacking.get(&seat).copied().unwrap_or(now));
        self.lacking = lacking.into_iter().map(since).collect();
        let agents = digest(&Vec::from_iter(entries.iter().map(|entry| entry.addr.id)));
        if self.agents.0 != agents {
            self.agents = (agents, now);
        }
    }
}
