"""The smallest program: every rank adds an array to the sum.

driftsum run -n 4 -- python examples/all_reduce.py
"""

import numpy as np

import driftsum

with driftsum.init() as comm:
    gradient = np.full(1_000_000, comm.rank + 1, np.float32)
    report = comm.all_reduce(gradient)
    print(f"step {report.step}: the sum over {len(report.members)} ranks is {gradient[0]:g}")
