//! Runs the program's hooks for records and snapshots when the client asks, and moves their bytes.

use driftsum_protocol::client::BlockId;
use driftsum_protocol::{Item, Label, StateName};

use super::{Client, Locked, Session};
use crate::agent_channel::Loan;
use crate::copier::Copier;
use crate::parcel::{self, Parcel, Unreadable};
use crate::{BoxError, Error, ErrorKind, Part, Result};

/// The least room that a record leaves for its second half. Pages that are never written take no memory.
const LEAST_SPARE_BYTES: usize = 1 << 20;

/// The record of the last commit, until it is sealed.
#[derive(Default)]
pub(super) struct Draft {
    first_half: Option<Parcel>,
    /// The size of the last record's second half.
    tail_bytes: usize,
}

/// Runs its function unless it is forgotten, so also if a hook panics.
struct Unless<F: FnMut()>(F);

impl<F: FnMut()> Drop for Unless<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Session {
    /// Takes the first half of a record, if one is wanted. The attempt has committed, and `update` has yet to run.
    pub fn record(&self, block_id: BlockId) -> Result<(), BoxError> {
        self.draft.lock().first_half = None;
        if self.with_client(|client| client.must_record(block_id)) {
            let parts = self.updates.lock().as_mut().map_or(Ok(None), |it| it.record())?;
            let mut draft = self.draft.lock();
            let spare = LEAST_SPARE_BYTES + 2 * draft.tail_bytes;
            draft.first_half = parts.and_then(|it| self.pack(Parcel::default(), &it, spare));
        }
        Ok(())
    }

    /// Meets a [`Need::Make`](driftsum_protocol::client::Need::Make). Only the program's own hook can make this fail.
    pub(super) fn make(&self, item: Item, to: StateName) -> Result<()> {
        let unmade = Unless(|| self.with_client(|client| client.handle_made(item, to, None)));
        let made = match item {
            Item::RecordAfter(_) => self.seal()?,
            Item::Snapshot => self.pack(Parcel::default(), &self.parts()?, 0),
        };
        let Some((bytes, parcel)) = made.and_then(|it| Some((it.bytes()?, it))) else {
            return Ok(());
        };
        std::mem::forget(unmade);
        self.with_state(|state| {
            let span = state.to_agent.attach(&bytes).ok();
            state.take_requests();
            state.client.handle_made(item, to, span.map(|it| (it, parcel.crc())));
            if let Some(offer) = state.client.poll_request() {
                state.to_agent.push_offer(span.map_or(&[], |_| &parcel.prefixes.0), offer);
            }
        });
        Ok(())
    }

    fn seal(&self) -> Result<Option<Parcel>> {
        let Some(first_half) = self.draft.lock().first_half.take() else { return Ok(None) };
        let parts = self.updates.lock().as_mut().map_or(Ok(None), |it| it.after());
        let (parts, len) = (parts.map_err(Error::interrupted)?, first_half.len());
        let sealed = parts.and_then(|it| self.pack(first_half, &it, 0));
        Ok(sealed.inspect(|it| self.draft.lock().tail_bytes = it.len() - len))
    }

    /// Without memory for the copy, the rank trains on, and its followers heal.
    fn pack(&self, mut parcel: Parcel, parts: &[Part], spare: usize) -> Option<Parcel> {
        let pushed = parcel.push(self.copier(), parts, spare);
        let say =
            |error: &_| self.say(&format!("can't keep a copy for a replica that is out: {error}"));
        pushed.inspect_err(say).ok().map(|()| parcel)
    }

    /// Meets a [`Need::Replay`](driftsum_protocol::client::Need::Replay). After any failure the rank has no state.
    pub(super) fn replay(&self, state: &mut Locked<'_>) -> Result<()> {
        let (label, bytes) = state.client.begin_replay();
        Locked::unlocked(state, || {
            let resigned = Unless(|| self.with_client(Client::resign));
            match self.apply(label, bytes) {
                Ok(applied) => applied.map_err(Error::interrupted)?,
                Err(cause @ Unreadable::OutOfMemory) => {
                    let text =
                        format!("can't catch up with {} iterations: {cause}", label.to.count);
                    return Err(Error::new(ErrorKind::OutOfMemory, text));
                }
                Err(cause @ Unreadable::Damaged) => {
                    self.say(&format!(
                        "takes the job's state anew, and not what it has fetched: {cause}"
                    ));
                    return Ok(());
                }
            }
            std::mem::forget(resigned);
            self.with_client(|client| client.handle_replayed(label.to));
            Ok(())
        })
    }

    fn apply(
        &self,
        Label { item, crc, .. }: Label,
        loan: Loan,
    ) -> Result<Result<(), BoxError>, Unreadable> {
        // SAFETY: the loan keeps the bytes mapped and unchanged, and is dropped only after their last use.
        let bytes = unsafe { loan.region.as_slice() };
        let lacking = || Err("this rank has given no hooks".into());
        Ok(match item {
            Item::RecordAfter(_) => {
                let [recorded, after] = parcel::unpack(self.copier(), bytes, crc)?;
                drop(loan);
                self.updates.lock().as_mut().map_or_else(lacking, |it| it.replay(recorded, after))
            }
            Item::Snapshot => {
                let [parts] = parcel::unpack(self.copier(), bytes, crc)?;
                drop(loan);
                self.sharing.lock().as_mut().map_or_else(lacking, |it| (it.load)(parts))
            }
        })
    }

    fn copier(&self) -> Copier {
        Copier { calls_ahead: 0, local_ranks: self.read_word(|state| state.local_ranks) }
    }
}
