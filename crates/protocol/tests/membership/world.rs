//! Membership alone on a seeded network. There are no steps: a host is held up whenever a real step would be.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use driftsum_protocol::grid::Grid;
use driftsum_protocol::membership::{Action, Membership, Message, Waiting};
use driftsum_protocol::view::View;
use driftsum_protocol::{
    AgentId, Config, Epoch, Fault, GroupId, Holding, Incarnation, PeerAddress, Rank, Settings, Time,
};

pub const PATIENCE: Duration = Duration::from_secs(2);

/// How often the stand-in for a node looks at its steps.
const STEP: Duration = Duration::from_millis(50);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// SplitMix64.
pub struct Random(pub u64);

impl Random {
    pub fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (z ^ z >> 31) % limit
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Running,
    Paused,
    /// Its machine refuses connections.
    Dead,
    /// Its machine says nothing.
    Off,
}

enum Event {
    Message(usize, Message),
    Met(usize),
    Refused(AgentId),
    Timer,
}

pub struct Agent {
    pub membership: Membership,
    pub addr: PeerAddress,
    pub machine: usize,
    pub state: State,
    pub ranks: BTreeMap<Rank, Incarnation>,
    pub view: Option<Arc<View>>,
    pub refusals: Vec<(Rank, Fault)>,
    pub wedges: u32,
    /// Messages and seed probes, in and out.
    pub messages: u64,
    /// The agents whose seed probes have reached it.
    pub probed_by: BTreeSet<usize>,
    waiting: Waiting,
    backlog: Vec<Event>,
    timer: Option<Time>,
}

pub struct World {
    pub now: Time,
    pub random: Random,
    pub settings: Settings,
    /// For the agents that are launched from now on.
    pub timeout: Duration,
    pub seeds: Vec<usize>,
    pub agents: Vec<Agent>,
    pub views: BTreeMap<Epoch, Arc<View>>,
    pub loss_percent: u64,
    pub jitter: Duration,
    /// Pairs of machines that cannot talk, and machines that can talk only among themselves.
    pub cut_paths: BTreeSet<(usize, usize)>,
    pub island: BTreeSet<usize>,
    /// Whether ranks make calls.
    pub stepping: bool,
    /// Whether their step is held up even if every host can do its part.
    pub held_up: bool,
    /// If set, messages go through their encoding, and this counts the bytes.
    pub bytes: Option<u64>,
    /// The chance that an encoded message is also delivered with a byte changed.
    pub garble_percent: u64,
    by_id: BTreeMap<AgentId, usize>,
    by_machine: BTreeMap<usize, usize>,
    events: BTreeMap<(Time, u64), (usize, Event)>,
    sequence: u64,
    step_at: Time,
}

fn address(machine: usize) -> SocketAddr {
    (Ipv4Addr::from(machine as u32), 7000).into()
}

impl World {
    pub fn new(seed: u64, world_size: u32, max_missing: u32, seeds: Vec<usize>) -> World {
        World {
            now: Time::ZERO,
            random: Random(seed),
            settings: Settings {
                world_size,
                max_missing,
                patience: PATIENCE,
                silence: None,
                max_slowdown: None,
                replica_size: None,
                checkpoints: None,
            },
            timeout: ms(60_000),
            seeds,
            agents: Vec::new(),
            views: BTreeMap::new(),
            loss_percent: 0,
            jitter: ms(1),
            cut_paths: BTreeSet::new(),
            island: BTreeSet::new(),
            stepping: true,
            held_up: false,
            bytes: Some(0),
            garble_percent: 0,
            by_id: BTreeMap::new(),
            by_machine: BTreeMap::new(),
            events: BTreeMap::new(),
            sequence: 0,
            step_at: Time::ZERO,
        }
    }

    /// A job that has started, with host 0 as its only seed. Agent `h` is host `h`, on machine `h`.
    pub fn started(hosts: u32, per_host: u32, max_missing: u32) -> World {
        let mut world = World::new(u64::from(hosts), hosts * per_host, max_missing, vec![0]);
        for host in 0..hosts {
            world.launch(host as usize, host * per_host..(host + 1) * per_host);
        }
        world.run_until(ms(2000), World::is_whole);
        world.run(ms(500));
        world
    }

    pub fn launch(&mut self, machine: usize, ranks: impl IntoIterator<Item = Rank>) -> usize {
        let me = PeerAddress {
            id: AgentId(self.random.below(u64::MAX)),
            rack: None,
            order: Default::default(),
            rails: [address(machine)].into(),
        };
        let seeds = self.seeds.iter().copied().map(address).collect();
        let (settings, timeout) = (self.settings.clone(), self.timeout);
        let config = Config { launch: None, me: me.clone(), seeds, settings, timeout };
        let at = self.agents.len();
        self.by_id.insert(me.id, at);
        if let Some(old) = self.by_machine.insert(machine, at) {
            self.agents[old].state = State::Dead;
        }
        self.agents.push(Agent {
            membership: Membership::new(self.now, &config),
            addr: me,
            machine,
            state: State::Running,
            ranks: BTreeMap::new(),
            view: None,
            refusals: Vec::new(),
            wedges: 0,
            messages: 0,
            probed_by: BTreeSet::new(),
            waiting: Waiting::No,
            backlog: Vec::new(),
            timer: None,
        });
        ranks.into_iter().for_each(|rank| self.start_rank(at, rank));
        at
    }

    pub fn start_rank(&mut self, at: usize, rank: Rank) {
        let incarnation = Incarnation(self.random.below(u64::MAX));
        self.agents[at].ranks.insert(rank, incarnation);
        self.tell(at, |membership, now| membership.handle_rank_joined(now, rank, incarnation));
    }

    pub fn end_rank(&mut self, at: usize, rank: Rank, on_purpose: bool) {
        self.agents[at].ranks.remove(&rank);
        self.tell(at, |membership, now| membership.handle_rank_left(now, rank, on_purpose));
    }

    pub fn tell(&mut self, at: usize, what: impl FnOnce(&mut Membership, Time)) {
        what(&mut self.agents[at].membership, self.now);
        self.schedule(Duration::ZERO, at, Event::Timer);
    }

    /// Kills an agent. Its grid neighbours have connections to it, so they notice.
    pub fn kill(&mut self, at: usize) {
        self.agents[at].state = State::Dead;
        let id = self.agents[at].addr.id;
        let Some(view) = self.agents[at].view.clone() else { return };
        let Some(host) = view.host_of(id) else { return };
        let grid = Grid::new(view.agents.len() as u32, |host| view.agent(host).is_some());
        for addr in grid.neighbours(host).filter_map(|host| view.agent(host)) {
            if let Some(&other) = self.by_id.get(&addr.id).filter(|&&to| self.connected(at, to)) {
                self.schedule(ms(2), other, Event::Refused(id));
            }
        }
    }

    pub fn wake(&mut self, at: usize) {
        self.agents[at].state = State::Running;
        self.schedule(Duration::ZERO, at, Event::Timer);
        for event in std::mem::take(&mut self.agents[at].backlog) {
            self.schedule(ms(1), at, event);
        }
    }

    pub fn newest(&self) -> &Arc<View> {
        self.views.values().next_back().expect("the job has started")
    }

    pub fn running(&self) -> impl Iterator<Item = &Agent> {
        self.agents.iter().filter(|agent| agent.state == State::Running)
    }

    /// Whether the newest view lacks just these ranks, and every running agent in it has it.
    pub fn lacks(&self, ranks: impl IntoIterator<Item = Rank>) -> bool {
        let Some(view) = self.views.values().next_back() else { return false };
        let agents = view.agents.iter().flatten().map(|addr| &self.agents[self.by_id[&addr.id]]);
        let current = |agent: &Agent| agent.view.as_ref().is_some_and(|v| v.epoch == view.epoch);
        (0..self.settings.world_size).filter(|&rank| !view.has(rank)).eq(ranks)
            && agents.filter(|agent| agent.state == State::Running).all(current)
    }

    /// Whether every rank is running, and a member in a view that everyone has.
    pub fn is_whole(&self) -> bool {
        let members = |agent: &Agent| {
            let view = self.newest();
            agent
                .ranks
                .iter()
                .filter(|&(&r, &incarnation)| view.members[r as usize] == Some(incarnation))
                .count()
        };
        self.lacks([]) && self.running().map(members).sum::<usize>() == self.newest().members.len()
    }

    /// Returns how long it took for `done` to hold, which must be within `limit`.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&World) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "not done after {limit:?}:\n{}", self.describe());
            self.run(ms(5));
        }
        self.now - start
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            let until = end.min(self.step_at);
            while let Some(entry) = self.events.first_entry().filter(|e| e.key().0 <= until) {
                let ((time, _), (at, event)) = entry.remove_entry();
                self.now = time;
                self.deliver(at, event);
            }
            self.now = until;
            if until == self.step_at {
                self.step_at += STEP;
                self.step();
            }
        }
    }

    fn describe(&self) -> String {
        let line = |(at, agent): (usize, &Agent)| {
            let Agent { machine, state, ranks, wedges, refusals, waiting, .. } = agent;
            let view = agent.view.as_ref().map(|view| (view.epoch, view.host_of(agent.addr.id)));
            let ranks = ranks.keys();
            format!(
                "{at}@{machine} {state:?} {ranks:?} {view:?} {wedges} {waiting:?} {refusals:?}\n"
            )
        };
        self.agents.iter().enumerate().take(80).map(line).collect()
    }

    /// Does what a node would: outsiders apply, and everyone waits while a host with members can't do its part.
    fn step(&mut self) {
        let Some(view) = self.views.values().next_back().cloned() else { return };
        let working =
            (0..).zip(view.layout.hosts()).filter(|(_, r)| r.iter().any(|&r| view.has(r)));
        let working: Vec<_> =
            working.filter_map(|(host, _)| self.by_id.get(&view.agent(host)?.id)).collect();
        let stuck = working.iter().any(|&&at| self.agents[at].state != State::Running);
        let on_island = |&&&at: &&&usize| self.island.contains(&self.agents[at].machine);
        let islanders = working.iter().filter(on_island).count();
        let stuck = stuck || self.held_up || islanders > 0 && islanders < working.len();
        for at in 0..self.agents.len() {
            let agent = &mut self.agents[at];
            let Some(own) = agent.view.as_ref().filter(|_| agent.state == State::Running) else {
                continue;
            };
            let waits =
                self.stepping && !agent.ranks.is_empty() && (stuck || own.epoch < view.epoch);
            agent.waiting = match agent.waiting {
                _ if !waits => Waiting::No,
                Waiting::No => Waiting::HeldUp(self.now),
                held_up => held_up,
            };
            let young = matches!(agent.waiting, Waiting::HeldUp(t) if self.now < t + ms(100));
            agent.membership.set_waiting(self.now, if young { Waiting::No } else { agent.waiting });
            agent.ranks.keys().for_each(|&rank| agent.membership.apply(self.now, rank));
            self.poll(at);
        }
    }

    fn connected(&self, one: usize, other: usize) -> bool {
        let (a, b) = (self.agents[one].machine, self.agents[other].machine);
        self.island.contains(&a) == self.island.contains(&b)
            && !self.cut_paths.contains(&(a.min(b), a.max(b)))
    }

    fn schedule(&mut self, delay: Duration, at: usize, event: Event) {
        self.sequence += 1;
        self.events.insert((self.now + delay, self.sequence), (at, event));
    }

    fn travel(&mut self, at: usize, event: Event) {
        if self.random.below(100) >= self.loss_percent {
            let delay =
                Duration::from_micros(100 + self.random.below(self.jitter.as_micros() as u64));
            self.schedule(delay, at, event);
        }
    }

    fn deliver(&mut self, at: usize, event: Event) {
        match (self.agents[at].state, event) {
            (State::Running, Event::Message(from, message)) => {
                let from = self.agents[from].addr.clone();
                self.agents[at].messages += 1;
                self.agents[at].membership.handle_message(self.now, &from, message);
            }
            (State::Running, Event::Met(other)) => {
                let addr = self.agents[other].addr.clone();
                self.agents[at].messages += 1;
                self.agents[at].membership.handle_peer_found(self.now, addr);
            }
            (State::Running, Event::Refused(id)) => {
                self.agents[at].membership.handle_refused(self.now, id)
            }
            (State::Running, Event::Timer) => {}
            (State::Paused, event) => return self.agents[at].backlog.push(event),
            (State::Dead | State::Off, _) => return,
        }
        self.poll(at);
    }

    fn poll(&mut self, at: usize) {
        while let Some(action) = self.agents[at].membership.poll(self.now) {
            self.act(at, action);
        }
        let agent = &mut self.agents[at];
        let Some(deadline) = agent.membership.poll_timeout() else { return };
        assert!(deadline > self.now, "a deadline that has passed would make a driver spin");
        if agent.timer.is_none_or(|timer| timer <= self.now || deadline < timer) {
            agent.timer = Some(deadline);
            self.schedule(deadline - self.now, at, Event::Timer);
        }
    }

    fn act(&mut self, at: usize, action: Action) {
        match action {
            Action::List => unreachable!("these jobs have no checkpoints"),
            Action::ProbeSeed(SocketAddr::V4(seed)) => {
                if let Some(&to) = self.by_machine.get(&(seed.ip().to_bits() as usize))
                    && self.agents[to].state == State::Running
                    && self.connected(at, to)
                {
                    self.agents[to].probed_by.insert(at);
                    self.travel(to, Event::Met(at));
                    self.travel(at, Event::Met(to));
                }
            }
            Action::ProbeSeed(seed) => panic!("{seed} is not a seed"),
            Action::Send(addr, message) => self.send(at, &addr, message),
            Action::Wedge => {
                let agent = &mut self.agents[at];
                let world = &agent.view.as_ref().expect("it has a view").cuts[&GroupId::WORLD];
                let prepared = world.steps.saturating_add(self.random.below(3));
                agent.membership.report(self.now, vec![(world.group.clone(), prepared)]);
                agent.wedges += 1;
            }
            Action::Install(view) => self.install(at, view),
            Action::Refuse(rank, fault) => {
                self.agents[at].ranks.remove(&rank);
                self.agents[at].refusals.push((rank, fault));
            }
            Action::Reset => self.agents[at].view = None,
            Action::Dismiss => panic!("it has no launcher"),
            Action::Exit => self.kill(at),
        }
    }

    fn send(&mut self, at: usize, addr: &PeerAddress, mut message: Message) {
        self.agents[at].messages += 1;
        let Some(&to) = self.by_id.get(&addr.id).filter(|&&to| self.connected(at, to)) else {
            return;
        };
        if self.agents[to].state == State::Dead {
            return self.travel(at, Event::Refused(addr.id));
        }
        if let Some(total) = &mut self.bytes {
            let mut bytes = postcard::to_stdvec(&message).unwrap();
            *total += bytes.len() as u64;
            message = postcard::from_bytes(&bytes).unwrap();
            if self.random.below(100) < self.garble_percent {
                let spot = self.random.below(bytes.len() as u64) as usize;
                bytes[spot] = [0, 1, 2, 5, 127, 255][self.random.below(6) as usize];
                if let Ok(garbled) = postcard::from_bytes(&bytes) {
                    self.travel(to, Event::Message(at, garbled));
                }
            }
        }
        if self.random.below(100) < self.loss_percent {
            self.travel(to, Event::Message(at, message.clone()));
        }
        self.travel(to, Event::Message(at, message));
    }

    fn install(&mut self, at: usize, view: Arc<View>) {
        let agreed = self.views.entry(view.epoch).or_insert_with(|| view.clone());
        let agent = &mut self.agents[at];
        if self.garble_percent == 0 {
            assert_eq!(*agreed, view, "two views share an epoch");
            assert!(agent.view.as_ref().is_none_or(|old| old.epoch < view.epoch));
        }
        if !Arc::ptr_eq(agreed, &view) {
            assert!(view.fits(self.settings.world_size));
        }
        // Nothing commits here, so a current member holds the state that its view names.
        let is_current = |&(&rank, &incarnation): &(&Rank, &Incarnation)| {
            view.members[rank as usize] == Some(incarnation)
                && view.replicas.as_ref().is_some_and(|it| it.is_current(rank))
        };
        for (&rank, _) in agent.ranks.iter().filter(is_current) {
            let holding = Holding {
                state: Some(view.state),
                vote: None,
                known: view.head(),
                epoch: view.epoch,
            };
            agent.membership.set_holding(rank, holding);
        }
        agent.view = Some(view);
        agent.waiting = Waiting::No;
        agent.membership.set_waiting(self.now, Waiting::No);
    }
}
