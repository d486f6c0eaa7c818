# Measuring

| page | the question |
|---|---|
| [the-round-measured](the-round-measured.md) | What were all the runs behind the README's figures? |
| [the-second-round-measured](the-second-round-measured.md) | What did the round after f7d8a68 gain, and what did it miss? |
| [speed](speed.md), [baseline](baseline.md) | And those of the first round? |
| [scale](scale.md) | What broke on the way to 1,000 hosts? |
| [separate-machines](separate-machines.md) | What happens on real, separate VMs? |
| [where-the-time-goes](where-the-time-goes.md) | How far from the limit is the main job on hundreds of machines, and why? |
| [goodput](goodput.md) | How much training do faults and late ranks cost with followers, and where does the rest go? |
| [lab-sandbox](lab-sandbox.md) | How does the lab leave nothing behind? |
| [a-lab-for-groups-and-other-networks](a-lab-for-groups-and-other-networks.md) | How does it measure sharded jobs, and other networks? |
| [tighter-floors](tighter-floors.md) | Are the worst steps slow, or is their floor too low? |
| [processor-time](processor-time.md) | How well does the simulator predict processor costs? |
| [sixteen-thousand-ranks](sixteen-thousand-ranks.md) | Does a job of 16,384 real ranks work with the default settings? |
| [processor-runs](processor-runs.md) | The log of every run behind the pages on busy processors. |
| [what-the-fixes-cost](what-the-fixes-cost.md) | What did the fixes of bugs cost in speed? |
| [sensitivity](sensitivity.md) | How much does each of the scheduler's constants matter? |
| [figures-at-scale](figures-at-scale.md) | What did start-up, control messages and mass losses cost at 1,000 hosts, and what does the simulator predict for Larkspur? |
| [the-serial-limit](the-serial-limit.md) | What limits one large call, and what one of a megabyte? |
| [the-headline-rows](the-headline-rows.md) | What were the runs behind the README's five rows? |
