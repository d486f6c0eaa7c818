#!/usr/bin/env python3
"""O7. An ordinary user with `ulimit -n 1024` sums 600 shared arrays on each of 8 ranks. There is no
fault.

Linux refuses to pass a descriptor while its user has more in flight than that limit. With --control
the limit is 8192.
"""

from _site import FIRST, FOLDER, IS_CONTROL, PYTHON, end, read, start

(FOLDER / "sums.py").write_text("""
import driftsum

with driftsum.init(timeout=20) as comm:
    arrays = [comm.empty(40_000) for _ in range(600)]
    for array in arrays:
        array[:] = 1
    comm.barrier()
    for handle in [comm.all_reduce_async(it) for it in arrays]:
        handle.wait()
    assert all((it == 8).all() for it in arrays)
""")
for number in range(1, 13):
    if start(
        f"ulimit -n {8192 if IS_CONTROL else 1024} && driftsum run -n 8 -- {PYTHON} sums.py", FIRST
    ).wait(60):
        error = next(it for it in read("log").splitlines() if "] driftsum." in it)
        end(False, f"run {number} failed with {error[4:90]!r}. All sums are due")
end(True, "12 runs made all their sums")
