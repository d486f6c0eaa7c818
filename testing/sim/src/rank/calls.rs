//! A rank's unanswered calls, and the copying of their bytes to and from shared memory.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use driftsum_protocol::client::Binding;
use driftsum_protocol::local::{Completed, Request};
use driftsum_protocol::{GroupId, Sizes, Step, Time};

use crate::memory::{Call, Simulated};
use crate::program::{Program, splits};

struct Unanswered<M: Simulated> {
    call: Call,
    binding: Binding,
    input: M::Input,
    /// How many bytes it gets back.
    output: u64,
    /// The agent's attempt at the step that early results were copied from, and how many bytes.
    copied: (u64, u64),
}

/// A call whose input is still being copied.
struct Filling<M: Simulated> {
    call: Call,
    id: GroupId,
    number: Step,
    input: M::Input,
    filled: u64,
    bytes: u64,
}

pub struct Calls<M: Simulated> {
    /// Each sequence's unanswered calls, oldest first.
    queues: BTreeMap<GroupId, VecDeque<Unanswered<M>>>,
    filling: Option<Filling<M>>,
    /// When the rank will have copied all the results that it has been told of.
    pub copied_at: Time,
}

impl<M: Simulated> Calls<M> {
    pub fn new() -> Self {
        Calls { queues: BTreeMap::new(), filling: None, copied_at: Time::ZERO }
    }

    pub fn unanswered(&self) -> impl Iterator<Item = (Binding, &Call)> {
        self.queues.values().flatten().map(|it| (it.binding, &it.call))
    }

    /// Makes a call. Its input is then copied chunk by chunk, unless copying takes no time.
    pub fn make(&mut self, binding: Binding, call: Call, program: &Program) -> Request<M::Input> {
        let group = &program.groups[call.step.group];
        let (index, ranks) = (group.index_of(call.rank).expect("its own group"), group.ranks.len());
        let (signature, splits) = (call.signature, splits(&call.signature, index, ranks));
        let Sizes { input: bytes, output } =
            signature.sizes(index, ranks, &splits).expect("it fits");
        let filled = if program.copy_time(bytes).is_zero() { bytes } else { 0 };
        let input = M::input(call, bytes);
        M::set_valid(&input, filled);
        let Binding { group: id, step: number, .. } = binding;
        let unanswered = Unanswered { call, binding, input: input.clone(), output, copied: (0, 0) };
        self.queues.entry(id).or_default().push_back(unanswered);
        self.filling = Some(Filling { call, id, number, input: input.clone(), filled, bytes });
        Request::Call { group: id, step: number, signature, splits, input, filled }
    }

    /// How long the next chunk of the latest call's input takes to copy. Gives the call once there is none.
    pub fn next_chunk(&mut self, program: &Program) -> Result<Duration, Call> {
        let Filling { call, filled, bytes, .. } = *self.filling.as_ref().expect("a call has begun");
        match program.copy_chunk_bytes.min(bytes - filled) {
            0 => Err(call),
            chunk => Ok(program.copy_time(chunk)),
        }
    }

    /// Reports that the next chunk of the input has been copied.
    pub fn fill(&mut self, program: &Program) -> Request<M::Input> {
        let filling = self.filling.as_mut().expect("a call has begun");
        filling.filled = filling.bytes.min(filling.filled + program.copy_chunk_bytes);
        M::set_valid(&filling.input, filling.filled);
        Request::Filled { group: filling.id, step: filling.number, filled: filling.filled }
    }

    /// Copies part of a result before its step commits. `None` if there is no such unanswered call.
    pub fn copy_early(
        &mut self,
        now: Time,
        (id, number): (GroupId, Step),
        attempt: u64,
        bytes: &Range<u64>,
        program: &Program,
    ) -> Option<Call> {
        let Unanswered { call, copied, .. } =
            self.queues.get_mut(&id)?.iter_mut().find(|it| it.binding.step == number)?;
        let length = bytes.end - bytes.start;
        *copied = (attempt, if copied.0 == attempt { copied.1 + length } else { length });
        self.copied_at = self.copied_at.max(now) + program.copy_time(length);
        Some(*call)
    }

    /// Takes a sequence's oldest call, with its number, and copies what is left of its result.
    pub fn answer(
        &mut self,
        now: Time,
        id: GroupId,
        completed: Option<&Completed<M::Buffer>>,
        program: &Program,
    ) -> Option<(Call, Step)> {
        let Unanswered { call, binding, input, output, copied } =
            self.queues.get_mut(&id)?.pop_front()?;
        M::set_valid(&input, 0);
        if let Some(completed) = completed {
            let early = if copied.0 == completed.attempt { copied.1 } else { 0 };
            let rest = program.copy_time(output.saturating_sub(early));
            self.copied_at = self.copied_at.max(now) + rest;
        }
        Some((call, binding.step))
    }

    /// Drops all unanswered calls.
    pub fn forget(&mut self) {
        self.queues.clear();
    }

    /// An attempt is over, and the application may write to the inputs of its calls again.
    pub fn reclaim_inputs(&self) {
        let unanswered = self.queues.values().flatten();
        unanswered.for_each(|it| M::set_valid(&it.input, 0));
    }
}
