#!/usr/bin/env python
"""A rank starts a process through a fork server, and terminates it at once, many times.

Each must end. With --control the rank hasn't imported `driftsum.torch`.
"""

from _support import CONTROL, Job, script, verdict

script(f"""
import multiprocessing, time

if __name__ == "__main__":
    if not {CONTROL}:
        import driftsum.torch
    for number in range(300):
        child = multiprocessing.get_context("forkserver").Process(target=time.sleep, args=[999])
        child.start()
        child.terminate()
        child.join(10)
        if child.is_alive():
            break
    print(f"child {{number}} lives: {{child.is_alive()}}")
    child.kill()
""")
number, lives = Job("-n 1 --restart-job").until(r"child (\d+) lives: (\w+)\n")[0]
verdict(lives == "True", f"child {number} has outlived terminate(): {lives}")
