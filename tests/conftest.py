"""Fixtures for all tests."""

import itertools
import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import pytest

pytest.register_assert_rewrite("harness", "training")

from harness import Job  # noqa: E402
from launching import ROOT  # noqa: E402
from ports import release_ports  # noqa: E402

# For the programs that tests start.
os.environ["PYTHONPATH"] = str(ROOT / "tests/support")

# What no installation can supply.
HARDWARE = re.compile("GPU|CUDA|RDMA|only loopback")
# Files whose tests each keep several cores busy for minutes.
LONG = {"test_whole_scripts.py", "test_tutorial_porting.py"}


def forbid_skip(report: pytest.TestReport | pytest.CollectReport) -> None:
    """With NO_SKIPS set, as in CI, a skip for lack of anything but hardware is a failure."""
    if os.environ.get("NO_SKIPS") and report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2]
        # PyTorch's suite skips many of its tests for other backends than its own.
        is_upstream = "::TestUpstream::" in report.nodeid
        if not is_upstream and not HARDWARE.search(reason):
            report.outcome, report.longrepr = "failed", f"NO_SKIPS is set. {reason}"


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    forbid_skip(report := (yield))
    return report


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    forbid_skip(report := (yield))
    return report


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Each worker gets an equal stretch of the tests. Every other one starts with long ones."""
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long = [it for it in items if it.path.name in LONG]
    rest = (it for it in list(items) if it.path.name not in LONG)
    total = len(items)
    items.clear()
    for worker in range(workers):
        share = (total - len(items)) // (workers - worker)
        own = [] if worker % 2 else long[worker // 2 :: (workers + 1) // 2]
        items += [*own, *itertools.islice(rest, max(0, share - len(own)))]
    items += rest


@pytest.fixture(autouse=True, scope="module")
def own_environment() -> Iterator[None]:
    """PyTorch's suite leaves MASTER_ADDR set, which would name the jobs of the tests after it."""
    with mock.patch.dict(os.environ):
        yield


@pytest.fixture(autouse=True)
def ports() -> Iterator[None]:
    yield
    release_ports()


@pytest.fixture
def launch(request) -> Iterator[Callable[..., Job]]:
    """`launch(layout, **settings)` starts a job of real processes, which ends with the test.

    If the test's module imports `torch`, the ranks are forked from a process that has done so too.
    A test of imports, or one that needs a GPU, which doesn't survive a fork, gets new processes.
    """
    jobs: list[Job] = []

    def launch(layout: list[list[int]], init: bool = True, **settings: Any) -> Job:
        is_cold = "gpu" in request.fixturenames or request.node.get_closest_marker("cold")
        jobs.append(job := Job(layout, settings, "torch" in vars(request.module) and not is_cold))
        if init:
            job.init()
        return job

    yield launch
    for job in jobs:
        job.destroy()


@pytest.fixture(scope="session")
def gpu():
    probe = "import torch; exit(not torch.cuda.is_available())"
    if subprocess.run([sys.executable, "-c", probe], capture_output=True).returncode:
        pytest.skip("there is no GPU")


@pytest.fixture(params=["cpu", "cuda"])
def device(request):
    if request.param == "cuda":
        request.getfixturevalue("gpu")
    return request.param


@pytest.fixture
def slurm(tmp_path):
    if os.geteuid() or subprocess.run(["unshare", "--net", "true"]).returncode:
        pytest.skip("a private Slurm cluster needs root")
    return [ROOT / "tests/support/slurm.sh", tmp_path]
