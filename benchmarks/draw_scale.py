"""Draws the pictures in docs/pictures from the tables in docs/data.

pip install matplotlib && python benchmarks/draw_scale.py
"""

from __future__ import annotations

import csv
from pathlib import Path

from matplotlib import pyplot, ticker

DOCS = Path(__file__).parent.parent / "docs"
COLOURS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#555555")
# Text stays text, and the same data give the same file.
pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "driftsum"})

Curve = list[tuple[float, float]]


def curve(table: str, column: str, against: str = "hosts", **where: str) -> Curve:
    """One column against another. Of several runs, the worst counts."""
    worst: dict[float, float] = {}
    with open(DOCS / "data" / f"{table}.csv") as file:
        for row in csv.DictReader(file):
            if all(row[key] == value for key, value in where.items()):
                x = float(row[against])
                worst[x] = max(worst.get(x, 0), float(row[column]))
    return sorted(worst.items())


def draw(name: str, title: str, curves: dict[str, Curve], against: str = "hosts") -> None:
    """Both axes are logarithmic, so a square root is a line with half the slope."""
    figure, axes = pyplot.subplots(figsize=(7.5, 3.4), layout="constrained")
    highest_first = sorted(curves.items(), key=lambda item: -item[1][-1][1])
    for colour, (label, points) in zip(COLOURS, highest_first, strict=False):
        axes.loglog(*zip(*points, strict=True), "o-", color=colour, markersize=4, label=label)
    axes.set_title(title, loc="left", fontsize=11)
    axes.set_xlabel(against)
    axes.set_xticks(sorted({x for points in curves.values() for x, _ in points}))
    axes.yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter("{x:,g}")
    axes.minorticks_off()
    axes.grid(axis="y", color="#ddd")
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside right upper", frameon=False)
    figure.savefig(DOCS / "pictures" / f"{name}.svg", metadata={"Date": None})


def main() -> None:
    (DOCS / "pictures").mkdir(exist_ok=True)
    events = ("start-up with three seeds", "start-up with a host list", "a view change", "a step")
    messages = {event: curve("messages", "busiest", event=event) for event in events}
    draw("messages", "Control messages of the busiest host, in and out (simulated)", messages)

    waits = {
        library: curve("separate-machines", "wait_s", library=library)
        for library in ("driftsum", "baseline", "gloo")
    }
    waits["floor"] = curve("separate-machines", "floor_s", library="driftsum")
    draw("separate-machines", "Mean wait in seconds, healthy (separate VMs)", waits)

    seconds = {
        label: curve("start-up", column, ranks_per_host="1")
        for label, column in (("first view", "to_first_view_s"), ("first step", "to_first_step_s"))
    }
    draw("start-up", "Seconds from the last process's start (real processes)", seconds)

    sockets = {
        label: curve("footprint", column, ranks_per_host="1")
        for label, column in (("busiest agent", "most_sockets"), ("mean", "mean_sockets"))
    }
    sockets["a full mesh"] = [(hosts, hosts - 1) for hosts, _ in sockets["mean"]]
    draw("sockets", "Sockets of an agent with one rail (real processes)", sockets)

    if not (DOCS / "data" / "threads.csv").exists():  # benchmarks/threads.py writes it.
        return
    for name, column, title in (
        ("threads-speed", "gbit_s", "Gbit/s that a host moves each way (32 cores for all hosts)"),
        ("threads-cost", "cpu_s_a_gb", "An agent's processor-seconds for each GB that it sends"),
    ):
        curves = {
            f"{hosts} hosts": curve("threads", column, "threads", scenario=f"open-{hosts}")
            for hosts in (2, 4)
        }
        draw(name, title, curves, "threads")


if __name__ == "__main__":
    main()
