# A lab that needs no cleaning up

The lab makes hundreds of namespaces and links, and the library detaches its agents on purpose. Named namespaces and a
signal handler would leak all of that after SIGKILL, and two labs would need a scheme to keep their names apart.

So nothing has a name. The run lives in a process namespace whose first process dies with the command. The kernel then
kills the rest, and frees the networks and the scratch files with their last user. The same `unshare` with a user
namespace added makes it work without root. A test sends SIGINT and SIGKILL to a lab with a stopped, detached process in
it, and finds nothing left.

**Changing a link.** Faults that start a tool took hold up to 9 to 16 ms late for a slow path (`tc`, twice), 24 ms for a
partition (`nft`), and 40 to 67 ms for a reset (`ss`), on a busy machine. The reaction to be measured on a slow NIC is
10 ms, so that one change is a netlink message of the lab's own: 0.3 ms late on a calm machine, and up to 18 ms at a
load of 95. The floor uses the times at which changes really took hold.

**Delay.** Many kernels lack `netem`, the one used here included. Two tap devices and a delay line take the place of a
veth pair. They carry offloaded batches whole, so they cost little, and need no other package.

**Does it measure what a separate set-up measured?** Earlier hand-built runs of the same scenarios gave Gloo 512 ms and
1.91 times the floor in `late-rank`, and Open MPI 736 ms (its default) and 4,722 ms (its ring) in `slow-path`. The lab's
first runs gave 512 ms and 1.91, 730 ms, and 4,719 ms.
