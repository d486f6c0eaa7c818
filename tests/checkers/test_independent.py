"""A short run of the independent check, and the proof that its checker can fail."""

import copy
import shutil
import subprocess

import pytest
from testing.checks.__main__ import check, record
from testing.checks.faults.cluster import ISOLATE
from testing.checks.verify.audit import checker_for
from testing.checks.verify.planted import PLANTED, PLANTED_IN_ITERATIONS, Forger, IterationForger
from testing.checks.verify.planted_sharded import (
    PLANTED_IN_EXCHANGES,
    PLANTED_IN_MODELS,
    PLANTED_IN_SHARDS,
    PLANTED_IN_SUBGROUPS,
    Tamperer,
    first_commits,
)
from testing.checks.verify.steps import read


@pytest.fixture(autouse=True)
def needs_namespaces():
    if not all(map(shutil.which, ["unshare", "nsenter", "ip", "tc", "nft"])):
        pytest.skip("needs util-linux, iproute2 and nftables")
    if subprocess.run([*ISOLATE, "true"], capture_output=True).returncode:
        pytest.skip("cannot make namespaces")


@pytest.mark.parametrize("seed", [1, 6, 7], ids=["subgroups", "none_missing", "plain"])
def test_the_promises_hold_under_faults(tmp_path, seed):
    assert check(tmp_path / "record", seed, seconds=12, max_ranks=10)


@pytest.mark.parametrize(
    ("seed", "forger", "errors"),
    [(2, Forger, PLANTED), (6, IterationForger, PLANTED_IN_ITERATIONS)],
    ids=["plain", "transactional"],
)
def test_the_checker_finds_planted_errors(tmp_path, seed, forger, errors):
    record(tmp_path / "record", seed, seconds=3, max_ranks=10)
    find_all(read(tmp_path / "record"), forger, errors)


@pytest.mark.parametrize(
    ("seed", "errors"),
    [(3100, PLANTED_IN_SHARDS), (3300, PLANTED_IN_SUBGROUPS), (3700, PLANTED_IN_EXCHANGES)],
    ids=["sharded", "subgroups", "exchanges"],
)
def test_the_audit_finds_planted_errors(tmp_path, seed, errors):
    record(tmp_path / "record", seed, seconds=0, max_ranks=10)
    find_all(read(tmp_path / "record" / "run-000"), Tamperer, errors)


def test_the_replay_finds_planted_errors(tmp_path):
    record(tmp_path / "record", 3503, seconds=0, max_ranks=10)
    find_all(read(tmp_path / "record"), first_commits, PLANTED_IN_MODELS)


def find_all(good, forger, errors):
    assert list(checker_for(good).violations()) == []
    for name, (promise, plant) in errors.items():
        forged = copy.deepcopy(good)
        plant(forger(forged))
        assert promise in {found for found, _ in checker_for(forged).violations()}, name
