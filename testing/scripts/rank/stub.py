"""What the launcher starts in place of a rank: `stub.py SOCKET`. It imports little, to be quick.

The warm process forks the real rank into this one's process group, which is what a launcher
signals. So the stub is like a shell script round a rank, and ends as the rank does.
"""

import json
import os
import signal
import socket
import sys


def main() -> None:
    os.setpgid(0, 0)
    catchable = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as server:
        server.connect(sys.argv[1])
        request = json.dumps([os.getpid(), os.getcwd(), dict(os.environ)])
        socket.send_fds(server, [request.encode()], [1, 2])
        # Until the rank is in this group, a signal must end the stub, which ends the rank too.
        server.recv(32)
        signal.pthread_sigmask(signal.SIG_BLOCK, catchable)
        code = int(server.recv(32))
    if code < 0:
        if -code in catchable:
            signal.signal(-code, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [-code])
        os.kill(os.getpid(), -code)
    sys.exit(code)


if __name__ == "__main__":
    main()
