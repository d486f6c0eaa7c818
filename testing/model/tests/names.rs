//! Why a launch's name is made once, and never derived.
//!
//! Two launches of one command reach two hosts in any order, and hosts fail and are repaired. A process sees only names
//! and runs, and never which launch it belongs to.

use stateright::{Checker, Model, Property};

const MAX_FAILURES: u8 = 3;
const MIXES: &str = "two launches are in one run";
const REPAIRS: &str = "a repair joins the running job";

/// A way to name a launch.
#[derive(Clone, Copy, PartialEq)]
enum Scheme {
    FromTheCommand,
    FromTheCommandAndNobodyJoinsLate,
    AgreedAtFormation,
    MadeOnce,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Name {
    Command,
    Launch(usize),
    Run(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Process {
    launch: usize,
    name: Name,
    run: Option<u8>,
    is_repair: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct World {
    hosts: [Option<Process>; 2],
    /// By launch and host.
    has_started: [[bool; 2]; 2],
    runs: u8,
    failures: u8,
}

impl Scheme {
    fn start(self, world: &World, host: usize, launch: usize) -> Option<World> {
        let is_repair = world.has_started[launch][host];
        let running = world.hosts[1 - host].filter(|it| it.launch == launch).and_then(|it| it.run);
        let repaired = if is_repair { Some(running?) } else { None };
        let name = match (self, repaired) {
            (Scheme::MadeOnce, _) => Name::Launch(launch),
            (Scheme::AgreedAtFormation, Some(run)) => Name::Run(run),
            _ => Name::Command,
        };
        let mut next = *world;
        next.hosts[host] = Some(Process { launch, name, run: None, is_repair });
        next.has_started[launch][host] = true;
        Some(next)
    }

    /// A process that is in no run forms one with the other host's, or joins that one's.
    fn meet(self, world: &World, host: usize) -> Option<World> {
        let mut me = world.hosts[host].filter(|it| it.run.is_none())?;
        let (mut other, mut next) = (world.hosts[1 - host]?, *world);
        let is_welcome = match (other.run, me.name) {
            (Some(_), Name::Command) => self == Scheme::FromTheCommand,
            (Some(run), Name::Run(named)) => run == named,
            _ => me.name == other.name,
        };
        if other.run.is_none() {
            (other.run, next.runs) = (Some(world.runs), world.runs + 1);
        }
        me.run = other.run;
        (next.hosts[host], next.hosts[1 - host]) = (Some(me), Some(other));
        is_welcome.then_some(next)
    }

    fn finds(self, property: &'static str) -> bool {
        self.checker().spawn_bfs().join().discovery(property).is_some()
    }
}

impl Model for Scheme {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, out: &mut Vec<World>) {
        for host in 0..2 {
            if world.hosts[host].is_none() {
                out.extend((0..2).filter_map(|launch| self.start(world, host, launch)));
            } else if world.failures < MAX_FAILURES {
                let mut next = World { failures: world.failures + 1, ..*world };
                next.hosts[host] = None;
                out.push(next);
            }
            out.extend(self.meet(world, host));
        }
    }

    fn next_state(&self, _: &World, next: World) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn one_run(world: &World) -> Option<(Process, Process)> {
            let pair = world.hosts[0].zip(world.hosts[1]);
            pair.filter(|(one, other)| one.run.is_some() && one.run == other.run)
        }
        vec![
            Property::sometimes(MIXES, |_, it| {
                one_run(it).is_some_and(|it| it.0.launch != it.1.launch)
            }),
            Property::sometimes(REPAIRS, |_, it: &World| {
                it.runs == 1 && one_run(it).is_some_and(|it| it.0.is_repair)
            }),
        ]
    }
}

#[test]
fn only_a_name_that_is_made_once_admits_repairs_and_never_mixes_launches() {
    let verdict = |scheme: Scheme| (scheme.finds(REPAIRS), scheme.finds(MIXES));
    assert_eq!(verdict(Scheme::MadeOnce), (true, false));
    assert_eq!(verdict(Scheme::FromTheCommand), (true, true));
    assert_eq!(verdict(Scheme::FromTheCommandAndNobodyJoinsLate), (false, true));
    assert_eq!(verdict(Scheme::AgreedAtFormation), (true, true));
}
