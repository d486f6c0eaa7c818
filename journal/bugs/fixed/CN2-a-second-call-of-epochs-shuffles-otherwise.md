# In a second call of `epochs`, a replacement shuffled otherwise

**Found by** an independent check of the connectors.

**How it showed.** Under Accelerate, after one kill, an epoch had 34 of its 48 rows.

**Cause.** The second call took the generator's seed, which the first had replaced by an epoch's. Only a process that had read that epoch could map it back.

**Fix.** `Loader.seed` gives the seed that the script chose.

**Test.** The reproducer.

**Cost.** None.
