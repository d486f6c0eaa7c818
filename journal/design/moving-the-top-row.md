# Moving a slice's top row

Figures are simulated mean waits in floors. [safety.md](../../crates/protocol/SAFETY.md#moving-duties) has the argument that no sum is lost or completed twice.

## The problem

With a row to a rack, each row was the top row of an equal share of the slices. Its uplink then carries 1.5 buffers each way with four racks, where one
would do. Behind an uplink at 0.55 that is 1.46 floors, and `racks-slow-uplink` took 1.34 over all its steps. With no such duty the bound is 1.04.

## The options

| option | |
|---|---|
| Agree on the top rows in the step's header, as on the slice size | Not built. Hosts that differ start the step again, and it can't react within a step. |
| Carry the slow rows in the commit's acks, for a later step | Not built. With 80 buckets in flight, the first step that it could affect is 80 calls away. |
| **A slice's first owner in its first top row may move it, once** | Needs no agreement, as moves within a row don't. |

The signal is the least backlog between a host and any of its contacts. A slow row backs up all of its own pairs, but only one of every other row's.

## What failed

The first version (2b0f8eb) moved a slice whenever another row had less waiting. It repaired its scenario, and **made a healthy job much worse**, which we
saw only because the gate runs every row.

| a row passes its turn on when it has | `racks-slow-uplink` | `racks-shards:6`, no fault |
|---|---|---|
| never | 1.305 | 1.078 |
| more waiting than another | 1.139 | **1.304** |
| twice as much | 1.130 | 1.177 |
| three times as much | 1.143 | 1.047 |
| twice as much, with no margin of round trips | 1.175 | 1.069, but `racks-4` 1.04 to 1.15 |
| twice as much, forgetting the backlog at once | 1.160 | 1.202 |

Damping the moves made no difference at three times, and went. We first blamed six other changes, one at a time, since we had forgotten that groups of eight in
four racks have four rows.

Even so both rows were erratic, with single steps of 1.7, and thousands of queue overflows. The least share of a NIC's budget was one over the number of *row* peers. With
rows of two, each of three contacts got the whole budget. Counting contacts too took `racks-slow-uplink:7` from 1.154 to 1.116, and `racks-shards:4` from 1.113 to 1.038.

Moving top rows gains nothing in `thousand` (1.123 against 1.121), where single hosts are slow and no row is.

## How it is checked

`collective/transfer/model/` explores the real code, and was written by somebody else. It found no fault with honest peers, and one with lying ones. It also showed that a
sum which is still queued for the old top row *must* be taken back: otherwise it leaves with the wrong row's owner, and circulates for ever. Thirteen mutations guard these rules.
