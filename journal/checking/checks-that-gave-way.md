# Four checks that gave way

Four times a check failed, and the check was changed. Each change had a second reader, and each was plausible. All four hid something that a user would
meet. The system is now fixed, and each check is as strict as before.

## Entering took 17 s with a `timeout` of 6

Each wait of entering had its own `timeout`, and a view change began them all again. We had written that down as the promise.

| one deadline, and what postpones it | verdict |
|---|---|
| nothing | `timeout` would have to cover the largest state on the slowest link. |
| each piece of state starts it afresh | Seed 1353 waited 4 s, loaded for 4 s, was dropped, and waited 6 s. That would still take 14 s. |
| **each piece postpones it by the time that the piece took** | Waits that bring nothing add up to one `timeout`. A state of 2 GiB loads in 1.7 s with a `timeout` of 0.5 s. |

The deadline also covers the tries of `agree=`, and the wait for an earlier vote with which a Python block may begin.

A deadline can now fall in the middle of a transfer, which aborts the attempt. Twenty hosts that return at once would run out one by one, and five aborts end
a run. So a newcomer that times out resigns instead, which isn't counted. A donor's timeout still is.

## A host that missed the job's end

It waited for `timeout`, ten minutes by default, and the simulator had been made to end a job only once such a host was back.

| option | verdict |
|---|---|
| Agents stay until every evicted host has been told. | A host without power is never told. Every such job would keep its ports for a minute, and a longer cut would still hang. |
| The host takes refusing agents for a finished job, and raises `Closed`. | In a job of three hosts, two reboots look the same. `Closed` means "don't save your state", to the rank with the only copy. |
| **It raises `NoQuorum`, as it would have, but after 5 s.** | It claims only what the host knows, and also serves a job that has lost half of its hosts. |

The 5 s are for the seeds: the dead agents may have been replaced, in views that this host has missed. Beyond 32 hosts a host's neighbours are no majority, so we had
each dead agent make it ask two more. A mutation showed that to be needless: its search for relays finds the dead as soon, at 90 and 255 simulated hosts. A rank that is *started* after the end still finds no job, and can't tell that from one that is yet to begin.

## An RDMA test was killed for memory

We had blamed three tests for sharing a process. In fact one of them alone took 1,251 MiB of a guest's 1,536, and more on a busier machine. A payload was used where it
had arrived, and so held its receive buffer of 1 MiB, however small it was. A slow link has frames of a few KiB, which wait longest for the rest of their sums. So
ports filled their 192 held buffers with next to nothing, and the pool kept them all for a minute or two.

Payloads under 256 KiB are now copied out. That test's private memory peaks at 532 MiB, of which 384 are the six ports' posted buffers, against 908 before.
The three tests together peak at 859 MiB, most of the rest being one that fills a port on purpose. What the copy costs on hardware is unknown.

## torchft's `configure` took 170 ms

We had taken that for the price of starting an agent. These are medians of the slowest of three replicas, at a load of about 30 on 32 cores,
from `benchmarks/torchft_configure.py`. Gloo took 30 ms in every run.

| | `configure` | why |
|---|---|---|
| before | 107 ms | |
| a seed that refuses is tried again at once | 64 ms | The first rank publishes its port before its agent listens. The next probe came 50 ms later, and the one after that 100 ms later still. |
| a small job debounces its rosters less | 64 ms | It cost 8 ms at each level of the tree. A bare `init` fell from 19 to 10 ms, but here something else hid that. |
| **the agent is started without `fork`** | **13 to 19 ms** | A process that has loaded PyTorch was forked twice. A bare `init` now takes 6 ms. |

Under a lighthouse that waits only 100 ms, the test again asks for sums of all three replicas. It passes at a load of 30, and also at 50 to 160, where only 3 to 16% of
commits had all three. That is a condition of speed, so it stays out of CI.

At first the agent forked itself, which needs less `unsafe` code. But then the process that a wrapper script starts is no longer the agent, and a test of start-up
noticed. Now the middle process shares the rank's memory, as after `vfork`.
