# Two `Batches` shuffled alike

**Found by** an independent check of `Replica`.

**How it showed.** Two loaders paired 600 of 600 samples with themselves.

**Cause.** Each took the same seeds.

**Fix.** A loader's number is mixed in. A plain count would part two loaders that a script seeds alike on purpose. A draw from the global generator would differ in a replacement that has left out an earlier draw. So the number is that of the generator's state among those seen at a wrapping, and each wrapping changes that state. Our first version drew once for that, and a generated script showed that a port then builds another model than the original. It now changes bits that the Mersenne Twister never reads. Loaders that are wrapped while a loop runs all have number 0, since a replacement can't count them.

**Test.** `test_two_loaders_shuffle_alike_only_if_the_script_seeds_them_alike` in `tests/replica/test_places_of_batches.py`, and the reproducer.

**Cost.** Every loader but the first gets other numbers than before. This count broke a resume, and [has been changed](Y1-a-loader-for-each-epoch-is-shuffled-anew.md).

**Second fix.** After that change, two loaders with a training loop between their wrappings had one number again, as had those that are wrapped in a loop. A body that reads the same batch of both now raises `ConfigError`, if their samplers draw from the global generators (`test_loaders_with_a_loop_between_their_wrappings_never_pair_alike`). No count can part them and keep a resume exact, since a resumed script may leave out either a wrapping or the loop, and nothing shows which. We weighed a count of the live loaders, the number of `Replica`s so far, and numbers in the checkpoint. Each makes some resume inexact that is exact today.
