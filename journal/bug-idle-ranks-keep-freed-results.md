# The memory of old results stays in use for as long as the ranks are idle

Status: open

**How it showed.** `python -m testing.checks.hoarders FOLDER 102 --seconds 30` ends with 130 idle seconds. The agents had then unmapped all of their results, but the ranks
of each host still mapped 54 to 146 MiB of them. After one sum of 256 MiB, all 256 stayed until the ranks' next call. [The agent's page](../docs/agent.md#memory) says that a segment is freed after a minute or two without use.

**Cause.** The agent tells its ranks to unmap a segment that it frees. But a rank reads its socket only while a call is under way, and the pages last as long as anyone maps them.

**Fix.** None has been tried. The agent can't take the pages away, since the segment is sealed against that. So an idle rank needs a thread that reads for it, which
today only asynchronous calls have. That thread would also be the first to see an agent's death, and every program would have it when it forks.

**Test.** `test_an_idle_rank_lets_go_of_a_segment_that_its_agent_has_freed` in `tests/test_shared_memory.py`. It passes if the idle rank makes a call.

**Cost.** A job that turns to other work keeps the memory of its last results. No result is wrong, and the memory doesn't grow. A rank's copies of its inputs stay likewise, until it next copies one.
