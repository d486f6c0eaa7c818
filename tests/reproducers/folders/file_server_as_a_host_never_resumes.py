#!/usr/bin/env python3
"""Two hosts share a home and the folder. One has the folder on its own disk, and one mounts it.

The newest checkpoint loses its file, so the job must resume from the older. With --control it
loses none.
"""

from _support import CONTROL, COUNTER, HERE, Job, hosts, own_mounts, script, verdict, whole

own_mounts()
(HERE / "shared").mkdir()
folder = HERE / "shared" / "run"
client = ["unshare", "--mount", "sh", "-c", 'mount --bind shared shared && exec "$@"', "-"]
script(COUNTER)


def launch(count, *befores):
    settings = hosts(2) | {"replica_size": 1, "checkpoints": folder, "timeout": 15}
    settings |= {"checkpoint_every": "300ms"}
    return [
        Job(f"-n 1 --hostfile hosts --host-index {index}", count, before=before, **settings)
        for index, before in enumerate(befores)
    ]


# Each host that saves replaces the note. So that the last is a client, both are in this launch.
for job in launch(100, client, client):
    job.end()
if not CONTROL:
    max(folder.glob("iteration-*/shard-0-of-1")).unlink()
saved = whole(folder, 1)[-1]
_, server = launch(10**9, client, ())
server.until(r"begins at \d+\n|ConfigError.*\n")
began = server.find(r"begins at (\d+)")
verdict(began != [str(saved)], f"saved {saved}, began at {began} {server.find('ConfigError.*')}")
