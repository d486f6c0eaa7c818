#!/usr/bin/env python3
"""O9. --via for 512 hosts, on a login node with `ulimit -u 1024`. ./ssh stands for a launcher that
waits for the others.

It must start all hosts, or say that it can't and end. With --control the limit is 4096.
"""

import signal
import time

from _site import FOLDER, IS_CONTROL, SECOND, end, processes, read, start, until

(FOLDER / "hosts").write_text("".join(f"127.0.{it // 250}.{it % 250 + 1}\n" for it in range(512)))
(FOLDER / "ssh").write_text("#!/bin/sh\nexec sleep 100\n")
(FOLDER / "ssh").chmod(0o755)
typed = start(
    f"ulimit -u {4096 if IS_CONTROL else 1024} && exec driftsum run --hostfile hosts --via ./ssh "
    "-- true",
    SECOND + 1 + IS_CONTROL,
)


def started():
    return len(list(processes(having="sleep 100")))


if until(lambda: typed.poll() is not None or started() == 512, 20):
    assert "driftsum" in read("log"), "it did not start"
    end(True, f"{started()} hosts run, and the command's exit code is {typed.poll()}")
typed.send_signal(signal.SIGINT), typed.terminate(), time.sleep(3)
end(
    False,
    f"it started {started()} of 512 hosts, said {read('log').splitlines()[2:4]}, and has exit "
    f"code {typed.poll()} after Ctrl-C and SIGTERM. It must start all, or end",
)
