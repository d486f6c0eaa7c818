//! What local ranks are told.

use super::{Node, Output};
use crate::health::Health;
use crate::history::Record;
use crate::ledger::Ledger;
use crate::local::{Completed, Notice, Role, Standing};
use crate::seat::{Call, Phase, Seat};
use crate::wire::Verdict;
use crate::{Fault, GroupId, Memory, Place, Rank, Ranks, Step, Time};

impl<M: Memory> Node<M> {
    /// Answers each rank's calls to a group, in order, for as long as their steps are committed and at hand.
    pub(super) fn answer(&mut self, now: Time, group: GroupId) {
        let Some(ledger) = self.ledgers.get(&group) else { return };
        let cut = self.view.as_ref().map_or(0, |view| view.cut(group));
        let uses_links = ledger.working_team().is_some_and(|team| team.hosts.len() > 1);
        let host_rate = if uses_links { self.links.rates().host } else { 0.0 };
        let admitted = self.view.as_ref().and_then(|view| Some(&view.cuts.get(&group)?.admitted));
        let (mut wanted, mut astray, mut borne_out) = (Vec::new(), Vec::new(), Vec::new());
        for (&rank, seat) in &mut self.seats {
            tell_standing(&mut self.outputs, rank, seat, group, ledger);
            let Some(calls) = seat.groups.get_mut(&group) else { continue };
            while let Some(call) = calls.waiting.front() {
                let (step, committed) = (call.step, call.step < ledger.completed);
                let outcome = match self.history.get(group, step).filter(|_| committed) {
                    _ if seat.phase == Phase::Behind
                        && (committed || seat.role == Role::Outsider) =>
                    {
                        Err(Fault::FellBehind { step })
                    }
                    Some(record) => outcome(
                        rank,
                        call,
                        record,
                        ledger.group.ranks.len(),
                        &self.health,
                        host_rate,
                    ),
                    None if ledger.lost => {
                        Err(Fault::GroupLost { step, ranks: Ranks(ledger.group.ranks.to_vec()) })
                    }
                    None => {
                        wanted.extend(
                            Some(step).filter(|_| committed && seat.phase != Phase::Closed),
                        );
                        break;
                    }
                };
                match outcome.as_ref().map(|completed| completed.included) {
                    Ok(true) => {
                        self.health.waits.add(now, rank, group, step, now.saturating_sub(call.made))
                    }
                    Ok(false) => self.history.reserve(now),
                    Err(_) => {}
                }
                if matches!(outcome, Err(Fault::Astray { .. })) && seat.phase != Phase::Closed {
                    seat.phase = Phase::Behind;
                    astray.push((rank, step, call.moment));
                } else if committed && seat.phase != Phase::Behind && calls.tentative {
                    calls.tentative = false;
                    borne_out.extend(calls.sought.map(|since| (step, since..call.moment.next())));
                    borne_out.extend(calls.waiting.iter().filter_map(Call::opening));
                }
                calls.waiting.pop_front();
                // A member that was admitted far behind computes every step that it missed, while the others wait.
                let is_missed = match &outcome {
                    Ok(completed) => step < cut && !completed.included,
                    Err(_) => admitted.and_then(|at| at.get(&rank)).is_some_and(|&at| step < at),
                };
                if !is_missed {
                    seat.free_since = now;
                }
                if seat.phase != Phase::Closed {
                    self.outputs
                        .push_back(Output::Notify(rank, Notice::Done { group, step, outcome }));
                }
            }
        }
        if let Some(ledger) = self.ledgers.get_mut(&group) {
            borne_out.into_iter().for_each(|(step, moments)| ledger.timeline.note(step, moments));
        }
        astray.into_iter().for_each(|(rank, step, at)| self.found_astray(rank, group, step, at));
        wanted.into_iter().for_each(|step| self.fetch_result(now, group, step));
    }

    /// A committed result is nowhere to be had, so the ranks that wait for it can't go on.
    pub(super) fn give_up_on_result(&mut self, now: Time, group: GroupId, step: Step) {
        tracing::debug!(step, "no host has a result any more");
        if let Some((view, ledger)) = self.view.as_ref().zip(self.ledgers.get_mut(&group)) {
            ledger.forget_iteration(view, step);
        }
        let mut moments = Vec::new();
        for seat in self.seats.values_mut().filter(|seat| seat.phase == Phase::Running) {
            if let Some(moment) = seat.call_mut(group, step).map(|call| call.moment) {
                moments.push(moment);
                seat.meet_dead_end(group, moment);
            }
        }
        // With no member to follow, newcomers start at the world's last iteration, and need every result since.
        if let Some(view) = self.view.as_ref().filter(|it| it.members.iter().all(Option::is_none))
            && let Some(world) = self.ledgers.get_mut(&GroupId::WORLD)
            && let Some(moment) = moments.iter().find(|moment| moment.world >= world.resume)
        {
            world.forget_iteration(view, moment.world);
        }
        self.do_without(now, group, step);
    }

    /// Makes the ranks rejoin that wait for a committed result.
    pub(super) fn do_without(&mut self, now: Time, group: GroupId, step: Step) {
        for seat in self.seats.values_mut().filter(|seat| seat.phase == Phase::Running) {
            if seat.call_mut(group, step).is_some() {
                seat.phase = Phase::Behind;
            }
        }
        self.answer(now, group);
    }

    /// Tells each rank what has changed about its standing, and lets those go on whose new life can begin.
    pub(super) fn update_ranks(&mut self, now: Time) {
        let Some(view) = self.view.clone() else { return };
        for rank in Vec::from_iter(self.seats.keys().copied()) {
            let seat = &self.seats[&rank];
            let adrift = seat
                .groups
                .keys()
                .any(|group| self.ledgers.get(group).is_some_and(|ledger| ledger.adrift));
            let notice = match seat.phase {
                // Only once the last process is out of the view is it known whether steps can go on without it.
                Phase::Starting if seat.role != Role::Member && view.has(rank) => None,
                Phase::Starting if !adrift => Some(Notice::Ready {
                    run: view.run,
                    layout: view.layout.hosts().to_vec(),
                    founder: seat.role == Role::Member,
                }),
                // Until the old life is out of the view, its inputs may still be read.
                Phase::Rejoining { .. } if adrift || view.has(rank) => None,
                Phase::Rejoining { state_from: None } => Some(Notice::Rejoined { state: None }),
                Phase::Rejoining { .. } if self.ledgers[&GroupId::WORLD].lost => {
                    self.refuse_state(now, rank);
                    None
                }
                Phase::Rejoining { state_from: Some(group) } => {
                    let snapshot = self.snapshot_for(now, rank, group);
                    snapshot.map(|(mut bookmark, state)| {
                        bookmark.steps.retain(|&(group, step)| !self.is_open(group, step));
                        Notice::Rejoined { state: Some((bookmark, state)) }
                    })
                }
                _ => None,
            };
            let Some(seat) = self.seats.get_mut(&rank) else { continue };
            if notice.is_some() {
                seat.phase = Phase::Running;
            }
            for group in Vec::from_iter(seat.groups.keys().copied()) {
                if let Some(ledger) = self.ledgers.get(&group) {
                    tell_standing(&mut self.outputs, rank, seat, group, ledger);
                }
            }
            self.outputs.extend(notice.map(|notice| Output::Notify(rank, notice)));
        }
    }
}

fn tell_standing<M: Memory>(
    outputs: &mut impl Extend<Output<M>>,
    rank: Rank,
    seat: &mut Seat<M::Input>,
    group: GroupId,
    ledger: &Ledger<M::Buffer>,
) {
    let listening = matches!(seat.phase, Phase::Running | Phase::Behind);
    let Some(calls) = seat.groups.get_mut(&group).filter(|_| listening) else { return };
    let barred = ledger.adrift || seat.benched;
    let role = if seat.role == Role::Outsider && barred { Role::Adrift } else { seat.role };
    let standing = Standing {
        role,
        completed: ledger.completed,
        resume: ledger.resume,
        // Nobody waits for a group that is lost, so it is no reason to withdraw, or to compute while behind.
        stalled: ledger.stalled && !ledger.lost,
    };
    let news = match calls.standing {
        // The first standing says where the rank starts, so it has to be right.
        None => !ledger.adrift,
        Some(told) if role == Role::Member => (told.role, told.stalled) != (role, standing.stalled),
        Some(told) => told != standing,
    };
    if news {
        calls.standing = Some(standing);
        outputs.extend([Output::Notify(rank, Notice::Standing { group, standing })]);
    }
}

fn outcome<I, B: Clone>(
    rank: Rank,
    call: &Call<I>,
    record: &Record<B>,
    ranks: usize,
    health: &Health,
    host_rate: f32,
) -> Result<Completed<B>, Fault> {
    let step = call.step;
    let is_astray = (record.verdict.moment()).is_some_and(|moment| {
        (moment, record.verdict.place()) != (call.moment, call.signature.place)
    });
    match (&record.verdict, &record.result) {
        _ if is_astray && call.signature.place != Place::Alone => Err(Fault::Astray { step }),
        (Verdict::Skipped(fault, _), _) => Err(fault.clone()),
        (&Verdict::Summed { signature, witness, .. }, _) if signature != call.signature => {
            Err(Fault::Mismatch { step, one: (witness, signature), other: (rank, call.signature) })
        }
        (Verdict::Summed { epoch, missing, .. }, Some(result))
            if record.bytes == call.signature.result_bytes(ranks) =>
        {
            let included = call.offered == Some(*epoch);
            Ok(Completed {
                result: result.clone(),
                attempt: record.attempt,
                missing: missing.clone(),
                included,
                trouble: health.trouble(),
                host_rate,
            })
        }
        (Verdict::Summed { .. }, _) => Err(Fault::FellBehind { step }),
    }
}
