# A resumed Trainer kept its old number of steps and epochs (R5, R10)

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** On half the ranks it ended after 2 of 4 epochs. A greater number of epochs was ignored.
- **Cause.** The state carried `max_steps` and `num_train_epochs`.
- **Fix.** Each process keeps its own.
- **Test.** Its reproducer and `test_resumes.py`.
- **Cost, and what is left.** A checkpoint of a training that had ended stays ended.
