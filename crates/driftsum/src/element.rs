//! The types that a buffer may hold.

use driftsum_protocol::DataType;

mod sealed {
    pub trait Sealed {}
}

/// A number that Driftsum can reduce. Every one is plain bytes: it has no padding and no invalid values.
pub trait Element: sealed::Sealed + Copy + Send + Sync + 'static {
    /// How the type is named between ranks.
    const DTYPE: DataType;
}

macro_rules! elements {
    ($($rust:ty => $dtype:ident),*) => {
        $(
            impl sealed::Sealed for $rust {}
            impl Element for $rust {
                const DTYPE: DataType = DataType::$dtype;
            }
        )*

        /// The type that NumPy or PyTorch calls `name`, such as `"float32"` or `"bfloat16"`.
        pub fn dtype_named(name: &str) -> Option<DataType> {
            [$(DataType::$dtype),*].into_iter().find(|dtype| dtype.name() == name)
        }
    };
}

elements! {
    f32 => F32, f64 => F64, half::f16 => F16, half::bf16 => Bf16,
    i8 => I8, i16 => I16, i32 => I32, i64 => I64,
    u8 => U8, u16 => U16, u32 => U32, u64 => U64
}
