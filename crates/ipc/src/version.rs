//! Which builds can work together.

/// Raise this whenever the encoding or the meaning of any message changes, between agents or between a rank and its
/// agent, and then run `./x wire`. A test compares every encoding with those recorded for this version.
pub const WIRE_VERSION: u8 = 79;

/// The release and the wire's version. A rank and its agent must agree on both.
pub fn version() -> String {
    format!("{} (wire version {WIRE_VERSION})", env!("CARGO_PKG_VERSION"))
}
