//! Runs the user's own program as the ranks. The lab builds the cluster and injects the faults,
//! but can neither check nor time what such a program sums.

use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use super::Job;
use super::control::ControlFile;
use super::injector::Injector;
use super::launch::Ranks;
use super::processes::ProcessScanner;
use crate::error::{Context, Error, Result};
use crate::fabric::{self, Fabric};
use crate::record::now;
use crate::scenario::{Fault, Scenario};
use crate::show::{say, warn};

const TICK: Duration = Duration::from_millis(10);

/// Returns once all ranks have ended, or one has failed of its own accord.
pub fn supervise(job: &Job, folder: &Path, fabric: &Fabric) -> Result<Vec<String>> {
    let scenario = &job.scenario;
    if scenario.events.iter().any(|event| matches!(event.fault, Fault::Late { .. })) {
        return Err(Error::Scenario("only the lab's ranks can be `late`: use pause_rank".into()));
    }
    let control = ControlFile::create(folder, scenario)?;
    let ranks = Ranks::prepare(job, folder, Some(fabric))?;
    let scanner = ProcessScanner::new(scenario, Some(fabric), &ranks);
    let injector = Injector::new(scenario, Some(fabric), &ranks, &scanner, &control);
    thread::scope(|scope| {
        let (steps, reached) = mpsc::channel();
        let injector = scope.spawn(|| injector.run(reached));
        let crashes = follow(scenario, &ranks, steps);
        let intervals = injector.join().expect("the injector doesn't panic")?;
        for interval in intervals {
            let event = &scenario.events[interval.event];
            warn(format_args!("injected at step {}: {}", event.step, event.fault));
        }
        crashes
    })
}

/// Starts the ranks, prints their output, and tells the injector how far they have come.
fn follow(scenario: &Scenario, ranks: &Ranks, steps: Sender<(u64, f64)>) -> Result<Vec<String>> {
    let mut logs = Vec::new();
    for rank in 0..scenario.world_size() {
        let mut log = ranks.open_log(&format!("rank-{rank}"))?;
        log.seek(SeekFrom::End(0)).context("skipping an earlier run's log")?;
        logs.push((BufReader::new(log), Vec::new()));
    }
    ranks.start_all()?;
    loop {
        let crashes = ranks.collect_crashes();
        let is_over = !crashes.is_empty() || ranks.running().is_empty();
        for (rank, (log, line)) in logs.iter_mut().enumerate() {
            while log.read_until(b'\n', line).context("reading a log")? > 0 && line.ends_with(b"\n")
            {
                let text = String::from_utf8_lossy(line);
                match text.strip_prefix("step ").and_then(|step| step.trim().parse().ok()) {
                    // An injector that has given up says why when it is joined.
                    Some(step) => _ = steps.send((step, now())),
                    None => say(format_args!("[{rank}] {}", text.trim_end_matches('\n')))?,
                }
                line.clear();
            }
        }
        if is_over {
            return Ok(crashes);
        }
        thread::sleep(TICK);
    }
}

/// What torchrun would set, so that a script can use any backend. Also the NICs' names, for libraries that must be told.
pub fn environment(scenario: &Scenario, rank: usize) -> [(&'static str, String); 8] {
    let neighbours = scenario.ranks_of(scenario.host_of(rank));
    [
        ("RANK", rank.to_string()),
        ("WORLD_SIZE", scenario.world_size().to_string()),
        ("LOCAL_RANK", (rank - neighbours.start).to_string()),
        ("LOCAL_WORLD_SIZE", neighbours.len().to_string()),
        ("MASTER_ADDR", fabric::address(0, 0).to_string()),
        ("MASTER_PORT", "29500".to_owned()),
        ("LAB_NICS", Vec::from_iter((0..scenario.rails).map(fabric::nic_name)).join(",")),
        ("PYTHONUNBUFFERED", "1".to_owned()),
    ]
}
