"""Going round a slow NIC, with the bytes left on the native library: see docs/rails.md.

`policy` decides on a route, `switch` has all ranks take it from the same call, `schedules` moves
the bytes along it, and `streams` runs that for Gloo or NCCL. `group` joins those four. `layout`
finds the groups that can help each other, and `model` and `replicas` attach them to a model.
"""
