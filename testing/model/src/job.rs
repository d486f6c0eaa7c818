//! The state of the whole job, the turns that hosts may take, and what must always hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use driftsum_protocol::commit::Ack;
use driftsum_protocol::membership::{Bits, Round};
use driftsum_protocol::view::View;
use driftsum_protocol::{Epoch, GroupId, Host, Step};
use stateright::{Model, Property};

use crate::host::Node;
use crate::shared::Shared;
use crate::{HOSTS, Scenario};

/// Everything that exists at one moment.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Job {
    nodes: Vec<Shared<Node>>,
    /// The views that were chosen.
    views: Shared<Vec<Arc<View>>>,
    /// Every acknowledgement ever sent, and to which place. Each may arrive at any time, again and again.
    acks: BTreeSet<(Epoch, u32, Ack)>,
    straggler: Option<(Epoch, Shared<Round>, Bits)>,
    pass_overs: u32,
    /// Some host learned of a view that differs from the one in `views`.
    split: bool,
    /// Some survivor lacked a step that a new cut commits.
    cut_too_high: bool,
}

/// One thing that one host does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Turn {
    /// It gets the result of its next step.
    Compute,
    /// The same, and it tells only its quad.
    ComputeForQuad,
    /// It fetches a step below its cut from this host.
    Fetch(Host),
    /// An acknowledgement arrives.
    Ack(Ack),
    /// It wedges.
    Wedge,
    /// It hears what this host knows of the view change.
    Hear(Host),
    /// It sends the message that is held back.
    SendStraggler,
    /// That message arrives.
    HearStraggler,
    /// It no longer finds anybody silent.
    Relent,
    /// It gives up on the proposer.
    PassOver,
    /// It is told of this view.
    Learn(Epoch),
}

impl Model for Scenario {
    type State = Job;
    type Action = (Host, Turn);

    fn init_states(&self) -> Vec<Job> {
        let view = self.first_view();
        vec![Job {
            nodes: (0..HOSTS).map(|host| Shared::new(Node::new(self, host, &view))).collect(),
            views: Shared::new(vec![view]),
            acks: BTreeSet::new(),
            straggler: None,
            pass_overs: 0,
            split: false,
            cut_too_high: false,
        }]
    }

    fn actions(&self, job: &Job, actions: &mut Vec<(Host, Turn)>) {
        for (me, node) in (0..).zip(&job.nodes) {
            let mut may = |turn, possible: bool| actions.extend(possible.then_some((me, turn)));
            let (held, wedged) = (node.held(), node.wedged);
            let computes = node.commit.is_some() && (node.cut..self.steps).contains(&held);
            may(Turn::Compute, computes);
            may(Turn::ComputeForQuad, computes && self.quads);
            for &(epoch, place, ack) in &job.acks {
                may(Turn::Ack(ack), (epoch, place) == (node.epoch, self.places[me as usize]));
            }
            let agrees = wedged && node.agreement.is_some();
            let changes = (node.epoch as usize) < self.changes.len();
            let votes = job.views[node.epoch as usize].agent(me).is_some();
            may(Turn::Wedge, changes && votes && !wedged);
            for (host, other) in (0..).zip(&job.nodes).filter(|&(host, _)| host != me) {
                may(Turn::Fetch(host), held < node.cut.min(other.released));
                may(Turn::Hear(host), agrees && other.wedged && other.epoch == node.epoch);
            }
            let straggler = job.straggler.as_ref();
            may(Turn::SendStraggler, agrees && self.straggler && straggler.is_none());
            may(Turn::HearStraggler, agrees && straggler.is_some_and(|s| s.0 == node.epoch));
            may(Turn::Relent, agrees && self.relents);
            may(Turn::PassOver, agrees && job.pass_overs < self.pass_overs);
            (node.epoch + 1..job.views.len() as Epoch).for_each(|e| may(Turn::Learn(e), true));
        }
    }

    fn next_state(&self, before: &Job, (me, turn): (Host, Turn)) -> Option<Job> {
        let mut job = before.clone();
        job.take_turn(self, me as usize, turn)?;
        if !self.slow_acks {
            job.deliver_acks(self);
        }
        job.tidy(self);
        (job != *before).then_some(job)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each epoch has one view", |_, job: &Job| !job.split),
            Property::always("a step has the same result everywhere", |_, job: &Job| job.agrees()),
            Property::always("no released step is done again", |_, job: &Job| job.keeps_releases()),
            Property::always("survivors hold what a cut commits", |_, job: &Job| !job.cut_too_high),
            Property::always("acks commit what all hosts hold", |scenario: &Self, job: &Job| {
                !scenario.quads || job.can_commit(scenario)
            }),
            Property::sometimes("every change and step completes", |scenario: &Self, job: &Job| {
                let last = scenario.changes.len() as Epoch;
                job.nodes.iter().any(|node| node.epoch == last && node.released == scenario.steps)
            }),
        ]
    }
}

impl Job {
    fn take_turn(&mut self, scenario: &Scenario, me: usize, turn: Turn) -> Option<()> {
        let heard = match turn {
            Turn::Hear(host) | Turn::Fetch(host) => Some(self.nodes[host as usize].clone()),
            _ => None,
        };
        let node = self.nodes[me].edit();
        let (epoch, mut acks) = (node.epoch, Vec::new());
        match turn {
            Turn::Compute => acks = node.obtain(epoch, false),
            Turn::ComputeForQuad => acks = node.obtain(epoch, true),
            Turn::Fetch(_) => acks = node.obtain(heard?.results[node.results.len()], false),
            Turn::Ack(ack) => acks = node.commit.as_mut()?.edit().receive(ack),
            Turn::Wedge => {
                node.wedge(&self.views[epoch as usize], &scenario.changes[epoch as usize][me]);
            }
            Turn::Hear(_) => {
                let theirs = heard.as_ref()?.agreement.as_ref()?;
                node.hear(theirs.round(), theirs.silent())?;
            }
            Turn::SendStraggler => {
                let mine = node.agreement.as_ref()?;
                self.straggler =
                    Some((epoch, Shared::new(mine.round().clone()), mine.silent().clone()));
            }
            Turn::HearStraggler => {
                let (_, round, silent) = self.straggler.as_ref()?;
                node.hear(round, silent)?;
            }
            Turn::Relent => drop(node.agreement.as_mut()?.edit().set_silent(Bits::default())),
            Turn::PassOver => {
                node.agreement.as_mut()?.edit().pass_over_proposer();
                self.pass_overs += 1;
            }
            Turn::Learn(epoch) => node.install(scenario, &self.views[epoch as usize]),
        }
        node.release();
        self.acks.extend(acks.into_iter().map(|(place, ack)| (epoch, place, ack)));
        if matches!(
            turn,
            Turn::Wedge | Turn::Hear(_) | Turn::HearStraggler | Turn::Relent | Turn::PassOver
        ) {
            self.conclude(me);
        }
        Some(())
    }

    /// Lets a host's agreement act, and notes the view that it knows to be chosen. The host installs it in a later
    /// turn, so that others can still hear its last word.
    fn conclude(&mut self, me: usize) {
        let node = self.nodes[me].edit();
        let epoch = node.epoch as usize;
        let Some(agreement) = &mut node.agreement else { return };
        agreement.edit().act();
        let Some(change) = agreement.chosen() else { return };
        let (old, new) = (&self.views[epoch], change.apply(&self.views[epoch]));
        if let Some(known) = self.views.get(epoch + 1) {
            self.split |= *known != new;
            return;
        }
        let cut = new.cut(GroupId::WORLD);
        let survivors = (0..HOSTS).filter(|&host| old.has(host) && new.agent(host).is_some());
        let mut held = survivors.map(|host| self.nodes[host as usize].held());
        self.cut_too_high |= cut > old.cut(GroupId::WORLD) && held.any(|held| held < cut);
        self.views.edit().push(new);
    }

    fn deliver_acks(&mut self, scenario: &Scenario) {
        let receiver = |job: &Job, &(epoch, place, _): &(Epoch, u32, Ack)| {
            let host = scenario.places.iter().position(|&at| at == place)?;
            (job.nodes[host].epoch == epoch).then_some(host)
        };
        while let Some((host, sent)) = self.acks.iter().find_map(|a| Some((receiver(self, a)?, *a)))
        {
            self.acks.remove(&sent);
            self.take_turn(scenario, host, Turn::Ack(sent.2));
        }
    }

    /// Forgets what can have no more effect, so that states which differ only in that count as one.
    fn tidy(&mut self, scenario: &Scenario) {
        let newest = self.views.len() as Epoch - 1;
        let oldest = self.nodes.iter().map(|node| node.epoch).min().unwrap_or(newest);
        self.acks.retain(|&(epoch, ..)| epoch >= oldest);
        self.straggler.take_if(|(epoch, ..)| *epoch < oldest);
        for node in self.nodes.iter_mut().filter(|node| node.epoch < newest && !scenario.rivals) {
            if node.agreement.is_some() {
                node.edit().agreement = None;
            }
        }
    }

    /// Whether the acknowledgements that are on their way release every step that all hosts hold, if none has wedged yet.
    fn can_commit(&self, scenario: &Scenario) -> bool {
        self.nodes.iter().any(|node| node.wedged || node.epoch > 0) || {
            let mut job = self.clone();
            job.deliver_acks(scenario);
            let held = job.nodes.iter().map(|node| node.held()).min();
            job.nodes.iter().all(|node| Some(node.released) == held)
        }
    }

    fn releases(&self) -> impl Iterator<Item = &[Epoch]> {
        self.nodes.iter().map(|node| &node.results[..node.released as usize])
    }

    fn agrees(&self) -> bool {
        self.releases().all(|a| self.releases().all(|b| a.starts_with(b) || b.starts_with(a)))
    }

    fn keeps_releases(&self) -> bool {
        let kept = |(step, &epoch): (Step, &Epoch)| {
            self.views[epoch as usize + 1..].iter().all(|view| step < view.cut(GroupId::WORLD))
        };
        self.releases().all(|results| (0..).zip(results).all(kept))
    }
}
