# Two changes to the protocol for speed had no simulation of their own

Status: fixed

**How it showed.** By reading. A slice's top row may [move](../../design/moving-the-top-row.md), and the packets of a fast lane may overtake each other. Either could have spoilt a sum unnoticed.

**Cause.** A simulated lane was one connection, so no seed ever reordered its packets. Moving rows already had a model, regression cases and 13 mutations.

**Fix.** The simulator can now hold each packet up at random after its connection has delivered it. With up to 2 ms of that, the first 1,500 seeds of each of
`plain`, `training`, `exchanges` and `racks` kept every promise, so the protocol is unchanged.

**Test.** `testing/sim/src/faults/regressions/overtaking.rs`, and the mutation `ack-covers-overtaken-messages`, which it catches. For moving rows, `regressions/tops.rs` and `collective/transfer/model/`.

**Cost.** None.

**Attempts to break it.** Read only. An independent check saw that the regression cases cover all four families, and that one asserts that a lane went down with a packet held up.
