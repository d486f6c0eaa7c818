# `balance_rails` and `RailGroup` left survivors disagreeing after a crash, and their bits depended on the route

Status: fixed

**How it showed.** In a plain job, a rank was killed during a `RailGroup.all_reduce`. One survivor had the sum, and another an error.
With no crash at all, going round a slow NIC changed 27% of a sum's elements in their last bits, inside `Replica` too. A detour had also deadlocked after a kill.

**Cause.** [That path](../../design/the-native-path.md) left the bytes on NCCL or Gloo. Neither library commits a call, and each adds in an order that depends on
where an element lies in the tensor, which a detour changes.

**Fix.** The path is taken out, with its status line, its metric `rail_slow` and its alert. It was in no release, and its code is in commit 7aff0b9.
We did not try to mend it. That would take a commit after every call, only the schedule *pairs* (which is slower, and ends at 64 hosts), and a first run with NCCL.

**Test.** None is left to run: the names are gone from `driftsum.torch`, and the tests of the path went with them.

**Cost.** As at f7d8a68, Driftsum does nothing for clusters whose NICs are faster than an agent. The README sends those to NCCL again. The wire's version went up by one.

**Attempts to break it.** Read only. An independent check searched for the path's names, and found them nowhere outside the journal.
