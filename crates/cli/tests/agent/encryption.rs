use driftsum::{Error, ErrorKind};
use driftsum_ipc::ToAgent;
use driftsum_protocol::local::Request;

use super::*;

fn assert_names_the_setting(error: &Error, kind: ErrorKind) {
    assert!(error.kind() == kind && error.to_string().contains("DRIFTSUM_ENCRYPT"), "{error}");
}

#[test]
fn an_encrypted_job_sums_and_answers_status_requests() {
    let (job, port) = (Job::new(4), free_port());
    let ranks = job.start(|rank| {
        let options = job.rank(rank, rank / 2).seeds([format!("127.0.0.1:{port}")]).encrypt(true);
        if rank < 2 { options.port(port) } else { options }
    });
    check_a_step(&ranks);
    let status = driftsum_agent::status::Contact::find(
        "127.0.0.1",
        Some(port),
        &Token::new(&job.token),
        driftsum_protocol::health::Scope::Job,
    );
    assert_eq!(status.unwrap().1.members.len(), 4);
    close(ranks);
}

#[test]
fn hosts_that_disagree_both_name_the_setting() {
    each([false, true], |seed_encrypts| {
        let (job, port) = (Job::new(2), free_port());
        let errors = each(0..2, |rank| {
            let options = job.rank(rank, rank).seeds([format!("127.0.0.1:{port}")]);
            let options = match rank {
                0 => options.encrypt(seed_encrypts).port(port).timeout(Duration::from_secs(15)),
                _ => options.encrypt(!seed_encrypts),
            };
            options.init().err().unwrap()
        });
        // The host that dials fails at once. The seed goes on waiting, since the other may be restarted.
        assert_names_the_setting(&errors[0], ErrorKind::Timeout);
        assert_names_the_setting(&errors[1], ErrorKind::Config);
    });
}

#[test]
fn a_rank_that_wants_encryption_never_gets_an_agent_without_it() {
    let job = Job::new(2);
    let command = [DRIFTSUM.into(), "agent".into()];
    let agent = job.agent(0, None);
    let mut first =
        driftsum_ipc::connect(&agent, 0, Default::default(), &command, &mut || true).unwrap();
    let error = job.rank(1, 0).encrypt(true).init().err().unwrap();
    assert_names_the_setting(&error, ErrorKind::Config);
    first.sender.send(&ToAgent::Request(Request::Close)).unwrap();
}

#[test]
fn encryption_is_refused_with_rdma() {
    let error = Job::new(1).rank(0, 0).encrypt(true).transport("rdma").init().err().unwrap();
    assert_names_the_setting(&error, ErrorKind::Config);
}
