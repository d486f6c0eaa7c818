#!/usr/bin/env python3
"""One of three hosts is cut off. There the operator evicts the others, which train on.

Both sides commit the same iterations, though the job's folder shows that they live. With
--control nobody is evicted.
"""

from _false_evict import evict_a_live_host

evict_a_live_host(has_folder=True)
