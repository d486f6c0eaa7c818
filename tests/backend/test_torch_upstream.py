"""PyTorch's own suite: all that it runs for Gloo on the CPU, with Driftsum in Gloo's place."""

import multiprocessing
import os
import unittest
from unittest import mock

import pytest
from launching import environment, free_ports

pytest.importorskip("torch")
pytest.importorskip("expecttest")
pytest.importorskip("hypothesis")

import driftsum.torch  # noqa: F401

ENVIRONMENT = {"WORLD_SIZE": "3", "BACKEND": "gloo"}

# The suite chooses its tests while it is imported, so this gets exactly those that Gloo gets.
with mock.patch.dict(os.environ, ENVIRONMENT):
    from torch.testing._internal.distributed import distributed_test as suite

# Set UPSTREAM_BACKEND=gloo to see what Gloo itself passes.
suite.BACKEND = os.environ.get("UPSTREAM_BACKEND", "driftsum")

# What passes on Gloo and not on us. A test here that begins to pass fails the run.
DIFFERENCES = {
    "it wants ranks but 0 to blame rank 0, which leads Gloo's barrier; ours name the absent rank": [
        "monitored_barrier_gloo",
    ],
}


@pytest.fixture(autouse=True)
def settings(request, monkeypatch):
    job = environment(port=free_ports(1)[0])
    for name, value in {**ENVIRONMENT, **job, "BACKEND": suite.BACKEND}.items():
        monkeypatch.setenv(name, value)
    for reason, tests in DIFFERENCES.items():
        if request.node.name.removeprefix("test_") in tests and suite.BACKEND == "driftsum":
            request.applymarker(pytest.mark.xfail(reason=reason, strict=True))


@unittest.skipIf(suite.torch.cuda.is_available(), "run it with CUDA_VISIBLE_DEVICES=''")
class TestUpstream(suite.TestDistBackend, suite.DistributedTest._DistTestBase):
    def setUp(self):
        super().setUp()
        # Forking saves importing PyTorch three times for each test.
        self._start_processes(multiprocessing.get_context("fork").Process)

    @classmethod
    def _run(cls, *args, **kwargs):
        suite.torch.set_num_threads(1)
        super()._run(*args, **kwargs)

    def _test_accumulate_gradients_no_sync(self, *args, **kwargs):
        # It builds its model only for backends that it knows by name. The group stays ours.
        with mock.patch.object(suite, "BACKEND", "gloo"):
            super()._test_accumulate_gradients_no_sync(*args, **kwargs)
