//! One process's connections, how they come about, and the thread that attends to them.
//!
//! Nothing of a plugin runs between NCCL's calls. But notes must be answered then too, and a small message that NCCL
//! takes for sent may have to be sent again. The thread also reads all notes, so that polling makes no system call.

use std::collections::HashMap;
use std::ffi::{c_int, c_void};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use driftsum_detour::{
    BEAT, Board, MOST_NICS, MOST_ROUTES, QUIET_BEAT, Receiver, Route, Sender, Time,
};
use driftsum_ipc::auth::Nonce;
use driftsum_ipc::{Commons, Token, random};
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::abi::{Config, Handle, INVALID_USAGE, REMOTE_ERROR, Result};
use crate::connection::{Answer, Connection, Machine};
use crate::control::{self, Datagram, EndId, Hello, Line, Note, Sockets, Ticket};
use crate::gpu::Gpu;
use crate::inner::{Device, Inner};
use crate::lanes::InnerLanes;
use crate::{explain, lock, now, opening, say};

/// How long `connect` and `accept` wait for the first lane. A connection whose home is dead goes ahead without it.
const FIRST_LANE_WITHIN: Duration = Duration::from_secs(1);
/// How long a sender calls before it gives up. Each pause between its hellos is a quarter of the time so far.
const ANSWER_WITHIN: Duration = Duration::from_secs(120);
/// For how long an exiting process serves peers that still need it, and then waits for its own threads. Neither limits
/// [`deliver_what_is_owed`].
const EXIT_WITHIN: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(1)];

pub type Shared = Arc<Mutex<Connection>>;

struct Listener {
    inner: Arc<Inner>,
    devices: Vec<Device>,
    nonce: Nonce,
    gpu: Gpu,
}

/// A `connect` that is under way.
struct Call {
    connection: Shared,
    hello: Note,
    began: Time,
    next_hello: Time,
}

#[derive(Default)]
struct Ends {
    /// A listener becomes a connection of the same id when its caller comes.
    listeners: HashMap<EndId, Listener>,
    connections: HashMap<EndId, Shared>,
}

pub struct Plugin {
    token: Token,
    board: Commons<Board>,
    /// Each physical device's place on the board.
    places: Vec<usize>,
    sockets: Sockets,
    /// No connection is locked while this is.
    ends: Mutex<Ends>,
    calls: Mutex<HashMap<EndId, Call>>,
    process: u32,
}

static PLUGIN: OnceLock<std::result::Result<&'static Plugin, String>> = OnceLock::new();

fn new_id() -> u64 {
    u64::from_ne_bytes(random()).max(1)
}

impl Plugin {
    /// Starts this process's plugin, unless it runs already.
    pub fn start(inner: &Inner) -> std::result::Result<(), String> {
        PLUGIN.get_or_init(|| Plugin::new(inner)).clone().map(drop)
    }

    pub fn get() -> &'static Plugin {
        PLUGIN.get().and_then(|it| it.as_ref().ok()).expect("NCCL calls `init` first")
    }

    fn new(inner: &Inner) -> std::result::Result<&'static Plugin, String> {
        let unlisted = |code| format!("the wrapped plugin can't describe its NICs (error {code})");
        let devices = inner.physical_devices().map_err(unlisted)?;
        if inner.properties(0).map_err(unlisted)?.basics.offload_kind != 0 {
            return Err("a plugin that unpacks messages on the GPU can't be wrapped".into());
        }
        let token = crate::token();
        // SAFETY: a board consists of atomic integers.
        let board = unsafe { Commons::<Board>::join(&token) };
        let board = board.map_err(|error| format!("cannot share memory: {error}"))?;
        let place = |device: &Device| {
            let namesakes = devices[..device.nic].iter().filter(|it| it.name == device.name);
            // The ports of one card may share its name.
            let name = match namesakes.count() {
                0 => device.name.clone(),
                earlier => format!("{}:{}", device.name, earlier + 1),
            };
            board.place(&name, device.nominal_rate)
        };
        let places: Option<_> = devices.iter().map(place).collect();
        let places = places.ok_or(format!("this host has more than {MOST_NICS} NICs"))?;
        let sockets = Sockets::new(&Vec::from_iter(devices.iter().map(|it| it.name.as_str())));
        let sockets = sockets.map_err(|error| format!("cannot open a UDP socket: {error}"))?;
        let ((ends, calls), process) = (Default::default(), std::process::id());
        let plugin =
            &*Box::leak(Box::new(Plugin { token, board, places, sockets, ends, calls, process }));
        let thread = std::thread::Builder::new().name("driftsum-notes".into());
        thread.spawn(|| plugin.run()).map_err(|error| format!("cannot start a thread: {error}"))?;
        // SAFETY: the library is never unloaded.
        unsafe { on_exit(finish_at_exit, std::ptr::null_mut()) };
        Ok(plugin)
    }

    /// Our device on each route of a connection that NCCL has put on this one.
    fn devices(&self, inner: &Inner, home: c_int) -> Result<Vec<Device>> {
        let devices = inner.device_and_siblings(home)?.into_iter().take(MOST_ROUTES);
        Ok(devices.map(|device| Device { nic: self.places[device.nic], ..device }).collect())
    }

    pub fn listen(&self, inner: Arc<Inner>, device: c_int) -> Result<(EndId, Handle)> {
        let (id, nonce, devices) = (new_id(), random(), self.devices(&inner, device)?);
        let gpu = Gpu::of_this_thread();
        lock(&self.ends).listeners.insert(id, Listener { inner, devices, nonce, gpu });
        Ok((id, Ticket::new(id, nonce, self.sockets.contact.clone()).into_handle()))
    }

    /// Whether NCCL is setting a connection up.
    pub fn is_connecting(&self) -> bool {
        let is_calling = !lock(&self.calls).is_empty();
        is_calling || !lock(&self.ends).listeners.is_empty()
    }

    pub fn accept(&self, listener: EndId) -> Option<Shared> {
        self.connection(listener).filter(|it| is_ready(&mut lock(it)))
    }

    /// Returns the connection that the listener has become, if it has.
    pub fn close_listener(&self, listener: EndId) -> Option<Shared> {
        let unused = lock(&self.ends).listeners.remove(&listener);
        drop(unused);
        self.connection(listener)
    }

    /// Keeps the id of its work in the end of the handle, for the next attempt.
    pub fn connect(
        &'static self,
        inner: Arc<Inner>,
        (device, config): (c_int, Config),
        handle: &mut Handle,
    ) -> Result<Option<Shared>> {
        let id = EndId::from_ne_bytes(*handle.last_chunk().expect("a handle is longer"));
        let known = lock(&self.calls).remove(&id);
        let mut call = known.map_or_else(|| self.call(inner, device, config, handle), Ok)?;
        let (mut connection, now) = (lock(&call.connection), now());
        let id = connection.line.ours;
        handle[Ticket::BYTES..].copy_from_slice(&id.to_ne_bytes());
        let answer = connection.answer;
        let failure = match answer {
            Answer::Accepted(_) if is_ready(&mut connection) => {
                return Ok(Some(call.connection.clone()));
            }
            Answer::Refused => Some(connection.explain_refusal()),
            Answer::Awaited(_) if now < call.next_hello => None,
            Answer::Awaited(_) if call.next_hello > call.began + ANSWER_WITHIN => {
                let peer = connection.line.peer.first();
                let reason = format_args!("{peer} does not answer. Does a firewall drop UDP?");
                Some(explain(REMOTE_ERROR, reason))
            }
            Answer::Awaited(_) => {
                connection.line.send(&self.sockets, &call.hello, call.next_hello > call.began);
                call.next_hello = now + 4 * BEAT + (now - call.began) / 4;
                None
            }
            Answer::Accepted(_) => None,
        };
        if let Some(code) = failure {
            connection.close();
            return Err(code);
        }
        drop(connection);
        lock(&self.calls).insert(id, call);
        Ok(None)
    }

    fn call(
        &'static self,
        inner: Arc<Inner>,
        device: c_int,
        config: Config,
        handle: &Handle,
    ) -> Result<Call> {
        let Some(Ticket { listener, nonce, contact, .. }) = Ticket::from_handle(handle) else {
            let reason = "another rank lacks this plugin, or has another release of it";
            return Err(explain(INVALID_USAGE, reason));
        };
        let devices = self.devices(&inner, device)?;
        let nics = Vec::from_iter(devices.iter().map(|device| (device.nic, device.nominal_rate)));
        let hello = Note::Hello(Hello {
            contact: self.sockets.contact.clone(),
            host: self.board.host(new_id()),
            nics: nics.clone(),
        });
        let id = new_id();
        let connection = Arc::new(Mutex::new(Connection {
            machine: Machine::Sender(Sender::new(&self.board, nics)),
            lanes: InnerLanes::new(inner, config, devices),
            line: Line::new(control::key(&self.token, &nonce), id, listener, contact),
            sockets: &self.sockets,
            answer: Answer::Awaited(control::refusal_key(&nonce)),
            gpu: Gpu::of_this_thread(),
            has_failed: false,
        }));
        lock(&self.ends).connections.insert(id, connection.clone());
        let began = now();
        Ok(Call { connection, hello, began, next_hello: began })
    }

    fn connection(&self, id: EndId) -> Option<Shared> {
        lock(&self.ends).connections.get(&id).cloned()
    }

    fn connections(&self) -> Vec<Shared> {
        lock(&self.ends).connections.values().cloned().collect()
    }

    fn run(&'static self) {
        let (mut bytes, mut next_round) = ([0; control::MOST_DATAGRAM_BYTES], now());
        loop {
            while now() < next_round {
                match self.sockets.inward.recv_from(&mut bytes) {
                    Ok((len, source)) => self.handle_datagram(&bytes[..len], source.ip()),
                    Err(_) => self.wait_for_datagram(next_round),
                }
            }
            let mut needs_haste = false;
            for shared in self.connections() {
                // If NCCL's thread has it, that does all that is due.
                let Ok(mut connection) = shared.try_lock() else { continue };
                connection.gpu.enter();
                connection.attend();
                needs_haste |=
                    matches!(&connection.machine, Machine::Sender(it) if it.needs_haste());
                if connection.is_over() {
                    let id = connection.line.ours;
                    drop(connection);
                    lock(&self.ends).connections.remove(&id);
                }
            }
            next_round = now() + if needs_haste { BEAT } else { QUIET_BEAT };
        }
    }

    fn wait_for_datagram(&self, deadline: Time) {
        let timeout = Timespec::try_from(deadline.saturating_sub(now())).unwrap_or_default();
        let mut socket = [PollFd::new(&self.sockets.inward, PollFlags::IN)];
        // After a signal, the caller looks again.
        let _ = rustix::event::poll(&mut socket, Some(&timeout));
    }

    fn handle_datagram(&'static self, bytes: &[u8], source: IpAddr) {
        let Some(datagram) = Datagram::parse(bytes) else { return };
        let id = datagram.header.to;
        if let Some(connection) = self.connection(id) {
            let mut connection = lock(&connection);
            connection.gpu.enter();
            return connection.handle_datagram(&datagram);
        }
        let mut ends = lock(&self.ends);
        let Some(listener) = ends.listeners.get(&id) else { return };
        let Some(Note::Hello(hello)) = datagram.open(&control::key(&self.token, &listener.nonce))
        else {
            return self.sockets.refuse(&datagram, source, &listener.nonce);
        };
        let Some(connection) = self.answer(listener, &datagram, hello) else { return };
        connection.gpu.enter();
        let connection = Arc::new(Mutex::new(connection));
        ends.listeners.remove(&id);
        ends.connections.insert(id, connection.clone());
        drop(ends);
        lock(&connection).attend();
    }

    /// The receiving end for a caller that has proved the token, unless its hello makes no sense.
    fn answer(
        &'static self,
        listener: &Listener,
        datagram: &Datagram,
        hello: Hello,
    ) -> Option<Connection> {
        let is_sane = |&(nic, rate): &(usize, f32)| nic < MOST_NICS && rate >= 1.0;
        let has_routes = (1..=MOST_ROUTES).contains(&hello.nics.len());
        if !(has_routes && hello.nics.iter().all(is_sane) && hello.contact.is_valid()) {
            return None;
        }
        let pairs = hello.nics.iter().zip(&listener.devices);
        let routes = Vec::from_iter(pairs.map(|(&(from, rate), ours)| Route {
            from,
            to: ours.nic,
            nominal_rate: ours.nominal_rate.min(rate),
        }));
        let (key, header) = (control::key(&self.token, &listener.nonce), datagram.header);
        let mut line = Line::new(key, header.to, header.from, hello.contact);
        line.handle_news(header, false);
        let (inner, devices) = (listener.inner.clone(), listener.devices.clone());
        Some(Connection {
            machine: Machine::Receiver(Receiver::new(&self.board, hello.host, &routes)),
            lanes: InnerLanes::new(inner, Config::default(), devices),
            line,
            sockets: &self.sockets,
            answer: Answer::Accepted(now()),
            gpu: listener.gpu,
            has_failed: false,
        })
    }
}

/// Whether NCCL should be given a new connection now.
fn is_ready(connection: &mut Connection) -> bool {
    connection.attend();
    let is_overdue = |since| now() > since + FIRST_LANE_WITHIN;
    connection.is_open()
        || matches!(connection.answer, Answer::Accepted(since) if is_overdue(since))
}

unsafe extern "C" {
    /// Like `atexit`, but the handler learns the exit code.
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// A kernel delivers what a process has sent before it exits, and so should this plugin.
extern "C" fn finish_at_exit(code: c_int, _: *mut c_void) {
    let plugin = Plugin::get();
    // A forked child has none of the threads.
    if plugin.process != std::process::id() {
        return;
    }
    serve_peers(plugin);
    // A rank that has failed must end, or nothing would restart it.
    if code == 0 {
        deliver_what_is_owed(&plugin.connections());
    }
    wait_until(EXIT_WITHIN[1], opening::stop_threads);
}

/// The same as the last communicator ends in order, for a forked worker, which ends by `_exit` and so runs no handler.
///
/// Any other process goes on at once: it may be giving up on a dead peer, for which this would wait for ever.
pub fn finish_if_forked() {
    let plugin = Plugin::get();
    if plugin.process == std::process::id() && is_forked() {
        let connections = plugin.connections();
        serve_peers(plugin);
        deliver_what_is_owed(&connections);
    }
}

/// Whether this process has run no program of its own since it was forked.
fn is_forked() -> bool {
    const PF_FORKNOEXEC: u32 = 0x40;
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let flags = stat.rsplit(')').next().and_then(|it| it.split_whitespace().nth(6)?.parse().ok());
    flags.is_some_and(|flags: u32| flags & PF_FORKNOEXEC != 0)
}

fn serve_peers(plugin: &Plugin) {
    wait_until(EXIT_WITHIN[0], || {
        let connections = plugin.connections();
        let holds_up = |it: &&Shared| it.try_lock().map_or(true, |mut it| it.holds_up_exit());
        connections.iter().filter(holds_up).count() == 0
    });
}

/// Waits until each send that NCCL takes for done has arrived, or its receiver has gone.
fn deliver_what_is_owed(connections: &[Shared]) {
    let is_owed = || connections.iter().any(|it| lock(it).owes_messages());
    if !is_owed() {
        return;
    }
    say(format_args!("detour: this rank exits once its peers have received its last messages"));
    // A peer may be waiting in the same way, for a receive that will never be posted here.
    connections.iter().for_each(|it| lock(it).close());
    for connection in connections {
        let peer = lock(connection).line.address();
        while lock(connection).owes_messages() && !control::is_refused(peer) {}
    }
}

fn wait_until(limit: Duration, is_over: impl Fn() -> bool) {
    let deadline = now() + limit;
    while !is_over() && now() < deadline {
        std::thread::sleep(BEAT / 5);
    }
}
