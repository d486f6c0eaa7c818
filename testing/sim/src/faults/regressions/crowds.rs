//! A formation of many hosts, on machines that send few packets.

use driftsum_simnet::PacketLimit;

use super::*;
use crate::faults::launchers::launch;
use crate::world::Launchers;

#[test]
fn a_large_job_forms_again_after_half_of_its_hosts_have_lost_power() {
    const HOSTS: u32 = 128;
    let run = run_adjusted(FIRST_LOOP_SEED, None, |case| {
        let ranks = Vec::from_iter(0..HOSTS);
        reshape(case, &Vec::from_iter(ranks.chunks(1)), 4);
        let (topology, settings) = (&mut case.cluster.topology, &mut case.cluster.settings);
        (topology.rails, topology.nic_bytes_per_s) = (1, vec![1e9; HOSTS as usize]);
        topology.switches.packet_limit =
            Some(PacketLimit { hosts_a_machine: 8, packets_per_s: 1000.0 });
        (settings.patience, settings.max_slowdown) = (Duration::from_secs(10), None);
        case.program.compute = Duration::from_secs(1);
        let (host_timeout, give_up_after) = (Duration::from_secs(20), Duration::from_secs(3600));
        launch(
            case,
            Launchers {
                spares: 2,
                host_timeout,
                give_up_after,
                restarts_ranks: true,
                restarts_job: false,
            },
        );
        let cut =
            |host| PlannedFault { length: ms(5000), ..then_for_long(0, Kind::PowerCut, host) };
        case.schedule = vec![at_once(Kind::PowerCut, 0, ms(5000))];
        case.schedule.extend((1..HOSTS / 2).map(cut));
    });
    assert_eq!(run.outcome, Ok(Ending::Finished));
    assert_eq!(run.marks.get("sim: a new run begins"), Some(&1));
}
