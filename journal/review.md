# A review by a reader who wrote none of it

Read line by line: the protocol (but for parts of `health`), the agent, the handover, the client and its bindings, the
command line, the lab's checker and rank program, the simulator's checkers and driver, and every `unsafe` block. The rest
(the lab's fabric and reports, the simulator's network, the model, the fuzzers and most tests) was only searched for
length, repetition and leftovers. The start of a newcomer's groups was being rewritten meanwhile, and is not covered.

No file is over 500 lines and no function over 70. A search for repeated runs of lines found only the generated C header
and lists of fields. No way to a wrong, lost or doubled sum was found in a job of a supported size.

## What was wrong

| | now |
|---|---|
| `Handle::wait_into` deadlocked on a call that had ended, as after a timeout followed by `abort` or `rejoin`. It waited while holding the call's own lock. | It gives the call's error. The new test hangs on the old code. |
| Printing a `Pending` read its buffer while another thread might write to it: a data race in safe code. | It prints the step. |
| Nothing enforced the limit of 128 rows of 128 hosts. Beyond it, two hosts would have shared one bit of a set. | Such a job is refused at start-up. |
| Who had called a step was a third kind of bit set, and took in ranks that the group doesn't have. | It is membership's, with its check. |
| Two copies each of drawing random bytes and of the least shared size; some comments that were no longer true. | One each; corrected. |

## Changes to fault tests that their authors had judged wrong

| change | was the test wrong? | as strict? |
|---|---|---|
| Membership's seeded test restarts an agent whose seeds have all moved. | Yes: one live seed is required. | Yes. It applies only to an agent that has met nobody, and the assertions are the same. |
| The lab's rank program translates a group's rank numbers. | Yes: a report numbers ranks within its group. | Yes. The checker is unchanged. |
| The simulator lets a job start over once no agent remembers it. | Yes: nothing is on disk. | Not by itself: see below. |
| It restarts the dead if no live agent has seen the job start, and excuses an iteration that was lost with all its members. | Yes: the first view needs every rank, and nobody can finish such an iteration. | Yes. Each checks its condition. |
| A corner went from `max_missing` 1 to 0. | No, it passes either way. | It lost a case, so both run now. |
| The C test lets its restarted rank rejoin after `FellBehind`. | Yes: the others make steps without pause, and the history is bounded. | It no longer shows that one rejoin is enough. The rank must still get back in, with the right state. [Made strict again](tests-and-chance.md#two-tests-that-were-too-loose) since. |

The simulator's excuses were too generous in four ways:

- A lost quorum excused a job that was stuck while closing. But agents leave one by one then, so the excuse held as soon
  as half of them had gone.
- An agent that left too early counted as dead, and so could supply its own excuse. Now each exit needs a cause. The
  mutation `leave-without-asking` fails 31 of 500 seeds.
- A view's word that a group was lost was believed. Now none of the group's hosts may have survived.
- The corners accepted any ending. All but one, whose layout is random, must now finish.

It also let processes in at once, where an agent keeps them waiting while the job may be ending (`Node::welcomes`). It now
does the same. With all of this, `driftsum sim --seeds 0..12000` passed: 11,537 finished, 311 lost their quorum, 150 started
over and 2 lost the world. So the holes had hidden nothing in those seeds.

The lab's checker holds results to the five promises soundly. Its expectations let any pause excuse a dropped rank, however
brief, and any fault excuse a `Mismatch`. Neither does now.

## Known, and left as it is

- An agent without ranks ends 1.4 s after its last news of any, and a replacement that it keeps waiting is not such news.
  In a job of two hosts, a crash of one host's last rank while the other is silent for that long ends the run.
  (Since changed: it now [waits for up to a minute](rare-seeds.md#the-twelve-that-were-left).)
- A frame that was unacknowledged when its lane broke is sent again even if its step has ended, from an input that the rank
  may be changing. The receiver ignores it; at worst its checksum fails, and the lane is dialled again.
- When a call of several buckets fails, the lab checks only the last bucket's buffer.
- The lab's sandbox forks, and relies on its caller having one thread. Nothing checks that.
