//! Where a life starts: at one iteration boundary, in all of the rank's groups.

use std::time::Instant;

use driftsum_protocol::local::{Bookmark, Boundary, Request, Role};
use driftsum_protocol::{Group, GroupId, Moment, Ranks, Step};

use super::{Locked, Phase, Session, State};
use crate::{Error, ErrorKind, Result};

/// The agent's last answer to [`Request::Locate`].
pub(super) struct Located {
    pub at: Option<Moment>,
    pub found: Option<(Moment, Step)>,
}

impl Session {
    /// Starts every group at the snapshot's boundary, or without one, where the members of `guide` are.
    /// If some group can't go on from there, it starts none, and returns that group.
    pub(super) fn take_place(
        &self,
        state: &mut Locked<'_>,
        guide: GroupId,
        deadline: Instant,
    ) -> Result<Option<GroupId>> {
        if state.founder {
            state.origin = Some(Bookmark::default());
        } else if state.origin.is_none() {
            let Some((moment, _)) = self.locate(state, guide, None, deadline)? else {
                return Ok(Some(GroupId::WORLD));
            };
            state.origin = Some(Bookmark { moment, steps: vec![(GroupId::WORLD, moment.world)] });
        }
        let mut steps = Vec::new();
        for group in Vec::from_iter(state.queues.keys().copied()) {
            match self.first_step(state, group, deadline)? {
                Some(step) => steps.push((group, step)),
                None => return Ok(Some(group)),
            }
        }
        state.boundary = Boundary::new(state.began());
        state.stale_block = state.blocks > 0;
        steps.into_iter().for_each(|(group, step)| state.begin(group, step));
        state.flush();
        Ok(None)
    }

    /// Starts a group that was made after the life began. The rank has not called it since, so the same boundary holds.
    pub(super) fn place_group(
        &self,
        state: &mut Locked<'_>,
        group: GroupId,
        deadline: Instant,
    ) -> Result<()> {
        // After a failure the group is kept, so that the next rejoin takes it into account.
        match self.first_step(state, group, deadline) {
            Ok(Some(step)) => state.begin(group, step),
            Ok(None) => state.phase = Phase::Stranded(out_of_line(&state.queue(group).group)),
            Err(error) if error.is_timeout() && matches!(state.phase, Phase::Running) => {
                let text =
                    format!("a new group's place was not found. Call rejoin(). The cause: {error}");
                state.phase = Phase::Stranded(Error::new(ErrorKind::FellBehind, text));
            }
            Err(error) => return Err(error),
        }
        state.flush();
        Ok(())
    }

    fn first_step(
        &self,
        state: &mut Locked<'_>,
        group: GroupId,
        deadline: Instant,
    ) -> Result<Option<Step>> {
        if state.founder {
            return Ok(Some(0));
        }
        self.wait_until(state, group, deadline, |state| {
            state.check_connected()?;
            // Without a standing the lag would read 0, and an outsider would compute an iteration for nothing.
            Ok(state.comeback.standing(group).filter(|standing| standing.role != Role::Adrift))
        })?;
        let mut given = state.origin.iter().flat_map(|origin| &origin.steps);
        if let Some(&(_, step)) = given.find(|(id, _)| *id == group) {
            return Ok(Some(step));
        }
        let moment = state.began();
        Ok(self.locate(state, group, Some(moment), deadline)?.map(|(_, step)| step))
    }

    fn locate(
        &self,
        state: &mut Locked<'_>,
        group: GroupId,
        at: Option<Moment>,
        deadline: Instant,
    ) -> Result<Option<(Moment, Step)>> {
        state.queue(group).located = None;
        state.outbox.push(Request::Locate { group, at });
        state.flush();
        let life = state.life;
        self.wait_until(state, group, deadline, |state| {
            state.check_connected()?;
            if state.life != life {
                return Err(super::life::ended_by_rejoin());
            }
            Ok(state.queue(group).located.take().filter(|it| it.at == at).map(|it| it.found))
        })
    }
}

impl State {
    fn began(&self) -> Moment {
        self.origin.as_ref().map(|origin| origin.moment).unwrap_or_default()
    }

    fn begin(&mut self, group: GroupId, step: Step) {
        self.comeback.start(group, step);
        self.boundary.start(group, step);
        self.outbox.push(Request::Begin { group, step, moment: self.began() });
    }
}

pub(super) fn out_of_line(group: &Group) -> Error {
    let text = format!(
        "the group of {} can't go on from the iteration at which this rank starts. Call rejoin(), \
         and check that all ranks enter the same iteration() blocks",
        Ranks(group.ranks.to_vec())
    );
    Error::new(ErrorKind::FellBehind, text)
}
