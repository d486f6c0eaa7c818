#!/usr/bin/env python3
"""A host loses power while `driftsum drain` waits for the job's next commit, so nothing closes the
command's connection. It must end all the same: exit code 3 is for an answer that is lost. Needs
`ss` and `nft`.

--control: the host is killed, and its kernel closes the connection.
"""

import os
import re
import signal
import subprocess

from _job import CONTROL, Job, main, until

PROGRAM = """
with driftsum.init() as comm:
    state = {"count": 0}
    comm.share_state(lambda: state, state.update)
    while True:
        with comm.iteration(lambda: state.update(count=state["count"] + 1)) as it:
            if it.number == 3:
                note("computing")
                wait_for("computed")
            comm.all_reduce(np.ones(1))
"""


def port_of(drain):
    """That of its connection to host 2, if it has one."""
    sockets = subprocess.check_output(["ss", "-tnp"], text=True)
    return re.findall(rf":(\d+) +\S+:14603 +users:.*pid={drain.pid},", sockets)


def scenario():
    job = Job(PROGRAM, 3, replica_size=1, max_missing=1)
    job.launch()
    job.expect("computing", 3)
    env = os.environ | {"DRIFTSUM_TOKEN": job.settings["token"], "DRIFTSUM_JOB": "job"}
    command = ["driftsum", "drain", "--ask", "127.0.0.1:14601", "2"]
    drain = subprocess.Popen(command, env=env, stdout=2)
    # Only the request itself keeps its connection for a second.
    port = until(
        lambda: (it := port_of(drain)) and not until(lambda: port_of(drain) != it, 1) and it
    )
    if not CONTROL:
        rule = f"type filter hook input priority 0; tcp sport 14603 tcp dport {port[0]} drop;"
        subprocess.run(["nft", f"table inet power {{ chain off {{ {rule} }}; }}"], check=True)
    agent = job.agent(2)
    job.launchers[2].kill()
    os.kill(agent, signal.SIGKILL)
    open("computed", "w").close()
    has_ended = until(lambda: drain.poll() is not None, 30)
    return has_ended, f"after its host's death, the exit code of drain is {drain.poll()}"


main(scenario)
