//! The sum tree, and the node's only way to reach bytes.

use std::ops::Range;

use crate::{Coding, DataType, Epoch, GroupId, Op, Rank, Signature, Step};

/// The usual [`Memory::window_bytes`]. Half of it keeps 200 Gbit/s busy through a round trip of 0.3 ms.
pub const WINDOW_BYTES: u64 = 16 << 20;

/// The [`Memory::spare_bytes`] of a small host. With the windows of eight groups, that makes 512 MiB.
pub const SPARE_BYTES: u64 = 384 << 20;

/// The arithmetic of one slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reduction {
    /// The type of the callers' elements. Partial sums may be wider: see [`DataType::widened`].
    pub dtype: DataType,
    /// How elements combine.
    pub op: Op,
    /// How many elements the slice has. Never 0.
    pub elements: u64,
}

/// Storage and arithmetic, supplied by the driver.
///
/// Every method returns at once, but the work may be put off or done on other threads, as long as each `store`
/// takes effect before a rank sees any later notice.
pub trait Memory {
    /// The bytes that a rank handed over for one call.
    type Input: Clone;
    /// An immutable run of bytes, at most [`crate::wire::MAX_PAYLOAD_BYTES`]: what one frame carries.
    type Value: Clone;
    /// Room for a whole result, which ranks can read. It may be used again once every clone is dropped.
    type Buffer: Clone;

    /// Room for a result, if there is enough memory. It never fails for 0 bytes, which a commit relies on.
    fn allocate(&mut self, bytes: u64) -> Option<Self::Buffer>;

    /// The same, for a result that the local ranks which `reads` picks must have room to map.
    fn allocate_for(&mut self, bytes: u64, _reads: &dyn Fn(Rank) -> bool) -> Option<Self::Buffer> {
        self.allocate(bytes)
    }

    /// A buffer whose every store goes straight to the arrays of the ranks that gave these inputs to a sum. There is one if
    /// each rank has [lent](crate::client::ArrayLoan) an array of that size, and no earlier try at the step has stored there.
    ///
    /// An array may be its own call's input, so a leaf that is read after its slice has been stored may have any bytes. That
    /// does no harm, since a slice is completed only once in a view.
    fn in_place<'a>(
        &mut self,
        _inputs: impl Iterator<Item = &'a Self::Input>,
        _bytes: u64,
    ) -> Option<Self::Buffer>
    where
        Self::Input: 'a,
    {
        None
    }

    /// Lets the driver store a result's slices as it reads them, before it passes their frames on, until the returned value is
    /// dropped. `places` has each slice's bytes in `buffer`, which are empty unless the slice is awaited.
    fn expect_result(
        &mut self,
        _name: ResultName,
        _buffer: &Self::Buffer,
        _places: impl Iterator<Item = Range<u64>>,
    ) -> Option<Box<dyn Landing>> {
        None
    }

    /// Whether a result has been stored over some of an input. Its step can't be done again then.
    fn is_spent(&self, _input: &Self::Input) -> bool {
        false
    }

    /// How much of one group's partial sums a host takes in even when it has no spare memory.
    fn window_bytes(&self) -> u64 {
        WINDOW_BYTES
    }

    /// Sets memory aside for windows of so many bytes in all, in place of what it had set aside before. It fails only if
    /// that is more than before, and there is not enough.
    fn reserve_windows(&mut self, _bytes: u64) -> bool {
        true
    }

    /// How much may wait for late ranks, of all groups together. The host uses, or would like to use, `wanted_bytes`.
    fn spare_bytes(&mut self, _wanted_bytes: u64) -> u64 {
        SPARE_BYTES
    }

    /// How much the records and snapshots that are kept for followers may take. They take `kept_bytes` at present.
    fn backlog_bytes(&mut self, _kept_bytes: u64) -> u64 {
        u64::MAX
    }

    /// How much memory a value takes while it waits.
    fn held_bytes(&self, value: &Self::Value) -> u64 {
        self.value_bytes(value)
    }

    /// False if there was no memory to reach an input's bytes. Only its length may then be asked for.
    fn is_readable(&self, _input: &Self::Input) -> bool {
        true
    }

    /// The length of an input.
    fn input_bytes(&self, input: &Self::Input) -> u64;

    /// The length of a value. A partial sum's length tells whether its elements are widened.
    fn value_bytes(&self, value: &Self::Value) -> u64;

    /// Says whether and how this clone of a value is to be compressed when it is sent. A value that has arrived is passed
    /// on in the form that it came in, unless this is called.
    fn set_coding(&mut self, _value: &mut Self::Value, _coding: Option<Coding>) {}

    /// Lets the clones that are made of a value from now on share the work of compressing it.
    fn share_coding(&mut self, _value: &mut Self::Value) {}

    /// How many bytes a value took on the wire, or about how many it will take. That is at most its length, and 0 only if
    /// it is empty.
    fn wire_bytes(&self, value: &Self::Value) -> u64 {
        self.value_bytes(value)
    }

    /// Part of an input.
    fn read(&mut self, input: &Self::Input, bytes: Range<u64>) -> Self::Value;

    /// The same value, in a form that no longer depends on any rank's input.
    fn detach(&mut self, value: Self::Value) -> Self::Value {
        value
    }

    /// Combines two or more values by [`pairwise`], giving widened elements. Each may be widened or not.
    fn combine(&mut self, how: Reduction, parts: Vec<(u32, Self::Value)>) -> Self::Value;

    /// Turns the root of the sum tree, widened or not, into result bytes: divides by `members` for
    /// [`Op::Avg`], rounds to the callers' type, and makes every NaN the canonical one (positive, quiet, no payload).
    fn finish(&mut self, how: Reduction, root: Self::Value, members: u32) -> Self::Value;

    /// Writes part of a result. Each part is written once.
    fn store(&mut self, buffer: &Self::Buffer, offset: u64, value: &Self::Value);
}

/// Tells a result from that of any other step, view, call or slice size. See [`crate::wire::Packet::result_slice`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ResultName {
    /// The run.
    pub run: u64,
    /// The view.
    pub epoch: Epoch,
    /// The group's sequence of steps.
    pub group: GroupId,
    /// The step in that sequence.
    pub step: Step,
    /// The call, without its origin, which may differ between members.
    pub signature: Signature,
    /// The size of a whole slice.
    pub slice_bytes: u64,
}

/// The driver's leave to store a result's slices itself: see [`Memory::expect_result`]. Once this has been dropped, no such
/// store is under way, and none will follow.
pub trait Landing: Send {
    /// Ends that leave for one slice, and returns whether the driver has stored it.
    fn withdraw(&self, slice: u32) -> bool;
}

/// The fixed order of additions: positions (0,1), (2,3), ... are added, then their sums, and so on.
///
/// `parts` is ascending by position. An absent position is skipped, and its sibling moves up unchanged.
pub fn pairwise<P, T>(
    parts: &[(u32, P)],
    leaf: &mut impl FnMut(&P) -> T,
    add: &mut impl FnMut(T, T) -> T,
) -> Option<T> {
    let ((first, part), (last, _)) = (parts.first()?, parts.last()?);
    // The highest bit in which the outermost positions differ is where their subtree forks.
    let Some(fork) = (first ^ last).checked_ilog2() else { return Some(leaf(part)) };
    let (left, right) = parts.split_at(parts.partition_point(|(at, _)| at >> fork & 1 == 0));
    let (left, right) = (pairwise(left, leaf, add)?, pairwise(right, leaf, add)?);
    Some(add(left, right))
}

#[cfg(test)]
mod tests {
    use super::pairwise;

    fn shape(positions: &[u32]) -> Option<String> {
        let parts: Vec<_> = positions.iter().map(|&at| (at, at)).collect();
        pairwise(&parts, &mut u32::to_string, &mut |a, b| format!("({a}+{b})"))
    }

    #[test]
    fn neighbours_are_added_first() {
        assert_eq!(shape(&[0, 1, 2, 3, 4]).unwrap(), "(((0+1)+(2+3))+4)");
    }

    #[test]
    fn the_sibling_of_an_absent_position_moves_up() {
        assert_eq!(shape(&[1, 2, 3, 6]).unwrap(), "((1+(2+3))+6)");
        assert_eq!(shape(&[5]).unwrap(), "5");
        assert_eq!(shape(&[]), None);
    }
}
