//! Reads the records of a job that may have ended: a file that `--json` printed, or the folder `DRIFTSUM_TIMELINES`.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use driftsum_protocol::record::{HostRecord, Timeline};

/// Each host's `last` so many entries.
pub fn read(path: &Path, last: usize) -> anyhow::Result<Timeline> {
    let mut timeline =
        if path.is_dir() { read_folder(path, last)? } else { read_file(path, last)? };
    timeline.hosts.sort_by(|a, b| a.host.cmp(&b.host).then(a.now.total_cmp(&b.now)));
    Ok(timeline)
}

fn read_file(path: &Path, last: usize) -> anyhow::Result<Timeline> {
    let text = fs::read_to_string(path).with_context(|| format!("can't read {path:?}"))?;
    let mut timeline: Timeline = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{path:?} is not what `driftsum timeline --json` prints"))?;
    for host in &mut timeline.hosts {
        host.steps.drain(..host.steps.len().saturating_sub(last));
    }
    Ok(timeline)
}

/// The folder may also have earlier launches of the job. Their agents had ended before the newest record's entries began.
fn read_folder(folder: &Path, last: usize) -> anyhow::Result<Timeline> {
    let mut hosts = Vec::new();
    for file in fs::read_dir(folder).with_context(|| format!("can't read {folder:?}"))? {
        let name = file?.file_name();
        if name.to_str().is_some_and(|it| it.starts_with("host-") && it.ends_with(".json")) {
            hosts.extend(read_file(&folder.join(name), last)?.hosts);
        }
    }
    ensure!(!hosts.is_empty(), "{folder:?} has no records. An agent saves its own as it ends");
    let newest = hosts.iter().max_by(|a, b| a.now.total_cmp(&b.now));
    let began = newest.and_then(|it| it.steps.first()).map_or(0.0, |it| it.began);
    hosts.retain(|it: &HostRecord| it.now >= began);
    Ok(Timeline { hosts, silent: Vec::new() })
}
