# Settings from a file with CRLF, or under a similar name, were misread

**Found by** an independent check as ordinary users.

**How it showed.** A job began at 0 in `run1\r`, `status` didn't find it, and `DRIFTSUM_ENCRYPTION=1` trained unencrypted.

**Cause.** Some readers trimmed values, and others didn't. Only names within a few slips of a setting were refused.

**Fix.** `variables::meant` trims for ranks and commands alike. If the folder, the token or encryption is not set, any unknown name with its stem is refused.

**Test.** The reproducer, and the unit tests in `mistakes.rs`.

**Cost.** Such a variable of the user's own needs the real setting beside it.
