#!/usr/bin/env python3
"""O8. Under --via, a host loses power, a spare takes over, and the job finishes. The typed command
must end, or heed Ctrl-C.

Like ssh with its defaults, ./ssh never learns that a silent host has died, unless it is given
ServerAliveInterval. With --control no host dies.
"""

import signal
import time

from _site import FOLDER, IS_CONTROL, end, read, send, start, until

(FOLDER / "hosts").write_text("".join(f"127.0.0.{it}:1500{it}\n" for it in (1, 2, 3)))
(FOLDER / "ssh").write_text("""#!/bin/bash
host=${@: -2:1}
env -i PATH="$PATH" HOME="$HOME" TMPDIR="$TMPDIR" SITE="$SITE" PART="$host" sh -c "${@: -1}"
code=$?
[[ -e $host.dead ]] || exit $code
[[ $* == *ServerAliveInterval* ]] || sleep 7200
exit 255
""")
(FOLDER / "ssh").chmod(0o755)
typed = start(
    "unset PART; exec driftsum run --hostfile hosts --via ./ssh --restart --spares 1 "
    "--host-timeout 3 -- python train.py 150"
)
assert until(lambda: "committed 20 " in read("log"), 40), "the job did not start"
if not IS_CONTROL:
    (FOLDER / "127.0.0.2.dead").touch()
    send(signal.SIGSTOP, "127.0.0.2"), send(signal.SIGKILL, "127.0.0.2")
assert until(lambda: "committed 150 " in read("log"), 60), "the job did not finish"
if until(lambda: typed.poll() is not None, 60):
    end(True, f"it exited with {typed.returncode}")
for number in (signal.SIGINT, signal.SIGINT, signal.SIGINT, signal.SIGTERM, signal.SIGQUIT):
    typed.send_signal(number), time.sleep(2)
then = (
    "nor after three Ctrl-C, SIGTERM and SIGQUIT"
    if typed.poll() is None
    else "until it got signals"
)
end(False, f"the command had not ended 60 s after its job, {then}. It must end with the job")
