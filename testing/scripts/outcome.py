"""Reads what a job has left in its folder."""

import csv
import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import torch
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

from .rank.observing import leaves
from .script import Script

Leaves = dict[str, Any]
# These describe the process that wrote them. Under the adapters each step seeds itself.
_OF_THE_WRITER = re.compile(r"rng_state|random_states|training_args")
_OF_THE_RUN = re.compile(r"runtime|per_second|preparation_time|time_elapsed|process_zero")


@dataclass
class Outcome:
    code: int | None
    """The exit code, or None if the job did not end."""
    log: str
    was_struck: bool
    files: dict[str, Leaves] = field(default_factory=dict)
    seen: dict[tuple[int, str], list[Leaves]] = field(default_factory=dict)
    """What each rank has observed under each name, in any of its processes."""
    visits: dict[tuple[int, str], int] = field(default_factory=dict)

    @classmethod
    def read(cls, folder: Path, script: Script, code: int | None) -> "Outcome":
        log = (folder / "log").read_text(errors="replace")
        outcome, lines = cls(code, log, (folder / "struck").exists()), list(script.lines())
        if code != 0:
            return outcome
        for path in _files_in(folder / "out"):
            try:
                content = dict(leaves(_content(path, folder)))
            except Exception as error:
                content = {"/unreadable": repr(error)}
            outcome.files[str(path.relative_to(folder))] = _comparable(content, folder)
        for rank in range(script.ranks):
            for path in folder.glob(f"seen-{rank}.jsonl"):
                for name, value in map(json.loads, path.read_text().splitlines()):
                    outcome.seen.setdefault((rank, name), []).append(_comparable(value, folder))
            for path in folder.glob(f"visits-{rank}.json"):
                for number, count in json.loads(path.read_text()).items():
                    outcome.visits[rank, lines[int(number) - 1].site] = count
        return outcome

    def without(self, pattern: str) -> "Outcome":
        """Leaves out the files and the leaves whose names match."""

        def kept(named: dict[str, Any]) -> dict[str, Any]:
            return {name: it for name, it in named.items() if not re.search(pattern, name)}

        files = {name: kept(it) for name, it in kept(self.files).items()}
        seen = {key: list(map(kept, values)) for key, values in self.seen.items()}
        return replace(self, files=files, seen=seen)

    def errors(self) -> list[str]:
        """The last lines of the tracebacks in the log, but for the planted one."""
        found = re.findall(r"\b(?:driftsum\.[\w.]*[A-Z]\w+|\w+(?:Error|Exception)): .*", self.log)
        return [it[:240] for it in dict.fromkeys(found) if "the planted fault" not in it]

    def members(self) -> dict[str, list[int]]:
        """Of each commit, by its iteration."""
        return {
            name.split()[-1]: list(values[-1].values())
            for (_, name), values in self.seen.items()
            if name.startswith("members of ")
        }


def _files_in(folder: Path) -> Iterator[Path]:
    """A distributed checkpoint counts as one file. A hidden draft doesn't count."""
    for it in sorted(folder.iterdir()):
        if it.name.startswith(".") or _OF_THE_WRITER.search(it.name):
            continue
        yield from _files_in(it) if it.is_dir() and not (it / ".metadata").exists() else [it]


def _content(path: Path, scratch: Path) -> object:
    if path.is_dir():
        dcp_to_torch_save(path, scratch / "converted.pt")
        whole = torch.load(scratch / "converted.pt", weights_only=False)
        return {name: whole[name] for name in ("model", "optimizer")}
    if path.suffix in (".pt", ".bin", ".ckpt", ".pkl"):
        return torch.load(path, weights_only=False)
    if path.suffix == ".safetensors":
        from safetensors.torch import load_file  # Only the frameworks bring it.

        return load_file(path)
    text = path.read_text()
    if path.suffix == ".csv":
        # The guide allows a log's record to come twice.
        rows: dict[str, object] = {}
        for row in csv.DictReader(text.splitlines()):
            figures = {name: float(it) for name, it in sorted(row.items()) if it}
            key = f"step {row.get('step')} {' '.join(figures)}"
            while repr(rows.setdefault(key, figures)) != repr(figures):
                key += " again"
        return rows
    return json.loads(text) if path.suffix == ".json" else text


def _comparable(value: Leaves, folder: Path) -> Leaves:
    return {
        path.replace(str(folder), "."): it.replace(str(folder), ".") if isinstance(it, str) else it
        for path, it in value.items()
        if not _OF_THE_RUN.search(path)
    }
