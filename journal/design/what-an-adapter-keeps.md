# What must an adapter keep of its framework?

Independent checks compared the adapters with the plain frameworks, and found some forty differences. Three rules cover most. Options below were reasoned about, unless they say that they ran.

## A call gives the job's result, or raises

`Team.for_script` and `Team.barrier` decide. An error still ends the processes that hold the state, so barriers raise only before training. Later, `wait_for_everyone(); save_model()` would lose the model to any kill.
Waiting for the replacement at a barrier of the set-up would be better than raising. But a replacement can make no call before its first iteration, and can't tell where the job is.
Raising for every broadcast whose source is out ran, and ended `trainer.test()` without rank 0: the adapter's own broadcast of the logger's version must be excused.

## All writes go through `files.publish`

- Exchanging two folders needs `renameat2`, which NFS lacks, and the folder may be a mount point or hold other checkpoints. A list of moves alone leaves other programs a mixture that loads. So old files are set aside first.
- They are renamed into the draft, not deleted. A paused writer's `unlink` could remove a later writer's file, but its rename fails once the draft is gone.
- Sending `save_model` through it ran, and hung a script that saves on rank 0 while the others wait in `dist.barrier()`. The writer now asks for 2 s, and then goes by the files' times, as a rank whose loop has raised does.
  Comparing steps instead would need a reader for each format, and a model's file has none.

## No rank gives up in another library on a mate that waits in Driftsum

A meeting of the replica after each result would keep TorchTitan's short timeout. But it costs several all-reduces in each step, and HSDP's waits are interleaved where no meeting fits. Raising the inner timeouts costs a step nothing.

## SIGTERM under Lightning

Lightning's `SIGTERMException` exits with 0, which tells the job that the rank has finished. Raising it also comes before the launcher's own save. So the adapter runs only the hooks, and then passes the signal on.

## A finished loop's weights

Refusing a replacement that is behind would lose the job with `max_missing=0`, and every resume. Making it no main process doesn't stop `if global_rank == 0`. So the weights are kept, for now in memory.
