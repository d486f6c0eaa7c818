"""Keeps a replica whose memory is faulty from publishing its state.

Ranks of the replicas that call `save_checkpoint` leave their digests in the writer's subfolder.
"""

import enum
from collections import defaultdict

MOST_VOTERS = 5


class Verdict(enum.IntEnum):
    """A save's is the greatest of its shards'."""

    UPHELD = 0
    OPEN = 1
    DISPUTED = 2
    """The job has two replicas, which differ. Nothing says which is sound."""
    OUTVOTED = 3


def name_of(shard: int, replica: int, digest: int | None, is_edited: bool) -> str:
    """A rank that has no digest to give abstains. `is_edited`: see `Contents`."""
    return f".vote-{shard}-{replica}-{'' if digest is None else f'{is_edited:d}{digest}'}"


def count(names: set[str]) -> int:
    return sum(it.startswith(".vote-") for it in names)


def verdict(names: set[str], writer: int, shards: int, voters: int) -> Verdict:
    votes: defaultdict[int, dict[int, str]] = defaultdict(dict)
    for _, shard, replica, digest in (it.split("-") for it in names if it.startswith(".vote-")):
        votes[int(shard)][int(replica)] = digest
    return max(_of_shard(votes[shard], writer, voters) for shard in range(shards))


def _of_shard(votes: dict[int, str], writer: int, voters: int) -> Verdict:
    own, digests = votes.get(writer), [it for it in votes.values() if it]
    if not own or digests.count(own) > 1:
        return Verdict.UPHELD
    if voters == len(digests) == 2:
        # A script may load the best weights on the writer alone, for a last save.
        return Verdict.DISPUTED if digests[0][0] == digests[1][0] else Verdict.UPHELD
    has_majority = any(2 * digests.count(it) > len(digests) > 2 for it in digests)
    return Verdict.OUTVOTED if has_majority else Verdict.OPEN
