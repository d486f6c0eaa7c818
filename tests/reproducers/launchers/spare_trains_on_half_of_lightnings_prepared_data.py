#!/usr/bin/env python3
"""Lightning's `prepare_data` copies the data to each host's disk. A host is drained.

On the spare, the second rank doesn't wait for the first one's copy, and trains on half of the
files. With --control the spare has the files already.
"""

from pathlib import Path

import _staging

_staging.check(Path(__file__).with_name("_lightning.py"))
