"""Mistakes get an error that names the cause, on every rank concerned, and never a hang."""

import os
import socket

import numpy as np
import pytest
from harness import MEMORY, step, until
from ports import free_port

import driftsum
from driftsum import AuthError, ConfigError, InvalidArgument, Mismatch, Timeout


def test_calls_that_differ_fail_everywhere_and_the_next_one_works(launch):
    odd_calls = {
        "float32": lambda comm, array: comm.all_reduce(array[1:]),
        "int32": lambda comm, array: comm.all_reduce(array.view(np.int32)),
        "max": lambda comm, array: comm.all_reduce(array, "max"),
        "broadcast": lambda comm, array: comm.broadcast(array, 0),
        "barrier": lambda comm, array: comm.barrier(),
    }

    def rank(comm):
        for size in (10, 1_000_000):
            for turn, (word, odd_call) in enumerate(odd_calls.items()):
                array, number = np.ones(size, np.float32), comm.step
                with pytest.raises(Mismatch, match=f"step {number} .*{word}") as caught:
                    odd_call(comm, array) if comm.rank == turn % 4 else comm.all_reduce(array)
                assert (caught.value.step, caught.value.handle) == (number, None)
                assert turn % 4 in caught.value.ranks
                assert (array == 1).all()
                assert step(comm).step == number + 1

    launch([[0, 1], [2], [3]]).run(rank)


def test_a_call_inside_an_iteration_never_meets_one_outside(launch):
    def call(comm):
        MEMORY.array = np.ones(10, np.float32)
        comm.all_reduce_async(MEMORY.array).wait(2)

    def in_iteration(comm):
        with comm.iteration(pytest.fail):
            call(comm)

    job = launch([[0, 1], [2], [3]], replica_size=1)
    job.start(call, [0, 2, 3])
    job[1].start(in_iteration)
    for rank in job:
        rank.error(Timeout)
    assert all(job.run(lambda _: (MEMORY.array == 1).all()))


def test_bad_arguments_use_no_step(launch):
    def rank(comm):
        good, frozen = np.ones(8, np.float32), np.ones(8, np.float32)
        frozen.flags.writeable = False
        for cause, call in [
            ("read-only", lambda: comm.all_reduce(frozen)),
            ("contiguous", lambda: comm.all_reduce_async(good[::2])),
            ("list", lambda: comm.all_reduce([1.0])),
            ("complex64", lambda: comm.all_reduce(np.ones(2, np.complex64))),
            (">f4", lambda: comm.all_reduce(np.ones(2, ">f4"))),
            ("object", lambda: comm.broadcast(np.ones(2, object), 0)),
            ("prod", lambda: comm.all_reduce(good, "prod")),
            ("whole number", lambda: comm.all_reduce(np.ones(3, np.uint8), dtype="bfloat16")),
            ("root", lambda: comm.broadcast(good, 2)),
            ("16 elements", lambda: comm.all_gather(good, frozen)),
            ("dtype", lambda: comm.all_gather(np.ones(16), good)),
            ("split", lambda: comm.reduce_scatter(good[:3], frozen[:7])),
            ("twice", lambda: comm.group([comm.rank] * 2)),
            ("own ranks", lambda: comm.group([1 - comm.rank])),
            ("own ranks", lambda: comm.group([])),
            ("0 to 1", lambda: comm.group([0, 1, 2])),
            ("-1", lambda: comm.empty(-1)),
            ("no dtype", lambda: comm.empty(1, "float17")),
        ]:
            with pytest.raises(InvalidArgument, match=cause):
                call()
        with pytest.raises(driftsum.OutOfMemory, match="bytes"):
            comm.empty(1 << 44)
        assert step(comm).step == 0

    launch([[0], [1]]).run(rank)


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"timeout": "soon"}, "timeout"),
        ({"rank": 1}, "world size"),
        ({"max_missing": -1}, "max_missing"),
        ({"nics": ["nonesuch0"]}, "nonesuch0"),
        ({"seeds": "127.0.0.1:port"}, "DRIFTSUM_SEEDS"),
    ],
)
def test_a_bad_setting_is_named(launch, settings, cause):
    job = launch([[0]], init=False, **settings)
    job[0].start_init()
    job[0].error(ConfigError, cause)


def test_settings_come_from_the_environment(launch):
    job = launch([[0], [1]], init=False)
    for rank in job:
        text = rank.settings | {"seeds": ",".join(rank.settings["seeds"]), "max_missing": 1}
        variables = {f"DRIFTSUM_{name.upper()}": str(value) for name, value in text.items()}
        variables["SLURM_PROCID"] = variables.pop("DRIFTSUM_RANK")
        variables["SLURM_NTASKS"] = variables.pop("DRIFTSUM_WORLD_SIZE")
        rank.run(lambda _, variables=variables: os.environ.update(variables))
        rank.settings = {"rank": None}
    job.init()
    seen = job.run(lambda comm: (comm.rank, comm.max_missing, step(comm).members))
    assert seen == [(0, 1, [0, 1]), (1, 1, [0, 1])]


def test_an_agent_that_cannot_be_run_is_named(launch):
    job = launch([[0]], init=False)
    job.run(lambda _: os.environ.update(DRIFTSUM_AGENT="/no/such/driftsum"))
    job[0].start_init()
    job[0].error(ConfigError, "/no/such/driftsum")


def test_a_port_in_use_is_named_on_every_rank(launch):
    job = launch([[0, 1]], init=False)
    with socket.create_server(("127.0.0.1", job.ports[0])):
        for rank in job:
            rank.start_init()
        for rank in job:
            rank.error(ConfigError, str(job.ports[0]))


def test_seeds_that_never_answer_are_named(launch):
    seed = f"127.0.0.1:{free_port()}"
    job = launch([[0], [1]], init=False, seeds=seed, timeout="2s")
    job[1].start_init()
    job[1].error(Timeout, seed)


def test_ranks_that_never_come_are_named(launch):
    job = launch([[0, 1], [2], [3]], init=False, timeout="4s")
    job[0].start_init()
    job[2].start_init()
    assert job[0].error(Timeout, "never came").ranks == [1, 3]
    assert {1, 3} <= set(job[2].error(Timeout, "never came").ranks)


@pytest.mark.parametrize("layout", [[[0, 1]], [[0], [1]]], ids=["one host", "two hosts"])
@pytest.mark.parametrize("change", [{"world_size": 3}, {"max_missing": 1}, {"patience": "3s"}])
def test_ranks_that_disagree_on_a_setting_all_hear_of_it(launch, layout, change):
    job = launch(layout, init=False)
    job[0].start_init()
    job[1].start_init(**change)
    for rank in job:
        assert next(iter(change)) in str(rank.error(Mismatch)).lower().replace(" size", "_size")


def test_a_disagreement_on_one_host_reaches_the_other_hosts(launch):
    job = launch([[0, 1], [2]], init=False)
    job[2].start_init()
    until(job.agents)
    job[0].start_init()
    job[1].start_init(max_missing=1)
    for rank in job:
        rank.error(Mismatch, "max_missing")


@pytest.mark.parametrize("layout", [[[0, 1]], [[0], [1]]], ids=["one host", "two hosts"])
def test_two_processes_with_one_rank_both_hear_of_it(launch, layout):
    job = launch(layout, init=False)
    for rank in job:
        rank.start_init(rank=0)
    for rank in job:
        rank.error(ConfigError, "rank 0")


@pytest.mark.parametrize("elsewhere", [False, True], ids=["same host", "another host"])
def test_a_second_process_cannot_take_a_running_rank(launch, elsewhere):
    job = launch([[0], [1], [2]])
    place = {"host": "elsewhere", "port": free_port()} if elsewhere else {}
    impostor = job.spawn(job[1].settings | place)
    impostor.start_init()
    impostor.error(ConfigError, "rank 1")
    assert [report.missing for report in job.run(step)] == [[]] * 3


def test_a_wrong_token_is_named(launch):
    job = launch([[0], [1]], init=False, timeout="3s")
    job[0].start_init()
    job[1].start_init(token="wrong")
    for rank in job:
        rank.error(AuthError, "DRIFTSUM_TOKEN")


def test_no_token_is_needed_on_loopback(launch):
    launch([[0], [1]], token=None).run(step)


def test_a_token_is_needed_beyond_loopback(launch):
    job = launch([[0], [1]], init=False, token=None)
    for nic in {name for _, name in socket.if_nameindex()} - {"lo"}:
        job[0].start_init(nics=nic)
        if "no such NIC with an address" not in (text := str(job[0].error(ConfigError))):
            assert "DRIFTSUM_TOKEN" in text
            return
    pytest.skip("this machine has only loopback")
