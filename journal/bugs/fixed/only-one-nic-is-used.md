# By default only one NIC was used, in silence, so a slow one carried all the bytes

Status: fixed

**How it showed.** Hosts had several NICs and no `DRIFTSUM_NICS`. The slow one carried 100% of its host's bytes. With the fix it carries 3%, as when
the NICs are named.

**Cause.** The default was the NIC that routes to the seeds.

**Fix.** An agent offers every NIC, and any two hosts pair theirs by address. See [finding-the-nics](../../design/finding-the-nics.md).

**Test.** `tests/test_nics.py`.

**Cost.** A job may now use a network that its owner didn't think of, such as a public one: see [security](../../../docs/operate/security.md#the-token).

**Attempts to break it.** An independent check only ran its tests again.
