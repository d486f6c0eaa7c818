"""Multi-host all-reduce that keeps its speed when links or ranks fall behind.

with driftsum.init() as comm:
    report = comm.all_reduce(gradient, op="avg")
"""

from driftsum._errors import (
    AgentLost,
    AuthError,
    Closed,
    ConfigError,
    Error,
    FellBehind,
    GroupLost,
    Incomplete,
    InvalidArgument,
    Mismatch,
    NoQuorum,
    OutOfMemory,
    Timeout,
    TooManyMissing,
)
from driftsum._group import Group
from driftsum._handle import Handle, Report
from driftsum._job import Communicator, init
from driftsum._native import VERSION
from driftsum._reference import Op, reference_sum

__version__ = VERSION
__all__ = [
    "AgentLost",
    "AuthError",
    "Closed",
    "Communicator",
    "ConfigError",
    "Error",
    "FellBehind",
    "Group",
    "GroupLost",
    "Handle",
    "Incomplete",
    "InvalidArgument",
    "Mismatch",
    "NoQuorum",
    "Op",
    "OutOfMemory",
    "Report",
    "Timeout",
    "TooManyMissing",
    "init",
    "reference_sum",
]
