"""Whole jobs, from their launch to their exit codes, while hosts, agents and launchers fail."""
