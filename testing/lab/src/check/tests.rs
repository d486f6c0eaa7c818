//! Shows that the checker can fail: each test plants one fault in an honest run.

use super::iterations::Fold;
use super::sum::{pairwise, tree_sum};
use super::*;
use crate::data::{PERIOD, Source, checksum};
use crate::record::{Commit, Failure, FaultInterval};

const ELEMENTS: usize = 3 * PERIOD + 5;
const SLICE: std::ops::Range<usize> = 8192..9216;

fn scenario(extra: &str) -> Scenario {
    let cluster = "hosts = 3\nranks_per_host = [2, 1, 3]\nrail_mbit = 100\npatience_s = 1";
    Scenario::parse(&format!("{cluster}\nsteps = 12\nbytes = {}\n{extra}", 4 * ELEMENTS)).unwrap()
}

fn contribution(scenario: &Scenario, number: u64, rank: usize) -> Vec<f32> {
    scenario.data.block(Source { seed: scenario.seed, number, rank, incarnation: 0 }, ELEMENTS)
}

/// A whole result, in which `weight(rank, index)` says how often each value is counted.
fn result(scenario: &Scenario, number: u64, weight: impl Fn(usize, usize) -> u8) -> Vec<f32> {
    let blocks: Vec<_> = (0..6).map(|rank| contribution(scenario, number, rank)).collect();
    let layout = scenario.layout(0);
    let value = |rank: usize, index| {
        let weight = f32::from(weight(rank, index));
        (weight > 0.0).then(|| blocks[rank][index % PERIOD] * weight)
    };
    (0..ELEMENTS).map(|index| tree_sum(&layout, |rank| value(rank, index)).unwrap()).collect()
}

/// What the rank program would record of a buffer.
fn read(record: &mut Record, answer: &mut Answer, buffer: &[f32]) {
    let bits: Vec<_> = buffer.iter().map(|value| value.to_bits()).collect();
    answer.period = record.periods.add(bits[..PERIOD].to_vec());
    answer.stray = (PERIOD..ELEMENTS).find(|&i| bits[i] != bits[i - PERIOD]).map(|i| (i, bits[i]));
}

/// A run with one step a second, in which the ranks that are `absent` make no call.
fn run(scenario: &Scenario, absent: impl Fn(u64, usize) -> bool) -> Record {
    let mut record = Record { steps: scenario.steps, ..Record::default() };
    for number in 0..scenario.steps {
        let (missing, ranks): (Vec<_>, Vec<_>) = (0..6).partition(|&rank| absent(number, rank));
        let (members, missing) =
            (record.rank_lists.add(ranks.clone()), record.rank_lists.add(missing));
        let mut answer =
            Answer { number, members, missing, included: true, period: members, stray: None };
        let sum = result(scenario, number, |rank, _| u8::from(!absent(number, rank)));
        read(&mut record, &mut answer, &sum);
        for rank in ranks {
            record.calls.push(Call {
                rank,
                incarnation: 0,
                number,
                sent: checksum(&contribution(scenario, number, rank)),
                called: number as f64,
                returned: Some(number as f64 + 0.5),
                answer: Some(answer.clone()),
                failure: None,
            });
        }
    }
    record
}

fn hand(record: &mut Record, to: impl Fn(&Call) -> bool, buffer: &[f32]) {
    let mut calls = std::mem::take(&mut record.calls);
    for call in calls.iter_mut().filter(|call| to(call)) {
        read(record, call.answer.as_mut().unwrap(), buffer);
    }
    record.calls = calls;
}

fn broken(scenario: &Scenario, record: &Record) -> Vec<Rule> {
    let mut rules: Vec<_> = check(scenario, record).iter().map(|found| found.rule).collect();
    rules.sort();
    rules.dedup();
    rules
}

fn mentions(scenario: &Scenario, record: &Record, text: &str) -> bool {
    check(scenario, record).iter().any(|violation| violation.detail.contains(text))
}

fn interval(event: usize, from: f64, until: f64) -> FaultInterval {
    FaultInterval { event, from, until, overdue_s: 0.0 }
}

#[test]
fn the_order_of_the_sum_is_pairwise() {
    let (big, one) = (Some(1e8), Some(1.0));
    assert_eq!(pairwise(&[big, one, Some(-1e8), one]), Some(0.0));
    assert_eq!(pairwise(&[big, Some(-1e8), one]), Some(1.0));
    assert_eq!(pairwise(&[big, None, Some(-1e8), one]), Some(0.0));
    assert_eq!(pairwise(&[None, None]), None);
}

#[test]
fn an_honest_run_passes_with_every_kind_of_data() {
    for data in ["normal", "mixed", "wide", "sparse", "whole"] {
        let scenario = scenario(&format!("data = '{data}'"));
        assert_eq!(broken(&scenario, &run(&scenario, |_, _| false)), []);
    }
}

#[test]
fn a_dropped_or_doubled_slice_is_caught_and_named() {
    let scenario = scenario("");
    for (times, cause) in [(0, "without rank 4"), (2, "with rank 4 twice")] {
        let mut record = run(&scenario, |_, _| false);
        let weight = |rank, index| if rank == 4 && SLICE.contains(&index) { times } else { 1 };
        hand(&mut record, |call| call.number == 2, &result(&scenario, 2, weight));
        assert_eq!(broken(&scenario, &record), [Rule::ExactSum, Rule::CountedOnce]);
        assert!(mentions(&scenario, &record, cause));
    }
}

#[test]
fn a_flipped_bit_on_one_rank_is_caught_wherever_it_is() {
    let scenario = scenario("");
    for index in [0, PERIOD - 1, PERIOD, ELEMENTS - 1] {
        let mut record = run(&scenario, |_, _| false);
        let mut buffer = result(&scenario, 5, |_, _| 1);
        buffer[index] = f32::from_bits(buffer[index].to_bits() ^ 1);
        hand(&mut record, |call| (call.number, call.rank) == (5, 3), &buffer);
        assert_eq!(broken(&scenario, &record), [Rule::SameBits, Rule::ExactSum]);
    }
}

#[test]
fn misplaced_stale_or_reordered_sums_are_caught() {
    let scenario = scenario("");
    let mut misplaced = result(&scenario, 1, |_, _| 1);
    misplaced.copy_within(SLICE, 10240);
    let blocks: Vec<_> = (0..6).map(|rank| contribution(&scenario, 1, rank)).collect();
    let in_a_row = (0..ELEMENTS).map(|i| blocks.iter().map(|b| b[i % PERIOD]).sum()).collect();
    for buffer in [misplaced, result(&scenario, 0, |_, _| 1), in_a_row] {
        let mut record = run(&scenario, |_, _| false);
        hand(&mut record, |call| call.number == 1, &buffer);
        assert!(broken(&scenario, &record).contains(&Rule::ExactSum));
    }
}

#[test]
fn a_step_out_of_order_is_caught() {
    let scenario = scenario("");
    let mut record = run(&scenario, |_, _| false);
    record.calls.swap(6, 12);
    assert_eq!(broken(&scenario, &record), [Rule::InOrder]);

    let mut record = run(&scenario, |_, _| false);
    record.calls[6].answer.as_mut().unwrap().number = 2;
    assert_eq!(broken(&scenario, &record), [Rule::InOrder]);
}

#[test]
fn a_member_that_made_no_call_is_caught() {
    let scenario = scenario("");
    let mut record = run(&scenario, |_, _| false);
    record.calls.remove(7);
    assert!(mentions(&scenario, &record, "rank 1 is a member, but had contributed nothing"));
}

const KILL: &str = "events = [{ step = 1, kind = 'kill_rank', rank = 2 }]";

#[test]
fn a_step_may_lack_only_struck_ranks_within_the_limit() {
    let with = |settings: &str, rank: usize| {
        let scenario = scenario(&format!("{settings}\n{KILL}"));
        let mut record = run(&scenario, |number, absent| number > 1 && absent == rank);
        record.intervals.push(interval(0, 1.7, f64::INFINITY));
        broken(&scenario, &record)
    };
    assert_eq!(with("expect = 'survivors'\nmax_missing = 1", 2), []);
    assert_eq!(with("expect = 'survivors'\nmax_missing = 1", 3), [Rule::Expected]);
    assert_eq!(with("expect = 'survivors'", 2), [Rule::NothingPartial]);
    assert_eq!(with("max_missing = 1", 2), [Rule::Expected]);
}

#[test]
fn a_pause_within_patience_excuses_nothing() {
    let pause = "events = [{ step = 1, kind = 'pause_rank', rank = 2 }]";
    let scenario = scenario(&format!("expect = 'survivors'\nmax_missing = 1\n{pause}"));
    for (until, rules) in [(1.9, &[Rule::Expected][..]), (3.0, &[])] {
        let mut record = run(&scenario, |number, rank| number == 2 && rank == 2);
        record.calls.retain(|call| call.number <= 2);
        record.steps = 3;
        record.intervals.push(interval(0, 1.7, until));
        assert_eq!(broken(&scenario, &record), rules);
    }
}

#[test]
fn no_fault_excuses_a_mismatch() {
    let scenario = scenario(&format!("expect = 'survivors'\nmax_missing = 1\n{KILL}"));
    for (error, rules) in [("FellBehind", &[][..]), ("Mismatch", &[Rule::Expected])] {
        let mut record = run(&scenario, |number, rank| number > 1 && rank == 2);
        record.intervals.push(interval(0, 1.7, f64::INFINITY));
        let (error, message) = (error.to_owned(), String::new());
        let failure = Some(Failure { at: 3.0, error, message, intact: true });
        let last = record.calls[8].clone();
        record.calls.push(Call { number: 2, returned: None, answer: None, failure, ..last });
        assert_eq!(broken(&scenario, &record), rules);
    }
}

#[test]
fn a_restarted_rank_has_to_come_back() {
    let scenario = scenario(&format!("expect = 'survivors'\nmax_missing = 1\n{KILL}"));
    let mut record = run(&scenario, |number, rank| number > 1 && rank == 2);
    record.intervals.push(interval(0, 1.7, 3.0));
    assert!(mentions(&scenario, &record, "ranks 2 never came back"));
}

#[test]
fn a_stall_must_come_with_an_error_that_leaves_the_buffer_alone() {
    let scenario = scenario(&format!("expect = 'stall'\n{KILL}"));
    let mut record = run(&scenario, |_, _| false);
    record.intervals.push(interval(0, 1.7, f64::INFINITY));
    assert!(broken(&scenario, &record).contains(&Rule::NothingPartial));

    record.calls.truncate(13);
    (record.calls[12].returned, record.calls[12].answer) = (None, None);
    assert_eq!(broken(&scenario, &record), [Rule::Expected]);
    for (intact, rules) in [(true, &[][..]), (false, &[Rule::NothingPartial])] {
        let (error, message) = ("TooManyMissing".to_owned(), String::new());
        record.calls[12].failure = Some(Failure { at: 9.0, error, message, intact });
        assert_eq!(broken(&scenario, &record), rules);
    }
}

#[test]
fn a_rank_that_is_handed_a_step_without_being_in_it_is_caught() {
    let scenario = scenario("");
    let mut record = run(&scenario, |_, _| false);
    record.calls[7].answer.as_mut().unwrap().included = false;
    assert!(mentions(&scenario, &record, "rank 1: was handed a step that it is not in"));
}

#[test]
fn only_followers_may_be_left_out_for_a_short_delay_and_only_if_they_were_late() {
    let keys = "transactions = true\nmax_missing = 1";
    for (followers, called, passes) in [(true, 3.3, true), (true, 3.1, false), (false, 3.3, false)]
    {
        let scenario = scenario(&format!("{keys}\nfollowers = {followers}"));
        let mut record = run(&scenario, |number, rank| number >= 3 && rank == 2);
        commit_all(&mut record);
        let late =
            Call { number: 3, called, returned: None, answer: None, ..record.calls[2].clone() };
        record.calls.push(late);
        assert_eq!(broken(&scenario, &record).is_empty(), passes);
        assert_eq!(mentions(&scenario, &record, "step 3 lacks healthy ranks 2"), !passes);
    }
}

/// An honest transactional run, with one rank a replica, in which rank 2 dies.
fn transactions() -> (Scenario, Record) {
    let keys = "transactions = true\nexpect = 'survivors'\nmax_missing = 1";
    let scenario = scenario(&format!("{keys}\n{KILL}"));
    let mut record = run(&scenario, |number, rank| number > 1 && rank == 2);
    record.intervals.push(interval(0, 1.7, f64::INFINITY));
    commit_all(&mut record);
    (scenario, record)
}

/// Gives each call its commit, with the fold of all steps so far.
fn commit_all(record: &mut Record) {
    let (mut fold, mut folded) = (Fold::new(), None);
    for &Call { rank, number: step, called: at, ref answer, .. } in &record.calls {
        let Answer { period, missing, .. } = *answer.as_ref().unwrap();
        if folded.replace(step) != Some(step) {
            fold.add(&record.periods[period]);
        }
        let state = fold.checksum();
        record.commits.push(Commit { rank, step, missing, healed: false, voted: at, at, state });
    }
}

#[test]
fn a_state_that_is_not_the_fold_of_the_commits_is_caught() {
    let (scenario, mut record) = transactions();
    assert_eq!(broken(&scenario, &record), []);
    record.commits[9].state = record.commits[3].state;
    assert_eq!(broken(&scenario, &record), [Rule::State]);
}

#[test]
fn an_iteration_must_have_the_members_of_its_sums_on_every_rank() {
    let (scenario, mut record) = transactions();
    let nobody = record.commits[0].missing;
    record.commits[13].missing = nobody;
    assert_eq!(broken(&scenario, &record), [Rule::SameBits]);
    record.commits.iter_mut().for_each(|commit| commit.missing = nobody);
    assert_eq!(broken(&scenario, &record), [Rule::CountedOnce]);
}

#[test]
fn an_iteration_takes_whole_replicas_and_only_members_apply_it() {
    let (scenario, mut record) = transactions();
    let in_pairs = Scenario { replicas: Some(3), ..scenario.clone() };
    assert!(mentions(&in_pairs, &record, "iteration 2 has part of a replica"));
    record.commits[13].rank = 2;
    assert!(mentions(&scenario, &record, "iteration 2 was applied by a rank that is no member"));
}

#[test]
fn only_a_touched_rank_may_be_stopped_and_only_with_a_cause() {
    for (rank, error, at, is_exempt) in [
        (2, "Closed", 12.0, true),
        (2, "Closed", 5.0, false),
        (2, "StateLost", 12.0, false),
        (3, "Timeout", 5.0, false),
    ] {
        let (scenario, mut record) = transactions();
        let (error, message) = (error.to_owned(), String::new());
        record.stops.push((rank, Failure { at, error, message, intact: true }));
        assert_eq!(broken(&scenario, &record).is_empty(), is_exempt);
    }
}
