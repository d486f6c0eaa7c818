# `--via` outwaited its job, and ignored Ctrl-C

**Found by** an independent check as ordinary users.

**How it showed.** A host lost power, and the job finished on a spare. The command went on waiting.

**Cause.** It waited for every ssh, which takes hours to notice, and only passed signals on.

**Fix.** Once half of the launchers have ended, it logs in to the others again, and gives up one that twice doesn't answer. A plain time limit would cut off a long final save, and ssh's keepalives would end the command in a cut that the job outlasts. A second Ctrl-C ends it within 5 s.

**Test.** The reproducer.

**Cost.** It ends up to 45 s after such a job, with 255.
