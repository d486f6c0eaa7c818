# Can a killed rank's replacement have its imports done already?

**The problem.** With `max_missing` at 0, all wait for a killed rank's replacement. With a tiny state that took over 5 s: one was the launcher's pause, and nearly all the rest was Python's imports.

**The answer.** Once a rank of a transactional job has been in it for 10 s, its launcher starts its next process, which does the imports and waits. [The manual](../../docs/operate/launchers.md#standbys) has the rules.

## Where the time goes

`benchmarks/restart.py`: two ranks, a tiny model under `Replica` with AdamW, and iterations of 0.1 s. Old and new ran side by side, on 32 cores at a load of 60 to 70. Each row has four kills. The times are seconds since the kill.

| | the script's imports are done | the optimizer is built | `Replica` is made | the first body begins | the kill's cost |
|---|---|---|---|---|---|
| 22c44a5d | 3.2 to 4.2 | 4.9 to 5.6 | 5.2 to 5.9 | 5.2 to 6.0 | 5.74, 5.23, 6.00, 5.35 |
| no pause, and a cold start | 2.0 to 3.4 | 3.9 to 6.3 | 4.3 to 6.8 | 4.4 to 6.9 | 4.46, 4.74, 6.92, 4.34 |
| and a standby with the first imports | 0.07 to 0.16 | 1.5 to 2.7 | 2.0 to 3.0 | 2.1 to 3.1 | 3.15, 2.06, 2.41, 2.15 |
| **and the later imports** | 0.11 to 0.17 | 0.11 to 0.17 | 0.12 to 0.19 | 0.15 to 0.35 | **0.18, 0.30, 0.36, 0.16** |

So the pause was 1 s, the first imports 2 s, `torch._dynamo` 1.5 s, which an optimizer imports as it is built, and `Replica`'s own modules 0.3 s.
The limit is the time to end the dead process, change the view and heal. Of the 0.1 s before the script's first line, I did not split the dead process's exit from the standby's check of its files.

| another job | 22c44a5d | now |
|---|---|---|
| Transformers' `Trainer` with a tiny GPT-2, from the kill to the second commit after it; one kill each, with the same weights at step 700 | 8.3 s | 1.0 s |
| 1 GB of state (`--width 9000`, with fewer iterations between kills): `Replica` is made after | 5.6, 4.9 s | 0.76, 0.77 s |
| the same: the kill's cost | 10.7, 9.1 s | 5.4, 9.4 s |

With 1 GB, the rest is the heal and the first iteration. Those took 3 to 9 s beside that load, which hid the gain in one of the two kills.

## How does it wait without looking like a rank?

Operators, their scripts and about 25 of our test harnesses find ranks in `/proc`, by `DRIFTSUM_RANK` or the command line. They would kill or pause a standby in place of its rank.

| option | verdict |
|---|---|
| The rank's own command and variables, held by a `sitecustomize` | Built first: [the patch](a-warm-standby.patch), with kills of 2.08, 3.13 and 3.53 s against 6.27, 7.06 and 7.12. It looks like a rank. If the hook isn't imported, the script runs beside its rank. And a killed launcher leaves the hook's folder behind |
| The same, but the hook blanks both in `/proc` | It still looks like a rank while Python starts. Not built |
| Fork the standby from the rank, after its imports | It needs no processor time and little memory. But it changes every healthy start, and shares NumPy's seed and the hash seed with its parent. Not built |
| **`python -S -` with filler, which is overwritten as it takes over** | Built. The script isn't named, so nothing can run it early, and there is no file to leave behind. No harness had to change |

`/proc` reads a process's command line and variables from its stack, so the process can change them, but not their length. The launcher therefore pads both to the exact length.
`-S` puts `site` off until the variables are set, since a `.pth` file or a `sitecustomize` may read the rank. The standby then clears that flag, or `multiprocessing` would pass it on.

The price is that we run the script in Python's place. A test compares a cold process with a promoted one: `__main__`, `sys`, variables, descriptors, signals, `/proc` and tracebacks. It has passed on Python 3.10, 3.11 and 3.13, but 3.10's tracebacks have one more line.

## What does it import?

| option | verdict |
|---|---|
| All that the live rank has imported | A script may patch a function of Transformers before a model's module copies it by `from ... import`. The replacement would then train with the unpatched one, in silence. Not built |
| Any package | Some take a GPU or a port as they are imported. So there is a list, and a standby that finds a GPU open ends itself. That has not been tried on a GPU |
| Run the script up to `init` | Its first lines may truncate a log, or load a checkpoint that is stale by the time that it is needed |
| **The leading imports, in order** | Built. It reads the script's own modules to find them, and stops at the first line that could matter to a later import |
| **And `torch._dynamo` and `Replica`, on evidence** | Built. They read variables such as `TORCHDYNAMO_VERBOSE` as they are imported. So `Replica` leaves its process's variables in a memfd, and the standby keeps those imports only if the live rank has changed the same ones as it has itself |
| Hide the later imports, and check the variables when the script asks for them | It needs nothing from the rank. But an import can't be undone, so a mismatch would have to kill a running script. Not built |
| One standby for each host | Imports may read the rank, and a host's ranks often die together |

## When is there no pause?

A process that has been in its job for 10 s is replaced at once, and any other after a second. So a rank that keeps failing backs off as before.
A replica with another library inside keeps the second, in which its old processes are killed. It does get standbys: with Gloo inside, seven kills each restarted just the replica's two ranks. Training had made three more commits after 2.4 to 2.8 s with the replica on one host, and 4.4 to 5.2 s on two.

A standby that exits before it has begun the script counts as no restart, and the rank starts cold. So the launcher may release one that is still importing, or has just been killed.

## Wrong guesses

- The standby first compared the rank's variables with its own as they were after `site`. A `sitecustomize` that set one then cost it the later imports. The test found that.
- It first took any change of a folder on `sys.path` for new code. With `PYTHONPATH=.`, each new log would have made the restart cold.

## What is left

- A shell script, a wrapper named `python`, a move to a spare and a restart of the whole job still start cold.
- A script that sets any variable after its first imports, even one that nothing reads there, loses the later imports.
- The later imports don't see what the script patches before them, or a variable that only a restarted rank sets.
- On a GPU, a restart also pays for CUDA's start and for compiling. Neither has been timed.
