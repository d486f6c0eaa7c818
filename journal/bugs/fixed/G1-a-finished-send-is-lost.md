# The plugin lost a send that it had reported as done

Status: fixed. Found by an independent check of the plugin for NCCL.

**How it showed.** Beside a slow NIC, a rank sent 1 KB and exited with 0. Its peer posted the receive 8 s later, and got an error.

**Cause.** Two clocks ended the duty to send a copy again: 5 s at exit, and 10 s of silence after a close.

**Fix.** A process that exits with 0 closes its connections, and waits while any owes a message. A peer that answers is awaited without limit. One whose host refuses its port has ended, and one that is silent gets 15 minutes, as in TCP. A process that fails still leaves after 5 s, so that it can be restarted. Ending a small send only once its receive is posted was not tried: it costs a note for each message.

**Test.** `a_closed_sender_keeps_its_copies_for_a_paused_receiver` in `crates/detour/tests/simulated`, and `tests/reproducers/gpu/plugin_loses_a_finished_send.py`.

**Cost.** An exit may wait for a late peer, and says so. A receiver that is paused for over 15 minutes still gets an error.
