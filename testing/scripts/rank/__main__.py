"""A rank, which runs `train.py`. Given a listening socket and front ends, it forks such ranks."""

import socket
import sys

from . import tracing, warm

if sys.argv[1:]:
    warm.await_fork(socket.socket(fileno=int(sys.argv[1])), sys.argv[2:])
tracing.run("train.py")
