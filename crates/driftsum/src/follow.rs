//! Lets a replica that has missed iterations catch up by itself, while the others go on.

use crate::{BoxError, Communicator, Error, Part, Result};

/// How a rank repeats an iteration's change of the state without running its body: see [`Communicator::share_updates`].
///
/// None of these may make a call. If `record` or `replay` fails, the rank counts as crashed, as after a failed `update`.
pub trait Updates: Send + 'static {
    /// Runs just before `update`, and gives all that it will read besides the state: as a rule, the summed gradients.
    /// `None` says that this update can't be replayed. Ranks that have missed it then take the whole state.
    fn record(&mut self) -> Result<Option<Vec<Part>>, BoxError>;

    /// Runs as the rank next enters an iteration, and gives the parts of the state that the program changes outside `update`.
    /// `None` means the same as above.
    fn after(&mut self) -> Result<Option<Vec<Part>>, BoxError> {
        Ok(Some(Vec::new()))
    }

    /// Gets copies of what those two gave on another rank of this shard, and makes the same change to this rank's state.
    fn replay(&mut self, recorded: Vec<Vec<u8>>, after: Vec<Vec<u8>>) -> Result<(), BoxError>;
}

impl Communicator {
    /// Makes this rank a *follower* whenever its replica is left out: it replays the updates that it has missed inside
    /// [`iteration`](Self::iteration), and returns without stopping the others. So the job waits only briefly for a late rank.
    ///
    /// Call it on every rank, after [`share_state`](Self::share_state) and before the first iteration. A follower that is too
    /// far behind first takes a copy of the whole state, with `save` and `load`.
    pub fn share_updates(&self, updates: impl Updates) -> Result<()> {
        let session = self.session();
        session.check_process()?;
        let busy = || Error::argument("share_updates() belongs between iterations");
        if self.replica_size().is_none() || session.sharing.try_lock().ok_or_else(busy)?.is_none() {
            return Err(Error::config(
                "share_updates() needs a transactional job with a state. Set replica_size, and call \
                 share_state() first",
            ));
        }
        let is_between = !session.with_client(|client| client.is_in_block());
        let mut slot = session.updates.try_lock().filter(|_| is_between).ok_or_else(busy)?;
        let replaced = slot.replace(Box::new(updates));
        drop((slot, replaced));
        session.with_client(|client| client.follow(session.options.rank));
        Ok(())
    }

    /// For a library whose hooks serve only some of its iterations. Without them, this rank is waited for and healed like any
    /// other. Call it between iterations, or with `false` in a `replay` that has come out wrong: the rank then heals.
    #[doc(hidden)]
    pub fn set_following(&self, is_on: bool) {
        self.session().with_client(|client| client.set_following(is_on));
    }
}
