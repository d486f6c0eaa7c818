#!/usr/bin/env python3
"""A job without a token waits for its second rank. Another user works its key out, by taking the
owner's id in a user namespace, and joins. --control: that user keeps its own id.
"""

import signal

from _site import FIRST, IS_CONTROL, PYTHON, SECOND, end, read, send, start, until

TRAIN = f"{PYTHON} train.py 3"
DISGUISE = "" if IS_CONTROL else f"unshare --map-user={FIRST}"
JOB = dict(DRIFTSUM_WORLD_SIZE=2, DRIFTSUM_JOB="job", DRIFTSUM_SEEDS="127.0.0.1:14600")

assert start(f"{DISGUISE} true", SECOND).wait() == 0, "it needs user namespaces"
start(TRAIN, FIRST, "log-owner", DRIFTSUM_RANK=0, DRIFTSUM_HOST="a", **JOB)
assert until(lambda: start("ss -Hltn | grep -q :14600").wait() == 0, 120)
other = JOB | dict(DRIFTSUM_RANK=1, DRIFTSUM_HOST="b", DRIFTSUM_TIMEOUT="5s")
start(f"{DISGUISE} {TRAIN} 1000", SECOND, "log-other", **other).wait(120)
if "begins at" in read("log-other"):
    end(False, "another user has joined the job")
assert "driftsum" in read("log-other")
send(signal.SIGKILL, "log-other")
start(TRAIN, FIRST, "log-mate", DRIFTSUM_RANK=1, DRIFTSUM_HOST="c", **JOB)
assert until(lambda: "committed 3 sum 6" in read("log-owner"), 120)
end(True, "the job has admitted only its own user")
