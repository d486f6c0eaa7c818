# Checking

| page | the question |
|---|---|
| [checking-every-element](checking-every-element.md) | How can every element be checked, at 1,000 ranks? |
| [checking-transactions](checking-transactions.md) | What did the model checker and the simulator find in transactions? |
| [the-model-of-runs](the-model-of-runs.md) | Do the rules for formations hold in every interleaving, and is each needed? |
| [the-first-whole-run-with-formations](the-first-whole-run-with-formations.md) | What did the first whole run of the tests with formations find? |
| [unseen-seeds](unseen-seeds.md) | Do two million fresh seeds all pass? |
| [what-the-simulator-found](what-the-simulator-found.md), [rare-seeds](rare-seeds.md), [training-loops](training-loops.md) | What did the simulator find before that, under replay? |
| [wrongful-evictions](wrongful-evictions.md) | Would a check notice a healthy host being dropped? |
| [independent-check](independent-check.md) | What did checks written without reading the code find? |
| [ordinary-scripts](ordinary-scripts.md) | Do training scripts that were written from the manual alone survive faults, and a resume? |
| [generated-scripts](generated-scripts.md) | Do scripts that a seed draws give the same state, files and values on Gloo, and with a fault at any line? |
| [checking-whole-jobs](checking-whole-jobs.md) | Does a job on real processes keep its state whenever a copy of each shard lives? |
| [checks-that-gave-way](checks-that-gave-way.md) | What were four weakened checks hiding? |
| [bounds-on-time](bounds-on-time.md) | How can a check fail a run for slowness, and not for a busy machine? |
| [tests-and-chance](tests-and-chance.md) | Which tests depended on luck, and what did fuzzing find? |
| [one-place-for-tests](one-place-for-tests.md) | Which harnesses were merged, and which were left apart, and why? |
| [review](review.md) | What did reviews find, in the code and in each change to a fault test? |
| [failed-runs](failed-runs.md) | Which runs of a fault test or a check have failed, and why? |
| [checking-the-faster-paths](checking-the-faster-paths.md) | Do the promises hold on the faster paths? |
| [promise-check](promise-check.md) | What was the verdict on each promise? |
| [checking-saves-and-loans](checking-saves-and-loans.md) | Do results in place, checkpoints, notices and drains keep their promises on real processes? |
| [the-last-check](the-last-check.md) | Did each promise hold after the last changes to the library? |
| [the-checks-of-0.2.0](the-checks-of-0.2.0.md) | What did new checks find, what did the fixes break, and what did they cost? |
| [breaking-the-budget-and-landing](breaking-the-budget-and-landing.md) | Do the budget, landing and the constant watch keep their promises on real processes, and are their tests as strict? |
| [breaking-followers-and-ways](breaking-followers-and-ways.md) | Do followers, the table of ways and standbys keep their promises on real processes, and are their tests as strict? |
