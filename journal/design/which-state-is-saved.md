# When `save` runs, and which state it writes

**The problem.** A pre-emption should keep the last commit. But only the program can give its state, and between two iterations it may have swapped other weights in, scaled them for an export, or found them bad.
Four fixes in a row moved the place of the last save (B7, Z3, SV1, SV5). Each trusted some *place* or some *way of ending*, and each had a program that broke it.

**The decision.** Trust what the program has shown. To enter an iteration is to say that the state is good. Any other save needs evidence that it writes that same state, and waits for the program's last word.

| the rank | the evidence | it saves |
|---|---|---|
| enters an iteration | it is about to train on that state | always |
| waits in a vote | nothing has run since its entry but the body | see [saving in a vote](saving-in-a-vote.md) |
| calls `save_now()` | the program says so | then |
| ends, and has committed since the notice | all bytes are those from right after `update` | at `close()`. Otherwise from a copy, once the exit code is 0 or 143 |
| is between a `Replica`'s loops, and can come no further or ends on a signal | the `Replica` has kept the state in which its last loop ended | that state |
| is anywhere else between iterations | none | never. After SIGTERM, a call that a silent host holds up fails, so that the program can come to its next entry |
| fails | none, and the state may be why | never |

No file is ever taken back, so no rank can delete what another has confirmed.

## What can't be done

The library sees a program's calls, its signals and its exit code. Each pair below agrees in all of them, and needs opposite answers.

| | one program | the other | we serve |
|---|---|---|---|
| Z3, PA3 | closes, or waits in a call, with its last commit's state | has scaled or swapped the weights since, against the rule | the second. The first makes commits again, unless it calls `save_now()` or catches the error |
| M3, Z5 | evaluates, and its handler would exit | waits for its handler's flag | the second if the scheduler signals the rank, and otherwise the first |
| K3 | raises because its data's disk is away | raises because its weights are bad | the second |

For the first pair, a fingerprint at *every* commit would tell. That runs `save` and reads the whole state in every step of every job, where `save` was never promised to run.

## A right answer before progress

We built the other answer for each of these bugs. Every one passed its reproducer, and lost the commits of its twin:

| the build | passes | and the twin keeps |
|---|---|---|
| `close()` excuses no block | SG5 | 21 of 22 commits |
| `close()` saves only with a fingerprint | Z3 | 0 of 20 |
| a call that a silent host holds up fails, and nothing saves in it | PA3 | 0 of 20 |
| a handler is put off without limit | M3 | 0 of 20 |
| the launcher passes its signal on to a busy rank | Z5 | 0 of 20 |

At first we kept the twins' commits, since they kept the documented rule. That was the wrong way round for the first three rows, which are now the product.
A lost commit is computed again, costs at most `checkpoint_every`, and one line of the program prevents it. A wrong checkpoint is silent, and for good.
With them went the fingerprint that parsed the state and learned which of its bytes change by themselves: 135 lines, and a second `save` for each commit after a notice. One CRC for each part is left.

We also weighed these, and built none:

- **Save only at an entry, with no CRC at all.** It deletes a little more, but every program that handles SIGTERM would lose its last commit, where an unchanged state is proof enough.
- **Keep a copy from each entry.** It is always right, and loses one commit at most. But it costs every step of every job 0.2 s a GB.
- **Take the CRC at every commit.** It serves both twins. But by arithmetic a pass over the state costs 1 to 2% of a step on CPUs, and far more if `save` copies from a GPU. That is hours in a week, to spare ten minutes in a rare pre-emption. A budget that is small enough would cover only toy states.

The third row's twin is a script that 0.2.0 served, so we looked again for a way to serve both. The only evidence is what `save` gave right after `update`, and that must be taken before anybody knows of a pre-emption.
A budget of 0.5% of the time would cover most jobs on CPUs. But `save` would then run in healthy jobs between `update` and the lines after the block. One that packs into the body's buffer, as in PA3 itself, would change what those lines log or decide.
That is a wrong answer with no fault, to spare at most `checkpoint_every` after two faults at once. So the loss stays, and `copies/uncaught_error_in_an_evaluation_saves_nothing.py` is expected to fail.

Four reproducers had such a twin, and lost their last commits with the new rule: SV5's two, Z5's and one of VW1's. Each now takes the upgrade step.

Other rules fail too:

- **Run the handler, and hold its `SystemExit` back.** The evaluation would go on after the program's cleanup, and the next entry would save whatever the handler has done to the weights. A program that idles would never run its `finally`. And `os._exit` can't be held.
- **Hold the handler back while the process uses the CPU.** A loop that computes until its flag is set would never end, and an evaluation that waits for a GPU or a server looks idle.
- **Save when a handler exits.** That is the very moment at which other weights are swapped in.
