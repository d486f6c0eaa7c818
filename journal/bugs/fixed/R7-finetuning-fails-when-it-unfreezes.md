# `BackboneFinetuning` ended the job when it unfroze

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** `ConfigError` after two epochs.
- **Cause.** It adds parameter groups, which a replacement would lack.
- **Fix.** `BaseFinetuning` is refused at the start.
- **Test.** Its reproducer.
- **Cost, and what is left.** Such a callback can't be used. Under plain DDP its ranks end with different weights.
