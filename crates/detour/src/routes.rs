//! Which routes a receiver should use. Nothing here can make a byte wrong.
//!
//! A verdict on home goes on the host's [`Board`], where every rank heeds it until probes have lifted it. A verdict on a
//! detour stays with its connection, and lapses. A detour may be slow only because its NIC is far from this rank's GPU,
//! and that must not drive the NIC's own rank away.

use std::time::Duration;

use crate::board::Way;
use crate::watch::{Activity, Sample, Watch};
use crate::{Board, HOME, Report, Time};

/// A probe passes at this share of the yardstick. It is above the share at which a route is slow.
const PASS: f32 = 0.45;
/// For how long a detour is shunned at first. It doubles each time, up to 32 s.
const SHUN: Duration = Duration::from_millis(125);
/// A route is dead if this many lanes in a row break before they deliver. From then on it rests after each.
const MOST_BREAKS: u32 = 3;
const REST: Duration = Duration::from_millis(100);

/// A pair of NICs, each by its place on its host's [`Board`].
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Route {
    pub from: usize,
    pub to: usize,
    /// The bytes a second that the slower of the two claims.
    pub nominal_rate: f32,
}

/// A path has been found unwell, or well again. Rates are in bytes a second.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct HealthChange {
    pub route: Route,
    pub is_well: bool,
    pub rate: f32,
    pub expected: f32,
}

/// Where messages should go now.
pub(crate) enum Choice {
    Home,
    /// These are thought well.
    Detours(Vec<usize>),
    /// No route is thought well, so these may be slow without being closed for it.
    LastResort(Vec<usize>),
}

struct State {
    route: Route,
    /// Names the path on the board.
    key: u64,
    watch: Watch,
    shunned_until: Time,
    shuns: u32,
    /// It has delivered nothing since it was last shunned.
    has_failed: bool,
    /// What it moved before it was last shunned.
    rate: f32,
    breaks: u32,
    rests_until: Time,
    /// Its lanes keep breaking. That counts against it only at the next beat, which shows that the sender lives.
    is_accused: bool,
}

pub(crate) struct Routes<'a> {
    board: &'a Board,
    states: Vec<State>,
    changes: Vec<HealthChange>,
    pub pinned: Option<usize>,
}

impl<'a> Routes<'a> {
    pub fn new(board: &'a Board, peer_host: u64, routes: &[Route]) -> Routes<'a> {
        let state = |&route: &Route| State {
            route,
            key: peer_host.wrapping_add((route.from << 8 | route.to) as u64).max(1),
            watch: Watch::default(),
            shunned_until: Time::ZERO,
            shuns: 0,
            has_failed: false,
            rate: route.nominal_rate,
            breaks: 0,
            rests_until: Time::ZERO,
            is_accused: false,
        };
        Routes {
            board,
            states: routes.iter().map(state).collect(),
            changes: Vec::new(),
            pinned: None,
        }
    }

    pub fn is_unwell(&self, route: usize) -> bool {
        self.board.rate_if_unwell(self.states[route].key).is_some()
    }

    pub fn choice(&self, now: Time, is_open: impl Fn(usize) -> bool) -> Choice {
        if let Some(route) = self.pinned {
            return Choice::LastResort(vec![route]);
        }
        let awake = (0..self.states.len()).filter(|&it| self.states[it].rests_until <= now);
        let is_good = |&route: &usize| {
            let State { route: Route { nominal_rate, .. }, shunned_until, .. } = self.states[route];
            // An equal share would be too much for a much slower NIC, such as one for management.
            let is_peer = 2.0 * nominal_rate >= self.states[HOME].route.nominal_rate;
            is_peer && shunned_until <= now && !self.is_unwell(route)
        };
        let mut good = awake.clone().filter(is_good).peekable();
        // While home delivers, no message waits for a failed detour to open. A last resort opens it beside them.
        let is_home_dead = self.board.rate_if_unwell(self.states[HOME].key) == Some(0.0);
        let is_worth_waiting =
            is_home_dead || good.clone().any(|it| !self.states[it].has_failed || is_open(it));
        match good.peek() {
            Some(&HOME) => Choice::Home,
            Some(_) if is_worth_waiting => Choice::Detours(good.collect()),
            _ => Choice::LastResort(awake.collect()),
        }
    }

    /// Chooses a message's route. A collective ends with its busiest NIC, so detours take strict turns, and all of the
    /// host's connections count together.
    pub fn pick(&self, choice: &Choice, among: impl Iterator<Item = usize>) -> Option<usize> {
        let rate = |route: usize| {
            self.board.rate_if_unwell(self.states[route].key).unwrap_or(self.states[route].rate)
        };
        let nic = |route: usize| self.states[route].route.to;
        match choice {
            Choice::LastResort(_) => among.max_by(|&a, &b| rate(a).total_cmp(&rate(b))),
            _ => among
                .min_by_key(|&route| self.board.last_placement(nic(route)))
                .inspect(|&route| self.board.count_placement(nic(route))),
        }
    }

    pub fn handle_new_lane(&mut self, route: usize) {
        self.states[route].watch.handle_new_lane();
    }

    pub fn handle_arrival(&mut self, route: usize, size: usize) {
        let state = &mut self.states[route];
        self.board.count_arrival(state.route.to, Way::In, size);
        state.watch.handle_arrival();
        (state.breaks, state.has_failed) = (0, false);
    }

    pub fn handle_break(&mut self, now: Time, route: usize) {
        let state = &mut self.states[route];
        state.breaks += 1;
        if state.breaks >= MOST_BREAKS {
            (state.rests_until, state.is_accused) = (now + REST, true);
        }
    }

    /// Does what is due once a beat.
    pub fn handle_beat(&mut self, now: Time) {
        for route in 0..self.states.len() {
            if std::mem::take(&mut self.states[route].is_accused) {
                self.condemn(now, route, 0.0);
            }
        }
        if self.is_unwell(HOME) {
            self.board.count_avoidance(self.states[HOME].route.to);
        }
    }

    /// Takes a beat's sample of a route's lane. Returns whether to close it. A lane `is_trusted` if it was given its
    /// messages in the belief that it is well.
    pub fn judge(
        &mut self,
        now: Time,
        route: usize,
        (activity, is_trusted): (Activity, bool),
        attended: Duration,
        report: &Report,
    ) -> bool {
        let (nic, yardstick) = (self.states[route].route.to, self.yardstick(now, route));
        if matches!(activity, Activity::Stuck | Activity::Moving) {
            self.board.count_waiting(nic, Way::In, report.largest);
        }
        let theirs = report.meters.iter().find(|it| it.0 == route).map(|it| it.1);
        let meters = [Some(self.board.meter(nic, Way::In)), theirs];
        let sample = Sample { activity, attended, meters, yardstick, largest: report.largest };
        let findings = self.states[route].watch.sample(now, sample);
        let is_trusted = is_trusted && self.states.len() > 1;
        if let Some(rate) =
            findings.slow.filter(|_| is_trusted).or(findings.is_silent.then_some(0.0))
        {
            self.condemn(now, route, rate);
            return true;
        }
        if is_trusted && self.is_unwell(route) {
            return true;
        }
        if let Some(rate) = findings.rate {
            self.board.handle_rate(nic, rate, (route == HOME && is_trusted).then_some(now));
            let state = &mut self.states[route];
            state.shuns = state.shuns.saturating_sub((rate >= PASS * yardstick).into());
        }
        false
    }

    /// A route that this connection should probe now, and its nominal rate.
    pub fn claim_probe(&self, now: Time) -> Option<(usize, f32)> {
        // Detours matter only while home is unwell, and their own ranks may have nothing to send.
        let relevant = if self.is_unwell(HOME) { self.states.len() } else { 0 };
        let route = (0..relevant).find(|&it| self.board.claim_probe(now, self.states[it].key))?;
        Some((route, self.states[route].route.nominal_rate))
    }

    pub fn handle_probe(&mut self, now: Time, route: usize, rate: f32) {
        let (state, expected) = (&self.states[route], self.yardstick(now, route));
        if self.board.handle_probe(now, state.key, state.route.to, rate, rate >= PASS * expected) {
            self.changes.push(HealthChange { route: state.route, is_well: true, rate, expected });
        }
    }

    pub fn poll_change(&mut self) -> Option<HealthChange> {
        (!self.changes.is_empty()).then(|| self.changes.remove(0))
    }

    fn yardstick(&self, now: Time, route: usize) -> f32 {
        let Route { to, nominal_rate, .. } = self.states[route].route;
        self.board.yardstick(now, to, nominal_rate)
    }

    fn condemn(&mut self, now: Time, route: usize, rate: f32) {
        let expected = self.yardstick(now, route);
        let state = &mut self.states[route];
        if route != HOME {
            (state.shunned_until, state.rate) = (now + SHUN * (1 << state.shuns), rate);
            (state.shuns, state.has_failed) = ((state.shuns + 1).min(8), true);
        } else if self.board.condemn(now, state.key, state.route.to, rate) {
            self.changes.push(HealthChange { route: state.route, is_well: false, rate, expected });
        }
    }
}
