//! How many messages the busiest host handles. For larger jobs and the table:
//! `HOSTS=64,256,1000,16384 cargo test --release -p driftsum-protocol --test membership scale -- --nocapture`

use std::time::Duration;

use crate::world::{PATIENCE, State, World, ms};

const PER_HOST: u32 = 8;

/// Prints what has happened since the last call, and returns the busiest host's count.
fn tally(world: &mut World, what: &str, took: Duration) -> u64 {
    let counts = Vec::from_iter(world.agents.iter_mut().map(|a| std::mem::take(&mut a.messages)));
    let (hosts, busiest) = (counts.len() as u64, *counts.iter().max().unwrap());
    let mean = counts.iter().sum::<u64>() / hosts;
    let bytes = world.bytes.as_mut().map(|bytes| std::mem::take(bytes) / hosts);
    let bytes = bytes.map_or("-".into(), |bytes| bytes.to_string());
    println!("| {hosts} | {what} | {busiest} | {mean} | {bytes} | {} |", took.as_millis());
    busiest
}

fn start(hosts: u32, seeds: u32) -> (World, Duration) {
    let mut world = World::new(1, hosts * PER_HOST, hosts, (0..seeds as usize).collect());
    // Decoding would give every host its own copy of the view, which a huge job has no room for.
    world.bytes = world.bytes.filter(|_| hosts <= 1000);
    for host in 0..hosts {
        world.launch(host as usize, host * PER_HOST..(host + 1) * PER_HOST);
    }
    let took = world.run_until(ms(3000), World::is_whole);
    (world, took)
}

#[test]
fn the_busiest_host_handles_a_square_root_of_messages() {
    println!("| hosts | event | busiest host, in and out | mean | bytes sent, mean | ms |");
    let sizes = std::env::var("HOSTS").unwrap_or("64,256".into());
    for hosts in sizes.split(',').map(|hosts| hosts.parse::<u32>().expect("HOSTS holds numbers")) {
        let budget = 50 * u64::from(hosts.isqrt());
        let (mut world, took) = start(hosts, 3);
        tally(&mut world, "start-up, three seeds", took);
        let (mut world, took) = start(hosts, hosts);
        assert!(tally(&mut world, "start-up, host list", took) < budget);

        let mut gone = Vec::new();
        let mut change = |world: &mut World, what: &str, victims: Vec<usize>, limit| {
            gone.extend(victims.iter().map(|&at| at as u32));
            gone.sort_unstable();
            let ranks = || gone.iter().flat_map(|host| host * PER_HOST..(host + 1) * PER_HOST);
            let took = world.run_until(limit, |world| world.lacks(ranks()));
            world.run(ms(100));
            tally(world, what, took)
        };
        world.kill(0);
        assert!(change(&mut world, "the proposer is killed", vec![0], ms(500)) < budget);
        let victims = Vec::from_iter((7..hosts as usize).step_by(19).take(50));
        victims.iter().for_each(|&at| world.kill(at));
        let what = format!("{} are killed", victims.len());
        assert!(change(&mut world, &what, victims, ms(500)) < budget);
        world.agents[5].state = State::Paused;
        change(&mut world, "one is paused", vec![5], PATIENCE + ms(500));
        assert_eq!(world.views.len(), 4);
    }
}

/// Each dead host has a row and a column of its own, and so 30 neighbours that notice. Four on either side of it search.
#[test]
fn few_hosts_probe_a_seed_when_a_few_die() {
    const HOSTS: usize = 256;
    let mut world = World::started(HOSTS as u32, 1, 8);
    world.agents[0].probed_by.clear();
    world.run(ms(2000));
    assert!(world.agents[0].probed_by.is_empty(), "a whole job leaves its seed alone");
    let dead = (1..=8).map(|row| row * 17);
    dead.clone().for_each(|host| world.kill(host as usize));
    world.run_until(ms(2000), |world| world.lacks(dead.clone()));
    let probers = world.agents[0].probed_by.len();
    assert!(probers <= 8 * 8 + 3, "{probers} hosts probed the seed");
}
