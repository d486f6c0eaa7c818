//! Driftsum's real protocol code on a seeded, simulated network.
//!
//! One engine serves two uses. [`faults`] draws a cluster, a program and faults from a seed, and checks every
//! promise. [`speed`] runs a lab scenario without payloads, and times it. Either replays exactly.
#![forbid(unsafe_code)]

pub mod command;
pub mod faults;
pub mod frames;
mod memory;
mod program;
mod rank;
pub mod speed;
mod trace;
mod world;

pub use memory::{Length, Lengths};
