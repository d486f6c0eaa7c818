"""Runs one job of thousands of real ranks on one or more machines, and checks every result."""

import argparse
import sys
from pathlib import Path

from .machine import Fault, Machine, Plan
from .record import Record
from .report import report


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def main() -> bool:
    parser = argparse.ArgumentParser("python -m testing.fleet", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("report", help="add records up").add_argument("records", type=Path, nargs="+")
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
    args = vars(parser.parse_args())
    try:
        if args.pop("verb") == "report":
            return report([Record.load(path) for path in args["records"]])
        plan = Plan(**args)
        record = Machine(plan).run()
    except (OSError, ValueError) as error:
        parser.error(str(error))
    record.save(plan.out)
    print(f"{record.readies} ready, {len(record.steps)} steps, {record.failed} failed")
    return record.failed == 0


sys.exit(not main())
