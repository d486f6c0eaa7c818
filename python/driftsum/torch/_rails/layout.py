"""Finds the groups that can carry each other's bytes, and makes the native groups for that."""

import contextlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import timedelta

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import PrefixStore, Store
from torch.distributed.constants import default_pg_timeout

from driftsum.torch._rails.schedules import Native


@dataclass(frozen=True)
class Block:
    """Groups that lie alike on the same hosts, as one rank sees them."""

    across: list[int]
    """The ranks on this rank's rail, by host."""
    within: list[int]
    """The ranks on this rank's host, by rail."""
    mates: list[int]
    """The rails of this rank's own group."""
    ranks: list[int]
    """All ranks of the block, ascending."""


def find_block(
    rank: int, groups: Iterable[Sequence[int]], layout: Sequence[Sequence[int]]
) -> Block | str | None:
    """Gives the block, or why there is none, or nothing if the rank's group is on one host.

    `groups` are those of one mesh dimension, and `layout` has the ranks of each host.
    """
    home = {member: host for host, members in enumerate(layout) for member in members}
    distinct = sorted(set(map(tuple, groups)))
    own = next(group for group in distinct if rank in group)
    places = [home[member] for member in own]
    hosts = list(dict.fromkeys(places))
    if len(hosts) == 1:
        return None
    each = len(own) // len(hosts)
    if places != [host for host in hosts for _ in range(each)]:
        return "its ranks aren't spread over their hosts evenly and in order"
    alike = [group for group in distinct if [home[member] for member in group] == places]
    rails = [list(group[index::each]) for group in alike for index in range(each)]
    if len(rails) == 1:
        return "no other rank of this host works on this model with the same hosts"
    return Block(
        across=next(rail for rail in rails if rank in rail),
        within=[rail[hosts.index(home[rank])] for rail in rails],
        mates=[index for index, rail in enumerate(rails) if rail[0] in own],
        ranks=sorted(member for group in alike for member in group),
    )


def connect(
    store: Store,
    name: str,
    ranks: Sequence[int],
    rank: int,
    device_type: str,
    timeout: timedelta = default_pg_timeout,
) -> Native:
    """A group that only its own ranks make, and that `torch.distributed` doesn't list."""
    store = PrefixStore(f"{name} {ranks[0]}", store)
    place = store, ranks.index(rank), len(ranks)
    if device_type == "cpu":
        return dist.ProcessGroupGloo(*place, timeout)
    options = dist.ProcessGroupNCCL.Options()
    options._timeout = timeout
    group, kind = dist.ProcessGroup(*place), dist.ProcessGroup.BackendType.NCCL
    group._set_default_backend(kind)
    group._register_backend(torch.device("cuda"), kind, dist.ProcessGroupNCCL(*place, options))
    return group


def hang_up(group: Native) -> None:
    """Ends every wait in a native group, here and on the ranks that wait for this one."""
    if group.name() == "gloo":
        # Gloo's `abort` does nothing. But it closes all connections when a receive times out.
        for peer in set(range(group.size())) - {group.rank()}:
            with contextlib.suppress(RuntimeError):
                group.recv([torch.empty(1)], peer, 0).wait(timedelta(milliseconds=1))
    else:
        group.abort()
