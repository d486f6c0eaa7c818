"""Further workloads, each with its own faults and verifier."""
