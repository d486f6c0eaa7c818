//! A view change, by a majority of a view. It may leave out anybody, even a shard's last holder, and fill one place.

use super::world::{Life, Set, View, World, members, size, subsets};
use super::{Job, Mutant, Successors, Turn};

impl Job {
    pub(super) fn changes(&self, world: &World, out: &mut Successors) {
        let up = world.those(|it| it.life == Life::Up);
        for (number, old) in (0..=world.last_view).zip(world.views) {
            let voters = up & world.those(|it| it.view == Some(number));
            for hosts in subsets(voters).filter(|&it| 2 * size(it) > old.agents) {
                let filled = places_of(world, hosts);
                let vacant = (0..self.places).filter(|place| filled >> place & 1 == 0);
                let joiners = members(up & !hosts)
                    .flat_map(|host| vacant.clone().map(move |place| Some((host, place))));
                for joiner in joiners.chain([None]) {
                    self.change(world, old, hosts, joiner, out);
                }
            }
        }
    }

    fn change(
        &self,
        world: &World,
        old: View,
        hosts: Set,
        joiner: Option<(usize, u8)>,
        out: &mut Successors,
    ) {
        let agents = hosts | joiner.map_or(0, |(host, _)| 1 << host);
        if 2 * size(agents) <= self.places {
            return;
        }
        let mut next = world.clone();
        if let Some((host, place)) = joiner
            && let host = &mut next.hosts[host]
            && host.place != Some(place)
        {
            // A host takes another place only once the run has passed the state that it holds.
            let is_older = (host.known.0, host.known.1.count) < (old.generation, old.head.count);
            let is_passed = host.state.is_none() || !host.holds(old.head) && is_older;
            if !is_passed && !self.has(Mutant::StateGoesWithThePlace) {
                return;
            }
            (host.place, host.state, host.vote) = (Some(place), None, None);
        }
        // If no host that took part in commits reports, nobody knows the count.
        let is_over = old.is_over || old.present != 0 && places_of(world, hosts) & old.present == 0;
        next.last_view += 1;
        for host in members(agents) {
            next.hosts[host].view = Some(next.last_view);
            if !is_over {
                next.hosts[host].learn(old.generation, old.head);
            }
        }
        let mut choices = Vec::from_iter(subsets(places_of(&next, agents)).filter(|&it| {
            self.whole_replicas(it) == it && self.places - size(it) <= self.max_missing
        }));
        if choices.is_empty() || is_over {
            choices = vec![0];
        }
        for present in choices {
            next.views[next.last_view as usize] =
                View { agents: size(agents), present, voted: 0, is_over, ..old };
            out.push((Turn::Change { hosts, joiner, present }, next.clone()));
        }
    }
}

fn places_of(world: &World, hosts: Set) -> Set {
    members(hosts).filter_map(|host| world.hosts[host].place).map(|place| 1 << place).sum()
}
