# Commit with no leader, and failing a step with no agreement

These were decided by argument, not by measurement.

## Commit

A result may be released only once every host has acknowledged it. The first plan combined bitmaps up a tree that
re-parents around silent hosts. But commit needs *every* host, so there is nothing to gain by going round a silent one,
and dead paths are already the links' business.

So each host tells its row, and then a contact in each other row. It is two hops where a tree of the same fan-in has four,
and one hop in a single row. Nobody is special, and an acknowledgement is a count that only grows. The price is
2 sqrt(H) small messages from every host, where a tree has them only at its inner nodes. That shows in tiny steps: of the
70 letters in a step of 4 KiB on 8 hosts, 56 are acknowledgements.

The same messages carry a second count, of the steps that every rank has been handed. It lets a healthy job keep one
result and not `history` bytes. Guessing that from one's own calls in flight looked simpler, but a rank that is catching
up has more in flight than anybody.

## Void steps

After a `Mismatch` the next call must work, so all hosts must agree that the step was used up. It seemed to need a view
change, because of this case: two hosts each believe that they are a broadcast's root, and each holds "the result" at
once. A cut would commit both.

The way out is that every step has at least one summed slice, if only an empty one, and that frames carry their call's
signature. Whoever holds a whole result therefore knows that every member made the same call. Turned round: whoever sees
two different calls knows that nobody can hold a result in this epoch, and may acknowledge the step as void by itself.
The same argument covers a host with no memory for the result, and hosts that choose different frame sizes.

## A short last row was a funnel

A host's contact in a row that lacks its column is one of those that are there. With 1,000 hosts the last row had 8, each
with about 120 callers; with 1,025 it had one, which everybody called. The data path bore it, but that host's sockets and
control messages grew with H and not with its root. A last row of at most a quarter of the width is now folded into the
one before it: see [scale.md](../measurements/scale.md).
