//! A proxy that loses bytes after it has acknowledged them, so that TCP stays healthy at both ends.

use std::sync::Arc;

use super::*;

/// Each stream loses a few frames after this many bytes, which is nearly always in the middle of a payload.
const INTACT_BYTES: u64 = 1 << 20;
const LOST_BYTES: u64 = 200_000;

/// Copies a stream, but for one gap.
fn swallow(mut from: TcpStream, mut to: TcpStream, gaps: &AtomicUsize) -> std::io::Result<()> {
    if std::io::copy(&mut (&from).take(INTACT_BYTES), &mut to)? == INTACT_BYTES {
        gaps.fetch_add(1, Ordering::Relaxed);
        std::io::copy(&mut (&from).take(LOST_BYTES), &mut std::io::sink())?;
    }
    std::io::copy(&mut from, &mut to).map(drop)
}

/// Connections that are made after the first gap pass intact.
fn run_proxy(listener: TcpListener, agent: SocketAddr, gaps: Arc<AtomicUsize>) {
    for near in listener.incoming().flatten() {
        let Ok(far) = TcpStream::connect(agent) else { return };
        let swallows = gaps.load(Ordering::Relaxed) == 0;
        for (from, to) in [(&near, &far), (&far, &near)] {
            to.set_nodelay(true).unwrap();
            let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
            let gaps = gaps.clone();
            thread::spawn(move || {
                let _ = match swallows {
                    true => swallow(from, to.try_clone().unwrap(), &gaps),
                    false => std::io::copy(&mut from, &mut to).map(drop),
                };
                let _ = to.shutdown(Shutdown::Both);
            });
        }
    }
}

fn run_rank(token: &str, rank: u32) {
    let options = driftsum::Options::new().rank(rank).world_size(HOSTS).token(token);
    let comm = options.host(&rank.to_string()).patience(PATIENCE).timeout(PATIENCE).init().unwrap();
    for step in 0..20 {
        let mut buffer = vec![step + rank; 500_000];
        comm.all_reduce(&mut buffer, Op::Sum).unwrap();
        let sum: u32 = (0..HOSTS).map(|rank| step + rank).sum();
        assert!(buffer.into_iter().all(|it| it == sum), "step {step}");
    }
    comm.close().unwrap();
}

#[test]
fn a_job_goes_on_after_every_lane_has_lost_bytes() {
    let (token, gaps) =
        (&format!("{:?}", driftsum_ipc::random::<16>()), Arc::<AtomicUsize>::default());
    let proxies: Vec<_> = (0..HOSTS).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let seed = proxies[0].local_addr().unwrap();
    let start = |(host, proxy)| {
        let gaps = gaps.clone();
        start_agent(Token::new(token), host, seed, proxy, |proxy, to| run_proxy(proxy, to, gaps))
    };
    let agents: Vec<_> = (0..).zip(proxies).map(start).collect();
    thread::scope(|scope| {
        (0..HOSTS).for_each(|rank| drop(scope.spawn(move || run_rank(token, rank))))
    });
    agents.into_iter().for_each(|agent| agent.join().unwrap());
    assert!(gaps.load(Ordering::Relaxed) > 0);
}
