//! Computes reductions, in the fixed order that gives every rank the same bits. Elements are little-endian and may be
//! unaligned.

use std::cell::RefCell;

use driftsum_ipc::checksum::PIECE_BYTES;
use driftsum_protocol::{Op, Reduction, pairwise};

use super::kernels::Kernels;

/// The sum tree is evaluated in strips of this size, so that intermediate sums stay in the L1 cache.
const STRIP_BYTES: usize = 2048;

thread_local! {
    /// Scratch space: one strip for each level of the deepest tree, and one for its root.
    static SPARE: RefCell<Vec<u8>> = RefCell::new(vec![0; STRIP_BYTES * (u32::BITS as usize + 1)]);
}

/// Reduces `parts` in the fixed order. A partial sum is written in the widened type (float32 for 16-bit floats). If
/// `members` is given, this is the root of the sum tree, and the same pass converts it to the callers' type.
///
/// `written` gets each piece of `out` in turn, while that and its operands are still in the cache.
pub fn sum(
    how: Reduction,
    parts: &[(u32, &[u8])],
    members: Option<u32>,
    out: &mut [u8],
    mut written: impl FnMut(&[u8]),
) {
    let wide_bytes = (how.elements * how.dtype.widened().bytes()) as usize;
    let forks = &mut Vec::with_capacity(parts.len());
    let leaf = &mut |part: &_| Term::leaf(part, wide_bytes);
    let root = pairwise(parts, leaf, &mut |left, right| {
        forks.push((left, right));
        Term::Fork(forks.len() - 1)
    });
    let (root, tree) = (root.expect("there are parts"), Tree { forks, kernels: Kernels::of(how) });
    let divisor = members.filter(|_| how.op == Op::Avg).map(|members| members.max(1));
    let growth = wide_bytes / out.len();
    SPARE.with_borrow_mut(|spare| {
        for (start, piece) in (0..).step_by(PIECE_BYTES).zip(out.chunks_mut(PIECE_BYTES / growth)) {
            for (at, out) in
                (start..).step_by(STRIP_BYTES).zip(piece.chunks_mut(STRIP_BYTES / growth))
            {
                if members.is_none() {
                    tree.evaluate(root, at, out, spare);
                } else {
                    let (wide, spare) = spare.split_at_mut(STRIP_BYTES);
                    let wide = &mut wide[..growth * out.len()];
                    tree.evaluate(root, at, wide, spare);
                    (tree.kernels.finish)(out, wide, divisor);
                }
            }
            written(piece);
        }
    });
}

#[derive(Clone, Copy)]
enum Term<'a> {
    Wide(&'a [u8]),
    /// 16-bit floats, which take half the bytes of the widened sum.
    Narrow(&'a [u8]),
    Fork(usize),
}

impl<'a> Term<'a> {
    fn leaf(part: &&'a [u8], wide_bytes: usize) -> Term<'a> {
        if part.len() == wide_bytes { Term::Wide(part) } else { Term::Narrow(part) }
    }
}

struct Tree<'a> {
    forks: &'a [(Term<'a>, Term<'a>)],
    kernels: Kernels,
}

impl Tree<'_> {
    /// Computes the strip of `term` that starts `at` bytes into the sum.
    fn evaluate(&self, term: Term, at: usize, out: &mut [u8], spare: &mut [u8]) {
        let (kernels, end) = (&self.kernels, at + out.len());
        let (wide, narrow) = (at..end, at / 2..end / 2);
        match term {
            Term::Wide(part) => out.copy_from_slice(&part[wide]),
            Term::Narrow(part) => (kernels.widen)(out, &part[narrow]),
            Term::Fork(fork) => match self.forks[fork] {
                (Term::Wide(a), Term::Wide(b)) => (kernels.pair)(out, &a[wide.clone()], &b[wide]),
                (Term::Narrow(a), Term::Narrow(b)) => {
                    (kernels.pair_narrow)(out, &a[narrow.clone()], &b[narrow]);
                }
                // Swapping operands changes only a NaN's bits, and `finish` makes NaNs canonical.
                (Term::Wide(part), other) | (other, Term::Wide(part)) => {
                    self.evaluate(other, at, out, spare);
                    (kernels.fold)(out, &part[wide]);
                }
                (left, right) => {
                    self.evaluate(left, at, out, spare);
                    let (strip, spare) = spare.split_at_mut(out.len());
                    self.evaluate(right, at, strip, spare);
                    (kernels.fold)(out, strip);
                }
            },
        }
    }
}
