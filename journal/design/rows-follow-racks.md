# Rows follow the racks

Figures are mean wait over floor in the simulator (`driftsum sim scenarios/racks-2.toml`), one run each. The floor counts the racks' uplinks.
[The lab's figures](../measurements/the-round-measured.md) are beside Gloo's.

## The problem

Within a row every host exchanges with every other. With 16 hosts in two racks, half of all bytes cross the uplinks, where a ring
sends only two hosts' worth. Behind 4:1 uplinks we took 2.2 floors on two racks, and 3.3 on four.

## The options

| option | why, or why not |
|---|---|
| a ring between racks | It gives other bits, since it adds in another order, and one slow host stalls it. Not built. |
| find the racks by measuring | Hosts would have to agree on the finding, and a slow uplink that comes and goes would reshape the job. Not built. |
| a third level in the exchange | A second mechanism beside rows and columns. Not built. |
| **narrower rows** | A row is an aligned block of hosts, so any width gives the same bits. With a row a rack, each rack sends the least that it can. Nothing else changes. |

The operator names each host's rack in `DRIFTSUM_RACK`. A group takes the width that keeps clearly more bytes inside racks, and
all its hosts work that out from the view alone.

| | one row | rows that follow racks |
|---|---|---|
| `racks-2` | 2.18 | 1.05 |
| `racks-4` | 3.28 | 1.07 |
| `racks-shards` | 2.06 | 1.05 |
| `racks-slow-uplink` | 4.14 | 1.34 |

Seeds from 10,000,000,000 run the fault tests in racks of 2, 4 and 6 hosts, with the same check of every bit.

## What is left

**`racks-slow-uplink` misses the aim of 1.15.** Each rack finishes an equal part of the slices, and so moves 2 S (R - 1) / R. The floor lets a
rack behind a slow uplink move only S. Duties move within a row, and not yet between rows.

Racks of 12 hosts make three rows of 4, which keeps less inside a rack than one row of 12 would.
