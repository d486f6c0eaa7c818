//! The collectives. Each is one step of its group.

use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::{Collective, DataType, Op, Rank};
use parking_lot::Mutex;

use crate::session::Caller;
use crate::{Communicator, Element, Handle, Pending, RawCall, Region, Report, Result};

impl Communicator {
    /// Replaces `buffer` by the reduction of all members' buffers, which has the same bits on every rank.
    pub fn all_reduce<T: Element>(&self, buffer: &mut [T], op: Op) -> Result<Report> {
        self.on_slices(Collective::AllReduce(op), None, buffer)
    }

    /// Starts an [`all_reduce`](Self::all_reduce) of a `Vec`, a [`SharedBuffer`](crate::SharedBuffer) or the like.
    /// Many may be in flight, and they complete in order.
    pub fn all_reduce_async<T: Element, B>(&self, owned: B, op: Op) -> Result<Pending<B>>
    where
        B: AsMut<[T]> + Send + 'static,
    {
        self.on_owned(owned, |buffer| {
            let region = Region::of_mut(buffer.as_mut());
            RawCall::new(Collective::AllReduce(op), T::DTYPE, region, region)
        })
    }

    /// Like [`all_reduce`](Self::all_reduce), but leaves `input` alone, and lends the result as [`Report::result`].
    /// That saves copying it.
    pub fn all_reduce_borrowed<T: Element>(&self, input: &[T], op: Op) -> Result<Report> {
        let call = RawCall::borrowing(Collective::AllReduce(op), T::DTYPE, Region::of(input));
        // SAFETY: the slice is borrowed until this returns, and the call has no owner.
        unsafe { self.call(call) }
    }

    /// Starts an [`all_reduce_borrowed`](Self::all_reduce_borrowed).
    pub fn all_reduce_borrowed_async<T: Element, B>(&self, owned: B, op: Op) -> Result<Pending<B>>
    where
        B: AsRef<[T]> + Send + 'static,
    {
        let collective = Collective::AllReduce(op);
        self.on_owned(owned, |it| {
            RawCall::borrowing(collective, T::DTYPE, Region::of(B::as_ref(it)))
        })
    }

    /// Reduces all ranks' inputs, and gives rank `i` the `i`th of as many equal parts. It needs every rank.
    pub fn reduce_scatter<T: Element>(&self, out: &mut [T], input: &[T], op: Op) -> Result<Report> {
        self.on_slices(Collective::ReduceScatter(op), Some(input), out)
    }

    /// Fills `out` with all ranks' inputs, end to end in rank order. It needs every rank.
    pub fn all_gather<T: Element>(&self, out: &mut [T], input: &[T]) -> Result<Report> {
        self.on_slices(Collective::AllGather, Some(input), out)
    }

    /// Replaces `buffer` by that of `root`, which is numbered as in this group.
    pub fn broadcast<T: Element>(&self, buffer: &mut [T], root: Rank) -> Result<Report> {
        self.on_slices(Collective::Broadcast { root }, None, buffer)
    }

    /// Returns once every member has called it.
    pub fn barrier(&self) -> Result<Report> {
        let call = RawCall::new(Collective::Barrier, DataType::U8, Region::EMPTY, Region::EMPTY);
        // SAFETY: there are no bytes.
        unsafe { self.call(call) }
    }

    /// Makes any collective, and waits for it.
    ///
    /// If the call has an [`owner`](RawCall::owner), an error's handle still has its buffers. Otherwise it needs
    /// [`Handle::wait_into_region`].
    ///
    /// # Safety
    /// The input must be readable and the output writable, and nothing else may write to either: until this returns,
    /// and, if there is an owner, whenever the error's handle is waited on.
    pub unsafe fn call(&self, call: RawCall) -> Result<Report> {
        // SAFETY: our caller's promise is the same.
        unsafe { self.call_within(call, None) }
    }

    /// Like [`call`](Self::call). For a call with an owner, `timeout` replaces the communicator's.
    ///
    /// # Safety
    /// As for [`call`](Self::call).
    pub unsafe fn call_within(&self, call: RawCall, timeout: Option<Duration>) -> Result<Report> {
        let owned = call.owner.is_some();
        // SAFETY: our caller vouches for the regions for as long as the wait below can reach them.
        let call = unsafe { self.session().submit(&self.member, call, Caller::Waits)? };
        let handle = Handle::new(self.session().clone(), call);
        if owned { handle.wait_within(timeout) } else { handle.wait_borrowing() }
    }

    /// Starts any collective, which then goes on without its caller. An error means that no step was used.
    ///
    /// # Safety
    /// The input must be readable and the output writable, and nothing else may write to either, until a wait or a
    /// callback gives the call's outcome; and again whenever it is waited on after an error.
    pub unsafe fn submit(&self, call: RawCall) -> Result<Handle> {
        let session = self.session();
        session.start_background()?;
        // SAFETY: our caller's promise is the same.
        let call = unsafe { session.submit(&self.member, call, Caller::GoesOn)? };
        session.watch(&call);
        Ok(Handle::new(session.clone(), call))
    }

    /// Starts a call on a buffer that the call owns. `describe` builds it, and its regions must lie in that buffer.
    pub(crate) fn on_owned<B: Send + 'static>(
        &self,
        owned: B,
        describe: impl FnOnce(&mut B) -> RawCall,
    ) -> Result<Pending<B>> {
        let buffer = Arc::new(Mutex::new(None));
        let mut call = describe(buffer.lock().insert(owned));
        call.owner = Some(Box::new(buffer.clone()));
        // SAFETY: the call keeps the buffer alive and in place, and `Pending` gives it out only after detaching it.
        Ok(Pending { handle: unsafe { self.submit(call)? }, buffer })
    }

    /// Without an `input`, the call is in place.
    fn on_slices<T: Element>(
        &self,
        collective: Collective,
        input: Option<&[T]>,
        output: &mut [T],
    ) -> Result<Report> {
        let output = Region::of_mut(output);
        let call = RawCall::new(collective, T::DTYPE, input.map_or(output, Region::of), output);
        // SAFETY: both slices are borrowed until this returns, and the call has no owner.
        unsafe { self.call(call) }
    }
}
