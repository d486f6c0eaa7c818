//! Collects what the protocol logs, with the simulated time and the host.
//!
//! Every log statement is also a coverage *mark*: counting how often each ran shows whether seeds reach the rare paths.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Write};
use std::io::Write as _;

use driftsum_protocol::{Host, Rank, Time};
use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Level, Metadata, Subscriber, span};

/// Whose code is running.
#[derive(Clone, Copy)]
pub enum Actor {
    Experiment,
    Agent(Host),
    Launcher(Host),
    Rank(Rank),
}

/// How often each of the protocol's log statements ran, by its file and message, and each [`mark`] was made.
pub type Marks = BTreeMap<String, u64>;

thread_local! {
    static SCENE: Cell<(Time, Actor)> = const { Cell::new((Time::ZERO, Actor::Experiment)) };
    static PROTOCOL_LOGGED: Cell<bool> = const { Cell::new(false) };
    static HAS_CONSENTED: Cell<bool> = const { Cell::new(false) };
static OWN_MARKS: RefCell<Marks> = RefCell::default();
    static WARNINGS: RefCell<Vec<(Host, String)>> = RefCell::default();
    static MARKS: RefCell<HashMap<Identifier, (String, u64)>> = RefCell::default();
}

/// Sets the time and the actor that later log lines are attributed to.
pub fn enter(now: Time, actor: Actor) {
    SCENE.set((now, actor));
}

/// Whether the protocol has logged anything above the level `trace` since the last call.
pub fn take_protocol_logged() -> bool {
    PROTOCOL_LOGGED.replace(false)
}

/// Whether a node has logged its consent to a plan since the last call.
pub fn take_consent() -> bool {
    HAS_CONSENTED.replace(false)
}

/// Makes a mark for something that the simulator has seen itself.
pub fn mark(name: String) {
    OWN_MARKS.with_borrow_mut(|marks| *marks.entry(format!("sim: {name}")).or_default() += 1);
}

/// A host has a new agent, which has warned of nothing yet.
pub fn forget_warnings(host: Host) {
    WARNINGS.with_borrow_mut(|all| all.retain(|(by, _)| *by != host));
}

/// Whether a host's agent has logged a warning that `matches`.
pub fn has_warned(host: Host, matches: impl Fn(&str) -> bool) -> bool {
    WARNINGS.with_borrow(|all| all.iter().any(|(by, text)| *by == host && matches(text)))
}

/// Prints a line. A reader that has seen enough, such as `head`, is no reason to panic.
pub fn say(line: impl fmt::Display) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// Runs `work`, prints what it logs at `level` or above, and counts its marks.
pub fn record<T>(level: Option<Level>, work: impl FnOnce() -> T) -> (T, Marks) {
    PROTOCOL_LOGGED.set(false);
    HAS_CONSENTED.set(false);
    WARNINGS.take();
    enter(Time::ZERO, Actor::Experiment);
    let result = tracing::subscriber::with_default(Recorder { level }, work);
    let mut marks = OWN_MARKS.take();
    for (name, count) in MARKS.take().into_values() {
        *marks.entry(name).or_default() += count;
    }
    (result, marks)
}

struct Recorder {
    level: Option<Level>,
}

impl Recorder {
    fn prints(&self, metadata: &Metadata) -> bool {
        self.level.is_some_and(|level| *metadata.level() <= level)
    }
}

fn is_mark(metadata: &Metadata) -> bool {
    *metadata.level() <= Level::DEBUG && metadata.target().starts_with("driftsum_protocol")
}

impl Subscriber for Recorder {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event() && (self.prints(metadata) || is_mark(metadata))
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(self.level.unwrap_or(Level::DEBUG).max(Level::DEBUG).into())
    }

    fn event(&self, event: &Event) {
        let metadata = event.metadata();
        if is_mark(metadata) {
            PROTOCOL_LOGGED.set(true);
            MARKS.with_borrow_mut(|marks| {
                let (name, count) =
                    marks.entry(metadata.callsite()).or_insert_with(|| (mark_name(event), 0));
                *count += 1;
                HAS_CONSENTED.set(HAS_CONSENTED.get() || name.ends_with("consents to a plan"));
            });
        }
        if let (Level::WARN, (_, Actor::Agent(host))) = (*metadata.level(), SCENE.get()) {
            WARNINGS.with_borrow_mut(|all| all.push((host, text(event).0)));
        }
        if self.prints(metadata) {
            let (now, actor) = SCENE.get();
            let (message, fields) = text(event);
            say(format_args!("{:>11.6} {actor:<9} {message}{fields}", now.as_secs_f64()));
        }
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}

/// The module and the words of a message up to its first number, which are the same every time.
fn mark_name(event: &Event) -> String {
    let module = event.metadata().target().trim_start_matches("driftsum_protocol::");
    let (message, _) = text(event);
    let words = message.split(|c: char| c.is_ascii_digit() || "[{(".contains(c)).next();
    format!("{module}: {}", words.unwrap_or_default().trim())
}

fn text(event: &Event) -> (String, String) {
    let (mut message, mut fields) = (String::new(), String::new());
    event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
        let written = match field.name() {
            "message" => write!(message, "{value:?}"),
            name => write!(fields, " {name}={value:?}"),
        };
        written.expect("a string takes anything");
    });
    (message, fields)
}

impl fmt::Display for Actor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self {
            Actor::Experiment => "==".into(),
            Actor::Agent(host) => format!("host {host}"),
            Actor::Launcher(host) => format!("run {host}"),
            Actor::Rank(rank) => format!("rank {rank}"),
        })
    }
}
