# What did the first whole run of the tests with formations find?

The launcher, the protocol and the client were rebuilt side by side, and each had run only the tests near it. The first run of all tests failed in nine ways.

| what failed | the cause | the fix |
|---|---|---|
| The fuzzer of a rank's messages | A wrong checksum now ends the agent on purpose | It goes on after that, and any panic is still a finding |
| A C program's launcher exited with 137, though its replacement had finished | The launcher judged an exit before it had read that the process had joined | It reads first |
| A rank that failed after its next `init` was not restarted | It counted as finished for good | It is restarted if its transactional job trains on |
| A relaunch with other seeds waited for the old job's `timeout` | Half of that mechanism had been deleted | Restored |
| Spares waited for a host whose ranks had failed after closing, in half of the runs | Its agent stopped offering before a formation could say that the job was over | It offers until there is a verdict |
| Spares waited for a host that was stopped just after its agent was killed | The new agent told only the view's agents, which were dead | It also tells whoever it last heard of the run from |
| Seed 2313 stalled | A spare kept its claim on a host that had booted again, while another place had nobody | A place's own host wins over a spare |
| Three explorations of the model of iterations hung | A view change now waits where it used to end the run, and that model has no formations | It may stop under the condition under which it could end. Mutations that those three had "caught" meanwhile showed nothing |
| One of 6,144 slowdowns started a plain job again | Its host's only NIC was dead for longer than `patience`, so that was right | The test counts only other restarts |

One more test counted the line about corrupt memory, which two threads could both write. Now only the first does.

The second run found two more:

| what failed | the cause | the fix |
|---|---|---|
| Seed 6694 stalled | A job's only host was drained before its rank had started. The spares waited for a rank to tell the settings | They give the places out by a guess at the settings, which nobody adopts |
| **A replacement had an earlier head's untrained weights** | `Replica` kept a weak reference to each earlier model. Once Python had collected an `nn.Sequential`, a heal left out its parts, though the script still used them. The test had passed by the collector's timing | A weak reference to each module |

**A wrong guess.** Excusing the model whenever a shard had no holder was not enough. The next view's cut may pass a commit that the survivors have prepared, and only that loses the shard.

**Not tried.** Requests for a view only grow, so a spare that moves to another place leaves its old claim behind, unless a rival has displaced it. No seed has shown one agent in two places, but nothing in
`Change::draft` forbids it.
