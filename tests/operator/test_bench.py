"""`driftsum bench`, on three hosts."""

import json

import pytest
from launching import free_ports, run_on_hosts, run_together


def bench(arguments):
    lines = run_on_hosts([2, 1, 1], "driftsum", "bench", *arguments.split()).splitlines()
    return [line.removeprefix(line[:4]) for line in lines if line.startswith("[")]


@pytest.mark.parametrize(("dtype", "width"), [("float32", 4), ("bfloat16", 2), ("int64", 8)])
def test_a_sweep_has_the_columns_of_nccl_tests(dtype, width):
    _, names, _, *rows = (line.split() for line in bench(f"-e 2MiB -f 64 -n 2 -w 1 -d {dtype}"))
    assert names == ["#", "size", "count", "type", "time", "algbw", "busbw", "wrong"]
    assert [(row[0], row[1], row[2], row[6]) for row in rows] == [
        (str(size), str(size // width), dtype, "0") for size in (8, 512, 32768, 2097152)
    ]


def test_steps_are_lines_of_json():
    arguments = "--steps 6 --bytes 1MB --compute 1ms --late-chance 0.3 --late-by 20ms --shared"
    lines = [json.loads(line) for line in bench(arguments)]
    assert sorted((line["step"], line["rank"]) for line in lines) == [
        (step, rank) for step in range(6) for rank in range(4)
    ]
    assert {line["late"] for line in lines} == {True, False}
    for line in lines:
        assert (line["members"], line["missing"], line["wrong"]) == (4, [], 0)
        assert all(line["returned"] >= o["called"] for o in lines if o["step"] == line["step"])


def test_replicas_sum_their_buckets_in_groups():
    arguments = "--steps 3 --bytes 50kB --buckets 5 --replicas 2 --compute 1ms"
    lines = [json.loads(line) for line in bench(arguments)]
    assert sorted((line["step"], line["rank"], line["group"]) for line in lines) == [
        (step, rank, rank % 2) for step in range(3) for rank in range(4)
    ]
    assert {(line["bytes"], line["members"], line["wrong"]) for line in lines} == {(250_000, 2, 0)}


def test_bare_tcp_logs_as_the_ranks_do(tmp_path):
    hostfile = tmp_path / "hosts"
    hostfile.write_text("".join(f"127.0.0.1:{port}\n" for port in free_ports(4)))
    command = (
        "driftsum bench --steps 3 --bytes 3MB --compute 1ms --replicas 2 --ranks 2 --threads 2"
    )
    commands = [[*command.split(), "--bare-tcp", hostfile, "--host-index", at] for at in range(4)]
    lines = [json.loads(line) for line in run_together(*commands).splitlines()]
    assert sorted((line["step"], line["host"], line["group"]) for line in lines) == [
        (step, host, host % 2 * 2 + it) for step in range(3) for host in range(4) for it in range(2)
    ]
