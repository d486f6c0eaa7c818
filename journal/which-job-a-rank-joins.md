# Which job a rank joins

`init()` joins whatever job its token, host and port lead to. In two cases that was the wrong one. Both were found by reading, and
each has tests in `tests/test_leaving.py` that fail on the code before.

## After `close()`

A rank that had closed was kept waiting for 2 s, in the hope that the others would close too. If one of them took longer, as rank 0
does when it writes a checkpoint, the next `init()` joined the old job as a replacement.

| option | why not |
|---|---|
| Let it in only once a step needs it. | A replacement's `init()` would hang while the job is idle, or uses other groups. And a rank that ends early would still get in. |
| Count a process's jobs, and make that part of the token. | A restarted process counts from 0, and could not find the second job. |
| The agent remembers the process. | An agent without ranks goes after `timeout`, just before the waiting `init()` would. Its successor knows nothing. |

So **the process remembers the run that it closed**, and names it in its greeting. An agent of that run refuses it, and it asks again
until that agent has gone. A new agent can't know yet which run it will find, so the rank checks that too, and leaves again.

The price: `close()` and `init()` is no longer a way back into a running job. `abort()` and `init()` is, and the error says so. A new
process looks like a replacement whatever it was meant to be, so for it the 2 s remain.

## Without a token

Two jobs of one user, with no token and no port, had the same socket. Two scripts of one rank each failed with "two processes claim
rank 0". With two ranks each, rank 0 of one and rank 1 of the other could form a job, and would have summed each other's arrays.

Such a job now goes by its launcher's name for it, or by its process if it has one rank. The name is part of the socket's, and agents
compare it in their handshake. It is not part of the key, or `driftsum status` would have to be told it. A job with a token ignores the
name, since its replacements may come from another launch. Jobs that are started by hand, with nothing to tell them apart, still
can't be.
