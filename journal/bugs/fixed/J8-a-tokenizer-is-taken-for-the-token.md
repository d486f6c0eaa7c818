# `DRIFTSUM_TOKENIZER` was taken for the token

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** Without a token, `init` raised.

**Cause.** O10's fix refused any name that begins with `TOKEN`.

**Fix.** The stems are `TOKEN_FILE`, `TOKEN_KEY`, `TOKEN_PATH` and `TOKEN_SECRET`.

**Test.** The reproducer, and a unit test in `mistakes.rs`.

**Cost.** Other wrong names for the token get only a warning.
