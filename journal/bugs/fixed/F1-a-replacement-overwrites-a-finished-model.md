# A replacement overwrote a finished stage's files with untrained weights

- **Found by** an independent check of the frameworks.
- **Seen.** After a kill in a later `fit`, the first stage's export and figures were an untrained model's.
- **Cause.** A heal loads nothing into a finished loop's `Replica`.
- **Fix.** `Driver._keep_or_take_final` keeps each loop's last weights and progress. They join the job's history if another loop follows, and a replay returns with them.
- **Test.** Its reproducer.
- **Later.** `_replica/finals.py` took this over, with the optimizer's state and a bound, and the job now records the gathers' results: see T21, W14 and K1.
