# Under Accelerate, calls of `epochs` with equal counts are not told apart

- **Found by** an independent check of the adapters' fixes.
- **Seen.** A script that resumes by making all its calls again goes on in the first, with a warning, if that has the count of the checkpoint's. After a `break` and `load_state`, a new phase of the same count begins at the checkpoint's epoch. Both are as in the last release.
- **Cause.** A script that leaves its finished rounds out, or rolls back, makes the same calls.
- **Why it is open.** Deciding the other way caused W2 and W11. A fix needs the script to name its phases.
- **Test.** Its reproducer.
