# Keeping a buffer without a gradient out of the sum

**Superseded** by [transactions](../design/transactions.md).

**The problem.** A rank that is catching up skips its compute, and calls with whatever is in its buffers. If it were admitted
while one such call was open, the sum would be exactly what the protocol promises, and the model would still be ruined. The
agent can't tell: only the client sees what the user was told.

**The choice.** The client decides when to apply, in one pure machine (`crates/protocol/src/local/comeback.rs`). It applies
only when no such call can be made or can still count. From then on `lag` reads 0, until it hears that it was a member and was
dropped again. The tests on real processes pass NaN whenever `lag` is above 0, so that one slip would show in every later step.

**What we considered and dropped.**

- *Believing the agent's latest word.* "You are an outsider" may have been sent before the application arrived. Acting on it
  would tell the user to skip compute just as the rank is admitted.
- *Applying again when in doubt.* A rank that is paused may send the second application long after the first was granted and
  revoked, and then read the revocation and start skipping. So it applies once, and the agent never gives an application up.

**Wrong guesses.**

- The client weighed an application after every notice. A rank that had been stopped for 30 s found a long row of them, and by the
  first it had caught up. It was admitted 54 steps behind, and everyone waited over 6 s while it computed them. It now reads all that
  is queued first.
- The tests first demanded that `included` always equals `rank in members`. That failed for a replacement which finishes an
  iteration that its predecessor began: the completed steps list its rank, but hold the predecessor's bytes. The system was
  right. The test now names exactly those calls, and demands that they are members and not included.
- A test expected `GroupLost` once a group's only rank was killed. But a group's steps are kept by hosts, and that host's agent
  was alive, so the replacement went on at the next step. The test now covers both the rank's death and the host's.
- A host keeps a reserve of results for newcomers, and took any outsider that had not yet called for one. So a rank that was
  paused before its first call held the reserve open, and `history` was ignored. The test of `FellBehind` caught it, and the
  host now tells a dropped rank from a new one.
