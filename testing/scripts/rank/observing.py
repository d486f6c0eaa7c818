"""How a script reports the values that it is given."""

import json
import os
from collections.abc import Iterator, Mapping

import numpy as np
import torch


def observe(name: str, value: object) -> None:
    """Call it outside bodies. Whatever a rank sees under a name, it must see without a fault."""
    line = json.dumps([name, dict(leaves(value))]) + "\n"
    with open(f"seen-{os.environ['RANK']}.jsonl", "ab", buffering=0) as file:
        file.write(line.encode())


def leaves(value: object, path: str = "") -> Iterator[tuple[str, object]]:
    """Each is fit for JSON, which keeps a float's bits. A tensor is one flat list."""
    if isinstance(value, np.ndarray | np.number):
        value = torch.tensor(value)
    if isinstance(value, torch.Tensor):
        yield f"{path}/type", f"{value.dtype} {list(value.shape)}"
        real = torch.view_as_real(value.resolve_conj()) if value.is_complex() else value
        yield path, real.flatten().tolist()
    elif isinstance(value, Mapping):
        for key, it in value.items():
            yield from leaves(it, f"{path}/{key}")
    elif isinstance(value, list | tuple):
        yield from leaves(dict(enumerate(value)), path)
    else:
        yield path, value if isinstance(value, int | float | str | None) else type(value).__name__
