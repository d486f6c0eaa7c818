//! The agents' records of where a step's time went, in a grid of several rows. Simulated time is deterministic.

use driftsum_lab::scenario::Scenario;
use driftsum_protocol::record::{Cause, Entry, Who};
use driftsum_sim::speed::{Machines, run_scenario};

const HOSTS: usize = 64;
const ROW: u32 = 16;
const CULPRIT: u32 = 29;

/// Each host's entry for the third step, during which there is this fault.
fn entries(fault: &str) -> Vec<Entry> {
    let cluster = format!("hosts = {HOSTS}\nranks_per_host = 1\nrails = 2\nrail_mbit = 250");
    let text =
        format!("{cluster}\nbytes = 4000000\ncompute_ms = 200\nsteps = 3\nevents = [{fault}]");
    let machines = Machines { account: true, ..Machines::default() };
    let report = run_scenario(&Scenario::parse(&text).unwrap(), &machines, 0, None, |_| {});
    assert_eq!(report.records.len(), HOSTS, "{:?}", report.stopped);
    let third = |steps: Vec<Entry>| steps.into_iter().find(|it| it.step == Some(2)).unwrap();
    report.records.into_iter().map(|record| third(record.steps)).collect()
}

fn share(entry: &Entry, causes: &[Cause]) -> f64 {
    let s: f64 = causes.iter().filter_map(|cause| entry.time_s.get(cause)).sum();
    s / (entry.committed.unwrap() - entry.first_call)
}

/// The host that each other host has waited for longest.
fn blamed(entries: &[Entry]) -> impl Iterator<Item = (u32, Who)> {
    let others = (0..).zip(entries).filter(|(host, _)| *host != CULPRIT);
    others.map(|(host, entry)| (host, entry.culprits[0].who))
}

#[test]
fn healthy_hosts_mostly_wait_for_their_own_links() {
    let entries = entries("");
    let on_links = entries.iter().map(|it| share(it, &[Cause::Sending, Cause::Receiving]));
    let mean = on_links.sum::<f64>() / HOSTS as f64;
    assert!(mean > 0.6, "{mean}");
}

#[test]
fn a_late_host_is_named_by_its_row_and_its_row_by_the_others() {
    let entries =
        entries(&format!("{{ step = 2, kind = 'late', ranks = [{CULPRIT}], delay_ms = 2000 }}"));
    for (host, who) in blamed(&entries) {
        match who {
            _ if host / ROW == CULPRIT / ROW => assert_eq!(who, Who::Host(CULPRIT), "host {host}"),
            Who::RowOf(contact) => assert_eq!(contact / ROW, CULPRIT / ROW, "host {host}"),
            _ => panic!("host {host} names {who:?}"),
        }
    }
}

#[test]
fn a_slow_host_waits_for_its_links_and_the_others_for_it_or_its_row() {
    let entries =
        entries(&format!("{{ step = 1, kind = 'slow_host', host = {CULPRIT}, factor = 0.05 }}"));
    let own = share(&entries[CULPRIT as usize], &[Cause::Sending, Cause::Receiving]);
    assert!(own > 0.6, "{:?}", entries[CULPRIT as usize].time_s);
    let is_right = |(_, who): &(u32, Who)| match *who {
        Who::Host(host) => host == CULPRIT,
        Who::RowOf(contact) => contact / ROW == CULPRIT / ROW,
        _ => false,
    };
    // Some name a host that was itself waiting for the slow one, or had taken on its duties.
    let others = Vec::from_iter(blamed(&entries).filter(|it| !is_right(it)));
    assert!(others.len() < HOSTS / 4, "{others:?}");
}
