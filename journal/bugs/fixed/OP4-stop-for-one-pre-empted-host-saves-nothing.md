# `stop()` for one pre-empted host ends the job unsaved

**Found by** an independent check of the operator's tools.

**How it showed.** One of two hosts gets SIGTERM, and the script stops. The folder is empty, and the next launch starts from 0.

**Cause.** The leaving host had an heir, so it saved nothing. The stop then ended the heir, and nothing asked for the copy from before the stop to be written.

**Fix.** Every rank starts to write that copy as its loop ends, and the holders of a shard take turns. The launchers of the hosts that stay exit with 143 too.

**Test.** `tests/reproducers/checkpoints/stop_for_one_pre_empted_host_saves_nothing.py`. Also `tests/launcher/test_notice_endings.py`.

**Cost.** One save.
