//! How agents outside the view get places in it, and give them up.

use super::{Role, Run};
use crate::membership::local::Local;
use crate::membership::message::{Actions, Body};
use crate::membership::{Bits, ChangeRequests};
use crate::{Assignment, Fault, Head, Host, PeerAddress, Rank, Ranks, Seat, Time};

impl Run {
    pub(super) fn handle_claim(
        &mut self,
        now: Time,
        from: &PeerAddress,
        (host, seat): (Host, Option<Seat>),
        local: &mut Local,
        out: &mut Actions,
    ) {
        let view = self.view().clone();
        if host >= self.voters.hosts() || view.host_of(from.id).is_some() {
            return;
        }
        local.has_news_of_deaths |= seat.is_some_and(|it| local.deaths.handle_alive(it, from.id));
        self.watch.handle_guest(now, from);
        local.linger.handle_newcomer(now);
        // A launcher starts an agent only once its last one has died, so that one's refusals come from no firewall.
        if let Some(last) = view.agent(host).filter(|it| self.refusals.has_refused(it.id))
            && seat == Some(view.seating.seats[host as usize])
        {
            self.bury(now, host, last.id);
        }
        self.hosts_needed(&self.voters.all.clone());
        let is_mine = self.host == Some(host);
        let Some(voter) = self.voter() else { return };
        if !is_mine {
            voter.sponsor(now, host, from, seat);
        } else if local.ranks.incarnations.is_empty() && local.post.is_none() {
            // This host's ranks were restarted somewhere else.
            let ranks = view.layout.hosts()[host as usize].iter().copied();
            let requests = ChangeRequests {
                joins: [(host, from.clone())].into(),
                drops: ranks.filter(|&rank| view.has(rank)).collect(),
                ..ChangeRequests::default()
            };
            voter.request(now, &requests);
        } else {
            return out.send(from, Body::Taken(local.known));
        }
        self.tell_guest(from, Body::Pong, out);
    }

    pub(super) fn handle_spare(
        &mut self,
        now: Time,
        from: &PeerAddress,
        (seat, is_elector): (Seat, bool),
        local: &mut Local,
        out: &mut Actions,
    ) {
        let Role::Voter(voter) = &self.role else { return };
        local.has_news_of_deaths |= local.deaths.handle_alive(seat, from.id);
        self.watch.handle_guest(now, from);
        if is_seat(seat, local) && self.watch.handle_spare(now, seat) {
            let (view, neighbours) = (&self.voters.view, &voter.neighbours);
            out.send_to(view, neighbours.row.iter().copied(), Body::SpareSeen(seat, false));
            out.send_to(view, neighbours.across.iter().copied(), Body::SpareSeen(seat, true));
        }
        if !is_elector && is_seat(seat, local) && !local.deaths.contains(seat) {
            self.enrol(now, seat, from.id, local);
        }
        // No step waits for a host that has no members, so its silence would go unnoticed.
        let is_idle = !self.voters.all.minus(&self.voters.working).is_empty();
        self.voter().into_iter().filter(|_| is_idle).for_each(|voter| voter.look_around(now));
        let Role::Voter(voter) = &self.role else { return };
        // Spares take different places, since a view change may need all of them.
        // A claim stands until the view changes, even if the place's own host has returned. Then the spare is free again.
        let (joins, vacancies) = (voter.joins(), self.vacancies(now, local));
        let own = vacancies.iter().find(|host| joins.get(host).is_some_and(|it| it.id == from.id));
        let free = || vacancies.minus(&joins.keys().copied().collect());
        self.tell_guest(
            from,
            Body::Vacant(own.map_or_else(free, |it| [it].into_iter().collect()), local.known),
            out,
        );
    }

    pub(super) fn handle_spare_seen(
        &mut self,
        now: Time,
        (seat, tells_row): (Seat, bool),
        local: &Local,
        out: &mut Actions,
    ) {
        let Role::Voter(voter) = &self.role else { return };
        if is_seat(seat, local) && self.watch.handle_spare(now, seat) && tells_row {
            out.send_to(
                self.view(),
                voter.neighbours.row.iter().copied(),
                Body::SpareSeen(seat, false),
            );
        }
    }

    /// The spares that answer, and have no place. Only a voter knows.
    pub fn spares(&self, local: &Local) -> Vec<Seat> {
        let view = self.view();
        let seated = view.seating.seats.iter().zip(&view.agents).filter(|it| it.1.is_some());
        let is_free =
            |seat: &Seat| !local.deaths.contains(*seat) && seated.clone().all(|it| it.0 != seat);
        self.watch.spares().filter(is_free).collect()
    }

    /// Answers a learner. No view may follow that would tell it of the job's end, so it hears of all who have left.
    fn tell_guest(&self, guest: &PeerAddress, answer: Body, out: &mut Actions) {
        let is_ending = self.has_finished() || self.view().replicas.is_none();
        if is_ending && !self.departures.ranks().is_empty() {
            out.send(guest, Body::Departed(self.departures.counts().clone(), self.heard_commits));
        }
        out.send(guest, answer);
    }

    pub(super) fn handle_vacancies(
        &mut self,
        from: &PeerAddress,
        (places, head): (&Bits, Head),
        local: &mut Local,
    ) {
        let (Role::Learner(learner), Some(post)) = (&mut self.role, &local.post) else { return };
        if !local.remembers && local.since_start.is_passed_by(head) {
            (local.known, local.remembers) = (local.known.newer(head), true);
        }
        let hosts = self.voters.hosts();
        let fit = Vec::from_iter(places.iter().filter(|&it| it < hosts && post.can_run(it)));
        if learner.sponsor() == Some(from.id) && learner.wish.is_none_or(|it| !fit.contains(&it)) {
            learner.wish = fit.get(post.launch.seat as usize % fit.len().max(1)).copied();
            learner.wish.inspect(|place| tracing::debug!(place, "a spare claims a place"));
        }
    }

    pub(super) fn handle_taken(
        &mut self,
        now: Time,
        (by, head): (&PeerAddress, Head),
        local: &mut Local,
        out: &mut Actions,
    ) {
        let view = self.view().clone();
        let Some(host) = self.host.filter(|&host| view.agent(host) == Some(by)) else { return };
        if let Some(post) = &local.post
            && post.launch.seat != view.seating.seats[host as usize]
        {
            if local.is_passed_by(head) {
                tracing::debug!(host, "gives up a place that another host has taken");
                self.host = post.place_in(&view.seating);
                local.assign(now, Assignment::new(self.host, view.seating.clone()), out);
            }
            return;
        }
        let (ranks, address) = (Ranks(self.voters.ranks(host).to_vec()), by.rails[0]);
        local.refuse(now, out, |rank| {
            Some(Fault::Config(format!(
                "rank {rank} is taken: the host of {ranks} is running at {address}. Give every \
                 process its own DRIFTSUM_RANK, and restart a rank on the host that it ran on"
            )))
        });
        self.host = self.host.filter(|_| self.admitted || local.post.is_some());
    }

    /// The order of the sum depends on which ranks share a host, so that never changes.
    pub(super) fn refuse_misplaced(&mut self, now: Time, local: &mut Local, out: &mut Actions) {
        let layout = &self.voters.view.layout;
        self.host =
            self.host.or(local.ranks.incarnations.keys().next().map(|&rank| layout.home(rank)));
        let Some(host) = self.host else { return };
        let ranks = |host| Ranks(self.voters.ranks(host).to_vec());
        local.refuse(now, out, |rank: Rank| {
            (layout.home(rank) != host).then(|| {
                Fault::Config(format!(
                    "rank {rank} cannot run on the host of {}: the job began with {} on another \
                     host. Restart it there, or move all of that host's ranks to a new one",
                    ranks(host),
                    ranks(layout.home(rank))
                ))
            })
        });
    }
}

fn is_seat(seat: Seat, local: &Local) -> bool {
    local.post.as_ref().is_some_and(|post| (seat as usize) < post.launch.slots.len())
}
