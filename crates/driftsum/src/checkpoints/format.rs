//! One shard's file. Numbers are little-endian, and CRCs are CRC-32C.
//!
//! | bytes | what |
//! |---|---|
//! | 8 | `DRIFTSUM` |
//! | 4, 4 | the format's version, and the CRC of these 12 bytes. Every later format begins so too |
//! | 4, 4 | the header's length, and its CRC |
//! | the header | a [`Header`], in postcard's stable encoding |
//! | the rest | the parts that `save` returned, one after the other |
//!
//! `tests/checkpoint/earlier/` keeps a sample of each version, which every later release must open.

use std::fs::File;
use std::io::{self, Read, Write};
use std::time::SystemTime;

use driftsum_ipc::checksum;
use driftsum_protocol::StateName;
use serde::{Deserialize, Serialize};

use super::Snapshot;
use super::progress::Progress;
use crate::heal::prefer_huge_pages;

pub(super) const VERSION: u32 = 2;
const MAGIC: &[u8; 8] = b"DRIFTSUM";
const PREAMBLE_BYTES: usize = 24;
/// Small enough to be in the cache still when its CRC is taken.
const READ_BYTES: u64 = 1 << 20;

/// Which file this is. Its name says the same, but a file may have been copied or renamed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Label {
    generation: u32,
    run: u64,
    epoch: u32,
    iterations: u64,
    shard: u32,
    shards: u32,
}

impl Label {
    pub fn new(state: StateName, shard: u32, shards: u32) -> Label {
        let StateName { generation, run, epoch, count: iterations } = state;
        Label { generation, run, epoch, iterations, shard, shards }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    label: Label,
    /// The writer's `DRIFTSUM_JOB`, and its time. They are only for people to read.
    pub job: String,
    pub written_at: String,
    lengths: Vec<u64>,
    pub(super) crc: u32,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Flaw {
    /// The bytes are not those that were written under this name.
    #[error("{0}")]
    Damage(&'static str),
    #[error("it has format {0}, and this release reads up to {VERSION}. Upgrade Driftsum")]
    LaterFormat(u32),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What one system call writes, so that a slow disk shows progress.
const WRITE_BYTES: usize = 8 << 20;

pub(super) fn write(
    file: &mut File,
    label: Label,
    job: &str,
    copy: &Snapshot,
    progress: &Progress,
) -> io::Result<()> {
    let written_at = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let (job, lengths) = (job.to_owned(), copy.lengths.clone());
    let header = Header { label, job, written_at, lengths, crc: copy.crc };
    let header = postcard::to_stdvec(&header).map_err(io::Error::other)?;
    let start = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
    let length = u32::try_from(header.len()).map_err(io::Error::other)?;
    let words = [checksum::crc(&start), length, checksum::crc(&header)].map(u32::to_le_bytes);
    file.write_all(&[&start, words.as_flattened(), &header].concat())?;
    let mut pieces = copy.bytes().into_iter().flat_map(|it| it.chunks(WRITE_BYTES));
    pieces.try_for_each(|it| file.write_all(it).map(|()| progress.note()))
}

fn ensure(condition: bool, damage: &'static str) -> Result<(), Flaw> {
    condition.then_some(()).ok_or(Flaw::Damage(damage))
}

pub(super) fn read_header(mut file: &File, label: Label) -> Result<Header, Flaw> {
    let short = || Flaw::Damage("it is cut short");
    let left = file.metadata()?.len().checked_sub(PREAMBLE_BYTES as u64).ok_or_else(short)?;
    let mut preamble = [0; PREAMBLE_BYTES];
    file.read_exact(&mut preamble)?;
    let [version, start_crc, length, header_crc] =
        std::array::from_fn(|at| u32::from_le_bytes(preamble.as_chunks().0[2 + at]));
    let is_ours = preamble.starts_with(MAGIC) && checksum::crc(&preamble[..12]) == start_crc;
    ensure(is_ours, "it doesn't begin as a checkpoint does")?;
    if version > VERSION {
        return Err(Flaw::LaterFormat(version));
    }

    let left = left.checked_sub(length.into()).ok_or_else(short)?;
    let (mut crc, wrong_header) = (0, "its header has a wrong CRC");
    let header = read_part(file, length.into(), &mut crc)?;
    ensure(crc == header_crc, wrong_header)?;
    let header: Header = postcard::from_bytes(&header).or(Err(Flaw::Damage(wrong_header)))?;
    ensure(header.label == label, "it holds another state or shard than its name says")?;
    let total = header.lengths.iter().try_fold(0, |sum: u64, &it| sum.checked_add(it));
    ensure(total.filter(|&it| it <= left).ok_or_else(short)? == left, "it is too long")?;
    Ok(header)
}

pub(super) fn read(file: File, label: Label) -> Result<(Header, Vec<Vec<u8>>), Flaw> {
    let (header, mut crc) = (read_header(&file, label)?, 0);
    let parts = header.lengths.iter().map(|&length| read_part(&file, length, &mut crc));
    let parts = parts.collect::<io::Result<_>>()?;
    ensure(crc == header.crc, "its data has a wrong CRC")?;
    Ok((header, parts))
}

fn read_part(file: &File, length: u64, crc: &mut u32) -> io::Result<Vec<u8>> {
    let mut part = Vec::new();
    part.try_reserve_exact(length as usize)?;
    prefer_huge_pages(&mut part);
    while let left @ 1.. = length - part.len() as u64 {
        let start = part.len();
        if file.take(left.min(READ_BYTES)).read_to_end(&mut part)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        *crc = checksum::extend(*crc, &part[start..]);
    }
    Ok(part)
}
