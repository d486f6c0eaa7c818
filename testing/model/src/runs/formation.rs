//! Whether some hosts may form a run, from which state, and in which places.

use super::world::{CHECKPOINT, Life, Name, Set, View, Violation, World, members, size, subsets};
use super::{Job, Mutant, Successors, Turn};

/// What a formation makes of its hosts' offers.
struct Start {
    generation: u8,
    from: Name,
    /// An absent host may hold something newer, so the formation has to wait until it gives up on them.
    gives_up: bool,
}

impl Job {
    pub(super) fn formations(&self, world: &World, out: &mut Successors) {
        for hosts in subsets(world.those(|it| it.life == Life::Up)) {
            if self.may_form(size(hosts)) {
                out.extend(self.form(world, hosts, self.start(world, hosts)));
            }
        }
    }

    fn fewest_to_commit(&self) -> u8 {
        self.places - self.max_missing
    }

    /// The hosts are enough to commit, and the absent are too few to commit and too few to change a view.
    fn may_form(&self, hosts: u8) -> bool {
        let smallest_view = self.places / 2 + 1;
        let to_change = smallest_view / 2 + 1;
        let too_many = match self.mutant {
            Some(Mutant::MajorityOfTheHostfileDecides) => hosts,
            Some(Mutant::OnlyCountsWhoCouldCommit) => self.fewest_to_commit(),
            Some(Mutant::OnlyCountsWhoCouldChangeAView) => to_change,
            _ => self.fewest_to_commit().min(to_change),
        };
        hosts >= self.fewest_to_commit() && self.places + self.spares - hosts < too_many
    }

    fn start(&self, world: &World, hosts: Set) -> Start {
        let offers = members(hosts).map(|host| world.hosts[host]);
        let known = offers.clone().map(|it| it.known);
        let (generation, newest) =
            known.max_by_key(|&(generation, name)| (generation, name.count)).expect("a host");
        let is_whole = |&name: &Name| {
            !self.has(Mutant::FormationIgnoresMemory)
                && self.covers(world, hosts, name, !self.has(Mutant::FormationIgnoresVotes))
        };
        let best = || offers.clone().filter_map(|it| it.state).filter(is_whole).max();
        let from = Some(newest).filter(is_whole).or_else(best).unwrap_or(CHECKPOINT);

        let absent = self.places + self.spares - size(hosts);
        let booted = world.those(|it| it.forgot && !self.has(Mutant::BootedHostsAreTrusted));
        let is_sure = is_whole(&newest) && absent + size(hosts & booted) < self.fewest_to_commit();
        let gives_up = !is_sure && absent > 0 && !self.has(Mutant::ResetsProveDeath);
        Start { generation: generation + 1, from, gives_up }
    }

    fn form(&self, world: &World, hosts: Set, start: Start) -> Option<(Turn, World)> {
        let Start { generation, from, gives_up } = start;
        let mut next = world.clone();
        (next.last_view, next.last_run) = (world.last_view + 1, world.last_run + 1);
        (next.newest, next.finishers) = (from, 0);
        next.gave_up |= gives_up;
        members(hosts).for_each(|host| next.hosts[host].learn(generation, from));
        let filled = self.give_places(world, &mut next, hosts, from);
        let present = self.whole_replicas(filled);
        if size(present) < self.fewest_to_commit() {
            return None;
        }
        let (run, agents) = (next.last_run, size(filled));
        next.views[next.last_view as usize] =
            View { generation, run, agents, present, head: from, ..View::default() };

        // The one iteration that no host of the new run saw commit may be done again.
        let is_unseen = from.count + 1 == world.newest.count
            && hosts & world.those(|it| it.known.1 == world.newest) == 0;
        let goes_back = from.count < world.newest.count && !is_unseen;
        let unfinished = world.those(|it| it.life != Life::Finished);
        if world.finishers != 0 && world.finishers & unfinished == 0 {
            next.violation = Some(Violation::FinishedJobRunsAgain);
        } else if goes_back && !next.gave_up && self.newest_lives(world) {
            next.violation = Some(Violation::GoesBackWhileTheStateLives);
        }
        Some((Turn::Form { hosts, from, gives_up }, next))
    }

    /// Holders keep their shards. The other places go first to hosts that hold nothing. Returns the filled ones.
    fn give_places(&self, world: &World, next: &mut World, hosts: Set, from: Name) -> Set {
        let view = Some(next.last_view);
        let mut order = Vec::from_iter(members(hosts));
        order.sort_by_key(|&host| {
            let host = world.hosts[host];
            (!(host.holds(from) && host.place.is_some()), host.state.is_some())
        });
        let mut free = Vec::from_iter(0..self.places);
        order.retain(|&host| {
            let host = &mut next.hosts[host];
            let shard = host.place.filter(|_| host.state == Some(from)).map(|it| it % self.shards);
            let Some(at) = free.iter().position(|it| Some(it % self.shards) == shard) else {
                return true;
            };
            (host.place, host.view) = (Some(free.remove(at)), view);
            false
        });
        for index in order {
            let host = &mut next.hosts[index];
            match free.pop() {
                Some(place) => {
                    (host.place, host.view) = (Some(place), view);
                    host.state = Some(from).filter(|&it| it == CHECKPOINT);
                }
                None if self.has(Mutant::OldRunIsNotLeft) => *host = world.hosts[index],
                None => host.view = None,
            }
        }
        (0..self.places).filter(|it| !free.contains(it)).map(|place| 1 << place).sum()
    }
}
