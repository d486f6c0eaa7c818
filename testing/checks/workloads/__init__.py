"""The calls that a seed draws, and the rank programs that make and record them."""
