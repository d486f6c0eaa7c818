# `accelerator.save` between micro-batches stalled the job while rank 0 was out

- **Found by** an independent check of F2's fix, which caused it. No release had it.
- **Seen.** With `max_missing`, rank 0 was killed, and all ranks then stood still without a message.
- **Cause.** The rank that stood in asked the others whether they still counted it in. Inside a step they were in the vote, and its own vote waited behind that call.
- **Fix.** Inside a step it writes as a rank that is alone does, with no call. It still writes a draft, and leaves a file that another rank has written meanwhile.
- **Cost.** None.
- **Test.** Its reproducer.
