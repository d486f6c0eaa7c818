//! An empty file that outlives a crash or a power cut, and tells the next launcher of the same job that the job isn't new.
//!
//! Hosts that have all just booted would otherwise begin again without an absent one, which may hold the state.

use std::fs;
use std::path::PathBuf;

use crate::known_jobs;

/// A host whose home folder can't be written does without it.
pub struct Note {
    name: String,
    /// This launcher has seen the job run, so its exit in good order ends the host's part.
    is_ours: bool,
}

impl Note {
    /// `identity` must tell this host of this launch from any other.
    pub fn of(identity: &str) -> Note {
        // By this prefix the Slurm recipe finds the notes of dead nodes, once the job has ended.
        let job = std::env::var("SLURM_JOB_ID").map_or(String::new(), |id| id + ".");
        let name = format!("{job}{:.32}.running", blake3::hash(identity.as_bytes()).to_hex());
        Note { name, is_ours: false }
    }

    pub fn exists(&self) -> bool {
        self.path().exists()
    }

    pub fn write(&mut self) {
        if !std::mem::replace(&mut self.is_ours, true) {
            let _ = known_jobs::make_records()
                .and_then(|()| fs::File::create(self.path()))
                .and_then(|file| file.sync_all());
        }
    }

    fn path(&self) -> PathBuf {
        known_jobs::records().join(&self.name)
    }
}

impl Drop for Note {
    fn drop(&mut self) {
        if self.is_ours {
            let _ = fs::remove_file(self.path());
        }
    }
}
