//! Whole jobs of launchers on a simulated network that loses, delays and reorders datagrams.

use std::collections::BTreeSet;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(20);
const STEP: Duration = Duration::from_millis(50);
const SEEDS: u64 = 20;

struct Launcher {
    gossip: Gossip,
    began: Duration,
    is_paused: bool,
    /// Datagrams only pass between launchers on the same side.
    side: u32,
    /// What its ranks say about this run. About any other they say `Working`, once every place has a launcher in it.
    says: Option<(u32, Health)>,
    /// A run that does not admit its ranks.
    kept_out: Option<u32>,
}

struct Job {
    config: Config,
    launchers: Vec<Option<Launcher>>,
    in_flight: Vec<(Duration, HostIndex, Message)>,
    /// How each launcher has ended.
    endings: Vec<Ending>,
    now: Duration,
    rng: fastrand::Rng,
}

impl Job {
    /// A job that has run for a while, and may start again twice.
    fn new(places: Place, spares: u32, seed: u64) -> Job {
        Job::with_slots(vec![1; (places + spares) as usize], places, seed)
    }

    fn with_slots(slots: Vec<u32>, places: Place, seed: u64) -> Job {
        let (hosts, runs) = (slots.len(), Budget::new(2, Duration::from_secs(3600)));
        let mut job = Job {
            config: Config { slots, places, host_timeout: TIMEOUT, runs },
            launchers: (0..hosts).map(|_| None).collect(),
            in_flight: Vec::new(),
            endings: Vec::new(),
            now: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
        };
        (0..hosts).for_each(|host| job.boot(host));
        job.pass(30);
        job
    }

    fn boot(&mut self, host: usize) {
        let gossip = Gossip::new(self.config.clone(), host as HostIndex, self.rng.u64(..));
        let began = self.now + TIMEOUT / 64 * self.rng.u32(..100) / 100;
        self.launchers[host] =
            Some(Launcher { gossip, began, is_paused: false, side: 0, says: None, kept_out: None });
    }

    fn host(&mut self, host: usize) -> &mut Launcher {
        self.launchers[host].as_mut().unwrap()
    }

    fn kill(&mut self, hosts: &[usize]) {
        hosts.iter().for_each(|&host| self.launchers[host] = None);
    }

    fn report(&mut self, host: usize, health: Health) {
        self.host(host).says = Some((self.host(host).gossip.roster.run, health));
    }

    fn pass(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += STEP;
            self.step();
        }
    }

    fn step(&mut self) {
        let (now, duties) = (self.now, self.duties());
        let side = |host: HostIndex| self.launchers[host as usize].as_ref().map(|it| it.side);
        self.in_flight.retain(|(_, to, it)| side(it.from).is_none_or(|own| side(*to) == Some(own)));
        for (_, to, message) in self.in_flight.extract_if(.., |(at, ..)| *at <= now) {
            let launcher = self.launchers[to as usize].as_mut();
            if let Some(it) = launcher.filter(|it| !it.is_paused && it.began <= now) {
                it.gossip.handle_message(now - it.began, message);
            }
        }
        for slot in &mut self.launchers {
            let Some(it) = slot.as_mut().filter(|it| !it.is_paused && it.began <= now) else {
                continue;
            };
            if now - it.began >= it.gossip.next_tick() {
                let health = match (it.gossip.duty(), it.says) {
                    (Duty::Run { run, .. }, Some((about, health))) if about == run => health,
                    (Duty::Run { run, .. }, _) => {
                        let is_held = |place| duties.contains(&Duty::Run { run, place });
                        let runs = it.gossip.has_begun() || (0..self.config.places).all(is_held);
                        if runs { Health::Working } else { Health::Unknown }
                    }
                    _ => Health::Unknown,
                };
                let is_in = health == Health::Working && it.kept_out != Some(it.gossip.roster.run);
                it.gossip.set_ranks(if is_in { u32::MAX } else { 0 }, Some(2));
                it.gossip.handle_tick(now - it.began, health);
            }
            let duty = it.gossip.duty();
            if let Duty::End(ending) = duty {
                self.endings.push(ending);
                it.gossip.leave(Health::Unknown);
            }
            while let Some((to, message)) = it.gossip.poll_message() {
                if self.rng.u32(..10) > 0 {
                    self.in_flight.push((now + STEP * self.rng.u32(..4), to, message));
                }
            }
            slot.take_if(|_| matches!(duty, Duty::End(_)));
        }
        // The job's one invariant: no place is won twice in one term.
        let won = self.launchers.iter().flatten().flat_map(|it| it.gossip.roster.moved.clone());
        let won = BTreeSet::from_iter(won);
        let terms = BTreeSet::from_iter(won.iter().map(|(place, title)| (place, title.term)));
        assert_eq!(won.len(), terms.len(), "{won:?}");
    }

    fn duties(&self) -> Vec<Duty> {
        self.launchers.iter().flatten().map(|it| it.gossip.duty()).collect()
    }

    /// Each place has exactly one launcher, in that run, and nobody has ended.
    #[track_caller]
    fn assert_whole(&self, run: u32) {
        let duties = Vec::from_iter(self.duties().into_iter().filter(|&it| it != Duty::Wait));
        let is_held = |place| duties.contains(&Duty::Run { run, place });
        let places = self.config.places;
        assert!(duties.len() == places as usize && (0..places).all(is_held), "{duties:?}");
        assert_eq!(self.endings, []);
    }
}

fn for_each_job(places: Place, spares: u32, test: impl Fn(&mut Job)) {
    (0..SEEDS).for_each(|seed| test(&mut Job::new(places, spares, seed)));
}

#[test]
fn two_spares_take_two_dead_hosts_places_and_the_third_waits() {
    for_each_job(6, 3, |job| {
        job.kill(&[0, 4]);
        job.pass(15);
        assert!(job.launchers.iter().flatten().all(|it| it.gossip.roster.moved.is_empty()));
        job.pass(35);
        job.assert_whole(0);
    });
}

#[test]
fn a_host_that_returns_after_a_spare_took_its_place_is_the_next_spare() {
    let absences: [fn(&mut Job, bool); 3] = [
        |job, is_away| job.host(1).side = is_away.into(),
        |job, is_away| job.host(1).is_paused = is_away,
        |job, is_away| if is_away { job.kill(&[1]) } else { job.boot(1) },
    ];
    for absence in absences {
        for_each_job(4, 1, |job| {
            absence(job, true);
            job.pass(120);
            absence(job, false);
            job.pass(5);
            assert_eq!(job.host(1).gossip.duty(), Duty::Wait);
            job.kill(&[2]);
            job.pass(30);
            job.assert_whole(0);
        });
    }
}

#[test]
fn a_spare_in_the_minority_takes_nothing() {
    for_each_job(5, 2, |job| {
        [0, 5].into_iter().for_each(|host| job.host(host).side = 1);
        job.pass(60);
        assert_eq!(job.host(5).gossip.duty(), Duty::Wait);
        assert_eq!(job.host(6).gossip.duty(), Duty::Run { run: 0, place: 0 });
    });
}

#[test]
fn of_two_spares_that_stand_at_once_one_wins_until_the_lease_is_over() {
    let mut voters = [(); 5].map(|()| Election::new(5, TIMEOUT));
    let mut wins = |now, host: HostIndex, asked: [usize; 3]| {
        let mut spare = Election::new(5, TIMEOUT);
        let claim = spare.stand(now, 0, Title { term: 1, host }).unwrap();
        let mut votes = asked.into_iter().filter(|&voter| voters[voter].vote(now, claim));
        votes.any(|voter| spare.count(now, voter as HostIndex, claim))
    };
    assert!(wins(STEP, 3, [0, 1, 3]));
    assert!(!wins(TIMEOUT, 4, [1, 2, 4]));
    assert!(wins(TIMEOUT + STEP, 4, [1, 2, 4]));
}

#[test]
fn a_spare_that_was_paused_does_not_win_by_old_votes() {
    let mut spare = Election::new(3, TIMEOUT);
    let claim = spare.stand(STEP, 0, Title { term: 1, host: 2 }).unwrap();
    assert!(!spare.count(STEP, 2, claim) && !spare.count(TIMEOUT, 1, claim));
}

#[test]
fn a_place_goes_to_a_spare_that_has_room_for_it() {
    let mut job = Job::with_slots(vec![2, 8, 2, 4, 8], 3, 0);
    job.kill(&[1]);
    job.pass(30);
    assert_eq!(job.host(0).gossip.holders(), [0, 4, 2]);
}

#[test]
fn hosts_that_all_lose_the_state_start_one_new_run() {
    for_each_job(6, 1, |job| {
        (0..3).for_each(|host| job.report(host, Health::Lost));
        job.pass(5);
        job.assert_whole(1);
    });
}

#[test]
fn a_run_starts_again_on_spares_within_a_minute_even_if_its_first_witness_dies() {
    for_each_job(6, 2, |job| {
        job.kill(&[0]);
        job.report(1, Health::Lost);
        job.pass(2);
        job.kill(&[1]);
        job.pass(50);
        job.assert_whole(1);
    });
}

#[test]
fn a_run_is_lost_once_spares_have_the_places_of_all_copies_of_a_shard() {
    // Replicas are of two hosts, so hosts 0 and 2 hold the same shard.
    for (dead, run) in [([0, 1], 0), ([0, 3], 0), ([0, 2], 1)] {
        for_each_job(4, 2, |job| {
            [4, 5].into_iter().for_each(|spare| job.host(spare).kept_out = Some(0));
            job.kill(&dead);
            job.pass(60);
            job.assert_whole(run);
        });
    }
}

#[test]
fn a_run_whose_ranks_have_all_gone_is_lost() {
    for_each_job(3, 0, |job| {
        (0..3).for_each(|host| job.report(host, Health::Unknown));
        job.pass(30);
        job.assert_whole(1);
    });
}

#[test]
fn all_end_once_the_restarts_are_used_up() {
    for_each_job(4, 1, |job| {
        // Each loss is noticed by another host, and all count against one limit.
        for host in 0..3 {
            job.assert_whole(host as u32);
            job.report(host, Health::Lost);
            job.pass(5);
        }
        assert_eq!(job.endings, [Ending::StateLost; 5]);
    });
}

#[test]
fn all_end_within_a_minute_if_the_job_is_lost_and_lacks_hosts() {
    for dead in [&[0, 1][..], &[0, 1, 2, 3]] {
        for_each_job(6, 1, |job| {
            job.kill(dead);
            job.report(5, Health::Lost);
            job.pass(60);
            assert_eq!(job.endings, vec![Ending::TooFewHosts; 7 - dead.len()]);
        });
    }
}

#[test]
fn a_host_that_is_cut_off_never_restarts_or_ends_a_healthy_job() {
    for_each_job(4, 0, |job| {
        job.host(0).side = 1;
        job.report(0, Health::Unknown);
        job.pass(300);
        job.host(0).side = 0;
        job.pass(5);
        job.assert_whole(0);

        job.host(0).side = 1;
        job.pass(700);
        assert_eq!((job.endings.len(), job.duties().len()), (1, 3));
    });
}

#[test]
fn a_host_that_slept_through_a_restart_joins_the_new_run() {
    for_each_job(4, 0, |job| {
        job.host(0).is_paused = true;
        job.report(0, Health::Lost);
        job.report(1, Health::Lost);
        job.pass(25);
        job.host(0).is_paused = false;
        job.pass(5);
        job.assert_whole(1);
    });
}

#[test]
fn the_end_of_one_launch_frees_its_spares_but_does_not_end_the_next_launch() {
    for_each_job(3, 1, |job| {
        job.report(0, Health::Finished);
        job.pass(5);
        assert_eq!(std::mem::take(&mut job.endings), [Ending::Finished]);
        // Host 0 is still writing the results when the others begin again.
        (1..4).for_each(|host| job.boot(host));
        job.pass(10);
        job.boot(0);
        job.pass(10);
        job.assert_whole(0);
        assert!(job.launchers.iter().flatten().all(|it| !it.gossip.has_finished()));
    });
}

#[test]
fn after_any_cuts_pauses_and_reboots_each_place_has_one_host() {
    for_each_job(6, 3, |job| {
        for _ in 0..30 {
            let (host, seconds) = (job.rng.usize(..9), job.rng.u64(..15));
            match job.rng.u32(..4) {
                0 => job.boot(host),
                1 => job.host(host).is_paused ^= true,
                _ => job.host(host).side ^= 1,
            }
            job.pass(seconds);
        }
        job.launchers.iter_mut().flatten().for_each(|it| (it.side, it.is_paused) = (0, false));
        job.pass(60);
        job.assert_whole(0);
    });
}

#[test]
fn among_512_hosts_only_the_dead_one_is_replaced() {
    let mut job = Job::new(512, 8, 0);
    job.kill(&[7]);
    job.pass(30);
    job.assert_whole(0);
    let roster = &job.host(0).gossip.roster;
    let oldest = roster.peers.iter().map(|it| it.age).filter(|&age| age < SILENT).max();
    assert!(roster.moved.len() == 1 && oldest < Some(SILENT / 2), "{oldest:?}");
}

#[test]
fn datagrams_of_an_earlier_launch_change_nothing() {
    for_each_job(4, 1, |job| {
        job.report(0, Health::Lost);
        job.pass(5);
        job.assert_whole(1);
        job.host(0).gossip.leave(Health::Unknown);
        let recorded = Vec::from_iter(std::iter::from_fn(|| job.host(0).gossip.poll_message()));

        job.in_flight.clear();
        (0..5).for_each(|host| job.boot(host));
        job.pass(30);
        let now = job.now;
        job.in_flight.extend(recorded.into_iter().map(|(to, message)| (now, to, message)));
        job.pass(30);
        job.assert_whole(0);
        assert_eq!(job.host(0).gossip.holders(), [0, 1, 2, 3]);
    });
}

#[test]
fn replayed_datagrams_do_not_keep_a_dead_hosts_place_from_the_spare() {
    for_each_job(4, 1, |job| {
        let now = job.now - job.host(0).began;
        let gossip = &mut job.host(0).gossip;
        gossip.handle_tick(now, Health::Working);
        let recorded = Vec::from_iter(std::iter::from_fn(|| gossip.poll_message()));
        job.kill(&[0]);
        for _ in 0..40 {
            for (_, message) in &recorded {
                job.in_flight.extend((1..5).map(|to| (job.now, to, message.clone())));
            }
            job.pass(1);
        }
        job.assert_whole(0);
    });
}

#[test]
fn a_host_hears_the_end_of_a_job_that_was_shorter_than_a_tick() {
    let (host_timeout, runs) = (TIMEOUT, Budget::new(0, Duration::MAX));
    let config = Config { slots: vec![1; 2], places: 2, host_timeout, runs };
    let mut hosts = [0, 1].map(|host| Gossip::new(config.clone(), host, host.into()));
    let deliver = |hosts: &mut [Gossip; 2]| {
        while let Some((to, message)) = hosts.iter_mut().find_map(Gossip::poll_message) {
            hosts[to as usize].handle_message(STEP, message);
        }
    };
    hosts[0].handle_tick(STEP, Health::Unknown);
    deliver(&mut hosts);
    hosts[0].set_ranks(0, Some(1));
    hosts[0].leave(Health::Finished);
    deliver(&mut hosts);
    (0..SILENT).for_each(|_| hosts[1].handle_tick(STEP, Health::Unknown));
    assert!(hosts[1].has_finished() && hosts[1].is_deserted());
}

#[test]
fn a_vote_for_a_spare_that_has_won_another_place_is_free_again() {
    let claim = |host| Election::new(5, TIMEOUT).stand(STEP, 2, Title { term: 1, host }).unwrap();
    let mut voter = Election::new(5, TIMEOUT);
    assert!(voter.vote(STEP, claim(3)));
    voter.release(&[0, 1, 2]);
    assert!(!voter.vote(STEP, claim(4)));
    voter.release(&[3, 1, 2]);
    assert!(voter.vote(STEP, claim(4)));
}

#[test]
fn a_run_whose_ranks_had_all_closed_is_not_started_again() {
    for health in [Health::Lost, Health::Unknown] {
        for_each_job(3, 0, |job| {
            for host in 0..3 {
                job.host(host).gossip.set_closed(true);
                job.report(host, health);
            }
            job.pass(30);
            job.assert_whole(0);
            assert!(job.host(0).gossip.has_finished());
        });
    }
}

impl Job {
    /// The host's ranks finish after so many commits, and its launcher exits.
    fn finish_at(&mut self, host: usize, committed: u64) {
        let (now, gossip) = (self.now, &mut self.host(host).gossip);
        gossip.swap_finished(Some(Progress { committed, run: gossip.roster.run.into() }), &[]);
        gossip.leave(Health::Finished);
        let farewells = Vec::from_iter(std::iter::from_fn(|| gossip.poll_message()));
        self.in_flight.extend(farewells.into_iter().map(|(to, message)| (now, to, message)));
        self.kill(&[host]);
        self.pass(2);
    }

    fn commit(&mut self, host: usize, committed: u64) {
        let gossip = &mut self.host(host).gossip;
        gossip.swap_finished(None, &[Progress { committed, run: gossip.roster.run.into() }]);
        self.pass(2);
    }
}

#[test]
fn after_an_early_finish_a_spare_takes_only_a_dead_hosts_place() {
    for_each_job(5, 2, |job| {
        job.finish_at(0, 3);
        // One iteration may take longer than any of the launchers' times.
        job.pass(60);
        job.commit(1, 4);
        job.kill(&[2]);
        job.pass(30);
        assert_eq!(job.host(1).gossip.holders(), [0, 1, 5, 3, 4]);
        [1, 3, 4, 5].into_iter().for_each(|host| job.finish_at(host, 9));
        assert_eq!(job.endings, [Ending::Finished]);
    });
}

#[test]
fn nothing_is_replaced_or_started_again_after_the_last_commit() {
    for is_first_early in [false, true] {
        for_each_job(4, 3, |job| {
            job.finish_at(0, if is_first_early { 3 } else { 9 });
            (1..4).for_each(|host| job.commit(host, 9));
            job.finish_at(1, 9);
            job.kill(&[2]);
            job.report(3, Health::Lost);
            job.pass(60);
            let last = &job.host(3).gossip;
            assert_eq!((last.holders(), last.roster.run), (vec![0, 1, 2, 3], 0));
            // It would otherwise give way, and kill a rank that is saving the model.
            assert!(!last.has_a_spare());
            job.kill(&[3]);
            job.pass(30);
            assert_eq!(job.endings, [Ending::Finished; 3]);
        });
    }
}

#[test]
fn a_new_run_has_finished_even_at_a_lower_count_than_an_early_finish_of_the_last() {
    for_each_job(4, 1, |job| {
        job.finish_at(0, 50);
        job.commit(1, 60);
        job.report(1, Health::Lost);
        job.pass(10);
        job.assert_whole(1);
        job.finish_at(1, 40);
        job.report(2, Health::Lost);
        job.pass(60);
        let last = &mut job.host(2).gossip;
        assert_eq!(last.swap_finished(None, &[]), Some(Progress { committed: 40, run: 1 }));
        assert_eq!((last.has_finished(), last.roster.run), (true, 1));
    });
}

#[test]
fn the_next_launch_on_a_host_that_finished_early_stays_out_of_the_jobs_next_run() {
    for_each_job(4, 1, |job| {
        job.finish_at(0, 3);
        job.commit(1, 4);
        job.boot(0);
        job.report(0, Health::Unknown);
        job.pass(10);
        job.report(1, Health::Lost);
        job.pass(10);
        assert_eq!(job.host(4).gossip.duty(), Duty::Run { run: 1, place: 0 });
        assert_eq!(job.host(0).gossip.roster.run, 0);
    });
}

#[test]
fn a_spare_does_not_fail_because_most_hosts_have_finished_early() {
    for_each_job(4, 1, |job| {
        (0..3).for_each(|host| job.finish_at(host, 3));
        job.commit(3, 4);
        job.pass(700);
        job.finish_at(3, 9);
        assert_eq!(job.endings, [Ending::Finished]);
    });
}

#[test]
fn a_spare_does_not_start_a_run_again_whose_ranks_had_all_closed() {
    for_each_job(3, 2, |job| {
        for host in 0..3 {
            job.host(host).gossip.set_closed(true);
            job.report(host, Health::Unknown);
        }
        job.pass(30);
        assert_eq!(job.duties(), [0, 1, 2].map(|place| Duty::Run { run: 0, place }));
    });
}

#[test]
fn spares_start_a_run_again_that_has_lost_all_of_its_hosts() {
    for_each_job(2, 3, |job| {
        (2..5).for_each(|spare| job.host(spare).says = Some((0, Health::Unknown)));
        job.kill(&[0, 1]);
        job.pass(50);
        job.assert_whole(1);
    });
}

impl Job {
    /// Cuts `side` off from the rest, whose agents can admit no spare. Returns the places' hosts as the split ends.
    fn split(&mut self, side: &[usize], seconds: u64) -> Vec<HostIndex> {
        let hosts = self.launchers.len();
        side.iter().for_each(|&host| self.host(host).side = 1);
        (self.config.places as usize..hosts).for_each(|it| self.host(it).kept_out = Some(0));
        self.pass(seconds);
        side.iter().for_each(|&host| self.host(host).side = 0);
        self.host(hosts - 1).gossip.holders()
    }
}

#[test]
fn a_side_without_the_agents_quorum_gives_back_the_places_that_its_spares_took() {
    // In the last, spares take the places of all copies of a shard.
    let splits = [(5, 2, &[0, 1, 2][..]), (4, 2, &[0, 1]), (4, 3, &[0, 1, 2])];
    for (places, spares, side) in splits {
        for_each_job(places, spares, |job| {
            for _ in 0..2 {
                let first = Vec::from_iter(0..places);
                assert_ne!(job.split(side, 90), first);
                for _ in 0..200 {
                    job.now += STEP;
                    job.step();
                    // Even a moment's change would kill ranks.
                    for &host in side {
                        let gossip = &job.host(host).gossip;
                        assert_eq!((gossip.holders(), gossip.roster.run), (first.clone(), 0));
                    }
                }
                job.assert_whole(0);
            }
        });
    }
}

#[test]
fn a_spare_on_trial_keeps_its_place_once_the_agents_have_admitted_it() {
    for_each_job(2, 1, |job| {
        job.host(0).is_paused = true;
        job.pass(60);
        job.host(0).is_paused = false;
        job.pass(5);
        assert_eq!(job.host(0).gossip.holders(), [2, 1]);
    });
}

#[test]
fn a_host_that_wakes_to_old_news_of_a_trial_does_not_unseat_the_spare() {
    for is_restarted in [false, true] {
        for_each_job(4, 2, |job| {
            (4..6).for_each(|spare| job.host(spare).kept_out = Some(0));
            (0..2).for_each(|host| job.host(host).is_paused = true);
            job.pass(90);
            let sender = &mut job.host(2).gossip;
            sender.outbox.push((0, Purpose::Tell));
            let (_, queued) = sender.poll_message().unwrap();
            for spare in 4..6 {
                job.host(spare).kept_out = is_restarted.then_some(1);
            }
            job.report(2, if is_restarted { Health::Lost } else { Health::Working });
            job.pass(5);
            let holders = job.host(2).gossip.holders();
            assert!(job.host(0).gossip.handle_message(TIMEOUT, queued));
            job.host(0).is_paused = false;
            job.pass(5);
            assert_eq!(job.host(0).gossip.holders(), holders);
        });
    }
}

#[test]
fn a_spare_on_trial_keeps_its_place_from_a_new_launcher() {
    for_each_job(4, 2, |job| {
        (4..6).for_each(|spare| job.host(spare).kept_out = Some(0));
        job.kill(&[0, 1]);
        job.pass(90);
        job.boot(0);
        job.pass(5);
        job.assert_whole(0);
        assert_eq!(job.host(0).gossip.duty(), Duty::Wait);
    });
}

#[test]
fn a_run_that_has_lost_most_of_its_hosts_starts_again_on_spares() {
    for_each_job(4, 4, |job| {
        (4..8).for_each(|spare| job.host(spare).kept_out = Some(0));
        (0..3).for_each(|host| job.host(host).is_paused = true);
        job.pass(90);
        job.report(3, Health::Lost);
        job.pass(5);
        (0..3).for_each(|host| job.host(host).is_paused = false);
        job.pass(5);
        job.assert_whole(1);
        assert_eq!(job.host(0).gossip.duty(), Duty::Wait);
    });
}

#[test]
fn spares_do_not_start_a_run_again_whose_hosts_died_after_closing() {
    for dead in [&[0][..], &[0, 1]] {
        for_each_job(2, 3, |job| {
            (0..2).for_each(|host| job.host(host).gossip.set_closed(true));
            job.pass(3);
            (0..2).for_each(|host| job.report(host, Health::Unknown));
            (2..5).for_each(|spare| job.report(spare, Health::Lost));
            job.kill(dead);
            job.pass(60);
            let mut left = job.launchers.iter().flatten();
            assert!(left.all(|it| it.gossip.has_finished() && it.gossip.roster.run == 0));
            assert!(job.endings.iter().all(|&it| it == Ending::Finished));
        });
    }
}

#[test]
fn a_run_starts_again_that_went_on_after_a_spare_replaced_a_host_that_had_closed() {
    for_each_job(3, 1, |job| {
        job.host(0).gossip.set_closed(true);
        job.pass(3);
        job.kill(&[0]);
        job.pass(40);
        job.commit(3, 7);
        job.report(3, Health::Lost);
        job.pass(5);
        job.assert_whole(1);
    });
}

#[test]
fn a_roster_of_4096_hosts_with_32_ranks_each_fits_in_a_datagram() {
    let runs = Budget::new(0, Duration::MAX);
    let config = Config { slots: vec![32; 4096], places: 4000, host_timeout: TIMEOUT, runs };
    let mut gossip = Gossip::new(config, 0, 0);
    gossip.set_ranks(u32::MAX, Some(32));
    gossip.handle_tick(STEP, Health::Working);
    let own = gossip.roster.peers[0];
    gossip.roster.peers.fill(own);
    // The rest of the 65,507 bytes is for places that have moved.
    assert!(postcard::to_stdvec(&gossip.poll_message().unwrap().1).unwrap().len() < 55_000);
}

#[test]
fn a_spare_in_a_dead_hosts_place_does_not_start_a_run_again_whose_ranks_had_all_closed() {
    for_each_job(4, 1, |job| {
        // The ranks have closed, and are saving when host 1 dies.
        (0..4).for_each(|host| job.host(host).gossip.set_closed(true));
        job.kill(&[1]);
        job.pass(50);
        assert_eq!(job.host(4).gossip.duty(), Duty::Run { run: 0, place: 1 });
        // The others fail and are restarted. Of all that get `StateLost`, the spare's exits first.
        job.report(4, Health::Lost);
        job.pass(5);
        let first = job.host(0).gossip.duty();
        assert_eq!(first, Duty::Run { run: 0, place: 0 });
        assert!(job.host(0).gossip.has_finished());
    });
}

// Each of the following passes for as long as its fault shows. The README lists them as known issues.

#[test]
fn still_open_one_rank_that_finishes_early_sends_the_spares_away() {
    for_each_job(4, 1, |job| {
        job.report(0, Health::Finished);
        job.pass(5);
        assert!(job.launchers[4].is_none(), "the fault no longer shows");
    });
}

#[test]
fn still_open_a_host_that_is_cut_off_for_a_minute_as_the_job_starts_again_ends() {
    for_each_job(4, 0, |job| {
        // The new run's ranks have yet to join when the cut comes.
        (0..4).for_each(|host| job.host(host).says = Some((1, Health::Unknown)));
        let now = job.now - job.host(1).began;
        job.host(1).gossip.handle_tick(now, Health::Lost);
        job.pass(5);
        job.assert_whole(1);
        job.host(0).side = 1;
        job.pass(60);
        assert!(job.launchers[0].is_none(), "the fault no longer shows");
    });
}

#[test]
fn still_open_a_side_with_most_hosts_that_takes_the_job_for_lost_starts_it_again() {
    // A side has no rank at all, or lacks a shard and has half of the places.
    for (places, spares, side) in [(2, 3, [0, 1]), (4, 2, [0, 2])] {
        for_each_job(places, spares, |job| {
            (places..places + spares).for_each(|spare| job.report(spare as usize, Health::Unknown));
            job.split(&side, 90);
            job.pass(5);
            assert_eq!(job.host(0).gossip.roster.run, 1, "the fault no longer shows");
        });
    }
}

#[test]
fn still_open_a_job_that_finishes_during_a_split_is_started_again_by_the_side_with_the_spares() {
    for_each_job(3, 2, |job| {
        (0..2).for_each(|host| job.host(host).side = 1);
        (3..5).for_each(|spare| job.host(spare).kept_out = Some(0));
        job.pass(60);
        (0..2).for_each(|host| job.report(host, Health::Finished));
        job.pass(5);
        // Their farewells don't cross the split. Once it heals, the last rank gets `NoQuorum`.
        job.kill(&[0, 1]);
        job.in_flight.clear();
        job.report(2, Health::Lost);
        job.pass(5);
        assert_eq!(job.host(2).gossip.roster.run, 1, "the fault no longer shows");
    });
}

#[test]
fn still_open_a_spare_that_is_admitted_before_it_hears_of_another_trial_passes_its_own() {
    // With time to hear of each other, the spares give the places back.
    for (seconds, holders) in [(0, [3, 4, 2]), (5, [0, 1, 2])] {
        let mut job = Job::new(3, 2, 0);
        for host in 2..5 {
            (job.host(host).side, job.host(host).kept_out) = (1, Some(0));
        }
        let end = job.now + 3 * TIMEOUT;
        while job.now < end && job.duties().contains(&Duty::Wait) {
            job.now += STEP;
            job.step();
        }
        job.pass(seconds);
        // The spares' ranks begin a plain job. The second round lets the news of the first spread.
        for _ in 0..2 {
            for spare in [3, 4] {
                let gossip = &mut job.host(spare).gossip;
                gossip.set_ranks(0, None);
                gossip.swap_finished(None, &[Progress { committed: 0, run: 0 }]);
                gossip.confirm_own_title();
            }
            job.pass(3);
        }
        (2..5).for_each(|host| job.host(host).side = 0);
        job.pass(10);
        let mut found = job.host(0).gossip.holders();
        found[..2].sort_unstable();
        assert_eq!(found, holders);
    }
}
