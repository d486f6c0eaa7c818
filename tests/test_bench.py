"""`driftsum bench`, on three hosts."""

import json

import pytest
from launching import run_on_hosts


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
