# With `replacements` off, a short rejection by a firewall makes a live rank count as gone

Status: open

**How it showed.** An independent check turned `replacements` off in the simulator, which never does so by itself. In one seed that was traced, a
transactional job ended 0.2 s after a firewall began to reject a host that it needed. The simulated program closes when it gets `TooManyMissing`.

**Cause.** A step that needs a dead agent's rank must raise `TooManyMissing` within a second, and a refusal is the only sign of that death.

**Fix.** None is possible for a rejection of over a second while that promise stands, since the packets are the same. A wait of under a second would
spare the shortest ones, and was not tried. The departure is taken back once the host is heard again.

**Test.** `still_open_without_replacements_one_refusal_makes_a_live_rank_count_as_departed` in `crates/protocol/tests/membership/open.rs`.

**Cost.** A script that doesn't catch the error ends. No sum is wrong.
