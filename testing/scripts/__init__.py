"""Draws ordinary training scripts, and checks them against Gloo and under a fault at any line.

See journal/checking/generated-scripts.md.
"""
