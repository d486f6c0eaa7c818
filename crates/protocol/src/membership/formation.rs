//! How an agent passes from one run to the next: when it offers, what, and what it does once a run has formed or is found.

use std::sync::Arc;
use std::time::Duration;

use super::local::Local;
use super::message::Body;
use super::run::{Condition, Run};
use super::start::{
    self, Aim, Context, Entry, GoesBack, Hello, Hostfile, Offer, Offered, Outcome, Plan, Standing,
    Start,
};
use super::{Action, Membership, watch};
use crate::types::Term;
use crate::view::View;
use crate::{
    Assignment, Fault, Head, Listing, PeerAddress, Ranks, Seating, Settings, Signs, Time, Verdict,
};

/// How long a failed start is reported for, from when any agent first found it. Ranks that are restarted out of step would
/// otherwise keep some agent alive for ever, and that would pass the failure on to each new one.
pub(super) const FAILURE_LASTS: Duration = Duration::from_secs(3);

/// How often an agent that offers invites the agents that it knows from its run.
const INVITE_EVERY: Duration = Duration::from_millis(400);

/// After the first time, it takes turns among them if they are more than so many.
const INVITED_A_TURN: usize = 16;
const MOST_TURNS: usize = 3;

/// A bound agent asks its plan's author what has become of the plan only once in this time for each rank of the job. At eight
/// ranks a host, the author is then asked about 1,000 times a second.
const ASK_AUTHOR_A_RANK: Duration = Duration::from_micros(120);

/// The least time between two requests for a newer run's view, which can be large.
const ASK_GAP: Duration = Duration::from_millis(100);

const _: () =
    assert!((MOST_TURNS as u128 + 1) * INVITE_EVERY.as_millis() < watch::LEASE.as_millis());
const _: () = assert!(2 * INVITE_EVERY.as_millis() < start::SETTLE.as_millis());

impl Membership {
    /// Begins or ends this agent's part in a formation, as its run's condition demands.
    pub(super) fn review_formation(&mut self, now: Time) {
        self.out.is_broken = self.local.post.as_ref().is_some_and(|post| post.is_broken);
        let is_wanted = self.is_out_of_its_run()
            || self
                .run
                .as_ref()
                .is_none_or(|run| run.condition != Condition::Well && self.is_open(now));
        if !is_wanted && self.start.take().is_some() {
            tracing::debug!("stops offering");
            self.stalled_at = Some(now);
            self.entry =
                Arc::new(Entry { version: self.entry.version + 1, ..(*self.entry).clone() });
        } else if is_wanted && self.start.is_none() && self.failure.is_none() {
            tracing::debug!("begins to offer");
            self.start =
                Some(Box::new(Start::new(now, self.entry.clone(), self.local.settings.world_size)));
            self.seeds.begin_again();
            (self.invite_at, self.invitations) = (now, 0);
            (self.files, self.list_at) = (None, now);
        }
        self.invite(now);
    }

    /// Greets the agents that it knows from its run, and the authors of the plans that bind it, if that is due.
    fn invite(&mut self, now: Time) {
        let Some(start) = self.start.as_ref().filter(|_| self.invite_at <= now) else { return };
        let peers = Vec::from_iter(self.run.iter().flat_map(|run| run.peers()));
        let turns = match self.invitations {
            0 => 1,
            _ => peers.len().div_ceil(INVITED_A_TURN).clamp(1, MOST_TURNS),
        };
        let peers = peers.into_iter().skip(self.invitations % turns).step_by(turns);
        // Every agent has the same author. If all asked as soon as they had consented, they would keep it from starting.
        let wait = ASK_AUTHOR_A_RANK * self.local.settings.world_size;
        let turn = self.local.me.id.0.wrapping_add(self.invitations as u64);
        let is_overdue = self.bound_since.is_some_and(|since| since + wait <= now)
            && turn.is_multiple_of(wait.div_duration_f32(INVITE_EVERY).ceil() as u64);
        for addr in peers.chain(self.pledges.authors().filter(|_| is_overdue)) {
            start.send_hello(addr, false, &mut self.out);
        }
        (self.invite_at, self.invitations) = (now + INVITE_EVERY, self.invitations + 1);
    }

    /// Whether the job may go on, as far as this agent knows. If not, a newcomer may be the start of the next job, which
    /// must not be drawn into the end of this one.
    fn is_open(&self, now: Time) -> bool {
        // If the last ranks failed after closing, only a formation with this agent can tell the spares that the job is over.
        let is_over = self.run.as_ref().is_some_and(|run| run.condition == Condition::Over);
        let post = self.local.post.as_ref().filter(|it| it.verdict.is_none());
        let awaits_it = post.is_some_and(|it| !it.is_done() || it.has_left && is_over);
        awaits_it || self.local.linger.job_is_open(now)
    }

    /// Answers [`Action::List`]. A rank also lists the folder unasked, if it finds the sign of a later run there.
    pub fn handle_listing(&mut self, now: Time, listing: Listing) {
        let listing = listing.shortened(self.local.settings.replica_size.unwrap_or(1));
        // Two runs can both go on only after a false `evict`. The later one's checkpoints count, so the earlier gives way.
        if let Some(run) = self.run.as_mut().filter(|_| self.start.is_none())
            && run.view().origin.generation < listing.signs().newest()
        {
            run.handle_outranked(&mut self.out);
            self.review_at = now;
        }
        self.files = Some(listing);
    }

    /// What the folder holds, while the job is stalled.
    pub fn files(&self) -> Option<&Listing> {
        self.files.as_ref()
    }

    /// Nobody is left to tell a host that has slept through the job's end, so the folder does. Ranks that close may yet fail
    /// and be started again, so it must show none elsewhere for all of `timeout`.
    pub(super) fn end_if_left_behind(&mut self, now: Time) {
        let Local { known, ranks, .. } = &self.local;
        let is_behind = |it: &&Signs| {
            known.state.is_some_and(|state| (known.generation, state.count) < it.closed)
                && it.live.iter().all(|rank| ranks.incarnations.contains_key(&rank))
        };
        let is_alone = self.stall(now).is_some_and(|it| !it.absent.is_empty());
        let signs = self.files.as_ref().map(Listing::signs).filter(|it| is_alone && is_behind(it));
        self.left_behind_since = signs.map(|_| self.left_behind_since.unwrap_or(now));
        if let Some((signs, since)) = signs.zip(self.left_behind_since)
            && since.saturating_add(self.timeout) <= now
        {
            let fault = Fault::Finished { committed: signs.closed.1 };
            if let Some(post) = &mut self.local.post {
                let text = "the folder of checkpoints shows that other hosts have closed it";
                post.verdict.get_or_insert(Verdict::NoJob(text.into()));
            }
            self.local.refuse(now, &mut self.out, |_| Some(fault.clone()));
        }
    }

    /// Files come and go, so a listing serves one formation, and is renewed while that lasts.
    fn renew_listing(&mut self, now: Time) {
        let Local { settings, ranks, .. } = &self.local;
        if self.start.is_none() || settings.checkpoints.is_none() || ranks.incarnations.is_empty() {
            (self.files, self.list_at) = (None, now);
        } else if self.list_at <= now {
            self.list_at = now + start::list_every(settings);
            self.out.push(Action::List);
        }
    }

    pub(super) fn poll_formation(&mut self, now: Time) {
        self.renew_listing(now);
        self.update_offer(now);
        let timeout = self.timeout;
        let Membership { start: Some(start), run, local, seeds, pledges, out, .. } = self else {
            return;
        };
        out.detours.poll(now, out.ack_delay);
        let assignment = local.post.as_ref().and_then(|post| post.assignment.as_ref());
        let cx = Context {
            launch: local.post.as_ref().map(|post| &post.launch),
            view: run.as_ref().map(|run| &**run.view()),
            seating: assignment.map(|it| &it.seating),
            guess: &local.settings,
            sees_checkpoint: local.sees_checkpoint,
            timeout,
        };
        let outcome = start.poll(now, seeds, cx, pledges, out);
        self.conclude(now, outcome);
    }

    /// Brings the offer up to date. That must come before any consent, which vouches for it.
    pub(super) fn update_offer(&mut self, now: Time) {
        // If the other agents of its plan have died, nobody can free this one, and its run must not be left to recover.
        let may_return = self.bound_since.is_none_or(|since| now < since + start::SILENCE);
        if self.start.is_none() {
            return;
        }
        let (electorate, timeout) = (self.offered_electorate(), self.timeout);
        let Membership { start: Some(start), run, local, pledges, .. } = self else { return };
        let (post, view) = (local.post.as_ref(), run.as_ref().map(|run| run.view()));
        let offered = |(&rank, &incarnation)| {
            let holding = local.ranks.holdings.get(&rank).copied().unwrap_or_default();
            Offered { rank, incarnation, holding }
        };
        let entered = local.ranks.holdings.values().filter(|it| it.known.generation > 0);
        let condition = run.as_ref().map_or(Condition::Well, |run| run.condition);
        let finished = post.map_or(&local.ranks.finished, |post| &post.finished);
        let unheard_of = (!finished.is_empty()).then_some(crate::Step::MAX);
        let only_from = post.and_then(|post| post.assignment.as_ref()?.seating.only_from);
        let has_run = run.as_ref().is_some_and(|run| run.admitted)
            || post.is_some_and(|post| !post.elders.is_empty());
        let offer = Offer {
            ranks: local.ranks.incarnations.iter().map(offered).collect(),
            settings: local.knows_settings.then(|| local.settings.clone()),
            launch: post.map(|post| post.offer()),
            place: post.map_or(run.as_ref().and_then(|run| run.own_place()), |post| post.place()),
            known: local.known,
            epoch: entered.map(|holding| holding.epoch).chain(view.map(|view| view.epoch)).max(),
            promised: pledges.announced().max(view.map_or(0, |view| view.origin.generation)),
            votes: run.as_ref().is_some_and(|run| run.votes() && !run.is_outranked) && may_return,
            anchor: run.as_ref().and_then(|run| run.anchor()),
            remembers: local.remembers,
            may_have_forgotten: local.may_have_forgotten(),
            is_behind_nat: local.is_behind_nat,
            is_later_job: local.ranks.incarnations.keys().any(|it| local.in_later_job.contains(it)),
            is_unsettled: local.is_unsettled(),
            is_over: condition >= Condition::Over,
            is_broken: condition == Condition::Broken,
            is_outranked: run.as_ref().is_some_and(|run| run.is_outranked),
            goes_back: match local.settings.checkpoints {
                Some(it) if only_from == Some(it.folder) => GoesBack::OnlyToACheckpoint,
                _ if has_run && !local.may_go_back() => GoesBack::Never,
                _ => GoesBack::Freely,
            },
            finished: finished.iter().copied().collect(),
            failed_after_closing: post
                .iter()
                .flat_map(|it| &it.failed_after_closing)
                .copied()
                .collect(),
            departed_at: run.as_ref().map_or(unheard_of, |run| run.departed_at),
            deaths: local.deaths.clone(),
            electorate,
            is_in_doubt: pledges.is_in_doubt(),
            timeout: (!local.ranks.incarnations.is_empty()).then_some(timeout),
            files: self.files.clone(),
        };
        if offer != self.entry.offer {
            let (addr, version) = (local.me.clone(), self.entry.version + 1);
            self.entry = Arc::new(Entry { addr, version, offer });
        }
        start.set_entry(now, &self.entry);
    }

    pub(super) fn handle_start_message(
        &mut self,
        now: Time,
        from: &PeerAddress,
        message: start::Message,
    ) {
        use start::Message::{
            Canvass, Fail, Go, Hello, OtherHostfile, Register, Running, Unbound, Witness,
        };
        if let Some((fault, until)) = &self.failure {
            if now < *until && matches!(message, Hello(_) | Register(_)) {
                let age_ms = FAILURE_LASTS.saturating_sub(*until - now).as_millis() as u32;
                self.out.send_start(from, Fail { fault: fault.clone(), age_ms });
            }
            return;
        }
        self.update_offer(now);
        let run = self.run.as_ref().map(|run| run.view().run);
        let is_welcome = match &message {
            Hello(hello) => self.handle_hello(now, from, hello),
            // The child has missed the word to start.
            Register(registration) if run.is_some() && registration.plan == run => {
                return run.into_iter().for_each(|run| self.out.send_start(from, Go(run)));
            }
            Register(_) if self.start.is_none() => {
                let is_known =
                    self.run.as_ref().is_some_and(|it| it.view().host_of(from.id).is_some());
                return if is_known || self.is_open(now) {
                    self.tell_of_run(from)
                };
            }
            Running { view, settings, timeout, is_stalled } => {
                self.hear_of_timeout(*timeout);
                return self.handle_running(now, from, (view, settings), *is_stalled);
            }
            Unbound(word) => {
                self.pledges.handle_unbound(from.id, *word);
                false
            }
            Canvass(asker) => return self.handle_canvass(from, *asker),
            &Witness { asker, lineage, seat } => {
                return self.handle_witness(from, (asker, lineage), seat);
            }
            &OtherHostfile { theirs, has_run } => {
                return self.handle_other_hostfile(now, from, theirs, has_run);
            }
            Fail { .. } => self.run.is_none(),
            _ => true,
        };
        let Some(start) = self.start.as_mut().filter(|_| is_welcome) else {
            return self.conclude(now, None);
        };
        if let Some(named) = message.named().filter(|it| it.id != self.local.me.id) {
            self.out.detours.handle_named(now, named.id, from);
        }
        let outcome = start.handle_message(now, from, message, &mut self.pledges, &mut self.out);
        self.conclude(now, outcome);
    }

    /// Answers a greeting, and says whether its sender may take part in this agent's formation.
    fn handle_hello(&mut self, now: Time, from: &PeerAddress, hello: &Hello) -> bool {
        let (theirs, ours) = (hello.standing, self.out.standing);
        if let Some(word) = self.pledges.word(self.entry.version).filter(|_| theirs.is_bound) {
            self.out.send_start(from, start::Message::Unbound(word));
        }
        let is_stranger = |run: &Run| run.view().host_of(from.id).is_none();
        // A launcher gives its record of this run only to the successor of an agent that died in it.
        let is_successor = self.local.post.is_some()
            && theirs.run.is_none()
            && theirs.generation == ours.generation;
        if self.run.as_deref().is_some_and(is_stranger) && !self.is_open(now) && !is_successor {
            self.local.linger.handle_newcomer(now);
            return false;
        }
        let own = self.local.knows_settings.then_some(&self.local.settings);
        let settings = hello.settings.as_ref().zip(own);
        let me = &self.local.me;
        if let Some(fault) =
            settings.and_then(|it| start::settings_differ((from, it.0), (me, it.1)))
        {
            let fail = start::Message::Fail { fault: Box::new(fault.clone()), age_ms: 0 };
            self.out.send_start(from, fail);
            self.fail_start(now, &fault);
            return false;
        }
        let own = self.local.post.as_ref().map(|post| post.hostfile);
        if let Some((own, other)) = own.zip(hello.hostfile).filter(|(a, b)| a.digest != b.digest) {
            let has_run = ours.generation > 0;
            self.out.send_start(from, start::Message::OtherHostfile { theirs: own, has_run });
            self.handle_other_hostfile(now, from, other, theirs.generation > 0);
            return false;
        }
        if theirs.lineage.is_foreign_to(ours.lineage) {
            self.handle_foreigner(now, from, theirs);
            return true;
        }
        if theirs.run.is_some() && theirs.generation > ours.generation {
            self.ask_for_run(now, from);
        }
        let Some(run) = &mut self.run else { return true };
        if theirs.run == ours.run || theirs.generation > ours.generation {
            if let Some(post) = self.local.post.as_mut().filter(|_| theirs.run == ours.run) {
                post.is_broken |= hello.is_broken;
            }
            run.handle_invitation(now, from);
            self.review_at = now;
        } else if theirs.run.is_none() || theirs.generation < ours.generation {
            self.tell_of_run(from);
        }
        true
    }

    /// Each launcher counts the absent by its own hostfile, so two that differ never share a formation or a run.
    fn handle_other_hostfile(
        &mut self,
        now: Time,
        from: &PeerAddress,
        theirs: Hostfile,
        has_run: bool,
    ) {
        let Some(post) = &mut self.local.post else { return };
        let text = format!(
            "the launchers at {} and {} disagree on the job's hosts. Give every `driftsum run` the \
             same hostfile, -n and --spares. To change those, end all launchers first. A job that \
             will grow must be launched at its largest size",
            from.rails[0], self.local.me.rails[0]
        );
        let is_new = self.out.standing.generation == 0;
        if is_new && !has_run {
            self.fail_start(now, &Fault::SettingsDiffer(text));
        } else if is_new && post.launch.names.contains(&theirs.own_line) {
            // Any other host may be left over from an earlier launch, which must not end this one.
            post.verdict.get_or_insert(Verdict::NoJob(text.clone()));
            self.fail_start(now, &Fault::SettingsDiffer(text));
        } else if !std::mem::replace(&mut self.has_met_a_stranger, true) {
            tracing::warn!("{text}");
        }
    }

    /// Tells an agent that has missed this agent's run of it.
    pub(super) fn tell_of_run(&mut self, to: &PeerAddress) {
        let Some(run) = &self.run else { return };
        // An agent that was never let in may have met the remains of an earlier job.
        let answer = match run.admitted || self.local.post.is_some() {
            true => Some(start::Message::Running {
                view: run.view().clone(),
                settings: self.local.settings.clone(),
                timeout: self.timeout,
                is_stalled: self.start.is_some(),
            }),
            false => run.contact.clone().map(start::Message::Ask),
        };
        answer.into_iter().for_each(|answer| self.out.send_start(to, answer));
    }

    /// Greets an agent, so that it says what run it is in.
    pub(super) fn ask_for_run(&mut self, now: Time, agent: &PeerAddress) {
        if self.ask_at <= now {
            self.ask_at = now + ASK_GAP;
            let settings = self.local.knows_settings.then(|| self.local.settings.clone());
            let (root, standing) = (self.local.me.id, self.out.standing);
            let hostfile = self.local.post.as_ref().map(|post| post.hostfile);
            let hello =
                Hello { settings, hostfile, root, answer: false, is_broken: false, standing };
            self.out.send_start(agent, start::Message::Hello(hello));
        }
    }

    /// A message has come from another run than this agent's, if that has one.
    pub(super) fn handle_other_run(
        &mut self,
        now: Time,
        from: &PeerAddress,
        run: u64,
        generation: u32,
    ) {
        let outcome =
            self.start.as_mut().and_then(|start| start.handle_run_seen(run, &mut self.out));
        match (&self.start, &self.run) {
            _ if outcome.is_some() => self.conclude(now, outcome),
            (Some(start), None) => start.send_hello(from, false, &mut self.out),
            (_, Some(_)) if generation > self.out.standing.generation => {
                self.ask_for_run(now, from)
            }
            (_, Some(_)) if generation < self.out.standing.generation => {
                self.out.send(from, Body::Pong)
            }
            _ => {}
        }
    }

    fn handle_running(
        &mut self,
        now: Time,
        from: &PeerAddress,
        (view, settings): (&Arc<View>, &Settings),
        is_stalled: bool,
    ) {
        if !view.suits(settings) {
            return;
        }
        if view.origin.lineage.is_foreign_to(self.lineage()) {
            self.canvass(now, view, settings);
            self.conclude(now, None);
        }
        if !self.may_join(view, settings) {
            return;
        }
        let outcome =
            self.start.as_mut().and_then(|it| it.handle_run_seen(view.run, &mut self.out));
        if outcome.is_some() {
            self.conclude(now, outcome);
        } else if self
            .start
            .as_ref()
            .is_none_or(|it| it.handle_running(now, from, view, &mut self.out))
        {
            self.join(now, view.clone(), settings);
            self.run
                .iter_mut()
                .filter(|_| is_stalled)
                .for_each(|run| run.is_said_to_be_stalled = true);
            self.conclude(now, None);
        }
    }

    fn may_join(&self, view: &View, settings: &Settings) -> bool {
        let generation = view.origin.generation;
        let fits_hostfile = |post: &super::post::Post| post.launch.layout() == view.layout.hosts();
        let is_newer = if view.origin.lineage.is_foreign_to(self.lineage()) {
            self.yields_to(view, settings)
                && self.pledges.open().all(|it| it.generation <= generation)
        } else {
            self.pledges.allow(generation)
                && self.run.as_ref().is_none_or(|run| run.view().origin.generation < generation)
        };
        is_newer && self.local.post.as_ref().is_none_or(fits_hostfile)
    }

    /// Acts on how a formation has ended, if it has, and on any change in what binds this agent.
    pub(super) fn conclude(&mut self, now: Time, outcome: Option<Outcome>) {
        match outcome {
            None => {}
            Some(Outcome::Formed(plan)) => self.carry_out(now, &plan),
            Some(Outcome::Failed(fault, age)) => {
                (self.start, self.failure) =
                    (None, Some((fault, now + FAILURE_LASTS.saturating_sub(age))));
                self.ranks_changed(now);
            }
        }
        let (run, is_bound) = (self.run.as_ref().map(|run| run.view()), self.pledges.is_bound());
        self.bound_since = is_bound.then(|| self.bound_since.unwrap_or(now));
        let generation = run.map_or(self.pledges.floor(), |view| view.origin.generation);
        let standing = Standing {
            lineage: self.lineage(),
            generation,
            run: run.map(|view| view.run),
            is_bound,
        };
        let before = std::mem::replace(&mut self.out.standing, standing);
        if let Some(run) = self.run.as_mut().filter(|_| before.run == standing.run)
            && before.is_bound
            && !is_bound
        {
            tracing::debug!("returns to its run, since the plan that it consented to has failed");
            // Meanwhile it has dropped the messages of steps, so they must be done again in another view.
            run.voter().into_iter().for_each(|voter| voter.begin_change(now));
        }
    }

    /// A spare has no rank to tell it how long the program waits, and must not give up sooner.
    fn hear_of_timeout(&mut self, timeout: Duration) {
        if self.local.post.as_ref().is_some_and(|post| post.place().is_none()) {
            self.timeout = self.timeout.max(timeout);
        }
    }

    fn carry_out(&mut self, now: Time, plan: &Plan) {
        self.hear_of_timeout(plan.timeout);
        let has_consented = self.pledges.is_bound_by(plan);
        match &plan.aim {
            Aim::Run(view) if self.may_join(view, &plan.settings) => {
                tracing::debug!(?view.origin, "a run has formed");
                match view
                    .origin
                    .state
                    .filter(|_| view.replicas.as_ref().is_some_and(|it| it.ending().is_none()))
                {
                    Some(_) if view.origin.has_founders => tracing::debug!("the job resumes"),
                    Some(state) if view.origin.went_back => tracing::warn!(
                        "a new run goes on after {} iterations. Any later ones were lost with their hosts",
                        state.count
                    ),
                    Some(state) => {
                        tracing::warn!("a new run goes on after {} iterations", state.count)
                    }
                    None if view.origin.is_short => {
                        tracing::warn!("the job starts without some of its hosts")
                    }
                    None => {}
                }
                let may_have_lost = view.origin.went_back || view.origin.has_founders;
                if may_have_lost && view.replicas.is_some() && !plan.retired.is_empty() {
                    let hosts =
                        Ranks::from_iter(plan.retired.iter()).to_string().replace("rank", "host");
                    tracing::warn!("the job gives up any newer state that is on {hosts}");
                }
                self.local.remembers |= has_consented;
                for addr in self.start.iter().flat_map(|start| start.relatives()) {
                    let seats = view.electors.spares.iter().filter(|it| *it.1 == addr.id);
                    self.spares_met.extend(seats.map(|it| (*it.0, addr.clone())));
                }
                self.join(now, view.clone(), &plan.settings);
                self.start = None;
            }
            Aim::Seat(seating) if has_consented => {
                tracing::debug!(seating.restarts, "the places are given out anew");
                if plan.lineage.is_foreign_to(self.lineage()) && self.local.known.state.is_some() {
                    self.discard_past();
                }
                self.pledges.handle_formed(plan.generation);
                self.leave_runs(plan.generation);
                self.local.adopt(now, &plan.settings, &mut self.out);
                self.take_seat(now, plan, seating);
            }
            Aim::SeatFirst(seating) if has_consented => {
                self.pledges.handle_formed(plan.generation);
                self.out.push(Action::Reset);
                self.take_seat(now, plan, seating);
            }
            Aim::Run(_) | Aim::Seat(_) | Aim::SeatFirst(_) => {}
        }
    }

    fn take_seat(&mut self, now: Time, plan: &Plan, seating: &Seating) {
        let term = Term { lineage: plan.lineage, generation: plan.generation, since: 0 };
        self.local.electorate.follow(term, &plan.retired, true);
        let place = self.local.post.as_ref().and_then(|post| post.place_in(seating));
        self.local.assign(now, Assignment::new(place, seating.clone()), &mut self.out);
    }

    /// The job has gone back to its start, so nothing of its earlier runs counts.
    pub(super) fn leave_runs(&mut self, generation: u32) {
        (self.run, self.local.known) = (None, Head { generation, state: None });
        self.out.push(Action::Reset);
    }

    fn join(&mut self, now: Time, view: Arc<View>, settings: &Settings) {
        let generation = view.origin.generation;
        let (lineage, reached) =
            (view.origin.lineage, self.pledges.floor().max(self.local.known.generation));
        if lineage.is_foreign_to(self.lineage()) && reached >= lineage.born {
            self.discard_past();
        }
        if self.local.post.as_ref().is_some_and(|post| post.restarts() != view.seating.restarts) {
            tracing::debug!("finds that the job has gone back");
            self.leave_runs(generation);
        }
        self.local.adopt(now, settings, &mut self.out);
        self.start.iter_mut().for_each(|start| start.withdraw(&mut self.pledges));
        self.pledges.handle_formed(generation);
        let run =
            Run::new(now, view, self.run.take().map(|run| *run), &mut self.local, &mut self.out);
        (self.run, self.review_at) = (Some(Box::new(run)), now);
        self.ranks_changed(now);
    }

    /// This host's processes disagree. If the job has yet to start, it never will, and every rank is told why.
    pub fn fail_start(&mut self, now: Time, fault: &Fault) {
        let is_new = self.run.is_none() && !self.entry.offer.has_stake();
        let start = self.start.as_ref().filter(|_| is_new);
        let outcome = start.map(|start| start.fail(Box::new(fault.clone()), &mut self.out));
        self.conclude(now, outcome);
    }
}
