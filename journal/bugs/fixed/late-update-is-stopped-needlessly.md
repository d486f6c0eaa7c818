# The loop's own iterator cost a rank its state after a late `update`, and two kinds of tensor raised errors

Status: fixed

**How it showed.** A dict held both the weights and the iterator of the batches, which only the loop used. The late `update` didn't run. And PyTorch's errors came out of the snapshot, if `update` could reach a
tensor to which the loop had added a loss with its graph, or a lazy layer that had never run.

**Cause.** [The check of hidden inputs](late-update-reads-hidden-inputs.md) took every iterator within reach for an input, and set `requires_grad` on a tensor that was no longer a leaf.
The older check of contents asked a parameter that had none for its address.

**Fix.** An iterator that the loop has moved counts only if `update` moves it too. A tensor that is no longer a leaf counts as changed. A lazy parameter has no contents to compare.

**Test.** The last four in `tests/test_late_update_inputs.py`.

**Cost.** If `update` does use such an iterator, that is seen only once it has run, so the rank's own copy is wrong until it loads another's. A generator or a used-up iterator still counts unused,
since its place would not show a use. A list's iterator that has just given its last item was mended later: its `__reduce__` shows whether it has been asked for more. And any moved iterator still withdraws a vote that is undecided in the first try.

**Attempts to break it.** An independent check found nothing, by reading only. A second one ran the generator and the used-up iterator, which do stop a right update, and added tests that are expected to fail.

A third attacked the mend for lists, with each of three updates late in turn. All were applied, where two cost the state at 64d2354. An `update` that does use the last item is still stopped. A tuple's iterator still costs the state at its last item.
