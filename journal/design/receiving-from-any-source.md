# How can `recv` take any source, when a message is a step of a group of two?

A call binds a step for good, so a receiver can't call all its pairs and take back those that lose. An independent check met this in a server that takes whichever worker is first.

| option | verdict |
|---|---|
| each `send` also posts a small notice | every sender pays for a second call, and notices that nobody reads stay unanswered |
| the receiver asks senders to begin announcing | each sender needs a standing receive, which holds up closing and the end of every iteration |
| announce through PyTorch's store | a job that can take a replacement in has no store |
| the agent tells a rank when a step opens | state in the agent, which a view change, a rejoin and a new agent must each put right |
| **the rank asks the agent, again and again** | chosen. The sender's first frame has opened the step on the receiver's host already. Nothing is kept, and nothing changes between hosts |

Only the last was built. A wait asks again after an eighth of the time that it has lasted, and a thread asks every 2 ms while any such receive is open. Other messages pay one look into a dict.

## The rest of that kind

Twenty rare calls ran on both Gloo and Driftsum, on two ranks. Gloo refuses thirteen. These it takes:

| call | Driftsum before | now |
|---|---|---|
| `ProcessGroup.broadcast` of two tensors | **broadcast each, where Gloo copies `rootTensor` into all** | as Gloo |
| `allreduce` and `allgather` of two tensors | an error | as Gloo |
| `allreduce` of two tensors by `AVG` | an error | the same. Gloo gives 12 in one tensor and 24 in the other, for a mean of 6 |
| `merge_remote_group` | an error | a job of its own |
| `recv` into a larger tensor, or one of another type | `Mismatch` | the same. To know the size first, every receive would have to wait for its sender |
