# A framework's broadcast gave another rank's value

- **Found by** an independent check of the known issues.
- **Seen.** `None` for 0.3, with the source out.
- **Cause.** The first rank that was present stood in.
- **Fix.** The script's broadcast raises. A training step or a validation then waits for the rank.
- **Test.** Its reproducer.
- **Cost, and what is left.** A hook ends there with a warning. A sum in a hook still covers only those present.
