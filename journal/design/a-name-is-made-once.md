# A launch's name is made once

**Problem.** Each host's launcher derived the job's name from the hostfile and the command. So one command meant both "start a job" and "repair this host". Nine bugs came of that, and
seven fixes guessed which was meant: notes in /tmp, a hash of each variable, the session's number, lists of launchers to shun. Two stayed open, and both were wrong sums:
[two launches at once](../bugs/fixed/one-command-launched-twice-at-once.md), and [a second launch from another login](../bugs/fixed/second-launch-looks-like-a-repair.md).

| option | outcome |
|---|---|
| derive the name, and guess from notes | about 400 lines, and still mixes: half of each of two launches looks just like one whole launch |
| agree on a name as the job forms | an independent check's model mixes two launches in three steps, for the same reason |
| a name that each launcher draws | never mixes, but no hosts ever meet |
| **a name from whatever starts all launchers** | never mixes, and admits repairs. One command breaks: `--hostfile` on each host, outside Slurm, with no `DRIFTSUM_JOB` |

**`--via`** is there so that the safe way is also the shortest. Its choices:

- The token, the variables and the hostfile travel on standard input. `ssh -o SendEnv` needs the server's consent, and a command line is public.
- It sends all variables but a login's, as `srun` does. With a list of prefixes, as `mpirun -x` and DeepSpeed have, `LR=3 driftsum run …` would train with the default in silence.
- Each ssh inherits the starter's output and has a session of its own. Marking lines with their host would put the starter in the path of the log, and it is allowed to die.
- A repair names one host. The first idea was to run the printed line on all hosts, and let those that still run refuse. But typed after the job's end, that trains it again.

**Slurm's step was not enough.** A step's script may launch in a loop, which the notes used to keep apart. So the command is still part of a name that comes from Slurm, and a
launcher that is not itself Slurm's task leaves an empty file, by which a second launch of that command is refused. Numbering the launches of a step would keep such loops working,
but one host's retry would then meet the other hosts' next launch. Refusing every launcher that a script has started would need no file, but breaks `srun ./job.sh`.

**What is left to the user.** Two launches that are given the same `DRIFTSUM_JOB` are one launch. That is what a repair is.

**Hostfiles.** `host:2` was a port, and ran one rank where MPICH runs two. A port below 1024 is now refused. Skipping every unknown key would have read `slot=4` as one rank, and
counting every repeat would have turned a line that was pasted twice into one rank a host. So keys are skipped only beside a count, and repeats count only with no `-n`.
