//! A running job of real nodes with the agent's real memory, whose packets are edited on the way and whose ranks ask
//! for anything at all. Lying peers can spoil a sum, but no node may panic, hang or exhaust its memory.
#![no_main]

mod following;
mod iterations;
mod job;
mod mutator;

use std::time::Duration;

use driftsum_ipc::Span;
use driftsum_protocol::local::Request;
use driftsum_protocol::{Collective, DataType, Group, GroupId, Holding, Node, Op, Past, Signature};
use iterations::Round;
use job::Job;
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use mutator::Mutator;

const COLLECTIVES: [Collective; 9] = [
    Collective::AllReduce(Op::Sum),
    Collective::AllReduce(Op::Avg),
    Collective::ReduceScatter(Op::Max),
    Collective::AllGather,
    Collective::Broadcast { root: 1 },
    Collective::Barrier,
    Collective::Gather { root: 1 },
    Collective::AllToAll,
    Collective::UnevenAllToAll,
];

#[derive(Arbitrary, Debug)]
enum Move<'a> {
    /// All ranks but those in the mask make a proper call.
    Step {
        except: u8,
        collective: u8,
        half: bool,
        count: u16,
    },
    /// All ranks join a group.
    Join {
        mask: u8,
    },
    Iteration(Round),
    Following(following::Word),
    /// A rank sends whatever these bytes decode to.
    Request {
        rank: u8,
        bytes: &'a [u8],
    },
    Crash {
        rank: u8,
    },
    /// The process claims whatever past these bytes decode to, or else none.
    Restart {
        rank: u8,
        past: &'a [u8],
    },
    /// These hosts get new agents. Their ranks come back with the state of their last attempt, and perhaps a vote for it.
    RestartAgents {
        mask: u8,
        survived: bool,
        voted: u8,
    },
    Exit {
        rank: u8,
        succeeded: bool,
    },
    LauncherLeaves {
        host: u8,
    },
    Evict {
        at: u8,
        seat: u8,
    },
    Deliver {
        packets: u8,
    },
    DeliverMany,
    Wait {
        millis: u16,
    },
    CutLane {
        host: u8,
        peer: u8,
    },
    /// Overwrites, or inserts, some bytes of a packet that is on its way.
    Edit {
        packet: u8,
        at: u8,
        insert: bool,
        bytes: &'a [u8],
    },
    /// From now on, about one packet in `every` has one of its numbers replaced by an awkward one.
    Mutate {
        every: u8,
        seed: u32,
    },
    ResizePayload {
        packet: u8,
        len: Option<u16>,
    },
    Repeat {
        packet: u8,
    },
    /// From now on, all peers report a long backlog for this host, if there is such a host.
    Swamp {
        host: u8,
    },
}

fn play(job: &mut Job, step: Move) {
    let ranks = job.ranks;
    let rank = |rank: u8| u32::from(rank) % ranks;
    let ranks_in = |mask: u8| (0..ranks).filter(move |rank| mask >> rank & 1 == 1);
    match step {
        Move::Step { except, collective, half, count } => {
            let collective = COLLECTIVES[usize::from(collective) % COLLECTIVES.len()];
            let dtype = if half { DataType::Bf16 } else { DataType::F32 };
            let count = u64::from(count / 16 * u16::from(collective != Collective::Barrier));
            let signature = Signature::new(collective, dtype, count * u64::from(ranks));
            ranks_in(!except).for_each(|rank| job.call(rank, GroupId::WORLD, signature));
        }
        Move::Join { mask } => {
            let group = Group { ranks: ranks_in(mask).collect(), name: "g".into() };
            ranks_in(mask).for_each(|rank| job.request(rank, Request::Join(group.clone())));
        }
        Move::Iteration(round) => iterations::play(job, round),
        Move::Following(word) => following::play(job, word),
        Move::Request { rank: who, bytes } => {
            let request = postcard::from_bytes::<Request<Span>>(bytes);
            request.into_iter().for_each(|request| job.request(rank(who), request));
        }
        Move::Crash { rank: who } => job.crash(rank(who)),
        Move::Restart { rank: who, past } => {
            job.start(rank(who), postcard::from_bytes(past).unwrap_or_default())
        }
        Move::RestartAgents { mask, survived, voted } => restart_agents(job, mask, survived, voted),
        Move::Exit { rank: who, succeeded } => job.report_exit(rank(who), succeeded),
        Move::LauncherLeaves { host } => job.tell(host.into(), Node::handle_launcher_left),
        Move::Evict { at, seat } => {
            job.tell(at.into(), |node, now| _ = node.evict(now, seat.into()))
        }
        Move::Deliver { packets } => job.deliver(packets.into()),
        Move::DeliverMany => job.deliver(300),
        Move::Wait { millis } => job.wait(Duration::from_millis((millis % 2048).into())),
        Move::CutLane { host, peer } => job.cut(host.into(), peer.into()),
        Move::Edit { packet, at, insert, bytes } => {
            let Some(sent) = job.packet_in_flight(packet) else { return };
            let start = usize::from(at) % (sent.packet.len() + 1);
            let end = if insert { start } else { sent.packet.len().min(start + bytes.len()) };
            sent.packet.splice(start..end, bytes.iter().copied());
        }
        Move::Mutate { every, seed } => job.mutator = Some(Mutator::new(every, seed)),
        Move::ResizePayload { packet, len } => {
            let Some(sent) = job.packet_in_flight(packet) else { return };
            sent.payload = len.map(|len| vec![0; len.into()]);
        }
        Move::Repeat { packet } => {
            let copy = job.packet_in_flight(packet).cloned();
            job.in_flight.extend(copy);
        }
        Move::Swamp { host } => job.swamped = Some(usize::from(host % 8)),
    }
}

fn restart_agents(job: &mut Job, mask: u8, survived: bool, voted: u8) {
    let hosts = Vec::from_iter((0..job.hosts).filter(|host| mask >> host & 1 == 1));
    hosts.iter().for_each(|&host| job.restart_agent(host, survived));
    for rank in 0..job.ranks {
        let mut holding = Holding::default();
        if let Some(entry) = job.entries.get(&rank) {
            holding.enter(entry.from, entry.to);
            holding.vote(entry.from, entry.to);
            if voted >> rank & 1 == 0 {
                holding.settle(true);
            }
        }
        if hosts.contains(&job.home(rank)) {
            job.start(rank, Past { holding, ..Past::default() });
        }
    }
}

/// Leaves the job in its second run. Also shows that this harness can reach one.
fn form_again(job: &mut Job) {
    restart_agents(job, u8::MAX, true, 0b0101);
    for _ in 0..20 {
        job.deliver(300);
        job.wait(Duration::from_millis(200));
    }
    let mut generation = None;
    job.tell(0, |node, _| generation = node.view().map(|view| view.origin.generation));
    assert!(generation > Some(1), "the job is in run {generation:?}");
}

/// Also shows that this harness can complete a step, without which it would test little.
fn warm_up(job: &mut Job) {
    for _ in 0..5 {
        job.deliver(300);
        job.wait(Duration::from_millis(20));
    }
    play(job, Move::Step { except: 0, collective: 0, half: false, count: 64 });
    job.deliver(300);
    assert_eq!(job.results, job.ranks);
}

/// Leaves a step under way whose top rows have moved. Also shows that this harness can reach such moves.
fn move_top_rows(job: &mut Job) {
    play(job, Move::Swamp { host: 0 });
    let step = || Move::Step { except: 0, collective: 0, half: false, count: 64 };
    // The first steps bring the reports, and get the group's slow start far enough for six steps to be under way at
    // once. Among any six there is one whose slice host 0 may move.
    for _ in 0..5 {
        play(job, step());
        job.deliver(1000);
    }
    (0..6).for_each(|_| play(job, step()));
    job.wait(Duration::from_millis(50));
    for text in ["TopMoved", "top: Some"] {
        let is_sent = (0..1000).any(|_| {
            job.deliver(1);
            job.is_next(text)
        });
        assert!(is_sent, "no packet had {text:?}");
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, u8, [bool; 4], Vec<Move>)| {
    let (max_missing, replica_size, [has_started, in_racks, is_launched, has_formed_again], moves) =
        input;
    let replica_size = [None, Some(1), Some(2)][usize::from(replica_size % 3)];
    let mut job = Job::new(u32::from(max_missing % 3), replica_size, in_racks, is_launched);
    if has_started {
        warm_up(&mut job);
        replica_size.inspect(|_| iterations::commit_without(&mut job, 0));
        if has_formed_again && replica_size.is_some() {
            form_again(&mut job);
        } else if replica_size == Some(1) && max_missing % 3 == 2 {
            following::leave_one_behind(&mut job);
        } else if in_racks {
            move_top_rows(&mut job);
        }
    }
    moves.into_iter().take(100).for_each(|step| play(&mut job, step));
    job.deliver(300);
});
