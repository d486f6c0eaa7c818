# In a script that handles signals, a body's `stop()` is forgotten if its only caller is lost just then

Status: open

**Found by** an independent check of the promises.

**How it showed.** Rank 0 called `stop()` in a body, which committed. Its host had SIGTERM in that iteration, or the rank was killed in the update. With `max_missing=0` the job trained 20 iterations for 6, and exited with 0. P68, P114.

**Cause.** The wish is the caller's own until the *next* attempt's first call. A pre-empted host rests before that. Neither an heir nor another replica's file has the wish, and a heal overwrites it.

**Fix so far.** The wish travels in a small reduction that follows each body, so all replicas have it with that commit. A model with buffers of its own had that reduction already.

**Cost.** For any other model, one more reduction of one byte in each step of a plain `Replica`. See [the figures](../../checking/the-checks-of-0.2.0.md#what-the-fixes-cost).

**What is left.** A script that handles SIGTERM, SIGUSR1 or SIGUSR2 keeps its wish to itself, since a peer that has yet to hear of a pre-emption could save the answer to it as a final stop. All ranks' calling `stop()` is safe.

**Why a reduction.** The others can learn of the wish only from something that is sent after the body. The census of gradients is over as `backward()` returns, and the other ways were worse:

| option | why not |
|---|---|
| a bit in the vote | A commit carries no data, and its outcome is also rebuilt from counts after a change of view. Each of those paths would have to keep the bit |
| the caller aborts, and all exchange after the repeated body | Every healthy run that stops would run a body twice |
| a leaving caller makes one more attempt | If all hosts leave, the others rest first. It does nothing for a kill |

**Tests.** `tests/reproducers/core/stop_in_a_body_is_forgotten_at_a_pre_emption.py`, and `tests/replica/test_stops.py`, where the remainder is expected to fail.
