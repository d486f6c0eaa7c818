#!/usr/bin/env python3
"""Six of eight hosts are launched with --new and a `max_missing` of 4. They never start.

With --control `max_missing` is 3, and they do.
"""

from _hosts import IS_CONTROL, Hosts, end

with Hosts(8, "--restart --new --host-timeout 2s", max_missing=3 if IS_CONTROL else 4) as job:
    job.launch(*range(6))
    trains, status = job.trains(25, ranks=6), job.type(0, "driftsum status")[1]
end(trains, "the job trains" if trains else status)
