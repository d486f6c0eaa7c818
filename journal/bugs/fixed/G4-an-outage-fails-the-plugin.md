# An outage of all data NICs failed the plugin

Status: fixed. Found by an independent check of the plugin for NCCL.

**How it showed.** NCCL got an error after 16 s, where the manual says that the plugin waits.

**Cause.** Lanes that could not connect counted towards the limit for errors that every lane has.

**Fix.** Only lanes that had opened count.

**Test.** `an_outage_of_all_nics_is_waited_out` in `crates/detour/tests/simulated`, and `tests/reproducers/gpu/plugin_fails_in_an_outage.py`.

**Cost.** A wrapped plugin that can never connect is left to NCCL's own timeout.
