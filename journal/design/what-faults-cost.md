# Counting what faults cost

**The problem.** A trial as an operator found that the metrics named a slow cable, but not the price of any fault. With one host dead, `missing_ranks` was 1
though a replica of 2 was idle. The status said "host 3 has gone", with no name or address, called a group `torch 9#1#7962604e`, and exited with 0.

None of the options below was measured. They were weighed by what they would change, under one rule: observing must alter no decision and no message between hosts.

## Who counts

| option | why not, or why |
|---|---|
| each rank counts its own loss, and a query adds them up | the largest loss is that of the dead, who count nothing |
| costs travel in the hosts' reports | a larger message, and a host that restarts still forgets |
| **each agent counts the whole job's loss, from the views** | chosen. Any survivor has the answer, and a query takes the maximum |

The ledger is in the agent and outside the protocol, where it sees only views, requests and notices. So the simulator's runs are unchanged.

A cause is counted only if it has a baseline. An aborted attempt is lost whole, and a heal is compared with the last ordinary iteration. A slow link has none:
the wait of a step during which a NIC was slow is mostly the step's ordinary price. So slowness shows only in the histogram. That has no label for the group,
since HSDP has a group for each shard, and each would need 19 series on each host.

## The name of a dead host

A view has addresses but no names, and forgets a host that has gone.

| option | why not, or why |
|---|---|
| names in the view | every view change would carry all of them, for the sake of a status |
| each host asks all others as it starts | traffic that grows with the square of the hosts, at the busiest moment |
| **remember the address from the last view, and the name from the last inquiry; else ask DNS** | chosen. It sends nothing. A host that joined after the death knows neither |

## Smaller choices

- The label is `job_name`. Prometheus sets `job` itself, and would rename ours to `exported_job`.
- `--json` still exits with 0, since programs already take any other code to mean that there is no answer.
- A group's name is part of its identity, so ranks that describe a group differently would wait for each other for ever. PyTorch allows that of `group_desc`.
  So only a `DeviceMesh`'s descriptions are used, which it derives from the dimensions' names.
