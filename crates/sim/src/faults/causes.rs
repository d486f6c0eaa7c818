//! Slow is not dead: every rank that a view drops, and every agent that it evicts, must have given cause.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::view::View;
use driftsum_protocol::{AgentId, Host, Incarnation, Rank, Step, Time};

use super::{Rule, Verdict, require};
use crate::memory::Call;
use crate::memory::symbolic::Symbolic;
use crate::net::Impairment;
use crate::world::{Trouble, World};

/// What an outage may cost on top of its length. TCP doubles its timeout, so a link stays silent for up to twice as
/// long as it was dead, plus the first timeout.
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);

/// How long after its last news of a rank an agent without any has gone.
const FORGETFULNESS: Duration = Duration::from_secs(2);

/// A time during which a host could not be relied on to answer.
struct Outage {
    hosts: Vec<Host>,
    began: Time,
    ended: Option<Time>,
    /// Whether packets were lost, and not just held.
    lossy: bool,
}

impl Outage {
    fn silence(&self, now: Time) -> Duration {
        let length = self.ended.unwrap_or(now) - self.began;
        if self.lossy { 2 * length + FIRST_TIMEOUT } else { length }
    }
}

#[derive(Default)]
pub struct Causes {
    view: Option<Arc<View>>,
    outages: BTreeMap<usize, Outage>,
    /// The hosts at either end of a link that has been slow.
    slowed: BTreeSet<Host>,
    /// The hosts that have lost packets, or some of their rails.
    weakened: BTreeSet<Host>,
    /// When each step was called, in order of time.
    called: BTreeMap<(usize, Step), Vec<Time>>,
    filled: BTreeMap<(Incarnation, usize, Step), Time>,
    /// When each member was admitted, and with which cuts.
    admitted: BTreeMap<Incarnation, Arc<View>>,
}

impl Causes {
    pub fn began(&mut self, world: &World<Symbolic>, id: usize, trouble: &Trouble) {
        match trouble {
            Trouble::Network(Impairment::Loss { host, .. }) => self.weakened.extend(host),
            Trouble::Network(Impairment::Cut { from, rail: Some(_), .. }) => {
                self.weakened.extend(from);
            }
            _ => {}
        }
        let (hosts, lossy) = match trouble {
            Trouble::PauseHost(host) => (vec![*host], false),
            Trouble::Network(Impairment::Cut { from, to, rail, .. }) => {
                let dead_rails = self.dead_rails(rail.is_some());
                let spared = rail.is_some() && dead_rails < world.cluster.wiring.rails;
                if spared {
                    (Vec::new(), true)
                } else {
                    ([from.clone(), to.clone()].concat(), true)
                }
            }
            Trouble::Network(Impairment::Loss { host, .. }) => (Vec::from_iter(*host), true),
            Trouble::Network(Impairment::SlowPair { hosts, .. }) => {
                return self.slowed.extend(hosts);
            }
            Trouble::Network(Impairment::Slow { host, .. } | Impairment::Delay { host, .. }) => {
                return self.slowed.extend([host]);
            }
            _ => return,
        };
        self.outages.insert(id, Outage { hosts, began: world.now(), ended: None, lossy });
    }

    /// How many rails may have been dead so far, with a new one if `more`.
    fn dead_rails(&self, more: bool) -> usize {
        self.outages.values().filter(|outage| outage.lossy).count() + usize::from(more)
    }

    pub fn ended(&mut self, now: Time, id: usize) {
        self.outages.entry(id).and_modify(|outage| outage.ended = Some(now));
    }

    pub fn called(&mut self, now: Time, call: Call) {
        self.called.entry((call.group, call.step)).or_default().push(now);
    }

    pub fn filled(&mut self, now: Time, call: Call) {
        self.filled.insert((call.incarnation, call.group, call.step), now);
    }

    pub fn is_of_the_run(&self, view: &View) -> bool {
        self.view.as_ref().is_none_or(|latest| latest.run == view.run)
    }

    pub fn new_view(&mut self, world: &World<Symbolic>, view: Arc<View>) -> Verdict {
        for &member in view.members.iter().flatten() {
            self.admitted.entry(member).or_insert_with(|| view.clone());
        }
        let Some(old) = self.view.replace(view.clone()) else { return Ok(()) };
        let epoch = view.epoch;
        for (host, (was, is)) in (0..).zip(old.agents.iter().zip(&view.agents)) {
            let is_alive = was.as_ref().is_some_and(|card| world.agent(host) == Some(card.id));
            let has_ranks =
                world.cluster.hosts[host as usize].iter().any(|&r| world.process(r).is_some());
            let is_just = !is_alive || was == is || !has_ranks || self.was_silent(world, host);
            require(is_just, Rule::Cause, || format!("view {epoch} evicts host {host}"))?;
        }
        for (rank, (&was, &is)) in (0..).zip(old.members.iter().zip(&view.members)) {
            let Some(was) = was.filter(|_| was != is) else { continue };
            let is_just = world.process(rank).is_none_or(|process| process.incarnation != was)
                || self.was_silent(world, world.home(rank))
                || self.was_late(world, rank, was)
                || self.was_slow(world, world.home(rank));
            require(is_just, Rule::Cause, || format!("view {epoch} drops rank {rank}"))?;
            self.admitted.remove(&was);
        }
        let was_lost = |id| old.cuts.get(id).is_some_and(|cut| cut.lost);
        for (id, cut) in view.cuts.iter().filter(|(id, cut)| cut.lost && !was_lost(id)) {
            let members = cut.group.ranks.iter().filter(|&&rank| old.has(rank));
            let mut hosts = members.map(|&rank| old.layout.home(rank));
            let survivor = hosts.find(|&host| old.agent(host) == view.agent(host));
            require(survivor.is_none(), Rule::Cause, || {
                format!("view {epoch} ends {id:?}, though its host {survivor:?} is still there")
            })?;
        }
        Ok(())
    }

    /// A voter that leaves can cost the job its quorum. It may do so only if it can't have known of any member.
    pub fn exited(&self, world: &World<Symbolic>, agent: AgentId) -> Verdict {
        let Some(view) = &self.view else { return Ok(()) };
        let Some(host) = view.host_of(agent) else { return Ok(()) };
        let member = (0..).zip(&view.members).find(|&(rank, &life)| {
            world.process(rank).is_some_and(|process| Some(process.incarnation) == life)
                && !self.may_be_apart(world.now(), [host, world.home(rank)])
        });
        require(member.is_none(), Rule::Cause, || {
            format!("host {host} gives up its vote, within reach of the member {member:?}")
        })
    }

    /// Whether an outage of either host may have kept news from the other in the last seconds.
    fn may_be_apart(&self, now: Time, hosts: [Host; 2]) -> bool {
        let involved = |outage: &&Outage| hosts.iter().any(|host| outage.hosts.contains(host));
        let mut outages = self.outages.values().filter(involved);
        outages.any(|outage| now <= outage.began + outage.silence(now) + FORGETFULNESS)
    }

    /// Allows for the time between a host's last word and the outage, and for messages on their way.
    fn threshold(world: &World<Symbolic>) -> Duration {
        world.cluster.settings.patience.mul_f64(0.75)
    }

    fn was_silent(&self, world: &World<Symbolic>, host: Host) -> bool {
        let outages = self.outages.values().filter(|outage| outage.hosts.contains(&host));
        outages.map(|outage| outage.silence(world.now())).sum::<Duration>()
            >= Self::threshold(world)
    }

    /// Whether `max_slowdown` may apply to a host. If half of its peers are weakened, it can't tell that from being so.
    fn was_slow(&self, world: &World<Symbolic>, host: Host) -> bool {
        let peers = world.cluster.hosts.len() - 1;
        let is_weak = self.weakened.contains(&host) || 2 * self.weakened.len() >= peers.max(1);
        world.cluster.settings.max_slowdown.is_some() && (self.slowed.contains(&host) || is_weak)
    }

    /// Whether some step has waited for this life of the rank after half of its members had called.
    fn was_late(&self, world: &World<Symbolic>, rank: Rank, life: Incarnation) -> bool {
        let max_missing = world.cluster.settings.max_missing as usize;
        self.called.iter().any(|(&(at, step), calls)| {
            let group = &world.program.groups[at];
            let half = group.ranks.len().saturating_sub(max_missing).div_ceil(2).max(1);
            let filled = self.filled.get(&(life, at, step)).copied().unwrap_or(world.now());
            group.index_of(rank).is_some()
                && step >= self.admitted[&life].cut(group.id())
                && calls.get(half - 1).is_some_and(|&due| filled >= due + Self::threshold(world))
        })
    }
}
