#!/usr/bin/env python
"""As `handler_never_runs_in_a_rank_that_waits_for_it.py`, but only the launchers get SIGTERM.

They take the wait for an evaluation, and hold the signal until the scheduler kills. In the control
the ranks get it too.
"""

import os
import sys
from pathlib import Path

program = Path(__file__).with_name("handler_never_runs_in_a_rank_that_waits_for_it.py")
os.execv(program, [program, *([] if "--control" in sys.argv else ["--launchers"])])
