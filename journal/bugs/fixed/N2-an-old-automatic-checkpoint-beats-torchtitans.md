# An old automatic checkpoint beat TorchTitan's newer ones

- **Found by** an independent check of the connectors.
- **Seen.** With step 12 whole, a requeued job went on at step 4. `load_step` was ignored.
- **Cause.** A job that resumes by itself has joined late, and so loaded nothing of TorchTitan's.
- **Fix.** `titan/_resuming.py`: while no present replica has committed on the state that it took, the attempt's first vote names a later checkpoint or a new `load_step`, and all load that. The state records the last `load_step` and the checkpoints that it left behind.
- **Test.** Its reproducer.
- **Cost, and what is left.** Two loads at such a resume. Going back to one step twice in a row needs an empty folder.
