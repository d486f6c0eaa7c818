//! What an operator is shown for a group. On the wire its name has more in it, to make it unique.

use crate::{Group, GroupId, Rank, Ranks};

/// Of a group with more runs of consecutive ranks, only the size and the ends are shown.
const MOST_RUNS: usize = 4;

/// The name that the user gave a group, such as `dp_replicate` for `dp_replicate (torch 9)#1`. It may be empty.
pub(super) fn given_name(id: GroupId, on_wire: &str) -> &str {
    match id.base() {
        GroupId::WORLD => "world",
        GroupId::COMMITS => "iterations",
        _ if on_wire.starts_with(Group::MESSAGES) => "messages",
        _ => without_remark(on_wire.rsplit_once('#').map_or(on_wire, |(name, _ordinal)| name)),
    }
}

/// Tells groups apart in JSON and in metrics.
pub(super) fn unique_name(id: GroupId, on_wire: &str) -> String {
    let name = match id.is_built_in() {
        true => given_name(id, on_wire).to_owned(),
        false => format!("{}#{:08x}", without_remark(on_wire), id.base().0 >> 32),
    };
    if id.is_provisional() { format!("{name}, in an iteration") } else { name }
}

/// Tells them apart for people, as in `dp_shard of ranks 8-15`. The ranks ascend.
pub(crate) fn label(id: GroupId, on_wire: &str, ranks: &[Rank]) -> String {
    let name = Some(given_name(id, on_wire)).filter(|it| !it.is_empty()).unwrap_or("group");
    let runs = ranks.chunk_by(|a, b| a.wrapping_add(1) == *b);
    match ranks {
        _ if id.is_built_in() || ranks.is_empty() => name.to_owned(),
        [first, .., last] if runs.count() > MOST_RUNS => {
            format!("{name} of {} ranks from {first} to {last}", ranks.len())
        }
        _ => format!("{name} of {}", Ranks(ranks.to_vec())),
    }
}

fn without_remark(name: &str) -> &str {
    name.split_once(" (").map_or(name, |(name, _)| name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_is_shown_by_its_users_name_and_its_ranks() {
        let (id, strided) = (GroupId(7 << 32), Vec::from_iter((5..128).step_by(8)));
        assert_eq!(label(id, "dp_shard (torch 9)#1", &[8, 9, 10]), "dp_shard of ranks 8-10");
        assert_eq!(label(id, "stage #2#1", &[3]), "stage #2 of rank 3");
        assert_eq!(label(id, "#1", &strided), "group of 16 ranks from 5 to 125");
        assert_eq!(label(GroupId::WORLD.provisional(), "", &strided), "world");
        assert_eq!(unique_name(id, "#1"), "#1#00000007");
    }
}
