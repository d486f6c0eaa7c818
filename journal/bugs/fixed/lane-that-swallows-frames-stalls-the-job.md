# A lane that lost bytes while its TCP was healthy stalled the job for good

Status: fixed

**How it showed.** A proxy acknowledged some frames and dropped them. With the fix, the same job goes on after 5 s.

**Cause.** Only TCP ended a lane. The receiver waited for the rest of a frame, and the sender's window was full.

**Fix.** A lane whose oldest message has had no ack for 5 s is hung up and dialled again, whichever of its connections lost it. See
[stalled-lanes](../../design/stalled-lanes.md).

**Test.** `a_job_goes_on_after_every_lane_has_lost_bytes` in `crates/agent/src/tests/swallowed.rs`.

**Cost.** A host that is paused for over 5 s loses its lanes, and makes new ones when it resumes.

**Attempts to break it.** An independent check had a proxy swallow frames nine times between real agents, and the job always went on. But [the timeout stayed doubled](stall-timeout-stays-doubled.md), which is fixed.
