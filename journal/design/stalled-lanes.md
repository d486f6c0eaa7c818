# A lane that is stuck while its TCP is healthy

**The problem.** An independent check of f7d8a68 put a proxy between the agents that swallowed a few frames, after acknowledging them. It stalled 3 of 4 jobs for good.
Flipped bits and resets had stalled none of 18.

**The cause.** Frames have checksums and a counter, so the guess had been that any gap shows as damage. It does, but only once enough later bytes have come. In a stalled job,
every stuck lane was in one of two states at its receiver:

- It was in the middle of a payload, and lacked 42 to 65 KB. The sender's window was full, so it sent only acks of a few dozen bytes, which were taken for payload.
- The gap was on a stripe, and 27 to 187 later packets waited for the missing one to be put in order.

Such a lane stays stuck, while one that sees the damage is replaced. Hedges and relays hide that until the last lane is stuck too.
A first attempt to reproduce it failed: the proxy there dropped bytes only until the sender paused for 0.3 s, and that job recovered by itself.

| option | |
|---|---|
| the receiver gives up on a partial frame, or on a gap in the order | two timers, one of them on the workers; and blind if whole frames vanish at the end of a stream |
| the sender pads a quiet lane | up to a frame's worth of bytes, on each stripe, into a link that may only be slow |
| **the sender hangs up a lane that has been owed an ack for 5 s** | one rule, in the protocol, where the simulator drives it. It covers any cause, and a lost ack too |

The time counts from the last ack, not from when a message was sent, so a long queue is no stall. A link might be so slow that one frame takes more than 5 s. So the time doubles
with each lane that is given up, until a frame gets through. A host that is paused for longer loses its lanes, and makes new ones when it resumes.

`cargo test --package driftsum-agent swallowed` loses 200 KB on every connection. Without the rule 6 of 6 runs waited out their 60 s. With it, 6 of 6 took 7 to 8 s.
