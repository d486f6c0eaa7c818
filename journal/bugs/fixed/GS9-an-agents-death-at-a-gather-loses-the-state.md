# Under Accelerate, an agent's death at a gather after the step lost the state

- **Found by** an independent check with generated scripts.
- **Seen.** Exit 86, though no rank had died. The last release did the same.
- **Cause.** A rank whose gather fails passes its state on and exits, so that new processes make the step again. It left at the first commit, at which all ranks have a state. After an agent's death all were leaving.
- **Fix.** A rank leaves once all have gone back, and one of them stays. If none does, the first waits for a replacement.
- **Cost.** Two starts in a row. Meanwhile one rank holds the state.
- **Test.** Its reproducer.
