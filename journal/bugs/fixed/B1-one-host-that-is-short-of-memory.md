# One host that is short of memory ends all ranks

Status: fixed

**Found by** an independent check of the core and memory limits.

**How it shows.** A host of three is repaired, and has too little memory for the job's sum. `max_missing` covers it, and the job was going on without it. But its `OutOfMemory` is raised in the healthy ranks' blocks too, so they end, unsaved. In the control it has enough memory.

**Cause.** One host's `OutOfMemory` reached every rank as a mistake of the program's.

**Fix.** In an attempt, the other hosts' ranks get `Aborted` if `max_missing` covers that host's replicas and another replica remains. Only the short host's ranks raise `OutOfMemory`.

**Test.** `tests/reproducers/core/one_host_short_of_memory_ends_every_rank.py`.

**Cost.** A call that fits on no host ends as many hosts as `max_missing` allows one after another, before the rest raise together.
