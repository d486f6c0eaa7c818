"""Files that belong to another user of the machine."""

import os
from pathlib import Path

import pytest

NOBODY = 65534


def plant(program, owned):
    """Makes a program that leaves a mark if it runs, and gives `owned` to another user."""
    if os.geteuid() != 0:
        pytest.skip("it takes root to make a file of another user")
    program.parent.mkdir(exist_ok=True)
    program.write_text(f"#!/bin/sh\ntouch {program}.ran\n")
    program.chmod(0o755)
    os.chown(owned, NOBODY, NOBODY)
    return Path(f"{program}.ran")
