//! What ranks do in and around iterations, in any order. Random bytes would hardly get there.

use driftsum_protocol::iteration;
use driftsum_protocol::local::Request;
use driftsum_protocol::{Collective, DataType, Group, GroupId, Rank, Signature};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

use crate::job::Job;

const PAIR: [Rank; 2] = [1, 2];

/// What all ranks do but those in the mask.
#[derive(Arbitrary, Debug)]
pub struct Round {
    except: u8,
    action: Action,
}

#[derive(Arbitrary, Debug)]
enum Action {
    Enter,
    /// Sends or receives the state, if the rank has been told to.
    Heal,
    Call {
        in_world: bool,
        inside: bool,
    },
    Vote,
    Abort {
        cause_bytes: u16,
    },
    Rejoin,
    ReadMembers,
    KeepResults,
    Heard,
    Redo,
}

pub fn play(job: &mut Job, Round { except, action }: Round) {
    let pair = Group { ranks: PAIR.into(), name: "pair".into() };
    for rank in (0..job.ranks).filter(|rank| except >> rank & 1 == 0) {
        let iteration = job.entries.get(&rank).map_or(0, |entry| entry.attempt.number);
        let signature =
            |collective| Signature { iteration, ..Signature::new(collective, DataType::U8, 8) };
        let mut say = |request| job.request(rank, Request::Iteration(request));
        match action {
            Action::Enter => say(iteration::Request::Enter),
            Action::ReadMembers => say(iteration::Request::ReadMembers),
            Action::KeepResults => say(iteration::Request::KeepResults),
            Action::Heard => say(iteration::Request::Heard),
            Action::Redo => say(iteration::Request::Redo),
            Action::Vote => say(iteration::Request::Vote),
            Action::Abort { cause_bytes } => {
                say(iteration::Request::Abort("?".repeat(usize::from(cause_bytes / 32))));
            }
            Action::Heal => {
                let Some(heal) = job.entries.get(&rank).and_then(|it| it.heal.clone()) else {
                    continue;
                };
                let root = heal.group.index_of(heal.donor).unwrap_or(0) as u32;
                job.call(
                    rank,
                    heal.group.id().provisional(),
                    signature(Collective::Broadcast { root }),
                );
            }
            Action::Call { in_world, inside } if in_world || PAIR.contains(&rank) => {
                if !in_world {
                    job.request(rank, Request::Join(pair.clone()));
                }
                let group = if in_world { GroupId::WORLD } else { pair.id() };
                let group = if inside { group.provisional() } else { group };
                job.call(rank, group, signature(Collective::AllGather));
            }
            Action::Call { .. } => {}
            Action::Rejoin => job.rejoin(rank),
        }
    }
    job.deliver(300);
}

/// Commits an iteration without the ranks in the mask. Also shows that this harness can.
pub fn commit_without(job: &mut Job, except: u8) {
    let expected = job.commits + job.ranks - except.count_ones();
    for action in [Action::Enter, Action::Call { in_world: true, inside: true }, Action::Vote] {
        play(job, Round { except, action });
    }
    assert_eq!(job.commits, expected);
}
