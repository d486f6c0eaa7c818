"""Multi-host all-reduce that keeps its speed when links or ranks fall behind.

with driftsum.init() as comm:
    report = comm.all_reduce(gradient, op="avg")
"""

from driftsum._errors import (
    Aborted,
    AgentLost,
    AuthError,
    Closed,
    ConfigError,
    Diverged,
    Error,
    FellBehind,
    GroupLost,
    Incomplete,
    InvalidArgument,
    Mismatch,
    NoQuorum,
    OutOfMemory,
    StateLost,
    Timeout,
    TooManyAborts,
    TooManyMissing,
)
from driftsum._group import Group
from driftsum._handle import Handle, Report
from driftsum._iteration import Iteration
from driftsum._job import Communicator, init
from driftsum._native import VERSION
from driftsum._reference import Op, reference_sum

__version__ = VERSION
__all__ = [
    "Aborted",
    "AgentLost",
    "AuthError",
    "Closed",
    "Communicator",
    "ConfigError",
    "Diverged",
    "Error",
    "FellBehind",
    "Group",
    "GroupLost",
    "Handle",
    "Incomplete",
    "InvalidArgument",
    "Iteration",
    "Mismatch",
    "NoQuorum",
    "Op",
    "OutOfMemory",
    "Report",
    "StateLost",
    "Timeout",
    "TooManyAborts",
    "TooManyMissing",
    "init",
    "reference_sum",
]
