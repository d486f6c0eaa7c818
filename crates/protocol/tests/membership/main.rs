//! Membership by itself: start-up, failures and exits, as short stories and as seeded runs.

mod cuts;
mod failures;
mod open;
mod random;
mod scale;
mod start;
mod world;
