# Whose bytes they are, after a timeout, a `close()` or a fork

An independent check of f7d8a68 found no wrong sum in 35 million results of the protocol, and three in the client, which no simulator drives.
`tests/test_late_results.py` and `tests/test_shared_memory.py` have tests that fail on that commit.

## A wait after `close()` gave 1000 for a sum of 3

A call timed out, and then completed, so its result waited in the agent's memory. The rank closed, and the agent used that room for another group.
A pipe, the *lease*, keeps a rank's results alive beyond its connection. But it was sent only for `borrow=True`, on the wrong guess that a
result which is copied is copied at once. `abort()` on one thread during another's copy had the same hole.

The lease is now every connection's first message. That costs two descriptors a rank, and removes a special case.

## A timeout that nobody saw lost a sum

Of two asynchronous calls, only the second was waited for, and a peer was later than `timeout`. The background thread timed the first out, and
held its result for a wait that never came. No error was raised, and the ranks differed.

The rule "after a timeout the array is the caller's again" is right only if the caller knows. So a call now records what its caller has been
told: nothing, that it is done, or the error. While that is nothing, the result is delivered as usual, and the background thread keeps reading.

| option | outcome |
|---|---|
| Always deliver. | It writes over an array that `done()` or a callback has given back. |
| Fail the next call instead. | The sum exists, and every other rank has it. |
| Check what the caller knows, and then copy. | Wrong in 5 of 68 fault runs: a wait reported the timeout during the copy. The status now changes first, under the lock that waits take. |
| One flag for "has been observed". | It misses Ctrl-C and Rust's `into_inner` on a call that the background thread has just timed out. Both give the array back. |

## A forked child changed its parent's contribution

`comm.empty` is a shared mapping, so a child's write to its "copy" reached the agent: 101 for a sum of 2.

| option | outcome |
|---|---|
| `MADV_DONTFORK` | The child crashes if it so much as reads the array. |
| Copy every shared array at each fork. | A true snapshot, but each of a data loader's workers would copy all gradients. |
| Map them copy-on-write in the child. | Chosen. One system call an array. The child may still see the parent's later writes, and the docs say so. |

## The 7,001st shared array sent its rank away

The agent bounds each rank's mappings, and the client didn't know. Now `empty` raises `OutOfMemory` at 7,000, and the agent allows 500 more for copies of
inputs. Two siblings turned up. Arrays that had been dropped still counted, because a new segment was attached before they were detached. And arrays
could use up `ulimit -n`, after which the rank couldn't receive a result's segment, and lost its agent.
