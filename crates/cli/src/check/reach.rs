//! Whose fault it is that one NIC could not dial another.
//!
//! A failure has two ends, and one bad NIC makes all of its partners fail. So each is put down to the widest cause that
//! fits: a whole network, else a NIC that has failed with all of its partners, else the path between the two.

use std::collections::{BTreeMap, BTreeSet};

use driftsum_agent::net::Obstacle;

use super::{Finding, Hosts, Kind, Link, Nic};

/// Each NIC's trials, in both directions.
type ByNic<'a> = BTreeMap<Nic, Vec<&'a Link>>;

impl Link {
    /// Whether bytes get through, if only in small packets.
    pub fn connects(&self) -> bool {
        matches!(self.trial.obstacle, None | Some(Obstacle::Swallowed))
    }

    fn is_bad(&self) -> bool {
        self.trial.obstacle.is_some()
    }

    fn other_than(&self, nic: Nic) -> Nic {
        if self.from == nic { self.to } else { self.from }
    }
}

pub fn judge(hosts: &Hosts, links: &[Link]) -> Vec<Finding> {
    let by_nic = meant_to_work(hosts, links);
    let (mut findings, mut blamed) = (Vec::new(), BTreeSet::new());

    for network in networks(&by_nic).into_iter().filter(|it| it.len() > 2) {
        let links = Vec::from_iter(network.iter().flat_map(|nic| by_nic[nic].iter().copied()));
        if links.iter().all(|link| link.is_bad()) {
            let names = BTreeSet::from_iter(network.iter().map(|&it| &*hosts.nic(it).own.name));
            let (names, (kind, what)) = (Vec::from_iter(names).join(", "), cause(&by_nic, &links));
            let count = BTreeSet::from_iter(network.iter().map(|nic| nic.0)).len();
            let text = format!(
                "{names} on all of {count} hosts: {what}. If that network is not for the job, set \
                 DRIFTSUM_NICS=^={}",
                names.replace(' ', "")
            );
            findings.push(Finding { kind, text });
            blamed.extend(network);
        }
    }

    let mut suspects = Vec::from_iter(by_nic.keys().copied());
    suspects.sort_by_cached_key(|nic| by_nic[nic].iter().filter(|link| !link.is_bad()).count());
    for nic in suspects {
        let open = by_nic[&nic].iter().filter(|link| !blamed.contains(&link.other_than(nic)));
        let (inward, outward): (Vec<&Link>, _) = open.partition(|link| link.to == nic);
        let fails = |links: &[&Link]| links.len() > 1 && links.iter().all(|link| link.is_bad());
        let (links, way) = match (fails(&inward), fails(&outward)) {
            (true, true) => ([inward, outward].concat(), "in both directions"),
            (true, false) => (inward, "for incoming connections"),
            (false, true) => (outward, "for outgoing connections"),
            (false, false) => continue,
        };
        let (kind, what) = cause(&by_nic, &links);
        findings.push(hosts.blame(kind, nic, &format!("{what}, {way}")));
        blamed.insert(nic);
    }

    let mut paths = BTreeMap::<_, Vec<&Link>>::new();
    for (&nic, links) in by_nic.iter().filter(|(nic, _)| !blamed.contains(nic)) {
        for link in links.iter().filter(|it| it.from == nic && !blamed.contains(&it.to)) {
            paths
                .entry((nic.min(link.to), nic.max(link.to)))
                .or_default()
                .extend(link.is_bad().then_some(link));
        }
    }
    for links in paths.values().filter(|links| !links.is_empty()) {
        let (from, to, (kind, what)) =
            (hosts.name(links[0].from), hosts.name(links[0].to), cause(&by_nic, links));
        let is_either = kind == Kind::DeadNic && by_nic[&links[0].from].len() <= 2;
        findings.push(match links.len() {
            _ if is_either => Finding { kind, text: format!("{from} or {to}: {what}") },
            1 => Finding { kind, text: format!("from {from} to {to}: {what}") },
            _ => {
                let kind = if kind == Kind::DeadNic { Kind::DeadPath } else { kind };
                Finding { kind, text: format!("between {from} and {to}: {what}") }
            }
        });
    }

    findings.extend(by_nic.iter().filter_map(|(&nic, links)| odd_mtu(hosts, nic, links)));
    findings.extend(missing_nics(hosts, &by_nic));
    let unused = hosts.nics().filter(|nic| !by_nic.contains_key(nic));
    findings.extend(BTreeSet::from_iter(unused.map(|it| &hosts.nic(it).own.name)).into_iter().map(
        |name| {
            let text = format!("{name} reaches no other host, and seems meant for another network");
            Finding { kind: Kind::Note, text }
        },
    ));
    findings
}

/// Hosts pair their NICs by guessing. So silence is no fault between two that are neither on one subnet nor listed by the
/// user, unless just one of the two reaches nobody at all, or their hosts have no other way to each other.
fn meant_to_work<'a>(hosts: &Hosts, links: &'a [Link]) -> ByNic<'a> {
    let good = || links.iter().filter(|link| link.connects());
    let working = BTreeSet::from_iter(good().flat_map(|link| [link.from, link.to]));
    let joined = BTreeSet::from_iter(good().map(|link| (link.from.0, link.to.0)));
    let returns = BTreeSet::from_iter(good().map(|link| (link.to, link.from)));
    let mut by_nic = ByNic::new();
    for link @ &Link { from, to, .. } in links {
        if link.connects()
            || returns.contains(&(from, to))
            || hosts.is_listed(from)
            || hosts.nic(from).own.is_beside(hosts.nic(to).own.address)
            || working.contains(&from) != working.contains(&to)
            || !joined.contains(&(from.0, to.0))
        {
            [from, to].into_iter().for_each(|nic| by_nic.entry(nic).or_default().push(link));
        }
    }
    by_nic
}

/// The sets of NICs that are paired with each other, directly or through others.
fn networks(by_nic: &ByNic) -> Vec<Vec<Nic>> {
    let (mut networks, mut left) = (Vec::new(), BTreeSet::from_iter(by_nic.keys().copied()));
    while let Some(first) = left.pop_first() {
        let (mut network, mut next) = (Vec::new(), vec![first]);
        while let Some(nic) = next.pop() {
            network.push(nic);
            let partners = by_nic[&nic].iter().map(|link| link.other_than(nic));
            next.extend(partners.filter(|partner| left.remove(partner)));
        }
        networks.push(network);
    }
    networks
}

/// What these failures have in common. TCP needs both directions, so a link that connects one way is not dead.
fn cause(by_nic: &ByNic, links: &[&Link]) -> (Kind, String) {
    let has = |obstacle| links.iter().any(|link| link.trial.obstacle == Some(obstacle));
    let is_alive = |link: &&Link| {
        let mut back = by_nic[&link.to].iter().filter(|back| back.to == link.from);
        link.other_port_answers || back.any(|back| back.connects())
    };
    let port = links[0].trial.address.port();
    if has(Obstacle::Swallowed) {
        let what = "small packets pass and full-size ones are lost, so a switch or a tunnel has a lower MTU";
        (Kind::WrongMtu, what.into())
    } else if has(Obstacle::Refusal) || links.iter().any(is_alive) {
        (Kind::BlockedPort, format!("the link works, but a firewall or NAT blocks port {port}"))
    } else {
        (Kind::DeadNic, "no packet gets through".into())
    }
}

/// TCP agrees on the lower of two MTUs, so the job would run. But all NICs of a subnet should have the same. Of two that
/// differ, the lower is named.
fn odd_mtu(hosts: &Hosts, nic: Nic, links: &[&Link]) -> Option<Finding> {
    let (own, mtu) = (&hosts.nic(nic).own, hosts.nic(nic).mtu?);
    let partners = links.iter().filter(|link| link.connects()).map(|link| link.other_than(nic));
    let partners = Vec::from_iter(partners.map(|partner| hosts.nic(partner)));
    let has_subnet = partners.iter().any(|it| own.is_beside(it.own.address));
    let partners = partners.iter().filter(|it| !has_subnet || own.is_beside(it.own.address));
    // Each partner has a link in each direction.
    let mut votes = BTreeMap::from([(mtu, 2)]);
    partners.filter_map(|it| it.mtu).for_each(|theirs| *votes.entry(theirs).or_default() += 1);
    let (&usual, _) = votes.iter().max_by_key(|&(_, count)| count)?;
    let what = format!("it has {mtu}, where the NICs that it talks to have {usual}");
    (usual != mtu && (has_subnet || votes[&mtu] == 2))
        .then(|| hosts.blame(Kind::WrongMtu, nic, &what))
}

/// A NIC with no address is never offered, as when its link was down while the others got theirs.
fn missing_nics(hosts: &Hosts, by_nic: &ByNic) -> Vec<Finding> {
    let (mut names, mut counts) = (BTreeMap::<&str, usize>::new(), vec![0; hosts.0.len()]);
    for &nic in by_nic.keys() {
        *names.entry(&hosts.nic(nic).own.name).or_default() += 1;
        counts[nic.0 as usize] += 1;
    }
    let has_fewer = |count: usize| count * hosts.0.len() < by_nic.len();
    let short = hosts.0.iter().filter(|it| has_fewer(counts[it.host as usize]));
    let missing = short.flat_map(|it| it.without_address.iter().map(|name| (it.host, name)));
    let missing =
        missing.filter(|(_, name)| names.get(&***name).is_some_and(|it| 2 * it > hosts.0.len()));
    let describe = |(host, name)| {
        format!(
            "{name} of {}: it has no address, though most hosts use theirs",
            hosts.host_name(host)
        )
    };
    missing.map(|it| Finding { kind: Kind::DeadNic, text: describe(it) }).collect()
}
