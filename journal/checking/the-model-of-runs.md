# The model of runs

**The problem.** The launchers' gossip decided when a job started again, and each of its fixes needed another. Before its replacement was built, its rules
had to be checked in every interleaving, and each rule shown to be needed.

**The model** is `testing/model/src/runs`. It has no network and no clock: any set of live hosts may act together at any moment. Hosts lose power and boot empty,
ranks die, and agents leave their run. It checks the rules, and not the code, which is the simulator's job.

| places + spares | shards | `max_missing` | views | faults | states | in CI |
|---|---|---|---|---|---|---|
| 2 + 1 | 1 | 1 | 4 | 3 | 110,697 | yes |
| 2 + 3 | 1 | 0 | 3 | 2 | 581,529 | yes |
| 2 + 1 | 2 | 0 | 4 | 2 | 850,980 | yes |
| 2 + 1 | 1 | 0 | 4 | 3 | 3,061,228 | yes |
| 3 + 0 | 1 | 1 | 3 | 2 | 1,251,581 | yes |
| 3 + 2 | 1 | 0 | 3 | 1 | 5,035,920 | yes |
| 4 + 0 | 2 | 2 | 3 | 1 | 873,967 | yes |
| 3 + 1 | 1 | 1 | 3 | 2 | 16,940,795 | `--ignored` |
| 3 + 2 | 1 | 2 | 3 | 1 | 18,474,880 | `--ignored` |
| 4 + 1 | 2 | 2 | 2 | 2 | 5,956,605 | `--ignored` |

None has a violation. Each of the ten mutants has one, and the test names the job and the kind. CI's part takes 36 s.

**Options.** The first draft had a search of its own. This one uses stateright, as the other models do, with the hosts' symmetry in the state's hash.
It finds the same number of states in all ten jobs, which is the evidence that the rewrite kept the meaning.

**A wrong guess.** "A run has formed, and a host is dead" seemed enough to show that the rules aren't safe merely by never forming one. It also held for two hosts with
`max_missing` 1, where no run may form without a host: the host had died *after* the formation. The property now looks at the formation itself.

**Names.** `tests/names.rs` tries four ways to name a launch. A name from the command mixes two launches, even if nobody may join late, and so does one that is agreed
at formation. Only a name that is made once both admits repairs and never mixes.
