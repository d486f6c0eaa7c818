#!/usr/bin/env python3
"""A host is drained during an iteration after which all ranks evaluate for 30 s, and sum their
scores.

The drain kills its rank in the evaluation, the others' sum raises, and the state is gone. With
--control it comes an iteration earlier.
"""

from _hosts import IS_CONTROL, Hosts, end, until

with Hosts(
    4,
    "--restart --spares 1",
    dict(evaluates_at=4, step_seconds=3, busy_seconds=30),
    checkpoints="saved",
) as job:
    job.launch(0, 1, 2, 3)
    assert until(lambda: any(it["count"] == 3 - IS_CONTROL for it in job.commits()), 60), (
        "the job did not train"
    )
    code, _ = job.type(0, "driftsum drain 0")
    until(
        lambda: (
            job.commits()[-1]["count"] > 4
            or all(it.poll() is not None for it in job.launchers.values())
        ),
        70,
    )
    reached, codes = job.commits()[-1]["count"], [it.poll() for it in job.launchers.values()]
    saved = [it.name for it in job.folder.glob("saved/iteration-*")]
end(
    reached > 4,
    f"drain exited with {code}. The job came to {reached} commits, its launchers' codes are "
    f"{codes}, and it saved {saved or 'nothing'}. It must go on past 4",
)
