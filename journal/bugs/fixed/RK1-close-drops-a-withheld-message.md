# A message behind a dropped handle was never sent

Status: fixed. Superseded: no input is withheld any more, and the second message is [refused](D4-a-retry-that-is-waited-for-late.md).

**Found by** an independent check of the fixes to the core. No release had it.

**How it showed.** A short wait for `h = send_async(a)` ran out. The rank went on with `h = send_async(b)`, of the same size, and closed with no error. Its peer got `GroupLost` in place of `b`.

**Cause.** [D4](D4-calling-again-sums-twice.md)'s fix withholds the input of what may be a retry. It did so for ever once the first handle was dropped, which a right program does too.

**Fix.** Only a wait for the new call stops the clock.

**Cost.** A retry that is [waited for only later](D4-a-retry-that-is-waited-for-late.md) is summed again whether or not the first handle is kept.
If a wait for the new call has raised `ConfigError`, `close()` still doesn't send its input. That error usually leaves the `with` block, and the peers would then sum the retry.

**Test.** `tests/reproducers/core/close_drops_a_withheld_message.py`, and the last two in `client/tests/unclaimed.rs`.
