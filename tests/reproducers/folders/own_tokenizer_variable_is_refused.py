#!/usr/bin/env python3
"""A script has a variable of its own, DRIFTSUM_TOKENIZER.

With --control that is DRIFTSUM_VOCABULARY.
"""

import subprocess

from _support import _ENV, CONTROL, verdict

env = _ENV | {"DRIFTSUM_VOCABULARY" if CONTROL else "DRIFTSUM_TOKENIZER": "gpt2"}
code = "import driftsum; driftsum.init(rank=0, world_size=1, job='a').close()"
done = subprocess.run(["python", "-c", code], env=env, capture_output=True, text=True, timeout=60)
verdict(done.returncode, done.stderr.strip().rpartition("\n")[2])
