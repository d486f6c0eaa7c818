//! The lossless coders. Any bits must come back, and no edit of their coded form may make the decoder panic.
#![no_main]

use driftsum_agent::coding::{CODERS, Coded, Layout, encode};
use driftsum_protocol::wire::MAX_PAYLOAD_BYTES;

/// The coder, the layout, runs of repeated bytes, and edits: a place, how many bytes to remove, and what to put there.
type Input<'a> = (bool, u8, Vec<(&'a [u8], u8)>, Vec<(u16, u8, &'a [u8])>);

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (coder, layout, runs, edits) = input;
    let layout = Layout::ALL[usize::from(layout) % Layout::ALL.len()];
    let raw = runs.iter().flat_map(|&(bytes, times)| bytes.repeat(times.into()));
    let raw = Vec::from_iter(raw.take(5000));
    let mut coded = vec![0; 2 * raw.len() + 64];
    let used = encode(CODERS[usize::from(coder)], layout, &raw, 0, &mut coded).unwrap();
    coded.truncate(used);
    assert_eq!(decode(&coded), Some(raw));

    for (at, removed, inserted) in edits {
        let start = usize::from(at) % (coded.len() + 1);
        coded.splice(start..coded.len().min(start + usize::from(removed)), inserted.to_vec());
    }
    decode(&coded);
});

fn decode(bytes: &[u8]) -> Option<Vec<u8>> {
    let coded = Coded::read(bytes)?;
    assert!(coded.raw_bytes <= MAX_PAYLOAD_BYTES);
    let mut raw = vec![0; coded.raw_bytes];
    coded.decode(&mut raw).map(|()| raw)
}
