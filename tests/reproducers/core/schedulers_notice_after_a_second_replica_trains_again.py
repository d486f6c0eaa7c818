#!/usr/bin/env python3
"""As `schedulers_notice_in_the_final_save_trains_again.py`, for a script's second `Replica`."""

import os
import sys
from pathlib import Path

program = Path(__file__).with_name("schedulers_notice_in_the_final_save_trains_again.py")
os.execv(program, [program, "--second", *sys.argv[1:]])
