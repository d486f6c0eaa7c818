"""Fixtures for all tests."""

from collections.abc import Callable, Iterator
from typing import Any

import pytest

pytest.register_assert_rewrite("harness")

from harness import Job  # noqa: E402
from ports import release_ports  # noqa: E402


@pytest.fixture(autouse=True)
def ports() -> Iterator[None]:
    yield
    release_ports()


@pytest.fixture
def launch() -> Iterator[Callable[..., Job]]:
    """`launch(layout, **settings)` starts a job of real processes, which ends with the test."""
    jobs: list[Job] = []

    def launch(layout: list[list[int]], init: bool = True, **settings: Any) -> Job:
        jobs.append(job := Job(layout, settings))
        if init:
            job.init()
        return job

    yield launch
    for job in jobs:
        job.destroy()
