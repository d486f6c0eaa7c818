# Freeing groups

Nothing was ever freed. A program with a new tag for each message was ejected at the 16,384th with "This is a bug in its client", and so was any other
rank of its host that then made a group. Every view also listed every group that had ever made a step.

The difficulty is a group's count of steps. It is what pairs one rank's call with another's, so all hosts must forget it at the same point.
And a tag is a name that either end may use again at any time, while frames of its last use may still be on their way.

| option | why not |
|---|---|
| Each host forgets an idle group by itself | One counts from 0 and the other from 5. Or a repeated frame of the old step 0 is added to the new one. |
| A closing step in the group | Whoever forgets first can no longer report for it in a view change. It also needs names that never come back, and tags do. |
| Keep only each freed group's count | It still grows, and a report needs the group's ranks too. |
| Hash tags onto a fixed number of groups | Messages with different tags could no longer pass each other. |
| **Forget at a view change** | Chosen. It is already a point that all hosts agree on, and its epoch already shuts out late messages. |

Only the last was built. A report gains one bit a group, and [safety.md](../../crates/protocol/SAFETY.md#why-it-is-safe) has the argument. A host with many unused groups asks for a view change.

The client has no destructor for a group, which would take the session's lock wherever Python's collector ran. Only making a group can add to them, so that is when
it frees the unused ones. It also joins a group at the first call: a loop can make groups far faster than view changes can forget them.

## Figures

Two ranks on one host, 600,000 calls of 32 bytes, on a busy 32-core machine. So the times are rough.

| | a call | the worst | the agent's memory after 150,000 | after 600,000 |
|---|---|---|---|---|
| one tag | 35 µs | 12 ms | 7 MB | 7 MB |
| a new tag each time | 75 µs | 25 ms | 17 MB | 18 MB |
| a new group each time | 71 µs | 23 ms | 17 MB | 17 MB |

The rank stayed within 27 to 29 MB.

## How it is checked

In half of the simulator's seeds, ranks now join a group for each call and leave it as soon as none is in flight. **That changes the workload of half of all old seeds,
regression cases included,** to a harsher one. Of 8,000 training loops, 402 forgot a group, and in 132 a call was made between the wedge and the view and had to be
numbered again. `driftsum sim --seeds 1000000000..1000008000 --marks` gives such counts.

## What is left

- A rank keeps a count for each distinct name that it has given to `group`, in about 30 bytes. Ranks drop a group at different times, so they couldn't agree on when to forget it. Tags have no such count.
- A job that can't change its view, having lost its quorum, forgets nothing. Nor does a transactional job within one iteration.
- A view change's reports name every group with a step, and are limited to 64 MB, or some 250,000 groups. A job with more than that in use at once can't change its view. That is not new, but now a healthy job may ask for one.

## The limits that a user may meet

A group is freed some time after nothing refers to it and its calls have ended; one of PyTorch's also needs `dist.destroy_process_group(group)`. Only a count of the groups made under each list of ranks and
name stays, in about 30 bytes. Agents forget freed groups at the next view change, and ask for one when a host has 2,048 of them (fewer
beyond 32 hosts, down to 256). That drops nobody, and in a transactional job it waits for a commit. But like any view change it needs a quorum, and waits for a
silent host that the job can't do without. A host can have 65,000 groups at once, the freed but unforgotten among them.

A message's tag that is idle while many others are used may be freed, and its reports then count steps from 0 again.
