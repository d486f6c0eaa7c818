//! A status, for people.

use std::time::{Duration, SystemTime};

use driftsum_protocol::health::{
    Catching, FlawedNic, HungRank, LateRank, RankStall, ReplicaStatus, SlowInterval, SlowNic,
    SlowPath, Status, StepStatus, WaitingFor,
};
use driftsum_protocol::{Host, Need, Rank, Ranks, Seat, Stall};

/// The rest of a longer list is only counted. `--json` has all of it.
const MAX_LINES: usize = 12;
const MAX_HOSTS_IN_LINE: usize = 4;

pub fn describe(status: &Status, now: SystemTime) -> String {
    let text = Text { status, now };
    let stall = status.stall.as_ref().map(|it| section("stalled", text.stall(it)));
    let wrong = super::verdict::wrong(status);
    let late = status.late_ranks.iter().map(|it| it.rank);
    let wrong = match late.chain(status.rank_stalls.iter().map(|it| it.rank)).next() {
        _ if !wrong.is_empty() => wrong.join(", "),
        Some(rank) => format!("nothing is broken, but the job has waited for rank {rank}"),
        None => "nothing".into(),
    };
    if let Some(problem) = &status.problem {
        return stall.map_or(format!("{problem}\n"), |it| it + &section("wrong", vec![wrong]));
    }
    let (members, missing) = (status.members.len(), status.missing.len());
    let mut summary = format!("{members} of {} ranks, epoch {}", members + missing, status.epoch);
    if missing > 0 {
        summary += &format!("; missing {}", Ranks(status.missing.clone()));
    }
    let answered = status.hosts.iter().filter(|host| host.name.is_some()).count();
    let mut hosts = vec![format!("{answered} of {} answered", status.hosts.len())];
    hosts.extend(status.hosts.iter().filter(|host| host.name.is_none()).map(|host| {
        let state = if host.silent { "is silent" } else { "has gone" };
        format!("{} {state}, with {}", text.host(host.host), Ranks(host.ranks.clone()))
    }));
    let nics = status.slow_nics.iter().map(|nic| text.nic(nic));
    let spares = Vec::from_iter(status.spares.iter().map(|&seat| text.seat(seat)));
    let hung = Vec::from_iter(status.hung_ranks.iter().map(|rank| text.hung(rank)));
    let has_spares = status.hostfile.len() > status.hosts.len();
    [
        stall.unwrap_or_default(),
        section("members", vec![summary]),
        status.replicas.as_ref().map(|it| section("replicas", replicas(it))).unwrap_or_default(),
        section_if_any("following", followers(status)),
        section("hosts", hosts),
        if has_spares { section("spares", spares) } else { String::new() },
        section("NICs", text.nics_in_use()),
        compression(status).map(|it| section("compression", vec![it])).unwrap_or_default(),
        section("steps", text.steps()),
        section_if_any("hung ranks", hung),
        section_if_any("dead NICs", status.dead_nics.iter().map(|it| text.flawed(it)).collect()),
        section_if_any("impaired", status.impaired_nics.iter().map(|it| text.flawed(it)).collect()),
        section("slow NICs", nics.collect()),
        section("slow paths", status.slow_paths.iter().map(|path| text.path(path)).collect()),
        section("late ranks", status.late_ranks.iter().map(|late| text.late(late)).collect()),
        section_if_any("stalls", status.rank_stalls.iter().map(|it| text.stalled(it)).collect()),
        section("wrong", vec![wrong]),
    ]
    .concat()
}

/// The NICs that have been dead from the start, and those that have since stopped carrying anything.
pub fn dead_nics(status: &Status) -> Vec<String> {
    let text = Text { status, now: SystemTime::now() };
    let has_died = |nic: &&SlowNic| {
        nic.spell.ended_s_ago.is_none()
            && 100.0 * nic.mbit_s <= nic.expected_mbit_s
            && status.dead_nics.iter().all(|it| (it.host, it.flaw.rail) != (nic.host, nic.rail))
    };
    let later = status.slow_nics.iter().filter(has_died).map(|nic| text.nic(nic));
    status.dead_nics.iter().map(|nic| text.flawed(nic)).chain(later).collect()
}

fn replicas(replicas: &ReplicaStatus) -> Vec<String> {
    let ReplicaStatus { size, present, absent, stalled, finished, failure } = replicas;
    let summary = format!("{} of {} present", present.len(), present.len() + absent.len());
    let state = match failure {
        Some(failure) => format!("; {failure}"),
        None if *finished => "; the job has finished".to_owned(),
        None if *stalled => "; that is too few, so no iteration can run".to_owned(),
        None => String::new(),
    };
    let absent = absent.iter().map(|replica| {
        let ranks = Ranks::from_iter(replica * size..(replica + 1) * size);
        format!("replica {replica} is absent, with {ranks}")
    });
    [summary + &state].into_iter().chain(absent).collect()
}

fn followers(status: &Status) -> Vec<String> {
    let stages = [
        (Catching::Snapshot, "fetching a snapshot of the state"),
        (Catching::Records, "replaying missed iterations"),
        (Catching::Current, "up to date"),
    ];
    let line = |(stage, words)| {
        let ranks = status.followers.iter().filter(|it| it.stage == stage).map(|it| it.rank);
        let ranks = Ranks::from_iter(ranks);
        (!ranks.0.is_empty()).then(|| format!("{ranks}: {words}"))
    };
    stages.into_iter().filter_map(line).collect()
}

/// What compression has saved, if anything.
fn compression(status: &Status) -> Option<String> {
    let saved: f64 = status.hosts.iter().map(|host| host.saved_bytes as f64).sum();
    let nics = status.hosts.iter().flat_map(|host| &host.nics);
    let received: f64 = nics.map(|nic| nic.received_bytes as f64).sum();
    let percent = 100.0 * saved / (saved + received);
    (saved > 0.0).then(|| format!("has saved {percent:.0}% of the bytes"))
}

fn section_if_any(title: &str, lines: Vec<String>) -> String {
    if lines.is_empty() { String::new() } else { section(title, lines) }
}

pub fn section(title: &str, mut lines: Vec<String>) -> String {
    if lines.is_empty() {
        lines.push("none".to_owned());
    } else if lines.len() > MAX_LINES {
        let more = lines.split_off(MAX_LINES - 1).len();
        lines.push(format!("and {more} more"));
    }
    // Users choose the names of groups and hosts, and those must not steer a terminal, or reverse the text after them.
    let steers = |it: char| {
        it.is_control() || matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    lines.iter_mut().for_each(|line| *line = line.replace(steers, "\u{fffd}"));
    format!("{title:12}{}\n", lines.join(&format!("\n{:12}", "")))
}

struct Text<'a> {
    status: &'a Status,
    now: SystemTime,
}

impl Text<'_> {
    fn host(&self, host: Host) -> String {
        let known = self.status.hosts.get(host as usize);
        let ip = known.and_then(|host| Some(host.last_address?.ip()));
        match (known.and_then(|host| host.name.as_ref().or(host.last_name.as_ref())), ip) {
            (Some(name), Some(ip)) => format!("host {host} ({name}, {ip})"),
            (None, Some(ip)) => format!("host {host} ({ip})"),
            (Some(name), None) => format!("host {host} ({name})"),
            (None, None) => format!("host {host}"),
        }
    }

    /// A machine, as `driftsum evict` takes it.
    fn seat(&self, seat: Seat) -> String {
        let host = self.status.hosts.iter().find(|host| host.seat == seat);
        let address = || Some(host?.last_address?.to_string());
        let line = self.status.hostfile.get(seat as usize).cloned();
        line.or_else(address).unwrap_or_else(|| seat.to_string())
    }

    fn stall(&self, stall: &Stall) -> Vec<String> {
        let absent = stall.absent.iter().map(|&seat| {
            let name = self.seat(seat);
            match stall.need {
                Need::AbsentHosts | Need::State | Need::History => {
                    format!("{name} is absent. If it is dead: driftsum evict {name}")
                }
                _ => format!("{name} is absent"),
            }
        });
        [stall.to_string()].into_iter().chain(absent).collect()
    }

    fn hung(&self, &HungRank { rank, for_s }: &HungRank) -> String {
        format!("{}: no call for {}", self.rank(rank), span(for_s))
    }

    fn rank(&self, rank: Rank) -> String {
        match self.status.hosts.iter().find(|host| host.ranks.contains(&rank)) {
            Some(home) => format!("rank {rank} on {}", self.host(home.host)),
            None => format!("rank {rank}"),
        }
    }

    fn hosts(&self, hosts: &[Host]) -> String {
        match hosts.len() {
            ..=MAX_HOSTS_IN_LINE => {
                Vec::from_iter(hosts.iter().map(|&it| self.host(it))).join(", ")
            }
            many => format!("{many} hosts"),
        }
    }

    /// The training step, then the calls under way from the oldest, and then one line for the idle groups of each name.
    fn steps(&self) -> Vec<String> {
        let is_idle =
            |it: &&StepStatus| it.waiting_for == WaitingFor::FirstCall && !it.is_training_step;
        let (mut idle, mut busy): (Vec<_>, Vec<_>) = self.status.steps.iter().partition(is_idle);
        busy.sort_by(|a, b| {
            b.is_training_step.cmp(&a.is_training_step).then(b.waited_s.total_cmp(&a.waited_s))
        });
        idle.sort_by_key(|it| &it.name);
        let idle = idle.chunk_by(|a, b| a.name == b.name).map(|alike| match alike {
            [only] => self.step(only),
            _ if alike[0].name.is_empty() => format!("{} groups: no call under way", alike.len()),
            _ => format!("{} groups named {}: no call under way", alike.len(), alike[0].name),
        });
        busy.into_iter().map(|it| self.step(it)).chain(idle).collect()
    }

    fn step(&self, status: &StepStatus) -> String {
        let StepStatus { label: group, step, waited_s, waiting_for, is_training_step, .. } = status;
        let what = match waiting_for {
            WaitingFor::FirstCall if *is_training_step => {
                return format!("training step {step}: nobody has voted yet");
            }
            WaitingFor::Calls { ranks } if *is_training_step => {
                format!("{} to vote", Ranks(ranks.clone()))
            }
            WaitingFor::FirstCall => return format!("{group}: nobody has called step {step} yet"),
            WaitingFor::MissingRanks { ranks } => {
                format!("{} to come back: that is more than max_missing", Ranks(ranks.clone()))
            }
            WaitingFor::SilentHosts { hosts } => format!("{} to answer", self.hosts(hosts)),
            WaitingFor::ViewChange => "the hosts to agree on new members".to_owned(),
            WaitingFor::Calls { ranks } => format!("{} to call it", Ranks(ranks.clone())),
            WaitingFor::Data { hosts } if hosts.is_empty() => "acknowledgements".to_owned(),
            WaitingFor::Data { hosts } => format!("data to reach {}", self.hosts(hosts)),
        };
        let age = span(*waited_s);
        match is_training_step {
            true => format!("training step {step}: first vote {age} ago, waits for {what}"),
            false => format!("{group}: step {step}, called {age} ago, waits for {what}"),
        }
    }

    /// A line for each name of a NIC, over all the hosts that have one of that name.
    fn nics_in_use(&self) -> Vec<String> {
        let hosts = self.status.hosts.iter();
        let all = Vec::from_iter(hosts.flat_map(|it| it.nics.iter().map(|nic| (it.host, nic))));
        let total: u64 = all.iter().map(|(_, nic)| nic.sent_bytes).sum();
        let mut names = Vec::from_iter(all.iter().map(|(_, nic)| &nic.name));
        names.sort_by_key(|name| (name.len(), *name));
        names.dedup();
        let describe = |name: &String| {
            let named = || all.iter().filter(|(_, nic)| nic.name == *name);
            let unused = Vec::from_iter(named().filter(|it| !it.1.in_use).map(|it| it.0));
            let sent: u64 = named().map(|(_, nic)| nic.sent_bytes).sum();
            let share = 100.0 * sent as f64 / total.max(1) as f64;
            let (used, count) = (named().count() - unused.len(), named().count());
            let line =
                format!("{name}: in use on {used} of {count} hosts, {share:.0}% of the bytes");
            match (used, unused.len()) {
                (0, _) => format!("{name}: reaches no other host"),
                (_, 0) => line,
                _ => format!("{line}; reaches no other host from {}", self.hosts(&unused)),
            }
        };
        names.into_iter().map(describe).collect()
    }

    fn nic(&self, slow: &SlowNic) -> String {
        let SlowNic { host, nic, hardware, mbit_s, expected_mbit_s, spell, .. } = slow;
        let (host, when) = (self.host(*host), self.when(spell));
        let loss = slow.loss_percent.map(|it| format!(", losing {it}% of its packets,"));
        let rate = format!("{mbit_s:.0} of {expected_mbit_s:.0} Mbit/s");
        format!("{nic} of {host}: {rate}{} {when}{hardware}", loss.unwrap_or_default())
    }

    fn flawed(&self, FlawedNic { host, nic, hardware, flaw }: &FlawedNic) -> String {
        format!("{nic} of {}: {}{hardware}", self.host(*host), flaw.text)
    }

    fn path(&self, path: &SlowPath) -> String {
        let state = match path.mbit_s.zip(path.others_mbit_s) {
            Some((rate, others)) => format!("{rate:.0} Mbit/s, where others carry {others:.0},"),
            None => "dead".to_owned(),
        };
        let [one, other] = path.hosts.map(|host| self.host(host));
        format!("{one} to {other}: {state} {}", self.when(&path.spell))
    }

    fn late(&self, late: &LateRank) -> String {
        let LateRank { rank, late_steps, steps, median_ms, worst_ms } = late;
        let rank = self.rank(*rank);
        format!(
            "{rank}: by {median_ms} ms (at worst {worst_ms}) in {late_steps} of its \
             last {steps} {}",
            self.unit()
        )
    }

    fn stalled(&self, &RankStall { rank, for_ms, steps_ago }: &RankStall) -> String {
        let (rank, time) = (self.rank(rank), span(f64::from(for_ms) / 1e3));
        format!("{rank}: for {time}, {steps_ago} {} ago", self.unit())
    }

    /// What lateness is counted in.
    fn unit(&self) -> &'static str {
        if self.status.replicas.is_some() { "training steps" } else { "steps" }
    }

    /// By this machine's clock.
    fn when(&self, spell: &SlowInterval) -> String {
        let age = Duration::try_from_secs_f64(spell.began_s_ago).unwrap_or_default();
        let began = self.now.checked_sub(age).unwrap_or(self.now).max(SystemTime::UNIX_EPOCH);
        let began = humantime::format_rfc3339_seconds(began);
        match spell.ended_s_ago {
            None => format!("since {began} ({})", span(spell.began_s_ago)),
            Some(ended) => {
                format!("for {} from {began}; recovered", span(spell.began_s_ago - ended))
            }
        }
    }
}

fn span(seconds: f64) -> String {
    match seconds {
        ..60.0 => format!("{seconds:.1}s"),
        _ => humantime::format_duration(Duration::from_secs(seconds as u64)).to_string(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_neither_steers_the_terminal_nor_reverses_its_line() {
        let text = super::section("groups", vec!["é\u{1b}[2J\u{202e}b".into()]);
        assert_eq!(text, "groups      é\u{fffd}[2J\u{fffd}b\n");
    }
}
