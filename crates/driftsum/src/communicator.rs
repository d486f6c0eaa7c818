//! A rank's place in a group.

use std::fmt;
use std::sync::Arc;

use driftsum_protocol::{Group, GroupId, Rank, Ranks, Step};

use crate::options::Resolved;
use crate::session::Session;
use crate::{BoxError, Element, Error, Part, Result, SharedBuffer};

/// One rank's way into a group: the whole job, from [`init`](crate::init), or some of it, from
/// [`group`](Self::group).
///
/// Clones are cheap, and threads may use different groups at once. When the last communicator of a rank is dropped,
/// the rank [`close`](Self::close)s, or [`abort`](Self::abort)s if the thread is panicking.
#[derive(Clone)]
pub struct Communicator {
    presence: Arc<Presence>,
    pub(crate) seat: Seat,
}

/// A group, and this rank's number in it.
#[derive(Clone, Debug)]
pub(crate) struct Seat {
    pub group: GroupId,
    pub ranks: Arc<[Rank]>,
    pub index: usize,
}

/// Leaves the job when dropped. Handles and the background thread hold only the session, so they don't delay that.
struct Presence(Arc<Session>);

impl Drop for Presence {
    fn drop(&mut self) {
        self.0.leave(!std::thread::panicking() && self.0.drain().is_ok());
    }
}

impl Communicator {
    pub(crate) fn join(options: Resolved) -> Result<Communicator> {
        let ranks = Group::world(options.agent.settings.world_size).ranks;
        let seat = Seat { group: GroupId::WORLD, ranks, index: options.rank as usize };
        Ok(Communicator { presence: Arc::new(Presence(Session::join(options)?)), seat })
    }

    pub(crate) fn session(&self) -> &Arc<Session> {
        &self.presence.0
    }

    /// This rank's number in the group.
    pub fn rank(&self) -> Rank {
        self.seat.index as Rank
    }

    /// How many ranks the group has.
    pub fn world_size(&self) -> u32 {
        self.seat.ranks.len() as u32
    }

    /// The job's number for each of the group's ranks.
    pub fn ranks(&self) -> &[Rank] {
        &self.seat.ranks
    }

    /// The group's ranks by host, which fixes the order of additions.
    pub fn layout(&self) -> Vec<Vec<Rank>> {
        let index = |rank| self.seat.ranks.binary_search(rank).ok().map(|index| index as Rank);
        let layout = self.session().layout();
        let hosts = layout.iter().map(|host| host.iter().filter_map(index).collect::<Vec<_>>());
        let mut hosts: Vec<_> = hosts.filter(|host| !host.is_empty()).collect();
        hosts.sort_unstable();
        hosts
    }

    /// The step that this rank's next call to the group will be, from 0.
    pub fn step(&self) -> Step {
        self.session().step(self.seat.group)
    }

    /// How many of the group's steps have completed without this rank, and are still to be handed to it.
    ///
    /// While it is above 0, skip the next iteration's compute and just make its calls. They return what the others
    /// got, and their buffers never enter a sum. Once it has caught up, the rank becomes a member again by itself.
    pub fn lag(&self) -> u64 {
        self.session().lag(self.seat.group)
    }

    /// Whether this rank has been in the job from its start: it was not restarted, and has not rejoined.
    pub fn is_founder(&self) -> bool {
        self.session().is_founder()
    }

    /// How many ranks a step may lack.
    pub fn max_missing(&self) -> u32 {
        self.session().options.agent.settings.max_missing
    }

    /// The process id of this host's agent.
    pub fn agent_pid(&self) -> u32 {
        self.session().agent_pid()
    }

    /// A buffer in shared memory, which saves the copy of a call's input.
    pub fn empty<T: Element>(&self, len: usize) -> Result<SharedBuffer<T>> {
        self.session().check_process()?;
        self.session().shared.allocate(len)
    }

    /// A group of some of this group's ranks, with its own steps. It numbers them from 0 in ascending order.
    ///
    /// Only its own ranks make it, and that takes no communication. The `n`th group that one process makes of these
    /// ranks is the same as the `n`th that another makes.
    pub fn group(&self, ranks: &[Rank]) -> Result<Communicator> {
        self.named_group(ranks, "")
    }

    /// Like [`group`](Self::group), but counted apart from groups with other names.
    pub fn named_group(&self, ranks: &[Rank], name: &str) -> Result<Communicator> {
        let sorted: Ranks = ranks.iter().copied().collect();
        let refuse = |problem: String| Error::argument(format!("a group of {sorted} {problem}"));
        if sorted.0.len() != ranks.len() {
            return Err(refuse("names a rank twice".into()));
        }
        let in_job = |&rank: &Rank| self.seat.ranks.get(rank as usize).copied();
        let ranks: Option<Arc<[Rank]>> = sorted.0.iter().map(in_job).collect();
        let size = self.world_size();
        let ranks = ranks.ok_or_else(|| refuse(format!("does not fit among {size} ranks")))?;
        let index = sorted.0.binary_search(&self.rank()).map_err(|_| {
            refuse(format!("can't be made by rank {}. Only its own ranks make it", self.rank()))
        })?;
        let group = self.session().make_group(Group { ranks: ranks.clone(), name: name.into() })?;
        Ok(Communicator { presence: self.presence.clone(), seat: Seat { group, ranks, index } })
    }

    /// Until the guard is dropped, all this rank's calls, in any group, belong to one iteration.
    /// Outside one, each call is its own. Ranks are admitted and state is saved only between iterations.
    /// All ranks must enter the same iterations, since a newcomer finds its place by counting them.
    pub fn iteration(&self) -> Iteration {
        self.session().open_block();
        Iteration(self.session().clone())
    }

    /// Offers this rank's state to newcomers. `save` gives it as of the last iteration boundary.
    ///
    /// `save` runs on a thread of the user's, as it begins an iteration's first call or while it waits for any call.
    /// So change the state only after an iteration's last result is in. An error from `save` interrupts that call.
    pub fn share_state(
        &self,
        save: impl FnMut() -> Result<Vec<Part>, BoxError> + Send + 'static,
    ) -> Result<()> {
        self.session().share_state(Box::new(save))
    }

    /// Gives up all unfinished calls, and skips ahead to where the job is. If the agent has died, it starts another.
    ///
    /// A rank that started with the job, and has neither called nor been dropped, has missed nothing. For it this
    /// does nothing, so a program may call it on every start.
    ///
    /// If every agent of the job has died, it fails with `GroupLost`, and leaves the rank in a new run at step 0.
    pub fn rejoin(&self) -> Result<()> {
        self.session().rejoin(None)
    }

    /// Like [`rejoin`](Self::rejoin), but passes the parts that a live rank saved to `load`, and goes on from there.
    pub fn rejoin_with(&self, load: impl FnOnce(&[&[u8]]) -> Result<(), BoxError>) -> Result<()> {
        self.session().rejoin(Some(Box::new(load)))
    }

    /// Leaves the job on purpose, with all this rank's groups. Peers still get the results of steps that it called.
    ///
    /// Calls in flight get up to `patience` to complete, and then fail. The only error is an interrupt of that wait.
    pub fn close(&self) -> Result<()> {
        let drained = self.session().drain();
        self.session().leave(true);
        drained
    }

    /// Leaves the job at once, as if this process had crashed, so that the others expect a replacement.
    pub fn abort(&self) {
        self.session().leave(false);
    }
}

impl fmt::Debug for Communicator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_struct("Communicator");
        fields.field("rank", &self.rank()).field("world_size", &self.world_size()).finish()
    }
}

/// An open iteration: see [`Communicator::iteration`].
#[must_use = "the iteration ends when this is dropped"]
pub struct Iteration(Arc<Session>);

impl Drop for Iteration {
    fn drop(&mut self) {
        self.0.close_block();
    }
}

impl fmt::Debug for Iteration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Iteration")
    }
}
