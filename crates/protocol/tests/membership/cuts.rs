//! What a view change decides about a subgroup. The job has five hosts of one rank each.

use std::sync::Arc;

use driftsum_protocol::membership::{Agreement, ChangeRequests, Voters};
use driftsum_protocol::view::{Cut, View};
use driftsum_protocol::{Group, Host, Incarnation, Step};

use crate::world::World;

fn group() -> Group {
    Group { ranks: [1, 2].into(), name: "pair".into() }
}

fn first_view() -> Arc<View> {
    World::started(5, 1, 5).newest().clone()
}

/// The next view, if every host that isn't dead reports, and these name the group.
fn change(view: &Arc<View>, requests: ChangeRequests, reports: &[(Host, Step)]) -> Arc<View> {
    let voters = Arc::new(Voters::new(view.clone(), 5));
    let wedged = |host| {
        let mut agreement = Agreement::new(voters.clone(), host);
        let own = reports.iter().filter(|report| report.0 == host);
        agreement.request(&requests);
        agreement.wedge(own.map(|&(_, steps)| (group(), steps)).collect::<Vec<_>>());
        agreement
    };
    let mut hosts = Vec::from_iter(voters.all.minus(&requests.dead).iter().map(wedged));
    for turn in 1..4 * hosts.len() {
        let (from, to) = ((turn - 1) % hosts.len(), turn % hosts.len());
        let round = hosts[from].round().clone();
        hosts[to].merge(&round);
        hosts[to].act();
    }
    hosts[0].chosen().expect("everyone has heard everyone").apply(view)
}

fn cut(view: &View) -> &Cut {
    &view.cuts[&group().id()]
}

fn dead(hosts: &[Host]) -> ChangeRequests {
    ChangeRequests { dead: hosts.iter().copied().collect(), ..ChangeRequests::default() }
}

#[test]
fn the_cut_is_the_least_report_of_those_who_take_part() {
    let view = change(&first_view(), dead(&[]), &[(0, 1), (1, 7), (2, 6)]);
    assert_eq!(cut(&view).steps, 6);
    assert_eq!(cut(&change(&view, dead(&[2]), &[(1, 9)])).steps, 9);
}

#[test]
fn a_survivor_that_does_not_name_the_group_holds_it_at_its_previous_cut() {
    let view = change(&first_view(), dead(&[]), &[(1, 3), (2, 3)]);
    assert_eq!(cut(&change(&view, dead(&[]), &[(1, 4)])).steps, 3);
}

#[test]
fn a_group_is_lost_for_good_with_its_last_host() {
    let view = change(&first_view(), dead(&[]), &[(1, 3), (2, 3)]);
    let view = change(&view, dead(&[1, 2]), &[]);
    assert!(cut(&view).lost && cut(&change(&view, dead(&[]), &[])).lost);
}

#[test]
fn a_group_outlives_its_ranks_if_their_agents_knew_where_it_stood() {
    let drops = ChangeRequests { drops: [1, 2].into(), ..ChangeRequests::default() };
    let view = change(&first_view(), drops, &[(1, 3), (2, 3)]);
    let admits =
        ChangeRequests { admits: [(2, Incarnation(9))].into(), ..ChangeRequests::default() };
    let view = change(&view, admits, &[]);
    assert_eq!(*cut(&view), Cut { group: group(), steps: 3, lost: false });
    assert!(view.has(2) && view.participants(group().id(), &group()).is_empty());
}
