# A repeated evaluation drew other numbers

- **Found by** an independent check of the frameworks.
- **Seen.** `eval_loss` 0.9945 for 1.0238.
- **Cause.** Only the loader was seeded by the batch.
- **Fix.** The Trainer's forward is seeded by `args.seed`, the step, the evaluation's number at that step and the batch.
- **Test.** Its reproducer.
- **Cost, and what is left.** Draws change once. `accelerator.evaluate` is not covered.
