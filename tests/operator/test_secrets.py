"""Another user of the machine gets neither the token nor a job without one."""

import os
import runpy
import shutil
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest
from launching import LIMIT_S, PROGRAMS, ROOT, environment
from other_user import plant

import driftsum

JOIN = "import driftsum; driftsum.init().close()"


def run(*command, **variables):
    env = environment() | variables
    options = {"capture_output": True, "text": True, "timeout": LIMIT_S}
    return subprocess.run(list(map(str, command)), env=env, **options)


@pytest.mark.parametrize("owned", ["bin/driftsum", "bin"])
def test_python_runs_no_agent_that_another_user_has_planted(tmp_path, owned):
    packages = tmp_path / "alice/checkout/python"
    shutil.copytree(Path(driftsum.__file__).parent, packages / "driftsum")
    mark = plant(tmp_path / "bin/driftsum", tmp_path / owned)
    done = run("python", "-c", f"{JOIN}; print(driftsum.__file__)", PYTHONPATH=str(packages))
    assert not mark.exists() and str(packages) in done.stdout, done


def test_the_command_runs_no_simulator_that_another_user_has_planted(tmp_path):
    mark = plant(planted := tmp_path / "driftsum-testing", planted)
    done = run(shutil.copy(PROGRAMS / "driftsum", tmp_path), "sim", "--help")
    assert not mark.exists() and done.returncode == 0, done


def test_the_launcher_makes_a_token_if_the_variable_is_empty():
    show = 'echo "token has ${#DRIFTSUM_TOKEN}"'
    done = run("driftsum", "run", "-n1", "--", "sh", "-c", show, DRIFTSUM_TOKEN="")
    assert "token has" in done.stdout and "token has 0" not in done.stdout, done


@pytest.mark.parametrize("token", ["", "\udcff"], ids=["empty", "not text"])
def test_launchers_of_several_hosts_need_a_real_token(tmp_path, token):
    (hostfile := tmp_path / "hosts").write_text("127.0.0.1\n127.0.0.2\n")
    launcher = ["driftsum", "run", "--hostfile", hostfile, "--host-index=0", "-n1"]
    done = run(*launcher, "--", "true", DRIFTSUM_TOKEN=token)
    assert done.returncode and "need one secret" in done.stderr, done


@pytest.mark.parametrize("name", ["DRIFTSUM_TOKEN", "DRIFTSUM_ENCRYPT", "DRIFTSUM_JOB"])
def test_a_setting_that_is_not_text_is_refused(name):
    done = run("python", "-c", JOIN, **{name: "\udcff"})
    assert done.returncode and f"{name} is not UTF-8" in done.stderr, done


def test_an_empty_token_without_a_launcher_is_not_dropped_in_silence():
    done = run("python", "-c", JOIN, DRIFTSUM_TOKEN="")
    assert done.returncode == 0 and "DRIFTSUM_TOKEN is empty" in done.stderr, done


def test_the_ray_example_keeps_the_token_off_command_lines():
    """Ray passes its `runtime_env` to each worker as an argument."""
    ray, task = mock.MagicMock(), mock.MagicMock(__file__="task.py")
    modules = dict.fromkeys(["ray", "ray.train", "ray.train.torch", "torch"], ray) | {"task": task}
    with mock.patch.dict(sys.modules, modules), mock.patch.dict(os.environ, clear=True):
        runpy.run_path(str(ROOT / "examples/frameworks/with_ray.py"))
        assert "DRIFTSUM_TOKEN" not in str(ray.mock_calls)
        assert os.environ["DRIFTSUM_TOKEN"] not in str(ray.mock_calls)
