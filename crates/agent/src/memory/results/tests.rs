use std::cell::Cell;

use proptest::prelude::*;

use super::*;

const MIB: u64 = 1 << 20;

fn results(available_bytes: fn() -> u64) -> Results {
    Results {
        system: System { available_bytes, available_addresses: || None },
        ..Results::default()
    }
}

fn placed(results: &mut Results, bytes: u64) -> Buffer {
    results.allocate(bytes).unwrap().placed()
}

fn extent(results: &Results) -> u64 {
    results.total(|arena| arena.extent)
}

#[test]
fn room_is_used_again_only_after_its_last_clone() {
    let mut results = Results::default();
    let first = results.allocate(5000).unwrap();
    let (span, clone) = (first.span(), first.clone());
    drop(first);
    let second = results.allocate(5000).unwrap();
    assert_ne!(second.span(), span);
    drop(clone);
    assert_eq!(results.allocate(5000).unwrap().span(), span);
}

#[test]
fn sizes_that_never_repeat_share_their_pages() {
    let mut results = results(|| u64::MAX);
    drop(placed(&mut results, 30 * MIB));
    for step in 1..200 {
        drop(placed(&mut results, step * 7919 % 200 * MIB + step));
    }
    assert!(extent(&results) <= 201 * MIB && results.retired.is_empty());
    results.sweep();
    results.sweep();
    assert_eq!(extent(&results), 0);
}

#[test]
fn an_expected_result_needs_no_fresh_pages_and_is_freed_if_it_never_comes() {
    let mut results = results(|| 64 * 8 * MIB);
    assert!(results.expect(9 * MIB).is_none(), "memory is too short for a guess");
    results.expect(8 * MIB).unwrap()();
    assert!(results.expect(8 * MIB).is_none());
    placed(&mut results, 8 * MIB).prepare(0, 8 << 20);
    assert_eq!(results.total(Arena::written_bytes), 8 * MIB);
    results.sweep();
    results.sweep();
    assert_eq!(extent(&results), 0);
}

#[test]
fn calls_that_finish_in_turn_share_their_pages() {
    let mut results = results(|| u64::MAX);
    let calls: Vec<_> = (0..640).map(|_| results.allocate(3 * MIB).unwrap()).collect();
    calls.into_iter().for_each(|call| drop(call.placed()));
    assert_eq!(extent(&results), 3 * MIB);
}

#[test]
fn pages_that_a_past_peak_needed_are_given_back() {
    let mut results = results(|| u64::MAX);
    drop(placed(&mut results, 900 * MIB));
    for _ in 0..3 {
        let _busy = placed(&mut results, MIB);
        results.sweep();
    }
    assert_eq!(extent(&results), MIB);
}

#[test]
fn what_would_not_fit_is_refused_although_nothing_has_been_written() {
    let mut results = results(|| 500 * MIB);
    let calls: Vec<_> = (0..99).map_while(|_| results.allocate(10 * MIB)).collect();
    assert_eq!(calls.len() as u64, (500 - 128) / 10);
    assert_eq!(results.unwritten_bytes(), 370 * MIB);
    drop(calls);
    assert!(results.allocate(400 * MIB).is_none() && results.allocate(300 * MIB).is_some());
}

#[test]
fn an_absurd_size_is_refused() {
    let mut results = Results::default();
    assert!([1 << 50, 1 << 63, u64::MAX].iter().all(|&len| results.allocate(len).is_none()));
}

#[test]
fn results_that_are_kept_through_idle_spells_share_one_arena() {
    let (mut results, mut kept) = (results(|| u64::MAX), Vec::new());
    for sweeps in [2, 2, 1, 3, 2, 9, 2] {
        drop(placed(&mut results, 256 * MIB));
        kept.push(placed(&mut results, MIB / 4));
        (0..sweeps).for_each(|_| results.sweep());
    }
    assert!(extent(&results) <= 258 * MIB);
    drop(kept);
    (0..2).for_each(|_| results.sweep());
    assert_eq!(results.total(Arena::bytes), 0);
}

#[test]
fn an_arena_that_takes_over_from_a_closed_one_is_small() {
    let mut results = results(|| u64::MAX);
    drop(placed(&mut results, 900 * MIB));
    results.sweep();
    let _in_flight = placed(&mut results, MIB);
    results.sweep();
    assert_eq!(placed(&mut results, MIB).segment().unwrap().bytes(), ARENA_BYTES[1]);
}

#[test]
fn pages_are_given_back_although_some_call_always_lacks_its_address() {
    let mut results = results(|| u64::MAX);
    drop(placed(&mut results, 900 * MIB));
    let mut next = results.allocate(MIB).unwrap();
    for _ in 0..4 {
        results.sweep();
        std::mem::replace(&mut next, results.allocate(MIB).unwrap()).placed();
    }
    assert_eq!(extent(&results), MIB);
}

thread_local! {
    static ADDRESSES: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Debug)]
enum Move {
    /// Replaces one of the live results.
    Call(usize, u64),
    /// Its first bytes come.
    Write(usize),
    Release(usize),
    Idle {
        sweeps: u32,
    },
    Limit {
        addresses: Option<u64>,
    },
}

fn any_move() -> impl Strategy<Value = Move> {
    let bytes = prop_oneof![1..2 * SMALL_BYTES, 1..PLACED_AT_ONCE_BYTES, 1..300 * MIB];
    prop_oneof![
        6 => (0..LIVE, bytes).prop_map(|(at, bytes)| Move::Call(at, bytes)),
        3 => (0..LIVE).prop_map(Move::Write),
        3 => (0..LIVE).prop_map(Move::Release),
        2 => (1..4u32).prop_map(|sweeps| Move::Idle { sweeps }),
        1 => prop::option::of(prop_oneof![Just(0), 0..999 * MIB]).prop_map(|addresses| Move::Limit { addresses }),
    ]
}

/// `spawn` may return while the child still shows this process's far larger mappings, so this waits for its first output.
fn process_with_addresses(bytes: u64) -> std::process::Child {
    use std::process::{Command, Stdio};

    use rustix::process::{Resource, Rlimit, prlimit};
    let mut command = Command::new("sh");
    command.args(["-c", "echo; exec sleep 600"]).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
    prlimit(Some(Pid::from_child(&child)), Resource::As, limit).unwrap();
    child
}

#[test]
fn results_fit_the_addresses_that_a_rank_has_left_or_are_refused() {
    let mut rank = process_with_addresses(256 * MIB);
    let mut results =
        Results { readers: vec![(0, Pid::from_child(&rank))], ..results(|| u64::MAX) };
    let (too_large, fitting) = (results.allocate(512 * MIB), results.allocate(64 * MIB));
    rank.kill().and_then(|()| rank.wait()).unwrap();
    assert!(too_large.is_none());
    assert_eq!(fitting.unwrap().segment().unwrap().bytes(), 64 * MIB);
}

#[test]
fn no_result_of_a_rank_lies_in_an_arena_that_is_too_large_for_it() {
    let mut rank = process_with_addresses(256 * MIB);
    let mut results =
        Results { readers: vec![(0, Pid::from_child(&rank))], ..results(|| u64::MAX) };
    let mut arena_of = |bytes, is_own: bool| {
        let buffer = results.allocate_for(bytes * MIB, &|_| is_own)?;
        Some(buffer.segment()?.bytes() / MIB)
    };
    let calls = [(512, false), (512, false), (32, true), (512, false), (300, true)];
    let arenas = calls.map(|(bytes, is_own)| arena_of(bytes, is_own));
    rank.kill().and_then(|()| rank.wait()).unwrap();
    assert_eq!(arenas, [Some(512), Some(512), Some(32), Some(512), None]);
}

const LIVE: usize = 12;

proptest! {
    #[test]
    fn a_result_that_was_granted_gets_and_keeps_room_of_its_own(moves in prop::collection::vec(any_move(), 0..200)) {
        let (mut results, mut live) = (results(|| u64::MAX), vec![Buffer::default(); LIVE]);
        results.system.available_addresses = || ADDRESSES.get();
        ADDRESSES.set(None);
        for next in moves.into_iter().chain((0..LIVE).map(Move::Write)) {
            let mapped = results.total(Arena::bytes);
            match next {
                Move::Call(at, bytes) => match results.allocate(bytes) {
                    Some(buffer) => live[at] = buffer,
                    None => prop_assert!(ADDRESSES.get().is_some()),
                },
                Move::Write(at) => drop(live[at].placed()),
                Move::Release(at) => live[at] = Buffer::default(),
                Move::Idle { sweeps } => (0..sweeps).for_each(|_| results.sweep()),
                Move::Limit { addresses } => ADDRESSES.set(addresses),
            }
            // Only a call can be refused, so nothing else may map an arena.
            let allowed = if let Move::Call(..) = next { ADDRESSES.get() } else { Some(0) };
            prop_assert!(allowed.is_none_or(|more| results.total(Arena::bytes) <= mapped + more));
            let places = live.iter().filter_map(|buffer| buffer.slot.as_ref()?.place.get());
            let mut places: Vec<_> = places.map(|it| (it.pages.segment.id(), it.range.start, it.range.end)).collect();
            places.sort_unstable();
            prop_assert!(places.windows(2).all(|it| it[0].0 != it[1].0 || it[0].2 <= it[1].1));
            prop_assert!(places.iter().all(|place| !results.retired.contains(&place.0)));
        }
        drop(live);
        (0..2).for_each(|_| results.sweep());
        prop_assert_eq!((results.total(Arena::bytes), results.reserved_bytes()), (0, 0));
    }

    #[test]
    fn kept_results_never_make_memory_grow_with_the_number_of_idle_spells(
        // Whether a burst comes, whether a result is kept, and how many sweeps follow.
        spells in prop::collection::vec((any::<bool>(), any::<bool>(), 0..4), 0..60),
    ) {
        let (mut results, mut kept) = (results(|| u64::MAX), Vec::new());
        for (has_burst, keeps, sweeps) in spells {
            drop(has_burst.then(|| placed(&mut results, 256 * MIB)));
            kept.extend(keeps.then(|| placed(&mut results, MIB / 4)));
            (0..sweeps).for_each(|_| results.sweep());
            // An arena may close just before a result in it turns out to be kept, and then a second one is made.
            prop_assert!(extent(&results) <= 2 * 256 * MIB + kept.len() as u64 * MIB / 2);
            prop_assert!(results.total(Arena::bytes) <= 3 * RESULTS_PER_ARENA * 256 * MIB);
        }
    }

    #[test]
    fn live_results_never_overlap(
        moves in prop::collection::vec((0..8usize, prop_oneof![1..9999u64, 1..3000 * MIB], 0..9), 0..60),
    ) {
        let (mut results, mut live) = (results(|| u64::MAX), vec![Buffer::default(); 8]);
        for (at, bytes, sweep) in moves {
            live[at] = results.allocate(bytes).unwrap();
            if sweep == 0 {
                results.sweep();
            }
            let spans = live.iter().map(Buffer::span).filter(|span| span.len > 0);
            let mut spans: Vec<_> = spans.map(|it| (it.segment, it.offset, it.len)).collect();
            spans.sort_unstable();
            prop_assert!(spans.windows(2).all(|it| it[0].0 != it[1].0 || it[0].1 + it[0].2 <= it[1].1));
            prop_assert!(spans.iter().all(|span| !results.retired.contains(&span.0)));
        }
    }
}
