"""Runs one job of thousands of real ranks on one or more machines, and checks every result."""

import argparse
import subprocess
import sys
from pathlib import Path

from .machine import Machine
from .plan import Fault, Plan
from .record import Record
from .report import report
from .table import table


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def main() -> bool:
    parser = argparse.ArgumentParser("python -m testing.fleet", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("report", help="add records up").add_argument("records", type=Path, nargs="+")
    where = verbs.add_parser("table", help="show where the time of a job on rails went")
    where.add_argument("records", type=Path, nargs="+")
    shows_defaults = argparse.ArgumentDefaultsHelpFormatter
    add = verbs.add_parser("run", help="run one share", formatter_class=shows_defaults).add_argument
    add("out", type=Path, help="this machine's record, whose name is the job's")
    add("--build", type=Path, default="target/release", help="has driftsum and examples/fleet_rank")
    add("--machines", type=lambda it: it.split(","), default="127.0.0.1", help="all addresses")
    add("--index", type=int, default=0, help="this machine's place among them")
    add("--hosts", type=positive, default=16, help="on each machine")
    add("--ranks-per-host", type=positive, default=8, help="processes that share an agent")
    add("--port", type=positive, default=9000, help="that of a machine's first agent")
    add("--seeds", type=positive, help="only so many hosts are seeds")
    add("--steps", type=positive, default=6, help="or iterations")
    add("--bytes", type=positive, default=256 << 10, help="of a bucket")
    add("--buckets", type=positive, default=1, help="calls in a step")
    add("--replicas", type=positive, help="makes the job sharded and transactional")
    add("--compute-ms", type=positive, default=500, help="between steps")
    add("--limit", type=positive, default=120, help="seconds after which all ranks are killed")
    add("--faults", type=Fault.parse, nargs="*", default=[], help="STEP:rank|host|freeze:HOST:MS")
    add("--rails", type=positive, help="gives this machine's one host shaped NICs; needs root")
    add("--mbit", type=positive, default=250, help="a rail's rate")
    add("--mtu", type=positive, default=1450, help="a rail's: at most the network's, less 50")
    add("--bare-s", type=positive, help="first measure bare TCP on the rails for so many seconds")
    add("--bare-rounds", type=positive, help="first time 4 KiB through a bare tree so many times")
    add("--moving-from", type=int, help="the first step with slow NICs and late ranks")
    add("--moving-every", type=positive, default=2, help="steps after which these are drawn anew")
    add("--onset-ms", type=int, default=3000, help="a NIC changes at most this far into a step")
    add("--draw", type=int, default=1, help="the seed of that draw")
    args = vars(parser.parse_args())
    try:
        if (verb := args.pop("verb")) != "run":
            records = [Record.load(path) for path in args["records"]]
            is_right = report(records)
            if verb == "table":
                print(table(records))
            return is_right
        plan = Plan(**args)
        record = Machine(plan).run()
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        parser.error(str(error))
    record.save(plan.out)
    print(f"{record.readies} ready, {len(record.steps)} steps, {record.failed} failed")
    return record.failed == 0


sys.exit(not main())
