#!/usr/bin/env python3
"""As plugin_loses_a_forked_workers_last_send.py, under version 10 of NCCL's interface."""

import os
import sys
from pathlib import Path

program = Path(__file__).with_name("plugin_loses_a_forked_workers_last_send.py")
os.execv(program, [program, "--v10", *sys.argv[1:]])
