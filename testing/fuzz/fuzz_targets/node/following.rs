//! What ranks do to follow and to serve followers, in any order.

use std::time::Duration;

use driftsum_ipc::{SegmentId, Span};
use driftsum_protocol::local::{FeedRequest, Request};
use driftsum_protocol::{Item, Rank, iteration};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

use crate::iterations;
use crate::job::Job;

/// What all ranks say but those in the mask.
#[derive(Arbitrary, Debug)]
pub struct Word {
    except: u8,
    says: Says,
}

#[derive(Arbitrary, Debug)]
enum Says {
    Follows,
    /// About the attempt that the rank last entered.
    Offer {
        is_snapshot: bool,
        bytes: Option<u16>,
    },
    Replayed,
}

pub fn play(job: &mut Job, Word { except, says }: Word) {
    for rank in (0..job.ranks).filter(|rank| except >> rank & 1 == 0) {
        let (from, to) = job.entries.get(&rank).map(|it| (it.from, it.to)).unwrap_or_default();
        let request = match says {
            Says::Follows => FeedRequest::Follows,
            Says::Offer { is_snapshot, bytes } => {
                let item = if is_snapshot { Item::Snapshot } else { Item::RecordAfter(from) };
                let span = |len: u16| Span { segment: SegmentId(0), offset: 0, len: len.into() };
                FeedRequest::Offer { item, to, bytes: bytes.map(span), crc: 0 }
            }
            Says::Replayed => FeedRequest::Replayed(job.replays.remove(&rank).unwrap_or(to)),
        };
        job.request(rank, Request::Feed(request));
    }
}

/// Leaves the last rank fetching a snapshot, in a job of one rank a replica that can spare it. Also shows that this harness can
/// get so far.
pub fn leave_one_behind(job: &mut Job) {
    let last: Rank = job.ranks - 1;
    play(job, Word { except: 0, says: Says::Follows });
    job.rejoin(last);
    for _ in 0..5 {
        job.deliver(1000);
        job.wait(Duration::from_millis(20));
    }
    job.request(last, Request::Iteration(iteration::Request::Enter));
    iterations::commit_without(job, 1 << last);
    let says = Says::Offer { is_snapshot: true, bytes: Some(u16::MAX) };
    play(job, Word { except: 1 << last, says });
    // A keeper on the follower's own host needs no packets.
    let is_under_way = (0..1000).any(|_| {
        job.replays.contains_key(&last) || job.is_next("Answer(Piece") || {
            job.deliver(1);
            false
        }
    });
    assert!(is_under_way, "no snapshot was sent");
}
