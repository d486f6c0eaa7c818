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

impl Count {
    pub fn new(layout: &Layout, settings: &Settings) -> Count {
        Count::of(layout, settings, settings.replica_size.is_some())
    }

    /// For a launch that has had no run, so that no view has closed a place.
    pub fn before_any_run(layout: &Layout, settings: &Settings) -> Count {
        Count::of(layout, settings, false)
    }

    fn of(layout: &Layout, settings: &Settings, may_have_closed: bool) -> Count {
        let mut sizes = Vec::from_iter(layout.hosts().iter().map(|ranks| ranks.len() as u32));
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let fewest_with = |ranks: u32| {
            let mut housed = 0;
            1 + sizes.iter().take_while(|&&size| (housed += size, housed < ranks).1).count()
        };
        let unit = settings.replica_size.unwrap_or(1);
        let needed = settings.world_size.saturating_sub(settings.max_missing / unit * unit);
        // The smallest view is home to most ranks, and a majority of it chooses the next. A run that forms with half of
        // the ranks or fewer counts only those.
        let may_close = may_have_closed && 2 * needed <= settings.world_size;
        let open = if may_close { needed.max(unit) } else { settings.world_size };
        let smallest_view = fewest_with(open / 2 + 1);
        let to_change_a_view = smallest_view / 2 + 1;
        let to_outlive_the_rest =
            settings.replica_size.map_or(smallest_view.div_ceil(2), |_| to_change_a_view);
        Count { to_commit: fewest_with(needed.max(unit)), to_change_a_view, to_outlive_the_rest }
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
        assert_eq!(count(&[8; 512], 64, Some(64)), (504, 129));
        assert_eq!(count(&[1, 1, 8, 1], 3, None), (1, 1));
    }
}
