//! What a call asks for. All members of a step must ask for the same.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Step;
use crate::digest;

/// The type of a buffer's elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum DataType {
    F32,
    F64,
    F16,
    Bf16,
    I8,
    I16,
    I32,
    I64,
    U8,
    U16,
    U32,
    U64,
    /// A type that is only carried, such as NumPy's complex numbers. Calls count it in bytes, but never split an item.
    Opaque {
        item_bytes: u32,
        /// A hash of the type's description, which is only compared.
        digest: u32,
    },
}

impl DataType {
    /// The size of one element in a caller's buffer.
    pub fn bytes(self) -> u64 {
        match self {
            Self::I8 | Self::U8 | Self::Opaque { .. } => 1,
            Self::F16 | Self::Bf16 | Self::I16 | Self::U16 => 2,
            Self::F32 | Self::I32 | Self::U32 => 4,
            Self::F64 | Self::I64 | Self::U64 => 8,
        }
    }

    /// The type of partial sums: 16-bit floats are added in float32, and rounded once at the end.
    pub fn widened(self) -> DataType {
        if matches!(self, Self::F16 | Self::Bf16) { Self::F32 } else { self }
    }

    /// NumPy's name for this type.
    pub fn name(self) -> &'static str {
        match self {
            Self::F32 => "float32",
            Self::F64 => "float64",
            Self::F16 => "float16",
            Self::Bf16 => "bfloat16",
            Self::I8 => "int8",
            Self::I16 => "int16",
            Self::I32 => "int32",
            Self::I64 => "int64",
            Self::U8 => "uint8",
            Self::U16 => "uint16",
            Self::U32 => "uint32",
            Self::U64 => "uint64",
            Self::Opaque { .. } => "bytes",
        }
    }
}

/// How two elements combine. Integers wrap around.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Addition.
    Sum,
    /// Addition, then one division by the number of members. Integers round down.
    Avg,
    /// The least. NaN wins, and -0 is below +0.
    Min,
    /// The greatest. NaN wins, and -0 is below +0.
    Max,
}

impl Op {
    /// The name that callers use.
    pub fn name(self) -> &'static str {
        match self {
            Self::Sum => "sum",
            Self::Avg => "avg",
            Self::Min => "min",
            Self::Max => "max",
        }
    }
}

/// Which collective a step is. Ranks are numbered as in the group.
///
/// `AllReduce` and `Barrier` can do without some ranks, and `Broadcast` needs only its root. The rest need all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Collective {
    /// Everyone gets the reduction of all inputs.
    AllReduce(Op),
    /// Each rank gets its own equal part of the same result.
    ReduceScatter(Op),
    /// Everyone gets all inputs, end to end in rank order.
    AllGather,
    /// Everyone gets one rank's input. The others hand over no bytes.
    Broadcast {
        /// The sender, by the group's own numbering.
        root: u32,
    },
    /// No data: the step completes once every member has called.
    Barrier,
    /// One rank gets another's input.
    Send {
        /// The sender.
        from: u32,
        /// The receiver.
        to: u32,
    },
    /// One rank gets all inputs, end to end in rank order.
    Gather {
        /// The receiver.
        root: u32,
    },
    /// Each rank gets its own equal part of one rank's input.
    Scatter {
        /// The sender.
        root: u32,
    },
    /// Each rank gets its own equal part of every input, end to end in rank order.
    AllToAll,
    /// The same, with parts of the sizes in each rank's [`Splits`].
    UnevenAllToAll,
    /// Like `AllGather`, with inputs of the sizes in [`Splits::receives`].
    UnevenAllGather {
        /// From [`Splits::digest`], so that ranks with other sizes have another signature.
        sizes: [u8; 8],
    },
}

impl Collective {
    /// Whether every rank gets the same bytes.
    pub fn has_one_result(self) -> bool {
        use Collective::*;
        matches!(
            self,
            AllReduce(_) | AllGather | UnevenAllGather { .. } | Broadcast { .. } | Barrier
        )
    }

    /// Whether a call comes with [`Splits`].
    pub fn is_uneven(self) -> bool {
        matches!(self, Self::UnevenAllToAll | Self::UnevenAllGather { .. })
    }
}

/// The sizes of one rank's uneven call: a number of elements for each rank of the group. Empty for other calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splits {
    /// How many it sends to each. Empty for an all-gather.
    pub sends: Vec<u64>,
    /// How many it gets from each.
    pub receives: Vec<u64>,
}

impl Splits {
    /// A hash of [`Splits::receives`].
    pub fn digest(&self) -> [u8; 8] {
        digest(&self.receives).to_le_bytes()
    }
}

/// What one rank's call hands over and gets back, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Sizes {
    pub input: u64,
    pub output: u64,
}

/// Where in its program a rank made a call. It is for programs that also make calls from callbacks.
///
/// A callback that runs on another thread may be in time on one rank, and late on another, whose next call then takes
/// its step. So calls from different functions share a step only if none may have overtaken a callback. Callbacks
/// that have the same function are *twins*. Ranks may have run different numbers of those, as after a rejoin, so
/// calls from different twins share a step unless one may have overtaken a twin of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Origin {
    /// A hash of the function of the callback that made the call, or 0 if none did, or [`Origin::SEVERAL`].
    pub callback: u32,
    /// Whether a callback that comes before the call in the program had yet to finish.
    pub overtakes: bool,
    /// Tells the callback from its twins, or is [`Origin::SEVERAL_TWINS`].
    pub twin: u16,
    /// Whether one of the callbacks that had yet to finish was a twin.
    pub overtakes_twin: bool,
}

impl Origin {
    /// Stands for the callback in a step whose calls differ in theirs.
    pub const SEVERAL: u32 = u32::MAX;
    /// The same for the twin.
    pub const SEVERAL_TWINS: u16 = u16::MAX;

    /// The origin of both calls together, if they may share a step. No order of joining hides a conflict.
    fn join(self, other: Origin) -> Option<Origin> {
        let callback = if self.callback == other.callback { self.callback } else { Self::SEVERAL };
        let overtakes = self.overtakes || other.overtakes;
        let twin = if self.twin == other.twin { self.twin } else { Self::SEVERAL_TWINS };
        let overtakes_twin = self.overtakes_twin || other.overtakes_twin;
        let conflicts =
            overtakes && callback == Self::SEVERAL || overtakes_twin && twin == Self::SEVERAL_TWINS;
        (!conflicts).then_some(Origin { callback, overtakes, twin, overtakes_twin })
    }
}

/// Everything about a call but its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Signature {
    /// What to do.
    pub collective: Collective,
    /// The type of the elements.
    pub dtype: DataType,
    /// The elements in the input of each rank that has one. With [`Splits`], it is only compared.
    pub count: u64,
    /// How many iterations had been committed when the call was made. Always 0 in a plain job.
    pub iteration: Step,
    /// Where the call was made. This alone may differ between the calls of a step: see [`Signature::join`].
    pub origin: Origin,
}

/// A [`Signature`] on the wire. Every frame has one, and few have an origin.
#[derive(Serialize, Deserialize)]
struct Encoded {
    collective: Collective,
    dtype: DataType,
    count: u64,
    /// `iteration | overtakes << 64 | callback << 65 | overtakes_twin << 97 | twin << 98`. Leading zeros take no bytes.
    place: u128,
}

impl From<Signature> for Encoded {
    fn from(Signature { collective, dtype, count, iteration, origin }: Signature) -> Encoded {
        let origin = u128::from(origin.overtakes)
            | u128::from(origin.callback) << 1
            | u128::from(origin.overtakes_twin) << 33
            | u128::from(origin.twin) << 34;
        Encoded { collective, dtype, count, place: u128::from(iteration) | origin << 64 }
    }
}

impl From<Encoded> for Signature {
    fn from(Encoded { collective, dtype, count, place }: Encoded) -> Signature {
        let origin = Origin {
            callback: (place >> 65) as u32,
            overtakes: place >> 64 & 1 == 1,
            twin: (place >> 98) as u16,
            overtakes_twin: place >> 97 & 1 == 1,
        };
        Signature { collective, dtype, count, iteration: place as u64, origin }
    }
}

impl Signature {
    /// The largest result that a step may have: 256 GiB.
    pub const MAX_RESULT_BYTES: u64 = 1 << 38;

    /// A call before any iteration has committed, from no callback.
    pub fn new(collective: Collective, dtype: DataType, count: u64) -> Signature {
        Signature { collective, dtype, count, iteration: 0, origin: Origin::default() }
    }

    /// The signature of a step that has both calls, if they may share one.
    pub fn join(self, other: Signature) -> Option<Signature> {
        let origin = self.origin.join(other.origin)?;
        let joined = Signature { origin, ..self };
        (joined == Signature { origin, ..other }).then_some(joined)
    }

    /// The sizes of the call of rank `index` in a group of `ranks`, if that could be carried out.
    pub fn sizes(&self, index: usize, ranks: usize, splits: &Splits) -> Option<Sizes> {
        let lengths = match self.collective {
            Collective::UnevenAllToAll => (ranks, ranks),
            Collective::UnevenAllGather { sizes } => {
                (sizes == splits.digest()).then_some((0, ranks))?
            }
            _ => (0, 0),
        };
        let Splits { sends, receives } = splits;
        if !self.fits(ranks) || (sends.len(), receives.len()) != lengths {
            return None;
        }
        let total = |counts: &[u64]| {
            let count = counts.iter().copied().fold(0, u64::saturating_add);
            count.saturating_mul(self.dtype.bytes())
        };
        let (whole, part) = (total(&[self.count]), self.part_bytes(ranks));
        let only = |rank: u32, bytes| if rank as usize == index { bytes } else { 0 };
        let (input, output) = match self.collective {
            Collective::AllReduce(_) | Collective::Barrier | Collective::AllToAll => (whole, whole),
            Collective::ReduceScatter(_) => (whole, part),
            Collective::AllGather => (whole, self.result_bytes(ranks)),
            Collective::Broadcast { root } => (only(root, whole), whole),
            Collective::Send { from, to } => (only(from, whole), only(to, whole)),
            Collective::Gather { root } => (whole, only(root, self.result_bytes(ranks))),
            Collective::Scatter { root } => (only(root, whole), part),
            Collective::UnevenAllToAll => (total(sends), total(receives)),
            Collective::UnevenAllGather { .. } => {
                (total(&receives[index..=index]), total(receives))
            }
        };
        (input.max(output) <= Self::MAX_RESULT_BYTES).then_some(Sizes { input, output })
    }

    /// The bytes of all inputs end to end if they are gathered, and otherwise of one, in a group of `ranks`.
    pub fn result_bytes(&self, ranks: usize) -> u64 {
        let gathers = matches!(self.collective, Collective::AllGather | Collective::Gather { .. });
        let copies = if gathers { ranks as u64 } else { 1 };
        self.count.saturating_mul(self.dtype.bytes()).saturating_mul(copies)
    }

    /// The bytes of an input that stay together, in a group of `ranks`.
    pub fn part_bytes(&self, ranks: usize) -> u64 {
        self.result_bytes(1) / self.parts(ranks)
    }

    /// Whether a group of `ranks` could carry this out.
    pub fn fits(&self, ranks: usize) -> bool {
        let exists = |rank: u32| (rank as usize) < ranks;
        let item = match (self.dtype, self.collective) {
            (DataType::Opaque { .. }, Collective::AllReduce(_) | Collective::ReduceScatter(_)) => {
                return false;
            }
            (DataType::Opaque { item_bytes, .. }, _) => item_bytes.into(),
            _ => 1,
        };
        self.result_bytes(ranks) <= Self::MAX_RESULT_BYTES
            && self.count.is_multiple_of(self.parts(ranks).saturating_mul(item))
            && match self.collective {
                Collective::Broadcast { root }
                | Collective::Gather { root }
                | Collective::Scatter { root } => exists(root),
                Collective::Send { from, to } => exists(from) && exists(to),
                Collective::Barrier => self.count == 0,
                _ => true,
            }
    }

    fn parts(&self, ranks: usize) -> u64 {
        use Collective::*;
        let is_split = matches!(self.collective, ReduceScatter(_) | Scatter { .. } | AllToAll);
        if is_split { ranks as u64 } else { 1 }
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let dtype = match self.dtype {
            DataType::Opaque { item_bytes, digest } => {
                format!("bytes of the {item_bytes}-byte type #{digest:08x}")
            }
            dtype => dtype.name().into(),
        };
        let count = self.count;
        match self.collective {
            Collective::AllReduce(op) => write!(f, "all_reduce({count} {dtype}, {})", op.name()),
            Collective::ReduceScatter(op) => {
                write!(f, "reduce_scatter({count} {dtype}, {})", op.name())
            }
            Collective::AllGather => write!(f, "all_gather({count} {dtype})"),
            Collective::Broadcast { root } => write!(f, "broadcast({count} {dtype}, root {root})"),
            Collective::Barrier => write!(f, "barrier()"),
            Collective::Send { .. } => write!(f, "send or recv({count} {dtype})"),
            Collective::Gather { root } => write!(f, "gather({count} {dtype}, root {root})"),
            Collective::Scatter { root } => write!(f, "scatter({count} {dtype}, root {root})"),
            Collective::AllToAll => write!(f, "all_to_all({count} {dtype})"),
            Collective::UnevenAllToAll => write!(f, "all_to_all({dtype} in given splits)"),
            Collective::UnevenAllGather { sizes: [a, b, ..] } => {
                write!(f, "all_gather({count} {dtype} in all, in sizes #{a:02x}{b:02x})")
            }
        }?;
        match self.origin.callback {
            0 => {}
            Origin::SEVERAL => write!(f, " from another callback than some ranks")?,
            callback => write!(f, " from the callback #{callback:08x}.{}", self.origin.twin)?,
        }
        if self.origin.overtakes {
            write!(f, " before an earlier callback had finished")?;
        }
        match self.iteration {
            0 => Ok(()),
            iteration => write!(f, " at iteration {iteration}"),
        }
    }
}
