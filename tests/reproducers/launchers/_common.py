"""What all of these reproducers share."""

import os
import sys
import time
import traceback

IS_CONTROL = "--control" in sys.argv
IS_RANK = "--rank" in sys.argv


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def end(is_right, text):
    print(("right: " if is_right else "BUG: ") + text)
    sys.exit(0 if is_right else 1)


def is_first_time(name):
    """True for only one caller in this folder."""
    try:
        os.mkdir(name)
    except FileExistsError:
        return False
    return True


def _could_not_run(*error):
    traceback.print_exception(*error)
    print(f"could not run: {error[1]!r}", flush=True)
    os._exit(2)


if not IS_RANK:
    sys.excepthook = _could_not_run
