"""What a rank makes of the variables of other launchers, also of one inside another."""

import os
import socket
import subprocess

import pytest
from launching import LIMIT_S, environment, free_ports, run_together
from needs import needs, needs_torch

SUM = """if True:
    import numpy, driftsum
    driftsum.init().all_reduce(array := numpy.ones(1))
    print(f"got {array[0]:.0f}.")
"""


def start_rank(env, **how):
    how |= {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.Popen(["python", "-c", SUM], env=env, **how)


def test_ranks_of_mpich_on_one_machine_sum_with_each_other():
    """Its launcher sets these variables, and gives each rank a socket to itself."""
    shared, ranks = environment() | {"PMI_SIZE": "3", "MPI_LOCALNRANKS": "3"}, []
    for rank in "012":
        ours, theirs = socket.socketpair()
        with ours, theirs:
            own = {"PMI_RANK": rank, "PMI_FD": str(theirs.fileno())}
            ranks.append(start_rank(shared | own, pass_fds=[theirs.fileno()]))
    assert [rank.stdout.readline() for rank in ranks] == ["got 3.\n"] * 3
    assert [rank.communicate() and rank.returncode for rank in ranks] == [0] * 3


@pytest.mark.parametrize(
    ("variables", "advice"),
    [
        ({"PMI_RANK": "0", "PMI_SIZE": "4", "MPI_LOCALNRANKS": "2"}, "DRIFTSUM_JOB"),
        ({"PMIX_RANK": "0"}, "DRIFTSUM_WORLD_SIZE"),
        ({"PALS_RANKID": "2"}, "DRIFTSUM_WORLD_SIZE"),
    ],
)
def test_a_rank_whose_launcher_says_too_little_is_refused(variables, advice):
    output = start_rank(environment() | variables).communicate()[0]
    assert "ConfigError" in output and advice in output, output


def output_of(*command, **variables):
    how = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, "timeout": LIMIT_S}
    return subprocess.run(map(str, command), env=environment() | variables, **how).stdout


MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--enable-recovery", "-n"]
POD = {"RANK": "0", "WORLD_SIZE": "1"}
REFUSED = "each would sum alone"


@needs("mpirun")
def test_mpirun_in_a_pod_that_is_a_world_of_one(tmp_path):
    output = output_of(*MPIRUN, 3, "python", "-c", SUM, **POD, TMPDIR=str(tmp_path))
    assert "got 1." not in output and output.count(REFUSED) == 3, output
    assert "got 1." in output_of(*MPIRUN, 1, "python", "-c", SUM, **POD, TMPDIR=str(tmp_path))


@needs("mpirun")
def test_an_inner_launcher_of_one_rank_is_believed(tmp_path):
    inner = ["driftsum", "run", "-n", 1, "--", "python", "-c", SUM]
    assert output_of(*MPIRUN, 2, *inner, TMPDIR=str(tmp_path)).count("got 1.") == 2


@needs_torch
def test_pytorch_takes_no_world_of_one_from_an_outer_launcher():
    start = "import torch, driftsum.torch; torch.distributed.init_process_group('driftsum')"
    pod = POD | {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(free_ports(1)[0])}
    command = ["python", "-c", f"{start}; print('has started')"]
    assert REFUSED in output_of(*command, **pod, OMPI_COMM_WORLD_RANK="0", OMPI_COMM_WORLD_SIZE="3")
    assert "has started" in output_of(*command, **pod)


@needs_torch
def test_torchrun_under_a_launcher_of_one_rank():
    torchrun = ["python", "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=3"]
    output = output_of("driftsum", "run", "--", *torchrun, "--no-python", "python", "-c", SUM)
    assert "got 1." not in output and REFUSED in output, output


@pytest.mark.parametrize("name", ["FLUX_TASK_RANK", "PMIX_RANK", "MV2_COMM_WORLD_RANK", "RANK"])
def test_a_rank_with_no_size_inside_a_slurm_job_of_one_task(name):
    variables = {"SLURM_JOB_ID": "7", "SLURM_PROCID": "0", "SLURM_NTASKS": "1", name: "0"}
    assert f"{name} is 0" in output_of("python", "-c", SUM, **variables)
    alone = SUM.replace("init()", "init(rank=0, world_size=1)")
    assert "got 1." in output_of("python", "-c", alone, **variables)


@pytest.mark.parametrize("launcher", [[], ["driftsum", "run", "--"]])
def test_kubernetes_services_are_not_taken_for_settings(launcher):
    links = {}
    for service in ("DRIFTSUM", "DRIFTSUM_METRICS"):
        links |= {f"{service}_SERVICE_HOST": "127.0.0.1", f"{service}_SERVICE_PORT": "9460"}
        links |= dict.fromkeys([f"{service}_PORT", f"{service}_PORT_9_TCP"], "tcp://127.0.0.1:9")
    output = output_of(*launcher, "python", "-c", SUM, **links)
    assert "got 1." in output and "warning" not in output, output


@needs_torch
def test_frameworks_take_driftsum_run_for_torchrun(tmp_path):
    show = "import os, torch.distributed as it; print(it.is_torchelastic_launched(), *map(os.getenv"
    show += ", ['GROUP_RANK', 'GROUP_WORLD_SIZE', 'TORCHELASTIC_RESTART_COUNT']))"
    (hosts := tmp_path / "hosts").write_text("".join(f"127.0.0.1:{it}\n" for it in free_ports(2)))
    launcher = ["driftsum", "run", "--hostfile", hosts, "--host-index=1", "--"]
    assert "[1] True 1 2 0" in run_together([*launcher, "python", "-c", show], job="a")


@pytest.mark.parametrize("binding", ["", "keep"])
def test_the_agent_is_not_confined_to_the_core_of_the_rank_that_starts_it(binding):
    show = "import os, driftsum; print(len(os.sched_getaffinity(driftsum.init().agent_pid)))"
    cores = os.sched_getaffinity(0)
    bound = ["taskset", "--cpu-list", min(cores), "python", "-c", show]
    count = int(output_of(*bound, DRIFTSUM_AGENT_BINDING=binding))
    assert count == 1 if binding else count >= len(cores)


def test_times_and_lists_are_read_as_people_write_them():
    assert "ConfigError" in output_of("python", "-c", SUM, DRIFTSUM_TIMEOUT="10M")
    launcher = ["driftsum", "run", "--restart", "--host-timeout"]
    assert "must be a time" in output_of(*launcher, "10M", "--", "true")
    for seeds in ("127.0.0.1\n127.0.0.2\n", "127.0.0.[1-2]"):
        assert "got 1." in output_of(*launcher, 30, "--", "python", "-c", SUM, DRIFTSUM_SEEDS=seeds)


# A seccomp filter that refuses F_SEAL_FUTURE_WRITE, as Linux did before 5.1.
OLD_KERNEL = """if True:
    import ctypes, struct
    LOAD, EQUAL, ANY_BIT, RETURN, EINVAL, ALLOW = 0x20, 0x15, 0x45, 0x06, 0x50016, 0x7FFF0000
    FCNTL, ADD_SEALS, FUTURE_WRITE = 72, 1033, 0x10
    lines = [(LOAD, 0, 0, 0), (EQUAL, 0, 5, FCNTL), (LOAD, 0, 0, 24), (EQUAL, 0, 3, ADD_SEALS)]
    lines += [(LOAD, 0, 0, 32), (ANY_BIT, 0, 1, FUTURE_WRITE)]
    lines += [(RETURN, 0, 0, EINVAL), (RETURN, 0, 0, ALLOW)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in lines))
    prctl, program = ctypes.CDLL(None).prctl, struct.pack("HP", len(lines), ctypes.addressof(code))
    assert not prctl(38, 1, 0, 0, 0) and not prctl(22, 2, program, 0, 0)
"""


def test_a_kernel_that_is_too_old_is_named():
    assert "needs Linux 5.1" in output_of("python", "-c", OLD_KERNEL + SUM)
