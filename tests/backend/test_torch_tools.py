"""PyTorch's tools: split_group, meshes of two backends, the profiler and the flight recorder."""

import pytest
from launching import run_on_hosts

pytest.importorskip("torch")


def check(*checks, variables=()):
    run_on_hosts([2, 1, 1], "env", *variables, "python", "tests/backend/tool_checks.py", *checks)


def test_groups_split_and_mix():
    check("splits", "splits_a_mixed_group", "meshes_of_two_backends", "bound_to_a_device")


def test_operations_show_up(tmp_path):
    variables = [f"TORCH_FR_DUMP_TEMP_FILE={tmp_path}/rank"]
    check("profiler", "flight_recorder", variables=variables)


def test_pytorchs_checks_for_debugging():
    check("debugging", variables=["TORCH_DISTRIBUTED_DEBUG=DETAIL", "TORCH_DIST_NAN_CHECK=1"])


def test_unsupported_operations_say_so():
    check("unsupported")
