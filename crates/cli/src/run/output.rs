//! Copies a rank's output to ours in whole lines, each marked with the rank.
//!
//! Whoever reads our output may stop, as a log collector does whose node has failed. That must stop neither the launcher
//! nor the ranks. So threads write the lines from a queue. A slow reader slows the ranks down, as with any pipe. But if the
//! queue is full and the reader takes nothing, lines are dropped and counted.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A pipe holds this much, and a longer line is broken.
const CHUNK_BYTES: usize = 64 * 1024;

/// Lines are written in pieces of about this size, so that even a slow reader is seen to make progress.
const PIECE_BYTES: usize = 4096;

const QUEUE_BYTES: usize = 16 << 20;

/// How long ranks wait for a reader that takes nothing. It is well below any sensible `patience`.
const STALLED_AFTER: Duration = Duration::from_millis(500);

/// How often to look whether a full queue has room.
const RETRY_EVERY: Duration = Duration::from_millis(10);

/// The queues of standard output and standard error. If those are one file they share a queue, which keeps lines in order.
static QUEUES: LazyLock<[Arc<Queue>; 2]> = LazyLock::new(|| {
    let file = |it: BorrowedFd| rustix::fs::fstat(it).map(|stat| (stat.st_dev, stat.st_ino));
    let errors = Queue::start(io::stderr());
    let is_shared = file(io::stdout().as_fd()) == file(io::stderr().as_fd());
    [if is_shared { errors.clone() } else { Queue::start(io::stdout()) }, errors]
});

/// Where lines are copied to.
#[derive(Clone, Copy)]
pub enum Sink {
    Stdout,
    Stderr,
}

impl Sink {
    /// Queues whole lines. It never waits.
    pub fn write(self, prefix: &str, lines: &[u8]) {
        let queue = &QUEUES[self as usize];
        let mut backlog = queue.lock();
        let is_dropping = backlog.is_full() && backlog.is_stalled(STALLED_AFTER);
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            match is_dropping {
                true => backlog.dropped += 1,
                false => backlog.push(prefix, line),
            }
        }
        queue.changed.notify_all();
    }

    /// Whether ranks should wait before they write more.
    fn is_busy(self) -> bool {
        let backlog = QUEUES[self as usize].lock();
        backlog.is_full() && !backlog.is_stalled(STALLED_AFTER)
    }
}

/// Waits until all is written, or a reader has taken nothing for `patience`.
pub fn flush(patience: Duration) {
    for queue in QUEUES.iter() {
        let mut backlog = queue.lock();
        while backlog.bytes > 0 && !backlog.is_stalled(patience) {
            let woken = queue.changed.wait_timeout(backlog, RETRY_EVERY);
            backlog = woken.unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}

#[derive(Default)]
struct Queue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

#[derive(Default)]
struct Backlog {
    pieces: VecDeque<Vec<u8>>,
    /// Includes the piece that is being written.
    bytes: usize,
    dropped: u64,
    writing_since: Option<Instant>,
}

impl Backlog {
    fn push(&mut self, prefix: &str, line: &[u8]) {
        let parts = [prefix.as_bytes(), line.strip_suffix(b"\n").unwrap_or(line), b"\n"];
        let bytes = parts.iter().map(|it| it.len()).sum::<usize>();
        match self.pieces.back_mut().filter(|piece| piece.len() + bytes <= PIECE_BYTES) {
            Some(piece) => parts.iter().for_each(|part| piece.extend_from_slice(part)),
            None => self.pieces.push_back(parts.concat()),
        }
        self.bytes += bytes;
    }

    fn is_full(&self) -> bool {
        self.bytes >= QUEUE_BYTES
    }

    fn is_stalled(&self, limit: Duration) -> bool {
        self.writing_since.is_some_and(|since| since.elapsed() >= limit)
    }
}

impl Queue {
    fn start(mut file: impl Write + Send + 'static) -> Arc<Queue> {
        let queue = Arc::new(Queue::default());
        let shared = queue.clone();
        std::thread::spawn(move || {
            loop {
                let piece = shared.take();
                // The job goes on even if the reader has gone.
                let _ = file.write_all(&piece);
                shared.finish(piece.len());
            }
        });
        queue
    }

    fn lock(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take(&self) -> Vec<u8> {
        let woken = self.changed.wait_while(self.lock(), |it| it.pieces.is_empty());
        let mut backlog = woken.unwrap_or_else(PoisonError::into_inner);
        backlog.writing_since = Some(Instant::now());
        backlog.pieces.pop_front().expect("the wait has ended")
    }

    fn finish(&self, bytes: usize) {
        let mut backlog = self.lock();
        (backlog.bytes, backlog.writing_since) = (backlog.bytes - bytes, None);
        if let dropped @ 1.. = std::mem::take(&mut backlog.dropped) {
            let text = format!("{dropped} lines were dropped here, since nobody read them");
            backlog.push(super::PREFIX, text.as_bytes());
        }
        self.changed.notify_all();
    }
}

/// The pipes that are being copied.
#[derive(Default)]
pub struct Relays(Vec<OutputPipe>);

impl Relays {
    /// Makes a pipe whose lines go to `sink`.
    pub fn open(&mut self, sink: Sink, prefix: &str) -> io::Result<PipeWriter> {
        let (pipe, writer) = io::pipe()?;
        self.adopt(pipe, sink, prefix)?;
        Ok(writer)
    }

    /// The same for a pipe that exists.
    pub fn adopt(&mut self, pipe: PipeReader, sink: Sink, prefix: &str) -> io::Result<()> {
        rustix::io::ioctl_fionbio(&pipe, true)?;
        self.0.push(OutputPipe { pipe, sink, prefix: prefix.to_owned(), unfinished: Vec::new() });
        Ok(())
    }

    /// Copies lines until there is other input, or for at most `limit`. It may return sooner.
    pub fn copy_until<'a>(
        &mut self,
        others: impl Iterator<Item = BorrowedFd<'a>>,
        limit: Option<Duration>,
    ) -> io::Result<()> {
        // A pipe is left unread while our own reader is behind.
        let is_busy = [Sink::Stdout, Sink::Stderr].map(Sink::is_busy);
        let is_read = |it: &OutputPipe| !is_busy[it.sink as usize];
        let limit = if is_busy.contains(&true) { Some(RETRY_EVERY) } else { limit };
        let limit = limit.and_then(|limit| Timespec::try_from(limit).ok());
        let pipes = self.0.iter().filter(|it| is_read(it));
        let mut watched = Vec::from_iter(pipes.map(|it| PollFd::new(&it.pipe, PollFlags::IN)));
        for other in others {
            watched.push(PollFd::from_borrowed_fd(other, PollFlags::IN));
        }
        rustix::io::retry_on_intr(|| poll(&mut watched, limit.as_ref()))?;
        let mut ready =
            Vec::from_iter(watched.iter().map(|it| !it.revents().is_empty())).into_iter();
        self.0.retain_mut(|it| !is_read(it) || ready.next() != Some(true) || it.pump());
        Ok(())
    }

    /// Copies what the pipes hold now, so that it comes before our own messages about an exit.
    pub fn catch_up(&mut self) {
        self.0.retain_mut(OutputPipe::pump);
    }
}

struct OutputPipe {
    pipe: PipeReader,
    sink: Sink,
    prefix: String,
    unfinished: Vec<u8>,
}

impl OutputPipe {
    /// Copies what the pipe holds now, without waiting. Returns whether it is still open.
    fn pump(&mut self) -> bool {
        let mut chunk = [0; CHUNK_BYTES];
        match self.pipe.read(&mut chunk) {
            Ok(0) => return false,
            Ok(count) => self.unfinished.extend_from_slice(&chunk[..count]),
            Err(e) => return matches!(e.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted),
        }
        match self.unfinished.iter().rposition(|&byte| byte == b'\n') {
            Some(last) => self.emit(last + 1),
            None if self.unfinished.len() >= CHUNK_BYTES => self.emit(self.unfinished.len()),
            None => {}
        }
        true
    }

    fn emit(&mut self, count: usize) {
        self.sink.write(&self.prefix, self.unfinished.drain(..count).as_slice());
    }
}

impl Drop for OutputPipe {
    fn drop(&mut self) {
        self.emit(self.unfinished.len());
    }
}
