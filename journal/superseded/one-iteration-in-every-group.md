# Starting all of a newcomer's groups in one iteration

**Superseded** by [transactions](../design/transactions.md).

**The problem.** A snapshot listed the next step of each group that its donor was in. In a job of rows and columns, no other rank
is in both of the newcomer's groups, so one of them started wherever it last knew of a boundary. An independent check found it: a
rank loaded iteration 7, and one group stood at step 18, not 29. With equal sizes, iteration 5 got iteration 4's sum, and no error.
The simulator had missed it, because its ranks let each group start in a round of its own. Reading the code showed a second way in:
a rank passed on the steps that it had been given for groups that it wasn't in, however old they had become.

**The options.**

- *Take the state from a rank that is in all the same groups.* There is none.
- *Number iterations, and send the number with every frame and keep it with every result.* That ties the answer to `history`, and
  can't tell a group that has no more calls before an iteration from one that has yet to make them.
- *Number iterations, and ask the group's hosts.* Chosen. Frames are unchanged, and a rank sends its agent one more message a block.

The number, a `Moment`, is the world's next step and the count of blocks since the world was last called. A plain count would stay
wrong for good after one rank entered one block too many; this one is right again after any call to the world. Each host notes which
step of a group was next at which moments (`timeline.rs`), and a newcomer asks (`node/bearings.rs`).

A snapshot can also be too new. With `max_missing` at 0, the dead rank's column is stuck in iteration k, while the donor's column has
finished it. No step is right then, so the newcomer takes the state again, from a member of the stuck group.

**What the simulator then found.** Its ranks now demand that all their groups stand at the same round when an iteration begins.

- Seed 2677: a group's only rank died after a lone call. Nobody had noted the step after it, so the replacement was sent back to a
  result that was gone, for ever. A host now notes both sides of every call.
- Seed 6460: one group was a call ahead of the step that everyone was stuck in. The newcomer saw a lag, skipped its compute, had to
  withdraw, and came back to the same place. A rank that has withdrawn now computes for as long as the job is stalled.
- My first form of the rule was too strict. A group that is lost, or has had no member, has missed rounds, and is rightly elsewhere.

**What is left.** The moment is compared when a step runs only in [a subgroup without founders](emptied-groups.md). Elsewhere, ranks that enter different blocks, with no call to the world between
them, can still be placed wrongly without an error.

The last member of a group also has to withdraw if it calls that group while it lags. It then comes back in earnest, so the others
wait for it while it computes the iterations that passed during its `rejoin`.
