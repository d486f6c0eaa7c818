//! Real threads and sockets, through any sequence of work and idle spells. The clock is ours, so no test waits for it.

use std::io::{Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use driftsum_protocol::Time;
use proptest::prelude::*;

use super::{Cores, KEEP_FOR, Key, Pool, Watched, Workers};
use crate::poller::{Interest, Poller, Source};

/// Only a hang takes this long.
const HANG: Duration = Duration::from_secs(30);

/// A socket in the pool, which counts the bytes that are read from it.
struct Socket {
    key: Key,
    stream: UnixStream,
    read: AtomicUsize,
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Watched for Socket {
    fn ready(&self, pool: &Pool, _hung_up: bool) {
        self.read.fetch_add((&self.stream).read(&mut [0; 64]).unwrap_or(0), SeqCst);
        pool.watch_again(self.key, self, Interest::READ).unwrap();
    }
}

#[derive(Clone, Copy, Debug)]
enum Move {
    /// Load enough for this many workers, and then this many tasks.
    Work { workers: usize, tasks: usize },
    /// Long enough for the workers to be dismissed.
    Idle,
    /// A byte comes on the socket.
    Receive,
    /// Waits for everything that is due.
    Settle,
}

/// An event loop with nothing in it but the workers.
struct Loop {
    poller: Poller,
    workers: Workers,
    now: Time,
    socket: Arc<Socket>,
    peer: UnixStream,
    sent: usize,
    tasks_added: usize,
    tasks_run: Arc<AtomicUsize>,
}

impl Loop {
    fn new(most_workers: u32) -> Loop {
        let (poller, (stream, peer)) = (Poller::new().unwrap(), UnixStream::pair().unwrap());
        let cores = Cores::find((most_workers + 1).try_into().ok(), &[]);
        let workers = Workers::new(poller.registry.clone(), cores).unwrap();
        stream.set_nonblocking(true).unwrap();
        let socket = Arc::new(Socket { key: workers.pool.new_key(), stream, read: 0.into() });
        workers.pool.watch(socket.key, socket.clone(), Interest::READ).unwrap();
        let (now, sent, tasks_added, tasks_run) = Default::default();
        Loop { poller, workers, now, socket, peer, sent, tasks_added, tasks_run }
    }

    fn make(&mut self, next: Move) {
        match next {
            Move::Work { workers, tasks } => {
                let (began, turn) = (self.now, Duration::from_millis(20));
                self.now += turn;
                self.workers.observe(Duration::ZERO, began, self.now, workers * 12_500_000);
                assert!(self.workers.count() > 0);
                for run in std::iter::repeat_n(self.tasks_run.clone(), tasks) {
                    self.workers.add(None, move || _ = run.fetch_add(1, SeqCst));
                }
                self.tasks_added += tasks;
                self.workers.submit();
            }
            Move::Idle => {
                self.now += 2 * KEEP_FOR;
                self.workers.sweep(self.now);
                assert_eq!(self.workers.count(), 0);
            }
            Move::Receive => self.sent += self.peer.write(&[0]).unwrap(),
            Move::Settle => self.settle(),
        }
        self.turn(Duration::ZERO);
    }

    fn turn(&mut self, longest: Duration) {
        let mut ready = Vec::new();
        self.poller.wait(Some(self.poller.now() + longest), &mut ready).unwrap();
        if ready.iter().any(|ready| ready.source == Source::Pool) {
            self.workers.serve_sockets();
        }
    }

    fn settle(&mut self) {
        let barrier = self.workers.submit();
        self.until("every task runs", |it| it.workers.has_passed(barrier));
        assert_eq!(self.tasks_run.load(SeqCst), self.tasks_added);
        self.until("every byte is read", |it| it.socket.read.load(SeqCst) == it.sent);
        // Each thread has a reference to the pool, and so has the loop.
        let threads = |it: &Loop| Arc::strong_count(&it.workers.pool) - 1;
        self.until("every dismissed worker ends", |it| threads(it) == it.workers.count());
        // Give the last worker time to fall asleep on the sockets.
        self.turn(Duration::from_millis(1));
    }

    fn until(&mut self, what: &str, condition: impl Fn(&mut Loop) -> bool) {
        let deadline = self.poller.now() + HANG;
        while !condition(self) {
            assert!(self.poller.now() < deadline, "waited in vain until {what}");
            self.turn(Duration::from_millis(1));
        }
    }
}

fn any_move() -> impl Strategy<Value = Move> {
    let work = (1..4usize, 0..6usize).prop_map(|(workers, tasks)| Move::Work { workers, tasks });
    prop_oneof![work, Just(Move::Idle), Just(Move::Receive), Just(Move::Settle)]
}

proptest! {
    // A failing case takes `HANG`, which is too long to shrink it.
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn no_task_byte_or_thread_is_left_behind(
        most_workers in 1..4u32,
        moves in prop::collection::vec(any_move(), 0..40),
    ) {
        let mut the_loop = Loop::new(most_workers);
        moves.into_iter().chain([Move::Settle, Move::Idle, Move::Settle]).for_each(|next| the_loop.make(next));
    }
}
