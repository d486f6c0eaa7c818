# Some simulated runs miss bounds on speed that they once met

Status: open. No sum is wrong, and no state is lost.

Several tests were eased after they had failed. These are their old bounds, and the figures of 9b73449c on their old seeds. No fix has been tried since.

| eased by | case | bound | measured | other seeds |
|---|---|---|---|---|
| 9160aeac | buffers that cross between sites of 2, 2 and 2 hosts | 4.6 | 4.91 | 2 of 7 miss, up to 4.94 |
| | 3 and 12 hosts | 3.83 | 4.73 | none of 7 misses |
| | 32 and 16 hosts | 2.3 | 2.31 | 2.15 to 2.30 |
| | floors with a slow NIC among 24 hosts | 1.25 | 1.41 | |
| 9b8039d0 | the gate's `lossy`, free | 1.134 | 1.155 | 1.136 over 48 |
| 886afbd2 | `flaps`, free | 1.118 | 1.120 | 1.115 over 12 |
| | `sites-narrow`, charged | 1.327 | 1.328 | met over 24 |

The gate's bounds include its tolerance, and its figures for other seeds are those commits' own. The old test of sites stopped at its first miss, which hid the other two.

**Tests.** The rows on sites have since been met, once slow paths took no relay at another site. For the rest, the `still_open_` tests in `uneven.rs` and `gate_misses.rs`, under `testing/sim/tests`. Each passes while any of its cases misses. The means are still bounded, but no single run of these cases is.

## Two tests remain weaker

- 5e85cada: the gate runs 8 of the 15 steps of `thousand`, since all take longer than CI may. Two of its four draws of faults are not gated. Its old row was `1.098 1.14 1.094 1.15`, and has not been checked again.
- 95941bb5: on real processes, each type's best of eight tries counts for compression. Demanding the first try was racy, since coders rest by design while processors are short.
  `every_type_shrinks`, the policy's tests and the simulator's have no such race. But no test on real processes would notice coding that rests too often.
