# Under Lightning, a forked child ignored `terminate()`

- **Found by** an independent check of the adapters' fixes.
- **Seen.** It was alive after 5 s.
- **Cause.** It inherited the handler that puts SIGTERM off.
- **Fix.** In another process that handler passes the signal on at once.
- **Test.** Its reproducer.
- **Cost, and what is left.** None.
