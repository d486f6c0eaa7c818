"""How ranks come and go, and that the agent stays out of sight."""

import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import HANG_SECONDS, MEMORY, Crash, assert_same_bits, data, step, until

import driftsum


def test_the_agent_outlives_the_rank_that_started_it(launch):
    job = launch([[0, 1, 2]], init=False, max_missing=1)
    job[0].start_init()
    until(job.agents)
    job.init([1, 2])
    job[0].result()
    job[0].kill()
    assert [report.missing for report in job.run(step, [1, 2])] == [[0], [0]]


def test_one_live_seed_is_enough_even_if_it_comes_last(launch):
    job = launch([[0], [1], [2]], init=False)
    for number in (0, 2, 1):
        job[number].start_init(seeds=["127.0.0.1:1", f"127.0.0.1:{job.ports[1]}"])
        until(lambda number=number: len(job.agents()) > (0, 2, 1).index(number))
    job.results()
    job.run(step)


def test_hosts_on_one_machine_find_each_other_with_no_ports_or_seeds(launch):
    jobs = [launch([[0], [1, 2]], port=None, seeds=None) for _ in range(2)]
    for job in jobs:
        job.run(step)


@pytest.mark.parametrize("end", ["close", "exit", "kill"])
def test_nothing_is_left_behind(launch, end):
    job = launch([[0, 1], [2]])
    job.run(lambda comm: comm.all_reduce(comm.empty(100_000)))
    assert len(job.agents()) == 2
    # Memory has no name, and so ends with the last process that maps it.
    for pid in [*job.agents(), job[0].process.pid]:
        assert "/dev/shm" not in Path(f"/proc/{pid}/maps").read_text()
    for rank in job:
        rank.run(lambda comm: comm.close()) if end == "close" else getattr(rank, end)()
    until(lambda: not job.agents())
    for port in job.ports:
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.1", port))


@pytest.mark.parametrize("end", ["close", "exit"])
def test_a_rank_that_leaves_disturbs_no_unfinished_peer(launch, end):
    job = launch([[0], [1], [2, 3]], patience="200ms")
    job[0].run(lambda comm: comm.all_reduce_async(data(0, 0, 2_000_000)).step)
    job[0].run(lambda comm: comm.close()) if end == "close" else job[0].exit()
    assert [it.missing for it in job.run(lambda comm: step(comm, 2_000_000), [1, 2, 3])] == [[]] * 3

    job[1].run(lambda comm: comm.close())
    job.run(lambda comm: [step(group) for group in [comm.group([2, 3])] * 20], [2, 3])


def test_a_closed_communicator_says_so(launch):
    def rank(comm):
        group, array = comm.group([0]), comm.empty(100_000)
        with comm:
            handle = comm.all_reduce_async(array)
        assert handle.wait().included
        comm.close()
        array[:] = 1
        for call in (comm.barrier, group.barrier_async, comm.rejoin):
            with pytest.raises(driftsum.Closed):
                call()

    launch([[0]]).run(rank)


def test_an_uncaught_exception_counts_as_a_crash(launch):
    def crash(comm):
        comm.barrier_async()
        raise Crash

    job = launch([[0], [1, 2]], max_missing=1)
    job[2].start(crash)
    assert job[2].process.wait(HANG_SECONDS) == 1
    # Had it closed, the call that it made would still count.
    assert [it.missing for it in job.run(lambda comm: comm.barrier(), [0, 1])] == [[2], [2]]


def test_a_forked_child_cannot_end_its_parents_membership(launch):
    def rank(comm):
        MEMORY.handle = comm.barrier_async()
        if (child := os.fork()) == 0:
            try:
                comm.barrier()
            except driftsum.Closed:
                comm.close()
                del MEMORY.handle
                os._exit(0)
            os._exit(1)
        assert os.waitpid(child, 0)[1] == 0
        assert step(comm).members == [0, 1]

    launch([[0], [1]]).run(rank)


def test_a_forked_child_does_not_keep_a_dead_rank_alive(launch):
    def fork(_):
        if (child := os.fork()) == 0:
            signal.pause()
        return child

    job = launch([[0], [1, 2]], max_missing=1, patience="1h")
    child = job[2].run(fork)
    try:
        job[2].kill()
        assert [report.missing for report in job.run(step, [0, 1])] == [[2], [2]]
    finally:
        os.kill(child, signal.SIGKILL)


def wait_in_vain_for_a_new_job(rank):
    rank.start_init(timeout=4)
    rank.error(driftsum.Timeout, "has closed")


@pytest.mark.parametrize("layout", [[[0, 1]], [[0], [1], [2]]])
def test_init_after_close_waits_for_the_others_and_starts_a_new_job(launch, layout):
    job = launch(layout, max_missing=1)
    others = range(1, sum(map(len, layout)))
    job.run(step)
    job[0].run(lambda comm: comm.close())
    wait_in_vain_for_a_new_job(job[0])
    job[0].start_init()
    # Not even a step that needs the rank brings it back.
    assert job.run(step, others)[0].missing == [0]
    job.run(lambda comm: comm.close(), others)
    job.init(others)
    job[0].result()
    assert {(it.step, len(it.missing)) for it in job.run(step)} == {(0, 0)}


def test_a_new_agent_does_not_lead_back_into_a_closed_job(launch):
    job = launch([[0], [1], [2]], max_missing=1)
    agent = job.agent(0)
    job[0].run(lambda comm: comm.close())
    os.kill(agent, signal.SIGKILL)
    until(lambda: agent not in job.agents())
    assert job.run(step, [1, 2])[0].missing == [0]
    job[0].start_init(timeout=4)
    job[0].error(driftsum.Timeout)


def test_a_rank_can_rejoin_after_its_process_has_closed_another(launch):
    def start_both(_, settings):
        with ThreadPoolExecutor() as pool:
            MEMORY.closing, MEMORY.staying = pool.map(lambda it: driftsum.init(**it), settings)

    job = launch([[0, 1, 2], [3, 4], [5, 6]], init=False, max_missing=3)
    settings = [job[0].settings, job[1].settings]
    job[0].start(lambda comm: start_both(comm, settings))
    job.init(range(2, 7))
    job[0].result()
    job[0].run(lambda _: MEMORY.closing.close())
    os.kill(job[0].run(lambda _: MEMORY.staying.agent_pid), signal.SIGKILL)
    job[0].start(lambda _: step(MEMORY.staying))
    job[2].start(step)
    for rank in (0, 2):
        job[rank].error(driftsum.AgentLost)
    # So the new agent knows its run by the time that it is asked.
    job[2].run(lambda comm: comm.rejoin())
    job[0].run(lambda _: MEMORY.staying.rejoin())


@pytest.mark.parametrize("end", ["abort", "exit"])
def test_a_rank_returns_to_the_job_after_an_abort_or_in_a_new_process(launch, end):
    job = launch([[0], [1]])
    job.run(step)
    if end == "abort":
        job[0].run(lambda comm: comm.abort())
        job.init([0])
    else:
        job[0].exit()
        job.restart(0)
    assert [report.step for report in job.run(step)] == [1, 1]


def test_scripts_of_one_rank_need_no_token_to_keep_apart(launch):
    jobs = [launch([[0]], token=None, host=None, port=None, seeds=None) for _ in range(2)]
    assert jobs[0].agent(0) != jobs[1].agent(0)


@pytest.mark.parametrize("hosts", [["a", "a"], ["a", "b"]])
def test_the_launcher_keeps_jobs_without_a_token_apart(launch, hosts):
    jobs = [launch([[0], [1]], init=False, token=None, port=None, seeds=None) for _ in range(2)]
    for job in jobs:
        port = str(job.ports[0])
        job.run(lambda _, port=port: os.environ.update(MASTER_PORT=port))
    # Taken for one job, the first two would sum each other's arrays.
    for number, rank in [(0, 0), (1, 1), (0, 1), (1, 0)]:
        jobs[number][rank].start_init(host=f"{hosts[rank]}-{jobs[0].ports[0]}")
    for job in jobs:
        job.results()
    for job in jobs:
        job.run(step)


def test_a_forked_child_is_told_no_false_counts(launch):
    def rank(comm):
        with comm.iteration(lambda: None):
            pass
        if (child := os.fork()) == 0:
            answered = 0
            for name in ("committed", "step", "layout", "agent_pid"):
                try:
                    getattr(comm, name)
                    answered += 1
                except driftsum.Closed:
                    pass
            os._exit(answered)
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

    assert launch([[0]], replica_size=1).run(rank) == [0]


def close_beside_unfinished_calls(job, calls):
    """Rank 0 makes `calls`, which its peers have yet to, and closes."""
    job.run(step)
    job[0].run(lambda comm: (calls(comm), comm.close())[1])


@pytest.mark.parametrize("layout", [[[0], [1], [2]], [[0, 1, 2]], [[0, 2], [1]]])
@pytest.mark.parametrize("max_missing", [0, 1])
def test_a_closed_ranks_messages_outlast_a_step_that_needs_it(launch, layout, max_missing):
    def send(comm):
        for nth, tag in enumerate([0, 1, 0]):
            comm.send_async(data(0, nth, 500_000), 1, tag)

    def receive(comm, nth, tag):
        comm.recv(message := data(1, nth, 500_000), 0, tag)
        assert_same_bits(message, data(0, nth, 500_000))

    job = launch(layout, max_missing=max_missing, patience="5s")
    close_beside_unfinished_calls(job, send)
    if max_missing:
        assert [it.missing for it in job.run(step, [1, 2])] == [[0], [0]]
    else:
        job[1].start(lambda comm: comm.barrier())
        job[1].error(driftsum.TooManyMissing)
    job[1].run(lambda comm: receive(comm, 1, 1))
    # Nor does a step past its last in one group take it out of another.
    job[1].start(lambda comm: receive(comm, 1, 1))
    job[1].error(driftsum.Error)
    job[1].run(lambda comm: [receive(comm, nth, 0) for nth in (0, 2)])


def test_a_closed_ranks_last_sum_outlasts_a_subgroup_that_needs_it(launch):
    job = launch([[0], [1], [2]], max_missing=1, patience="5s")
    close_beside_unfinished_calls(job, lambda comm: comm.all_reduce_async(data(0, 1, 1000)))
    reports = job.run(lambda comm: comm.group([0, 1, 2]).barrier(), [1, 2])
    assert [it.missing for it in reports] == [[0], [0]]
    for missing in ([], [0]):
        assert [it.missing for it in job.run(lambda comm: step(comm, 1000), [1, 2])] == [
            missing
        ] * 2


def test_a_new_process_takes_the_place_of_a_rank_that_is_kept_for_a_message(launch):
    job = launch([[0], [1], [2]], max_missing=1, patience="5s")
    close_beside_unfinished_calls(job, lambda comm: comm.send_async(data(0, 0, 4), 1))
    assert job.run(step, [1, 2])[0].missing == [0]
    job[0].exit()
    job.restart(0)
    assert job.run(step)[0].missing == []
