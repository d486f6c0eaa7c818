"""The PyTorch backend, on four ranks of three hosts. torch_checks.py has what each rank does."""

import importlib.util
import subprocess
import sys

import pytest
from launching import run_in_lab, run_on_hosts

if not importlib.util.find_spec("torch"):
    pytest.skip("PyTorch is not installed", allow_module_level=True)


def check(device, *checks, **settings):
    run_on_hosts([2, 1, 1], "python", "tests/backend/torch_checks.py", device, *checks, **settings)


def test_collectives(device):
    check(device, "reductions", "awkward_tensors", "many_in_flight", "derived_collectives")


def test_a_call_reads_what_earlier_ones_have_written(device):
    check(device, "dependent_calls")


def test_exchanges(device):
    check(device, "exchanges")


def test_bits_equal_the_reference(device):
    check(device, "exact_bits")


def test_groups(device):
    check(device, "groups", "unsorted_group", "starts_again")


def test_errors_reach_the_caller(device):
    check(device, "errors_reach_the_caller", "reductions")


def test_training_equals_that_of_one_process(device):
    check(device, "ddp", "compiled_ddp", "fsdp", "checkpoint")
    check(device, "replica", replica_size=1)


def test_the_hook_averages_over_members_and_the_bare_backend_refuses(device):
    check(device, "a_rank_dies", max_missing=1)


def test_a_restarted_rank_must_rejoin_first():
    check("cpu", "a_rank_restarts", options=["--restart", "--max-restarts=1"])


@pytest.mark.parametrize(
    "checks",
    [
        "follows_the_producer sends_only_what_has_arrived precedes_the_consumer",
        "stream_goes_on ignores_later_kernels",
        "temporaries completes_after_a_timeout refuses_graphs",
        "resumes_after_a_timeout",
        "times_out_behind_a_stuck_stream",
        "takes_its_arguments_at_the_call",
        "stages_many_calls_with_few_descriptors",
        "stops_after_failing_to_stage",
        "completes_beside_a_capture",
    ],
)
def test_streams(gpu, checks):
    run_on_hosts([2, 1, 1], "python", "tests/backend/cuda_checks.py", "cuda", *checks.split())


def test_the_staged_path_gives_right_results_on_an_imitated_gpu():
    checks = """reductions exact_bits awkward_tensors many_in_flight derived_collectives exchanges
        groups unsorted_group dependent_calls reuses_pinned_memory"""
    run_on_hosts([2, 1, 1], "python", "tests/backend/imitated_gpu.py", "cpu", *checks.split())


def test_an_init_method_names_the_seed(tmp_path):
    program = """if True:
        import os, torch, torch.distributed as dist, driftsum.torch
        del os.environ["DRIFTSUM_SEEDS"]
        url = f"tcp://{os.environ.pop('MASTER_ADDR')}:29500"
        dist.init_process_group("driftsum", url, rank=int(os.environ["RANK"]), world_size=2)
        dist.all_reduce(total := torch.ones(1))
        assert total == 2
    """
    (scenario := tmp_path / "two.toml").write_text(
        "hosts = 2\nrail_mbit = 1000\nsteps = 2\nbytes = 4"
    )
    run_in_lab(scenario, "python", "-c", program)


def test_the_package_needs_no_torch():
    probe = "import driftsum, sys; exit('torch' in sys.modules)"
    subprocess.run([sys.executable, "-c", probe], check=True)
