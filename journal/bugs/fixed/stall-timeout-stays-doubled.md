# After one stalled lane, the next stall cost twice as long, however much later it came

Status: fixed

**How it showed.** An independent check traced a run in which [lost large packets](lost-large-packets-stall-the-job.md) behind a proxy stopped all steps for 12 s. In a like run, a lane
that had been carrying frames again was hung up only after 10 s without an ack, where the documents say 5 s. No sum was wrong.

**Cause.** The [stall timeout](../../design/stalled-lanes.md) doubles until a frame gets through. But a frame reset it only for later lanes. The open lane kept its doubled timeout for life, and its own stall doubled that again.

**Fix.** A frame that gets through also shortens the timeouts of the peer's open lanes, to 5 s or twice what the frame took, whichever is longer.

**Test.** `a_frame_that_gets_through_ends_the_doubling_for_the_open_lane_too` in `crates/protocol/src/transport/tests.rs`.

**Cost.** None known.

**Attempts to break it.** An independent check only read the fix, and found nothing.
