"""Runs a script with a call before each statement, which counts visits and strikes the fault."""

import ast
import json
import os
import signal
import subprocess
import sys
import time
import types
from collections import Counter
from pathlib import Path
from typing import Any

PAUSE_S = 3


class _Tracing(ast.NodeTransformer):
    def visit(self, node: ast.AST) -> Any:
        self.generic_visit(node)
        if not isinstance(node, ast.stmt):
            return node
        call = ast.Call(ast.Name("_visit", ast.Load()), [ast.Constant(node.lineno)], [])
        return [ast.copy_location(ast.Expr(call), node), node]


def run(path: str) -> None:
    rank, pid, visits = int(os.environ["RANK"]), os.getpid(), Counter[int]()
    kind, *due = json.loads(os.environ.get("SCRIPT_FAULT", "[null]"))

    def visit(line: int) -> None:
        if os.getpid() != pid:  # A loader's worker.
            return
        visits[line] += 1
        if due == [rank, line, visits[line]] and not Path("struck").exists():
            Path("struck").touch()
            _strike(kind)

    tree = ast.fix_missing_locations(_Tracing().visit(ast.parse(Path(path).read_text())))
    sys.argv, sys.modules["__main__"] = [path], (module := types.ModuleType("__main__"))
    vars(module).update(_visit=visit, __file__=path)
    exec(compile(tree, path, "exec"), vars(module))
    Path(f"visits-{rank}.json").write_text(json.dumps(visits))


def _strike(kind: str) -> None:
    while not Path("launcher").exists():
        time.sleep(0.01)
    launcher = int(Path("launcher").read_text())
    if kind == "raise":
        raise OSError("the planted fault")
    if kind == "pause":
        waker = f"kill -STOP {os.getpid()}; sleep {PAUSE_S}; kill -CONT {os.getpid()}"
        subprocess.run(["sh", "-c", waker], check=True)
    elif kind == "agent":
        os.kill(_agent_of(launcher), signal.SIGKILL)
    elif kind == "preempt":
        os.kill(launcher, signal.SIGTERM)
    else:
        if kind == "crash":
            os.kill(launcher, signal.SIGKILL)
        os.kill(os.getpid(), signal.SIGKILL)


def _agent_of(launcher: int) -> int:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            parent = int((process / "stat").read_bytes().rpartition(b")")[2].split()[1])
            if parent == launcher and b"agent" in (process / "cmdline").read_bytes().split(b"\0"):
                return int(process.name)
        except OSError:  # It has ended meanwhile.
            continue
    raise LookupError("the launcher has no agent")
