# After several faults at once, a place can stay empty or a rank can wait until `timeout`

Status: open. No sum is wrong, and no state is lost.

Of 80,000 seeds of `outages` and `consents`, eight ended so, just after 0ca08a1. Later changes of timing have drawn every seed anew.

| seeds | what happens |
|---|---|
| 28000702916, 28000707239 | The job trains on without a dead host, and no spare takes its place. |
| 28000701664, 29000712249 | The others finish, and a rank that was out at the end waits on. |
| 28000710374 | The state is truly lost, and the others end. A host that was cut off then is not told. |
| 28000702615, 28000706092 | Most hosts of a plain job boot, and begin anew while a survivor is cut off. That rank is later moved into the new run, and not started again. |
| 28000733508 | A host is evicted just after a long one-way cut has ended. The checker finds no cause for it. |

A ninth, 28000709091, kept spares out of a broken job that could not start again. They are now let in.
In a later sweep, the ranks that lingered on a replaced host kept a finished job from counting as over (28000005433 at 08207ae). That is mended too.

One cause of the second row is mended: a rank that hung while its replica was out never counted as hung, since no step waited for it. The other rows have not been looked into again.

Seed 35000000151 stalls at 7ff5df1. A rank hangs on a spare in the first iteration of a resumed run. It is dropped but never killed, so the job trains on without its replica.
