//! How `init` gets from a setting to a claim.

use std::ffi::OsString;
use std::io;
use std::net::Ipv4Addr;
use std::thread;
use std::time::{Duration, Instant};

use driftsum_protocol::{Checkpoints, digest};

use super::claim::{Claimant, is_away};
use super::{Claim, Folder, arguments, mount, path, programs};
use crate::options::Resolved;
use crate::{Error, Result};

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Resolved {
    /// Opens the folder of checkpoints, whose identity then becomes one of the job's settings.
    pub fn claim_folder(&mut self, command: &[OsString]) -> Result<()> {
        let (launch, is_restarted) =
            (self.launch(), self.has_unknown_past || self.job_restarts > 0);
        mount::note_mounts(launch, is_restarted);
        let Some((given, every)) = self.checkpoints.clone() else { return Ok(()) };
        let (settings, token) = (&self.agent.settings, &self.agent.token);
        let shards = settings.replica_size.ok_or_else(|| {
            Error::config(
                "DRIFTSUM_CHECKPOINTS is set, but a plain job has no state to save. Unset it, or \
                 set replica_size and train with Replica or share_state()",
            )
        })?;
        let refuse = |error: io::Error| {
            Error::config(format!(
                "the folder DRIFTSUM_CHECKPOINTS={} can't be used: {error}",
                given.trim()
            ))
        };
        let path = path::resolve(&given).map_err(refuse)?;
        let folder = Folder {
            path,
            shard: self.rank % shards,
            shards,
            job: token.job().into(),
            progress: Default::default(),
        };
        let who = Claimant {
            rank: self.rank,
            world_size: settings.world_size,
            launch,
            is_restarted,
            program: programs::name(command.first().cloned().unwrap_or_default().as_ref()),
            arguments: arguments::digest(command.get(1..).unwrap_or_default()),
            patience: settings.patience,
        };
        let (deadline, mut has_told) = (Instant::now() + self.start_timeout, false);
        // To fail at once would use up the rank's restarts within an outage of seconds.
        let claim = loop {
            match Claim::new(folder.clone(), who.clone()) {
                Err(away) if is_away(&away) && Instant::now() < deadline => {
                    if !std::mem::replace(&mut has_told, true) {
                        self.say(&format!(
                            "waits for the folder {}: {away}",
                            folder.path.display()
                        ));
                    }
                    self.interrupt
                        .iter()
                        .try_for_each(|check| check())
                        .map_err(Error::interrupted)?;
                    thread::sleep(LOOK_EVERY);
                }
                outcome => break outcome.map_err(refuse)?,
            }
        };
        if let Some(newest) = claim.saved_with_other_arguments() {
            self.say(&format!(
                "has OTHER ARGUMENTS than the run that saved {}. The job goes on from that run, \
                 whose saved settings override this one's. For another experiment, end this launch \
                 and name another folder",
                newest.display()
            ));
        }
        self.agent.settings.checkpoints = Some(Checkpoints { folder: claim.id(), every });
        self.claim = Some(claim.into());
        Ok(())
    }

    /// Launches without a hostfile may have one name and token, and are then kept apart only by their ports.
    fn launch(&self) -> u32 {
        let driftsum_ipc::Options { token, host, seeds, port, .. } = &self.agent;
        let port = port.filter(|_| host.is_none() && *seeds == [Ipv4Addr::LOCALHOST.to_string()]);
        digest(&(token.key("driftsum 2027-01 folders"), token.job(), port)) as u32
    }
}
