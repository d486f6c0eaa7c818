# After training, gathers and sums lacked ranks

- **Found by** an independent check of the frameworks.
- **Seen.** 32 of 48 rows, and a sum of one rank's part.
- **Cause.** `Team.for_script` raised only in hooks.
- **Fix.** It raises after training too.
- **Test.** Its reproducer.
- **Cost, and what is left.** A script that saves only after such a call saves nothing. A barrier after training still opens without a lost rank.
