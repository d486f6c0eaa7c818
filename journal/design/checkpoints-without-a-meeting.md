# Can a checkpoint be written without finding out who else is saving?

**The problem.** Roll calls, their leftovers, turns and the meeting in the folder take 750 lines, have two known issues, and make the protocol know a group's name. All exist because savers ask who else has come.

**The trial.** All ranks name the subfolder after the job's run, its commits and the folder. A rank writes its shard's part unless an earlier replica's rank has claimed that, and keeps renewing the claim in a file.
Shard 0's writer merges the parts' plans and publishes. No call is made with another rank. It needs two things of the client: the run's number, and a way to say "I am waiting" with no call open.

To repeat it, check out bed872c, remove `roll_call.py`, `leftovers.py` and `meeting.py` from `python/driftsum/torch/_checkpoint`, and apply `checkpoints-without-a-meeting.patch` from this folder.

| | roll calls | the trial |
|---|---|---|
| lines of Python | | 553 fewer. TorchTitan still needs the turns |
| the 77 tests of checkpoints | 75 pass, 2 are known issues | 50 pass. Both known issues are gone |
| a lone save by the first replica | waits 3 s | doesn't wait |
| a lone save in a body | refused | works |
| a rank's full disk | its replica raises at once | the others see only a missing part, after their limit, and blame the folder |
| hosts that don't share the folder | raises at once, and training goes on | raises after 30 s, and the ranks' next iteration timed out |
| a writer that is lost | known from the agent | guessed from 3 s without a renewed claim |
| a waiting rank | a small call every 0.1 s | five file operations a poll, two of which change the folder |

Of the 25 other failures, 13 are another outcome that seems as good, such as another replica's being the writer, 4 are tests that are tied to the old mechanism, and the 8 of a full disk, an unshared folder or a save by part of a replica are worse.
They were sorted by their messages, and the trial was not polished.

**Why it wasn't taken.** The 8 could be mended by passing errors through files, which is the meeting again. The last two rows can't. Claims are renewed through the file system that the checkpoint is loading, so a busy server looks like a dead writer,
and each takeover adds to its load. And by arithmetic, 16,384 waiting ranks that poll once a second change one NFS folder 33,000 times a second. The agents know exactly who is lost, at no cost to the disk.

**What would work better.** The trial shows that the leftovers exist only since a rank needs an open call to count as waiting. With the client's "I am waiting", and a call that can be taken back, roll calls could be far shorter.
