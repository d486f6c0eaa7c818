//! The one count that decides whether a run may form. `crates/protocol/SAFETY.md` has the argument.

use crate::Settings;
use crate::view::Layout;

/// The fewest hosts that could do either thing in any run of a job, whichever places they had.
#[derive(Debug, PartialEq, Eq)]
pub struct Count {
    pub to_commit: usize,
    to_change_a_view: usize,
    /// The same, if the other voters have died before a witness: half of a plain job's are then enough.
    to_outlive_the_rest: usize,
}

/// The fewest ranks that can commit.
fn needed(settings: &Settings) -> u32 {
    let unit = settings.replica_size.unwrap_or(1);
    settings.world_size.saturating_sub(settings.max_missing / unit * unit).max(unit)
}

/// The fewest ranks that a run counts. One that forms with half of them or fewer stops counting dead ones, but only until
/// those that can commit are a majority. Smaller views would let fewer absent hosts hold every later formation up.
pub fn fewest_open(settings: &Settings) -> u32 {
    let world_size = settings.world_size;
    settings.replica_size.map_or(world_size, |_| world_size.min(2 * needed(settings) - 1))
}

impl Count {
    pub fn new(layout: &Layout, settings: &Settings) -> Count {
        let mut sizes = Vec::from_iter(layout.hosts().iter().map(|ranks| ranks.len() as u32));
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let fewest_with = |ranks: u32| {
            let mut housed = 0;
            1 + sizes.iter().take_while(|&&size| (housed += size, housed < ranks).1).count()
        };
        // The smallest view is home to most of the open ranks, and a majority of it chooses the next.
        let smallest_view = fewest_with(fewest_open(settings) / 2 + 1);
        let to_change_a_view = smallest_view / 2 + 1;
        let to_outlive_the_rest =
            settings.replica_size.map_or(smallest_view.div_ceil(2), |_| to_change_a_view);
        Count { to_commit: fewest_with(needed(settings)), to_change_a_view, to_outlive_the_rest }
    }

    /// Whether the electors of a term that are `here` show that no later one has begun, and leave the others powerless.
    pub fn is_electorate(&self, here: usize, elsewhere: usize) -> bool {
        !self.outnumbers(here) && self.outnumbers(elsewhere) && elsewhere < self.to_outlive_the_rest
    }

    pub fn are_too_few_to_change_a_view(&self, hosts: usize) -> bool {
        hosts < self.to_change_a_view
    }

    /// Whether so many absent hosts can do nothing by themselves, whatever run they are in.
    pub fn outnumbers(&self, absent: usize) -> bool {
        absent < self.to_commit.min(self.to_change_a_view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(sizes: &[u32], max_missing: u32, replica_size: Option<u32>) -> (usize, usize) {
        let mut ranks = 0..;
        let hosts = sizes.iter().map(|&size| ranks.by_ref().take(size as usize).collect());
        let layout = Layout::new(hosts.collect()).unwrap();
        let (world_size, patience) = (sizes.iter().sum(), Default::default());
        let settings = Settings {
            world_size,
            max_missing,
            patience,
            silence: None,
            max_slowdown: None,
            replica_size,
            checkpoints: None,
        };
        let Count { to_commit, to_change_a_view, .. } = Count::new(&layout, &settings);
        (to_commit, to_change_a_view)
    }

    #[test]
    fn the_absent_are_taken_to_have_the_largest_places() {
        assert_eq!(count(&[1], 0, None), (1, 1));
        assert_eq!(count(&[1, 1], 0, Some(1)), (2, 2));
        assert_eq!(count(&[1, 1], 5, Some(1)), (1, 1));
        assert_eq!(count(&[1; 6], 5, Some(3)), (3, 2));
        assert_eq!(count(&[1; 6], 2, Some(1)), (4, 3));
        assert_eq!(count(&[1; 8], 4, Some(1)), (4, 3));
        assert_eq!(count(&[8; 512], 64, Some(64)), (504, 129));
        assert_eq!(count(&[1, 1, 8, 1], 3, None), (1, 1));
    }
}
