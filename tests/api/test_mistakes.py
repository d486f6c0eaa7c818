"""Settings that could never do what their user meant are refused, or warned of."""

import subprocess

import pytest
from launching import environment, free_ports, run_together

JOIN = ["python", "-c", "import driftsum; driftsum.init().close()"]


def test_a_misspelt_variable_is_refused_with_a_suggestion():
    done = subprocess.run(JOIN, env=environment(max_mising=2), capture_output=True, text=True)
    assert done.returncode and "Did you mean DRIFTSUM_MAX_MISSING?" in done.stderr


def test_an_unknown_variable_is_warned_of():
    assert "no setting DRIFTSUM_SOCKET_IFNAME" in run_together(JOIN, socket_ifname="eth0")


@pytest.mark.parametrize(
    ("settings", "warnings"),
    [
        ({"replica_size": 2, "max_missing": 1}, 1),
        ({"replica_size": 4, "max_missing": 4}, 1),
        ({"max_slowdown": 3}, 1),
        ({"replica_size": 2, "max_missing": 2, "max_slowdown": 3}, 0),
    ],
)
def test_a_tolerance_that_can_never_be_used_is_warned_of_once(settings, warnings):
    output = run_together(["driftsum", "run", "-n", 4, "--", *JOIN], **settings)
    assert output.count("can never be used") == warnings, output


def test_hosts_with_unequal_n_say_so(tmp_path):
    hostfile = tmp_path / "hosts"
    hostfile.write_text("".join(f"127.0.0.1:{port}\n" for port in free_ports(2)))
    options = {"env": environment(job="a", timeout="60s"), "stderr": subprocess.PIPE, "text": True}
    launcher = ["driftsum", "run", "--hostfile", hostfile, "--host-index"]
    launchers = [
        subprocess.Popen([*launcher, str(index), "-n", str(index + 1), "--", *JOIN], **options)
        for index in range(2)
    ]
    for errors in [launcher.communicate()[1] for launcher in launchers]:
        assert "every `driftsum run` the same -n" in errors


@pytest.mark.parametrize(
    ("start", "counts"),
    [
        ("torch.distributed.init_process_group('driftsum')", (1, 2)),
        ("driftsum.torch.init_process_group()", (1, 2)),
        ("driftsum.torch.init_process_group()", (2, 1)),
    ],
)
def test_hosts_with_unequal_n_say_so_under_pytorch(tmp_path, start, counts):
    pytest.importorskip("torch")
    hostfile, (store_port, *ports) = tmp_path / "hosts", free_ports(3)
    hostfile.write_text("".join(f"127.0.0.1:{port}\n" for port in ports))
    variables = environment(job="a", timeout="120s") | {"MASTER_PORT": str(store_port)}
    options = {"env": variables, "stderr": subprocess.PIPE, "text": True}
    launcher = ["driftsum", "run", "--hostfile", hostfile, "--host-index"]
    program = ["python", "-c", f"import torch, driftsum.torch; {start}"]
    launchers = [
        subprocess.Popen([*launcher, str(index), "-n", str(count), "--", *program], **options)
        for index, count in enumerate(counts)
    ]
    # A rank that comes after rank 0 has failed waits for PyTorch's store, so its host may not end.
    said = [any("`driftsum run` the same -n" in line for line in it.stderr) for it in launchers]
    for launcher in launchers:
        launcher.terminate()
        launcher.communicate()
    assert said == [True, True]
