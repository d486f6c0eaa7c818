# One owner of the gradients

**The problem.** An independent check got wrong weights, with no fault, from seven ordinary scripts (T8 to T11, T13, T14 and T16). In each, `Replica` had guessed before the body which gradients there would be, or had left some to another owner.

**The rule.** One list has the parameters of the model, and of the modules and optimizers in `state`. `Replica` hooks, clears and averages all of them, frozen or not. Any other reducer is off or refused.

After the buckets comes one small step, the *census*. It has two flags for each parameter, dense and sparse, and two for each replica, which say whether it is still in its body. Every further call follows from its result, so all replicas make the same ones.

| option | why not |
|---|---|
| Put every listed parameter in a bucket | A frozen base under LoRA, or an EMA, would be sent as zeros in every step |
| Let each rank bucket what has a gradient there | Ranks whose data take different branches would make different calls |
| Keep the flags at each bucket's end, as before | A parameter in no bucket has none, and reading them from a GPU waits for each bucket |
| Vote with a checksum of the gradients | It takes a pass over them in each step. The census tells the one case that keeps the contract, a skipped `backward()`. A body that changes the averages differently in each replica is still caught only by the comparison |

These were reasoned, and none was timed. The census has 8 bytes for each parameter and each replica.

**What we got wrong.** The first version still hung if a rank skipped `backward()` in one of a loop's first two bodies: the check of teachers made its call before that rank had sent its buckets. We also cleared all listed gradients after a loop, which broke a script that steps a second optimizer there. Only the first optimizer's are cleared then.
