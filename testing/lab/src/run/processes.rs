//! Finds a host's processes by their network namespace. That is the only way to know the agents,
//! which the library starts and detaches by itself.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;

use nix::unistd::{Pid, SysconfVar, sysconf};

use super::launch::Ranks;
use crate::fabric::Fabric;
use crate::record::{Agents, now};
use crate::scenario::Scenario;

pub struct ProcessScanner<'a> {
    ranks: &'a Ranks<'a>,
    hosts_by_namespace: HashMap<u64, usize>,
}

impl<'a> ProcessScanner<'a> {
    pub fn new(scenario: &Scenario, fabric: Option<&Fabric>, ranks: &'a Ranks) -> Self {
        let inode = |host| Some((fabric?.namespace(host).inode(), host));
        Self { ranks, hosts_by_namespace: (0..scenario.hosts).filter_map(inode).collect() }
    }

    /// What the agents are using now, if there are any.
    pub fn agents(&self) -> Option<Agents> {
        self.others().into_iter().filter_map(|(pid, _)| usage(pid)).reduce(|a, b| Agents {
            at: a.at,
            cpu_s: a.cpu_s + b.cpu_s,
            rss_bytes: a.rss_bytes.max(b.rss_bytes),
            descriptors: a.descriptors.max(b.descriptors),
            threads: a.threads.max(b.threads),
        })
    }

    /// The hosts' processes other than their ranks, each with its host.
    pub fn others(&self) -> Vec<(Pid, usize)> {
        let ranks: HashSet<Pid> = self.ranks.pids().into_iter().collect();
        self.all().into_iter().filter(|(pid, _)| !ranks.contains(pid)).collect()
    }

    /// All the hosts' processes, each with its host.
    pub fn all(&self) -> Vec<(Pid, usize)> {
        let host_of = |pid: Pid| {
            let namespace = fs::metadata(format!("/proc/{pid}/ns/net")).ok()?;
            Some((pid, *self.hosts_by_namespace.get(&namespace.ino())?))
        };
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        entries
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok().map(Pid::from_raw))
            .filter_map(host_of)
            .collect()
    }
}

fn usage(pid: Pid) -> Option<Agents> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_ascii_whitespace().collect();
    // Numbered as in proc_pid_stat(5).
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let unit = |name| sysconf(name).ok().flatten();
    Some(Agents {
        at: now(),
        cpu_s: (field(14)? + field(15)?) as f64 / unit(SysconfVar::CLK_TCK)? as f64,
        rss_bytes: field(24)? * unit(SysconfVar::PAGE_SIZE)? as u64,
        descriptors: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count(),
        threads: field(20)? as usize,
    })
}
