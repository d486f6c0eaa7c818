//! Which trials to time, and which NICs are slow.
//!
//! A trial is only as fast as its slower end, and a busy host or other traffic can slow it further. Nothing makes it faster.
//! So a NIC is judged by its best trial in each direction, and against what its partners have reached in theirs. It has the
//! benefit of any time that was spent waiting for a processor, and its partners don't.

use std::collections::{BTreeMap, BTreeSet};

use driftsum_agent::net::Timing;
use driftsum_protocol::Host;

use super::{Finding, Hosts, Kind, Link, Nic};

/// A NIC is slow below this share of its yardstick, and a path below this share of its slower end.
const SLOW_NIC: f64 = 0.7;
const SLOW_PATH: f64 = 0.5;

/// A trial to be made, from a NIC to a host.
pub type Errand = (Nic, Host);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Out,
    In,
}

pub struct Speeds<'a> {
    hosts: &'a Hosts,
    /// The NICs that each can dial, and that can dial it.
    partners: BTreeMap<(Nic, Direction), Vec<Nic>>,
    best: BTreeMap<(Nic, Direction), Timing>,
}

impl Direction {
    fn reversed(self) -> Direction {
        if self == Direction::Out { Direction::In } else { Direction::Out }
    }
}

impl<'a> Speeds<'a> {
    pub fn new(hosts: &'a Hosts, links: &[Link]) -> Speeds<'a> {
        let mut partners = BTreeMap::<_, Vec<Nic>>::new();
        for link in links.iter().filter(|link| link.trial.obstacle.is_none()) {
            partners.entry((link.from, Direction::Out)).or_default().push(link.to);
            partners.entry((link.to, Direction::In)).or_default().push(link.from);
        }
        // The next host comes first, and the one before last.
        let count = hosts.0.len() as Host;
        for (((host, _), _), nics) in &mut partners {
            nics.sort_by_key(|(other, _)| (other + count - host) % count);
        }
        Speeds { hosts, partners, best: BTreeMap::new() }
    }

    pub fn rate(&self, nic: Nic, direction: Direction) -> Option<f64> {
        self.best.get(&(nic, direction)).map(|best| best.rate)
    }

    pub fn is_slow(&self, nic: Nic) -> bool {
        [Direction::Out, Direction::In].into_iter().any(|it| self.shortfall((nic, it)).is_some())
    }

    pub fn record(&mut self, links: &[Link]) {
        for link in links {
            for end in [(link.from, Direction::Out), (link.to, Direction::In)] {
                let (best, new) = (self.best.entry(end).or_default(), link.trial.timing);
                let Timing { rate, at_most } = new.unwrap_or_default();
                *best = Timing { rate: best.rate.max(rate), at_most: best.at_most.max(at_most) };
            }
        }
    }

    /// From each NIC to its two nearest partners, of which one is likely to be on its own switch.
    pub fn first_errands(&self) -> Vec<Errand> {
        let outward = || self.partners.iter().filter(|((_, it), _)| *it == Direction::Out);
        let next = outward().map(|(&(nic, _), partners)| (nic, partners[0].0));
        let before = outward().filter_map(|(&(nic, _), it)| Some((nic, it[1..].last()?.0)));
        next.chain(before).collect()
    }

    /// For each NIC that is slow so far, or untimed, a trial with one of its fastest partners: another in each turn.
    pub fn errands_for_suspects(&self, turn: usize) -> Vec<Errand> {
        let is_suspect = |end| !self.best.contains_key(&end) || self.shortfall(end).is_some();
        let suspects = self.partners.iter().filter(|&(&end, _)| is_suspect(end));
        let errands = suspects.map(|(&(nic, direction), partners)| {
            let rate = |partner| self.rate(partner, direction.reversed()).unwrap_or(0.0);
            let fastest = partners.iter().copied().map(rate).fold(0.0, f64::max);
            let fast =
                Vec::from_iter(partners.iter().filter(|&&it| rate(it) >= SLOW_NIC * fastest));
            let partner = *fast[turn % fast.len()];
            if direction == Direction::Out { (nic, partner.0) } else { (partner, nic.0) }
        });
        BTreeSet::from_iter(errands).into_iter().collect()
    }

    /// Between two hosts, from each one's fastest NIC.
    pub fn errands_on(&self, [one, other]: [Host; 2]) -> Vec<Errand> {
        let fastest = |host| {
            let nics = self.hosts.nics().filter(|nic| nic.0 == host);
            nics.max_by_key(|&nic| self.rate(nic, Direction::Out).map(|rate| rate as u64))
        };
        let errands = [(one, other), (other, one)].into_iter();
        errands.filter_map(|(from, to)| Some((fastest(from)?, to))).collect()
    }

    pub fn judge(&self) -> Vec<Finding> {
        let mut named = BTreeSet::new();
        let findings = self.hosts.nics().filter_map(|nic| {
            let rates = [(Direction::Out, "sends"), (Direction::In, "receives")].into_iter();
            let rates = Vec::from_iter(rates.filter_map(|(direction, verb)| {
                let (rate, yardstick) = self.shortfall((nic, direction))?;
                Some(format!("{verb} {rate:.0} of {yardstick:.0} Mbit/s"))
            }));
            if rates.is_empty() || !named.insert(nic) {
                return None;
            }
            let what = format!("it {}", rates.join(", and "));
            Some(match self.only_partner(nic).filter(|&it| self.only_partner(it).is_some()) {
                None => self.hosts.blame(Kind::SlowNic, nic, &what),
                Some(other) => {
                    named.insert(other);
                    let [one, other] = [nic, other].map(|it| self.hosts.name(it));
                    Finding { kind: Kind::SlowNic, text: format!("{one} or {other}: {what}") }
                }
            })
        });
        findings.collect()
    }

    /// Whether these trials of a path bear out the agents' verdict that it is slow.
    pub fn judge_path(&self, links: &[Link]) -> Option<Finding> {
        links.iter().find_map(|link| {
            let ends =
                self.rate(link.from, Direction::Out)?.min(self.rate(link.to, Direction::In)?);
            let Timing { rate, .. } =
                link.trial.timing.filter(|it| it.at_most < SLOW_PATH * ends)?;
            let [from, to] = [link.from, link.to].map(|(host, _)| self.hosts.host_name(host));
            let text = format!("from {from} to {to}: {rate:.0} of {ends:.0} Mbit/s");
            Some(Finding { kind: Kind::SlowPath, text })
        })
    }

    /// A NIC's rate and its yardstick, if it is slow.
    fn shortfall(&self, end @ (nic, direction): (Nic, Direction)) -> Option<(f64, f64)> {
        let (best, partners) = (self.best.get(&end)?, self.partners.get(&end)?);
        let either = |it| [Direction::Out, Direction::In].map(|way| self.rate(it, way));
        let mut rates = Vec::from_iter(partners.iter().copied().flat_map(either).flatten());
        rates.sort_by(f64::total_cmp);
        let usual = rates.get(rates.len() / 2).copied();
        let siblings = (0..self.hosts.0[nic.0 as usize].nics.len()).map(|rail| (nic.0, rail));
        let siblings = siblings.filter(|&it| self.should_match(nic, it));
        let yardstick =
            siblings.filter_map(|it| self.rate(it, direction)).chain(usual).reduce(f64::max)?;
        (best.at_most < SLOW_NIC * yardstick).then_some((best.rate, yardstick))
    }

    /// A network may be slower than another on all hosts by design, as one for management is, unless the user has listed both.
    /// But two hosts have only each other's NICs to go by, so there those that are named alike are compared too.
    fn should_match(&self, nic: Nic, sibling: Nic) -> bool {
        let stem = |it| self.hosts.nic(it).own.name.replace(|c: char| c.is_ascii_digit(), "");
        let speed = |it| self.hosts.nic(it).link_speed;
        let is_by_design = |partner| speed(nic) == speed(partner) && speed(nic) < speed(sibling);
        self.hosts.is_listed(nic)
            || stem(nic) == stem(sibling)
                && self.only_partner(nic).is_some_and(|it| !is_by_design(it))
    }

    fn only_partner(&self, nic: Nic) -> Option<Nic> {
        let lists = [Direction::Out, Direction::In].map(|way| self.partners.get(&(nic, way)));
        let mut all = lists.into_iter().flatten().flatten();
        all.next().copied().filter(|first| all.all(|it| it == first))
    }
}
