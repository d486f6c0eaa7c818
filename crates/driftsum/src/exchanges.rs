//! The calls that give each rank different bytes, and so move only those that it needs.

use driftsum_protocol::client::Reuse;
use driftsum_protocol::{Collective, Rank, Splits};

use crate::{Communicator, Element, Error, Pending, RawCall, Region, Report, Result};

impl Communicator {
    /// Fills `out` of `root` with all ranks' inputs, end to end in rank order. Other ranks pass an empty `out`.
    pub fn gather<T: Element>(&self, out: &mut [T], input: &[T], root: Rank) -> Result<Report> {
        self.exchange(Collective::Gather { root }, out, input, Splits::default())
    }

    /// Gives rank `i` the `i`th of as many equal parts of the `input` of `root`. Other ranks pass an empty `input`.
    pub fn scatter<T: Element>(&self, out: &mut [T], input: &[T], root: Rank) -> Result<Report> {
        self.exchange(Collective::Scatter { root }, out, input, Splits::default())
    }

    /// Gives rank `i` the `i`th of as many equal parts of every input, end to end in rank order.
    pub fn all_to_all<T: Element>(&self, out: &mut [T], input: &[T]) -> Result<Report> {
        self.exchange(Collective::AllToAll, out, input, Splits::default())
    }

    /// Like [`all_to_all`](Self::all_to_all), with `counts[i]` elements for rank `i` and `out_counts[i]` from it.
    /// If any two ranks disagree on a count, the step fails on all.
    pub fn all_to_all_uneven<T: Element>(
        &self,
        out: &mut [T],
        out_counts: &[usize],
        input: &[T],
        counts: &[usize],
    ) -> Result<Report> {
        let splits = Splits { sends: widen(counts), receives: widen(out_counts) };
        self.exchange(Collective::UnevenAllToAll, out, input, splits)
    }

    /// Like [`all_gather`](Self::all_gather), with `counts[i]` elements from rank `i`.
    pub fn all_gather_uneven<T: Element>(
        &self,
        out: &mut [T],
        counts: &[usize],
        input: &[T],
    ) -> Result<Report> {
        let splits = Splits { sends: Vec::new(), receives: widen(counts) };
        self.exchange(Collective::UnevenAllGather { sizes: splits.digest() }, out, input, splits)
    }

    /// Sends `input` to rank `to`. The bytes leave at once, and this returns when its [`recv`](Self::recv) has them.
    ///
    /// Only the two ranks take part. Messages with the same sender, receiver and `tag` arrive in order.
    pub fn send<T: Element>(&self, input: &[T], to: Rank, tag: u64) -> Result<Report> {
        let (pair, message) = self.message_group(self.rank(), to, tag)?;
        pair.exchange(message, &mut [], input, Splits::default())
    }

    /// Fills `out` with the next message from rank `from` that has this `tag`. It must have the same length and type.
    pub fn recv<T: Element>(&self, out: &mut [T], from: Rank, tag: u64) -> Result<Report> {
        let (pair, message) = self.message_group(from, self.rank(), tag)?;
        pair.exchange(message, out, &[], Splits::default())
    }

    /// Starts a [`send`](Self::send).
    pub fn send_async<T: Element, B>(&self, owned: B, to: Rank, tag: u64) -> Result<Pending<B>>
    where
        B: AsRef<[T]> + Send + 'static,
    {
        let (pair, message) = self.message_group(self.rank(), to, tag)?;
        let input = |it: &mut B| Region::of(B::as_ref(it));
        pair.on_owned(owned, |it| RawCall::new(message, T::DTYPE, input(it), Region::EMPTY))
    }

    /// Starts a [`recv`](Self::recv).
    pub fn recv_async<T: Element, B>(&self, owned: B, from: Rank, tag: u64) -> Result<Pending<B>>
    where
        B: AsMut<[T]> + Send + 'static,
    {
        let (pair, message) = self.message_group(from, self.rank(), tag)?;
        let output = |it: &mut B| Region::of_mut(it.as_mut());
        pair.on_owned(owned, |it| RawCall::new(message, T::DTYPE, Region::EMPTY, output(it)))
    }

    /// The group of two whose steps are the messages from one rank to another with this tag, and the call that
    /// passes one. It is for bindings to other languages.
    pub fn message_group(&self, from: Rank, to: Rank, tag: u64) -> Result<(Self, Collective)> {
        if from == to {
            return Err(Error::argument(format!("rank {from} can't send to itself. Make a copy")));
        }
        let (prefix, group) = (driftsum_protocol::Group::MESSAGES, self.member.group.0);
        let name = format!("{prefix} {group:x} from {from} tagged {tag}");
        let pair = self.subgroup(&[from, to], name, Reuse::Yes)?;
        Ok((pair, Collective::Send { from: (from > to).into(), to: (to > from).into() }))
    }

    /// Those of `senders` whose next message with this tag has begun to arrive, and has no receive yet. It is for bindings
    /// to other languages. With `is_waiting`, this rank is not blamed for steps that it holds up meanwhile.
    pub fn have_sent(&self, senders: &[Rank], tag: u64, is_waiting: bool) -> Result<Vec<Rank>> {
        let group_of = |&from| Ok(self.message_group(from, self.rank(), tag)?.0.member.group);
        let groups = senders.iter().map(group_of).collect::<Result<Vec<_>>>()?;
        let found = self.session().peek(groups.clone(), self.member.attempt, is_waiting)?;
        Ok(senders.iter().zip(groups).filter(|it| found.contains(&it.1)).map(|it| *it.0).collect())
    }

    fn exchange<T: Element>(
        &self,
        collective: Collective,
        output: &mut [T],
        input: &[T],
        splits: Splits,
    ) -> Result<Report> {
        let call = RawCall::new(collective, T::DTYPE, Region::of(input), Region::of_mut(output));
        // SAFETY: both slices are borrowed until this returns, and the call has no owner.
        unsafe { self.call(RawCall { splits, ..call }) }
    }
}

fn widen(counts: &[usize]) -> Vec<u64> {
    counts.iter().map(|&count| count as u64).collect()
}
