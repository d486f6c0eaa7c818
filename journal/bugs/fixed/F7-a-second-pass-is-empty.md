# A second pass over the training loader was empty

- **Found by** an independent check of the frameworks.
- **Seen.** Accuracy 0.0 for 0.79, and a preview took a batch out of training.
- **Cause.** Every pass went on from the one place.
- **Fix.** A pass without gradients gives its batches back. One after or amid the training gives the rank's share afresh.
- **Test.** Its reproducer and `test_resumes.py`.
- **Cost, and what is left.** A whole pass after a `break` is refused. The gathers of a second pass raise if a rank is lost, unless it is in `evaluate`.
