# What a forked child sees

A child that saved a shared array or a borrowed result wrote a later step's sum, with no error. It must see the bytes of the moment of its fork, or fail loudly.
Most children are a data loader's workers, which read none of those bytes, and must stay cheap. Only the chosen options were built, and none was timed.

| for shared arrays | verdict |
|---|---|
| a private mapping, as before | it shows the parent's later writes |
| copy all | eight workers would each hold all gradient buckets |
| hide all | it breaks children that use a small array, as was promised |
| copy at the first touch, and compare with a checksum from the fork | each fork reads everything, and PyTorch's workers replace the handler that would copy |
| **copy the smallest up to 64 MiB, and hide the rest** | chosen |

The parent copies before it forks, so it need not wait for the child. The child's handler for SIGSEGV only names the cause: if another replaces it, the child still fails.

| for borrowed results | verdict |
|---|---|
| as for arrays | it would break workers that read a large broadcast, which never changes |
| keep the loan until a pipe closes | a child may close all its descriptors, and go on reading |
| **keep it until a file that the child has mapped can be sealed** | chosen; it ends at exit or `exec`, and covers grandchildren |

One hole is left: if the parent leaves the job *and* the child has closed its inherited descriptors, the agent may reuse the memory for the host's other ranks.
