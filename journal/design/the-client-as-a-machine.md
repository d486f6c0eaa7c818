# How can the client's rules be tested without processes?

## The problem

The library's `Session` decided the order of calls, deadlines, parking, votes and rejoining while it took and dropped three locks. It had no unit test, so a rule
such as "a timeout that nobody has seen is forgotten" could be tried only with real processes and sleeps. The simulator's ranks ran a stand-in, whose calls never timed out.

## The decision

The rules are `protocol::client`, with no I/O, clock or locks. The library and the simulator both drive it.

| question | chosen | not chosen, and why |
|---|---|---|
| Many threads wait at once, each with its own deadline | A wait is a value that its thread keeps and polls. The answer is "ready", an error, or a need: sleep, catch up, find an agent | One table of timers, as in `Node`. A wait's deadline belongs to its thread, and would have to be cancelled at every interrupt |
| A copy of 280 MB must not hold the session's lock | The machine hands out *chores*, and tells the program nothing of a call until its chores are reported done | A status under a lock of each call, as before: the machine would not own its own state |
| Two threads may hold chores of one call | They commute, and the first outcome stands | Making the reader wait for the other thread needs a queue for each call, and gains nothing |
| Errors | `Failure` has the kind, the text and a typed cause | Comparing texts, by which the old client recognised a silent agent |
| An answer that is held for a wait which can't come | The last handle's drop says so, and the answer is released | Nothing. Reference counts used to do this by accident, and a table would have leaked the result's room |

`Session` is left with one loop that sleeps (`session/wait.rs`), one that does chores, and the process's own affairs: finding agents, exit codes and forks.

## What it showed

- The 497 tests on real processes that wait, time out, vote, rejoin and close passed unchanged. The machine's own 28 take 0.01 s.
- The stand-in differed from the library in three more ways: it joined groups at the start and not at their first call, it never probed, and it went on to the body after a failed heal.
  Every seed's timing has therefore changed. Of 5,900 runs in 13 families, one failed, as it did before the change.
- The gate's row `hosts-3` read 1.093 where 1.082 was recorded. That is its three seeds: over 16 it is 1.087, and was 1.091.
- **A pause can end a transactional job with an error, if the program catches `Timeout` and tries again.** Each timeout before a vote aborts an attempt, and five aborts are `TooManyAborts`.
  It takes a rank that can't be dropped, and is paused for five timeouts. The manual says so, but our first regression case demanded that every run finish.
- The unit tests found one flaw in the new code. Probes for watched calls were paced by the number of polls, and not by the time, so a driver that polled twice at one instant sent two.

## Not covered

The simulated program waits again at once after a timeout. So held answers, callbacks, interrupts and the background thread's deadlines are reached only by the unit tests, and on real processes.
