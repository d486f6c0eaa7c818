# Where did a step's time go?

## The problem

On 496 machines a step took 1.8 to 3.1 floors. Counters read from outside showed that the NICs were busy for 22 to 72% of the time,
and nothing showed what the hosts waited for in the rest. On a pretraining run, "why was that step slow?" had no answer either, since nothing kept past steps.

## The options

| option | verdict |
|---|---|
| A trace of every frame | Not built. A host of that job handles tens of thousands of frames a step, so it can't be always on in bounded memory. |
| A state machine, told of every change in what a step waits for | Not built. It needs a hook at each place where a frame, an ack or a call changes that, and most of those are in the transport, which is about to be replaced. |
| Put down to the links the bytes over the NICs' estimated rate, and the rest to others | Not built. A wrong estimate was one of the faults that we were looking for. |
| **Sample what the steps wait for, as a profiler does** | Chosen. It only reads, and takes from the transport nothing but each NIC's bytes. |

A sample is taken on waking, before the turn's inputs, and stands for the time *before* it. The state is then the one in which the agent slept,
so a long wait is put down exactly, and no timer is needed. Whether a rank is in a call is not sampled but followed, since that costs one counter.
