"""Both ends of a connection in one process, on the reproducer's own loopback."""

import os
import subprocess
import sys
from ctypes import CDLL, CFUNCTYPE, addressof, byref, c_char, c_int, c_size_t, c_uint64, c_void_p
from pathlib import Path

from _plugin import NAMES, shipped_plugin

CONTROL = "--control" in sys.argv
INDEX = {name: index for index, name in enumerate(NAMES)} | {"fuse": 19}
os.environ |= {"DRIFTSUM_TOKEN": "a check's", "NCCL_SOCKET_IFNAME": "lo"}


def vendor(source="", *options):
    """Builds the tests' plugin of version 12 with `source` after it, and has it wrapped."""
    folder = Path(os.environ["CHECKOUT"], "testing/nccl")
    compiler = ["cc", "-w", "-O2", "-shared", "-fPIC", "-Wl,-Bsymbolic", f"-I{folder}", *options]
    driver, plugin = Path("libcuda.so.1").resolve(), Path("vendor.so").resolve()
    name = "-Wl,-soname,libcuda.so.1"
    subprocess.run([*compiler, folder / "cuda.c", name, "-o", driver], check=True)
    text = f'#define VERSION 12\n#include "newer.c"\n{source}'
    command = [*compiler, "-Wl,-z,norelro", "-xc", "-", "-xnone", driver, "-o", plugin]
    subprocess.run(command, input=text, text=True, check=True)
    os.environ["DRIFTSUM_NCCL_INNER"] = str(plugin)
    return CDLL(str(driver))


class Plugin:
    def __init__(self, path=None):
        self.library, self.context = CDLL(path or shipped_plugin()), c_void_p()
        self.table = (c_void_p * 22).in_dll(self.library, "ncclNetPlugin_v12")
        self.call("init", byref(self.context), c_uint64(1), byref(c_int(-1)), None, None)

    def call(self, name, *arguments):
        if code := CFUNCTYPE(c_int)(self.table[INDEX[name]])(*arguments):
            raise OSError(f"{name} gave NCCL the error {code}")

    def pair(self, device=0):
        handle, (listener, sender, receiver) = (c_char * 128)(), (c_void_p() for _ in range(3))
        self.call("listen", self.context, device, handle, byref(listener))
        while not (sender and receiver):
            if not sender:
                self.call("connect", self.context, device, handle, byref(sender), byref(c_void_p()))
            if not receiver:
                self.call("accept", listener, byref(receiver), byref(c_void_p()))
        self.call("close_listener", listener)
        return sender, receiver

    def post(self, name, end, room):
        """Gives the request, and the name of the memory."""
        data, size = c_void_p(addressof(c_char.from_buffer(room))), c_size_t(len(room))
        memory, request = c_void_p(), c_void_p()
        self.call("register", end, data, size, 1, byref(memory))
        arguments = data, size, 0, memory, None
        if name == "irecv":
            arguments = 1, *map(byref, (data, size, c_int(0), memory, c_void_p()))
        while not request:
            self.call(name, end, *arguments, byref(request))
        return request, memory

    def is_done(self, request):
        self.call("test", request, byref(done := c_int()), byref(c_int()))
        return done.value


def verdict(is_bug, text):
    """An ordinary exit would wait for the messages that are under way."""
    print(("BUG: " if is_bug else "right: ") + text, flush=True)
    os._exit(int(bool(is_bug)))
