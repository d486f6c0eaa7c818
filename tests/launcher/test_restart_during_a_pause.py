"""An agent tells a rank that `driftsum run` has restarted from the first rank of a relaunch."""

from launched import program
from launching import run_on_hosts
from ports import free_port

JOB = """
import subprocess, numpy as np
folder, spare_port = pathlib.Path(sys.argv[1]), sys.argv[2]
if life:
    (folder / "restarted").touch()
comm = driftsum.init()

if comm.rank == 0 and not life:
    (folder / "joined").touch()
    wait_for((folder / "paused").exists)
    die()

if comm.rank == 1 and not life:
    wait_for((folder / "joined").exists)
    os.kill(comm.agent_pid, signal.SIGSTOP)
    (folder / "paused").touch()
    wait_for((folder / "restarted").exists)
    elsewhere = os.environ | {"DRIFTSUM_HOST": "spare", "DRIFTSUM_PORT": spare_port}
    del elsewhere["DRIFTSUM_LAUNCHER"]
    joins = "import driftsum; driftsum.init()"
    twin = subprocess.Popen([sys.executable, "-c", joins], env=elsewhere)
    time.sleep(65)
    twin.kill()
    code = twin.wait()
    os.kill(comm.agent_pid, signal.SIGCONT)
    assert code == -signal.SIGKILL, "a new job has begun"

ones = np.ones(4, np.float32)
comm.all_reduce(ones)
print(f"rank {comm.rank} in life {life} has {ones[0]}")
"""


def test_a_restarted_rank_outwaits_a_paused_host_that_is_also_started_elsewhere(tmp_path):
    """This takes the minute after which an agent makes way for a relaunch."""
    command = ["python", "-c", program(JOB), tmp_path, free_port()]
    options = ["--restart", "--max-restarts", "1"]
    output = run_on_hosts([1, 1], *command, options=options, timeout="1h")
    assert "rank 0 in life 1 has 2.0" in output and "rank 1 in life 0 has 2.0" in output, output
