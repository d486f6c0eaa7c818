# Under Accelerate, a replacement that leaves out one of several equal phases goes astray

- **Found by** going through the readings of a resumed script, for [the design](../../design/phases-under-accelerate.md).
- **Seen.** The phases have the same count and length of data, and no `phase=`. The script finds its first phase in the newest checkpoint's name. Its replacement takes that call for phase 0. So it runs the script's last lines with an earlier phase's weights, or joins with another phase's variables. Each save in such a phase warns.
- **Why it is open.** A replacement that makes all calls, as the contract asks, can't be told from this one. A resume is refused in that doubt. In a replacement the same error would cost a running job its state, for scripts that keep the contract. Pass `phase=`.
- **Test.** `tests/reproducers/scripts/accelerate_replacement_leaves_an_equal_phase_out.py`.
