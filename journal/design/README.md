# Design decisions

## The core

| page | the question |
|---|---|
| [related-work](related-work.md) | What do other systems do, and what did we borrow? |
| [no-schedule](no-schedule.md) | Why not compute a better schedule around the stragglers? |
| [fixed-order-of-the-sum](fixed-order-of-the-sum.md) | Why is the order of additions fixed? |
| [why-an-agent](why-an-agent.md) | Why does each host have a process of its own? |
| [routes](routes.md) | How do all collectives share one data path, and move only the bytes that they need? |
| [commit-and-void-steps](commit-and-void-steps.md) | How does a step commit, or fail everywhere, with no leader? |
| [memory-is-a-budget](memory-is-a-budget.md) | How is what waits for a late rank bounded, with no worst case to reserve? |

## Slow links

| page | the question |
|---|---|
| [the-native-path](the-native-path.md) | How can a slow NIC be avoided at NCCL's own speed? |
| [finding-the-nics](finding-the-nics.md) | Which NICs does a job use if nobody says, and which talks to which? |
| [one-rule](one-rule.md) | Which duties does a slow host give up, and when? |
| [moving-the-top-row](moving-the-top-row.md) | How does a rack behind a slow uplink carry less? |
| [drawn-scenarios](drawn-scenarios.md) | Where do drawn scenarios lose their time, and how much of that could any schedule save? |
| [real-machines](real-machines.md) | How do the lab and the simulator show starved hosts, bonds and spines, and where do the two still differ? |
| [ways](ways.md) | What if each direction of each connection is measured, scheduled and replaced by itself? A prototype, with its patch. |
| [slow-paths-in-small-groups](slow-paths-in-small-groups.md) | How is a slow path noticed with one or two peers, and who relays? |
| [the-gate](the-gate.md) | How does CI notice a loss of speed, with no timed test? |
| [first-step-and-shallow-queues](first-step-and-shallow-queues.md) | How do frames find their size in a first step? What was first tried for shallow switch queues? |
| [shallow-queues](shallow-queues.md) | Where does the time go under shallow switch queues, and why is one socket option all that is left? |
| [first-calls](first-calls.md) | Why was a first call slow, and when does it get its pages now? |
| [one-controller](one-controller.md) | Which congestion controller: a queue budget, a delay target, or credits? |
| [rows-follow-racks](rows-follow-racks.md) | How does traffic stay off oversubscribed uplinks? |
| [the-worst-steps](the-worst-steps.md) | Why do single steps take several floors? |
| [late-ranks](late-ranks.md) | Where does the time go when ranks are late on many hosts? |
| [windows](windows.md) | How much should a lane keep in flight? |
| [frame-size](frame-size.md) | How large should a frame be? |
| [measuring-speed](measuring-speed.md) | How does a host know that it is slow? |
| [slow-paths](slow-paths.md) | How do frames get round a slow or dead path? |
| [stalled-lanes](stalled-lanes.md) | What ends a lane that is stuck while its TCP is healthy? |
| [one-scheduler](one-scheduler.md) | What is sent next, with many calls in flight? |
| [very-fast-networks](very-fast-networks.md) | What changes when a step lasts a few milliseconds? |
| [telling-the-operator](telling-the-operator.md) | When is the evidence good enough to name a bad cable? |
| [the-record-of-steps](the-record-of-steps.md) | Where did a step's time go, and which rank holds a sharded job up? |
| [what-faults-cost](what-faults-cost.md) | Who counts the time that a fault costs, and how is a dead host named? |
| [naming-a-slow-nic](naming-a-slow-nic.md) | How is a slow or lossy NIC told from an idle one, and from busy processors? |
| [naming-a-slow-path](naming-a-slow-path.md) | How is a slow path told from busy processors? |
| [one-order](one-order.md) | In what order should a host's frames leave, and who does the sums, when hosts differ and NICs flap? |
| [lossless](lossless.md) | Which lossless coders pay, and when? |
| [sites](sites.md) | How does a job cross between distant sites? |
| [measurements-that-stick](measurements-that-stick.md) | How can a wrong measurement be kept from setting everyone's pace? |
| [recovering-nics](recovering-nics.md) | How does a slow NIC show that it has recovered? |
| [ways-to-a-peer](ways-to-a-peer.md) | How does a job start behind NAT, on one subnet, or on a path with the wrong MTU? |
| [checking-a-network](checking-a-network.md) | How does `driftsum check` name a bad NIC, and no good one? |
| [nccl-plugin](nccl-plugin.md) | How can NCCL's own traffic go round a slow NIC? |

## Processors and memory

| page | the question |
|---|---|
| [lanes](lanes.md) | What do framing and the event loop cost a packet? |
| [fast-links](fast-links.md) | What limits an agent when the links don't? |
| [worker-threads](worker-threads.md) | How does an agent use many cores and connections? |
| [busy-is-not-slow](busy-is-not-slow.md) | Why does each frame get its own ack, and how is a busy host told from a slow one? |
| [short-of-processors](short-of-processors.md) | What helps when many hosts share few processors? |
| [processor-runs](../measurements/processor-runs.md) | The log of every run behind those two. |
| [the-callers-buffer](the-callers-buffer.md) | How can copies overlap the network, and an error still leave the buffer unchanged? |
| [pacing-the-copy](pacing-the-copy.md) | Why is an input copied slowly? |
| [the-last-copy](the-last-copy.md) | Why does PyTorch still copy a bucket's result, and what else was left of processor time? |
| [the-ranks-side](the-ranks-side.md) | What do a rank's copies, page faults and wake-ups cost? |
| [idle-spells](idle-spells.md) | Why did an agent hang, or grow, after two idle minutes? |
| [whose-bytes](whose-bytes.md) | Whose is an array after a timeout, a `close()` or a fork? |
| [rdma](rdma.md) | How was an RDMA transport built without the hardware? |
| [one-pass](one-pass.md) | How few times can a sum touch its bytes, with every CRC kept? |
| [cost-of-a-byte](cost-of-a-byte.md) | What does a byte still cost in the agent? |
| [cost-of-a-frame](cost-of-a-frame.md) | Where does a sharded step lose its time on real processes? |
| [results-in-place](results-in-place.md) | Should the agent write a result straight into the rank's array? |
| [frames-in-a-stream](frames-in-a-stream.md) | How large are the frames of many calls at a time? |
| [results-that-land](results-that-land.md) | Who stores a result, when does a socket borrow pages, and how fast is bare TCP really? |
| [small-calls](small-calls.md) | How can a small call take less time than Gloo's, although it commits? |
| [the-client-as-a-machine](the-client-as-a-machine.md) | How can the client's rules be tested without processes? |

## Membership and recovery

| page | the question |
|---|---|
| [start-up-tree](start-up-tree.md) | How do thousands of hosts find each other? |
| [agreeing-on-views](agreeing-on-views.md) | How is a view chosen with no coordinator? |
| [silence-in-rounds](silence-in-rounds.md) | How is a silent host told from a bad link, and would a check notice a slow answer? It replaces [roll-calls](../superseded/roll-calls.md). |
| [the-last-open-seeds](the-last-open-seeds.md) | What was behind the eight seeds of ten million that still failed: a storm of copies, and jobs that end without a quorum. |
| [frozen-ranks](frozen-ranks.md) | When does waiting excuse a late rank, and why do hung replicas go together? |
| [freeing-groups](freeing-groups.md) | How is a group forgotten, when its name may come back? |
| [transactions](transactions.md) | Why are iterations transactions, and what does a fault cost? |
| [iterations-in-the-client](iterations-in-the-client.md) | What must the client, PyTorch and the launcher add to that? |
| [which-job-a-rank-joins](which-job-a-rank-joins.md) | How are jobs on the same hosts kept apart? |
| [a-rank-that-will-not-return](a-rank-that-will-not-return.md) | When should a step stop waiting for a replacement? |
| [formations](formations.md) | How does a job outlive its run? |
| [electors-and-lineages](electors-and-lineages.md) | Who counts when a run forms, and which of two runs is the newer? |
| [what-a-rank-keeps](what-a-rank-keeps.md) | What does a rank keep when its agent or its run ends? |
| [a-vote-is-not-the-callers](a-vote-is-not-the-callers.md) | What ends the wait for a vote's outcome? |
| [only-an-exit-code-finishes](only-an-exit-code-finishes.md) | When do peers hear that a rank has closed? |
| [a-launcher-without-opinions](a-launcher-without-opinions.md) | What does a launcher decide, and when is a hung rank killed? It supersedes a-launcher-that-lasts |
| [a-name-is-made-once](a-name-is-made-once.md) | How is a second launch told from a repair? |
| [launchers-inside-launchers](launchers-inside-launchers.md) | Whose variables does a rank believe, and which ranks share an agent? |
| [starting-with-a-dead-nic](starting-with-a-dead-nic.md) | How do hosts meet if the hostfile's address is dead? |
| [the-operators-word](the-operators-word.md) | How does an operator see what a job waits for, and end the wait? |
| [corruption](corruption.md) | How can a flipped bit become a crash, and what does that cost? |
| [half-of-a-plain-job](half-of-a-plain-job.md) | What does a plain job do once half of its agents have died? |
| [control-traffic](control-traffic.md) | Why did control traffic swamp a huge job, and what bounds it now? |
| [a-short-limit-for-silence](a-short-limit-for-silence.md) | Can a silent host be left out after 2 s, without evicting live ones? |
| [watching-all-the-time](watching-all-the-time.md) | How can a host that freezes while all compute cost nothing, and a short pause stay free? |
| [followers](followers.md) | How can a late replica miss an iteration, and return with no heal? It replays records of the updates that it has missed, and is left out after a fraction of an iteration. |
| [followers-feed](followers-feed.md) | How do records and snapshots reach a follower at the link's speed, and what is kept for it? |
| [followers-hooks](followers-hooks.md) | What must a program give, so that its replicas can follow? |
| [a-warm-standby](a-warm-standby.md) | Can a killed rank's replacement have its imports done already, and be no different from a cold start? |
| [a-crash-keeps-the-step](a-crash-keeps-the-step.md) | Must a view change throw the open step away? |
| [repeat-the-sums](repeat-the-sums.md) | When may an attempt go on in the next view? |
| [automatic-checkpoints](automatic-checkpoints.md) | How a job saves itself, and resumes |
| [whose-checkpoint](whose-checkpoint.md) | Which of two runs has saved later, and which program may resume? |
| [the-folder-as-a-fence](the-folder-as-a-fence.md) | What can a shared folder do against a false `evict` or `--new`? |
| [knowing-the-folder](knowing-the-folder.md) | How does a job tell a lost mount from a new folder, and a live rival from a dead one? |
| [keeping-the-last-copy](keeping-the-last-copy.md) | When may a timeout, an error or a signal end a rank that holds the state? |
| [saving-in-a-vote](saving-in-a-vote.md) | How does a pre-empted rank save while its vote may yet commit? |
| [which-state-is-saved](which-state-is-saved.md) | When may `save` run elsewhere than at an entry, and what can no rule tell apart? |
| [leaving-on-purpose](leaving-on-purpose.md) | How does a host leave a job without costing it an attempt or a commit? |
| [starting-short](starting-short.md) | How does a job start with the hosts that are there, grow and shrink? |
| [checking-formations](checking-formations.md) | How can the simulator check a job that has several runs? |
| [what-a-fault-costs](what-a-fault-costs.md) | Where does the time go in the soak and in a heal? |

## PyTorch

| page | the question |
|---|---|
| [pytorch-backend](pytorch-backend.md) | Why is the backend in Python, and why isn't `Replica` built on DDP? |
| [pytorch-overlap](pytorch-overlap.md) | How well do sums overlap with `backward()`? |
| [replica-is-never-silently-wrong](replica-is-never-silently-wrong.md) | Which habits of a script broke `Replica`, and what guards against the next? |
| [one-owner-of-the-gradients](one-owner-of-the-gradients.md) | How does `Replica` learn which gradients a body has made? |
| [ctrl-c-in-backward](ctrl-c-in-backward.md) | How does Ctrl-C end a wait inside C++? |
| [frameworks](frameworks.md) | What did TorchTitan, torchft and the profiler need? |
| [titan-with-replicas](titan-with-replicas.md) | How does TorchTitan survive a crash, and where does a replacement's loader go on? |
| [a-contract-in-place-of-guesses](a-contract-in-place-of-guesses.md) | Should the PyTorch layer guess what a script means, or state a contract? |
| [rewinding](rewinding.md) | Should a fault restart all ranks, by the framework's resume or from a copy of their memory? |
| [a-kill-at-a-break](a-kill-at-a-break.md) | What follows when a rank is killed in the iteration of a `break`? |
| [replays-and-hooks](replays-and-hooks.md) | What does a script see outside its bodies, after a fault? |
| [phases-under-accelerate](phases-under-accelerate.md) | Which call of `epochs` goes on from a checkpoint? |
| [outvoting-a-rank](outvoting-a-rank.md) | Must a replica that differs end the job? |
| [which-job-a-group-is-in](which-job-a-group-is-in.md) | Which job is a process group in, and how do its members find each other? |
| [a-gather-while-a-replica-is-out](a-gather-while-a-replica-is-out.md) | What does a gather give while a replica is out? |
| [checkpoints-that-load](checkpoints-that-load.md) | How does a save know that it will load, now and in later versions? |
| [checkpoints-without-a-meeting](checkpoints-without-a-meeting.md) | Can a checkpoint be written without finding out who else is saving? |
| [a-thin-backend](a-thin-backend.md) | How can the backend do without a thread for each operation? |
| [frameworks-through-crashes](frameworks-through-crashes.md) | How do the Trainer, Accelerate and Lightning survive a lost rank in their own loops? |
| [receiving-from-any-source](receiving-from-any-source.md) | How can `recv` take any source, when a message is a step of a group of two? |
| [saves-without-a-meeting](saves-without-a-meeting.md) | `save_checkpoint` without a collective |
| [hsdp-overlap](hsdp-overlap.md) | How can HSDP's sums run beside backward? |

## Security and the code base

| page | the question |
|---|---|
| [noise-and-encryption](noise-and-encryption.md) | Which handshake, and what does encryption cost? |
| [what-to-take-on-trust](what-to-take-on-trust.md) | How much may a peer make an agent allocate? |
| [what-a-forked-child-sees](what-a-forked-child-sees.md) | How does a child keep the bytes of its fork, cheaply? |
| [guarding-the-wire](guarding-the-wire.md) | What stops two versions from misreading each other? |
| [libraries](libraries.md) | Which hand-written parts gave way to libraries? |
| [restructuring-the-protocol](restructuring-the-protocol.md) | How did `Node` become wiring, and how do we know that nothing changed? |
| [packaging](packaging.md) | How are the wheel and the site built? |
| [what-an-adapter-keeps](what-an-adapter-keeps.md) | What must an adapter keep of its framework? |
| [tied-replicas](tied-replicas.md) | Which copies count, if a replica with another library inside ends as a whole? |
