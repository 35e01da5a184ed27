//! How each operator treats the bits of a NaN.

use wasmparser::Operator::{self, *};

pub const CANONICAL_F32: u32 = 0x7fc0_0000;
pub const CANONICAL_F64: u64 = 0x7ff8_0000_0000_0000;

/// The type of a float, or of each float of a vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    F32,
    F64,
}

/// A set of [`Lane`]s, with one bit for each.
pub type LaneSet = u8;
pub const ALL_LANES: LaneSet = 0b11;

impl Lane {
    pub fn to_set(self) -> LaneSet {
        1 << self as u8
    }
}

/// Returns the lane type of the result if the processor chooses the bits of its NaNs. These are the
/// operators whose results are canonical by definition, so the list is part of the stored format.
pub fn get_arithmetic_lane(operator: &Operator<'_>) -> Option<Lane> {
    match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Min | F32Max | F32Sqrt | F32Ceil | F32Floor
        | F32Trunc | F32Nearest | F32x4Add | F32x4Sub | F32x4Mul | F32x4Div | F32x4Min
        | F32x4Max | F32x4Sqrt | F32x4Ceil | F32x4Floor | F32x4Trunc | F32x4Nearest
        | F32DemoteF64 | F32x4DemoteF64x2Zero => Some(Lane::F32),
        F64Add | F64Sub | F64Mul | F64Div | F64Min | F64Max | F64Sqrt | F64Ceil | F64Floor
        | F64Trunc | F64Nearest | F64x2Add | F64x2Sub | F64x2Mul | F64x2Div | F64x2Min
        | F64x2Max | F64x2Sqrt | F64x2Ceil | F64x2Floor | F64x2Trunc | F64x2Nearest
        | F64PromoteF32 | F64x2PromoteLowF32x4 => Some(Lane::F64),
        _ => None,
    }
}

/// Returns the lane type of the operands if the operator treats all their NaNs alike.
pub fn get_insensitive_lane(operator: &Operator<'_>) -> Option<Lane> {
    match operator {
        F32Eq | F32Ne | F32Lt | F32Gt | F32Le | F32Ge | F32x4Eq | F32x4Ne | F32x4Lt | F32x4Gt
        | F32x4Le | F32x4Ge | I32TruncF32S | I32TruncF32U | I32TruncSatF32S | I32TruncSatF32U
        | I64TruncF32S | I64TruncF32U | I64TruncSatF32S | I64TruncSatF32U | I32x4TruncSatF32x4S
        | I32x4TruncSatF32x4U | F64PromoteF32 | F64x2PromoteLowF32x4 => Some(Lane::F32),
        F64Eq
        | F64Ne
        | F64Lt
        | F64Gt
        | F64Le
        | F64Ge
        | F64x2Eq
        | F64x2Ne
        | F64x2Lt
        | F64x2Gt
        | F64x2Le
        | F64x2Ge
        | I32TruncF64S
        | I32TruncF64U
        | I32TruncSatF64S
        | I32TruncSatF64U
        | I64TruncF64S
        | I64TruncF64U
        | I64TruncSatF64S
        | I64TruncSatF64U
        | I32x4TruncSatF64x2SZero
        | I32x4TruncSatF64x2UZero
        | F32DemoteF64
        | F32x4DemoteF64x2Zero => Some(Lane::F64),
        _ => get_arithmetic_lane(operator),
    }
}

/// Returns the lane types whose canonicalization cannot change a result that is not arithmetic.
pub fn get_canonical_lanes(operator: &Operator<'_>) -> LaneSet {
    let select = |lane: Lane, has_nan: bool| if has_nan { 0 } else { lane.to_set() };
    match operator {
        F32Const { value } => select(Lane::F32, f32::from_bits(value.bits()).is_nan()),
        F64Const { value } => select(Lane::F64, f64::from_bits(value.bits()).is_nan()),
        V128Const { value } => {
            let bytes = value.bytes();
            let has_f32_nan =
                bytes.as_chunks().0.iter().any(|lane| f32::from_le_bytes(*lane).is_nan());
            let has_f64_nan =
                bytes.as_chunks().0.iter().any(|lane| f64::from_le_bytes(*lane).is_nan());
            select(Lane::F32, has_f32_nan) | select(Lane::F64, has_f64_nan)
        }
        _ => 0,
    }
}
