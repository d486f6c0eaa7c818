//! What the job's checkpoints add to a formation. A file is one more offer, and a live state that is newer wins.
//!
//! | the offers show | the plan |
//! |---|---|
//! | no state in any rank | a run from the newest whole checkpoint, or from nothing if the folder never had one |
//! | the newest state, some shards in ranks and the rest in files | as if ranks held them all |
//! | votes with no outcome, and files of the state that they lead to | as if a rank knew of that commit |
//! | less, and a whole checkpoint that is newer than any whole state in ranks | the job goes back to it |

use std::sync::Arc;
use std::time::Duration;

use super::plan::Aim;
use super::planner::{Planner, require};
use super::roster::{GoesBack, Offer};
use crate::membership::deaths::Deaths;
use crate::view::{Replicas, View};
use crate::{Bits, Head, Need, Settings, Signs, StateName};

/// How often an agent that offers has its ranks list the folder. All of a job's then do so about 2,000 times a second.
pub fn list_every(settings: &Settings) -> Duration {
    (Duration::from_micros(500) * settings.world_size).max(Duration::from_millis(500))
}

impl Planner<'_> {
    /// Keeps a second run from forming beside one that the folder shows. `rests_on_word`: too many hosts are away, but for
    /// the operator's word that they are dead.
    pub(super) fn heed_signs(&self, rests_on_word: bool) -> Result<(), Need> {
        let later_has_ended = self.signs().any(|it| it.generation <= self.head.generation);
        let is_outranked = self.current().any(|it| it.offer.is_outranked);
        require(!is_outranked || later_has_ended, Need::LaterRun)?;

        let here = Bits::from_iter(self.entries.iter().filter_map(|it| it.place_in(&self.layout)));
        let is_elsewhere = |rank| self.layout.find_home(rank).is_some_and(|it| !here.contains(it));
        let is_refuted = rests_on_word && self.all_show(|it| it.live.iter().any(is_elsewhere));
        require(!is_refuted, Need::EvictedHosts)?;

        let shards = self.settings.replica_size.unwrap_or(1);
        let saved = self.files.as_ref().and_then(|it| it.whole(shards).next());
        let is_past_us = |&Signs { closed, .. }: &Signs| {
            self.head.state.is_some_and(|it| (self.head.generation, it.count) < closed)
                && saved.is_none_or(|it| it.count < closed.1)
        };
        require(
            !((rests_on_word || is_outranked) && self.all_show(is_past_us)),
            Need::ClosedElsewhere,
        )
    }

    /// Only a state that has committed has files, so they tell a vote's outcome. But the one before may be all that is whole.
    pub(super) fn head_by_files(&self) -> Head {
        let Some((files, shards)) = self.files.as_ref().zip(self.settings.replica_size) else {
            return self.head;
        };
        let ranks = || self.entries.iter().flat_map(|it| self.ranks_of(it));
        let is_voted_for = |&state: &_| ranks().any(|it| it.holding.vote == Some(state));
        let saved = files.entries().iter().map(|it| it.state);
        let proven = saved.filter(is_voted_for).filter(|&it| self.is_whole(it, shards));
        proven.fold(self.head, |head, it| {
            head.newer(Head { generation: it.generation, state: Some(it) })
        })
    }

    /// Whether a rank is alive that has been in a run, though the hosts here take the launch for new.
    pub(super) fn shows_a_forgotten_run(&self) -> bool {
        self.restarts == 0 && self.all_show(|it| it.generation > 0)
    }

    /// Whether a run that nobody here knows of has saved.
    pub(super) fn shows_a_later_checkpoint(&self, shards: u32) -> bool {
        let saved = self.files.as_ref().and_then(|it| it.whole(shards).next());
        saved.is_some_and(|it| it.generation > self.head.generation)
    }

    /// All listings must show it, since a paused rank's is never renewed.
    fn all_show(&self, test: impl Fn(&Signs) -> bool) -> bool {
        self.signs().next().is_some() && self.signs().all(test)
    }

    fn signs(&self) -> impl Iterator<Item = &Signs> {
        self.entries.iter().filter_map(|it| Some(it.offer.files.as_ref()?.signs()))
    }

    /// The run for ranks that hold nothing. `view` is its first if there is no checkpoint.
    pub(super) fn begin_from_files(&self, mut view: View) -> Result<Aim, Need> {
        let (Some(shards), Some(checkpoints)) =
            (self.settings.replica_size, self.settings.checkpoints)
        else {
            return Ok(Aim::Run(Arc::new(view)));
        };
        let mut with_ranks = self.entries.iter().filter(|it| !self.ranks_of(it).is_empty());
        require(with_ranks.all(|it| it.offer.files.is_some()), Need::Listing)?;
        let files = self.files.as_ref().ok_or(Need::Listing)?;
        require(!files.is_ruined(shards), Need::Checkpoint)?;
        if let Some(state) = files.whole(shards).next() {
            let replicas = Replicas::first(self.shape(shards), &view.member_ranks(), None);
            (view.origin.state, view.origin.has_founders) = (Some(state), true);
            view =
                view.with_state(state, replicas.with_files(Bits::default(), Bits::below(shards)));
        } else if self.only_from() == Some(checkpoints.folder) {
            return Ok(self.end(StateName::default(), shards));
        }
        Ok(Aim::Run(Arc::new(view)))
    }

    /// See [`crate::Seating::only_from`]. The root's own launcher may be newer than that seating, so the offers say it.
    pub(super) fn only_from(&self) -> Option<u64> {
        let is_bound = self.current().any(|it| it.offer.goes_back == GoesBack::OnlyToACheckpoint);
        self.settings.checkpoints.filter(|_| is_bound).map(|it| it.folder)
    }

    /// Whether each seat is an elector that is here, or has said as it left that it had seen no commit. Spares hear of
    /// no commits, so their own count shows nothing.
    fn have_all_left_untrained(&self) -> bool {
        let offers = || self.entries.iter().map(|entry| &entry.offer);
        let mut deaths = Deaths::default();
        offers().for_each(|offer| _ = deaths.merge(&offer.deaths));
        let term = offers().map(|offer| offer.electorate.term).max().unwrap_or_default();
        offers().all(Offer::is_listed)
            && self.away.iter().all(|seat| deaths.has_left_untrained_in(seat, term))
    }

    /// The plan for a job that may have lost its newest state, if the files change that.
    pub(super) fn fall_back_on_files(
        &self,
        newest: StateName,
        shards: u32,
        may_go_back: bool,
    ) -> Result<Option<Aim>, Need> {
        let Some(files) = &self.files else {
            let has_ranks = self.entries.iter().any(|it| !self.ranks_of(it).is_empty());
            require(self.cx.launch.is_some(), Need::Listing)?;
            // Only ranks see the folder, and a spare starts none until it has a place.
            let are_all_spares = self.entries.iter().all(|it| it.offer.place.is_none());
            if !has_ranks && (may_go_back || are_all_spares) {
                let mut aim = self.go_back()?;
                let may_begin = may_go_back || newest.count == 0 && self.have_all_left_untrained();
                if let (Aim::Seat(seating), false) = (&mut aim, may_begin) {
                    seating.only_from = self.settings.checkpoints.map(|it| it.folder);
                }
                return Ok(Some(aim));
            }
            require(may_go_back && self.has_been_calm_for(self.give_up_after()), Need::Listing)?;
            return Ok(None);
        };
        // A host may have saved as it left, after the others had listed the folder.
        require(self.has_been_calm_for(2 * list_every(self.settings)), Need::Time)?;
        let Some(saved) = files.whole(shards).next() else { return Ok(None) };
        if self.head.generation == 0 {
            return self.begin().map(Some);
        }
        let head = Head { generation: saved.generation, state: Some(saved) };
        if self.is_whole(newest, shards) && self.head.newer(head) == self.head {
            return Ok(None);
        }
        if let Some(live) = self.best_held(shards).filter(|it| it.age() >= saved.age()) {
            return self.resume(live, shards, true).map(Some);
        }
        // A program may be unable to go back to an earlier part of itself, so its ranks start again if they may.
        let restart = self.go_back().ok().filter(|_| may_go_back);
        restart.map_or_else(|| self.resume(saved, shards, true), Ok).map(Some)
    }
}
