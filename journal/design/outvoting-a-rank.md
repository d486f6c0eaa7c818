# Must a replica that differs end the job?

Not if only its tensors' values differ, and a majority of three or more agrees. That rank resigns and is healed. The code is `torch/_replica/comparison.py`.

## The problem
`Replica` compares digests every 200 iterations. One flipped bit in one rank's weights gave all ranks `Diverged`, and so sent the job back to a checkpoint, though every other replica had the right state.
But the same comparison is what catches a script that trains its replicas apart, and that must not be healed for ever in silence.

## The rule, and what each part prevents
| a rank is outvoted only if | or else |
|---|---|
| at least two ranks, and most of those with a vote, have one digest | two replicas can't say which is right |
| ranks that were healed since the last agreement have no vote | a spoilt donor and its copy outvote the one right rank |
| nothing but the values of tensors and arrays differs | `if rank == 0: lower the rate` is undone, and the job exits with 0 |
| it wasn't outvoted in the last `compare_every` iterations, nor twice before | a rank that drifts in each iteration is healed for ever |

The attempt commits empty, and that rank raises in place of its `update`, which the library already treats as a crash. No process restarts. `wait_for_all` waits at least 10 s for such a rank.

Two things that were not built:
- To tell a script's write from a flipped bit by the tensor's version counter. `.data` bypasses that, so it would be a guess. So a script that changes one replica's weights *once* gets a warning and a heal, and no error.
- To compare before each checkpoint. One may therefore hold a flipped bit that is at most `compare_every` iterations old.

## Cost
While the replicas agree, a comparison makes the same two calls as before, one of them 8 bytes longer. One outvoting costs an empty attempt and a heal.
These are three runs of three replicas on one host, with AdamW, **in a debug build at a load of 64 on 32 cores**, so only the ratios mean anything.

| weights | median iteration | one with a comparison | the one with the outvoting |
|---|---|---|---|
| 9 kB | 16 to 19 ms | 21 to 48 ms | 131 to 177 ms |
| 34 MB | 168 to 200 ms | 154 to 386 ms | 844 to 956 ms |

The gradients that the spoilt rank gave since the last comparison stay in every replica's model.

*Wrong guess:* that the iteration's number says how long ago a rank was outvoted. A later `Replica` counts from 0 again, and the first run of this measurement ended in `Diverged`.
