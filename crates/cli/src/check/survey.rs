//! Runs the trials. Each host's first rank asks its agent for them. All ranks get all outcomes, and so plan the same next steps.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{io, thread};

use driftsum::{Communicator, Op, Options};
use driftsum_agent::net::Obstacle;
use driftsum_agent::status::{Contact, HostNics};
use driftsum_ipc::variables::given;
use driftsum_protocol::Host;
use driftsum_protocol::health::{FlawKind, Status};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::report::Report;
use super::speed::{Errand, Speeds};
use super::{Finding, Hosts, Kind, Link, reach};
use crate::{bench, own_job};

/// Up to one more host than this, all pairs are dialled.
const MAX_PARTNERS: u32 = 32;

const TIMING: Duration = Duration::from_millis(300);

/// A NIC that seems slow is timed again, for longer each time. Its best rate counts.
const RETIMINGS: [Duration; 3] =
    [Duration::from_millis(400), Duration::from_millis(700), Duration::from_secs(1)];

/// The sums go on for long enough that the agents can name a NIC which loses packets, or a slow path.
const SUM_FOR: Duration = Duration::from_secs(3);
const SUM_ELEMENTS: std::ops::RangeInclusive<usize> = 1 << 18..=1 << 23;

/// The most slow paths that are timed to confirm the agents' verdicts.
const MAX_PATHS: usize = 4;

const OTHER_PORT_TIMEOUT: Duration = Duration::from_millis(1500);

struct Survey<'a> {
    comm: &'a Communicator,
    me: Host,
    /// Only a host's first rank has one.
    agent: Option<Contact>,
    hosts: Hosts,
    /// Where each host's first rank listens. If that port answers and the agent's doesn't, a firewall is to blame.
    other_ports: Vec<Option<u16>>,
}

pub fn run(comm: &Communicator, options: &Options) -> anyhow::Result<Report> {
    let (me, is_first) = own_job::place(comm);
    let (agent, nics) = is_first.then(|| own_job::agent(comm, options).ok()).flatten().unzip();
    let anywhere: [SocketAddr; 2] =
        [(Ipv6Addr::UNSPECIFIED, 0).into(), (Ipv4Addr::UNSPECIFIED, 0).into()];
    let has_nics = nics.as_ref().is_some_and(|it| !it.nics.is_empty());
    let listener = has_nics.then(|| TcpListener::bind(&anywhere[..]).ok()).flatten();
    let port = listener.as_ref().and_then(|it| Some(it.local_addr().ok()?.port()));
    let name = || given("DRIFTSUM_HOST").or(dns_lookup::get_hostname().ok()).unwrap_or_default();
    let mut cards = gather(comm, is_first.then(|| (me, nics.ok_or_else(name), port)))?;
    cards.sort_by_key(|&(host, ..)| host);

    let mut findings = Vec::new();
    let cards = cards.into_iter().map(|(host, nics, port)| {
        let nics = nics.unwrap_or_else(|name| {
            let text =
                format!("host {host} ({name}): its agent's port is blocked even on loopback");
            findings.push(Finding { kind: Kind::BlockedPort, text });
            HostNics { host, name, ..HostNics::default() }
        });
        (nics, port)
    });
    let (hosts, other_ports) = cards.unzip();
    Survey { comm, me, agent, hosts: Hosts(hosts), other_ports }.run(findings)
}

impl Survey<'_> {
    fn run(&self, mut findings: Vec<Finding>) -> anyhow::Result<Report> {
        let links = gather(self.comm, self.dial_partners())?;
        findings.extend(reach::judge(&self.hosts, &links));

        let mut speeds = Speeds::new(&self.hosts, &links);
        self.time(speeds.first_errands(), TIMING, &mut speeds)?;
        for (turn, time) in RETIMINGS.into_iter().enumerate() {
            self.time(speeds.errands_for_suspects(turn), time, &mut speeds)?;
        }
        findings.extend(speeds.judge());

        let (sum_mbit_s, wrong) = self.sum()?;
        let text = format!("{wrong} elements differed. Test the hosts' memory, and report this");
        findings.extend((wrong > 0).then_some(Finding { kind: Kind::WrongSum, text }));

        let asker = self.hosts.nics().next().map(|(host, _)| host);
        let status = self.agent.as_ref().filter(|_| asker == Some(self.me)).map(Contact::status);
        for (more, paths) in
            gather(self.comm, status.transpose()?.map(|it| self.verdicts(&it, &speeds)))?
        {
            findings.extend(more);
            for path in paths {
                let links = self.time(speeds.errands_on(path), RETIMINGS[2], &mut speeds)?;
                findings.extend(speeds.judge_path(&links));
            }
        }
        findings.sort_by_key(|finding| finding.kind);
        Ok(Report::new(&self.hosts, &speeds, sum_mbit_s, findings))
    }

    /// Dials this host's partners on every rail, all at once.
    fn dial_partners(&self) -> Vec<Link> {
        let count = self.hosts.0.len() as Host;
        // Each host is dialled by those that it dials, among which are its two neighbours.
        let step = (count / 2).div_ceil(MAX_PARTNERS / 2).max(1);
        let is_partner = |gap: &Host| (count - gap).min(*gap) % step == 1 % step;
        let partners = (1..count).filter(is_partner).map(|gap| (self.me + gap) % count);
        let nics = self.hosts.nics().filter(|nic| nic.0 == self.me && self.agent.is_some());
        let errands = nics.flat_map(|from| partners.clone().map(move |to| (from, to)));
        thread::scope(|scope| {
            let dials = Vec::from_iter(errands.map(|it| scope.spawn(move || self.dial(it))));
            dials.into_iter().filter_map(|dial| dial.join().expect("no panic")).collect()
        })
    }

    /// A failure counts only if it comes twice.
    fn dial(&self, errand: Errand) -> Option<Link> {
        let first = self.trial(errand, Duration::ZERO).filter(|it| it.trial.obstacle.is_none());
        let link = first.or_else(|| self.trial(errand, Duration::ZERO))?;
        let answers = |port| {
            let address = SocketAddr::new(link.trial.address.ip(), port);
            let error = TcpStream::connect_timeout(&address, OTHER_PORT_TIMEOUT).err();
            error.is_none_or(|error| error.kind() == io::ErrorKind::ConnectionRefused)
        };
        // This goes by the kernel's route, which is sure to be the trial's only on a subnet that no other NIC has.
        let beside = self.hosts.nics().filter(|&nic| {
            nic.0 == self.me && self.hosts.nic(nic).own.is_beside(link.trial.address.ip())
        });
        let other_port_answers = link.trial.obstacle == Some(Obstacle::Silence)
            && (beside.eq([link.from]) || !self.hosts.has((self.me, 1)))
            && self.other_ports[link.to.0 as usize].is_some_and(answers);
        Some(Link { other_port_answers, ..link })
    }

    fn trial(&self, (from, host): Errand, time: Duration) -> Option<Link> {
        let trial = self.agent.as_ref()?.trial(host, from.1, time).ok()??;
        let to = Some((host, trial.far_rail)).filter(|&to| self.hosts.has(to))?;
        Some(Link { from, to, trial, other_port_answers: false })
    }

    /// Times them in rounds, in each of which a host sends on one NIC at most, and receives on one.
    fn time(
        &self,
        mut errands: Vec<Errand>,
        time: Duration,
        speeds: &mut Speeds,
    ) -> anyhow::Result<Vec<Link>> {
        let mut links = Vec::new();
        while !errands.is_empty() {
            let (mut is_busy, mut ours) = (vec![[false; 2]; self.hosts.0.len()], None);
            errands.retain(|&errand @ ((from, _), to)| {
                let must_wait = is_busy[from as usize][0] || is_busy[to as usize][1];
                if !must_wait {
                    (is_busy[from as usize][0], is_busy[to as usize][1]) = (true, true);
                    ours = ours.or((from == self.me).then_some(errand));
                }
                must_wait
            });
            links.extend(gather(self.comm, ours.and_then(|errand| self.trial(errand, time)))?);
        }
        speeds.record(&links);
        Ok(links)
    }

    /// Sums as `driftsum bench` does. Returns the most that a host has moved each way, in Mbit/s, and the wrong elements.
    fn sum(&self) -> anyhow::Result<(f64, u64)> {
        let (mut buffer, mut count) = (vec![0f32; *SUM_ELEMENTS.end()], *SUM_ELEMENTS.start());
        let (began, mut best, mut all_wrong, mut is_over) = (Instant::now(), 0f64, 0, [0u32]);
        let share = 2.0 - 2.0 / self.hosts.0.len() as f64;
        while is_over == [0] {
            let (seconds, wrong) = bench::measure(self.comm, &mut buffer[..count], 0, 2)?;
            best = best.max(8e-6 * share * size_of_val(&buffer[..count]) as f64 / seconds);
            all_wrong += wrong;
            if seconds < SUM_FOR.as_secs_f64() / 16.0 {
                count = buffer.len().min(2 * count);
            }
            is_over = [(began.elapsed() >= SUM_FOR || share == 0.0).into()];
            self.comm.all_reduce(&mut is_over, Op::Max)?;
        }
        Ok((best, all_wrong))
    }

    /// What the agents know and the trials don't show, and the paths that the agents find slow.
    fn verdicts(&self, status: &Status, speeds: &Speeds) -> (Vec<Finding>, Vec<[Host; 2]>) {
        let impaired = status.impaired_nics.iter().filter(|it| it.flaw.kind == FlawKind::Routing);
        let impaired =
            impaired.map(|it| (Kind::ImpairedNic, (it.host, it.flaw.rail), it.flaw.text.clone()));
        let slow = status
            .slow_nics
            .iter()
            .filter(|it| it.spell.ended_s_ago.is_none() && !speeds.is_slow((it.host, it.rail)));
        let lossy = slow.filter_map(|it| {
            let text = format!("it loses {}% of its packets", it.loss_percent?);
            Some((Kind::SlowNic, (it.host, it.rail), text))
        });
        let nics = impaired.chain(lossy).filter(|&(_, nic, _)| self.hosts.has(nic));
        let paths = status.slow_paths.iter().filter(|it| !it.dead).take(MAX_PATHS);
        let findings = nics.map(|(kind, nic, text)| self.hosts.blame(kind, nic, &text));
        (findings.collect(), paths.map(|it| it.hosts).collect())
    }
}

/// The items of all ranks, in the ranks' order.
fn gather<T: Serialize + DeserializeOwned>(
    comm: &Communicator,
    ours: impl IntoIterator<Item = T>,
) -> anyhow::Result<Vec<T>> {
    let ours = postcard::to_stdvec(&Vec::from_iter(ours))?;
    let mut counts = vec![0u64; comm.world_size() as usize];
    comm.all_gather(&mut counts, &[ours.len() as u64])?;
    let counts = Vec::from_iter(counts.into_iter().map(|count| count as usize));
    let mut bytes = vec![0; counts.iter().sum()];
    comm.all_gather_uneven(&mut bytes, &counts, &ours)?;
    let (mut all, mut rest) = (Vec::new(), &bytes[..]);
    while !rest.is_empty() {
        let (items, after) = postcard::take_from_bytes::<Vec<T>>(rest)?;
        all.extend(items);
        rest = after;
    }
    Ok(all)
}
