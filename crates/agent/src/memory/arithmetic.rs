//! Computes reductions, in the fixed order that gives every rank the same bits. Elements are little-endian and may be
//! unaligned.
//!
//! A sum is one loop. It loads 256 bytes of each operand, folds them into that operand's CRC, adds them, folds the sum
//! into a CRC of its own, and stores it. So memory is read and written once, and the CRCs are of the very registers that
//! were added.

use std::marker::PhantomData;
use std::mem::MaybeUninit;

use driftsum_ipc::Stores;
use driftsum_ipc::checksum::extend;
use driftsum_ipc::pass::{Form, Instructions, Kernel, LINE_BYTES, ROUND_BYTES, Round, Sink};
use driftsum_protocol::{DataType, Op, Reduction, pairwise};

use super::elements::{Elements, Halves, Plain};

/// Positions in the sum tree have 32 bits.
const MAX_DEPTH: usize = u32::BITS as usize;

/// One term of a sum. Its elements have either the callers' type or the widened one.
pub type Operand = *const [u8];

/// A reduction of operands at their positions in the sum tree.
#[derive(Clone, Copy)]
pub struct Sum<'a> {
    pub how: Reduction,
    pub parts: &'a [(u32, Operand)],
    /// If this is given, the sum is the root of the tree, and has the callers' type. A partial sum has the widened one.
    pub members: Option<u32>,
    pub to: *mut u8,
    pub stores: &'a Stores,
}

/// The CRCs of what was written, and of what was read of each operand.
#[derive(Debug, PartialEq, Eq)]
pub struct Checksums {
    pub sum: u32,
    pub parts: Vec<u32>,
}

impl Sum<'_> {
    /// Computes the sum.
    ///
    /// # Safety
    /// The operands must be readable, and the room for the sum writable. They may not overlap, except that
    /// the sum may take the very place of an operand of its own size.
    pub unsafe fn write(self, with: Instructions) -> Checksums {
        let write = match self.how.dtype {
            DataType::F32 => Sum::write_as::<Plain<f32, 4>, 1>,
            DataType::F64 => Sum::write_as::<Plain<f64, 8>, 1>,
            DataType::F16 => Sum::write_as::<Halves<false>, 2>,
            DataType::Bf16 => Sum::write_as::<Halves<true>, 2>,
            DataType::I8 => Sum::write_as::<Plain<i8, 1>, 1>,
            DataType::I16 => Sum::write_as::<Plain<i16, 2>, 1>,
            DataType::I32 => Sum::write_as::<Plain<i32, 4>, 1>,
            DataType::I64 => Sum::write_as::<Plain<i64, 8>, 1>,
            // No call that fits reduces an opaque type.
            DataType::U8 | DataType::Opaque { .. } => Sum::write_as::<Plain<u8, 1>, 1>,
            DataType::U16 => Sum::write_as::<Plain<u16, 2>, 1>,
            DataType::U32 => Sum::write_as::<Plain<u32, 4>, 1>,
            DataType::U64 => Sum::write_as::<Plain<u64, 8>, 1>,
        };
        // SAFETY: our caller's promise is the same.
        unsafe { write(self, with) }
    }

    unsafe fn write_as<E: Elements<WIDE>, const WIDE: usize>(
        self,
        with: Instructions,
    ) -> Checksums {
        let bytes = (self.how.elements * self.how.dtype.bytes()) as usize;
        let (rounds, rest) = (bytes / ROUND_BYTES, bytes % ROUND_BYTES);
        let mut steps = self.steps(bytes, WIDE);
        let run = |steps: &[Step], rounds, sink| {
            let mut found = Checksums { sum: 0, parts: vec![0; steps.len()] };
            let (op, members, elements) = (self.how.op, self.members, PhantomData::<E>);
            if rounds > 0 {
                with.run(Rounds { op, members, steps, rounds, sink, found: &mut found, elements });
            }
            found
        };
        let mut found = run(&steps, rounds, self.sink(self.to));
        if rest == 0 {
            return found;
        }
        // The last elements are padded to a round of their own.
        let tail = |growth: usize| (growth * rounds * ROUND_BYTES, growth * rest);
        let mut padded = vec![[[0; ROUND_BYTES]; WIDE]; steps.len() + 1];
        let (sum, copies) = padded.split_first_mut().expect("there is one more");
        // SAFETY: every tail is the end of its operand or room, for which our caller vouches.
        unsafe {
            for (step, copy) in steps.iter_mut().zip(&mut *copies) {
                let ((at, len), copy) = (tail(step.growth), copy.as_mut_ptr().cast::<u8>());
                copy.copy_from_nonoverlapping(step.from.add(at), len);
                step.from = copy;
            }
            run(&steps, 1, Sink::Cache(sum.as_mut_ptr().cast()));
            for (nth, crc) in found.parts.iter_mut().enumerate() {
                *crc = extend(*crc, &copies[nth].as_flattened()[..tail(steps[nth].growth).1]);
            }
            let (at, len) = tail(self.members.map_or(WIDE, |_| 1));
            found.sum = self.stores.copy(found.sum, sum.as_ptr().cast(), self.to.add(at), len);
        }
        found
    }

    /// The tree in postfix order.
    fn steps(&self, bytes: usize, wide: usize) -> Vec<Step> {
        let step = |(_, operand): &(u32, Operand)| {
            let growth = if operand.len() == bytes { 1 } else { wide };
            assert_eq!(operand.len(), growth * bytes, "an operand is as long as its sum");
            Step { from: operand.cast(), growth, merges: 0 }
        };
        let (mut steps, mut places) = (Vec::from_iter(self.parts.iter().map(step)), 0..);
        pairwise(
            self.parts,
            &mut |_| places.next().expect("it has no end"),
            &mut |_, last: usize| {
                steps[last].merges += 1;
                last
            },
        );
        steps
    }

    fn sink(&self, to: *mut u8) -> Sink {
        // An operand's cache lines have just been fetched, so an ordinary store to them fetches nothing.
        let is_cached = self.parts.iter().any(|(_, operand)| operand.addr() == to.addr());
        match is_cached || !to.addr().is_multiple_of(LINE_BYTES) {
            true => Sink::Cache(to),
            false => self.stores.sink(to),
        }
    }
}

/// Reads an operand, and then adds the last two partial sums `merges` times.
struct Step {
    from: *const u8,
    /// How many times as long it is as the callers' elements would be.
    growth: usize,
    merges: u32,
}

/// The loop. Whoever makes one vouches for its addresses.
struct Rounds<'a, E, const WIDE: usize> {
    op: Op,
    members: Option<u32>,
    steps: &'a [Step],
    rounds: usize,
    sink: Sink,
    found: &'a mut Checksums,
    elements: PhantomData<E>,
}

impl<E: Elements<WIDE>, const WIDE: usize> Kernel for Rounds<'_, E, WIDE> {
    #[inline(always)]
    fn run<F: Form>(self) {
        let Rounds { op, members, steps, rounds, sink, found, .. } = self;
        let divisor = members.filter(|_| op == Op::Avg).map(|members| members.max(1));
        let (mut sum_crc, mut crcs) = (F::new(), Vec::from_iter(steps.iter().map(|_| F::new())));
        // The sums of subtrees that wait for their right siblings.
        let (mut waiting, mut depth) = ([MaybeUninit::uninit(); MAX_DEPTH], 0);
        for round in 0..rounds {
            let mut sum = Self::read(&steps[0], round, &mut crcs[0]);
            for (step, crc) in steps[1..].iter().zip(&mut crcs[1..]) {
                let mut other = Self::read(step, round, crc);
                if step.merges == 0 {
                    waiting[depth].write(sum);
                    (sum, depth) = (other, depth + 1);
                }
                for left in (0..step.merges).rev() {
                    // Swapping operands changes only a NaN's bits, and `finish` makes NaNs canonical.
                    for nth in 0..WIDE {
                        sum[nth] = E::combine(op, &sum[nth], &other[nth]);
                    }
                    if left > 0 {
                        depth -= 1;
                        // SAFETY: all below `depth` have been written.
                        other = unsafe { waiting[depth].assume_init() };
                    }
                }
            }
            if members.is_some() {
                write(&E::finish::<F>(&sum, divisor), sink, round, &mut sum_crc);
            } else {
                for (nth, part) in sum.iter().enumerate() {
                    write(part, sink, WIDE * round + nth, &mut sum_crc);
                }
            }
        }
        found.sum = sum_crc.crc();
        for (found, crc) in found.parts.iter_mut().zip(&crcs) {
            *found = crc.crc();
        }
    }
}

impl<E: Elements<WIDE>, const WIDE: usize> Rounds<'_, E, WIDE> {
    #[inline(always)]
    fn read<F: Form>(step: &Step, round: usize, crc: &mut F) -> [Round; WIDE] {
        if WIDE == 1 || step.growth == 1 {
            return E::widen::<F>(&step.read(round, crc));
        }
        let mut wide = [[0; ROUND_BYTES]; WIDE];
        for (nth, part) in wide.iter_mut().enumerate() {
            *part = step.read(WIDE * round + nth, crc);
        }
        wide
    }
}

impl Step {
    #[inline(always)]
    fn read<F: Form>(&self, round: usize, crc: &mut F) -> Round {
        // SAFETY: the loop's maker vouches for its rounds.
        let bytes = unsafe { F::load(self.from.add(round * ROUND_BYTES)) };
        crc.absorb(&bytes);
        bytes
    }
}

#[inline(always)]
fn write<F: Form>(bytes: &Round, sink: Sink, round: usize, crc: &mut F) {
    crc.absorb(bytes);
    // SAFETY: the loop's maker vouches for its rounds, and `Sum::sink` streams only to whole cache lines.
    unsafe { F::store(bytes, sink, round * ROUND_BYTES) }
}
