"""An old agent makes way for a relaunch whose own agents it never meets."""

import time

from harness import pause, step
from ports import free_port


def test_a_relaunch_with_other_seeds_does_not_wait_for_the_old_timeout(launch):
    """This takes the minute for which the old agent can't tell whether its job is over."""
    job = launch([[0], [1]], timeout="1h")
    job.run(step)
    pause(job.agent(1))  # To the other host, that is a power cut.
    time.sleep(2)  # Only so that the last news of rank 1 is stale.
    job[0].kill()

    port = free_port()
    relaunch = {"seeds": [f"127.0.0.1:{port}"]}
    elsewhere = {"host": job[1].settings["host"] + "-spare", "port": port}
    ranks = [job.spawn(job[0].settings | relaunch)]
    ranks.append(job.spawn(job[1].settings | relaunch | elsewhere))
    for rank in ranks:
        rank.start_init()
    for rank in ranks:
        rank.result()
        rank.start(step)
    assert [rank.result().members for rank in ranks] == [[0, 1]] * 2
