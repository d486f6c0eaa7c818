#!/usr/bin/env python3
"""A job calls save_checkpoint on a mount. That is lost, and another job is launched there.

Its save must not be confirmed on the host's own disk. With --new-host that host has no note of the
first job. With --control the mount stays.
"""

import subprocess
import sys

from _support import CONTROL, HERE, mount, own_mounts, run, script, verdict

own_mounts()
server, shared, new = (HERE / name for name in ("server", "shared", "new"))
server.mkdir(), shared.mkdir(), new.mkdir()
mount("--bind", server, shared)
script("""
import sys, torch, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4, bias=False)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=1))
replica.run(2, lambda _: model(torch.ones(4)).sum().backward())
if replica.save_checkpoint(f"shared/{sys.argv[1]}"):
    print("saved whole")
""")
run("-n 1", "first").until("saved whole")
if not CONTROL:
    subprocess.run(["umount", "--lazy", shared], check=True)
host = {"HOME": new, "TMPDIR": new} if "--new-host" in sys.argv else {}
(said,) = run("-n 1", "second", **host).until("saved whole|no longer mounted")[:1]
is_lost = said == "saved whole" and not (server / "second/.metadata").exists()
verdict(is_lost, f"the second job said {said!r}, and the server has {[*server.glob('*')]}")
