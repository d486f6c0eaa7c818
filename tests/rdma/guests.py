"""Emulated hosts with Soft-RoCE. Each has to be a whole machine: rxe fails in a network namespace.

Host H has eth0 and eth1 at 10.91.RAIL.(H + 1), with rxe0 and rxe1 on top, and a management NIC,
eth2. Each of those leads to a bridge in the caller's network namespace, which stands for a switch.
"""

import ctypes
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
IMAGES = ROOT / "target/guests"
RAILS, MANAGEMENT = (0, 1), 2

# Only a hang takes this long.
HANG_SECONDS = 300

PR_SET_PDEATHSIG = 1


def switch(command: str) -> None:
    """Runs a command outside the guests."""
    subprocess.run(command, shell=True, check=True)


def until(condition: Callable[[], object], what: str, every: float = 0.1) -> None:
    deadline = time.monotonic() + HANG_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(every)


class Guest:
    def __init__(self, host: int, shared: Path) -> None:
        self.host, self.shared = host, shared
        for nic in (*RAILS, MANAGEMENT):
            switch(f"ip link show net{nic} >/dev/null 2>&1 || ip link add net{nic} up type bridge")
            switch(f"ip tuntap add {self.port(nic)} mode tap")
            switch(f"ip link set {self.port(nic)} mtu 4200 master net{nic} up")

    def port(self, nic: int) -> str:
        """The switch's end of a NIC's cable."""
        return f"host{self.host}eth{nic}"

    def address(self, nic: int) -> str:
        return f"10.91.{nic}.{self.host + 1}"

    def boot(self, cores: int = 1) -> None:
        command = f"""
            qemu-system-x86_64 -accel tcg -cpu max -smp {cores} -m 1536 -nodefaults -display none
            -no-reboot -serial file:{self.shared}/console{self.host}
            -kernel {IMAGES}/vmlinuz -initrd {IMAGES}/initrd
            -virtfs local,path=/,mount_tag=root,security_model=none,readonly=on,multidevs=remap
            -virtfs local,path={self.shared},mount_tag=shared,security_model=none
            -device virtio-serial -chardev stdio,id=shell -device virtserialport,chardev=shell,nr=1
        """.split()
        for nic in (*RAILS, MANAGEMENT):
            port, mac = self.port(nic), f"52:54:00:77:{nic:02x}:{self.host:02x}"
            command += ["-netdev", f"tap,id={port},ifname={port},script=no,downscript=no"]
            command += ["-device", f"virtio-net-pci,netdev={port},romfile=,mac={mac}"]
        # The kernel's check of its timer fails if the emulator has to wait for a processor.
        options = "console=ttyS0 quiet panic=-1 mitigations=off no_timer_check"
        # QEMU 7.2 can spoil the flags after a cmpxchg16b, which the kernel's allocator uses.
        command += ["-append", f"{options} clearcpuid=cx16"]
        prctl = ctypes.CDLL(None).prctl
        self.process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
        )
        self._read_until(b"ready\n")
        self.run(f"hostname host{self.host}; mkdir /sys/fs/cgroup/job")
        self.connect()

    def connect(self) -> None:
        """Puts the NICs and their cables in order."""
        script = []
        for nic in (*RAILS, MANAGEMENT):
            switch(f"ip link set {self.port(nic)} master net{nic}")
            switch(f"tc qdisc replace dev {self.port(nic)} root pfifo limit 10000")
            script += [f"ip address replace {self.address(nic)}/24 dev eth{nic}"]
            script += [f"ip link set eth{nic} mtu 4200 up"]
        for rail in RAILS:
            # A packet that the sender's own queue drops is fatal to an rxe pair, so that is long.
            script += [f"tc qdisc replace dev eth{rail} root {bucket(10_000)}"]
            add = f"rdma link add rxe{rail} type rxe netdev eth{rail}"
            script += [f"[[ -e /sys/class/infiniband/rxe{rail} ]] || {add}"]
        self.run("\n".join(script))

    def shape(self, rail: int, mbit_s: float) -> None:
        self.run(f"tc qdisc change dev eth{rail} root {bucket(mbit_s)}")
        switch(f"tc qdisc replace dev {self.port(rail)} root {bucket(mbit_s)}")

    def run(self, script: str) -> str:
        """Runs a script, which must succeed, and returns its output."""
        self.process.stdin.write(f'(set -e\n{script}\n) </dev/null; echo "\x1e$?\x1f"\n'.encode())
        output, status = self._read_until(b"\x1f\n")[:-2].decode().split("\x1e")
        assert status == "0", f"on host {self.host}: {script}\n{output}"
        return output

    def renice(self, niceness: int) -> None:
        """Sets the emulator's priority, if that is allowed."""
        threads = os.listdir(f"/proc/{self.process.pid}/task")
        subprocess.run(["renice", "--priority", str(niceness), *threads], capture_output=True)

    def power_off(self) -> None:
        self.process.kill()
        self.process.communicate()

    def _read_until(self, end: bytes) -> bytes:
        output, pipe = b"", self.process.stdout
        while not output.endswith(end):
            is_ready = select.select([pipe], [], [], HANG_SECONDS)[0]
            if not (more := os.read(pipe.fileno(), 1 << 16) if is_ready else b""):
                console = (self.shared / f"console{self.host}").read_text()
                raise AssertionError(f"host {self.host} is silent after {output}:\n{console}")
            output += more
        return output


def bucket(mbit_s: float) -> str:
    return f"tbf rate {mbit_s}mbit burst 16k limit 16m"
