use std::fs;

use driftsum_protocol::StateName;
use proptest::prelude::*;
use tempfile::TempDir;

use super::{Folder, Snapshot};

fn folder(root: &TempDir, shard: u32, shards: u32) -> Folder {
    Folder {
        path: root.path().into(),
        shard,
        shards,
        job: "job".into(),
        progress: Default::default(),
    }
}

fn state(count: u64) -> StateName {
    StateName { generation: 1, run: 0xabc, epoch: 3, count }
}

fn save(folder: &Folder, count: u64, parts: &[&[u8]]) {
    let mut copy = Snapshot::default();
    copy.take(parts).unwrap();
    folder.write(state(count), &copy).unwrap();
    folder.tidy_up();
}

fn whole(folder: &Folder) -> Vec<u64> {
    folder.list().unwrap().whole(folder.shards).map(|it| it.count).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20))]
    #[test]
    fn parts_come_back_as_they_were_saved(parts: Vec<Vec<u8>>) {
        let root = TempDir::new().unwrap();
        save(&folder(&root, 0, 1), 5, &Vec::from_iter(parts.iter().map(Vec::as_slice)));
        prop_assert_eq!(folder(&root, 0, 1).read(state(5)).unwrap().1, parts);
    }
}

#[test]
fn threads_copy_a_large_state_into_memory_that_has_been_used_before() {
    let mut copy = Snapshot::default();
    for (round, bytes) in [(1, 40 << 20), (2, 33 << 20), (3, 50 << 20)] {
        let large = Vec::from_iter((0..bytes + 3).map(|at: u32| (at * round % 251) as u8));
        let parts = [&b"odd"[..], &large, &[], &large[7..9 << 20]];
        copy.take(&parts).unwrap();
        assert!(copy.bytes().concat() == parts.concat());
        assert_eq!(copy.crc, driftsum_ipc::checksum::crc(&parts.concat()));
        copy.release();
    }
}

#[test]
fn any_flipped_bit_and_any_other_length_sets_the_file_aside() {
    let root = TempDir::new().unwrap();
    let folder = folder(&root, 0, 1);
    save(&folder, 4, &[b"older"]);
    save(&folder, 5, &[b"weights", b"moments"]);
    let good = fs::read(folder.file(state(5))).unwrap();
    let flipped = |at: usize| [&good[..at], &[good[at] ^ 1 << (at % 8)], &good[at + 1..]].concat();
    let damaged = (0..good.len()).flat_map(|at| [flipped(at), good[..at].to_vec()]);
    let misnamed = fs::read(folder.file(state(4))).unwrap();
    for bytes in damaged.chain([[&good[..], &[0]].concat(), misnamed]) {
        fs::write(folder.file(state(5)), bytes).unwrap();
        let unread = folder.read(state(5)).map(drop).unwrap_err();
        assert!(unread.is_set_aside && unread.text.contains("is damaged"), "{unread:?}");
        assert_eq!(whole(&folder), [4]);
    }
}

#[test]
fn a_file_of_a_later_format_is_refused_and_left_alone() {
    let root = TempDir::new().unwrap();
    let folder = folder(&root, 0, 1);
    save(&folder, 5, &[b"weights"]);
    let mut bytes = fs::read(folder.file(state(5))).unwrap();
    bytes[8] += 1;
    let crc = driftsum_ipc::checksum::crc(&bytes[..12]);
    bytes[12..16].copy_from_slice(&crc.to_le_bytes());
    fs::write(folder.file(state(5)), bytes).unwrap();
    let unread = folder.read(state(5)).map(drop).unwrap_err();
    assert!(!unread.is_set_aside && unread.text.contains("Upgrade Driftsum"), "{unread:?}");
    assert_eq!(whole(&folder), [5]);
}

#[test]
fn only_whole_checkpoints_replace_earlier_ones_and_other_files_stay() {
    let root = TempDir::new().unwrap();
    let (first, second) = (folder(&root, 0, 2), folder(&root, 1, 2));
    fs::create_dir(root.path().join("iteration-1")).unwrap();
    for count in 1..10 {
        save(&first, count, &[b"a"]);
        if count <= 4 {
            save(&second, count, &[b"b"]);
        }
    }
    assert_eq!(whole(&first), [4, 3]);
    fs::remove_file(root.path().join("has-saved")).unwrap();
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 5);
}

#[test]
fn a_lost_file_is_told_from_a_save_that_never_ended() {
    let root = TempDir::new().unwrap();
    let (first, second) = (folder(&root, 0, 2), folder(&root, 1, 2));
    save(&first, 1, &[b"a"]);
    assert!(!first.list().unwrap().is_ruined(2));
    save(&second, 1, &[b"b"]);
    fs::remove_file(second.file(state(1))).unwrap();
    assert!(first.list().unwrap().is_ruined(2));
}

#[test]
fn the_majoritys_copy_is_saved_in_whatever_order_the_replicas_come() {
    for faulty in 0..3 {
        let root = TempDir::new().unwrap();
        let folder = folder(&root, 0, 1);
        for rank in 0..3 {
            let (mut copy, is_faulty) = (Snapshot::default(), rank == faulty);
            copy.take(&[&[is_faulty.into()], &[rank]]).unwrap();
            copy.vote = Some((rank.into(), is_faulty.into()));
            folder.write(state(5), &copy).unwrap();
        }
        assert_eq!(folder.read(state(5)).unwrap().1[0], [0]);
    }
}

#[test]
fn a_copy_that_the_only_other_replica_disputes_is_set_aside() {
    // The second vote is the other replica's, or a later one of the writer's own.
    for second in [1, 0] {
        let root = TempDir::new().unwrap();
        let folder = folder(&root, 0, 1);
        for (rank, digest) in [(0, 0u8), (second, 1)] {
            let mut copy = Snapshot::default();
            copy.take(&[&[digest]]).unwrap();
            copy.vote = Some((rank, digest.into()));
            folder.write(state(5), &copy).unwrap();
        }
        assert_eq!(folder.read(state(5)).is_err_and(|it| it.is_set_aside), second == 1);
    }
}

#[test]
fn a_state_is_saved_in_a_vote_by_all_shards_or_by_none() {
    let root = TempDir::new().unwrap();
    let [first, second, third] = [0, 1, 2].map(|shard| folder(&root, shard, 3));
    save(&third, 5, &[b"its vote was aborted"]);
    assert!(!first.pledge(state(5)).unwrap());
    assert!(second.pledge(state(5)).unwrap());
    assert!(first.holds_to_pledge(state(5)));

    assert!(!first.pledge(state(6)).unwrap() && !third.pledge(state(6)).unwrap());
    assert!(!first.holds_to_pledge(state(6)));
    assert!(!second.pledge(state(6)).unwrap() && !third.holds_to_pledge(state(6)));
}

#[test]
fn a_checkpoint_that_is_still_being_synced_stays_until_a_newer_one_is_whole() {
    let root = TempDir::new().unwrap();
    let (quick, slow) = (folder(&root, 0, 2), folder(&root, 1, 2));
    save(&quick, 1, &[b"a"]);
    fs::write(slow.file(state(1)).with_extension("0.part"), b"").unwrap();
    (2..6).for_each(|count| save(&quick, count, &[b"a"]));
    assert!(quick.file(state(1)).exists() && !quick.file(state(2)).exists());
    save(&slow, 5, &[b"b"]);
    assert!(!quick.subfolder(state(1)).exists());
}
