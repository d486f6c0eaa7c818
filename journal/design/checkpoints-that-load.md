# How does a save know that it will load, now and in later versions?

**The problem.** PyTorch's `save` has each rank write its own file, and makes the folder where it is missing. With a local disk on one host of a replica, all ranks got True, the checkpoint didn't load,
and the last good one was deleted. `~/latest` put the data in a folder named `~`, since fsspec expands that and PyTorch doesn't. And nothing said which version had written a checkpoint.

| option | outcome |
|---|---|
| every rank looks for the save's ticket before it writes | one more round, and it misses a file that is cut short |
| the first rank compares the files' sizes | NFS may answer from its cache |
| **the first rank reads each file's last byte before it publishes** | chosen. It covers TorchTitan's saves too. A failed save leaves its files on the host that doesn't share the folder |

**NFS remembers absent names** for up to a minute, and ranks that meet through a folder wait for only that long. A host sees the truth once it has changed the folder itself, so each look first makes and removes a file.
That has run only against an imitation of the cache.

**The format number** is an attribute of the pickled metadata. An entry in the state would have been read only after the metadata, and TorchTitan's state is not ours. PyTorch ignores the attribute.
The checkpoints in `tests/checkpoint/earlier/` were written by builds of f7d8a68, b257ad5, 2e0c33d and 3139a03. All loaded as they were: no pickle in them names a module of Driftsum's.

**The two barriers** that 6520159 put before a `break` in the tests hid a rank that entered an attempt after another had left it. Every attempt now begins with a call of all its ranks, and the tests pass without them.

Tests: `tests/checkpoint/test_folders.py` and `test_formats.py`.
