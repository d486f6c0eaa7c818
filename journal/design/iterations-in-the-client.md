# Iterations in the client, PyTorch and the launcher

[transactions.md](transactions.md) has the protocol. This is what had to be decided around it, so that a real FSDP2 job survives. None of these
choices was close enough to build both sides, so the reasons are arguments, and the failures are those that tests showed.

## Moving the state

Replay's snapshot was packed into one shared segment, kept by two agents, and copied once more for Python: at least four copies of 1 GB.
Now it is one stream, cut into broadcasts of 8 MiB with four in flight.

| option | why not |
|---|---|
| a broadcast for each tensor | an optimizer has thousands of scalars, and one tensor may be 1 GB, which the agents would hold whole |
| one broadcast of everything | a whole copy in the donor, and in both agents |
| calling `load` piece by piece | an abort would leave the state half changed, which counts as a crash |

`test_a_large_state_is_not_copied_by_the_donor_and_only_once_by_the_newcomer` holds the donor and both agents to 200 MiB for 1 GiB, and the
newcomer to one copy more than that. Arrays take over the received memory. A `bytes` can't, so it is filled from the end while the source shrinks.

## What `comm.committed` says

At first it was the count that the agent knew. A rank that was restarted after the last commit then left `while comm.committed < n` at once, with
untrained weights and no error. Now the count moves only with the rank's own state, or with `Closed`.

## Another library inside a replica

The rule is that a replica's ranks bind to the oldest of their epochs, and run a doomed body to its end. We do less: they run a body only if all
are in the *same* attempt, and otherwise step back and enter again. It is a special case of the rule, and saves the doomed bodies. Three
things would hang if done in the obvious way:

- **Entering, then agreeing.** A rank that waits in Gloo for a paused neighbour may be dropped too, and asks to come back only by entering. Its neighbour
  would wait to enter for ever. So ranks meet in Gloo every 100 ms, whether or not they have entered.
- **Moving state, then agreeing.** A newcomer in epoch 5 waits for a donor that sits in Gloo with epoch 4, waiting for a neighbour that is sending to the
  newcomer's own neighbour, which sits in Gloo too. So they agree first, and once more after loading.
- **Trusting `it.committed`.** One rank may apply the last iteration while its neighbour is dropped and doesn't. So they agree after the vote as well.

The launcher is not told the replica's size. Restarting every replica as a whole would be simpler, but with Driftsum inside it destroys copies for nothing:
two replicas that each lose a different shard would lose the state. So a rank leaves a note when it first uses another library.

## DDP

DDP's first iterations are special: it rebuilds its buckets in a process's second one, by a broadcast. A replacement would make that call while the others
don't, and would have other buckets until then. So `Replica` turns DDP's collectives off, and averages in fixed buckets. `backward()` has to return with the
averages, since clipping is in the body. Our first callback for that ran before those in which FSDP2 makes its last gradients; it now queues itself again.

Initial weights are copied inside iteration 0, and not in the constructor. A call outside an iteration fails if any rank dies, and its survivors would
be left with different weights. Inside, an abort leaves each tensor some replica's, and the next attempt copies all again.

A replacement skips a set-up collective only if DDP's constructor or `distribute_tensor` is on the stack. Skipping every broadcast would hand a
broadcast seed or configuration back unchanged, with no error.

## The end of the job

Agents end 1.4 s after the last rank, and a restarted PyTorch process needs 5 s to reach `init`. Keeping agents for a minute would hold the port against the next
job, and might tell one of its ranks that it had finished. So the agent of the dead rank's host tells that host's launcher. A host that is lost whole in
the job's last seconds still waits for `timeout`.
