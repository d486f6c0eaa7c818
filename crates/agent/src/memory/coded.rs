//! The compressed forms in which values travel.
//!
//! The node only says how a value is to be coded. The thread that writes the frame does the work, just after any sum.
//! Until then the frame counts at the size that others of its kind have lately had.
//!
//! A coded form is a value of its own, whose CRC the frame carries. Inside it is the CRC that the raw value was made
//! with, which the receiver checks after decoding. So a bit that flips before, during or after either coder's work
//! breaks the lane. The sender then checks both forms, and codes the value afresh: see [`corruption`].

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, Mutex};

use driftsum_ipc::checksum::crc;
use driftsum_protocol::{Coder, Coding, PayloadKind};

use super::{Block, Value, corruption};
use crate::coding::{self, CODERS, Coded, Layout};
use crate::lock;

/// A payload goes as it is, unless coding saves one byte in this many.
const LEAST_SAVING: usize = 32;

/// After so many payloads of a kind in a row have failed to shrink, only one in as many is tried.
const FAILURES: u32 = 16;

/// No call reserves memory for the coded forms that wait for a slow receiver. Past this, each receiver's is made anew.
const MOST_KEPT_BYTES: usize = 32 << 20;
static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// By kind of payload, coder and layout. The last layout stands for plain bytes.
static RECENT: [[[Recent; Layout::ALL.len() + 1]; CODERS.len()]; 4] =
    [const { [const { [const { Recent::new() }; _] }; _] }; _];

/// How one clone of a value travels.
#[derive(Clone, Default)]
pub(super) enum Form {
    #[default]
    Raw,
    /// It came in so many bytes, and is not to be passed on.
    Arrived(u32),
    /// Its clones share their coded forms. This one is to be coded if it has a method.
    Shared(Arc<Forms>, Option<Method>),
    /// It is itself a coded form.
    Coded,
}

#[derive(Clone, Copy)]
pub(super) struct Method {
    coder: Coder,
    /// Nothing for plain bytes.
    layout: Option<Layout>,
    kind: PayloadKind,
}

/// What each coder has made of one value.
#[derive(Default)]
pub(super) struct Forms {
    /// The size on the wire, or 0 until the coder has been tried. The event loop reads these, and must not wait.
    sizes: [AtomicU32; CODERS.len()],
    /// Locked while a form is made, so that other threads wait for it instead of making it again.
    kept: Mutex<[Option<Kept>; CODERS.len()]>,
}

/// A coded form that counts towards [`KEPT_BYTES`].
struct Kept {
    value: Value,
    /// Its block may be as large as the raw value's.
    raw_bytes: usize,
    /// The count of [`corruption::suspicions`] before it was made.
    suspicions: u32,
}

/// How payloads of one kind have lately shrunk. Threads may overwrite each other's updates, which loses only a sample.
struct Recent {
    /// An EWMA of the share that was saved, in 65,536ths.
    saving: AtomicU32,
    /// How many in a row have not shrunk, and how many have been asked for since that reached [`FAILURES`].
    failures: AtomicU32,
    asked: AtomicU32,
}

impl Value {
    /// See [`driftsum_protocol::Memory::share_coding`].
    pub(super) fn share_coding(&mut self) {
        if !matches!(self.form, Form::Shared(..)) {
            self.form = Form::Shared(Arc::default(), None);
        }
    }

    /// See [`driftsum_protocol::Memory::set_coding`].
    pub fn set_coding(&mut self, coding: Option<Coding>) {
        let method = coding
            .map(|Coding { coder, dtype, kind }| Method { coder, layout: Layout::of(dtype), kind })
            .filter(|method| method.recent().is_worth_trying());
        self.form = match std::mem::take(&mut self.form) {
            _ if method.is_none() => Form::Raw,
            Form::Shared(forms, _) => Form::Shared(forms, method),
            _ => Form::Shared(Arc::default(), method),
        };
    }

    /// See [`driftsum_protocol::Memory::wire_bytes`].
    pub(super) fn wire_bytes(&self) -> usize {
        match &self.form {
            Form::Arrived(bytes) => *bytes as usize,
            Form::Shared(forms, Some(method)) => match forms.size(method.coder) {
                0 => method.recent().guess(self.size()),
                bytes => bytes,
            },
            _ => self.size(),
        }
    }

    /// Whether the bytes are a coded form.
    pub fn is_coded(&self) -> bool {
        matches!(self.form, Form::Coded)
    }

    /// Turns a frame's payload into its coded form, if it is to have one and that is shorter. A second call does nothing.
    pub fn code(&mut self) {
        let Form::Shared(_, Some(method)) = self.form else { return };
        let Form::Shared(forms, _) = std::mem::take(&mut self.form) else { unreachable!() };
        let suspicions = corruption::suspicions();
        let kept = &mut lock(&forms.kept)[method.coder as usize];
        // A form that was damaged while it was made has a CRC that fits it, and would be refused for ever.
        if let Some(mut suspect) = kept.take_if(|kept| kept.suspicions != suspicions)
            && suspect.value.checksum() != crc(suspect.value.bytes())
        {
            corruption::stop(corruption::Damage::Value);
        }
        if let Some(kept) = kept {
            *self = kept.value.clone();
        } else if forms.size(method.coder) != self.size() {
            let coded = self.encode(method);
            let bytes = coded.as_ref().map_or(self.size(), Value::size);
            method.recent().observe(self.size(), bytes);
            forms.sizes[method.coder as usize].store(bytes as u32, Relaxed);
            // A leaf goes to one host, so its block is better used again while it is in the cache.
            if method.kind != PayloadKind::Leaf {
                *kept = coded.clone().and_then(|coded| Kept::new(coded, self.size(), suspicions));
            }
            coded.into_iter().for_each(|coded| *self = coded);
        }
    }

    fn encode(&mut self, Method { coder, layout, .. }: Method) -> Option<Value> {
        let (crc, raw) = (self.checksum(), self.bytes());
        let mut block = Block::new(raw.len() - raw.len().div_ceil(LEAST_SAVING));
        let layout = layout.unwrap_or_else(|| Layout::guess(raw));
        let used = coding::encode(coder, layout, raw, crc, &mut block)?;
        block.truncate(used);
        let mut coded = Value::from(block);
        coded.form = Form::Coded;
        Some(coded)
    }

    /// The value of which this is the coded form, unless it is malformed or has other bits than were coded. A value that
    /// `is_passed_on` keeps this form, so that it need not be coded again.
    pub fn decoded(mut self, is_passed_on: bool) -> Option<Value> {
        let suspicions = corruption::suspicions();
        let coded = Coded::read(self.bytes()).filter(|coded| coded.raw_bytes > self.size())?;
        let mut block = Block::new(coded.raw_bytes);
        coded.decode(&mut block)?;
        let mut value = Value::checked(block, coded.crc)?;
        let (coder, layout, bytes) = (coded.coder, Some(coded.layout), self.size() as u32);
        value.form = Form::Arrived(bytes);
        if is_passed_on {
            let forms = Forms::default();
            self.form = Form::Coded;
            forms.sizes[coder as usize].store(bytes, Relaxed);
            lock(&forms.kept)[coder as usize] = Kept::new(self, value.size(), suspicions);
            let method = Method { coder, layout, kind: PayloadKind::Copy };
            value.form = Form::Shared(forms.into(), Some(method));
        }
        Some(value)
    }
}

impl Method {
    fn recent(self) -> &'static Recent {
        let layout = self.layout.map_or(Layout::ALL.len(), |layout| layout as usize);
        &RECENT[self.kind as usize][self.coder as usize][layout]
    }
}

impl Forms {
    fn size(&self, coder: Coder) -> usize {
        self.sizes[coder as usize].load(Relaxed) as usize
    }
}

impl Kept {
    fn new(value: Value, raw_bytes: usize, suspicions: u32) -> Option<Kept> {
        let before = KEPT_BYTES.fetch_add(raw_bytes, Relaxed);
        Some(Kept { value, raw_bytes, suspicions }).filter(|_| before < MOST_KEPT_BYTES)
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        KEPT_BYTES.fetch_sub(self.raw_bytes, Relaxed);
    }
}

impl Recent {
    const fn new() -> Recent {
        Recent { saving: AtomicU32::new(0), failures: AtomicU32::new(0), asked: AtomicU32::new(0) }
    }

    fn is_worth_trying(&self) -> bool {
        self.failures.load(Relaxed) < FAILURES
            || self.asked.fetch_add(1, Relaxed).is_multiple_of(FAILURES)
    }

    fn guess(&self, raw_bytes: usize) -> usize {
        raw_bytes - ((raw_bytes * self.saving.load(Relaxed) as usize) >> 16)
    }

    fn observe(&self, raw_bytes: usize, wire_bytes: usize) {
        let saving = (((raw_bytes - wire_bytes) << 16) / raw_bytes) as u32;
        self.saving.store((7 * self.saving.load(Relaxed) + saving) / 8, Relaxed);
        let failures = if saving == 0 { self.failures.load(Relaxed).saturating_add(1) } else { 0 };
        self.failures.store(failures, Relaxed);
    }
}

#[cfg(test)]
mod tests;
