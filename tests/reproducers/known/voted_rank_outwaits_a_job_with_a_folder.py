#!/usr/bin/env python3
"""A host is paused just after its rank has voted, and the job finishes without it.

The job's folder shows that, so the host must end. With --control it is not paused.
"""

import os
import sys
from pathlib import Path

without = Path(__file__).with_name("voted_rank_outwaits_its_finished_job.py")
os.execv(sys.executable, [sys.executable, without, "--folder", *sys.argv[1:]])
