#!/usr/bin/env python3
"""NCCL unloads a plugin with its last communicator. At the next, it takes all devices that it finds
for physical ones, and fuses them again. It must see the same devices each time.

--control: the plugin is not wrapped.
"""

import _ctypes
import os
from ctypes import byref, c_int

from _one_process import CONTROL, Plugin, vendor, verdict

vendor()
os.environ["PLAINTCP_NICS"] = "lo,lo"
seen = []
for _ in range(3):
    plugin = Plugin(CONTROL and os.environ["DRIFTSUM_NCCL_INNER"])
    plugin.call("devices", byref(physical := c_int()))
    plugin.call("fuse", byref(fused := c_int()), (c_int * 9)(2, 0, 1))
    plugin.call("devices", byref(total := c_int()))
    seen.append((physical.value, fused.value, total.value))
    for side, end in zip(("sender", "receiver"), plugin.pair(fused), strict=True):
        plugin.call(f"close_{side}", end)
    plugin.call("finalize", plugin.context)
    _ctypes.dlclose(plugin.library._handle)
verdict(seen != [(2, 2, 3)] * 3, f"physical devices, the fused one's number, all devices: {seen}")
