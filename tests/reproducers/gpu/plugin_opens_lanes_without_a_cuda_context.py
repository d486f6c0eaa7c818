#!/usr/bin/env python3
"""The wrapped plugin allocates GPU memory in `listen` and `connect`, and so needs the CUDA context
that NCCL's threads have. A message must arrive.

--control: that plugin is not wrapped.
"""

import os
import time
from ctypes import c_void_p

from _one_process import CONTROL, Plugin, vendor, verdict

NEEDS_A_CONTEXT = """
int cuCtxSynchronize(void);
static Result listen_gpu(void *a, int b, void *c, void **d) {
  return cuCtxSynchronize() ? INTERNAL_ERROR : listen_newer(a, b, c, d);
}
static Result connect_gpu(void *a, int b, void *c, void **d, void **e) {
  return cuCtxSynchronize() ? INTERNAL_ERROR : connect_newer(a, b, c, d, e);
}
__attribute__((constructor)) static void replace(void) {
  ncclNetPlugin_v12[4] = listen_gpu, ncclNetPlugin_v12[5] = connect_gpu;
}
"""

vendor(NEEDS_A_CONTEXT).cuCtxSetCurrent(c_void_p(1))
plugin = Plugin(CONTROL and os.environ["DRIFTSUM_NCCL_INNER"])
sender, receiver = plugin.pair()
room, message, deadline = bytearray(1 << 16), bytearray(b"\1" * (1 << 16)), time.monotonic() + 30
waiting = [plugin.post("irecv", receiver, room)[0], plugin.post("isend", sender, message)[0]]
while (waiting := [it for it in waiting if not plugin.is_done(it)]) and time.monotonic() < deadline:
    time.sleep(1e-3)
verdict(waiting or room != message, f"{room.count(1)} of {len(room)} bytes have arrived")
