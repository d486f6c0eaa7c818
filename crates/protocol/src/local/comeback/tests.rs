use proptest::prelude::*;

use super::*;

const WORLD: GroupId = GroupId::WORLD;
const OTHER: GroupId = GroupId(7);

fn standing(role: Role, completed: Step) -> Standing {
    Standing { role, completed, resume: completed, stalled: false }
}

/// A rank that made step 0 as a member, and wakes to find that `completed` steps are over.
fn dropped(completed: Step) -> Comeback {
    let mut rank = Comeback::default();
    rank.hear(WORLD, standing(Role::Member, 0));
    rank.call(WORLD);
    rank.hear(WORLD, standing(Role::Outsider, completed));
    rank
}

#[test]
fn a_rank_that_gains_nothing_by_skipping_compute_applies_all_the_same() {
    let (mut gaining, mut outrun) = (dropped(1000), dropped(1000));
    for iteration in 1..=u64::from(FUTILE_ITERATIONS) + 1 {
        outrun.hear(WORLD, standing(Role::Outsider, 1000 + iteration));
        for rank in [&mut gaining, &mut outrun] {
            assert!(!rank.apply() && rank.read_lag(WORLD) > 0);
            rank.call(WORLD);
        }
    }
    assert!(!gaining.apply());
    assert!(outrun.apply());
    assert_eq!(outrun.read_lag(WORLD), 0, "every call must carry real data from now on");
}

#[test]
fn a_dropped_rank_applies_once_it_has_caught_up() {
    let mut rank = dropped(3);
    for lag in [2, 1] {
        assert!(!rank.apply());
        assert_eq!(rank.read_lag(WORLD), lag);
        rank.call(WORLD);
    }
    assert!(rank.apply());
    assert!(!rank.apply(), "it applies once");
}

#[test]
fn a_rank_that_waits_in_a_stalled_step_applies_however_far_it_lags_elsewhere() {
    let mut rank = Comeback::default();
    rank.hear(WORLD, standing(Role::Member, 0));
    rank.open_block();
    rank.call(WORLD);
    rank.hear(WORLD, standing(Role::Outsider, 9));
    rank.hear(OTHER, Standing { stalled: true, ..standing(Role::Outsider, 0) });
    assert!(!rank.apply(), "it can still catch up");
    rank.call(OTHER);
    assert!(rank.apply());
}

#[test]
fn a_standing_that_crossed_the_application_does_not_undo_the_promise() {
    let mut rank = dropped(1);
    assert!(rank.apply());
    for role in [Role::Outsider, Role::Adrift, Role::Applicant, Role::Member] {
        rank.hear(WORLD, standing(role, 5));
        assert_eq!((rank.read_lag(WORLD), rank.apply()), (0, false));
    }
    rank.hear(WORLD, standing(Role::Outsider, 5));
    assert_eq!(rank.read_lag(WORLD), 4);
}

#[test]
fn a_junk_call_to_a_step_that_stalls_is_withdrawn() {
    let mut rank = dropped(2);
    rank.open_block();
    rank.call(WORLD);
    rank.call(WORLD);
    assert!(!rank.withdraw(), "the others can still complete it");
    rank.hear(WORLD, Standing { stalled: true, resume: 1, ..standing(Role::Outsider, 2) });
    assert_eq!((rank.withdraw(), rank.withdraw(), rank.apply()), (true, false, false));
}

#[test]
fn after_withdrawing_it_computes_even_if_one_group_is_ahead() {
    let mut rank = Comeback::default();
    for lag in [1, 0] {
        rank.restart();
        rank.hear(WORLD, Standing { stalled: true, ..standing(Role::Outsider, 0) });
        rank.hear(OTHER, standing(Role::Outsider, 1));
        assert_eq!(rank.read_lag(OTHER), lag);
        rank.call(WORLD);
        assert_eq!(rank.withdraw(), lag > 0);
    }
}

#[test]
fn a_junk_iteration_must_end_and_complete_first() {
    let mut rank = dropped(2);
    assert_eq!(rank.read_lag(WORLD), 1);
    rank.open_block();
    assert_eq!(rank.call(WORLD), (1, Place::Within(0)));
    assert!(!rank.apply(), "the lag is 0, but the iteration has no gradient");
    assert_eq!(rank.call(WORLD), (2, Place::Within(1)));
    rank.close_block();
    assert!(!rank.apply(), "step 2 could still take in this rank's buffer");
    rank.answered(WORLD, 2);
    assert!(rank.apply());
}

#[test]
fn one_group_that_lags_spoils_the_whole_iteration() {
    let mut rank = dropped(1);
    rank.hear(OTHER, standing(Role::Outsider, 1));
    assert_eq!((rank.read_lag(OTHER), rank.read_lag(WORLD)), (1, 0));
    rank.open_block();
    rank.call(OTHER);
    rank.call(WORLD);
    rank.close_block();
    assert!(!rank.apply());
    rank.answered(WORLD, 1);
    assert!(rank.apply());
}

#[test]
fn a_newcomer_computes_the_iteration_in_which_the_others_are_stuck() {
    let mut rank = Comeback::default();
    rank.hear(WORLD, Standing { role: Role::Outsider, completed: 8, resume: 6, stalled: true });
    rank.start(WORLD, 3);
    assert_eq!(rank.read_lag(WORLD), 5, "an earlier iteration comes from history");
    rank.start(WORLD, 6);
    assert_eq!(rank.read_lag(WORLD), 0);
    assert!(!rank.apply(), "it may want state first");
    rank.settle();
    assert!(rank.apply());
}

#[test]
fn a_reading_above_zero_holds_until_the_user_sees_another() {
    let mut rank = dropped(2);
    assert_eq!(rank.read_lag(WORLD), 1);
    rank.hear(WORLD, Standing { role: Role::Outsider, completed: 2, resume: 1, stalled: true });
    rank.open_block();
    rank.close_block();
    assert!(!rank.apply(), "the user has already decided to skip");
    assert_eq!(rank.read_lag(WORLD), 0);
    assert!(rank.apply());
}

#[test]
fn a_rank_that_is_adrift_never_applies() {
    let mut rank = dropped(1);
    rank.hear(WORLD, standing(Role::Adrift, 1));
    assert!(!rank.apply());
}

#[derive(Clone, Debug)]
enum Event {
    Read,
    Call,
    Open,
    Close,
    Progress { steps: u64, unfinished: u64, stalled: bool },
}

fn event() -> impl Strategy<Value = Event> {
    let progress = (0..3u64, 0..3u64, any::<bool>())
        .prop_map(|(steps, unfinished, stalled)| Event::Progress { steps, unfinished, stalled });
    prop_oneof![
        Just(Event::Read),
        Just(Event::Call),
        Just(Event::Open),
        Just(Event::Close),
        progress
    ]
}

proptest! {
    /// The user skips compute whenever told to. No such call may be open to a sum once the rank has applied.
    #[test]
    fn a_buffer_without_a_gradient_never_counts(events in prop::collection::vec(event(), 0..60)) {
        let mut rank = dropped(2);
        let (mut completed, mut empty_until) = (2, 0);
        let (mut skipping, mut in_block, mut called, mut applied) = (false, false, false, false);
        for event in events {
            match event {
                Event::Read => skipping = rank.read_lag(WORLD) > 0 || (skipping && called),
                Event::Call => {
                    let (step, _) = rank.call(WORLD);
                    empty_until = if skipping { step + 1 } else { empty_until };
                    (skipping, called) = (skipping && in_block, in_block);
                }
                Event::Open => {
                    rank.open_block();
                    in_block = true;
                }
                Event::Close => {
                    rank.close_block();
                    (skipping, in_block, called) = (skipping && !called, false, false);
                }
                Event::Progress { steps, unfinished, stalled } => {
                    completed += steps;
                    let resume = completed - unfinished;
                    rank.hear(WORLD, Standing { role: Role::Outsider, completed, resume, stalled });
                }
            }
            applied |= rank.apply();
            prop_assert!(!applied || (!skipping && empty_until <= completed));
        }
    }
}
