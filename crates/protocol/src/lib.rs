//! Driftsum's protocol.
