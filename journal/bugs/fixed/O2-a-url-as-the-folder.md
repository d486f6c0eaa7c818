# `~` or a URL in `DRIFTSUM_CHECKPOINTS` saved into the working directory

**Found by** an independent check as ordinary users.

**How it showed.** `~/run1` became `./~/run1`, and `s3://bucket` became `./s3:/bucket`. The next pod began at 0.

**Cause.** The text was taken for a relative path.

**Fix.** `~` is expanded. A URL, a quote, `$` or `~user` at the start is refused. If an earlier release has saved under the literal name, `init` says where to move that, and doesn't start from 0.

**Test.** The reproducer, and the unit test in `checkpoints/path.rs`.

**Cost.** A relative path that begins so needs `./`.
