//! Starts the rank processes, and knows which are running.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard};

use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::unistd::{Pid, setsid};
use serde_json::json;

use super::{Job, Library, command, mpi};
use crate::error::{Context, Error, Result};
use crate::fabric::{self, Fabric};
use crate::record::INCARNATIONS_PER_PROCESS;
use crate::scenario::{Expect, Fault};

const PROGRAM: [(&str, &str); 6] = [
    ("__init__.py", include_str!("../../rank/__init__.py")),
    ("__main__.py", include_str!("../../rank/__main__.py")),
    ("data.py", include_str!("../../rank/data.py")),
    ("iterations.py", include_str!("../../rank/iterations.py")),
    ("libraries.py", include_str!("../../rank/libraries.py")),
    ("steps.py", include_str!("../../rank/steps.py")),
];

const TAIL_LINES: usize = 20;

pub struct Ranks<'a> {
    job: &'a Job,
    folder: &'a Path,
    fabric: Option<&'a Fabric<'a>>,
    token: String,
    /// Each host's agent's port, if all are on loopback.
    ports: Vec<u16>,
    slots: Mutex<Vec<Slot>>,
}

#[derive(Default)]
struct Slot {
    /// Under MPI the only child is `mpirun`, in rank 0's slot.
    child: Option<Child>,
    pid: Option<Pid>,
    starts: u64,
    /// Whether an event has killed or paused it, so that its exit or silence is expected.
    is_faulted: bool,
}

impl<'a> Ranks<'a> {
    pub fn prepare(job: &'a Job, folder: &'a Path, fabric: Option<&'a Fabric>) -> Result<Self> {
        let ports = if fabric.is_some() { Vec::new() } else { free_ports(job.scenario.hosts)? };
        let slots = (0..job.scenario.world_size()).map(|_| Slot::default()).collect();
        let token = format!("{:032x}", fastrand::u128(..));
        let ranks = Self { job, folder, fabric, token, ports, slots: Mutex::new(slots) };
        ranks.write_files().context("writing the rank program")?;
        if job.command.is_empty() {
            ranks.check_python()?;
        }
        Ok(ranks)
    }

    fn write_files(&self) -> std::io::Result<()> {
        fs::create_dir_all(self.log_folder())?;
        let package = self.folder.join("rank");
        fs::create_dir(&package)?;
        PROGRAM.iter().try_for_each(|(name, text)| fs::write(package.join(name), text))?;
        fs::write(self.folder.join("plan.json"), self.plan().to_string())
    }

    /// What the ranks are told. Of the faults, that is only when to be late.
    fn plan(&self) -> serde_json::Value {
        let scenario = &self.job.scenario;
        let lateness = scenario.events.iter().filter_map(|event| match &event.fault {
            Fault::Late { ranks, delay_ms } if event.is_planned_lateness() => Some(json!({
                "ranks": ranks,
                "delay_s": delay_ms / 1e3,
                "from": event.step,
                "to": event.end_step().unwrap_or(u64::MAX),
            })),
            _ => None,
        });
        json!({
            "library": self.job.library,
            "folder": self.folder,
            "nics": (0..scenario.rails).map(fabric::nic_name).collect::<Vec<_>>(),
            "groups": (0..scenario.groups()).map(|g| scenario.layout(g).concat()).collect::<Vec<_>>(),
            "elements": scenario.bytes.values().iter().map(|bytes| bytes / 4).collect::<Vec<_>>(),
            "collective": scenario.collective,
            "buckets": scenario.buckets,
            "shared_buffers": scenario.shared_buffers,
            "borrow": self.job.borrow,
            "data": scenario.data,
            "seed": scenario.seed,
            "compute_s": scenario.compute_ms / 1e3,
            "timeout_s": scenario.timeout_s,
            "persist": scenario.expect == Expect::Survivors,
            "lockstep": scenario.is_in_lockstep(),
            "transactions": scenario.transactions,
            "followers": scenario.followers,
            "state_bytes": scenario.state_bytes.unwrap_or(scenario.step_bytes(0)),
            "lateness": lateness.collect::<Vec<_>>(),
        })
    }

    /// One clear message is worth more than a traceback from every rank.
    fn check_python(&self) -> Result<()> {
        let package = match self.job.library {
            Library::Driftsum => "driftsum",
            Library::Gloo => "torch",
            Library::Mpi | Library::MpiRing => "numpy",
            Library::Tcp => return Ok(()),
        };
        let python = self.job.python.display();
        let probe = format!("import importlib.util as u; exit(not u.find_spec('{package}'))");
        let status = Command::new(&self.job.python).args(["-c", &probe]).status();
        if status.context(format_args!("running {python}"))?.success() {
            return Ok(());
        }
        Err(Error::System(format!("{python} lacks `{package}`: install it, or use --python")))
    }

    pub fn start_all(&self) -> Result<()> {
        let scenario = &self.job.scenario;
        if let (Library::Mpi | Library::MpiRing, Some(fabric)) = (self.job.library, self.fabric) {
            let mut mpirun = mpi::launcher(self.job, self.folder, fabric)?;
            self.run_rank_program(mpirun.arg(&self.job.python), 0, "mpirun")?;
            let child = self.on_host(0, || mpirun.spawn().context("running mpirun"))?;
            self.slots()[0].child = Some(child);
            return Ok(());
        }
        (0..scenario.hosts).try_for_each(|host| self.start(host, scenario.ranks_of(host).collect()))
    }

    /// Starts those of a host's `ranks` that aren't running.
    pub fn start(&self, host: usize, ranks: Vec<usize>) -> Result<()> {
        self.on_host(host, || {
            for rank in ranks {
                let slot = &mut self.slots()[rank];
                if let Some(old) = slot.child.as_mut().filter(|_| slot.is_faulted) {
                    _ = old.kill();
                    old.wait().context("waiting for a killed rank")?;
                } else if slot.child.is_some() {
                    continue;
                }
                let mut command = self.rank_command(rank, slot.starts)?;
                let child =
                    command.envs(self.settings(host, rank)).spawn().context("starting a rank")?;
                let pid = Some(Pid::from_raw(child.id() as i32));
                *slot =
                    Slot { child: Some(child), pid, starts: slot.starts + 1, is_faulted: false };
            }
            Ok(())
        })
    }

    fn rank_command(&self, rank: usize, starts: u64) -> Result<Command> {
        let log = format!("rank-{rank}");
        let Some((program, arguments)) = self.job.command.split_first() else {
            let mut command = Command::new(&self.job.python);
            self.run_rank_program(&mut command, starts * INCARNATIONS_PER_PROCESS, &log)?;
            return Ok(command);
        };
        let mut command = Command::new(program);
        command.args(arguments).envs(command::environment(&self.job.scenario, rank));
        self.attach(&mut command, &log)?;
        Ok(command)
    }

    fn run_rank_program(&self, command: &mut Command, incarnation: u64, log: &str) -> Result<()> {
        let inherited = std::env::var_os("PYTHONPATH").unwrap_or_default();
        let folders = std::env::split_paths(&inherited).filter(|p| !p.as_os_str().is_empty());
        let folders = [self.folder.to_owned()].into_iter().chain(folders);
        command
            .args(["-m", "rank"])
            .arg(self.folder)
            .arg(incarnation.to_string())
            .env("PYTHONPATH", std::env::join_paths(folders).context("setting PYTHONPATH")?);
        self.attach(command, log)
    }

    fn attach(&self, command: &mut Command, log: &str) -> Result<()> {
        let log = self.open_log(log)?;
        command
            .envs(["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"].map(|name| (name, "1")))
            .stdin(Stdio::null())
            .stdout(log.try_clone().context("opening a log")?)
            .stderr(log);
        if self.fabric.is_some() {
            // Each rank gets its own session. That keeps Ctrl-C for the lab, whose sandbox then
            // ends everything. Also, Linux may divide processor time by session (autogroup), and
            // ranks that shared one would starve beside the agents, which have one each.
            // SAFETY: `setsid` is async-signal-safe, and touches no memory.
            unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
        }
        Ok(())
    }

    fn settings(&self, host: usize, rank: usize) -> Vec<(String, String)> {
        let scenario = &self.job.scenario;
        let seeds = (0..scenario.hosts).take(scenario.seeds.unwrap_or(usize::MAX)).map(|seed| {
            match self.ports.get(seed) {
                Some(port) => format!("127.0.0.1:{port}"),
                None => fabric::address(seed, 0).to_string(),
            }
        });
        let port = self.ports.get(host);
        // Figures in floors are measured without compression, unless it is asked for. Another program gets the default.
        let is_left_alone = !self.job.command.is_empty()
            || std::env::var_os("DRIFTSUM_COMPRESS").is_some_and(|it| !it.is_empty());
        let compress =
            if scenario.compress { Some("auto") } else { (!is_left_alone).then_some("off") };
        [
            ("RANK", Some(rank.to_string())),
            ("WORLD_SIZE", Some(scenario.world_size().to_string())),
            ("SEEDS", Some(seeds.collect::<Vec<_>>().join(","))),
            ("RACK", (scenario.racks > 1).then(|| format!("rack{}", scenario.rack_of(host)))),
            ("TOKEN", Some(self.token.clone())),
            ("JOB", Some("lab".to_owned())),
            // No rank is bound by itself, so a binding is meant for the whole lab.
            ("AGENT_BINDING", Some("keep".to_owned())),
            ("PORT", port.map(u16::to_string)),
            ("HOST", port.map(|_| format!("host{host}"))),
            ("COMPRESS", compress.map(str::to_owned)),
            ("MAX_MISSING", Some(scenario.max_missing.to_string())),
            ("PATIENCE", Some(format!("{}s", scenario.patience_s))),
            ("SILENCE", scenario.silence_s.map(|seconds| format!("{seconds}s"))),
            ("TIMEOUT", Some(format!("{}s", scenario.timeout_s))),
            ("MAX_SLOWDOWN", scenario.max_slowdown.map(|factor| factor.to_string())),
            ("REPLICA_SIZE", scenario.transactions.then(|| scenario.groups().to_string())),
        ]
        .into_iter()
        .filter_map(|(name, value)| Some((format!("DRIFTSUM_{name}"), value?)))
        .collect()
    }

    fn on_host<T: Send>(&self, host: usize, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let Some(fabric) = self.fabric else { return work() };
        fabric.namespace(host).inside(|| {
            // /sys/class/net shows the NICs of whoever mounted it. Some containers forbid this
            // mount, and nothing depends on it.
            if unshare(CloneFlags::CLONE_NEWNS).is_ok() {
                _ = mount(Some("sysfs"), "/sys", Some("sysfs"), MsFlags::MS_RDONLY, None::<&str>);
            }
            work()
        })
    }

    /// Notes a rank's process. Under MPI this is the first that the lab hears of it.
    pub fn introduce(&self, rank: usize, pid: i32) {
        if let Some(slot) = self.slots().get_mut(rank) {
            slot.pid.get_or_insert(Pid::from_raw(pid));
        }
    }

    /// Records whether an event has killed or paused these ranks, and returns their processes.
    pub fn set_faulted(&self, ranks: &[usize], is_faulted: bool) -> Vec<Pid> {
        let mut slots = self.slots();
        ranks.iter().for_each(|&rank| slots[rank].is_faulted = is_faulted);
        ranks.iter().filter_map(|&rank| slots[rank].pid).collect()
    }

    pub fn pids(&self) -> Vec<Pid> {
        self.slots().iter().filter_map(|slot| slot.pid).collect()
    }

    /// The ranks that are expected to end by themselves, and haven't.
    pub fn running(&self) -> Vec<usize> {
        let is_running = |(_, slot): &(usize, &Slot)| slot.child.is_some() && !slot.is_faulted;
        self.slots().iter().enumerate().filter(is_running).map(|(rank, _)| rank).collect()
    }

    pub fn are_all_struck(&self) -> bool {
        self.slots().iter().all(|slot| slot.is_faulted)
    }

    /// Reaps the ranks that have ended, and describes those that failed of their own accord.
    pub fn collect_crashes(&self) -> Vec<String> {
        let reap = |(rank, slot): (usize, &mut Slot)| {
            let status = slot.child.as_mut()?.try_wait().ok()??;
            (slot.child, slot.pid) = (None, None);
            (!status.success() && !slot.is_faulted)
                .then(|| format!("rank {rank} ended with {status}"))
        };
        self.slots().iter_mut().enumerate().filter_map(reap).collect()
    }

    /// The end of each log that isn't empty. An agent writes to that of the rank that started it.
    pub fn log_tails(&self) -> Vec<(String, String)> {
        let names = (0..self.job.scenario.world_size()).map(|rank| format!("rank-{rank}"));
        let tail = |name: String| {
            let bytes = fs::read(self.log_folder().join(format!("{name}.log"))).ok()?;
            let text = String::from_utf8_lossy(&bytes);
            let lines: Vec<_> = text.lines().collect();
            let tail = lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n");
            (!tail.is_empty()).then_some((name, tail))
        };
        names.chain(["mpirun".to_owned()]).filter_map(tail).collect()
    }

    /// For appending, and for reading from the start.
    pub fn open_log(&self, name: &str) -> Result<File> {
        let path = self.log_folder().join(format!("{name}.log"));
        File::options().create(true).read(true).append(true).open(path).context("opening a log")
    }

    fn log_folder(&self) -> PathBuf {
        self.job.logs.clone().unwrap_or_else(|| self.folder.join("logs"))
    }

    fn slots(&self) -> MutexGuard<'_, Vec<Slot>> {
        self.slots.lock().expect("no thread panics while it holds the slots")
    }
}

impl Drop for Ranks<'_> {
    fn drop(&mut self) {
        for child in self.slots().iter_mut().filter_map(|slot| slot.child.as_mut()) {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

fn free_ports(count: usize) -> Result<Vec<u16>> {
    let open = |_| TcpListener::bind("127.0.0.1:0").and_then(|l| Ok((l.local_addr()?.port(), l)));
    // All stay open until the last is chosen, so that they differ.
    let listeners: std::io::Result<Vec<_>> = (0..count).map(open).collect();
    Ok(listeners.context("finding free ports")?.into_iter().map(|(port, _)| port).collect())
}
