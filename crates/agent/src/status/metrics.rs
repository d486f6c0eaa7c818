//! Prometheus metrics. A thread of its own serves them, and asks the agent as `driftsum status` would.
//!
//! The port needs no token and belongs to the agent's process, so a client must not be able to make it take memory or
//! threads. That is why this is an HTTP parser in a bounded loop, and not a general server.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use driftsum_ipc::Token;
use driftsum_protocol::health::{Scope, Status, WaitingFor};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::costs::Costs;
use crate::net::{NetworkSetup, socket};

const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
/// Scrapers are served one at a time, so none may take long.
const REQUEST_TIME: Duration = Duration::from_secs(1);
const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_HEADERS: usize = 100;
/// An agent that is just leaving may hold the port for a moment more.
const TRIES_BEFORE_WARNING: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_secs(1);

type Labels = Vec<(&'static str, String)>;

/// Serves the metrics of this agent for as long as the process lives. A port that is taken doesn't stop the job.
pub fn serve(port: u16, setup: &NetworkSetup, token: Token, costs: Costs) -> io::Result<()> {
    let loopback_only = setup.me.rails.iter().all(|rail| rail.ip().is_loopback());
    let agent = SocketAddr::from((Ipv4Addr::LOCALHOST, setup.port));
    let work = move || {
        for tries in 1.. {
            let listener = socket::listen(loopback_only, Some(port)).map(TcpListener::from);
            if let Err(error) =
                listener.and_then(|listener| attend(&listener, agent, &token, &costs))
                && tries == TRIES_BEFORE_WARNING
            {
                tracing::warn!("no metrics on port {port}: {error}. Check DRIFTSUM_METRICS_PORT");
            }
            std::thread::sleep(RETRY_AFTER);
        }
    };
    std::thread::Builder::new().name("metrics".into()).spawn(work).map(drop)
}

fn attend(
    listener: &TcpListener,
    agent: SocketAddr,
    token: &Token,
    costs: &Costs,
) -> io::Result<()> {
    listener.set_nonblocking(false)?;
    loop {
        // An error on one connection must not stop the server.
        let _ = respond(listener.accept()?.0, agent, token, costs);
    }
}

fn respond(
    mut stream: TcpStream,
    agent: SocketAddr,
    token: &Token,
    costs: &Costs,
) -> io::Result<()> {
    stream.set_read_timeout(Some(REQUEST_TIME))?;
    stream.set_write_timeout(Some(REQUEST_TIME))?;
    let Some(path) = read_get(&mut stream) else { return Ok(()) };
    let scope = match path.split('?').next() {
        Some("/metrics") => Some(Scope::Host),
        Some("/metrics/job") => Some(Scope::Job),
        _ => None,
    };
    let (code, kind, body) = match scope.map(|scope| super::ask(agent, token, scope)) {
        Some(Ok(status)) => ("200 OK", CONTENT_TYPE, render(token.job(), &status, costs)),
        Some(Err(error)) => ("503 Service Unavailable", "text/plain", format!("{error}\n")),
        None => ("404 Not Found", "text/plain", "Try /metrics or /metrics/job.\n".to_owned()),
    };
    let head =
        format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.write_all(format!("HTTP/1.1 {code}\r\n{head}\r\n\r\n{body}").as_bytes())
}

/// Reads a request within the limits on its size and time. Returns its path if it is a `GET`, and else an empty one.
fn read_get(mut stream: impl Read) -> Option<String> {
    let (began, mut buffer, mut filled) = (Instant::now(), [0; MAX_REQUEST_BYTES], 0);
    while began.elapsed() <= REQUEST_TIME {
        filled += stream.read(&mut buffer[filled..]).ok().filter(|&got| got > 0)?;
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&buffer[..filled]).ok()?.is_complete() {
            let path = request.path.filter(|_| request.method == Some("GET"));
            return Some(path.unwrap_or_default().to_owned());
        }
    }
    None
}

fn render(job: &str, status: &Status, costs: &Costs) -> String {
    // Prometheus keeps the label `job` for itself.
    let name = (!job.is_empty()).then(|| ("job_name".into(), label(job).into()));
    let mut page = Page(Registry::with_prefix_and_labels("driftsum", name.into_iter()));
    costs.register(&mut page.0);
    page.members(status);
    page.replicas(status);
    page.nics(status);
    page.compression(status);
    page.paths(status);
    page.steps(status);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &page.0).expect("a string takes anything");
    // The encoder writes OpenMetrics. The older format, which all scrapers and promtool read, differs only in this.
    let counters =
        text.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    counters.fold(text.clone(), |text, name| {
        text.replace(&format!(" {name} "), &format!(" {name}_total "))
    })
}

struct Page(Registry);

impl Page {
    fn members(&mut self, status: &Status) {
        let plain = |value: usize| [(Labels::new(), value as f64)];
        self.gauge("epoch", "The number of the present view", plain(status.epoch as usize));
        self.gauge("member_ranks", "Ranks that steps wait for", plain(status.members.len()));
        self.gauge("missing_ranks", "Ranks that are not members", plain(status.missing.len()));
        let rank = |rank: u32| vec![("rank", rank.to_string())];
        let missing = status.missing.iter().map(|&it| (rank(it), 1.0));
        self.gauge("rank_missing", "1 for each rank that is not a member", missing);
        let silent = status.hosts.iter().filter(|host| host.silent);
        let silent = silent.map(|host| (vec![("host", host.host.to_string())], 1.0));
        self.gauge("host_silent", "1 for each host that does not answer", silent);
        let down = status.hosts.iter().filter(|host| host.name.is_none()).map(|host| {
            let labels = vec![
                ("host", host.host.to_string()),
                ("name", label(host.last_name.as_deref().unwrap_or_default())),
                ("address", host.last_address.map(|it| it.ip().to_string()).unwrap_or_default()),
            ];
            (labels, 1.0)
        });
        self.gauge("host_down", "1 for each host that is silent or has gone", down);
        let late = || status.late_ranks.iter();
        let by = late().map(|late| (rank(late.rank), f64::from(late.median_ms) / 1e3));
        self.gauge("rank_late_seconds", "By how much a rank that is often late is so", by);
        let share =
            late().map(|late| (rank(late.rank), late.late_steps as f64 / late.steps as f64));
        self.gauge("rank_late_ratio", "The share of its latest steps that it was late for", share);
    }

    fn replicas(&mut self, status: &Status) {
        let Some(replicas) = &status.replicas else { return };
        let plain = |value: usize| [(Labels::new(), value as f64)];
        let (present, absent) = (replicas.present.len(), replicas.absent.len());
        self.gauge("replicas", "Copies of the model in the whole job", plain(present + absent));
        self.gauge("replicas_present", "Replicas that have all their ranks", plain(present));
        let following =
            status.followers.iter().map(|it| (vec![("rank", it.rank.to_string())], 1.0));
        self.gauge("rank_following", "1 for each rank that is catching up by itself", following);
        let answered = || status.hosts.iter().filter(|host| host.name.is_some());
        let hosts = || answered().map(|it| (vec![("host", it.host.to_string())], it.feed));
        let replayed = hosts().map(|(labels, it)| (labels, it.replayed_iterations));
        self.counter("replayed_iterations", "Iterations that ranks missed and replayed", replayed);
        let loaded = hosts().map(|(labels, it)| (labels, it.loaded_snapshots));
        self.counter("loaded_snapshots", "States that ranks fetched while the job went on", loaded);
        let kept = hosts().map(|(labels, it)| (labels, it.backlog_bytes as f64));
        self.gauge("backlog_bytes", "Memory that is kept for replicas that are behind", kept);
    }

    fn nics(&mut self, status: &Status) {
        let nics = Vec::from_iter(status.hosts.iter().flat_map(|host| {
            host.nics.iter().enumerate().map(|(rail, nic)| {
                let labels = vec![
                    ("host", host.host.to_string()),
                    ("name", label(host.name.as_deref().unwrap_or_default())),
                    ("rail", rail.to_string()),
                    ("nic", label(&nic.name)),
                ];
                let mut present =
                    status.slow_nics.iter().take_while(|it| it.spell.ended_s_ago.is_none());
                (labels, nic, present.find(|slow| (slow.host, slow.rail) == (host.host, rail)))
            })
        }));
        let all = || nics.iter().map(|(labels, nic, slow)| (labels.clone(), nic, slow));
        let slow = || all().filter_map(|(labels, _, slow)| Some((labels, (*slow)?)));
        let received = all().map(|(labels, nic, _)| (labels, nic.received_bytes));
        self.counter("nic_received_bytes", "Bytes of frames received", received);
        let sent = all().map(|(labels, nic, _)| (labels, nic.sent_bytes));
        self.counter("nic_sent_bytes", "Bytes of frames delivered", sent);
        let spells = all().map(|(labels, nic, _)| (labels, nic.slow_spells));
        self.counter("nic_slow_spells", "How often the NIC has been found slow", spells);
        let used = all().map(|(labels, nic, _)| (labels, f64::from(nic.in_use)));
        self.gauge("nic_in_use", "0 for a NIC that has yet to reach another host", used);
        let flags = all().map(|(labels, _, slow)| (labels, f64::from(slow.is_some())));
        self.gauge("nic_slow", "1 while the NIC is slow or dead", flags);
        let ages = slow().map(|(labels, slow)| (labels, slow.spell.began_s_ago));
        self.gauge("nic_slow_for_seconds", "For how long a slow NIC has been so", ages);
        let rates = slow().map(|(labels, slow)| (labels, slow.mbit_s * 125e3));
        self.gauge("nic_slow_bytes_per_second", "What a slow NIC moves", rates);
        let expected = slow().map(|(labels, slow)| (labels, slow.expected_mbit_s * 125e3));
        self.gauge("nic_expected_bytes_per_second", "What a slow NIC should move", expected);
        let lost = slow().filter_map(|(labels, slow)| Some((labels, slow.loss_percent? / 100.0)));
        self.gauge("nic_loss_ratio", "The share of its packets that a slow NIC loses", lost);
        let hardware = all().map(|(mut labels, nic, _)| {
            let addresses = [("mac", &nic.hardware.mac), ("pci", &nic.hardware.pci)];
            labels.extend(addresses.map(|(key, it)| (key, label(it.as_deref().unwrap_or("")))));
            (labels, 1.0)
        });
        self.gauge("nic_info", "1 for each NIC, with its MAC and PCI addresses", hardware);
    }

    fn compression(&mut self, status: &Status) {
        let answered = status.hosts.iter().filter(|host| host.name.is_some());
        let saved = answered.map(|host| (vec![("host", host.host.to_string())], host.saved_bytes));
        self.counter("compression_saved_bytes", "Bytes saved on the frames received", saved);
    }

    fn paths(&mut self, status: &Status) {
        let present = status.slow_paths.iter().filter(|path| path.spell.ended_s_ago.is_none());
        let ages = present.map(|path| {
            let [host, peer] = path.hosts.map(|host| host.to_string());
            let state = if path.dead { "dead" } else { "slow" }.to_owned();
            (vec![("host", host), ("peer", peer), ("state", state)], path.spell.began_s_ago)
        });
        self.gauge("path_slow_for_seconds", "For how long a slow or dead path has been so", ages);
    }

    fn steps(&mut self, status: &Status) {
        let steps = || status.steps.iter().map(|step| (vec![("group", label(&step.group))], step));
        let completed = steps().map(|(labels, step)| (labels, step.step));
        self.counter("steps", "Steps that the group has completed", completed);
        let waits = steps().map(|(labels, step)| (labels, step.waited_s));
        self.gauge("step_waited_seconds", "How long ago the present step was first called", waits);
        let awaited = steps().map(|(labels, step)| match &step.waiting_for {
            WaitingFor::Calls { ranks } | WaitingFor::MissingRanks { ranks } => {
                (labels, ranks.len() as f64)
            }
            _ => (labels, 0.0),
        });
        self.gauge("step_awaited_ranks", "Ranks that the present step is waiting for", awaited);
    }

    fn gauge(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
        values.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }

    fn counter(&mut self, name: &str, help: &str, values: impl Iterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Counter>::default();
        values.for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
        self.0.register(name, help, family);
    }
}

/// The encoder doesn't escape, and users choose these names.
fn label(name: &str) -> String {
    name.replace(['"', '\\', '\n'], "_")
}

#[cfg(test)]
mod tests {
    use driftsum_protocol::health::{
        HostStatus, LateRank, Nic, ReplicaStatus, SlowInterval, SlowNic, SlowPath, StepStatus,
    };

    use super::*;

    /// A metric appears only while it has a sample, and no real job has every fault at once.
    fn every_fault() -> Status {
        let (spell, hardware) =
            (SlowInterval { began_s_ago: 1.0, ended_s_ago: None }, Default::default);
        let nic = Nic {
            name: "eth0".into(),
            hardware: hardware(),
            in_use: true,
            received_bytes: 0,
            sent_bytes: 0,
            slow_spells: 1,
        };
        let dead = HostStatus {
            seat: 1,
            host: 1,
            name: None,
            address: None,
            last_name: None,
            last_address: None,
            silent: true,
            ranks: vec![1],
            nics: vec![],
            saved_bytes: 0,
            feed: Default::default(),
        };
        Status {
            missing: vec![1],
            replicas: Some(ReplicaStatus {
                size: 1,
                present: vec![0],
                absent: vec![1],
                stalled: true,
                finished: false,
                failure: None,
            }),
            hosts: vec![
                HostStatus {
                    host: 0,
                    name: Some("a".into()),
                    silent: false,
                    nics: vec![nic],
                    ..dead.clone()
                },
                dead,
            ],
            slow_nics: vec![SlowNic {
                host: 0,
                rail: 0,
                nic: "eth0".into(),
                hardware: hardware(),
                mbit_s: 1.0,
                expected_mbit_s: 9.0,
                loss_percent: Some(3.0),
                spell,
            }],
            slow_paths: vec![SlowPath {
                hosts: [0, 1],
                dead: true,
                mbit_s: None,
                others_mbit_s: None,
                spell,
            }],
            late_ranks: vec![LateRank {
                rank: 0,
                late_steps: 3,
                steps: 4,
                median_ms: 90,
                worst_ms: 99,
            }],
            steps: vec![StepStatus {
                group: "world".into(),
                name: "world".into(),
                label: "world".into(),
                is_training_step: false,
                step: 0,
                waited_s: 0.0,
                waiting_for: WaitingFor::FirstCall,
            }],
            ..Status::default()
        }
    }

    #[test]
    fn every_metric_that_the_alerts_and_the_dashboard_use_is_exported() {
        let page = render("llama", &every_fault(), &crate::status::Ledger::new(0).costs());
        for file in ["alerts.yml", "dashboard.json"] {
            let path = format!("{}/../../deploy/monitoring/{file}", env!("CARGO_MANIFEST_DIR"));
            let text = std::fs::read_to_string(path).unwrap();
            let words = text.split(|c: char| !c.is_alphanumeric() && c != '_');
            let used = Vec::from_iter(words.filter(|word| word.starts_with("driftsum_")));
            assert!(!used.is_empty());
            for name in used {
                assert!(
                    page.contains(&format!("\n{name}{{job_name=\"llama\"")),
                    "{file} uses {name}"
                );
            }
        }
    }

    #[test]
    fn a_request_is_read_in_pieces_but_only_up_to_its_limit() {
        let pieces = b"GET /metrics?x HTTP/1.1\r\nHo".chain(&b"st: a\r\n\r\n"[..]);
        assert_eq!(read_get(pieces).as_deref(), Some("/metrics?x"));
        let mut endless = b"GET /".chain(io::repeat(b'a')).take(u64::MAX);
        assert_eq!(read_get(&mut endless), None);
        assert!(u64::MAX - endless.limit() <= 8 << 10);
    }
}
