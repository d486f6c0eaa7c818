//! What the offers say of the job's past: which lineage is the newest, and whether enough of its electors have come.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::count::Count;
use super::roster::{Entry, Offer};
use crate::membership::deaths::Deaths;
use crate::types::Term;
use crate::view::Layout;
use crate::{Bits, Lineage, Seat, Settings};

/// The lineage to go on from. Nothing if several hold a state, and the offers don't show which is the newest.
pub fn newest_lineage(entries: &[Arc<Entry>], count: Option<&Count>) -> Option<Lineage> {
    let offers = || entries.iter().map(|entry| &entry.offer);
    let of = |lineage: Lineage| offers().filter(move |offer| offer.lineage() == lineage);
    let all = BTreeSet::from_iter(offers().map(Offer::lineage).filter(|it| it.id != 0));
    let is_childless = |it: &Lineage| all.iter().all(|other| other.parent != it.id);
    let rivals = Vec::from_iter(all.iter().copied().filter(is_childless));
    if rivals.len() < 2 {
        return Some(rivals.first().copied().unwrap_or_default());
    }
    tracing::debug!("the offers are of several lineages");
    // A lineage is born with nearly all hosts, so the older ones keep too few for this.
    let is_proven = |&it: &Lineage| {
        let listed = of(it).filter(|offer| offer.is_listed()).count();
        count.is_some_and(|count| !count.outnumbers(listed))
    };
    let holds = |offer: &Offer| {
        offer.is_unsettled || offer.ranks.iter().any(|it| it.holding.state.is_some())
    };
    let holders = Vec::from_iter(rivals.iter().copied().filter(|&it| of(it).any(holds)));
    let highest = |among: &[Lineage]| {
        among.iter().copied().max_by_key(|&it| of(it).map(|offer| offer.known.generation).max())
    };
    rivals.iter().copied().find(is_proven).or_else(|| match holders[..] {
        [] => highest(&rivals),
        [only] => Some(only),
        _ => None,
    })
}

/// The seats, by what the newest term makes of them.
pub struct Census {
    /// The electors that take part.
    pub here: Bits,
    /// How many others there are, not counting those that have said that they leave.
    elsewhere: usize,
    /// How many of those may be alive, if the voters here show that no view has followed theirs.
    elsewhere_since_last_view: Option<usize>,
    /// The electors are the launchers that are surely the first on their hosts.
    is_first_term: bool,
    pub retired: Bits,
}

impl Census {
    /// `present` has the seat of each agent that takes part.
    pub fn new(
        seats: u32,
        present: &[(Seat, &Offer)],
        lineage: Lineage,
        deaths: &Deaths,
    ) -> Census {
        let kin = || present.iter().filter(|(_, offer)| offer.lineage().id == lineage.id);
        let term: Term = kin().map(|(_, offer)| offer.electorate.term).max().unwrap_or_default();
        let mut retired = Bits::default();
        for (_, offer) in kin().filter(|(_, offer)| offer.electorate.term == term) {
            retired.merge(&offer.electorate.retired);
        }
        // A seat has one launcher at a time, so one that was listed earlier is the one that is listed now. Without
        // launchers, a place may have several agents.
        let is_elector = |offer: &Offer| {
            offer.is_listed()
                && (lineage.id != 0 || offer.electorate.term == term)
                && (offer.launch.is_some() || offer.votes)
        };
        let here = Bits::from_iter(kin().filter(|it| is_elector(it.1)).map(|it| it.0));
        let here = here.and(&Bits::below(seats)).minus(&retired);
        let others = Bits::below(seats).minus(&retired).minus(&here);
        let others = Vec::from_iter(others.iter().filter(|&seat| !deaths.has_left_in(seat, term)));

        let in_term = || kin().map(|it| it.1).filter(|offer| offer.electorate.term == term);
        let epoch = in_term().filter_map(|offer| offer.epoch).max();
        let in_view = in_term().filter(|offer| offer.epoch == epoch && offer.launch.is_some());
        let anchors = Vec::from_iter(in_view.filter_map(|offer| offer.anchor));
        let is_last_view = anchors.iter().any(|it| 2 * anchors.len() >= it.voters as usize);
        let taken = Bits::from_iter(present.iter().map(|it| it.0));
        let away = others.iter().filter(|&&seat| !taken.contains(seat)).count();
        Census {
            here,
            elsewhere: others.len(),
            elsewhere_since_last_view: is_last_view.then_some(away),
            is_first_term: term == Term::default()
                && present.iter().all(|it| it.1.launch.is_some()),
            retired,
        }
    }

    /// Whether the electors that are here may form a run, whoever else is absent.
    pub fn suffices(&self, layout: &Layout, settings: &Settings) -> bool {
        let here = self.here.len() as usize;
        let is_enough = |count: Count, elsewhere| count.is_electorate(here, elsewhere);
        let since_last_view =
            self.elsewhere_since_last_view.filter(|_| settings.replica_size.is_some());
        is_enough(Count::new(layout, settings), since_last_view.unwrap_or(self.elsewhere))
            || self.is_first_term
                && is_enough(Count::before_any_run(layout, settings), self.elsewhere)
    }
}
