#!/usr/bin/env python3
"""O4. The home has a default ACL, as after `setfacl -d -m g::rx ~`. The kernel then ignores the
recipe's `umask 077`: see umask(2).

A colleague reads ~/.driftsum/1.env, "which only you can read". With --control the home has no ACL.
Needs $CHECKOUT.
"""

import os
import struct

from _site import FOLDER, GROUP, IS_CONTROL, SECOND, end, read, start

home = FOLDER / "home"
home.mkdir(), os.chown(home, 0, GROUP), home.chmod(0o2750)
if not IS_CONTROL:  # user::rwx, group::r-x, other::---
    entries = b"".join(
        struct.pack("<HHi", tag, mode, -1) for tag, mode in [(1, 7), (4, 5), (32, 0)]
    )
    os.setxattr(home, "system.posix_acl_default", struct.pack("<I", 2) + entries)
(FOLDER / "commands").write_text(rf"""
sbatch --nodes=2 "$CHECKOUT/deploy/slurm.sbatch" python train.py 99999
for _ in {{1..200}}; do grep -qs 'committed 5 ' slurm-1.out* && break; sleep 0.2; done
grep -q 'committed 5 ' slurm-1.out* && stat -c %a ~/.driftsum/1.env >mode
setpriv --reuid={SECOND} --regid={GROUP} --clear-groups bash -c 'set -a; . ~/.driftsum/1.env && driftsum status' >status
scancel 1; sleep 2
""")  # noqa: E501
(FOLDER / "slurm").mkdir()
start(
    f"bash {os.environ['CHECKOUT']}/tests/support/slurm.sh slurm bash commands",
    HOME=home,
    RANKS_PER_NODE=1,
).wait(120)
assert read("mode"), "the job did not start"
answer = " ".join(read("status").partition("\n")[0].split())
end(
    not answer,
    f"the token's file has mode {read('mode').strip()}, and with it another user got {answer!r} "
    "from the job. They must get nothing",
)
