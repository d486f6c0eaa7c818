//! Saves the record of training steps as the agent ends, so that `driftsum timeline --from` can show a finished job.

use std::path::{Path, PathBuf};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

use driftsum_protocol::record::{ENTRIES_KEPT, HostRecord, Timeline};
use driftsum_protocol::{Memory, Node, Time};

/// A file server that hangs must not keep the agent, or its job, from ending.
const WRITE_WITHIN: Duration = Duration::from_secs(5);

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// Reads `DRIFTSUM_TIMELINES`. It may be relative to the rank's working directory, which the agent is about to leave.
pub fn find_folder() {
    let given = driftsum_ipc::variables::given("DRIFTSUM_TIMELINES");
    if let Some(folder) = given.and_then(|it| std::path::absolute(it).ok()) {
        FOLDER.get_or_init(|| folder);
    }
}

/// Does nothing if no folder was asked for, or no rank has made a call.
pub fn save(now: Time, node: &mut Node<impl Memory>) {
    let Some(folder) = FOLDER.get() else { return };
    let record = super::record_in_unix_time(now, node, ENTRIES_KEPT);
    if record.steps.is_empty() {
        return;
    }
    let (done, outcome) = mpsc::channel();
    let _ = thread::Builder::new().spawn(move || done.send(write(folder, record)));
    if let Err(error) = outcome.recv_timeout(WRITE_WITHIN).map_err(io::Error::other).flatten() {
        tracing::warn!("this host's timeline could not be saved in {folder:?}: {error}");
    }
}

/// The file gets its name only once it is whole. Hosts may share the folder, and a host may have several agents in turn.
fn write(folder: &Path, record: HostRecord) -> io::Result<()> {
    let host = record.host.map_or("none".to_owned(), |it| it.to_string());
    let name = format!("host-{host}-{:.0}-{}", record.now, std::process::id());
    let (partial, whole) = (folder.join(format!(".{name}")), folder.join(name + ".json"));
    fs::create_dir_all(folder)?;
    fs::write(
        &partial,
        serde_json::to_vec(&Timeline { hosts: vec![record], silent: Vec::new() })?,
    )?;
    fs::rename(partial, whole)
}
