//! The one count that decides whether a run may form. `crates/protocol/SAFETY.md` has the argument.

use crate::Settings;
use crate::view::Layout;

/// The fewest hosts that could do either thing in any run of a job, whichever places they had.
#[derive(Debug, PartialEq, Eq)]
pub struct Count {
    pub to_commit: usize,
    to_change_a_view: usize,
}

impl Count {
    pub fn new(layout: &Layout, settings: &Settings) -> Count {
        let mut sizes = Vec::from_iter(layout.hosts().iter().map(|ranks| ranks.len() as u32));
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let fewest_with = |ranks: u32| {
            let mut housed = 0;
            1 + sizes.iter().take_while(|&&size| (housed += size, housed < ranks).1).count()
        };
        let unit = settings.replica_size.unwrap_or(1);
        let needed = settings.world_size.saturating_sub(settings.max_missing / unit * unit);
        // The smallest view is home to most ranks, and a majority of it chooses the next.
        let smallest_view = fewest_with(settings.world_size / 2 + 1);
        Count { to_commit: fewest_with(needed.max(unit)), to_change_a_view: smallest_view / 2 + 1 }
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
        let Count { to_commit, to_change_a_view } = Count::new(&layout, &settings);
        (to_commit, to_change_a_view)
    }

    #[test]
    fn the_absent_are_taken_to_have_the_largest_places() {
        assert_eq!(count(&[1], 0, None), (1, 1));
        assert_eq!(count(&[1, 1], 0, Some(1)), (2, 2));
        assert_eq!(count(&[1, 1], 5, Some(1)), (1, 2));
        assert_eq!(count(&[1; 6], 5, Some(3)), (3, 3));
        assert_eq!(count(&[8; 512], 64, Some(64)), (504, 129));
        assert_eq!(count(&[1, 1, 8, 1], 3, None), (1, 1));
    }
}
