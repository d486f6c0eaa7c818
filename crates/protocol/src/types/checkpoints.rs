//! The checkpoints that a job writes by itself: which there are, which to go on from, and which to delete.
//!
//! A checkpoint is one file for each shard, all named by one [`StateName`]. It is whole once they all exist, so its writers
//! need no lock and no meeting, and files of different states can't be mixed.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Bits, Generation, MAX_STEPS, StateName, Step};

/// The newest may turn out to be damaged.
const WHOLE_KEPT: usize = 2;

/// A listing is cut to its newest whole checkpoints and its newest others, so many of each.
const MOST_LISTED: usize = 4;

/// `DRIFTSUM_CHECKPOINTS` and `DRIFTSUM_CHECKPOINT_EVERY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoints {
    /// A random number that is kept in the folder. Hosts that read different ones don't share the folder.
    pub folder: u64,
    /// The time from one save to the next.
    pub every: Duration,
}

/// What hosts say of saving as they acknowledge a commit. Every host that releases the commit has heard all of that, so
/// they all choose the same states to write, whatever their clocks show.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum SaveMark {
    /// There is nothing to do.
    #[default]
    None,
    /// Some host's interval has passed. If this is the greatest mark, the commit's state is saved.
    Due,
    /// As `Due`, but several replicas try to write each shard, since a writer of the last save has failed.
    Again,
    /// Some rank is still writing an earlier state.
    Busy,
}

/// The files of one state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// Which state.
    pub state: StateName,
    /// The shards that have a file, except those whose file has been found to be damaged.
    pub shards: Bits,
    /// Some writer has seen all the files.
    pub was_whole: bool,
}

/// What the folder shows of this launch's ranks, whether they can be reached or not. Only a few ranks of a large job leave
/// such signs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signs {
    /// The ranks that are alive.
    pub live: Bits,
    /// The newest run that any of those has been in, or 0.
    pub generation: Generation,
    /// The furthest that a rank had come when its program closed the job: its run's generation, and its commits.
    pub closed: (Generation, Step),
}

impl Signs {
    /// The newest run that is alive, or has closed the job.
    pub fn newest(&self) -> Generation {
        self.generation.max(self.closed.0)
    }
}

/// What a rank has seen in the folder, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing(Vec<Stored>, Signs);

/// Entries for one state are merged.
impl FromIterator<Stored> for Listing {
    fn from_iter<I: IntoIterator<Item = Stored>>(entries: I) -> Listing {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|it| Reverse(it.state.age()));
        entries.dedup_by(|next, kept| {
            if next.state == kept.state {
                kept.shards.merge(&next.shards);
                kept.was_whole |= next.was_whole;
            }
            next.state == kept.state
        });
        Listing(entries, Signs::default())
    }
}

impl Listing {
    /// The states that have all their `shards`, newest first.
    pub fn whole(&self, shards: u32) -> impl Iterator<Item = StateName> {
        self.0.iter().filter(move |it| it.shards.len() == shards).map(|it| it.state)
    }

    /// The shards of a state that have a file.
    pub fn shards_of(&self, state: StateName) -> Bits {
        self.0.iter().find(|it| it.state == state).map(|it| it.shards.clone()).unwrap_or_default()
    }

    /// Whether the folder has had a whole checkpoint, and has none now. To begin from nothing would then throw away work
    /// that the user takes for saved.
    pub fn is_ruined(&self, shards: u32) -> bool {
        self.whole(shards).next().is_none() && self.0.iter().any(|it| it.was_whole)
    }

    /// A new run's generation must exceed this, so that its checkpoints count as newer than all of these.
    pub fn generation(&self) -> Generation {
        self.0.first().map_or(0, |it| it.state.generation)
    }

    /// The states whose files may be deleted. A whole checkpoint stays until two newer ones have as many iterations, so a run
    /// that has gone back destroys no work before it has done that again. So do up to `unfinished` of the very newest, which
    /// may yet become whole, or may complete a state whose other shards are in memory.
    pub fn obsolete(&self, shards: u32, unfinished: usize) -> Vec<StateName> {
        let mut newer_whole = Vec::new();
        let is_obsolete = |&(at, stored): &(usize, &Stored)| {
            if stored.shards.len() == shards {
                newer_whole.push(stored.state.count);
                return newer_whole.iter().filter(|&&it| it >= stored.state.count).count()
                    > WHOLE_KEPT;
            }
            let is_recent = at < unfinished && stored.state.generation == self.generation();
            !newer_whole.is_empty() || !is_recent && !stored.was_whole
        };
        self.0.iter().enumerate().filter(is_obsolete).map(|(_, it)| it.state).collect()
    }

    /// What is worth telling a formation. It also makes a listing from outside sound.
    pub fn shortened(self, shards: u32) -> Listing {
        let mut counts = [0; 3];
        let is_kept = |it: &Stored| {
            let kind = if it.shards.len() == shards { 2 } else { usize::from(it.was_whole) };
            counts[kind] += 1;
            counts[kind] <= MOST_LISTED
        };
        let is_sound = |it: &Stored| {
            it.shards.fits(shards)
                && (1..=MAX_STEPS).contains(&it.state.count)
                && it.state.generation < Generation::MAX / 2
        };
        let fits = |it: &Signs| it.live.fits(crate::MAX_RANKS) && it.newest() < Generation::MAX / 2;
        let signs = Some(self.1).filter(fits).unwrap_or_default();
        Listing::from_iter(self.0.into_iter().filter(is_sound).filter(is_kept)).with_signs(signs)
    }

    /// The same, with these as [`Listing::signs`].
    pub fn with_signs(self, signs: Signs) -> Listing {
        Listing(self.0, signs)
    }

    /// What the folder shows besides checkpoints.
    pub fn signs(&self) -> &Signs {
        &self.1
    }

    /// Every checkpoint, whole or not.
    pub fn entries(&self) -> &[Stored] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry is a generation, a count, and how many of two shards have files.
    fn listing(entries: &[(Generation, u64, u32)]) -> Listing {
        let stored = |&(generation, count, files)| Stored {
            state: StateName { generation, count, ..StateName::default() },
            shards: Bits::below(files),
            was_whole: false,
        };
        entries.iter().map(stored).collect()
    }

    fn counts(states: impl IntoIterator<Item = StateName>) -> Vec<u64> {
        states.into_iter().map(|it| it.count).collect()
    }

    #[test]
    fn a_later_run_is_newer_even_if_it_has_gone_back() {
        assert_eq!(counts(listing(&[(1, 90, 2), (2, 50, 2), (2, 60, 1)]).whole(2)), [50, 90]);
    }

    #[test]
    fn files_of_two_runs_make_no_checkpoint_though_their_counts_are_equal() {
        let half = |run, shard| Stored {
            state: StateName { generation: 1, run, epoch: 0, count: 7 },
            shards: Bits::from_iter([shard]),
            was_whole: false,
        };
        assert_eq!(Listing::from_iter([half(1, 0), half(2, 1)]).whole(2).count(), 0);
        assert_eq!(Listing::from_iter([half(1, 0), half(1, 1)]).whole(2).count(), 1);
    }

    #[test]
    fn unfinished_checkpoints_push_out_no_whole_one_and_do_not_pile_up() {
        let all = [(1, 1, 2), (1, 2, 2), (1, 3, 1), (1, 4, 2), (1, 5, 1), (1, 6, 1), (1, 7, 0)];
        assert_eq!(counts(listing(&all).obsolete(2, 2)), [5, 3, 1]);
        assert_eq!(counts(listing(&all).obsolete(2, 1)), [6, 5, 3, 1]);
        assert_eq!(counts(listing(&[(1, 4, 2), (1, 5, 1), (2, 5, 0)]).obsolete(2, 2)), [5]);
    }

    #[test]
    fn a_run_that_has_gone_back_deletes_only_what_it_has_caught_up_with() {
        let all = [(1, 500, 2), (1, 520, 2), (2, 40, 2), (2, 80, 2), (2, 510, 2), (2, 530, 2)];
        assert_eq!(counts(listing(&all[..5]).obsolete(2, 2)), [40, 500]);
        assert_eq!(counts(listing(&all).obsolete(2, 2)), [80, 40, 500]);
    }

    #[test]
    fn a_short_listing_keeps_the_newest_whole_checkpoint() {
        let entries = Vec::from_iter((1..100).map(|count| (1, count, 1 + u32::from(count < 9))));
        assert_eq!(counts(listing(&entries).shortened(2).whole(2)), [8, 7, 6, 5]);
    }
}
