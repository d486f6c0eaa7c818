"""For the tests of the adapters for the Hugging Face Trainer, Accelerate and Lightning.

Only ranks import the frameworks, which takes seconds. So the tests name a script by its module.
"""

import hashlib
import importlib
import os
import signal
from pathlib import Path

import pytest
import scripts
import warm
from harness import MEMORY, until

AGENT_DIES, BOTH_DIE = "the agent dies", "the agent and the rank die"
AWAITS_CHECKPOINT = "the rank waits until the job has saved itself"
OUT_FOR_GOOD = {"max_missing": 1, "replacements": False}
_SLOW_IMPORTS = "accelerate_script lightning_script trainer_script"


@pytest.fixture(autouse=True)
def warm_frameworks(monkeypatch):
    monkeypatch.setenv(warm.MORE_MODULES, _SLOW_IMPORTS)
    monkeypatch.setenv("OMP_NUM_THREADS", "1")


def script(module, faults=(), **options):
    """`faults` are triples of a rank, a point, and a constant above or a `pause_until`."""

    def train():
        MEMORY.faults = faults
        result = importlib.import_module(module).train(**options)
        assert len(list(Path().glob("fault of *"))) == len(faults), "a fault never came"
        return result

    return train


def hash_of(model):
    data = b"".join(it.float().numpy().tobytes() for it in model.state_dict().values())
    return hashlib.sha1(data).hexdigest()[:12]


def first_weights(model):
    return [it.flatten()[0].item() for it in model.parameters()]


def point(name):
    """As that of `scripts`, with the other faults that `script` was given. Each comes once."""
    scripts.point(name)
    for rank, at, fault in MEMORY.faults:
        marker = Path(f"fault of {rank} at {at}")
        if (rank, at) == (MEMORY.comm.rank, name) and not marker.exists():
            marker.write_text(str(os.getpid()))
            if fault in (AGENT_DIES, BOTH_DIE):
                os.kill(MEMORY.comm.agent_pid, signal.SIGKILL)
            if fault == AWAITS_CHECKPOINT:
                until(lambda: any(Path().glob("saved/*/whole")))
            elif fault != AGENT_DIES:
                os.kill(os.getpid(), signal.SIGKILL if fault == BOTH_DIE else signal.SIGSTOP)
        elif fault == pause_until(name) and marker.exists():
            os.kill(int(marker.read_text()), signal.SIGCONT)


def pause_until(name):
    """Until another rank passes that point."""
    return f"pause until {name}"
