#!/usr/bin/env python3
"""With Gloo inside, one host of each replica is cut off for longer than --host-timeout.

No process dies, so the job must go on from its last commit once the cut is over (P60). In the
control only one replica is cut.
"""

import time

from _gloo import next_commit, training
from _hosts import IS_CONTROL, end, until

with training() as job:
    cut = [0] if IS_CONTROL else [0, 4]
    job.plug(1, *cut)
    until(lambda: job.log(2).count("takes rank") == 2, 12)
    before, since = job.commits()[-1]["number"], time.time()
    job.plug(0, *cut)
    after = next_commit(job, since)
end(after is not None and after >= before, f"commit {after} followed commit {before}")
