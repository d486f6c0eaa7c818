//! What one host does by itself, and what befalls it.

use super::world::{Host, LAST_ITERATION, Life, World};
use super::{Job, Mutant, Successors, Turn};

impl Job {
    pub(super) fn host_turns(&self, world: &World, host: usize, out: &mut Successors) {
        let me = world.hosts[host];
        let mut turn = |turn: Turn, me: Host| {
            let mut next = world.clone();
            next.hosts[host] = me;
            match (turn, me.view, me.place) {
                (Turn::PowerCut(_) | Turn::RankDies(_) | Turn::Leave(_), ..) => next.faults += 1,
                (Turn::Vote(_), Some(view), Some(place)) => {
                    next.views[view as usize].voted |= 1 << place;
                }
                _ => {}
            }
            if next.faults <= self.faults {
                out.push((turn, next));
            }
        };
        match me.life {
            Life::Finished => return,
            Life::Down => return turn(Turn::Boot(host), Host::BOOTED),
            Life::Up => turn(Turn::PowerCut(host), Host { life: Life::Down, ..Host::BOOTED }),
        }
        if let Some(state) = me.state {
            turn(Turn::RankDies(host), Host { state: None, vote: None, ..me });
            if state.count == LAST_ITERATION {
                turn(Turn::Finish(host), Host { life: Life::Finished, ..me });
            }
        }
        if me.vote.is_some() && self.has(Mutant::VoteCanBeFreed) {
            turn(Turn::FreeVote(host), Host { vote: None, ..me });
        }
        let Some(number) = me.view else { return };
        turn(Turn::Leave(host), Host { view: None, ..me });

        let view = world.views[number as usize];
        if !me.is_in(view.present) {
            return;
        }
        let current = Host { state: Some(view.head), known: (view.generation, view.head), ..me };
        let shard = |it: &Host| it.place.map(|place| place % self.shards);
        let is_donor = |it: &Host| {
            it.life == Life::Up
                && (it.view, it.state, shard(it)) == (me.view, Some(view.head), shard(&me))
        };
        if me.vote == Some(view.head) {
            turn(Turn::Update(host), Host { vote: None, ..current });
        } else if me.is_in(view.voted) {
            // It waits for the outcome.
        } else if me.state != Some(view.head) {
            if world.those(is_donor) != 0 {
                turn(Turn::Heal(host), current);
            }
        } else if view.head.count < LAST_ITERATION {
            turn(Turn::Vote(host), Host { vote: Some(view.head.after(number)), ..me });
        }
    }
}
