# A gate for speed

## The problem

A simpler controller made four rows 0.02 to 0.06 slower, and we found out only when the round was measured. Timed tests fail by chance, so CI had none.

## The choice

Simulated time is deterministic. `./x gate` simulates each row of `scenarios/gate.txt`, with free and with charged processors, and fails one that loses more than 0.01 floors.

- A change that shifts any timing draws other random numbers, which moves one run of a row by up to 0.03. So a row is a mean over up to four seeds. The rows whose steps wait for TCP's timer
  (`lossy`, `queue-shallow`) still move by more than 0.01 at any change. Then `--record` puts the move in the diff, where a reader sees it.
- It runs whole scenarios. The first seven steps of `thousand` had flattered it by 0.06.
- It has rows that no issue asked about. Four of them lost under changes that improved every target: `racks-shards` by 0.18, `no-common-rail` by 0.03, `slow-host` and `lossy`.

## What it can't see

Charged processors are a queue with fixed costs, with no scheduler and no noise. A pause between an agent's turns cost `shards-moving` 0.1 on real processes, and a lower bar for slow paths cost
`open-shards-4` a third. The gate showed neither. So a change to the data path still needs the lab, on a quiet machine.

## An option that we removed

For a while a simulated agent with free processors told the protocol so, and got smaller frames than a real one (b7d2ad1). One row of 32 hosts at 8 x 25 Gbit/s then took 1.15 floors, where the frames that
a real agent needs take 1.96. All 512 hosts took 1.39 and 1.32, against 3.0 and 2.7, and f7d8a68's 1.73. With processors charged the order is the other way round: f7d8a68's frames settle at
317 ms a step, and today's take 130. An independent reader objected that fault seeds would never meet the rule that ships, and that the figure would describe nobody's job. The simulator now runs what ships.

Since then every agent [measures what a frame costs it](frame-size.md#measuring-what-a-frame-costs). A free one measures nothing, and so gets the small frames again, by the rule that ships. Read its figures beside the charged ones.

## Two rows that moved with the formations

Formations changed the timing of start-up, and so the random numbers that each row draws. Two charged figures rose by more than the gate allows. More seeds show no loss, so both were recorded anew.

| row, charged | the gate's seeds: 2e0c33d, then formations | more seeds: 2e0c33d | formations |
|---|---|---|---|
| `lossy` | 1.121, 1.142 | 1.132 (12 seeds, 1.096 to 1.176) | 1.137 (1.091 to 1.226) |
| `simulated/shards-128` | 9.678, 9.882 | 9.718 (4 seeds, 9.678 to 9.753) | 9.744 (9.653 to 9.882) |
