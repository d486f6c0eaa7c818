"""Hosts made of namespaces, and the harm that is done to them."""
