//! The lab: runs a scenario on real processes over shaped links, injects its faults from outside,
//! checks the record against Driftsum's five promises, and compares each wait with its floor.
//!
//! This crate shares no code with the library that it judges. Its commands fork, so call them
//! before starting any thread.

pub mod bare_tcp;
mod check;
mod data;
pub mod demo;
mod error;
mod fabric;
pub mod lab;
mod measure;
mod python;
mod record;
mod run;
mod sandbox;
#[allow(missing_docs, reason = "scenarios/README.md documents the keys")]
pub mod scenario;
mod show;

pub use data::Data;
pub use error::Error;
pub use measure::floor::{Floors, Limits};
pub use record::FaultInterval;
pub use show::warn;
