"""`driftsum.torch.titan`, with Gloo inside each of two replicas. `./x frameworks` runs these."""

import json
import pickle
import re
import signal
import subprocess
import sys
from typing import NamedTuple

import pytest
from launched import hosts, send  # noqa: F401
from launching import ROOT, free_ports, run_on_hosts, run_together
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

# Gradients are added in another order, which changes the last bits of each sum.
ROUNDING = 1e-4
STEPS = 10
SIZE = 4
RANKS = range(2 * SIZE)
PROGRAM = ["python", "tests/frameworks/titan_recipe.py"]


class Layout(NamedTuple):
    """One replica. FSDP shards over two ranks in each."""

    pp: int
    replicate: int
    victim: int
    tokens: int
    """A step's, over all replicas."""

    @property
    def readers(self):
        """How many different streams of data a replica reads."""
        return SIZE // self.pp


LAYOUTS = {
    "hsdp": Layout(pp=1, replicate=2, victim=0, tokens=2048),
    "pipeline": Layout(pp=2, replicate=1, victim=3, tokens=1024),
}


def train(folder, layout, **options):
    """What each rank has reported, by step and rank. Every replica spans two hosts."""
    folder.mkdir(exist_ok=True)
    options = layout._asdict() | {"victim": None, "replica_size": SIZE} | options
    options |= {"folder": str(folder), "steps": STEPS, "ports": free_ports(2)}
    restart = ["--restart"] if options["victim"] is not None else []
    # Only the kill may put a replica out, however slow the machine is.
    output = run_on_hosts([2] * 4, *PROGRAM, json.dumps(options), options=restart, patience="100s")
    reports = {}
    for kind, text in re.findall(r"(trained|validated) (\{.*\})", output):
        facts = json.loads(text)
        reports.setdefault((facts["step"], facts["rank"]), {})[kind] = facts
    return {at: it["trained"] | it.get("validated", {}) for at, it in reports.items()}


@pytest.fixture(scope="module", params=LAYOUTS)
def layout(request):
    return LAYOUTS[request.param]


@pytest.fixture(scope="module")
def plain(layout, tmp_path_factory):
    """TorchTitan alone on Gloo, whose own HSDP stands for the replicas."""
    folder = tmp_path_factory.mktemp("plain")
    return train(folder, layout, replica_size=None, replicate=2 * layout.replicate)


def assert_replicas_are_identical(reports):
    for (step, rank), report in reports.items():
        twin = reports.get((step, (rank + SIZE) % len(RANKS)))
        assert report["replicas"] == (2 if twin else 1)
        if twin:
            assert (report["state"], report["figures"]) == (twin["state"], twin["figures"])


def data_of(reports, rank):
    return [it["data"] for (_, owner), it in sorted(reports.items()) if owner == rank]


def assert_data_is_read_in_order(reports, plain, layout):
    """Each rank has trained on the start of its stream, with nothing skipped or repeated."""
    for rank in RANKS:
        stream = data_of(plain, rank // SIZE * layout.readers + rank % layout.readers)
        trained = data_of(reports, rank)
        assert len(set(stream)) == STEPS and trained == stream[: len(trained)]


def test_losses_are_plain_torchtitans(layout, plain, tmp_path):
    reports = train(tmp_path, layout, validate=True)
    assert len(reports) == STEPS * len(RANKS)
    assert_replicas_are_identical(reports)
    assert_data_is_read_in_order(reports, plain, layout)
    last = RANKS[-1]
    for step in range(1, STEPS + 1):
        ours, theirs = reports[step, last], plain[step, last]
        assert ours["figures"] == pytest.approx(theirs["figures"], rel=ROUNDING)
        assert all(ours[name] == theirs[name] for name in ("n_tokens_seen", "lr/AdamW"))
    assert reports[8, last]["loss"] == reports[8, SIZE - 1]["loss"] < reports[1, last]["loss"]


def test_a_killed_replica_comes_back_and_checkpoints_resume(layout, plain, tmp_path):
    reports = train(tmp_path, layout, victim=layout.victim, checkpoint_every=4)
    steps = range(1, STEPS + 1)
    missed = [step for step in steps if (step, 0) not in reports]
    back = missed[-1] + 1
    assert missed == list(range(3, back)) and 5 <= back <= 8
    assert len(reports) == STEPS * len(RANKS) - len(missed) * SIZE
    assert_replicas_are_identical(reports)
    assert_data_is_read_in_order(reports, plain, layout)
    tokens = layout.tokens * (2 * STEPS - len(missed)) // 2
    assert reports[STEPS, RANKS[-1]]["n_tokens_seen"] == tokens
    assert (tmp_path / f"checkpoint/step-{STEPS}/.metadata").exists()

    # The second replica wrote this one while the first was out, two steps behind it in its data.
    resumed = train(tmp_path, layout, checkpoint_every=STEPS, resume_from=4)
    assert_replicas_are_identical(resumed)
    before = {at: it for at, it in reports.items() if at[0] <= 4}
    assert_data_is_read_in_order(before | resumed, plain, layout)

    resumed = train(tmp_path, layout, checkpoint_every=STEPS, resume_from=8)
    assert resumed == {at: it for at, it in reports.items() if at[0] > 8}


def test_another_replica_writes_the_last_checkpoint_if_the_first_dies(tmp_path):
    options = {"folder": str(tmp_path), "steps": 2, "checkpoint_every": 10, "replica_size": 2}
    options |= {"ports": free_ports(2), "last_writer_dies": True}
    launcher = ["sh", "-c", '! "$@"', "-", "driftsum", "run", "-n", 4, "--"]
    output = run_together([*launcher, *PROGRAM, json.dumps(options)], patience="100s")
    assert "SIGKILL" in output and (tmp_path / "checkpoint/step-2/.metadata").exists(), output


def test_another_replica_writes_a_periodic_checkpoint_if_the_first_dies(tmp_path):
    options = {"folder": str(tmp_path), "steps": 3, "checkpoint_every": 2, "replica_size": 2}
    options |= {"ports": free_ports(2), "writer_dies_in": 2}
    launcher = ["sh", "-c", '! "$@"', "-", "driftsum", "run", "-n", 4, "--"]
    output = run_together([*launcher, *PROGRAM, json.dumps(options)], patience="100s")
    assert "SIGKILL" in output and (tmp_path / "checkpoint/step-2/.metadata").exists(), output


def test_a_checkpoint_that_is_lost_in_the_background_is_made_up_for(tmp_path):
    options = {"folder": str(tmp_path), "steps": 8, "checkpoint_every": 4, "replica_size": 1}
    options |= {"ports": free_ports(2), "writer_dies_behind": 4}
    launcher = ["sh", "-c", '! "$@"', "-", "driftsum", "run", "-n", 2, "--"]
    output = run_together([*launcher, *PROGRAM, json.dumps(options)], patience="100s")
    whole = sorted(it.parent.name for it in tmp_path.glob("checkpoint/*/.metadata"))
    assert whole in (["step-6", "step-8"], ["step-7", "step-8"]), output


def test_a_pre_empted_rank_saves_in_a_vote_that_may_yet_commit(hosts, tmp_path):  # noqa: F811
    def states(output):
        reports = map(json.loads, re.findall(r"trained (\{.*\})", output))
        return [(it["step"], it["state"], it["data"]) for it in reports if it["rank"] == 0]

    options = {"folder": str(tmp_path), "steps": 4, "replica_size": 1, "ports": free_ports(2)}
    launcher = ["driftsum", "run", "-n", 2, "--"]
    calm = states(run_together([*launcher, *PROGRAM, json.dumps(options)], patience="100s"))
    options |= {"ports": free_ports(2), "votes_last_after": 2}
    settings = {"replica_size": 1, "patience": 30, "checkpoints": tmp_path / "store"}
    job = hosts(2, "--restart", down=(0, 1), **settings)
    job.program = [sys.executable, str(ROOT / PROGRAM[1]), json.dumps(options)]
    for host in range(2):
        job.boot(host)
    job.until(0, "has come")
    job.until_voted(1)
    send(job.processes(1), signal.SIGSTOP)
    (tmp_path / "go on").touch()
    job.until_voted(0)
    job.launchers[0].terminate()
    assert job.exit_codes(0) == [143] and any(tmp_path.glob("store/*/whole")), job.logs()
    job.destroy()
    job.env["DRIFTSUM_JOB"] = "requeued"
    for host in range(2):
        job.boot(host)
    assert job.exit_codes() == [0, 0] and states(job.log(0)) == calm, job.logs()


def test_a_writer_that_wakes_late_does_not_delete_the_checkpoint_that_is_being_written(tmp_path):
    options = {"folder": str(tmp_path), "steps": 3, "checkpoint_every": 1, "replica_size": 1}
    options |= {"ports": free_ports(2), "writer_pauses_in": 1, "writer_wakes_in": 2}
    launcher = ["driftsum", "run", "-n", 2, "--"]
    output = run_together([*launcher, *PROGRAM, json.dumps(options)], patience="30s")
    assert (tmp_path / "purged").exists(), output
    assert (tmp_path / "checkpoint/step-2/.metadata").exists(), output


def test_an_earlier_runs_last_checkpoint_is_not_taken_for_this_ones(tmp_path):
    options = {"folder": str(tmp_path), "steps": 2, "checkpoint_every": 1, "replica_size": 1}
    launcher, last = ["driftsum", "run", "-n", 2, "--"], tmp_path / "checkpoint/step-2/.metadata"
    options |= {"ports": free_ports(2)}
    run_together([*launcher, *PROGRAM, json.dumps(options)], patience="100s")
    earlier = last.read_bytes()
    options |= {"ports": free_ports(2), "resume_from": 1, "last_writer_dies": True}
    launcher = ["sh", "-c", '! "$@"', "-", *launcher]
    output = run_together([*launcher, *PROGRAM, json.dumps(options)], patience="100s")
    assert "SIGKILL" in output and last.read_bytes() != earlier, output


def test_what_is_not_handled_is_refused_at_the_start():
    # In a process of its own, since TorchTitan must be imported with the stand-in for a GPU.
    run_together(["python", "tests/frameworks/titan_refusals.py"])


def test_a_writer_that_wakes_after_its_folder_was_purged_goes_on(tmp_path):
    options = {"folder": str(tmp_path), "steps": 4, "checkpoint_every": 1, "replica_size": 1}
    options |= {"ports": free_ports(2), "outsleeps_the_purge_of": 1}
    launcher = ["driftsum", "run", "-n", 2, "--"]
    output = run_together([*launcher, *PROGRAM, json.dumps(options)], patience="30s")
    assert "step-1 was deleted for a later checkpoint" in output, output
    assert not (tmp_path / "checkpoint/step-1/.metadata").exists(), output
    for step in 3, 4:
        dcp_to_torch_save(tmp_path / f"checkpoint/step-{step}", tmp_path / "loaded")


def test_a_checkpoint_of_an_earlier_version_resumes(tmp_path):
    """The figures are those of the run that wrote it, with these options and no `resume_from`."""

    def resume(step, *wrapper):
        options = {"folder": str(tmp_path), "steps": 4, "checkpoint_every": 2, "replica_size": 1}
        options |= {"is_narrow": True, "ports": free_ports(2), "resume_from": step}
        launcher = [*wrapper, "driftsum", "run", "-n", 2, "--"]
        return run_together([*launcher, *PROGRAM, json.dumps(options)], patience="100s")

    archive = ROOT / "tests/checkpoint/earlier/titan-3139a03.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    reports = [json.loads(it) for it in re.findall(r"trained (\{.*\})", resume(2))]
    assert {(it["step"], it["rank"]): (it["data"], it["lr/AdamW"]) for it in reports} == {
        (3, 0): ("26a3a920261a", 8e-4),
        (3, 1): ("c91028fdd2e2", 8e-4),
        (4, 0): ("bb932208b23e", 4e-4),
        (4, 1): ("664658a091f3", 4e-4),
    }
    figures = {3: [6.2615581, 6.2800911, 0.14030504], 4: [6.2469101, 6.2504915, 0.16581315]}
    assert all(it["figures"] == pytest.approx(figures[it["step"]], rel=1e-5) for it in reports)

    metadata = pickle.loads((file := tmp_path / "checkpoint/step-4/.metadata").read_bytes())
    metadata.driftsum_format += 1
    file.write_bytes(pickle.dumps(metadata))
    assert "Upgrade Driftsum" in resume(4, "sh", "-c", '! "$@"', "-")
