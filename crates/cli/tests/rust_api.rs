//! The public Rust API against real agents. It is tested here because this crate builds their executable.
//!
//! Each rank is a thread, with a host and an agent of its own.

use std::cell::Cell;
use std::process::{self, Command, Stdio};
use std::sync::{Barrier, mpsc};
use std::time::Duration;
use std::{env, thread};

use driftsum::{Communicator, ErrorKind, Op, Options, Part, bf16};

const RANKS: u32 = 3;

/// Runs `body` in every rank of a new job.
fn job(options: Options, body: impl Fn(Communicator, &Options) + Sync) {
    let token = u128::from_le_bytes(driftsum_ipc::random()).to_string();
    let options = options.world_size(RANKS).token(&token).seeds(["127.0.0.1"]);
    let options = options.set("agent", env!("CARGO_BIN_EXE_driftsum"));
    thread::scope(|scope| {
        for rank in 0..RANKS {
            let (options, body) = (options.clone().rank(rank).host(&rank.to_string()), &body);
            scope.spawn(move || body(options.init().unwrap(), &options));
        }
    });
}

fn patient() -> Options {
    Options::new().timeout(Duration::from_secs(60))
}

#[test]
fn every_collective_gives_its_result() {
    job(patient(), |comm, _| {
        let me = comm.rank() as u8;
        let mut sum = vec![f32::from(me); 1_000_000];
        let report = comm.all_reduce(&mut sum, Op::Sum).unwrap();
        assert!(sum.iter().all(|&element| element == 3.0));
        assert_eq!((report.step, report.included), (0, true));
        assert!(report.members().eq(0..RANKS));

        let mut mean = comm.empty::<bf16>(1000).unwrap();
        mean.fill(bf16::from(me));
        comm.all_reduce(&mut mean, Op::Avg).unwrap();
        assert_eq!(mean[..], [bf16::ONE; 1000]);

        let (mut all, mut part) = ([0; 3], [0]);
        comm.all_gather(&mut all, &[me + 1]).unwrap();
        comm.reduce_scatter(&mut part, &all, Op::Sum).unwrap();
        assert_eq!((all, part), ([1, 2, 3], [3 * (me + 1)]));

        if me > 0 {
            let pair = comm.group(&[1, 2]).unwrap();
            assert_eq!(pair.broadcast(&mut part, 1).unwrap().step, 0);
            assert_eq!(part, [9]);
        }
        assert_eq!(comm.barrier().unwrap().step, 4);
    });
}

#[test]
fn every_exchange_gives_each_rank_its_own_part() {
    job(patient(), |comm, _| {
        let me = comm.rank();
        let (mut all, mut part) = ([0; 3], [0]);
        comm.all_to_all(&mut all, &[me, 10 + me, 20 + me]).unwrap();
        assert_eq!(all, [0, 1, 2].map(|from| 10 * me + from));
        let at_root = if me == 1 { 3 } else { 0 };
        comm.scatter(&mut part, &all[..at_root], 1).unwrap();
        assert_eq!(part, [10 + me]);
        comm.gather(&mut all[..at_root], &[7 * me], 1).unwrap();
        assert_eq!(all[..at_root], [0, 7, 14][..at_root]);

        let own = vec![me; me as usize];
        comm.all_gather_uneven(&mut all, &[0, 1, 2], &own).unwrap();
        assert_eq!(all, [1, 2, 2]);
        let mut out = vec![0; 3 * own.len()];
        comm.all_to_all_uneven(&mut out, &[own.len(); 3], &all, &[0, 1, 2]).unwrap();
        assert_eq!(out, own.repeat(3));

        let (right, left) = ((me + 1) % RANKS, (me + 2) % RANKS);
        let sent = comm.send_async(vec![me], right, 0).unwrap();
        comm.recv(&mut part, left, 0).unwrap();
        let received = comm.recv_async(vec![9u32], right, 0).unwrap();
        comm.send(&part, left, 0).unwrap();
        sent.wait().and(received.wait()).unwrap();
        assert_eq!((part, received.into_inner()), ([left], vec![me]));
    });
}

#[test]
fn a_borrowed_result_outlives_its_communicator() {
    job(patient(), |comm, _| {
        let input = vec![comm.rank(); 100_000];
        let most = comm.all_reduce_borrowed_async(input.clone(), Op::Max).unwrap();
        let sum = comm.all_reduce_borrowed(&input, Op::Sum).unwrap().result.unwrap();
        assert_eq!(most.wait().unwrap().result.unwrap().elements::<u32>(), [2; 100_000]);
        assert_eq!(most.into_inner(), input);
        comm.close().unwrap();
        assert_eq!(sum.elements::<u32>(), [3; 100_000]);
    });
}

#[test]
fn calls_in_flight_complete_without_their_caller() {
    job(patient(), |comm, _| {
        let (sender, reports) = mpsc::channel();
        let start = |number| {
            let (call, sender) =
                (comm.all_reduce_async(vec![number; 999], Op::Sum), sender.clone());
            let call = call.unwrap();
            call.handle().on_done(move |report| sender.send(report).unwrap());
            call
        };
        let calls: Vec<_> = (0..20u64).map(start).collect();
        assert_eq!(reports.iter().take(20).filter(Result::is_ok).count(), 20);
        for (number, call) in (0..).zip(calls) {
            assert_eq!(format!("{call:?}"), format!("Pending {{ step: {number}, .. }}"));
            assert_eq!(call.wait().unwrap().step, number);
            assert_eq!(call.into_inner(), [3 * number; 999]);
        }
    });
}

#[test]
fn a_borrowed_buffer_is_free_after_a_timeout_and_the_call_stays_bound() {
    let timed_out = Barrier::new(RANKS as usize);
    job(Options::new().timeout(Duration::from_secs(5)), |comm, _| {
        let mut buffer = comm.empty::<i32>(100_000).unwrap();
        buffer.fill(1);
        if comm.rank() == 2 {
            timed_out.wait();
            comm.all_reduce(&mut buffer, Op::Sum).unwrap();
        } else {
            let error = comm.all_reduce(&mut buffer, Op::Sum).unwrap_err();
            let untouched = buffer.iter().all(|&element| element == 1);
            buffer.fill(-7);
            timed_out.wait();
            assert_eq!(
                (error.kind(), error.ranks(), untouched),
                (ErrorKind::Timeout, &[2][..], true)
            );
            let handle = error.handle().unwrap();
            assert_eq!(handle.wait().unwrap_err().kind(), ErrorKind::InvalidArgument);
            handle.wait_into(&mut buffer).unwrap();
        }
        assert!(buffer.iter().all(|&element| element == 3));
    });
}

#[test]
fn waiting_into_a_buffer_for_a_call_that_has_ended_is_an_error() {
    let done = Barrier::new(RANKS as usize);
    job(Options::new().timeout(Duration::from_secs(5)), |comm, _| {
        let kind = (comm.rank() == 0).then(|| {
            let error = comm.all_reduce(&mut [1u8], Op::Sum).unwrap_err();
            comm.abort();
            error.handle().unwrap().wait_into(&mut [1u8]).unwrap_err().kind()
        });
        done.wait();
        assert!(kind.is_none_or(|kind| kind == ErrorKind::Closed), "{kind:?}");
    });
}

#[test]
fn a_replacement_takes_the_state_of_a_blocked_rank() {
    let state = || [b"weights".to_vec(), vec![7; 1 << 20]];
    job(patient().replica_size(1), |mut comm, options| {
        let (sender, loaded) = mpsc::channel();
        let iterate = |comm: &Communicator| {
            let (sender, committed) = (sender.clone(), comm.committed());
            let save = move || Ok(state().map(|part| Box::new(part) as Part).into());
            comm.share_state(save, move |parts| Ok(sender.send(parts)?)).unwrap();
            while comm.committed() == committed {
                let iteration = comm.iteration().unwrap();
                match comm.barrier() {
                    Ok(report) => assert_eq!(report.missing, [0; 0]),
                    Err(error) => assert_eq!(error.kind(), ErrorKind::Aborted),
                }
                iteration.commit(|| Ok(())).unwrap();
            }
        };
        iterate(&comm);
        if comm.rank() == 1 {
            comm.abort();
            comm = options.init().unwrap();
        }
        iterate(&comm);
        let is_replacement = comm.rank() == 1;
        assert_eq!((comm.committed(), comm.joined_late()), (2, is_replacement));
        assert!(loaded.try_iter().eq(is_replacement.then(|| state().to_vec())));
    });
}

#[test]
fn a_rank_that_drops_its_communicator_and_lives_on_has_left_for_good() {
    job(patient(), |comm, _| {
        if comm.rank() == 1 {
            return drop(comm);
        }
        assert_eq!(comm.barrier().unwrap_err().kind(), ErrorKind::TooManyMissing);
    });
}

/// Rank 1 is this test again, in a process of its own. After a crash, rank 0 waits for a replacement.
#[test]
fn a_rank_whose_main_returns_an_error_has_not_closed() {
    let options = patient().world_size(2).replacements(true).seeds(["127.0.0.1"]);
    let options = options.set("agent", env!("CARGO_BIN_EXE_driftsum"));
    if let Ok(code) = env::var("RANKS_EXIT_CODE") {
        drop(options.rank(1).init().unwrap());
        process::exit(code.parse().unwrap());
    }
    for code in [0, 1] {
        let token = u128::from_le_bytes(driftsum_ipc::random()).to_string();
        let mut other = Command::new(env::current_exe().unwrap())
            .args(["--exact", "a_rank_whose_main_returns_an_error_has_not_closed"])
            .env("RANKS_EXIT_CODE", code.to_string())
            .env("DRIFTSUM_TOKEN", &token)
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        let options = options.clone().rank(0).token(&token).timeout(Duration::from_secs(5));
        let comm = options.start_timeout(Duration::from_secs(60)).init().unwrap();
        assert_eq!(other.wait().unwrap().code(), Some(code));
        let said = comm.barrier().unwrap_err().to_string();
        assert_eq!(said.contains("left the job for good"), code == 0, "{said}");
    }
}

/// The job is one replica, so it would lose its state if rank 0 did not apply a vote that commits.
#[test]
fn a_commit_returns_only_with_its_outcome() {
    let has_ended = Barrier::new(RANKS as usize);
    job(Options::new().timeout(Duration::from_secs(5)).replica_size(RANKS), |comm, _| {
        let (iteration, updates) = (comm.iteration().unwrap(), Cell::new(0));
        let commit = |it: driftsum::Iteration| {
            it.commit(|| {
                updates.update(|count| count + 1);
                Ok(())
            })
        };
        // The others vote only after rank 0's wait has run out.
        if comm.rank() == 0 {
            assert!(!commit(iteration).unwrap());
            has_ended.wait();
        } else {
            has_ended.wait();
            assert!(!commit(iteration).unwrap());
        }
        assert!(commit(comm.iteration().unwrap()).unwrap());
        assert_eq!((comm.committed(), updates.get()), (1, 1));
    });
}

#[test]
fn a_commit_that_is_interrupted_before_the_others_vote_aborts_the_attempt() {
    thread_local!(static IS_INTERRUPTED: Cell<bool> = const { Cell::new(false) });
    let check_interrupt = || if IS_INTERRUPTED.take() { Err("Ctrl-C".into()) } else { Ok(()) };
    job(patient().interrupt_check(check_interrupt).replica_size(1), |comm, _| {
        let iteration = comm.iteration().unwrap();
        if comm.rank() == 0 {
            IS_INTERRUPTED.set(true);
            assert_eq!(iteration.commit(|| Ok(())).unwrap_err().kind(), ErrorKind::Interrupted);
        }
        while !iteration.poll_aborted() {
            thread::sleep(Duration::from_millis(10));
        }
        drop(iteration);
        let next = comm.iteration().unwrap();
        assert_eq!((next.number(), next.commit(|| Ok(())).unwrap()), (0, true));
    });
}
