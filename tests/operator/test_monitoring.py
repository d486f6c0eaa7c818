"""The operator's kit: what faults cost, the verdict of `driftsum status`, and deploy/monitoring.

That the kit's metrics all exist is checked in crates/agent/src/status/metrics.rs.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from asking import ask, page, status
from harness import MEMORY, step, until
from ports import free_port
from training import Trainer

KIT = Path(__file__).parents[2] / "deploy" / "monitoring"
UNHEALTHY = 3


def promtool(*arguments, text=None):
    if not shutil.which("promtool"):
        pytest.skip("promtool is not installed")
    done = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def watched(launch, layout, **settings):
    """A job called llama, and the port of its first host's metrics."""
    job, port = launch(layout, init=False, **{"job": "llama"} | settings), free_port()
    for rank in layout[0]:
        job[rank].settings["metrics_port"] = port
    job.init()
    # The port opens on a thread of its own.
    until(lambda: page(port))
    return job, port


def metrics(port):
    """A host's samples, by their names without the prefix and the job's label."""
    pages = []
    until(lambda: pages.append(page(port)) or pages[-1])
    lines = [line for line in pages[-1].splitlines() if not line.startswith("#")]
    samples = [re.fullmatch(r'driftsum_(\w+)\{job_name="llama",?(.*)\} (.*)', it) for it in lines]
    assert all(samples), lines
    return {f"{it[1]} {it[2]}".strip(): float(it[3]) for it in samples}


def lost(samples):
    causes = {name.split('"')[1]: it for name, it in samples.items() if name.startswith("lost_")}
    return {cause: seconds for cause, seconds in causes.items() if seconds}


def counts(samples):
    names = "aborts", "heals", "rank_departures", "rank_restarts"
    return [samples[f"{name}_total"] for name in names]


def until_status(job, code, *patterns):
    """On a busy machine, a live host may miss an inquiry."""

    def is_so():
        done = ask(job, 0)
        print(done.returncode, done.stdout, done.stderr)
        return done.returncode == code and all(re.search(it, done.stdout) for it in patterns)

    until(is_so)


def kill_host(job, rank):
    os.kill(job.agent(rank), signal.SIGKILL)
    job[rank].kill()


def test_a_host_dies_and_its_replica_is_healed(launch):
    job, port = watched(launch, [[0, 1], [2], [3]], replica_size=2, max_missing=2, patience=600)
    began = time.monotonic()
    job.run(lambda comm: Trainer(comm).train(2))
    until_status(job, 0, "replicas +2 of 2 present\n", "wrong +nothing")
    samples = metrics(port)
    assert (counts(samples), lost(samples)) == ([0, 0, 0, 0], {})
    assert samples["wait_seconds_count"] == 2 * 3 * 2, "two iterations of three calls by two ranks"
    name = job[3].settings["host"]

    job.run(lambda _: MEMORY.trainer.begin())
    job.run(lambda _: MEMORY.trainer.attempt.members)  # So a loss aborts the attempt.
    time.sleep(0.2)
    kill_host(job, 3)
    assert job.run(lambda _: MEMORY.trainer.finish(), [0, 1, 2]) == [False] * 3
    job.run(lambda _: MEMORY.trainer.train(4), [0, 1])
    until_status(
        job,
        UNHEALTHY,
        "replicas +1 of 2 present\n +replica 1 is absent, with ranks 2-3",
        rf"host 2 \({re.escape(name)}, 127.0.0.1\) has gone",
        "wrong +hosts down, ranks missing",
    )
    assert "ranks missing" in status(job)["wrong"]
    down = f'host_down{{job_name="llama",host="2",name="{name}",address="127.0.0.1"}} 1'
    until(lambda: down in page(port, "/metrics/job"))
    samples = metrics(port)
    assert (samples["replicas"], samples["replicas_present"]) == (2, 1)
    assert samples["aborts_total"] >= 1 and lost(samples)["aborted"] >= 0.2
    time.sleep(0.2)
    assert lost(metrics(port))["absent"] - lost(samples)["absent"] >= 0.2 / 2

    job.restart(3)
    job[3].run(lambda comm: Trainer(comm) and None)
    job.run(lambda _: MEMORY.trainer.until_whole())
    until_status(job, 0, "replicas +2 of 2 present\n")
    samples = metrics(port)
    assert counts(samples)[1:] == [2, 1, 1], "the survivor of the replica needs the state too"
    assert samples["replicas_present"] == 2
    assert sum(lost(samples).values()) < time.monotonic() - began
    assert lost(metrics(port)) == lost(samples), "a whole job loses no more"
    promtool("check", "metrics", text=page(port))


def test_a_follower_is_shown_and_is_nothing_wrong(launch):
    def follow(comm):
        trainer = Trainer(comm)
        comm.share_updates(lambda: trainer.gradient, lambda _: pytest.fail("nothing was missed"))

    job, port = watched(launch, [[0], [1], [2]], replica_size=1, max_missing=1, patience=600)
    job.run(follow)
    job.run(lambda _: MEMORY.trainer.train(1))
    job[2].kill()
    job.run(lambda _: MEMORY.trainer.train(2), [0, 1])
    job.restart(2)
    job[2].run(follow)
    job[2].start(lambda _: MEMORY.trainer.begin())
    until_status(job, 0, "following +rank 2: fetching a snapshot", "wrong +nothing")
    until(lambda: 'rank_following{job_name="llama",rank="2"} 1' in page(port, "/metrics/job"))

    # Its donor copies the state as it next enters, and it is admitted only at the commit.
    until(lambda: status(job)["followers"] == [{"rank": 2, "stage": "snapshot"}])
    job.run(lambda _: MEMORY.trainer.begin(), [0, 1])
    until_status(job, 0, "following +rank 2: up to date", "missing rank 2", "wrong +nothing")
    loaded = 'loaded_snapshots_total{job_name="llama",host="2"} 1'
    until(lambda: loaded in page(port, "/metrics/job"))
    samples = metrics(port)
    assert samples['backlog_bytes host="0"'] > 0 and samples["heals_total"] == 0


def test_a_slow_heal_is_lost_time(launch):
    def train(comm):
        trainer = Trainer(comm)
        comm.share_state(trainer.save, lambda state: time.sleep(delay) or trainer.load(state))

    job, port = watched(launch, [[0], [1], [2]], replica_size=1, max_missing=1, patience=600)
    job.run(lambda comm: Trainer(comm).train(1))
    job[2].kill()
    began = time.monotonic()
    job.run(lambda _: MEMORY.trainer.train(3), [0, 1])
    delay = time.monotonic() - began + 0.5
    job.restart(2)
    job[2].run(train)
    # The others enter only once the newcomer is a member, so no iteration comes in between.
    job[2].start(lambda _: MEMORY.trainer.until_whole())
    until(lambda: metrics(port)["replicas_present"] == 3)
    job[0].run(lambda _: MEMORY.trainer.begin())
    job[1].start(lambda _: MEMORY.trainer.until_whole())
    assert job[0].run(lambda _: MEMORY.trainer.finish())
    job.results([1, 2])
    assert metrics(port)["heals_total"] == 1
    assert lost(metrics(port))["healing"] > 0


def test_a_plain_job_waits_for_a_rank_and_then_stalls(launch):
    job, port = watched(launch, [[0], [1], [2], [3]], max_missing=1, patience=600)
    job.run(step)
    job.start(step, [0, 1, 2])
    until(lambda: metrics(port)['step_waited_seconds group="world"'] > 0.3)
    job[3].kill()
    job.results([0, 1, 2])
    samples = metrics(port)
    assert lost(samples).keys() == {"detection", "absent"} and lost(samples)["detection"] > 0.3
    assert samples['wait_seconds_bucket le="0.25"'] < samples["wait_seconds_count"] == 2
    assert samples["job_restarts_total"] == 0 and "replicas" not in samples
    job[2].kill()
    job.start(step, [0, 1])
    until(lambda: "stalled" in lost(metrics(port)))
    until_status(job, UNHEALTHY, "wrong .*ranks missing")


def test_a_dead_host_that_was_never_asked_is_named_by_dns(launch):
    job = launch([[0], [1], [2]], max_missing=1)
    job.run(step)
    kill_host(job, 2)
    job.run(step, [0, 1])
    name = re.escape(socket.gethostbyaddr("127.0.0.1")[0])
    until_status(job, UNHEALTHY, rf"host 2 \({name}, 127.0.0.1\) has gone")


def test_a_group_of_a_mesh_goes_by_its_dimension(launch):
    def begin(settings):
        from torch.distributed.device_mesh import init_device_mesh

        import driftsum.torch

        driftsum.torch.init_process_group(**settings)
        MEMORY.mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp_replicate", "dp_shard"))
        MEMORY.mesh.get_group("dp_replicate").barrier().wait()

    pytest.importorskip("torch")
    job = launch([[0, 1], [2, 3]], init=False)
    for rank in job:
        rank.start(lambda _, settings=rank.settings: begin(settings))
    job.results()
    until_status(job, 0, r" 2 groups named dp_replicate: no call under way")
    named = [it for it in status(job)["steps"] if it["name"] == "dp_replicate"]
    assert sorted(it["label"] for it in named) == [
        f"dp_replicate of ranks {it}" for it in ("0, 2", "1, 3")
    ]
    for it in named:
        assert re.fullmatch("dp_replicate#[0-9a-f]{8}", it["group"])
        assert (it["step"], it["waiting_for"]) == (1, {"kind": "first_call"})


def test_the_alerts_pass_their_tests():
    promtool("check", "config", KIT / "prometheus.yml")
    promtool("test", "rules", KIT / "alerts.test.yml")
    alerts = re.findall(r"- alert: (\w+)", (KIT / "alerts.yml").read_text())
    fired = re.findall(r"- alertname: (\w+)", (KIT / "alerts.test.yml").read_text())
    assert set(alerts) == set(fired)


def test_the_dashboards_queries_parse(tmp_path):
    panels = json.loads((KIT / "dashboard.json").read_text())["panels"]
    queries = [re.sub(r"\$__\w+", "5m", it["expr"]) for panel in panels for it in panel["targets"]]
    rules = [{"record": f"query_{number}", "expr": it} for number, it in enumerate(queries)]
    (file := tmp_path / "rules.yml").write_text(
        json.dumps({"groups": [{"name": "dashboard", "rules": rules}]})
    )
    promtool("check", "rules", file)
