# TorchTitan with replicas

**The problem.** A newcomer's trial asked whether a TorchTitan user could get `Replica` without patching the trainer, and the answer was no. The trial's own
subclass survived a kill, but had no checkpoints or validation, and replaced three of the trainer's methods at run time. Its replacement read and threw away
every batch since step 0, which after a month would take days.

The result is [`with_replicas`](../../docs/guide/frameworks.md#torchtitan-with-replicas). The options below were weighed by reading TorchTitan 0.4. Only the chosen ones were built.

## One world, or one for each replica

| option | |
|---|---|
| one `torch.distributed` world on Driftsum, with TorchTitan's replicate dimension as the replicas | TorchTitan's mesh has the pipeline dimension first, so a replica's ranks would not be consecutive. Its broadcast of the seed, its checkpoints and its sum of tokens all need every rank |
| **a world for each replica** | TorchTitan never learns of the others, so nothing of its own can wait for one that is out. Chosen |

The trial started a torchrun for each replica, in a shell loop, since torchrun's own restarts had Gloo dial the old processes. We use one `driftsum run`, and the
store that `Replica` already has for another library, which tells old processes from new. TorchTitan is pointed at it through torchrun's variables.
Starting `torch.distributed` ourselves would have been shorter, but TorchTitan then skips the rest of its set-up without a word, including a setting that its pipelines need.

## Where a loader goes on

| option | a replacement's cost | data |
|---|---|---|
| the batch follows from the step's number, as with `Batches` | reading everything since the start, since a packed stream can't seek | an absent replica's share is skipped |
| each rank saves its loader's state to a file, now and then | small | repeats what came after the file, and needs storage that a spare host sees |
| **all replicas know all places** | one `load_state_dict` | nothing is skipped or repeated. Chosen |

In each step a rank sends its loader's state to its peers, with its count of tokens. The update that the commit applies also moves the places of the replicas that were in it.
So the places are ordinary shared state: a heal carries them, the comparison of replicas covers them, and one replica can write a whole checkpoint while another is dead.
That costs two small all-reduces a step, and two more in a step that is logged. We have not timed them.

An aborted step keeps its batches in memory. Rewinding the loader would have been simpler, but every survivor would pay for a seek after every fault.

## The mean of means is not the mean

TorchTitan divides the loss by the number of valid tokens in its world. If each replica does that and the gradients are then averaged, a token in a replica with more padding
counts for more. The trial's subclass did so. Each replica now divides by the mean count of the replicas that are present. The test masks a different
number of labels in each batch, since with equal counts the mistake can't show.

## Smaller choices

- **`iterations`, not `run`.** `run` drops an error that follows an abort. But a rank that leaves a step halfway would leave its replica waiting in NCCL, and a restart is the better outcome.
- **Clipping is TorchTitan's own**, with its check that all is finite. A copy of its `Optim` that has no optimizer does both, in the body.
- **The replicas take turns at the last checkpoint.** We first had one writer, after `wait_for_all`, and guessed that its death would fail the job. Killing it showed otherwise: the launcher forgave it
  like any lost replica, and the job ended well without its result. When the writer left the job before it wrote, the launchers had not ended after two minutes. Now the others watch the folder, and step in.
- **Experts are refused.** TorchTitan moves their biases in a hook on the optimizer's step, from counts that it sums within its world. Those are buffers, which `Replica` doesn't compare, so the
  replicas would have drifted apart unnoticed. Supporting them means summing those counts across replicas in the body.

## Checked

`tests/frameworks/titan_replicas.py` has two replicas of four ranks, each over two hosts, as HSDP and as PP x FSDP. It compares them with plain TorchTitan, kills a rank,
checks each rank's batches against its stream, and resumes from a checkpoint that was written while a replica was out. NCCL and GPUs have never run.
