# A dialler waited a minute for a handshake that the other end had given up

Status: fixed

**How it showed.** For 6 s a link passed TCP's own handshakes but no data. Its host was back 57 s after the link had healed, against 0.2 s after a
plain cut.

**Cause.** The listener's socket timed out after 2 s, which sends no reset. The dialler had nothing to send, so it never found out, and did not dial
that rail again. Its long wait is meant for a peer that is stopped.

**Fix.** A handshake that has stalled sends a TCP keepalive probe each second. A stopped peer's kernel answers it, and one that has forgotten the
connection resets it.

**Test.** `a_dialler_finds_out_that_the_listener_has_given_the_handshake_up` in `crates/agent/src/net/connector/tests.rs`.

**Cost.** None known.

**Attempts to break it.** An independent check only read the fix and ran its test, and found nothing.
