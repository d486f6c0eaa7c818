//! The codes of types and operations. They are plain numbers, since C may pass any value.

use driftsum::{DataType, Op, Result};

use crate::invalid;

/// The type of a buffer's elements: one of DRIFTSUM_FLOAT32 to DRIFTSUM_UINT64.
pub type driftsum_dtype = u32;

/// How elements combine: one of DRIFTSUM_SUM to DRIFTSUM_MAX.
pub type driftsum_op = u32;

pub const DRIFTSUM_FLOAT32: driftsum_dtype = 1;
pub const DRIFTSUM_FLOAT64: driftsum_dtype = 2;
pub const DRIFTSUM_FLOAT16: driftsum_dtype = 3;
pub const DRIFTSUM_BFLOAT16: driftsum_dtype = 4;
pub const DRIFTSUM_INT8: driftsum_dtype = 5;
pub const DRIFTSUM_INT16: driftsum_dtype = 6;
pub const DRIFTSUM_INT32: driftsum_dtype = 7;
pub const DRIFTSUM_INT64: driftsum_dtype = 8;
pub const DRIFTSUM_UINT8: driftsum_dtype = 9;
pub const DRIFTSUM_UINT16: driftsum_dtype = 10;
pub const DRIFTSUM_UINT32: driftsum_dtype = 11;
pub const DRIFTSUM_UINT64: driftsum_dtype = 12;

pub const DRIFTSUM_SUM: driftsum_op = 101;
pub const DRIFTSUM_AVG: driftsum_op = 102;
pub const DRIFTSUM_MIN: driftsum_op = 103;
pub const DRIFTSUM_MAX: driftsum_op = 104;

pub(crate) fn dtype(code: driftsum_dtype) -> Result<DataType> {
    Ok(match code {
        DRIFTSUM_FLOAT32 => DataType::F32,
        DRIFTSUM_FLOAT64 => DataType::F64,
        DRIFTSUM_FLOAT16 => DataType::F16,
        DRIFTSUM_BFLOAT16 => DataType::Bf16,
        DRIFTSUM_INT8 => DataType::I8,
        DRIFTSUM_INT16 => DataType::I16,
        DRIFTSUM_INT32 => DataType::I32,
        DRIFTSUM_INT64 => DataType::I64,
        DRIFTSUM_UINT8 => DataType::U8,
        DRIFTSUM_UINT16 => DataType::U16,
        DRIFTSUM_UINT32 => DataType::U32,
        DRIFTSUM_UINT64 => DataType::U64,
        _ => return Err(invalid(format!("{code} is no driftsum_dtype"))),
    })
}

pub(crate) fn op(code: driftsum_op) -> Result<Op> {
    Ok(match code {
        DRIFTSUM_SUM => Op::Sum,
        DRIFTSUM_AVG => Op::Avg,
        DRIFTSUM_MIN => Op::Min,
        DRIFTSUM_MAX => Op::Max,
        _ => return Err(invalid(format!("{code} is no driftsum_op"))),
    })
}
