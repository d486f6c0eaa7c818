"""Judges a record, with no code of the library."""
