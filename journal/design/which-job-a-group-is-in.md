# Which job is a process group in, and how do its members find each other?

**The problem.** Reinforcement-learning trainers make one more group with their samplers, on a store of its own, through PyTorch's `_new_process_group_helper`.
Its list of ranks is empty, as the default group's is. The backend took that for "all ranks of the open job", and ignored the size, the rank and the store.
So two trainers and a sampler that added 1, 10 and 100 got 11, with no error. An independent check found it. A group's name in the library also came from PyTorch's,
which counts the groups that a process has made, so members that had made different ones never met.

## Which job

| option | outcome |
|---|---|
| refuse any group whose size or rank contradicts the job | not enough alone: a second job of the same size and rank passes |
| go by the list of ranks | a caller may pass `range(size)` with a store of its own, and that looks like a subgroup |
| **go by the store, and then check size and rank** | chosen. Gloo goes by the store too. A group is in the default group's job if it has ranks, and its store is that group's with prefixes |

Any other group starts a job of its own, as torchft's quorums already did, and the two now share that code. It takes only the token, the time limits and the machine's description
from the environment. Otherwise it would be transactional, or claim the trainers' ports.

The token stays the user's to give. Passing one through the store would spare that, but anybody who reaches a `TCPStore` can read it.

**A wrong guess.** Rank 0's address was the seed. On three hosts in network namespaces that failed in two of four layouts: where rank 0 had made the store as `localhost` or `0.0.0.0`,
its agent listened on loopback alone. Now every rank puts its address in the store, and the first that isn't loopback is the seed. All four pass.

## Which group

| a group is known by | outcome |
|---|---|
| PyTorch's name | differs between members after `new_group(..., use_local_synchronization=True)` |
| its ranks alone, counted by the library | the groups of present replicas are made on demand, so a replacement would count those differently |
| **its ranks in their order, and how many such came before; and its name, if the script chose that** | chosen |

For a store of its own the name still counts, since PyTorch makes it a prefix. Without that, two groups on one store could be mixed.

## Timeouts, and looks at the stack

The default group's timeout was the job's, so a world of 3 s made every subgroup's 3 s. Now it is for start-up and that group. Each call heeds the timeout in its options.
Those also say whether the call is synchronous, which replaced one look at the stack. A `send` has no options, so it counts as asynchronous.

The other looks go through `callers.py`, and ask only which of PyTorch's functions is calling. No argument tells of a mixed backend string, a mesh under construction, an explicit timeout of
30 minutes, the scatter of `distribute_tensor` or `SyncBatchNorm`'s calls. Wrapping those functions instead would miss callers that had imported them already.

Tests: `tests/backend/test_group_identity.py` and `test_call_options.py`.
