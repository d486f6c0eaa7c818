# Under TorchTitan, a batch without labels ended its replica

- **Found by** an independent check of the operator's tools.
- **Seen.** `ZeroDivisionError`, in each replacement too.
- **Cause.** The worst loss was divided by the replica's share of the tokens.
- **Fix.** A replica with none adds nothing to that maximum.
- **Test.** Its reproducer.
- **Cost.** None.
