//! Turns a seed into a job, plain or transactional, that also makes calls which give each rank different bytes.

use driftsum_protocol::{Collective, DataType, Group, Op, Signature};
use driftsum_simnet::Rng;

use super::draw::Case;
use super::training;
use crate::program::{Planned, splits};

pub fn draw(rng: &mut Rng) -> Case {
    let mut case = if rng.chance(70) { Case::draw(rng) } else { training::draw(rng) };
    let (settings, program) = (&case.cluster.settings, &mut case.program);
    // These calls need every rank of their group, and would fail for as long as a replica is out.
    let is_whole = |group: &Group| {
        settings.replica_size.is_none_or(|size| {
            settings.max_missing < size
                || group.ranks.iter().all(|rank| rank / size == group.ranks[0] / size)
        })
    };
    let has_mistakes = rng.chance(if program.training.is_some() { 2 } else { 20 });
    for round in &mut program.cycle {
        for call in std::mem::take(&mut round.calls) {
            let group = &program.groups[call.group];
            if is_whole(group) && rng.chance(70) {
                let bytes = call.signature.result_bytes(group.ranks.len());
                let draw = |rng: &mut Rng| signature(rng, group, bytes, has_mistakes);
                let mismatch =
                    (has_mistakes && rng.chance(20)).then(|| (rng.pick(&group.ranks), draw(rng)));
                round.calls.push(Planned { group: call.group, signature: draw(rng), mismatch });
            }
            round.calls.push(call);
        }
    }
    case
}

fn signature(rng: &mut Rng, group: &Group, bytes: u64, has_mistakes: bool) -> Signature {
    let (ranks, dtype) =
        (group.ranks.len(), rng.pick(&[DataType::F32, DataType::Bf16, DataType::U8]));
    let part = (bytes / dtype.bytes()).div_ceil(ranks as u64);
    let whole = part * ranks as u64;
    let (root, other) = (rng.below(ranks), rng.below(ranks));
    let (collective, count) = match rng.below(8) {
        0 => (Collective::ReduceScatter(Op::Avg), whole),
        1 => (Collective::Send { from: root, to: other }, whole),
        2 => (Collective::Gather { root }, part),
        3 => (Collective::Scatter { root }, whole),
        4 => (Collective::AllToAll, whole),
        5 => (Collective::UnevenAllGather { sizes: [0; 8] }, 2 * part),
        _ => (Collective::UnevenAllToAll, 2 * part + u64::from(has_mistakes && rng.chance(30))),
    };
    let mut signature = Signature::new(collective, dtype, count);
    let digest = splits(&signature, 0, ranks).digest();
    if let Collective::UnevenAllGather { sizes } = &mut signature.collective {
        *sizes = digest;
    }
    signature
}
