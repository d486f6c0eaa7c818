# A newcomer with no room for the state gave the healthy ranks `TooManyAborts`

**Found by** an independent check of the core and its memory limits.

**How it showed.** After five such replacements the job ended with 86.

**Cause.** A heal that failed for lack of memory was a counted abort.

**Fix.** Such a newcomer resigns, as one that times out does. In 2 of 10 runs the reproducer then hung: the newcomer could not map a piece, took that for a lost agent, and tried again for ever. It now gets `OutOfMemory` there too.

**Test.** Its reproducer.

**Cost.** None.
