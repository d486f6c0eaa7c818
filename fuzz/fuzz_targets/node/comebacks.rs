//! Iterations in a subgroup, and newcomers that look for their place in it. Random bytes would hardly get there.

use driftsum_protocol::local::Request;
use driftsum_protocol::{Collective, DataType, Group, GroupId, Moment, Place, Rank, Signature};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

use crate::job::Job;
use crate::liar;

const PAIR: [Rank; 2] = [1, 2];

/// What those of the pair do that are in the mask.
#[derive(Arbitrary, Debug)]
pub struct Comeback {
    mask: u8,
    in_world: bool,
    at: u8,
    deed: Deed,
}

#[derive(Arbitrary, Debug)]
enum Deed {
    Call {
        offset: bool,
    },
    Reach,
    Rejoin,
    Locate {
        knows_moment: bool,
    },
    Begin {
        step: u8,
    },
    Apply,
    /// Its host hears something about the past, made of these numbers.
    Hear {
        kind: u8,
        names_group: bool,
        numbers: [u8; 8],
    },
}

pub fn play(job: &mut Job, Comeback { mask, in_world, at, deed }: Comeback) {
    let pair = Group { ranks: PAIR.into(), name: "pair".into() };
    let group = if in_world { GroupId::WORLD } else { pair.id() };
    let moment = Moment { world: (at % 4).into(), blocks: (at / 4 % 4).into() };
    for rank in PAIR.into_iter().filter(|rank| mask >> rank & 1 == 1) {
        job.request(rank, Request::Join(pair.clone()));
        match deed {
            Deed::Call { offset } => {
                let (collective, place) = (Collective::Barrier, Place::Within(offset.into()));
                let signature = Signature { collective, dtype: DataType::U8, count: 0, place };
                job.call(rank, group, signature);
            }
            Deed::Reach => job.request(rank, Request::Reached(moment)),
            Deed::Rejoin => job.rejoin(rank),
            Deed::Locate { knows_moment } => {
                job.request(rank, Request::Locate { group, at: knows_moment.then_some(moment) });
            }
            Deed::Begin { step } => job.begin(rank, group, (step % 4).into(), moment),
            Deed::Apply => job.request(rank, Request::Apply),
            Deed::Hear { kind, names_group, numbers } => job.forge(rank, |run, to| {
                liar::about_the_past(run, to, kind, names_group.then_some(group), numbers)
            }),
        }
    }
    job.deliver(300);
}
