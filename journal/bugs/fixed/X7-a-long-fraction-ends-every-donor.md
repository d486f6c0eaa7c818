# A `Fraction` that had grown ended every donor in turn

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it showed.** After 300 commits, one kill ended the job with 86.

**Cause.** Python refuses to print an integer of over 4,300 digits, and a donor caught only `InvalidArgument`.

**Fix.** A fraction travels in hexadecimal, and any `ValueError` in packing fails the newcomer, not the donor.

**Test.** `tests/reproducers/edges/long_fraction_ends_every_donor.py`.

**Cost.** None on a healthy call.
