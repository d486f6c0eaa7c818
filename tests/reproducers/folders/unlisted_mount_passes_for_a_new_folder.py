#!/usr/bin/env python3
"""A job has saved on a mount. It is launched again on a new host, with a new home and no mount.

That host's /etc/fstab lacks the mount too, and the job starts from 0. With --control the mount
stays.
"""

import os
import sys
from pathlib import Path

listed = Path(__file__).with_name("new_host_takes_a_bare_mount_point_for_a_new_folder.py")
os.execv(sys.executable, [sys.executable, listed, "--unlisted", *sys.argv[1:]])
