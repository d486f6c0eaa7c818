#!/usr/bin/env python3
"""A job calls save_checkpoint on a host that has never had the mount, and doesn't list it.

The save is confirmed on the host's own disk. With --control the host has the mount.
"""

import os
import sys
from pathlib import Path

same_host = Path(__file__).with_name("new_launch_saves_below_a_bare_mount_point.py")
os.execv(sys.executable, [sys.executable, same_host, "--new-host", *sys.argv[1:]])
