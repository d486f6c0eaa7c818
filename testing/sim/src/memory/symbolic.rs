//! Memory that holds formulas in place of numbers.
//!
//! Real floats can hide a mistake: two orders of addition often round alike, and a doubled zero changes nothing.
//! A formula can't. Misuse that the agent's real memory would not survive panics at once. Whatever would only give
//! wrong bits becomes [`Formula::Garbage`], which is harmless until it reaches a rank.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;

use driftsum_protocol::wire::MAX_PAYLOAD_BYTES;
use driftsum_protocol::{DataType, Memory, Op, Reduction, SPARE_BYTES, WINDOW_BYTES, pairwise};

use super::{Budget, Call, Simulated, State, digest};

/// How some elements were computed. It is the same for every slice of a sound result.
#[derive(Debug)]
pub struct Term {
    pub formula: Formula,
    digest: u64,
}

#[derive(Debug, Hash)]
pub enum Formula {
    Input(Call),
    Combine(Op, DataType, Rc<Term>, Rc<Term>),
    /// Rounded, and for an average, divided by this many members.
    Finish(Op, DataType, u32, Rc<Term>),
    /// Bytes of a buffer that were never stored.
    Hole,
    Garbage(String),
}

impl Term {
    pub fn new(formula: Formula) -> Rc<Term> {
        Rc::new(Term { digest: digest(&formula), formula })
    }

    /// Every input that it was computed from, left to right.
    pub fn origins(&self) -> Vec<&Call> {
        match &self.formula {
            Formula::Input(call) => vec![call],
            Formula::Combine(_, _, left, right) => [left.origins(), right.origins()].concat(),
            Formula::Finish(.., root) => root.origins(),
            Formula::Hole | Formula::Garbage(_) => Vec::new(),
        }
    }

    pub fn is_hole(&self) -> bool {
        matches!(self.formula, Formula::Hole)
    }
}

impl Hash for Term {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl PartialEq for Term {
    fn eq(&self, other: &Term) -> bool {
        self.digest == other.digest
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.formula {
            Formula::Input(call) => {
                write!(f, "r{}.{:02x}@{}", call.rank, call.incarnation.0 as u8, call.step)
            }
            Formula::Combine(_, _, left, right) => write!(f, "({left} + {right})"),
            Formula::Finish(op, _, members, root) => write!(f, "{} of {members} {root}", op.name()),
            Formula::Hole => write!(f, "<a hole>"),
            Formula::Garbage(why) => write!(f, "<{why}>"),
        }
    }
}

/// A run of bytes that share a formula.
#[derive(Clone, Debug)]
pub struct Piece {
    pub term: Rc<Term>,
    /// Where in the inputs it starts.
    pub source: u64,
    pub bytes: u64,
}

impl Piece {
    fn garbage(why: String, bytes: u64) -> Piece {
        Piece { term: Term::new(Formula::Garbage(why)), source: 0, bytes }
    }
}

#[derive(Debug)]
pub struct Input {
    term: Rc<Term>,
    bytes: u64,
    valid_bytes: Cell<u64>,
    array: OnceCell<Rc<Array>>,
}

/// The pages that a call has lent for its result.
#[derive(Debug, Default)]
struct Array {
    is_returned: Cell<bool>,
    stored: RefCell<Vec<Range<u64>>>,
}

#[derive(Debug)]
pub struct Buffer {
    pub bytes: u64,
    pieces: RefCell<BTreeMap<u64, Piece>>,
    /// The ranks' arrays that it stands for, if any.
    arrays: Vec<Rc<Array>>,
}

impl Buffer {
    /// The formulas of all its bytes, in order, with neighbours that are alike taken as one.
    fn terms(&self) -> Vec<Rc<Term>> {
        let mut terms = Vec::from_iter(self.pieces(0..self.bytes).into_iter().map(|it| it.term));
        terms.dedup();
        terms
    }

    /// What these bytes hold, in order.
    pub fn pieces(&self, range: Range<u64>) -> Vec<Piece> {
        let stored = self.pieces.borrow();
        let first = stored.range(..=range.start).next_back().map_or(0, |(&start, _)| start);
        let hole =
            |from, to| Piece { term: Term::new(Formula::Hole), source: from, bytes: to - from };
        let (mut pieces, mut at) = (Vec::new(), range.start);
        for (&start, piece) in stored.range(first..range.end) {
            if start > at {
                pieces.push(hole(at, start));
                at = start;
            }
            let end = range.end.min(start + piece.bytes);
            if end > at {
                let source = piece.source + (at - start);
                pieces.push(Piece { term: piece.term.clone(), source, bytes: end - at });
                at = end;
            }
        }
        pieces.extend((at < range.end).then(|| hole(at, range.end)));
        pieces
    }
}

/// One agent's memory.
#[derive(Default)]
pub struct Symbolic {
    exhausted: bool,
    budget: Option<Budget>,
    reserved_bytes: u64,
}

impl Memory for Symbolic {
    type Input = Rc<Input>;
    type Value = Rc<[Piece]>;
    type Buffer = Rc<Buffer>;

    fn allocate(&mut self, bytes: u64) -> Option<Rc<Buffer>> {
        (!self.exhausted || bytes == 0)
            .then(|| Rc::new(Buffer { bytes, pieces: RefCell::default(), arrays: Vec::new() }))
    }

    fn in_place<'a>(
        &mut self,
        inputs: impl Iterator<Item = &'a Rc<Input>>,
        bytes: u64,
    ) -> Option<Rc<Buffer>> {
        let free = |input: &Rc<Input>| {
            input
                .array
                .get()
                .filter(|it| input.bytes == bytes && it.stored.borrow().is_empty())
                .cloned()
        };
        let arrays = inputs.map(free).collect::<Option<Vec<_>>>().filter(|all| !all.is_empty())?;
        Some(Rc::new(Buffer { bytes, pieces: RefCell::default(), arrays }))
    }

    fn window_bytes(&self) -> u64 {
        self.budget.map_or(WINDOW_BYTES, |it| it.window_bytes)
    }

    fn reserve_windows(&mut self, bytes: u64) -> bool {
        let fits = bytes <= self.reserved_bytes || !(self.exhausted && self.budget.is_some());
        self.reserved_bytes = if fits { bytes } else { self.reserved_bytes };
        fits
    }

    fn spare_bytes(&mut self, _wanted_bytes: u64) -> u64 {
        self.budget.map_or(SPARE_BYTES, |it| it.spare_bytes)
    }

    fn backlog_bytes(&mut self, _kept_bytes: u64) -> u64 {
        self.budget.map_or(SPARE_BYTES, |it| it.spare_bytes)
    }

    fn input_bytes(&self, input: &Rc<Input>) -> u64 {
        input.bytes
    }

    fn value_bytes(&self, value: &Rc<[Piece]>) -> u64 {
        value.iter().map(|piece| piece.bytes).sum()
    }

    fn read(&mut self, input: &Rc<Input>, range: Range<u64>) -> Rc<[Piece]> {
        let bytes = length_within(&range, input.bytes);
        Rc::new([if range.end <= input.valid_bytes.get() {
            Piece { term: input.term.clone(), source: range.start, bytes }
        } else {
            Piece::garbage(format!("{range:?} of {}, read too early or late", input.term), bytes)
        }])
    }

    fn combine(&mut self, how: Reduction, parts: Vec<(u32, Rc<[Piece]>)>) -> Rc<[Piece]> {
        assert!(parts.len() >= 2, "combined {} values", parts.len());
        assert!(parts.is_sorted_by(|a, b| a.0 < b.0), "combined values out of order");
        let bytes = how.elements * how.dtype.widened().bytes();
        assert!(bytes <= MAX_PAYLOAD_BYTES as u64, "a sum of {bytes} bytes fits no frame");
        let mut add = |a: Piece, b: Piece| {
            if a.source != b.source {
                let why = format!("{} at {} added to {} at {}", a.term, a.source, b.term, b.source);
                return Piece::garbage(why, bytes);
            }
            let term = Term::new(Formula::Combine(how.op, how.dtype, a.term, b.term));
            Piece { term, source: a.source, bytes }
        };
        Rc::new([pairwise(&parts, &mut |part| operand(how, part), &mut add).expect("two or more")])
    }

    fn finish(&mut self, how: Reduction, root: Rc<[Piece]>, members: u32) -> Rc<[Piece]> {
        let Piece { term, source, .. } = operand(how, &root);
        let term = Term::new(Formula::Finish(how.op, how.dtype, members, term));
        Rc::new([Piece { term, source, bytes: how.elements * how.dtype.bytes() }])
    }

    fn store(&mut self, buffer: &Rc<Buffer>, mut offset: u64, value: &Rc<[Piece]>) {
        let end = offset + self.value_bytes(value);
        assert!(end <= buffer.bytes, "stored up to {end} in a buffer of {}", buffer.bytes);
        let mut stored = buffer.pieces.borrow_mut();
        let taken = stored.range(..end).next_back().map_or(0, |(start, last)| start + last.bytes);
        assert!(taken <= offset || end == offset, "stored {offset}..{end} twice");
        for array in &buffer.arrays {
            assert!(!array.is_returned.get(), "stored in an array that its program has back");
            array.stored.borrow_mut().push(offset..end);
        }
        for piece in value.iter().filter(|piece| piece.bytes > 0) {
            stored.insert(offset, piece.clone());
            offset += piece.bytes;
        }
    }
}

fn length_within(range: &Range<u64>, limit: u64) -> u64 {
    assert!(range.start <= range.end && range.end <= limit, "took {range:?} of {limit} bytes");
    assert!(range.end - range.start <= MAX_PAYLOAD_BYTES as u64, "{range:?} fits no frame");
    range.end - range.start
}

/// A value as one side of an addition, whose length must say truly whether it is widened.
fn operand(how: Reduction, value: &[Piece]) -> Piece {
    let [piece] = value else { panic!("did arithmetic on a value of {} pieces", value.len()) };
    let fits = |dtype: DataType| how.elements > 0 && piece.bytes == how.elements * dtype.bytes();
    let sound = match piece.term.formula {
        Formula::Input(_) | Formula::Finish(..) => fits(how.dtype),
        Formula::Combine(..) => fits(how.dtype.widened()),
        Formula::Hole | Formula::Garbage(_) => fits(how.dtype) || fits(how.dtype.widened()),
    };
    assert!(sound, "took {} bytes of {} for {how:?}", piece.bytes, piece.term);
    piece.clone()
}

impl Simulated for Symbolic {
    fn input(call: Call, bytes: u64) -> Rc<Input> {
        let (valid_bytes, array) = Default::default();
        Rc::new(Input { term: Term::new(Formula::Input(call)), bytes, valid_bytes, array })
    }

    fn lend_array(input: &Rc<Input>) {
        input.array.get_or_init(Rc::default);
    }

    fn return_array(input: &Rc<Input>) {
        input.array.get().inspect(|array| array.is_returned.set(true));
    }

    fn stored_bytes(input: &Rc<Input>) -> u64 {
        let stored = |it: &Rc<Array>| it.stored.borrow().iter().map(|it| it.end - it.start).sum();
        input.array.get().map_or(0, stored)
    }

    fn is_in_place(result: &Rc<Buffer>) -> bool {
        !result.arrays.is_empty()
    }

    fn set_valid(input: &Rc<Input>, bytes: u64) {
        input.valid_bytes.set(bytes);
    }

    fn digest(result: &Rc<Buffer>) -> u64 {
        digest(result.terms())
    }

    fn state_in(result: &Rc<Buffer>) -> State {
        match &result.terms()[..] {
            [term] if let Formula::Input(call) = term.formula => call.state,
            _ => State::DAMAGED,
        }
    }

    fn state_in_item(item: &Rc<Buffer>) -> State {
        let is_in_place = item.pieces.borrow().iter().all(|(&at, piece)| at == piece.source);
        let is_whole =
            |term: &Rc<Term>| term.origins().iter().all(|it| it.signature.count == item.bytes);
        match is_in_place && item.terms().iter().all(is_whole) {
            true => Self::state_in(item),
            false => State::DAMAGED,
        }
    }

    fn set_budget(&mut self, budget: Budget) {
        self.budget = Some(budget);
    }

    fn most_waiting_bytes(&self) -> Option<u64> {
        Some(self.budget?.spare_bytes + self.reserved_bytes)
    }

    fn set_exhausted(&mut self, exhausted: bool) {
        self.exhausted = exhausted;
    }
}
