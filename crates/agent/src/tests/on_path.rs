//! An attacker on the path of every connection, who reads payloads and alters them without changing their CRC.

use std::sync::Arc;

use super::*;

/// The generator polynomial of CRC-32C. Added anywhere in a message, it leaves the CRC as it was.
const FORGERY: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

/// Inputs, partial sums and results all consist of runs of this many equal elements, which ciphertext never has.
const RUN: u32 = 64;

#[derive(Debug, Default)]
struct Tally {
    forgeries: AtomicUsize,
    reads_with_plaintext: AtomicUsize,
    wrong_results: AtomicUsize,
}

/// Copies a stream, and adds [`FORGERY`] to the bytes from `target` on.
fn intercept(mut from: TcpStream, mut to: TcpStream, target: usize, tally: &Tally) {
    let (mut buffer, mut passed) = (vec![0; 1 << 16], 0);
    while let Ok(len @ 1..) = from.read(&mut buffer) {
        let bytes = &mut buffer[..len];
        if bytes.chunks_exact(32).any(|chunk| chunk[..28] == chunk[4..]) {
            tally.reads_with_plaintext.fetch_add(1, Ordering::Relaxed);
        }
        for (at, change) in (target..).zip(FORGERY) {
            if (passed..passed + len).contains(&at) {
                bytes[at - passed] ^= change;
                tally.forgeries.fetch_add(usize::from(at == target), Ordering::Relaxed);
            }
        }
        passed += len;
        if to.write_all(bytes).is_err() {
            break;
        }
    }
    let _ = to.shutdown(Shutdown::Both);
}

/// Every stream is altered once, somewhere between its first and its ninth megabyte.
fn attack(listener: TcpListener, agent: SocketAddr, tally: Arc<Tally>) {
    for (number, near) in listener.incoming().flatten().enumerate() {
        let Ok(far) = TcpStream::connect(agent) else { return };
        for (way, (from, to)) in [(&near, &far), (&far, &near)].into_iter().enumerate() {
            to.set_nodelay(true).unwrap();
            let target = (1 << 20) + (2 * number + way) * 2_654_435_761 % (8 << 20);
            let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
            let tally = tally.clone();
            thread::spawn(move || intercept(from, to, target, &tally));
        }
    }
}

fn run_rank(token: &str, encrypt: bool, rank: u32, tally: &Tally) {
    let options = driftsum::Options::new().rank(rank).world_size(HOSTS).token(token);
    let options = options.encrypt(encrypt).host(&rank.to_string());
    let comm = options.patience(PATIENCE).timeout(PATIENCE).init().unwrap();
    for step in 0..20 {
        let number =
            |rank: u32, at: u32| ((at / RUN) ^ step).wrapping_mul(2_654_435_761).rotate_left(rank);
        // The large steps go over stripes.
        let count = if step % 5 == 4 { 15_000_000 } else { 300_000 };
        let mut buffer: Vec<_> = (0..count).map(|at| number(rank, at)).collect();
        let report = comm.all_reduce(&mut buffer, Op::Sum).unwrap();
        assert_eq!(report.members().count(), HOSTS as usize);
        let sum = |at| (0..HOSTS).map(|rank| number(rank, at)).fold(0, u32::wrapping_add);
        let is_wrong = buffer.into_iter().ne((0..count).map(sum));
        tally.wrong_results.fetch_add(usize::from(is_wrong), Ordering::Relaxed);
    }
    comm.close().unwrap();
}

/// Returns how many forgeries were made, how many reads held plaintext, and how many results were wrong.
fn run_job(encrypt: bool) -> [usize; 3] {
    let (secret, tally) =
        (&format!("{:?}", driftsum_ipc::random::<16>()), &Arc::<Tally>::default());
    let proxies: Vec<_> = (0..HOSTS).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let seed = proxies[0].local_addr().unwrap();
    let start = |(host, proxy)| {
        let (token, tally) = (Token::new(secret).with_encryption(encrypt), tally.clone());
        start_agent(token, host, seed, proxy, move |proxy, agent| attack(proxy, agent, tally))
    };
    let agents: Vec<_> = (0..).zip(proxies).map(start).collect();
    thread::scope(|scope| {
        (0..HOSTS)
            .for_each(|rank| drop(scope.spawn(move || run_rank(secret, encrypt, rank, tally))))
    });
    agents.into_iter().for_each(|agent| agent.join().unwrap());
    eprintln!("{tally:?}");
    [&tally.forgeries, &tally.reads_with_plaintext, &tally.wrong_results]
        .map(|count| count.load(Ordering::Relaxed))
}

#[test]
fn with_encryption_the_attacker_reads_nothing_and_spoils_no_result() {
    let [forgeries, reads_with_plaintext, wrong_results] = run_job(true);
    assert_eq!((reads_with_plaintext, wrong_results), (0, 0));
    assert!(forgeries >= 20);
}

/// The control, which shows that the attack works. docs/operate/security.md warns of it.
#[test]
fn without_encryption_the_same_attacker_succeeds() {
    let [_, reads_with_plaintext, wrong_results] = run_job(false);
    assert!(reads_with_plaintext > 0 && wrong_results > 0);
}
