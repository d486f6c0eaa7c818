# Small RDMA payloads each held a buffer of 1 MiB, and a test was killed for memory

Status: fixed

**How it showed.** `workers_send_and_receive_exact_sums` was killed at 1.4 GB in its emulated host. At first the test was only split from two others.

**Cause.** A payload was used where it had arrived, and so held its whole receive buffer, however small it was.

**Fix.** Payloads under 256 KiB are copied out. That test then peaked at 532 MiB, against 908. See
[checks-that-gave-way](../../checking/checks-that-gave-way.md#an-rdma-test-was-killed-for-memory). This page was written from that record and the tests, without a
new run.

**Test.** That test, and `a_burst_of_frames_of_all_sizes_arrives_whole_and_holds_a_bounded_number_of_buffers`, in
`crates/agent/src/net/rdma/tests.rs`. `./x rdma` runs them.

**Cost.** One copy of each small payload, which has not been measured on hardware.

**Attempts to break it.** Read only. An independent check compared this page with the code that copies payloads out, and ran nothing.
