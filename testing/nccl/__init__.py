"""Runs the plugin for NCCL with no GPU: `ring.c` plays NCCL's part, on hosts with shaped NICs."""
