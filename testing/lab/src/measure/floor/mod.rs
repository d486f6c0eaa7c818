//! The physical floor of a step. With S bytes a rank and H hosts, no exact all-reduce beats these:
//!
//! - each host must send S after its own last rank arrives, and receive S after the last rank
//!   elsewhere arrives;
//! - from a moment when L >= 1 hosts have yet to arrive, (H + L - 2) S bytes must still cross the
//!   hosts' NICs.
//!
//! For a reduce-scatter the three amounts are S (H - 1) / H, S / H and L S (H - 1) / H.
//!
//! These hold for each group, with its own hosts. Groups that run at once share the NICs, so their
//! demands from any one moment add up: on each host, on each group's hosts, and on all hosts.
//!
//! They also hold with racks in place of hosts, and uplinks in place of NICs.

mod tight;

use std::collections::{BTreeMap, BTreeSet};

use crate::fabric::slowdown;
use crate::record::FaultInterval;
use crate::scenario::{Collective, Direction, Fault, Scenario};
pub use tight::{Floors, Limits};

const WAYS: [Direction; 2] = [Direction::Out, Direction::In];

/// A group's hosts, each with the arrival of its last rank.
type Group = [(usize, f64)];

/// What each host's NICs could carry at each moment of a run.
#[derive(Clone)]
struct Capacity {
    /// Each stretch lasts until the next one starts.
    stretches: Vec<Stretch>,
    /// For each host, its rack's place in a stretch's rates. Empty without racks.
    racks: Vec<usize>,
    collective: Collective,
    /// The least time from one host to another. The physical floor takes it as 0.
    delay_s: f64,
}

#[derive(Clone)]
struct Stretch {
    from: f64,
    /// Bytes a second, out and in, of each host and then of each rack.
    rates: Vec<[f64; 2]>,
}

/// A NIC's rate in bytes a second, under the faults in force.
pub fn nic_rate(
    scenario: &Scenario,
    faults: &[&Fault],
    nic: (usize, usize),
    way: Direction,
) -> f64 {
    let (host, rail) = nic;
    if faults.contains(&&Fault::RailDown { host, rail }) {
        return 0.0;
    }
    let cables = (0..scenario.cables).map(|cable| scenario.cable_rate(faults, (nic, cable), way));
    f64::min(scenario.full_rate(host, rail) * slowdown(faults, nic, way), cables.sum())
}

pub fn in_force<'a>(
    scenario: &'a Scenario,
    intervals: &[FaultInterval],
    at: f64,
) -> Vec<&'a Fault> {
    let current = intervals.iter().filter(|interval| (interval.from..interval.until).contains(&at));
    current.map(|interval| &scenario.events[interval.event].fault).collect()
}

impl Capacity {
    /// The capacity of a scenario's cluster, given when its events were in force.
    fn new(scenario: &Scenario, intervals: &[FaultInterval]) -> Self {
        let mut changes: Vec<_> =
            intervals.iter().flat_map(|interval| [interval.from, interval.until]).collect();
        changes.retain(|at| at.is_finite());
        changes.push(f64::NEG_INFINITY);
        changes.sort_by(f64::total_cmp);
        let stretch = |from| {
            let faults = in_force(scenario, intervals, from);
            let rate = |host, way| -> f64 {
                (0..scenario.rails).map(|rail| nic_rate(scenario, &faults, (host, rail), way)).sum()
            };
            let uplinks = |rack, way| -> f64 {
                (0..scenario.rails)
                    .map(|rail| scenario.slowed_uplink_rate(&faults, (rack, rail), way))
                    .sum()
            };
            let hosts = (0..scenario.hosts).map(|host| WAYS.map(|way| rate(host, way)));
            let racks = (0..scenario.racks()).map(|rack| WAYS.map(|way| uplinks(rack, way)));
            Stretch { from, rates: hosts.chain(racks).collect() }
        };
        let hosts = (0..scenario.hosts).filter(|_| scenario.racks() > 1);
        let racks = hosts.map(|host| scenario.hosts + scenario.rack_of(host)).collect();
        let stretches = changes.into_iter().map(stretch).collect();
        Self { stretches, racks, collective: scenario.collective, delay_s: 0.0 }
    }

    /// The earliest that a step could be complete. For each group, `arrivals` has the hosts that
    /// take part, each with the arrival of its last rank.
    fn earliest_end(&self, arrivals: &[Vec<(usize, f64)>], bytes: f64) -> f64 {
        let by_rack = |group: &Vec<(usize, f64)>| {
            let mut racks = BTreeMap::new();
            for (&rack, at) in
                group.iter().filter_map(|&(host, at)| Some((self.racks.get(host)?, at)))
            {
                racks.entry(rack).and_modify(|last: &mut f64| *last = last.max(at)).or_insert(at);
            }
            Vec::from_iter(racks)
        };
        let racks: Vec<_> = arrivals.iter().map(by_rack).collect();
        self.bound(arrivals, bytes).max(self.bound(&racks, bytes))
    }

    fn bound(&self, arrivals: &[Vec<(usize, f64)>], bytes: f64) -> f64 {
        let groups: Vec<&Group> =
            arrivals.iter().map(Vec::as_slice).filter(|group| group.len() > 1).collect();
        let hosts_of = |group: &&Group| BTreeSet::from_iter(group.iter().map(|&(host, _)| host));
        let mut sets: BTreeSet<_> = groups.iter().map(hosts_of).collect();
        sets.insert(groups.iter().flat_map(hosts_of).collect());
        let crossings = sets.iter().map(|hosts| self.crossing_end(&groups, hosts, bytes));
        latest(crossings).max(self.own_bytes_end(&groups, bytes))
    }

    /// When every host can have sent its contributions, and received its results.
    fn own_bytes_end(&self, groups: &[&Group], bytes: f64) -> f64 {
        // For each host and direction: the amounts to move, in buffers, each with the time at which
        // it becomes available.
        let mut starts = BTreeMap::<_, Vec<(f64, f64)>>::new();
        for group in groups {
            let buffers = self.collective.own_buffers(group.len());
            for &(host, at) in *group {
                let others = latest(group.iter().filter(|a| a.0 != host).map(|a| a.1));
                for (way, start) in [at, others].into_iter().enumerate() {
                    starts.entry((host, way)).or_default().push((start, buffers[way]));
                }
            }
        }
        latest(starts.iter().flat_map(|(&(host, way), starts)| {
            starts.iter().map(move |&(from, _)| {
                let buffers: f64 = starts.iter().filter(|it| it.0 >= from).map(|it| it.1).sum();
                self.finish(from, buffers * bytes, |rates| rates[host][way])
            })
        }))
    }

    /// When the NICs of `hosts` can have carried the bytes of the groups that lie within them.
    fn crossing_end(&self, groups: &[&Group], hosts: &BTreeSet<usize>, bytes: f64) -> f64 {
        let is_within = |group: &&Group| group.iter().all(|(host, _)| hosts.contains(host));
        let groups: Vec<_> = groups.iter().copied().filter(is_within).collect();
        latest(groups.iter().copied().flatten().flat_map(|&(_, from)| {
            let buffers = groups.iter().map(|group| {
                let late = group.iter().filter(|arrival| arrival.1 >= from).count();
                self.collective.crossing_buffers(group.len(), late)
            });
            let volume = buffers.sum::<f64>() * bytes;
            [0, 1].map(|way| {
                self.finish(from, volume, |rates| hosts.iter().map(|&host| rates[host][way]).sum())
            })
        }))
    }

    /// The bytes that can be moved between two moments.
    fn carried(&self, from: f64, until: f64, rate: impl Fn(&[[f64; 2]]) -> f64) -> f64 {
        let ends = self.stretches.iter().skip(1).map(|next| next.from).chain([f64::INFINITY]);
        let part = |(stretch, end): (&Stretch, f64)| {
            rate(&stretch.rates) * (end.min(until) - stretch.from.max(from)).max(0.0)
        };
        self.stretches.iter().zip(ends).map(part).sum()
    }

    /// When `bytes` have been moved, starting at `from`. Latency is charged as `delay_s` times the
    /// least rate so far, in extra bytes.
    fn finish(&self, mut from: f64, mut bytes: f64, rate: impl Fn(&[[f64; 2]]) -> f64) -> f64 {
        let first = self.stretches.partition_point(|stretch| stretch.from <= from) - 1;
        let mut least_rate = f64::INFINITY;
        for (index, stretch) in self.stretches.iter().enumerate().skip(first) {
            let until = self.stretches.get(index + 1).map_or(f64::INFINITY, |next| next.from);
            let rate = rate(&stretch.rates);
            least_rate = least_rate.min(rate);
            let due = bytes + self.delay_s * least_rate;
            if due <= 0.0 {
                return from;
            }
            if rate > 0.0 && from + due / rate <= until {
                return from + due / rate;
            }
            (bytes, from) = (bytes - rate * (until - from), until);
        }
        f64::INFINITY
    }
}

pub fn latest(times: impl IntoIterator<Item = f64>) -> f64 {
    times.into_iter().fold(f64::NEG_INFINITY, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten hosts that each move one buffer a second, over two rails.
    fn floor(event: &str, during: (f64, f64), arrivals: &[&[f64]]) -> f64 {
        let text = "hosts = 10\nrails = 2\nrail_mbit = 4\nsteps = 1\nbytes = 1000000";
        let scenario = Scenario::parse(&format!("{text}\nevents = [{event}]")).unwrap();
        let interval = FaultInterval { event: 0, from: during.0, until: during.1, overdue_s: 0.0 };
        let capacity = Capacity::new(&scenario, &[interval][..scenario.events.len()]);
        let group = |late: &&[f64]| (0..10).map(|h| (h, late.get(h).map_or(0.0, |&t| t))).collect();
        let groups: Vec<Vec<_>> = arrivals.iter().map(group).collect();
        let last = latest(groups.iter().flatten().map(|arrival| arrival.1));
        ((capacity.earliest_end(&groups, 1e6) - last) * 1e6).round() / 1e6
    }

    const ALWAYS: (f64, f64) = (-1.0, f64::INFINITY);
    const SLOW: &str = "{ step = 0, kind = 'slow_host', host = 0, factor = 0.1 }";

    #[test]
    fn lateness_lowers_the_floor() {
        assert_eq!(floor("", ALWAYS, &[&[]]), 1.8);
        assert_eq!(floor("", ALWAYS, &[&[5.0]]), 1.0);
        assert_eq!(floor("", ALWAYS, &[&[5.0; 4]]), 1.2);
        assert_eq!(floor("", ALWAYS, &[&[0.5]]), 1.3);
    }

    #[test]
    fn rates_count_while_they_are_in_force() {
        assert_eq!(floor(SLOW, ALWAYS, &[&[]]), 10.0);
        assert_eq!(floor(SLOW, (0.5, f64::INFINITY), &[&[]]), 5.5);
        assert_eq!(floor(SLOW, (0.0, 5.0), &[&[]]), 5.5);
        assert_eq!(
            floor("{ step = 0, kind = 'rail_down', host = 0, rail = 1 }", ALWAYS, &[&[]]),
            2.0
        );
    }

    #[test]
    fn a_slow_cable_costs_its_own_rate_and_a_slow_connection_nothing() {
        let end = |keys: &str, event: &str| {
            let text = "hosts = 2\nrail_mbit = 8\nsteps = 1\nbytes = 4";
            let text = format!("{text}\n{keys}\nevents = [{{ step = 0, factor = 0.2, {event} }}]");
            let slow = FaultInterval { event: 0, from: -1.0, until: f64::INFINITY, overdue_s: 0.0 };
            let capacity = Capacity::new(&Scenario::parse(&text).unwrap(), &[slow]);
            capacity.earliest_end(&[vec![(0, 0.0), (1, 0.0)]], 1.2e6)
        };
        assert_eq!(end("cables = 2", "kind = 'slow_cable', host = 1, cable = 0"), 2.0);
        assert_eq!(end("cables = 2", "kind = 'slow_host', host = 1"), 6.0);
        assert_eq!(end("", "kind = 'slow_flows', one_in = 2"), 1.2);
    }

    #[test]
    fn a_late_host_can_receive_before_it_arrives() {
        let inbound = "{ step = 0, kind = 'slow_host', host = 0, factor = 0.1, direction = 'in' }";
        assert_eq!(floor(inbound, ALWAYS, &[&[6.0]]), 4.0);
    }

    #[test]
    fn a_group_can_use_only_its_own_hosts() {
        let text = "hosts = 10\nrail_mbit = 8\nsteps = 1\nbytes = 1000000";
        let capacity = Capacity::new(&Scenario::parse(text).unwrap(), &[]);
        let on = |hosts: std::ops::Range<usize>, at| hosts.map(|host| (host, at)).collect();
        let groups = [on(0..5, 9.0), on(0..5, 9.0), on(5..10, 0.0)];
        assert_eq!(capacity.earliest_end(&groups, 1e6), 9.0 + 2.0 * 1.6);
    }

    #[test]
    fn uplinks_count_once_they_are_the_narrowest_cut() {
        let text =
            "hosts = 16\nrail_mbit = 8\nsteps = 1\nbytes = 4\nracks = 4\noversubscription = 4
            events = [{ step = 0, kind = 'slow_uplink', rack = 1, factor = 0.1 }]";
        let scenario = Scenario::parse(text).unwrap();
        let end = |scenario: &Scenario, intervals: &[FaultInterval]| {
            let all = [(0..16).map(|host| (host, 0.0)).collect()];
            Capacity::new(scenario, intervals).earliest_end(&all, 1e6)
        };
        assert_eq!(end(&scenario, &[]), 30.0 / 16.0);
        assert_eq!(end(&Scenario { oversubscription: 8.0, ..scenario.clone() }, &[]), 3.0);
        let slow = FaultInterval { event: 0, from: -1.0, until: f64::INFINITY, overdue_s: 0.0 };
        assert_eq!(end(&scenario, &[slow]), 10.0);
    }

    #[test]
    fn a_reduce_scatter_waits_for_the_last_hosts_input_to_leave() {
        let text =
            "hosts = 4\nrail_mbit = 8\nsteps = 1\nbytes = 1000000\ncollective = 'reduce_scatter'";
        let scenario = Scenario::parse(text).unwrap();
        let arrivals = [vec![(0, 0.0), (1, 0.0), (2, 0.0), (3, 2.0)]];
        assert_eq!(Capacity::new(&scenario, &[]).earliest_end(&arrivals, 1e6), 2.75);
        assert_eq!(scenario.ideal_bytes(0, [4]), 3_000_000);
    }

    #[test]
    fn groups_share_the_nics() {
        assert_eq!(floor("", ALWAYS, &[&[], &[]]), 3.6);
    }
}
