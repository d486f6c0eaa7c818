"""A framework's script is pre-empted, and stops. In the control it dies of the signal."""

from _support import CONTROL, HERE, Job, cannot_run, script, verdict

_START = """
import os, signal, sys, time
import torch

signals = []
if sys.argv[1] == "handles":
    signal.signal(signal.SIGTERM, lambda *_: signals.append(1))
data = [{"inputs": torch.ones(4), "labels": torch.ones(1)}] * 80

class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)
    def forward(self, inputs, labels):
        return {"loss": torch.nn.functional.mse_loss(self.layer(inputs), labels)}

def must_stop(step):
    if os.environ["LAUNCH"] == "first" and step >= 14:
        if step == 14 and os.environ["RANK"] == "0":
            os.kill(os.getppid(), signal.SIGTERM)
        time.sleep(0.5)
    return bool(signals)
"""


def check(program):
    def launch(which):
        how = "dies" if CONTROL else "handles"
        return Job("-n 2 --restart", how, checkpoints=HERE / "run1", LAUNCH=which)

    script(_START + program)
    if launch("first").end(seconds=150) != 143:
        cannot_run("the job was not pre-empted")
    code, ends = (second := launch("second")).end(seconds=150), second.find(r"over at (\d+)")
    verdict(
        ends != ["30", "30"],
        f"requeued, the job ends at steps {ends} with exit code {code}; due: 30",
    )
