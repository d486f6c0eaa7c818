use std::time::Duration;

use driftsum_ipc::checksum::Prefixes;
use driftsum_ipc::{Manifest, Receiver, Segment, Sender, Span, ToAgent, ToRank, split};
use driftsum_protocol::local::{FeedRequest, Request};
use driftsum_protocol::{Item, Memory};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

use super::RankConnection;
use crate::memory::{HostMemory, Input};

const BLOCKS: usize = 3;

/// Both ends of a rank's connection.
struct Ends {
    agent: RankConnection,
    rank: (Sender, Receiver),
}

impl Ends {
    fn new() -> Ends {
        let flags = SocketFlags::NONBLOCK;
        let (near, far) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None).unwrap();
        Ends { agent: RankConnection::new(near), rank: split(far) }
    }

    /// Offers a segment of zeros, with a manifest for each of the first so many blocks. The rank keeps nothing of it.
    fn offer(&mut self, blocks: usize) -> std::io::Result<(Span, Input)> {
        let (zeros, mut prefixes) = ([0; BLOCKS * Prefixes::BLOCK_BYTES], Prefixes::default());
        prefixes.append(&zeros);
        let (segment, sender) = (Segment::create(zeros.len() as u64)?, &mut self.rank.0);
        sender.push_segment(&ToAgent::Attach(segment.id()), &segment);
        for &prefix in &prefixes.0[..blocks] {
            sender.push(&ToAgent::Manifest(Manifest {
                prefixes: vec![prefix],
                ..Default::default()
            }));
        }
        let (span, to) = (segment.span(0, segment.bytes()), Default::default());
        let offer = FeedRequest::Offer { item: Item::Snapshot, to, bytes: Some(span), crc: 0 };
        sender.push(&ToAgent::Request(Request::Feed(offer)));
        sender.push(&ToAgent::Detach(segment.id()));
        sender.flush(None)?;
        let mut offered = None;
        while self.agent.receiver.read()? {
            while let Some(request) = self.agent.next_request()? {
                let Request::Feed(FeedRequest::Offer { bytes, .. }) = request else { continue };
                offered = bytes;
            }
        }
        Ok((span, offered.expect("the offer has come")))
    }

    fn returned(&mut self) -> Option<Span> {
        self.agent.return_offers();
        self.agent.sender.flush(Some(Duration::ZERO)).unwrap();
        self.rank.1.read().unwrap();
        let ToRank::Returned(span) = self.rank.1.buffered().unwrap()? else { panic!("no return") };
        Some(span)
    }
}

#[test]
fn an_offer_is_returned_only_once_no_piece_of_it_is_left() {
    let mut ends = Ends::new();
    let (span, input) = ends.offer(BLOCKS).unwrap();
    let mut piece = HostMemory::default().read(&input, 100..9000);
    drop(input);
    assert_eq!(ends.returned(), None, "\nbroken: a rank may overwrite what is being sent\n");
    assert_eq!(piece.checksum(), driftsum_ipc::checksum::crc(&[0; 8900]));
    drop(piece);
    assert_eq!([ends.returned(), ends.returned()], [Some(span), None]);
}

#[test]
fn an_offer_that_lacks_checksums_is_refused() {
    let error = Ends::new().offer(BLOCKS - 1).err().unwrap();
    assert!(error.to_string().contains("checksums don't fit"), "{error}");
}
