#!/usr/bin/env python3
"""N7. A new TorchTitan job of five replicas, one on each host. The last host never comes.

max_missing covers it, so the job must start. The recipe leaves `debug.seed` at None, TorchTitan's
default. The control sets a seed.
"""

import json
from pathlib import Path

from _hosts import IS_CONTROL, Hosts, end, until
from _titan import python_with

with Hosts(5, "-n 1 --restart-job --new --host-timeout 5s", max_missing=1) as job:
    options = {"folder": str(job.folder), "steps": 3, "replicas": {"replica_size": 1}}
    options["edit"] = f"config.debug.seed = {0 if IS_CONTROL else None}"
    job.program = [
        python_with("torchtitan"),
        str(Path(__file__).resolve().with_name("_recipe.py")),
        json.dumps(options),
    ]
    job.launch(0, 1, 2, 3)
    events = job.folder / "events"
    trains = until(lambda: events.exists() and "trained" in events.read_text(), 100)
    errors = [it[:250] for it in job.log(0).splitlines() if "driftsum." in it and "File" not in it][
        :1
    ]
    end(
        trains,
        f"within 100 s the job has trained {'its first step' if trains else 'nothing'} {errors}; "
        "due: a start with four replicas",
    )
