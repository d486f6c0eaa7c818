# A block is left only with its vote's outcome

**The problem.** At 2e0c33d the wait for a vote's outcome ended at `timeout`, and the vote stood. If it then committed, the rank had to run `update` after
its program had gone on. Python copied the inputs of `update`, set a trace function and read the loop's source to do that: 1,370 lines in six modules, with
four open bugs, two of them silent wrong answers. C and Rust could do nothing, so [freeing the iteration](../bugs/fixed/freed-vote-commits-all-the-same.md) lost the state.

| option | a late `update` | state lost | where the rule lives |
|---|---|---|---|
| the vote stands (2e0c33d) | yes, on guessed inputs | if all replicas free their votes | Python, and every C program |
| withdraw after 3 × `timeout`, and count a commit as a crash | no | if all replicas are in doubt for that long | Python only; C as before |
| **ask for an abort at `timeout`, and wait on** | no | no | `session/vote.rs`, about 110 lines |

The second was built first, as a prototype. Any limit has the same flaw: a job whose agents are all frozen for longer throws away a state that every rank holds.
The third costs a wait without end while there is no quorum. The rank says so on standard error, and Ctrl-C ends it.

**An interrupt** was to be a plain crash of the rank. But the usual Ctrl-C comes while a rank waits for a slower one, when the abort is certain and takes
milliseconds. A job of one replica kept its state there at 2e0c33d, and would have lost it. So the rank asks for an abort, waits up to a second, and counts as
crashed only if it hasn't heard of one by then.

**A wrong guess: that one abort is enough.** An older reproducer has a rank that needs 8 s for one iteration, with a `timeout` of 6 s, however often it is tried.
At 2e0c33d the vote stood, and the job went on. With the new rule it ended in `TooManyAborts` after 40 s.

| option | that job | a rank that never votes, in a body with no call |
|---|---|---|
| don't count such aborts | never ends | never ends |
| ask only at the first try | finishes | never ends |
| **double the wait with each vote in a row that is lost** | finishes, in 16 s | `TooManyAborts` |

Each rank counts all its lost votes, and not its own timeouts. Otherwise only the first rank to time out would wait longer, and the next would take its turn.

**The vote also outlives its agent.** Before, a rank took its agent's death for an abort, and needed another's state. Now it stays in `commit`, starts an agent, and offers
the vote: see [what a rank keeps](what-a-rank-keeps.md).

What went: the agent's filter for a vote and its withdrawal in one read, the rules that kept other messages from coming between the two, `begin_entering`, `is_open`, and nine files of tests.
