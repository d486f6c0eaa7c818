#!/usr/bin/env python3
"""`SCALE=100 driftsum run --via ...` loses a host, and the operator types the printed repair line.

That host's ranks run without SCALE, and are summed in silence. They must get the launch's
variables, or be refused. With --control the operator adds the variable to the line.
"""

import re
from pathlib import Path

from _common import IS_CONTROL, end, until
from _hosts import TRAIN, Hosts, sh


def type_in_a_shell(number, line):
    with open(f"log{number}", "w") as log:
        job.launchers[number] = job.spawn(0, ["sh", "-c", line], stdout=log, stderr=log)


with Hosts(3, "", job=None, token=None) as job:
    job.write_ssh()
    type_in_a_shell(
        0, f"SCALE=100 driftsum run --hostfile hosts --via ./ssh --restart -- python {TRAIN} --rank"
    )
    assert job.trains(60, 5), "the job did not start"
    job.power_off(2)
    sh("ip link set port2 master switch")
    last = job.notes("count")[-1]["count"]
    line = re.search(r"^ +(.*--host-index INDEX.*)", Path("log0").read_text(), re.MULTILINE)[1]
    type_in_a_shell(1, "SCALE=100 " * IS_CONTROL + line.replace("INDEX", "2"))
    assert until(lambda: job.notes("count")[-1]["count"] > last + 5 or job.launchers[1].poll(), 90)
    totals = sorted({it["total"] for it in job.notes("count")})
end(totals == [300], f"the committed sums were {totals}, and each is due to be 300")
