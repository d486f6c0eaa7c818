//! View changes and formations, which alone change who counts.

use super::world::{Set, View, members, size};
use super::{Job, Mutant, Successors, Turn, Violation, World};

/// A view, and who has agreed on it.
struct Agreed {
    turn: Turn,
    view: View,
    voters: Set,
    begins_term: bool,
}

impl Job {
    /// Adds a view. Any of the hosts that made it may miss the outcome.
    fn install(&self, mut world: World, agreed: Agreed, out: &mut Successors) {
        let Agreed { turn: turn @ (_, hosts), view, voters, begins_term } = agreed;
        let is_news = begins_term && view.is_of_newest_run;
        world.views.iter_mut().for_each(|it| it.is_of_newest_term &= !is_news);
        let (number, has_electors) = (world.views.len() as u8, !self.has(Mutant::GossipExcuses));
        world.views.push(View { is_of_newest_term: view.is_of_newest_run, ..view });
        for unaware in self.subsets(&world, if has_electors { hosts } else { 0 }) {
            let mut next = world.clone();
            for at in members(hosts) {
                let (host, is_aware) = (&mut next.hosts[at], unaware >> at & 1 == 0);
                let ends_term = begins_term && (is_aware || !self.has(Mutant::DoubtIsIgnored));
                if ends_term && !self.has(Mutant::SeatsAreElectors) {
                    host.elects = 0;
                }
                host.elects |= u16::from(has_electors) << number;
                host.is_in_doubt = !is_aware && (ends_term || host.is_in_doubt);
                host.votes = is_aware && voters >> at & 1 == 1;
                host.view = if is_aware { Some(number) } else { host.view };
            }
            out.push((turn, next));
        }
    }

    /// A majority of a view leaves anybody out, and may let one host in, to a place or as a spare.
    pub(super) fn changes(&self, world: &World, at: usize, out: &mut Successors) {
        let old = world.views[at];
        let in_newest = world.those(|it| world.view_of(it).is_some_and(|it| it.is_of_newest_run));
        for quorum in self.subsets(world, world.voters(at)).filter(|&it| 2 * size(it) > old.voters)
        {
            let joiners = self.subsets(world, world.those(|it| it.is_up) & !quorum);
            let joiners = joiners.filter(|&it| size(it) < 2);
            for (joiner, placed) in joiners.flat_map(|it| [(it, it), (it, 0)]).skip(1) {
                let (hosts, voters) = (quorum | joiner, quorum | placed);
                if size(voters) > self.places
                    || 2 * size(voters) <= old.open
                    || !self.may_meet(world, hosts)
                {
                    continue;
                }
                if !old.is_of_newest_run && joiner & in_newest != 0 {
                    out.push((("change the view", hosts), World::broken(Violation::OlderRunWins)));
                    continue;
                }
                self.change(world, at, (hosts, voters, joiner), false, out);
                if old.voters - size(quorum) >= self.committers() {
                    self.change(world, at, (hosts, voters, joiner), true, out);
                }
            }
        }
    }

    /// `strands`: none of the hosts took part in the old view's commits.
    fn change(
        &self,
        world: &World,
        at: usize,
        (hosts, voters, joiner): (Set, Set, Set),
        strands: bool,
        out: &mut Successors,
    ) {
        let old = world.views[at];
        let is_stranded = strands || old.is_stranded;
        let may_retire = !is_stranded || self.has(Mutant::AnyViewRetires);
        for retires in [false, true].into_iter().filter(|&it| !it || may_retire) {
            let mut next = world.clone();
            next.gossip(hosts);
            next.views[at].is_wedged = !strands;
            let kept = if retires { 0 } else { world.electors(at) };
            members(kept).for_each(|it| next.hosts[it].elects |= 1 << world.views.len());
            // Dead electors pile up, and once they are enough their number makes no difference.
            let dead = if retires { 0 } else { old.electors - size(kept) };
            let electors = size(hosts | kept) + dead.min(self.enough());
            let view = View {
                voters: size(voters),
                electors,
                open: old.open.max(size(voters)),
                is_stranded,
                ..old
            };
            let turn = (if strands { "strand the view" } else { "change the view" }, hosts);
            self.install(next, Agreed { turn, view, voters, begins_term: joiner != 0 }, out);
        }
    }

    /// The views that these hosts know of, and those of them that they may go on from.
    fn candidates(&self, world: &World, hosts: Set) -> (Vec<usize>, Vec<usize>) {
        let known =
            Vec::from_iter(members(hosts).filter_map(|it| world.hosts[it].view).map(usize::from));
        let wins = |&at: &usize| {
            let View { lineage, number, .. } = world.views[at];
            if self.has(Mutant::NumbersDecide) {
                return known.iter().all(|&it| world.views[it].number <= number);
            }
            let own = world.those(|it| {
                !it.is_in_doubt && world.view_of(it).is_some_and(|it| it.lineage == lineage)
            });
            size(own & hosts) >= self.enough()
                || known.iter().all(|&it| world.views[it].lineage == lineage)
        };
        let winners = known.iter().copied().filter(wins).collect();
        (known, winners)
    }

    pub(super) fn form(&self, world: &World, hosts: Set, out: &mut Successors) {
        let (enough, turn, mut next) = (self.enough(), ("form a run", hosts), world.clone());
        // Within a lineage, the true order is that of the numbers.
        let (known, winners) = self.candidates(world, hosts);
        let newest = winners.iter().copied().max();
        let by_electors = newest.is_some_and(|at| {
            let here = size(hosts & world.electors(at));
            let view = world.views[at];
            let anchors = 2 * size(hosts & world.voters(at)) >= view.voters && view.voters > 0;
            // The model doesn't know the seats of dead electors, so it takes them all to be here with new launchers.
            let others = match anchors && !view.is_stranded || self.has(Mutant::BootsExcuse) {
                true => size(world.electors(at)) - here,
                false => view.electors - here,
            };
            others < enough
                && if self.has(Mutant::MajorityIsEnough) { here > others } else { here >= enough }
        });
        // The root may have the shorter hostfile. The operator may evict any host that is down just now.
        let lines =
            if hosts & world.those(|it| !it.has_long_file) != 0 { self.lines } else { self.hosts };
        let dead = next.gossip(hosts) | world.those(|it| !it.is_up && self.lines == self.hosts);
        let absent = size(((1 << lines) - 1) & !hosts & !dead);
        if !by_electors && absent >= enough || newest.is_none() && !known.is_empty() {
            return;
        }

        let from = newest.map(|it| world.views[it]).unwrap_or_default();
        let is_ambiguous = winners.iter().any(|&it| world.views[it].lineage != from.lineage);
        let misses_newest =
            !from.is_of_newest_run && known.iter().any(|&it| world.views[it].is_of_newest_run);
        if misses_newest || is_ambiguous && !self.has(Mutant::NumbersDecide) {
            out.push((turn, World::broken(Violation::OlderRunWins)));
        } else if by_electors && !(from.is_of_newest_run && from.is_of_newest_term) {
            out.push((turn, World::broken(Violation::IsWronglySure)));
        }
        let voters: Set = members(hosts).take(self.places as usize).map(|it| 1 << it).sum();
        let view = View {
            is_of_newest_run: true,
            lineage: if by_electors || newest.is_some() && size(hosts) as usize == self.hosts {
                from.lineage
            } else {
                u8::MAX
            },
            number: if self.has(Mutant::NumbersDecide) { from.number + 1 } else { 0 },
            voters: size(voters),
            electors: size(hosts),
            open: if 2 * size(voters) <= self.places { size(voters) } else { self.places },
            ..View::default()
        };
        next.views.iter_mut().for_each(|it| it.is_of_newest_run = false);
        self.install(next, Agreed { turn, view, voters, begins_term: true }, out);
    }
}
