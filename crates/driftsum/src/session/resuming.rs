//! Gives a program its checkpoint before its loop begins.
//!
//! A loop may be over at the state from which its job resumes. In a running job, the ranks that made the last commit know
//! that, and don't enter. After a resume no rank has made it, so each must have that state before it decides. The rule is
//! that `share_state` then loads the checkpoint or fails, whichever other ranks are lost.

use driftsum_protocol::StateName;

use super::{Client, Session};
use crate::checkpoints::{Folder, Header};
use crate::heal::Sharing;
use crate::{Error, ErrorKind, Result};

/// One for each checkpoint that a folder may have.
const ROUNDS: usize = 3;

/// This rank's file of a checkpoint.
struct Shard {
    state: StateName,
    header: Header,
    parts: Vec<Vec<u8>>,
}

impl Session {
    /// See [`Client::may_load_early`]. `greatest` is an all-reduce among the replica's ranks.
    pub fn load_early(
        &self,
        sharing: &mut Sharing,
        greatest: impl Fn(&mut [i64]) -> Result<()>,
    ) -> Result<()> {
        let early = self.saver.get().zip(self.with_client(|it| it.may_load_early()));
        let Some((saver, job_count @ 1..)) = early else { return Ok(()) };
        let (folder, mut shard) = (&saver.claim.folder, None);
        if self.has_resumed() {
            let earlier = *saver.agreed.lock();
            shard = match earlier {
                Some(state) => self.read_early(folder, state)?,
                None => self.read_together(folder, greatest)?,
            };
            *saver.agreed.lock() = shard.as_ref().map(|it| it.state);
            if shard.is_none() {
                // The rest of the replica may have another state, so this rank must make no call until it has entered.
                self.with_client(Client::resign);
            }
        } else {
            // A replacement needs no file once the job has committed more.
            let listing = folder.list().unwrap_or_default();
            if listing.entries().iter().all(|it| it.state.count != job_count) {
                return Ok(());
            }
        }
        if shard.is_none() {
            shard = self.read_alone(folder)?;
        }
        // Without a checkpoint, only a live rank can give the state. Otherwise entering fails.
        let Some(Shard { state, parts, .. }) = shard else { return Ok(()) };
        (sharing.load)(parts).map_err(Error::interrupted)?;
        self.with_client(|client| client.loaded_early(state.count));
        Ok(())
    }

    /// The newest checkpoint of which each rank of the replica could read its file. Nothing if one of them is lost.
    fn read_together(
        &self,
        folder: &Folder,
        greatest: impl Fn(&mut [i64]) -> Result<()>,
    ) -> Result<Option<Shard>> {
        // This host's listing may be older than the one that the job began from.
        let mut chosen = self.with_client(|it| it.participant().holding().known.state);
        for _ in 0..ROUNDS {
            let state = chosen.take().or_else(|| folder.newest());
            let shard = state.map_or(Ok(None), |it| self.read_early(folder, it))?;
            let name = shard.as_ref().map(|it| it.state).unwrap_or_default();
            let (generation, count) = (name.generation as i64, name.count as i64);
            let own = [generation, count, -generation, -count];
            let mut bounds = own;
            match greatest(&mut bounds) {
                Err(error) if error.kind() == ErrorKind::Interrupted => return Err(error),
                Err(_) => break,
                Ok(()) => {}
            }
            if let Some(shard) = shard.filter(|_| bounds == own) {
                if self.options.rank == 0 {
                    self.tell_of_resuming(folder, name, &shard.header);
                }
                return Ok(Some(shard));
            }
        }
        Ok(None)
    }

    fn read_alone(&self, folder: &Folder) -> Result<Option<Shard>> {
        let mut states = std::iter::from_fn(|| folder.newest()).take(ROUNDS);
        states.find_map(|state| self.read_early(folder, state).transpose()).transpose()
    }

    /// Gives nothing if the file has been set aside, so that the next listing leads to another checkpoint.
    fn read_early(&self, folder: &Folder, state: StateName) -> Result<Option<Shard>> {
        match folder.read(state) {
            Ok((header, parts)) => Ok(Some(Shard { state, header, parts })),
            Err(unread) if unread.is_set_aside => {
                self.say(&format!("finds that {}", unread.text));
                Ok(None)
            }
            Err(unread) => Err(Error::config(unread.text)),
        }
    }
}
