# How does a job outlive its run?

**The problem.** A run that lost its quorum, or its last current member of a shard, was over, and so was the job, though live ranks held the whole model. An independent check
made 30 runs in which half of the hosts or all agents failed, and a copy of each shard lived. The state was lost in 28. The launchers also kept their own opinion of who was alive,
and acted on it against their agents. [The model of runs](../checking/the-model-of-runs.md) checks the rules that replace this, but a formation is one step there. This page is about making it a protocol.
The result is in [safety.md](../../crates/protocol/SAFETY.md#why-formations-are-safe).

## Where does a formation run?

| option | for | against |
|---|---|---|
| The agent exits, and its ranks start a new one with their offers. A sketch of 90 lines did this | Start-up is unchanged | Leaving is final, so an offer binds. A formation waits until every rank next enters. Pending votes are dropped |
| A second protocol beside start-up | | Two trees, two ways round dead paths |
| **Start-up's tree, kept beside the stalled run** | One mechanism for the first run and all later ones. The run may still recover by a view change | The two race, so consent has to be exact |

Epochs go on growing from run to run. So a connected rank sees a new run as a view change, and the client, the transport and the data path needed almost nothing.

## What if a plan fails half way?

The model lets a host that has consented simply stay out. In a real job that host would be lost for good whenever the old run recovered, as it does when a pause ends at the wrong moment.

- *Rejoin as a stranger* is unsafe: the plan may still start, and the host would then count on both sides.
- *Make everybody form again* needs the count to hold, which a run that goes on with a bare majority can't meet. And the offers change with every commit.
- **Return on proof that the plan can never start.** The run is frozen and not destroyed, so the return is like waking from a pause. The proof is the word of any host that the plan needs and that
  has passed it over. The plan's author is such a host once it has withdrawn, so the usual case takes one round trip.

A first draft gave each offer's version a single consent. But then each consent changes the offer, and the root plans again for ever. Generations are ballots instead, and an offer names its last consent only after a plan has been refused for it.

## When is the newest state on offer good enough?

The rule was: only if nothing newer can exist, and else only with `--restart-job`. The simulator and a check on real processes both met its cost at once. Two of three hosts boot, with `max_missing` 1, and the third
gets `StateLost` while it holds the newest state. The check had four such runs, and in one no rank had died: the agents of three spares had been killed, and counted as having forgotten.

**Wrong guess: that `StateLost` is the safe side.** Once nobody is absent, anything newer is dead, and the error only destroys the best state that there is. The job now goes on from it, with a warning.
Certainty still decides whether to *wait* for absent hosts. It was sharpened twice: half of the newest view's voters can vouch for it, and a host that has booted or died stops counting once the job has committed twice without it.
The first version also forgot that an evicted host may have trained on before it died.

## Does a plain job start again whenever it lacks a rank?

At first it did, under `--restart-job`. But a plain job with `replacements` on keeps its state in the survivors, and a pause of 30 s would then have cost all work since the checkpoint.
So it does only with `replacements` off, as under DDP, or once its quorum is lost for good.

## What the simulator found

Of the first 60 seeds of `outages`, 58 passed. The bugs in the code were all in liveness or in what the launcher is told:

| seen | cause |
|---|---|
| A hung rank of two was never named | Lateness needs a majority to wait, and one of two is none. For being hung, half will do |
| Two hung holders of a shard were both killed | Each launcher saw another holder. Now that one must be known to be waiting |
| The last copy was killed after all agents had died | A new agent took its launcher's guess at the settings for a plain job |
| A hung rank was never killed if the other holder shared its host | One list served both for killing a rank and for giving up a host |
| A spare never took the place of a dead host without members | No step waits for such a host, so nobody counted its silence |
| A plain job ran on without a rank that its launcher had given up | The view became affordable again before the others had looked. The fact now travels with the invitation |
| A wrongly evicted host caused ten view changes a second | Only it can refute its death, and nobody talks to the dead |
| Healthy ranks were dropped right after a formation | Their clocks had run through the stall |

## What is left

- A dead spare counts as absent until it is evicted, since it might have taken a place unseen. Four hosts allow one absent, so a dead spare and a dead host together stop a formation. View changes are not affected.
- Without launchers, a replacement at another address proves nothing of the last agent, so the operator has to evict that.
- The root holds every offer, and plans again at each change. That was not measured above the simulator's sizes.
- A host whose place a spare has taken keeps its ranks until a later commit. So a job that is stalled for another place can't use it.
- A rank that is paused or cut off until its job has finished now waits for `timeout`. An earlier check wanted its error within seconds, which rested on taking refused connections for the job's end.
  A firewall round a live job gives the same signs, so that deadline went with the others.
