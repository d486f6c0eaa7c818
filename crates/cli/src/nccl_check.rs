//! `driftsum nccl-check`: runs the check of the plugin for NCCL, whose ranks meet through a job of Driftsum's.

use std::process::ExitCode;

use driftsum::Communicator;
use driftsum_nccl::check;

struct Ranks(Communicator);

impl check::Ranks for Ranks {
    fn place(&self) -> (usize, usize) {
        (self.0.rank() as usize, self.0.world_size() as usize)
    }

    fn all_gather(&self, ours: &[u8]) -> anyhow::Result<Vec<u8>> {
        let mut all = vec![0; ours.len() * self.0.world_size() as usize];
        self.0.all_gather(&mut all, ours)?;
        Ok(all)
    }
}

/// Succeeds if every byte was right.
pub fn main() -> anyhow::Result<ExitCode> {
    let ranks = Ranks(crate::own_job::options()?.init()?);
    check::run(&ranks).inspect_err(|_| ranks.0.abort())?;
    Ok(ExitCode::SUCCESS)
}
