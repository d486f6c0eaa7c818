# How a job knows its folder, and that it has it alone

**The problem.** A path stood for the folder, and a lock for its owner. Independent checks unmounted the one and broke the other, and jobs began at 0, deleted their checkpoints, or resumed another job's.

## A missing folder: deleted, or out of reach?

| option | verdict |
|---|---|
| Any trace of an earlier folder forbids a fresh start | `rm -r` and a new launch is how people start afresh. Not built |
| Never make the folder again under a live job | A purge of old files would take the mark, and the job could never save again. Not built |
| Hold a descriptor of the folder, and write through it | It goes stale when NFS is mounted again, and a restarted rank has none. Not built |
| Note the device | It differs among hosts and boots, and a bind mount has its parent's. Not built |
| **Note the mount point and the kind of file system** | Built. While that mount is there, a missing folder was deleted. Otherwise ranks wait, unless the path has the same mark and as many iterations |

A rank waits, and doesn't fail, since an outage of seconds would use up its restarts. Another file system of the same kind at the same point looks like a deletion.

## Another job: alive, or dead?

| option | verdict |
|---|---|
| Lock by name and token | `nolock` and `localflock` succeed and show nothing. And a server may keep a dead host's lock, which would refuse the requeued job. Not built |
| A record with a time of expiry | It needs a common clock. Not built |
| A token in the folder for each run, which fences all lower ones | A second launch that ends before its first save would fence the first for good. Not built |
| **Leases that a newcomer watches for 5 s** | Built. On one machine the process's id answers at once. The lock by name stays, since it covers a suspended job |

A lease can take a paused job for dead. So a newcomer makes its lease and then lists, and a writer renames and then looks for leases and later checkpoints: one sees the other. The job that has lost its folder trains on and reports each save as failed, since to end it would lose its state.

All of these files are empty or sparse, because a job must resume from a full disk.

## What may be deleted?

To delete only ancestors takes a record of each run's origin, and runs that form from live ranks never touch the folder. The rule built instead needs only the names: a whole checkpoint stays until two newer ones have as many iterations. No run then deletes more work than it has saved.

None of this has run on real NFS or Lustre.
