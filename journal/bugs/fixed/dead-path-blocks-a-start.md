# One dead path between two hosts could keep a job from starting

Status: fixed

**How it showed.** With one of three hosts' paths dead, 7 of 24 launches never started. A running job goes round such a path.

**Cause.** An agent may take only a lower id as its parent, and was sent to the same unreachable one again and again. The transport's relays need a
view.

**Fix.** An agent learns of another by meeting it, or from a third that names it. If the named one is not heard within a second, messages for it also
go by way of the third, and so on along that chain (`membership/detours.rs`). A first form had a single relay, between a child and its parent only,
and failed the test: requests to join trees cross dead paths too.

**Test.** `a_job_starts_with_dead_paths` in `crates/protocol/tests/membership/start.rs` has 600 launches of 3 to 22 hosts, with up to 12 dead paths.
In one run of 20,000, each started within 5 s.

**Cost.** A new wire version. A start that drags on sends some messages twice. A host that reaches no seed, and is no seed itself, still cannot be
found.

**Attempts to break it.** An independent check garbled 30% of all messages in 200 launches with long detours (`garbled_messages_on_detours_never_panic`), and nothing panicked.
By reading: routes and both lists are bounded, and a route that passes an agent twice can make it dial itself, which it hangs up.
