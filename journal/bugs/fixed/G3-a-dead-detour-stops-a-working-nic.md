# A NIC that led nowhere stopped the plugin's working one

Status: fixed. Found by an independent check of the plugin for NCCL.

**How it showed.** Nothing arrived for 1.6, 3, 6, 12 and 24 s in a row.

**Cause.** Each time a dead detour's shunning lapsed, messages waited for it to open, with twice the patience.

**Fix.** While home delivers, no message waits for a detour that has failed and not delivered since. Its lane opens beside the traffic. A first try distrusted every detour that had ever been shunned, even with home dead, and seed 176 of the simulation then never ended.

**Test.** `a_dead_detour_does_not_keep_stopping_a_slow_home` in `crates/detour/tests/simulated`, and `tests/reproducers/gpu/plugin_waits_for_a_dead_detour.py`.

**Cost.** One stall of 1.1 s is left, when a connection first tries the detour. A host's only healthy NIC may still be called slow by its nominal rate.
