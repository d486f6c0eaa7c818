//! The check's outcome, for people and for programs.

use std::collections::BTreeMap;
use std::net::IpAddr;

use driftsum_protocol::Host;
use serde::Serialize;

use super::speed::{Direction, Speeds};
use super::{Finding, Hosts, Kind};

/// With more NICs than this, the table has a line for each name. `--json` has all of them.
const MAX_ROWS: usize = 64;
const MAX_FINDINGS_OF_KIND: usize = 32;

/// The fields of `--json`.
#[derive(Default, Serialize)]
pub struct Report {
    pub nics: Vec<Row>,
    /// What a host moved each way in the fastest all-reduce.
    pub sum_mbit_s: Option<f64>,
    /// By kind.
    pub findings: Vec<Finding>,
}

#[derive(Serialize)]
pub struct Row {
    host: Host,
    name: String,
    nic: String,
    address: IpAddr,
    mtu: Option<u32>,
    send_mbit_s: Option<f64>,
    receive_mbit_s: Option<f64>,
}

impl Kind {
    fn title(self) -> &'static str {
        match self {
            Kind::AbsentHost => "absent host",
            Kind::WrongSum => "wrong sum",
            Kind::DeadNic => "dead NIC",
            Kind::DeadPath => "dead path",
            Kind::BlockedPort => "blocked port",
            Kind::WrongMtu => "wrong MTU",
            Kind::SlowNic => "slow NIC",
            Kind::SlowPath => "slow path",
            Kind::ImpairedNic => "impaired NIC",
            Kind::Note => "note",
        }
    }
}

impl Report {
    pub fn new(hosts: &Hosts, speeds: &Speeds, sum_mbit_s: f64, findings: Vec<Finding>) -> Report {
        let row = |nic @ (host, _)| Row {
            host,
            name: hosts.0[host as usize].name.clone(),
            nic: hosts.nic(nic).own.name.clone(),
            address: hosts.nic(nic).own.address,
            mtu: hosts.nic(nic).mtu,
            send_mbit_s: speeds.rate(nic, Direction::Out).map(f64::round),
            receive_mbit_s: speeds.rate(nic, Direction::In).map(f64::round),
        };
        let sum_mbit_s = (hosts.0.len() > 1).then_some(sum_mbit_s.round());
        Report { nics: hosts.nics().map(row).collect(), sum_mbit_s, findings }
    }

    /// The kinds of fault that were found.
    pub fn wrong(&self) -> Vec<&'static str> {
        let kinds = self.findings.chunk_by(|a, b| a.kind == b.kind).map(|alike| alike[0].kind);
        kinds.filter(|&kind| kind != Kind::Note).map(Kind::title).collect()
    }

    pub fn describe(&self, as_json: bool) -> String {
        let wrong = self.wrong();
        if as_json {
            let mut line = serde_json::json!(self);
            line["wrong"] = wrong.into();
            return format!("{line}\n");
        }
        let line = |title: &str, text: &str| format!("{title:14}{text}\n");
        let mut text = self.table();
        text.extend(self.sum_mbit_s.map(|it| line("all-reduce", &format!("{it} Mbit/s a host"))));
        for alike in self.findings.chunk_by(|a, b| a.kind == b.kind) {
            let (shown, rest) = alike.split_at(alike.len().min(MAX_FINDINGS_OF_KIND));
            text.extend(shown.iter().map(|it| line(it.kind.title(), &it.text)));
            text.extend(rest.first().map(|_| line("", &format!("and {} more", rest.len()))));
        }
        text + &line("wrong", &if wrong.is_empty() { "nothing".into() } else { wrong.join(", ") })
    }

    fn table(&self) -> String {
        let mut groups = BTreeMap::<_, Vec<&Row>>::new();
        for (index, row) in self.nics.iter().enumerate() {
            let own = (self.nics.len() <= MAX_ROWS).then_some(index);
            groups.entry((own, row.nic.len(), &row.nic)).or_default().push(row);
        }
        let head =
            ["host", "NIC", "address", "MTU", "sends (Mbit/s)", "receives"].map(String::from);
        let rows = groups.values().map(|rows| {
            let (host, address) = match rows[..] {
                [row] => (format!("{} {}", row.host, row.name), row.address.to_string()),
                _ => (format!("{} hosts", rows.len()), String::new()),
            };
            let figures = [
                |it: &Row| it.mtu.map(f64::from),
                |it: &Row| it.send_mbit_s,
                |it: &Row| it.receive_mbit_s,
            ];
            let [mtu, out, back] = figures.map(|of| range(rows.iter().copied().filter_map(of)));
            [host, rows[0].nic.clone(), address, mtu, out, back]
        });
        let rows = Vec::from_iter((!groups.is_empty()).then_some(head).into_iter().chain(rows));
        let width = |column: usize| rows.iter().map(|row| row[column].len() + 2).max().unwrap_or(0);
        let lines = rows.iter().map(|row| {
            let cells = row.iter().enumerate().map(|(at, cell)| format!("{cell:0$}", width(at)));
            String::from_iter(cells).trim_end().to_owned() + "\n"
        });
        lines.collect()
    }
}

fn range(figures: impl Iterator<Item = f64> + Clone) -> String {
    match figures.clone().reduce(f64::min).zip(figures.reduce(f64::max)) {
        None => "-".to_owned(),
        Some((least, most)) if least == most => least.to_string(),
        Some((least, most)) => format!("{least} to {most}"),
    }
}
