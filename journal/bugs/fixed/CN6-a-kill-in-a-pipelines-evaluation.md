# A kill in a pipeline's evaluation crashed the healthy last stage

**Found by** an independent check of the connectors.

**How it showed.** `schedule.eval` in `on_commit` was cut short, and the next body raised `PipeliningMetadataError`.

**Cause.** The stage still owned the receive buffers of that step.

**Fix.** That of [CN1](CN1-one-kill-fails-every-pipelines-last-stage.md).

**Test.** The reproducer.

**Cost.** None beyond CN1's.
