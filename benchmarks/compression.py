"""What compression gains on real gradients, through PyTorch, on the lab's links.

    python benchmarks/compression.py                # needs transformers, and downloads distilgpt2
    python benchmarks/compression.py --mbit 400     # slow enough for the dearer coder

Each rank takes the gradient of one of distilgpt2's blocks on a text of its own. Each call is made
with compression off and on, and must give the same bits.
"""

import argparse
import hashlib
import json
import os
import re
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path
from statistics import median

import torch
import torch.distributed as dist

import driftsum.torch  # noqa: F401

MODEL, TOKENS = "distilbert/distilgpt2", 256
REPEATS = 4


def save_inputs(folder: Path, ranks: int) -> None:
    import transformers

    sources = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-c]*.py"))
    text = "".join(path.read_text() for path in sources)
    tokenize = transformers.AutoTokenizer.from_pretrained(MODEL)
    types = [torch.float32, torch.bfloat16]
    models = [transformers.AutoModelForCausalLM.from_pretrained(MODEL, dtype=it) for it in types]
    blocks = [list(model.transformer.h[2].parameters()) for model in models]
    for rank in range(ranks):
        own = text[rank * len(text) // ranks :][: 16 * TOKENS]
        batch = tokenize(own, return_tensors="pt", max_length=TOKENS, truncation=True).input_ids
        for model in models:
            model.zero_grad()
            model(batch, labels=batch).loss.backward()
        wide, narrow = (torch.cat([it.grad.flatten() for it in block]) for block in blocks)
        inputs = {
            "float32": wide,
            "bfloat16 summed in float32": narrow.float(),
            "bfloat16": narrow,
            "float16, scaled by 1024": (wide * 1024).half(),
            "broadcast of float32 weights": torch.cat([it.data.flatten() for it in blocks[0]]),
        }
        torch.save(inputs, folder / f"{rank}.pt")


def received_bytes() -> int:
    counts = re.findall(r"^ *(\w+): *(\d+)", Path("/proc/net/dev").read_text(), re.MULTILINE)
    return sum(int(count) for name, count in counts if name != "lo")


def be_a_rank(folder: Path) -> None:
    dist.init_process_group("driftsum")
    figures = {}
    for name, given in torch.load(folder / f"{dist.get_rank()}.pt").items():
        seconds, counts = [], []
        for _ in range(1 + REPEATS):
            tensor, before = given.clone(), received_bytes()
            dist.barrier()
            began = time.monotonic()
            dist.broadcast(tensor, 1) if "broadcast" in name else dist.all_reduce(tensor)
            seconds.append(time.monotonic() - began)
            counts.append(received_bytes() - before)
        digest = hashlib.sha256(tensor.view(torch.uint8).numpy()).hexdigest()
        figures[name] = median(seconds[1:]), median(counts[1:]), digest
    (folder / f"{dist.get_rank()}.json").write_text(json.dumps(figures))
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--mbit", type=int, default=2000, help="the speed of each host's one NIC")
    parser.add_argument("--rank-in", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.rank_in:
        return be_a_rank(args.rank_in)
    runs = []
    with tempfile.TemporaryDirectory() as name:
        folder, scenario = Path(name), Path(name, "links.toml")
        save_inputs(folder, args.hosts)
        scenario.write_text(f"hosts = {args.hosts}\nrail_mbit = {args.mbit}\nsteps = 1\nbytes = 4")
        lab = [Path(sys.executable).with_name("driftsum"), "lab", scenario, "--"]
        for compress in "off", "auto":
            command = [*lab, sys.executable, __file__, f"--rank-in={folder}"]
            subprocess.run(command, env=os.environ | {"DRIFTSUM_COMPRESS": compress}, check=True)
            runs.append([json.loads(it.read_text()) for it in sorted(folder.glob("*.json"))])
    off, auto = (ranks[0] for ranks in runs)
    print("| values | ms, off | ms, auto | share of the time | of the bytes |" + "\n|" + "---|" * 5)
    for name in off:
        if len({rank[name][2] for ranks in runs for rank in ranks}) > 1:
            sys.exit(f"The bits differ: {name}")
        (slow, raw, _), (fast, coded, _) = off[name], auto[name]
        cells = f"{slow * 1e3:.0f} | {fast * 1e3:.0f} | {fast / slow:.2f} | {coded / raw:.2f}"
        print(f"| {name} | {cells} |")


if __name__ == "__main__":
    main()
