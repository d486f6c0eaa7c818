# A host whose first NIC was dead could not come back

Status: fixed

**How it showed.** The job went on over the second NIC. But once that host's agent was restarted, it never found the job, and with `max_missing=0` all
steps stopped.

**Cause.** A new agent probes only the seeds, and so did the agents that search for it. Hostfiles and node lists name each host once.

**Fix.** The searchers remember the last agent of each absent or dead host that had several NICs. With each round of seeds they also probe one of its
addresses, in turn.

**Test.** `test_a_host_whose_seed_address_is_dead_comes_back_on_another_nic` in `tests/test_nics.py`.

**Cost.** Two more probes a second from each searcher, while such a host is absent. A new agent on another port or machine is still found only through
the seeds, so those should name two NICs if a spare may have a dead one.

**Attempts to break it.** An independent check read it and ran its test. It found nothing beyond the limit above, and did not run an agent on another port.
