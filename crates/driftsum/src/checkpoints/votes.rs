//! Keeps a replica whose memory is faulty from becoming the job's checkpoint.
//!
//! When a job is pre-empted or stalled, its replicas can no longer compare themselves, but each holder saves. So each leaves an
//! empty file, `.votes-SHARD/RANK-CRC-DIGEST`. The CRC says whose copy the shard's file is. Replicas' bytes may differ, so the
//! program gives the digest, of only what must be alike. No write waits for a vote.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use super::folder::names_in;

/// More would only cost the file server time.
const MOST: usize = 9;

/// The CRC and the digest of each holder's copy of one shard of one state, and that holder's rank.
pub(super) struct Votes(Vec<(u32, u64, u32)>);

impl Votes {
    pub fn read(subfolder: &Path, shard: u32) -> Votes {
        let parse = |name: String| {
            let (rank, rest) = name.split_once('-')?;
            let (crc, digest) = rest.split_once('-')?;
            Some((crc.parse().ok()?, digest.parse().ok()?, rank.parse().ok()?))
        };
        Votes(names_in(&urn(subfolder, shard)).into_iter().flatten().filter_map(parse).collect())
    }

    pub fn cast(subfolder: &Path, shard: u32, rank: u32, crc: u32, digest: u64) {
        if Votes::read(subfolder, shard).0.len() < MOST {
            let urn = urn(subfolder, shard);
            let _ = fs::create_dir(&urn);
            let _ = File::create(urn.join(format!("{rank}-{crc}-{digest}")));
        }
    }

    /// Whether the copy with this CRC has the majority's digest. Nothing if it has no vote, or there is no majority.
    pub fn uphold(&self, crc: u32) -> Option<bool> {
        let digests = || self.0.iter().map(|it| it.1);
        let winner =
            digests().find(|&one| 2 * digests().filter(|&it| it == one).count() > self.0.len())?;
        Some(self.0.iter().find(|it| it.0 == crc)?.1 == winner)
    }

    /// Whether there is no majority, and some holder never had the digest of the copy with this CRC. Either may be the faulty one.
    pub fn dispute(&self, crc: u32) -> bool {
        let Some(&(_, digest, _)) = self.0.iter().find(|it| it.0 == crc) else { return false };
        let agrees = |rank| self.0.iter().any(|it| (it.1, it.2) == (digest, rank));
        self.uphold(crc).is_none() && !self.0.iter().all(|it| agrees(it.2))
    }
}

fn urn(subfolder: &Path, shard: u32) -> PathBuf {
    subfolder.join(format!(".votes-{shard}"))
}
