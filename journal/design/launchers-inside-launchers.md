# Whose variables to believe, and who shares an agent

An independent check read the code against Slurm, Kubernetes and other launchers. Three decisions came of it.

## A world of one must be uncontradicted

**Problem.** The first pair of variables in a fixed list was taken for the innermost launcher's. Under `mpirun -n 3` in a pod with `RANK=0 WORLD_SIZE=1`, each process summed alone: 1 for 3, with no error.
Only a world of one is silent, since any other wrong size makes ranks collide or never meet.

| option | outcome |
|---|---|
| another order of the list | any order is wrong for some nesting |
| believe the largest world | joins the independent tasks of `srun -n 8 torchrun --standalone` into one job |
| refuse every contradiction | also refuses `srun driftsum run -n 1`, and our own Slurm recipe with one rank and a spare |
| have `driftsum run` mark what it inherited | helps no other inner launcher |
| **refuse, unless the ancestors' environments show that the launcher of one is further in** | right in all of these. Where /proc can't tell, it refuses |

## One `srun` for each node

The step's id in the name kept such a job from forming. The first idea was to leave the step out whenever the rank doesn't come from Slurm. But then two steps that each spawn their own
ranks would share a name, and could be summed. It is left out only for a step of one node in a larger job, with fewer tasks than ranks, and with a master's address and port to go by.

## Ranks share an agent only if they would die together

**Problem.** The agent lived in the first rank's container, so that rank's clean exit gave the others `AgentLost`.

| option | outcome |
|---|---|
| replace the agent unnoticed | a plain job's steps and groups live in the agent |
| move the agent out of the container | it has no right to |
| **one agent for each PID namespace, control group and Slurm step** | chosen. It costs such jobs the sum within the machine, so `DRIFTSUM_HOST` still shares one |

Three things would have broken. Slurm gives each *task* a control group, which would have meant an agent for each rank, so that part of the path is cut. A fixed `DRIFTSUM_PORT` fits only one
agent, so the others take default ports. And a replacement from another login has another control group, but must come back through its old agent, which therefore also listens under a name for each rank.
Control groups were tested only as text: the tests make PID namespaces and steps.

## The Slurm recipe's first node

All output passed through its `srun`. Now each node writes a file, which the first copies into the job's log, so that log looks as before. Making all nodes wait for each other, to end an orphaned
job in every case, would hang a healthy one whose task was killed before it left its mark. So only the last to finish ends it, and only if Slurm has taken the first node off the job.

## The variables in full

The first row whose variables are both set is used.

| launcher | rank | world size |
|---|---|---|
| torchrun | `RANK` | `WORLD_SIZE` |
| Open MPI | `OMPI_COMM_WORLD_RANK` | `OMPI_COMM_WORLD_SIZE` |
| MPICH | `PMI_RANK` | `PMI_SIZE` |
| Slurm | `SLURM_PROCID` | `SLURM_STEP_NUM_TASKS`, else `SLURM_NTASKS` |

Slurm's node list is `SLURM_STEP_NODELIST`, else `SLURM_JOB_NODELIST`, else `SLURM_NODELIST`. Open MPI and MPICH name no hosts, so
a job of several needs `DRIFTSUM_SEEDS`.

Variables are inherited, so a process may have those of several launchers. **A world of one is refused** if another launcher's variables give more ranks, or a rank with no size,
as under `mpirun` in a pod that has `WORLD_SIZE=1`. It stands if the program itself passes `world_size=1`, or if the process's ancestors show that the launcher of one is the inner one, as in
`srun -n 8 driftsum run -n 1`. A program that a Slurm batch script of several tasks starts without `srun` is refused too.

Variables that Kubernetes makes for a Service named `driftsum` or `driftsum-…` are ignored.
