"""Times a ring over a plain plugin for TCP, alone and under ours, while NICs change.

A phase is NAME:SECONDS. It mends all NICs, and then `slow` puts one at a tenth, `dead` drops all
its packets, `every` slows another NIC on each host, and `chaos` keeps making random changes.
The call that a phase interrupts is shown apart. Ratios are to the first run's first phase.
"""

import argparse
import random
import statistics
import tempfile
import time
from pathlib import Path

from .network import Network
from .ring import Ring, build, shipped_plugin


def play(network: Network, phase: str, seconds: float, rng: random.Random) -> None:
    end = time.monotonic() + seconds
    network.mend()
    match phase:
        case "slow" | "dead":
            network.change(0, 1, phase)
        case "every":
            for host in range(network.hosts):
                network.change(host, host % network.nics, "slow")
        case "chaos":
            while time.monotonic() < end:
                network.change_at_random(rng)
                time.sleep(rng.uniform(0, 0.6))
        case _:
            assert phase == "healthy", f"there is no phase {phase}"
    time.sleep(max(0, end - time.monotonic()))


def measure(network: Network, ring: Ring, phases: list[str], yardstick: float | None) -> float:
    """Prints a line for each phase. Returns the milliseconds that the ratios refer to."""
    ring.make_calls(2)
    times, rng = [time.monotonic()], random.Random()
    for name, seconds in (phase.split(":") for phase in phases):
        play(network, name, float(seconds), rng)
        times.append(time.monotonic())
    network.mend()
    ring.finish()
    calls, changes = ring.calls(), ring.changes()
    for phase, began, ended in zip(phases, times, times[1:], strict=False):
        # Changing a NIC takes some milliseconds, so the next call may be the first to feel it.
        felt = [ms for at, ms in calls if began < at + ms / 1e3 <= ended]
        first, later = max(felt[:2], default=0), felt[2:] or [float("nan")]
        mean = statistics.mean(later)
        yardstick = yardstick or mean
        print(
            f"  {phase:12} first {first / yardstick:5.2f}, then {len(felt[2:]):6} calls: "
            f"{mean:8.3f} ms, {mean / yardstick:5.3f}, worst {max(later) / yardstick:5.2f}; "
            f"{sum(began <= it.time < ended for it in changes)} changes of health"
        )
    assert yardstick
    return yardstick


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m testing.nccl", description=__doc__)
    usual = ["healthy:5", "slow:8", "healthy:3", "dead:8", "healthy:4"]
    parser.add_argument("phases", nargs="*", default=usual)
    parser.add_argument("--alone", nargs="*", default=["healthy:5"], help="the phases without ours")
    parser.add_argument("--plugin", type=Path, help="default: the installed one")
    parser.add_argument("--inner", help="what it wraps; default: tcp.c")
    parser.add_argument("--mbit", type=int, default=500, help="of each NIC; 0 is unshaped")
    parser.add_argument("--queue", default="4m", help="of each NIC and switch port")
    parser.add_argument("--bytes", type=int, default=16_800_000, help="of each rank")
    for option, default in {"hosts": 4, "nics": 8, "ranks": 8, "channels": 2}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    args = parser.parse_args()

    with (
        tempfile.TemporaryDirectory() as folder,
        Network(args.hosts, args.nics, args.mbit, args.queue) as network,
    ):
        build(programs := Path(folder))
        plain, ours = programs / "tcp.so", (args.plugin or shipped_plugin()).resolve()
        shape, inner, yardstick = (args.ranks, args.channels, args.bytes), args.inner or plain, None
        for name, plugin, phases in ("alone", plain, args.alone), ("wrapped", ours, args.phases):
            if phases:
                print(name, flush=True)
                with Ring(network, programs, plugin, shape, DRIFTSUM_NCCL_INNER=inner) as ring:
                    yardstick = measure(network, ring, phases, yardstick)


if __name__ == "__main__":
    main()
