//! The client's rules, on a fake clock, with the test in the agent's place.

mod calls;
mod following;
mod incarnations;
mod iterations;
mod unclaimed;

use std::time::Duration;

use super::inquiries::{ASK_AHEAD, REPLY_WITHIN};
use super::{Binding, Chore, Client, Driver, ErrorKind, Failure, Need, Poll, Progress};
use crate::local::{Completed, Notice, Request};
use crate::{Fault, GroupId, Holding, Ranks, Settings, StateName, Step, Time};

const TIMEOUT: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(2);
const SECOND: Duration = Duration::from_secs(1);

struct Rank {
    client: Client<Rank>,
    now: Time,
    /// Whether the agent leaves questions unanswered.
    is_agent_frozen: bool,
    requests: Vec<Request<()>>,
    chores: Vec<(Step, &'static str)>,
    /// The calls whose callbacks have been due.
    callbacks: Vec<Step>,
}

impl Driver for Rank {
    type Input = ();
    type Output = ();
    type Call = Binding;

    fn no_input(_: Binding) {}
}

impl Rank {
    /// A founder, whose job runs.
    fn new(replica_size: Option<u32>) -> Rank {
        Rank::with(replica_size, 1)
    }

    fn with(replica_size: Option<u32>, max_missing: u32) -> Rank {
        let settings = Settings {
            world_size: 4,
            max_missing,
            patience: PATIENCE,
            silence: None,
            max_slowdown: None,
            replica_size,
            checkpoints: None,
        };
        let client = Client::new(settings, TIMEOUT, Holding::default(), 77, 0);
        let (now, is_agent_frozen, requests, chores, callbacks) = Default::default();
        let mut rank = Rank { client, now, is_agent_frozen, requests, chores, callbacks };
        rank.hear_ready(true, 0);
        rank.client.confirm();
        rank
    }

    fn settle(&mut self) {
        for (call, chore) in self.client.take_chores() {
            let (name, outcome) = match &chore {
                Chore::Stream { .. } => continue,
                Chore::Withdraw => ("withdraw", None),
                Chore::Release => ("release", None),
                Chore::Deliver(answer) => ("deliver", Some(answer.as_ref().map(drop))),
                Chore::Abandon(failure) => ("abandon", Some(Err(failure))),
                Chore::Detach(failure) => ("detach", Some(Err(failure))),
            };
            self.chores.push((call.step, name));
            self.callbacks
                .extend(self.client.handle_chore_done(call.id, outcome).then_some(call.step));
        }
        while let Some(request) = self.client.poll_request() {
            if let (Request::Explain { group }, false) = (request.clone(), self.is_agent_frozen) {
                let step = self.client.groups.oldest(group).unwrap_or(0);
                let fault =
                    Fault::Timeout { step, absent: Ranks(vec![3]), silent: Ranks::default() };
                self.client.handle_notice(self.now, Notice::Stuck { group, fault }).unwrap();
            }
            self.requests.push(request);
        }
    }

    fn hear(&mut self, notice: Notice<()>) {
        self.client.handle_notice(self.now, notice).unwrap();
        self.settle();
    }

    fn hear_ready(&mut self, founder: bool, step: Step) {
        self.hear(Notice::Ready {
            run: 1,
            layout: Vec::new(),
            founder,
            step,
            state: StateName::default(),
        });
    }

    fn answer(&mut self, call: Binding) {
        self.hear(success(call));
    }

    fn fail(&mut self, Binding { group, step, .. }: Binding, fault: Fault) {
        self.hear(Notice::Done { group, step, outcome: Err(fault) });
    }

    fn lose_agent(&mut self) {
        self.client.handle_agent_lost(Failure::new(ErrorKind::AgentLost, "it has died"));
        self.settle();
    }

    fn connect(&mut self) -> Holding {
        let holding = self.client.offer();
        self.client.handle_connected(78);
        holding
    }

    fn try_call(&mut self, group: GroupId) -> Result<Binding, Failure> {
        let mut submission = self.client.begin_submission(self.now, group, None)?;
        self.finish(|client, now| client.poll_room(now, &mut submission))?;
        self.client.bind(submission, |binding| binding)
    }

    fn call(&mut self) -> Binding {
        self.try_call(GroupId::WORLD).unwrap()
    }

    /// Polls, and sleeps for up to `limit` in all. Gives the first poll that needs anything else.
    fn run<T>(
        &mut self,
        limit: Duration,
        mut poll: impl FnMut(&mut Client<Rank>, Time) -> Poll<T>,
    ) -> Poll<T> {
        let end = self.now + limit;
        loop {
            let (progress, seen) =
                (poll(&mut self.client, self.now), (self.chores.len(), self.requests.len()));
            self.settle();
            match progress {
                Ok(Progress::Needs(Need::Sleep(until) | Need::Linger(until))) if self.now < end => {
                    assert!(until > self.now, "a sleep that has ended already would spin");
                    if seen == (self.chores.len(), self.requests.len()) {
                        self.now = until.min(end);
                    }
                }
                Ok(Progress::Needs(Need::CatchUp)) => {}
                other => return other,
            }
        }
    }

    fn finish<T>(
        &mut self,
        poll: impl FnMut(&mut Client<Rank>, Time) -> Poll<T>,
    ) -> Result<T, Failure> {
        match self.run(100 * TIMEOUT, poll)? {
            Progress::Ready(value) => Ok(value),
            Progress::Needs(need) => panic!("the wait still needs {need:?}"),
        }
    }

    fn wait(&mut self, call: Binding) -> Result<(), Failure> {
        let mut wait = self.client.begin_call_wait(self.now, call.id, None);
        self.finish(|client, now| client.poll_call(now, &mut wait))
    }

    /// Lets time pass while no thread waits.
    fn idle(&mut self, time: Duration) {
        let tick = |client: &mut Client<Rank>, now| {
            Ok(Progress::<()>::Needs(Need::Sleep(client.handle_timeout(now))))
        };
        self.run(time, tick).unwrap();
    }

    fn count(&mut self, is_wanted: impl Fn(&Request<()>) -> bool) -> usize {
        self.settle();
        self.requests.iter().filter(|it| is_wanted(it)).count()
    }
}

fn success(Binding { group, step, .. }: Binding) -> Notice<()> {
    let (missing, trouble) = Default::default();
    let completed =
        Completed { result: (), offset: 0, attempt: 0, missing, trouble, host_rate: 0.0 };
    Notice::Done { group, step, outcome: Ok(completed) }
}

fn is_asleep<T>(poll: &Poll<T>) -> bool {
    matches!(poll, Ok(Progress::Needs(Need::Sleep(_))))
}
