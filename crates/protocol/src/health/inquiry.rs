//! Collecting every host's report in two hops, so that no host handles more than O(sqrt(hosts)) messages.
//!
//! The host that was asked turns to one host in each row, which asks its row and answers for it. A row with a report
//! missing is asked once more, through other hosts: the first may have been silent, or cut off from a row peer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::HostReport;
use crate::grid::Grid;
use crate::wire::status::{Message, Ticket};
use crate::{Host, Time};

/// How long a host waits for its row, and how long the asker waits for each of its two rounds.
const ROW_WAIT: Duration = Duration::from_millis(250);
const ROUND: Duration = Duration::from_millis(350);
/// How many hosts of a row are turned to in the second round.
const SECOND_TRIES: usize = 3;
/// The most inquiries of other hosts that one host serves at once.
const MAX_COLLECTIONS: usize = 64;

/// Reports that are being collected.
struct Collection {
    wanted: usize,
    reports: BTreeMap<Host, HostReport>,
    until: Time,
    /// Only for the host that began the inquiry.
    has_second_round: bool,
}

/// Where this host stands.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    pub grid: &'a Grid,
    pub me: Host,
}

impl Place<'_> {
    fn row(&self) -> &[Host] {
        &self.grid.rows()[self.grid.row_of(self.me) as usize]
    }
}

#[derive(Default)]
pub(crate) struct Inquiries {
    collections: BTreeMap<Ticket, Collection>,
    outbox: VecDeque<(Host, Message)>,
    /// Of this host's own inquiry.
    outcome: Option<Vec<HostReport>>,
}

impl Inquiries {
    /// Begins an inquiry, unless this host has one under way.
    pub fn begin(&mut self, now: Time, place: Place, own: HostReport) {
        if self.collections.keys().any(|ticket| ticket.0 == place.me) {
            return;
        }
        let (ticket, Place { grid, me }) = (Ticket(place.me, now), place);
        for host in grid.neighbours(me) {
            let is_row_peer = grid.row_of(host) == grid.row_of(me);
            let ask = if is_row_peer { Message::AskHost } else { Message::AskRow };
            self.outbox.push_back((host, ask(ticket)));
        }
        let (wanted, reports) = (grid.rows().iter().flatten().count(), [(me, own)].into());
        self.collections.insert(
            ticket,
            Collection { wanted, reports, until: now + ROUND, has_second_round: true },
        );
        self.advance(now, place);
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        place: Place,
        from: Host,
        message: Message,
        own: impl FnOnce() -> HostReport,
    ) {
        match message {
            Message::AskHost(ticket) => {
                self.outbox.push_back((from, Message::Reports(ticket, vec![own()])));
            }
            Message::AskRow(ticket) => {
                if self.collections.len() >= MAX_COLLECTIONS
                    || self.collections.contains_key(&ticket)
                {
                    return;
                }
                let peers = place.row().iter().filter(|&&host| host != place.me);
                self.outbox.extend(peers.map(|&host| (host, Message::AskHost(ticket))));
                let (wanted, reports) = (place.row().len(), [(place.me, own())].into());
                let until = now + ROW_WAIT;
                self.collections
                    .insert(ticket, Collection { wanted, reports, until, has_second_round: false });
            }
            Message::Reports(ticket, reports) => {
                let Some(collection) = self.collections.get_mut(&ticket) else { return };
                let is_present = |report: &HostReport| {
                    let row = place.grid.rows().get(place.grid.row_of(report.host) as usize);
                    row.is_some_and(|row| row.contains(&report.host))
                };
                let reports = reports.into_iter().filter(is_present);
                collection.reports.extend(reports.map(|report| (report.host, report)));
            }
            Message::PathVerdict(_) => return,
        }
        self.advance(now, place);
    }

    /// This host is not in the view, so it has nobody to ask. Its own inquiry ends with no reports.
    pub fn give_up(&mut self) {
        *self = Inquiries { outcome: Some(Vec::new()), ..Inquiries::default() };
    }

    pub fn poll_message(&mut self) -> Option<(Host, Message)> {
        self.outbox.pop_front()
    }

    pub fn poll_outcome(&mut self) -> Option<Vec<HostReport>> {
        self.outcome.take()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.collections.values().map(|collection| collection.until).min()
    }

    /// Finishes the collections that are complete or out of time.
    pub fn advance(&mut self, now: Time, place: Place) {
        let is_due = |_: &Ticket, collection: &mut Collection| {
            collection.reports.len() >= collection.wanted || now >= collection.until
        };
        for (ticket, mut collection) in Vec::from_iter(self.collections.extract_if(.., is_due)) {
            if collection.has_second_round && collection.reports.len() < collection.wanted {
                self.ask_again(place, ticket, &collection);
                (collection.until, collection.has_second_round) = (now + ROUND, false);
                self.collections.insert(ticket, collection);
            } else if ticket.0 == place.me {
                self.outcome = Some(collection.reports.into_values().collect());
            } else {
                let reports = collection.reports.into_values().collect();
                self.outbox.push_back((ticket.0, Message::Reports(ticket, reports)));
            }
        }
    }

    fn ask_again(&mut self, Place { grid, me }: Place, ticket: Ticket, collection: &Collection) {
        let answered = |host: &Host| collection.reports.contains_key(host);
        for (index, row) in (0..).zip(grid.rows()).filter(|(_, row)| !row.iter().all(answered)) {
            let mut others = row.clone();
            others.retain(|&host| Some(host) != grid.contact(me, index));
            if others.iter().any(answered) {
                others.retain(answered);
            }
            // Spread over the row, since neighbours tend to fail together.
            let tries = others.iter().step_by(others.len().div_ceil(SECOND_TRIES).max(1));
            self.outbox.extend(tries.map(|&host| (host, Message::AskRow(ticket))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hosts that `asker` learns of, how long that takes, and the most messages that any host handles.
    fn inquire(
        hosts: u32,
        asker: Host,
        cut: impl Fn(Host, Host) -> bool,
    ) -> (Vec<Host>, Time, u32) {
        let grid = Grid::new(hosts, |_| true);
        let place = |me| Place { grid: &grid, me };
        let own = |host| HostReport { host, ..HostReport::default() };
        let mut nodes = Vec::from_iter((0..hosts).map(|_| Inquiries::default()));
        let (mut now, mut handled) = (Time::ZERO, vec![0; hosts as usize]);
        nodes[asker as usize].begin(now, place(asker), own(asker));
        loop {
            if let Some(reports) = nodes[asker as usize].outcome.take() {
                let most = handled.into_iter().max().unwrap();
                return (reports.iter().map(|report| report.host).collect(), now, most);
            }
            now += Duration::from_millis(10);
            let mut messages = Vec::new();
            for (from, node) in (0..).zip(&mut nodes) {
                node.advance(now, place(from));
                messages.extend(node.outbox.drain(..).map(|(to, message)| (from, to, message)));
            }
            for (from, to, message) in messages {
                handled[from as usize] += 1;
                if !cut(from, to) && !cut(to, from) {
                    handled[to as usize] += 1;
                    nodes[to as usize].handle_message(now, place(to), from, message, || own(to));
                }
            }
        }
    }

    #[test]
    fn everyone_answers_in_four_trips() {
        for hosts in [1, 2, 16, 33, 1000] {
            let (heard, took, most) = inquire(hosts, hosts / 2, |_, _| false);
            assert_eq!(heard, Vec::from_iter(0..hosts));
            assert!(took <= Duration::from_millis(40) && most <= 4 * 32, "{took:?}, {most}");
        }
    }

    #[test]
    fn silent_hosts_and_dead_paths_hide_nobody_else() {
        // A whole column, so every first choice, and a whole row.
        let silent = |host: Host| (host % 32 == 5 && host != 5) || host / 32 == 3 || host % 19 == 1;
        let (heard, took, most) = inquire(1000, 5, |a, b| silent(a) || (a, b) == (5, 6));
        assert_eq!(heard, Vec::from_iter((0..1000).filter(|&host| !silent(host))));
        assert!(took < Duration::from_secs(1) && most <= 10 * 32, "{took:?}, {most}");
    }
}
