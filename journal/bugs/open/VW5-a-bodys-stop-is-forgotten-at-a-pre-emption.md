# A body's `stop()` is forgotten if its only caller is pre-empted or killed just then

Status: open

**Found by** an independent check of the promises.

**How it showed.** Rank 0 called `stop()` in a body, which committed. Its host had SIGTERM in that iteration, or the rank was killed in the update. With `max_missing=0` the job trained 20 iterations for 6, and exited with 0. P68, P114.

**Cause.** The wish is the caller's own until the *next* attempt's first call. A pre-empted host rests before that. Neither an heir nor another replica's file has the wish, and a heal overwrites it.

**Test.** `tests/reproducers/core/stop_in_a_body_is_forgotten_at_a_pre_emption.py`.
