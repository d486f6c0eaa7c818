//! The plugin's rules on a simulated network, from seeds. `SEEDS=0..100000` runs more than usual.

mod wires;
mod world;

use std::time::Duration;

use driftsum_detour::{Failure, MOST_REQUESTS};
use driftsum_simnet::Rng;
use wires::{Manner, RECEIVER, SENDER, UNIT};
use world::{Setup, World, boards};

const HANG: Duration = Duration::from_secs(900);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A healthy network at this many Gbit/s a NIC, on which NCCL sends large messages as fast as it can.
fn healthy(gbit_per_s: f64) -> Setup {
    let (rate, size) = (gbit_per_s * 125e6, 512 * UNIT);
    let tick = Duration::from_secs_f64(size as f64 / rate / 4.0).min(ms(1) / 4);
    Setup {
        hosts: 3,
        nics: 8,
        channels: 2,
        rate,
        nominal_rate: rate,
        tick,
        manner: Manner { buffers: true, ..Manner::default() },
        messages: 200,
        sizes: vec![size],
        is_on_gpu: false,
        depth: 4,
        lead: 4,
        longest_pause: Duration::ZERO,
        most_late: Duration::ZERO,
        note_loss_percent: 0,
        longest_note_delay: tick,
    }
}

fn hostile(rng: &mut Rng) -> Setup {
    let sizes = [0, 1, 3, 24, 32, 33, 200].map(|units| units * UNIT);
    Setup {
        hosts: 2,
        nics: rng.pick(&[1, 2, 2, 3, 4, 8]),
        channels: 1,
        manner: Manner {
            buffers: rng.chance(50),
            refusal_percent: rng.pick(&[0, 50]),
            break_percent: rng.pick(&[0, 1, 10]),
            longest_close: ms(rng.pick(&[0, 2, 100])),
        },
        messages: rng.log_uniform(1, 600),
        sizes: (0..rng.within(1..=5)).map(|_| rng.pick(&sizes)).collect(),
        is_on_gpu: rng.chance(30),
        depth: rng.pick(&[1, 4, 8, MOST_REQUESTS]),
        lead: rng.pick(&[1, 2, 8, 1000]),
        longest_pause: ms(rng.pick(&[0, 0, 3, 200])),
        most_late: ms(rng.pick(&[0, 0, 50])),
        note_loss_percent: rng.pick(&[0, 5, 30]),
        longest_note_delay: rng.micros(10, 20_000),
        ..healthy(0.5)
    }
}

fn finish(world: &mut World) {
    let has_ended = world.run_for(HANG);
    assert!(
        world.failures.is_empty(),
        "broken: a connection outlasts faults\n{:?}",
        world.failures
    );
    assert!(has_ended, "broken: every message arrives in the end");
}

#[test]
fn every_message_arrives_whole_under_a_hostile_plugin_and_random_faults() {
    let seeds = std::env::var("SEEDS").ok().and_then(|text| {
        let (first, end) = text.split_once("..")?;
        Some(first.parse().ok()?..end.parse().ok()?)
            .filter(|it: &std::ops::Range<u64>| !it.is_empty())
    });
    let mut changes = [0; 2];
    for seed in seeds.unwrap_or(0..400) {
        println!("seed {seed}");
        let mut rng = Rng::new(seed);
        let setup = hostile(&mut rng);
        let boards = boards(&setup);
        let mut world = World::new(&setup, &boards, rng.fork());
        for _ in 0..20 {
            let nic = rng.below(setup.hosts * setup.nics) as usize;
            world.set_speed(nic, rng.pick(&[0.0, 0.01, 0.1, 1.0, 1.0]));
            world.run_for(rng.up_to(ms(300)));
        }
        // One rail is enough.
        let rail = rng.below(setup.nics) as usize;
        (0..setup.hosts).for_each(|host| world.set_speed(host * setup.nics + rail, 1.0));
        finish(&mut world);
        world.changes.iter().for_each(|change| changes[usize::from(change.is_well)] += 1);
    }
    assert!(changes.iter().all(|&count| count > 0), "paths turned slow and well: {changes:?}");
}

/// Home keeps resting and returning, while a slow detour holds earlier messages and the sender runs far ahead.
#[test]
fn messages_keep_their_order_while_lanes_keep_breaking() {
    let manner = Manner { buffers: true, break_percent: 45, ..Manner::default() };
    let small = Setup { sizes: vec![3 * UNIT], lead: 1000, messages: 1000, ..healthy(0.5) };
    let setup = Setup { hosts: 2, nics: 2, channels: 1, manner, ..small };
    for seed in 0..20 {
        let boards = boards(&setup);
        let mut world = World::new(&setup, &boards, Rng::new(seed));
        world.set_speed(1, 0.01);
        finish(&mut world);
    }
}

#[test]
fn a_slow_or_dead_nic_costs_little_more_than_its_share() {
    for (gbit_per_s, messages) in [(0.5, 400), (400.0, 60_000)] {
        let setup = Setup { hosts: 2, messages, depth: 8, lead: 8, ..healthy(gbit_per_s) };
        let perfect = (setup.channels * setup.sizes[0]) as f64 * messages as f64 / setup.rate;
        for factor in [0.1, 0.0] {
            let boards = boards(&setup);
            let mut world = World::new(&setup, &boards, Rng::new(0));
            world.run_for(ms(50));
            world.set_speed(1, factor);
            finish(&mut world);
            let cost = world.now().as_secs_f64() / perfect;
            println!("{gbit_per_s} Gbit/s, a NIC at {factor}: {cost:.3}");
            assert!(cost < 1.2, "the best possible is 8/7");
            assert_eq!(world.changes.len(), 2, "the paths to it and from it are condemned once");
        }
    }
}

#[test]
fn a_nic_that_has_recovered_is_used_again() {
    let setup = Setup { messages: u64::MAX, ..healthy(0.5) };
    let boards = boards(&setup);
    (0..setup.nics).for_each(|nic| _ = boards[0].place(&nic.to_string(), setup.rate as f32));
    let mut world = World::new(&setup, &boards, Rng::new(0));
    for (factor, is_used) in [(0.1, false), (1.0, true), (0.0, false), (1.0, true)] {
        world.set_speed(1, factor);
        world.run_for(ms(2500));
        let before = boards[0].readings()[1].moved;
        world.run_for(ms(500));
        let after = boards[0].readings()[1].moved;
        assert_eq!([0, 1].map(|way| after[way] > before[way]), [is_used; 2], "at {factor}");
    }
}

#[test]
fn nothing_but_the_network_raises_an_alarm() {
    let usual = Setup { hosts: 2, nics: 4, ..healthy(0.5) };
    let cases = [
        ("short pauses", Setup { longest_pause: ms(8), ..usual.clone() }),
        ("long pauses", Setup { longest_pause: ms(700), ..usual.clone() }),
        ("late ranks", Setup { most_late: ms(2000), ..usual.clone() }),
        ("many users of a NIC", Setup { channels: 32, messages: 12, ..usual.clone() }),
        ("rates that no NIC reaches", Setup { nominal_rate: 20.0 * usual.rate, ..usual.clone() }),
        ("tiny messages", Setup { sizes: vec![UNIT], messages: 5000, lead: 1, ..usual.clone() }),
        ("slow notes", Setup { longest_note_delay: ms(30), note_loss_percent: 20, ..usual }),
    ];
    for (name, setup) in cases {
        for seed in 0..4 {
            let setup = Setup {
                manner: Manner { buffers: seed % 2 == 0, ..setup.manner },
                ..setup.clone()
            };
            let boards = boards(&setup);
            let mut world = World::new(&setup, &boards, Rng::new(seed));
            finish(&mut world);
            assert!(world.changes.is_empty(), "{name}, seed {seed}: {:?}", world.changes);
            assert_eq!(
                world.wires.borrow().lanes_opened,
                setup.hosts * setup.nics * setup.channels
            );
        }
    }
}

#[test]
fn small_messages_wait_for_no_note_and_cause_few() {
    let run = |longest_note_delay| {
        let tiny =
            Setup { nics: 2, sizes: vec![UNIT], messages: 20_000, depth: 1, ..healthy(100.0) };
        let setup = Setup { longest_note_delay, ..tiny };
        let boards = boards(&setup);
        let mut world = World::new(&setup, &boards, Rng::new(0));
        finish(&mut world);
        let messages = setup.hosts * setup.nics * setup.channels * setup.messages as usize;
        assert!(40 * world.notes < messages, "{} notes", world.notes);
        world.now().as_secs_f64()
    };
    assert!(run(ms(1) / 2) < 1.01 * run(Duration::ZERO));
}

#[test]
fn a_paused_peer_is_waited_for_and_a_dead_one_fails_the_connection_and_no_nic() {
    for (stopped, survivor) in [(SENDER, RECEIVER), (RECEIVER, SENDER)] {
        let setup =
            Setup { hosts: 2, nics: 2, channels: 1, manner: Manner::default(), ..healthy(0.5) };
        let boards = boards(&setup);
        let mut world = World::new(&setup, &boards, Rng::new(0));
        world.run_for(ms(100));
        world.pause(stopped, ms(60_000));
        world.run_for(ms(60_100));
        assert_eq!(world.failures, []);
        world.pause(stopped, HANG);
        world.wires.borrow_mut().break_all();
        world.run_for(ms(12_000));
        assert_eq!(world.failures, [(survivor, Failure::PeerGone); 4]);
        assert!(world.changes.is_empty());
    }
}

#[test]
fn an_error_that_every_lane_has_reaches_both_ends() {
    let manner = Manner { break_percent: 100, ..Manner::default() };
    let setup = Setup { hosts: 2, nics: 2, channels: 1, manner, ..healthy(0.5) };
    let boards = boards(&setup);
    let mut world = World::new(&setup, &boards, Rng::new(0));
    world.run_for(ms(15_000));
    world.failures.sort_by_key(|&(side, _)| side);
    let expected = [[(SENDER, Failure::Closed); 4], [(RECEIVER, Failure::NoLaneWorks); 4]];
    assert_eq!(world.failures, expected.concat());
}

#[test]
fn a_closed_sender_keeps_its_copies_for_a_paused_receiver() {
    let setup = Setup { hosts: 2, nics: 2, sizes: vec![UNIT], lead: 1000, ..healthy(0.5) };
    let boards = boards(&setup);
    let mut world = World::new(&setup, &boards, Rng::new(0));
    world.keep_first_connection();
    world.run_for(ms(10));
    world.set_speed(0, 0.0);
    world.pause(RECEIVER, ms(30_000));
    finish(&mut world);
}

#[test]
fn a_dead_detour_does_not_keep_stopping_a_slow_home() {
    let setup = Setup { hosts: 2, nics: 2, ..healthy(0.5) };
    let boards = boards(&setup);
    let mut world = World::new(&setup, &boards, Rng::new(0));
    world.keep_first_connection();
    world.set_speed(0, 0.1);
    world.set_speed(1, 0.0);
    let alone = setup.sizes[0] as f64 * setup.messages as f64 / (0.1 * setup.rate);
    assert!(world.run_for(Duration::from_secs_f64(alone + 5.0)));
}

#[test]
fn an_outage_of_all_nics_is_waited_out() {
    let setup = Setup { hosts: 2, ..healthy(0.5) };
    let boards = boards(&setup);
    let mut world = World::new(&setup, &boards, Rng::new(0));
    world.keep_first_connection();
    world.wires.borrow_mut().tells_unreachable = true;
    for (factor, time) in [(1.0, 100), (0.0, 30_000), (1.0, 0)] {
        (0..setup.nics).for_each(|nic| world.set_speed(nic, factor));
        world.run_for(ms(time));
    }
    finish(&mut world);
}

#[test]
fn a_connection_whose_lanes_never_open_fails_in_the_end() {
    let setup = Setup { hosts: 2, nics: 2, channels: 1, ..healthy(0.5) };
    let boards = boards(&setup);
    let mut world = World::new(&setup, &boards, Rng::new(0));
    world.keep_first_connection();
    world.wires.borrow_mut().tells_unreachable = true;
    (0..setup.nics).for_each(|nic| world.set_speed(nic, 0.0));
    world.run_for(ms(100_000));
    assert_eq!(world.failures, []);
    world.run_for(ms(30_000));
    assert_eq!(world.failures, [(RECEIVER, Failure::NoLaneWorks), (SENDER, Failure::Closed)]);
}
