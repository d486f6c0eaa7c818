//! Every way that one slice can take through a few hosts, on the code that ships.
//!
//! Ranks call in any order. A frame waits in its queue for any time before it is packed, and a message for any time
//! before it arrives, once or again. At any moment an owner may shed the slice, and the top row may move. A host may
//! believe anything about its neighbours, so it may or may not send a sum through a helper, or delegate a fan-out.
//!
//! A `Transfer` can't be cloned or hashed, which `stateright` would need. But a host is deterministic, and has far fewer
//! states than the job. So each state of a host gets a number, and its successors are found once, by replay.

mod host;

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::sync::Arc;

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};

use self::host::{Belief, Formula, Formulas, Input, Letter, Machine, sum_of};
use crate::collective::GroupView;
use crate::view::{Layout, View};
use crate::wire::{Frame, GroupMessage, Owner, Part, TopMoves, Way};
use crate::{AgentId, Group, GroupId, Host, Incarnation, PeerAddress, Step};

/// The grid has rows of 16. Place 64 is an extra column of the fourth row, which begins at 48.
const PLACES: u32 = 65;

/// The number of a host's state, or of a letter.
type Id = u32;

/// One state of one host.
struct Local {
    history: Vec<(Input<Id>, Belief)>,
    memory: Formulas,
    next_frames: BTreeMap<Host, Part>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    hosts: Vec<Id>,
    /// The letters on their way, ascending.
    network: Vec<Id>,
    /// How many more times an owner may shed the slice, and a letter may be repeated.
    sheds: u8,
    repeats: u8,
}

/// A host's next state, and the letters that it sends.
type Outcome = (Id, Vec<Id>);
/// A host's index, and what happens to it.
type Turn = (usize, Input<Id>);

struct Model {
    view: Arc<View>,
    hosts: Vec<Arc<GroupView>>,
    step: (Step, Way),
    sum: Formula,
    locals: Vec<Local>,
    letters: Vec<Letter>,
    /// The numbers of both, by their descriptions.
    ids: HashMap<String, Id>,
    outcomes: HashMap<(Id, Input<Id>), Rc<[Outcome]>>,
}

impl Model {
    /// The slice starts in column `step % 16` of one of the fullest rows: the first, or from step 16 on the second.
    fn new(places: &[Host], step: Step, sheds: u8, repeats: u8) -> (Model, State) {
        Model::of_group(PLACES, places, (step, Way::Owners), (sheds, repeats))
    }

    fn of_group(
        size: u32,
        places: &[Host],
        step: (Step, Way),
        (sheds, repeats): (u8, u8),
    ) -> (Model, State) {
        let address = |host: Host| PeerAddress {
            id: AgentId(host.into()),
            rack: None,
            order: Default::default(),
            rails: [([127, 0, 0, 1], 1).into()].into(),
        };
        let (agents, members) = (0..size)
            .map(|at| places.contains(&at).then(|| (address(at), Incarnation(0))).unzip())
            .unzip();
        let layout = Layout::new((0..size).map(|rank| vec![rank]).collect()).unwrap().into();
        let (unbroken, cuts) = Default::default();
        let view = View {
            origin: Default::default(),
            state: Default::default(),
            electors: Default::default(),
            seating: Default::default(),
            run: 0,
            epoch: 0,
            layout,
            agents,
            members,
            unbroken,
            closed: Default::default(),
            parting: Default::default(),
            borders: Default::default(),
            replicas: None,
            cuts,
        };
        let world = Group::world(size);
        let host = |&me| GroupView::new(&view, GroupId::WORLD, &world, me).unwrap().into();
        let hosts = places.iter().map(host).collect();
        let sum = sum_of(&Vec::from_iter(places.iter().map(|&at| (at, at.to_string()))));
        let (locals, letters, ids, outcomes) = Default::default();
        let mut model =
            Model { view: view.into(), hosts, step, sum, locals, letters, ids, outcomes };
        let first = |at| model.local(model.replay(at, &[]), Vec::new());
        let hosts = (0..places.len()).map(first).collect();
        (model, State { hosts, network: Vec::new(), sheds, repeats })
    }

    /// The states that can follow this one, or else the promise that it breaks.
    fn successors(&mut self, state: &State) -> Result<Vec<(Turn, State)>, &'static str> {
        let locals = || state.hosts.iter().map(|&id| &self.locals[id as usize]);
        if locals().flat_map(|it| &it.memory.stored).any(|result| *result != self.sum) {
            return Err("a result is the exact sum");
        }
        let mut completions = locals().map(|it| it.memory.completions);
        let is_repeated = match self.step.1 {
            Way::Owners => completions.sum::<u32>() > 1,
            _ => completions.any(|of_a_host| of_a_host > 1),
        };
        if is_repeated {
            return Err("a slice is completed once");
        }
        let mut turns = self.turns_due(state);
        if turns.is_empty() && locals().any(|it| it.memory.stored.len() != 1) {
            return Err("every host gets the result");
        }
        for at in 0..self.hosts.len() {
            turns.extend((self.hosts[at].row.rows.len() > 1).then_some((at, Input::ShedTop)));
            turns.extend((state.sheds > 0).then_some((at, Input::Shed)));
        }
        let mut successors = Vec::new();
        for turn @ (at, input) in turns {
            for (local, sent) in self.outcomes(at, state.hosts[at], input).iter() {
                let mut next = state.clone();
                next.hosts[at] = *local;
                next.network.extend(sent);
                next.network.sort_unstable();
                next.sheds -= u8::from(input == Input::Shed);
                if let Input::Receive(letter) = input {
                    if let Some(repeats) = next.repeats.checked_sub(1) {
                        successors.push((turn, State { repeats, ..next.clone() }));
                    }
                    next.network.remove(next.network.binary_search(&letter).unwrap());
                }
                successors.push((turn, next));
            }
        }
        Ok(successors)
    }

    /// What must happen sooner or later.
    fn turns_due(&self, state: &State) -> Vec<Turn> {
        let mut turns = Vec::new();
        for (at, &id) in state.hosts.iter().enumerate() {
            let Local { history, next_frames, .. } = &self.locals[id as usize];
            let has_called = history.iter().any(|it| it.0 == Input::Call);
            turns.extend((!has_called).then_some((at, Input::Call)));
            turns.extend(next_frames.keys().map(|&to| (at, Input::Pack(to))));
            // Nothing that a host learns changes or withdraws a queued result. So its wait in the queue is as good as
            // a wait in the network, and needs no interleavings of its own.
            let is_result = |it: &(&Host, &Part)| matches!(it.1, Part::Result { .. });
            if let Some((&to, _)) = next_frames.iter().find(is_result) {
                return vec![(at, Input::Pack(to))];
            }
        }
        for &letter in &state.network {
            let to = self.letters[letter as usize].to;
            let at = self.hosts.iter().position(|it| it.me == to).expect("it takes part");
            turns.push((at, Input::Receive(letter)));
        }
        turns.dedup();
        turns
    }

    /// What an input can do to a host, over all that the host may believe.
    fn outcomes(&mut self, at: usize, local: Id, input: Input<Id>) -> Rc<[Outcome]> {
        if let Some(known) = self.outcomes.get(&(local, input)) {
            return known.clone();
        }
        let mut outcomes = Vec::new();
        for idle in Vec::from_iter(self.hosts[at].neighbours()) {
            for (is_behind, has_slow_contacts) in [(false, false), (true, false), (false, true)] {
                let belief = Belief { idle, is_behind, has_slow_contacts };
                let mut history = self.locals[local as usize].history.clone();
                let mut machine = self.replay(at, &history);
                let sent = machine.handle(self.resolve(input), belief);
                if sent.is_empty() && matches!(input, Input::Shed | Input::ShedTop) {
                    continue;
                }
                history.push((input, belief));
                let sent = sent.into_iter().map(|letter| self.letter(letter)).collect();
                outcomes.push((self.local(machine, history), sent));
            }
        }
        outcomes.sort_unstable();
        outcomes.dedup();
        self.outcomes.entry((local, input)).or_insert(outcomes.into()).clone()
    }

    fn replay(&self, at: usize, history: &[(Input<Id>, Belief)]) -> Machine {
        let mut machine = Machine::new(&self.view, &self.hosts[at], self.step);
        history.iter().for_each(|&(input, it)| drop(machine.handle(self.resolve(input), it)));
        machine
    }

    fn resolve(&self, input: Input<Id>) -> Input<&Letter> {
        match input {
            Input::Receive(letter) => Input::Receive(&self.letters[letter as usize]),
            Input::Pack(to) => Input::Pack(to),
            Input::Call => Input::Call,
            Input::Shed => Input::Shed,
            Input::ShedTop => Input::ShedTop,
        }
    }

    fn local(&mut self, machine: Machine, history: Vec<(Input<Id>, Belief)>) -> Id {
        let memory = machine.memory.clone();
        let (text, next_frames) = machine.into_description();
        *self.ids.entry(text).or_insert_with(|| {
            self.locals.push(Local { history, memory, next_frames });
            self.locals.len() as Id - 1
        })
    }

    fn letter(&mut self, letter: Letter) -> Id {
        *self.ids.entry(format!("{letter:?}")).or_insert_with(|| {
            self.letters.push(letter);
            self.letters.len() as Id - 1
        })
    }

    fn fail(&self, promise: &str, path: &[Turn]) -> ! {
        let line = |&(at, input): &Turn| {
            format!("host {}: {:?}\n", self.hosts[at].me, self.resolve(input))
        };
        panic!("\nbroken: {promise}\n{}", String::from_iter(path.iter().map(line)));
    }

    /// Depth first. `is_on_path` has every state so far, and says which of them lead to this one.
    fn visit(&mut self, state: State, path: &mut Vec<Turn>, is_on_path: &mut HashMap<State, bool>) {
        match is_on_path.get(&state) {
            Some(true) => self.fail("no message goes round for ever", path),
            Some(false) => return,
            None => is_on_path.insert(state.clone(), true),
        };
        for (turn, next) in self.successors(&state).unwrap_or_else(|it| self.fail(it, path)) {
            path.push(turn);
            self.visit(next, path, is_on_path);
            path.pop();
        }
        is_on_path.insert(state, false);
    }

    /// Beliefs steer the code only as long as its heuristics stay much as they are. This notices if they don't.
    fn assert_sent(&self, texts: &[&str]) {
        for text in texts {
            let is_sent = self.letters.iter().any(|it| format!("{it:?}").contains(text));
            assert!(is_sent, "no message had {text:?}");
        }
    }
}

/// Visits every state of the hosts in these places.
fn explore(places: &[Host], step: Step, sheds: u8, repeats: u8) -> Model {
    let ((mut model, first), mut seen) = (Model::new(places, step, sheds, repeats), HashMap::new());
    model.visit(first, &mut Vec::new(), &mut seen);
    println!("{} states", seen.len());
    model
}

#[test]
fn the_top_row_moves_while_messages_are_repeated() {
    explore(&[0, 16, 32], 0, 0, 4).assert_sent(&["top: Some(1)", "top: Some(2)"]);
}

#[test]
fn owners_move_back_and_forth_while_messages_are_repeated() {
    explore(&[0, 1, 16, 32], 0, 2, 2).assert_sent(&["version: 2"]);
}

#[test]
fn the_top_row_moves_while_owners_do() {
    explore(&[0, 1, 16, 17, 32], 0, 1, 0).assert_sent(&["version: 1 }, top: Some(1)"]);
}

#[test]
fn the_top_row_moves_to_a_row_with_an_extra_column() {
    explore(&[0, 1, 16, 48, 64], 0, 0, 0).assert_sent(&["Row { row: 4 }", "top: Some(3)"]);
}

#[test]
fn the_top_row_moves_from_a_row_with_an_extra_column() {
    explore(&[0, 1, 16, 48, 64], 16, 1, 0).assert_sent(&["Row { row: 4 }", "top: Some(0)"]);
}

#[test]
fn a_swap_gives_every_host_the_sum_whoever_is_absent() {
    for (places, repeats) in [(&[1, 2, 3][..], 3), (&[0, 1, 5, 7], 1), (&[3, 4, 9, 12], 1)] {
        let (mut model, first) = Model::of_group(16, places, (0, Way::Swap), (1, repeats));
        model.visit(first, &mut Vec::new(), &mut HashMap::new());
        model.assert_sent(&[if places.len() == 3 { "Leaf" } else { "Quad { first: 4 }" }]);
    }
}

/// Too large to explore, so these are random walks.
#[test]
fn full_rows_and_an_extra_column_survive_many_moves_and_repeats() {
    let mut rng = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
    let mut below = |limit: usize| rng.next_u32() as usize % limit;
    for places in [&[0, 1, 16, 17, 48, 64][..], &[0, 1, 2, 16, 17, 18, 33, 48, 49, 64]] {
        let (mut model, first) = Model::new(places, 0, 0, 0);
        for _ in 0..1000 {
            let (sheds, repeats) = (below(7) as u8, below(30) as u8);
            let (mut state, mut path) = (State { sheds, repeats, ..first.clone() }, Vec::new());
            // An even choice would hardly ever hold one message back for long. So each turn keeps a weight of its own.
            let mut weights = HashMap::new();
            loop {
                let next = model.successors(&state).unwrap_or_else(|it| model.fail(it, &path));
                let drawn = next.into_iter().max_by_key(|(turn, _)| {
                    let weight = *weights.entry(*turn).or_insert_with(|| 16 << below(12));
                    below(weight)
                });
                let Some((turn, next)) = drawn else { break };
                path.push(turn);
                state = next;
                if path.len() > 10_000 {
                    model.fail("no message goes round for ever", &path);
                }
            }
        }
        model.assert_sent(&["top: Some(3)", "Row { row: 4 }", "version: 3 }, top: Some(1)"]);
    }
}

/// A peer that lies can spoil the sum, but must not make a host panic or loop.
#[test]
fn a_host_survives_any_news_and_any_sums() {
    let mut rng = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
    let (model, _) = Model::new(&[0, 1, 16, 17, 32, 48, 64], 0, 0, 0);
    for at in (0..model.hosts.len()).cycle().take(2000) {
        let mut machine = model.replay(at, &[]);
        let (to, header) = (model.hosts[at].me, machine.transfer.header);
        let belief = Belief { idle: 1, is_behind: false, has_slow_contacts: to % 2 == 0 };
        for _ in 0..50 {
            let mut any = || [0, 0, 0, 1, 2, 3, 4, 16, 200, u32::MAX][rng.next_u32() as usize % 10];
            let (slice, top, place) = (any(), any() as u8, any() as u8);
            let owner = Owner { column: any() as u8, version: any() as u8 };
            let frame = |part, top| GroupMessage::Frame(header, Frame { slice, part, owner, top });
            let news = TopMoves { moves: [(slice, top); 2].into(), tell_row: place == 0 };
            let message = match any() {
                0 => frame(Part::Row { row: place }, None),
                1 | 2 => frame(Part::Row { row: place }, Some(top)),
                3 | 4 => frame(Part::Leaf { column: place }, Some(top)),
                _ => GroupMessage::TopMoved(header, news),
            };
            let value = (any() == 0).then(Formula::new);
            machine.handle(Input::Receive(&Letter { to, message, value }), belief);
        }
    }
}
