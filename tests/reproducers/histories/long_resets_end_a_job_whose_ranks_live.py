#!/usr/bin/env python3
"""A plain job has `replacements` off. A firewall resets one host's connections for longer than
`patience`.

The job ends, though all its ranks live. With --control the firewall drops the packets instead.
"""

from _hosts import IS_CONTROL, Hosts, end, until

PROGRAM = """
import driftsum, time
comm = driftsum.init(replacements=False)
for step in range(200):
    comm.barrier(), print("step", step, flush=True), time.sleep(0.05)
"""
RULES = "table inet wall {{ chain in {{ type filter hook input priority 0; {}; }}; }}\n"

with Hosts(2, "", replica_size=None, patience="2s") as job:
    job.program = ["python", "-c", PROGRAM]
    answer = "drop" if IS_CONTROL else "reject with tcp reset"
    (job.folder / "rules").write_text(RULES.format(f"iifname != lo meta l4proto tcp {answer}"))
    job.launch(0, 1)
    assert until(lambda: "step 1" in job.log(0), 60), "the job did not start"
    assert job.type(1, "nft -f rules")[0] == 0, "it needs nft"
    until(lambda: job.launchers[0].poll() is not None, 15)
    job.type(1, "nft delete table inet wall")
    code, said = job.launchers[0].wait(90), job.log(0)[-400:]
end(code == 0, f"the first launcher's code is {code}:\n{said}")
