# Two `Batches` shuffled alike

**Found by** an independent check of `Replica`.

**How it showed.** Two loaders paired 600 of 600 samples with themselves.

**Cause.** Each took the same seeds.

**Fix.** A loader's number is mixed in. A plain count would part two loaders that a script seeds alike on purpose. A draw from the global generator would differ in a replacement that has left out an earlier draw. So wrapping draws once, and the number is that of the generator's state among those seen at a wrapping. Loaders that are wrapped while a loop runs all have number 0, since a replacement can't count them.

**Test.** `test_two_loaders_shuffle_alike_only_if_the_script_seeds_them_alike` in `tests/replica/test_places_of_batches.py`, and the reproducer.

**Cost.** Every loader but the first, and whatever is drawn after `Batches(...)`, gets other numbers than before.
