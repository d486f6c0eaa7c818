# What the simulator found

The simulator was written beside the node, against its interface. Of the first 200 seeds, 32 failed, and 26 of those were
the simulator's own fault. After that, about 1 seed in 125 failed, then 1 in 4,000, then about 1 in 8,000. No seed ever
gave a wrong sum, but the first bug below gave one step two results. Most of the rest were hangs or livelocks in coming back.

A seed names a run only at one commit, since any change to a timer sends it elsewhere. So the regression tests keep a bug's
circumstances and run 150 timings of them, and `mutations/sim/undo-*` shows that they catch it. A † marks a fix that has no such patch.

| seed | what happened | fix |
|---|---|---|
| 4034 | The only host of a group died before any view had listed the group. Its replacement began at step 0 again, with other bits. | A group on no more than half of the hosts waits for a view that lists it. That costs one view change. |
| 4860 | A rank died and was restarted between two polls, and the new process got the old one's answer. | Queued notices are dropped when a rank joins. |
| 148 | With a `history` smaller than a step or two, a rank fell behind again after every rejoin: 160 views, and no end. | While somebody is catching up, and for the last iteration, the limit is at least 32 MiB or four results. |
| 1734 | A rank began an iteration without a gradient, and then the step stalled for lack of that very rank. | It withdraws, gets `FellBehind`, and rejoins. A restarted rank also waits until its last life is out of the view. |
| 4485 † | A skipped step was taken for an iteration's end, so a newcomer started in the middle of one. | Skipped steps know their place. |
| 85 | Hosts with half of the ranks were replaced, but the rest could not call them silent, so the replacements were never let in. | A majority of voters is enough for that. |
| 5130 | The only seed was replaced, and nobody knocked until a view change that needed it was over. | Knock while a change is stuck. |
| 5708 † | A rank came in the moment between an agent's deciding to exit and its doing so, and was never answered. | The decision can be taken back. |
| 7467, 33051 | A silent host could not be dropped because a rank was missing, and that rank could not come back until it was. | Ranks on their way back don't count against the limit. |
| 10826 † | Ranks that had applied were admitted 20 s late, and computed every step that they had missed while the job waited. | Answers to missed steps don't renew their patience. |
| 27622 † | An iteration's results died with their hosts, and newcomers were sent back to it for ever. | If none of its members is left either, they begin another. |
| 41656 | One of two members went silent. One of two is not "most", so the step was never held up. | Silent hosts' ranks don't count. |
| 24961 | A host without members died while it was relaying frames. Nobody had a reason to evict it. | A held-up step is a reason. |
| a corner | Each new lane made the peer hang up the last, which made this host dial again: 50,000 connections in 100 s, and 36 s for a step of 400 kB. | A lane is redialled no sooner than 100 ms after it opened. |

**The simulator's own mistakes.** It ended the program while some ranks had begun another round. It called a new run a
rival when every agent of the old one had died, or had never learned that it was in it. It expected progress from a view, or a start, whose
only witness was dead. And it took a new iteration for a misplaced one where the last was lost (27622).

**What was tried and dropped.** For 10826 the first fix let a member skip compute for iterations that were wholly past.
That broke the client's simple rule, that the lag reads 0 from the moment a rank applies, so the fix went into the agent.
The first fix for 5708 made a job of one host spin without end, and cost more time than any bug: the simulator bounds events
and outputs, but not a loop inside one call.

**Still open.** A rank that is catching up can't call a group that has no member left: it gets `FellBehind` each time.
An application that skips such calls along with its compute is not affected.

## The hangs among a million seeds

At `98f6668`, 62 of a million seeds broke `Progress`. Nineteen were read one by one, and the rest sorted by the signs in
their logs and by which fix let them pass. A seed that passes may only have been sent elsewhere by a changed timer.

| seeds | what happened | fix |
|---|---|---|
| 35972, 70827, 116125, 118642, 132469, 174237, 177511, 181534, 195331, 362609, 428771, 436152, 505623, 520842, 587252, 654276, 734746, 775256, 803331, 887689, 906419 † | A group had lost its members, and newcomers were sent for ever to a result of its that nobody kept. The fix for 27622 covered only the group's last iteration, and the world's can span several. | Such a group begins anew, whichever of its results is gone. |
| 66264, 66525, 123451, 196595, 313255, 633047, 711854, 772628, 788320, 790509, 815904, 880770, 909492 † | A peer's kernel took every letter, and then forgot the connection: the peer hung up behind a one-way cut, or paused and lost power. This host waited for receipts and wrote nothing more, so it never found out. | After 10 s, a dead path's lanes get an empty receipt at every look. |
| 29071, 116736, 126897, 150508, 304412, 429268, 484538, 763743, 788484 † | Newcomers waited for a silent host to say where a group stands. No step was held up, so nobody evicted it. In 126897 a rank that was joining a group didn't count as on its way back. | That wait is a reason to evict, and that rank counts. |
| 67363, 281386, 287870, 321174, 328208, 338174, 467923, 755158, 950338 † | With calls to several groups in flight, one group ran ahead of another that then needed a newcomer. The newcomer starts at the older call, but each group forgot its results by itself, even with a `history` of 1 GiB. | A group keeps its results back to the oldest call that a member waits on in another. |

The other nine, and what became of them, are on [the next page](rare-seeds.md#the-twelve-that-were-left).
