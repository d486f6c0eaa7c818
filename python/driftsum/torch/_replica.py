"""Data-parallel training that a rank can drop out of, and come back to."""

import concurrent.futures
import contextlib
import functools
import io
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Protocol

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import DTensor

import driftsum
from driftsum.torch._backend import communicator, group_or_default
from driftsum.torch._work import Work


class Stateful(Protocol):
    """A model, an optimizer, a learning-rate scheduler, or the like."""

    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> Any: ...


class Replica:
    """Keeps a model and its optimizer the same on all ranks, whichever of them fail.

    It takes the place of `DistributedDataParallel`::

        replica = Replica(model, optimizer)
        for iteration in replica.iterations(10_000):
            loss(model(batch(iteration))).backward()

    The loop's body only computes gradients. The replica averages them over each step's members
    while backward still runs, and applies the update. A rank that was dropped applies the updates
    that it missed without running the body. One that was restarted, or is too far behind, first
    takes the state of a live rank.

    Args:
        update: applies the averaged gradients; by default `optimizer.step`. Clip gradients and
            step schedulers here. It may depend only on the gradients and on the shared state.
        state: whatever else `update` changes, such as a scheduler.
        bucket_bytes: about how many bytes of gradients each step carries.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        *,
        update: Callable[[], object] | None = None,
        state: Sequence[Stateful] = (),
        bucket_bytes: int = 25 << 20,
    ) -> None:
        if any(isinstance(parameter, DTensor) for parameter in model.parameters()):
            raise NotImplementedError(
                "Replica needs the whole model on every rank: a rank that comes back would get "
                "another's shard. Restart a sharded job from a checkpoint"
            )
        self.iteration = 0
        """How many updates the model has had."""
        self._comm = communicator()
        self._update = update or optimizer.step
        self._parts: list[Stateful] = [model, optimizer, *state]
        self._gradients = _Gradients(list(model.parameters()), bucket_bytes)
        if self._comm.founder:
            saved = [self._save() if self._comm.rank == 0 else None]
            dist.broadcast_object_list(saved)
            self._load(saved[0] or b"")
        else:
            self._comm.rejoin(self._load)
        self._comm.share_state(self._save)

    def iterations(self, count: int) -> Iterator[int]:
        """Trains until the model has had `count` updates, yielding the iterations to compute."""
        while self.iteration < count:
            with self._rejoining(), self._comm.iteration():
                self._gradients.begin()
                if self._comm.lag == 0:
                    yield self.iteration
                self._gradients.finish()
                # State is saved only inside calls to the library, so never halfway through this.
                self._update()
                self.iteration += 1

    @contextlib.contextmanager
    def no_sync(self) -> Iterator[None]:
        """Accumulates gradients locally. Wrap every `backward()` of an iteration but its last."""
        self._gradients.eager = False
        try:
            yield
        finally:
            self._gradients.eager = True

    def wait_for_all(self, seconds: float) -> Sequence[int]:
        """Gives absent ranks time to catch up, as before the job ends. Returns those still away."""
        deadline = time.monotonic() + seconds
        while True:
            with self._rejoining():
                # Agreed on, so that all ranks leave after the same step.
                expired = np.array([time.monotonic() > deadline], np.uint8)
                report = self._comm.all_reduce(expired, op="max")
                if expired[0] or not report.missing:
                    return report.missing
                if self._comm.lag == 0:
                    time.sleep(0.05)

    @contextlib.contextmanager
    def _rejoining(self) -> Iterator[None]:
        try:
            yield
        except (driftsum.FellBehind, driftsum.AgentLost):
            self._comm.rejoin(self._load)

    def _save(self) -> bytes:
        file = io.BytesIO()
        torch.save([self.iteration, *(part.state_dict() for part in self._parts)], file)
        return file.getvalue()

    def _load(self, saved: bytes) -> None:
        # The sender's GPU need not be ours. Loading moves each tensor to where it belongs.
        self.iteration, *states = torch.load(
            io.BytesIO(saved), map_location="cpu", weights_only=True
        )
        for part, state in zip(self._parts, states, strict=True):
            part.load_state_dict(state)


class _Bucket:
    """Parameters whose gradients are averaged in one step."""

    def __init__(self, parameters: list[nn.Parameter]) -> None:
        sizes = [parameter.numel() for parameter in parameters]
        self.flat = parameters[0].new_zeros(sum(sizes))
        self.parameters = parameters
        self.parts = torch.split(self.flat, sizes)
        self.unready = len(parameters)

    def collect(self) -> None:
        for parameter, part in zip(self.parameters, self.parts, strict=True):
            if parameter.grad is None:
                part.zero_()
            else:
                part.view_as(parameter).copy_(parameter.grad.detach().to_dense())
                parameter.grad = None

    def hand_out(self) -> None:
        for parameter, part in zip(self.parameters, self.parts, strict=True):
            parameter.grad = part.view_as(parameter)


class _Gradients:
    """Averages gradients bucket by bucket, as backward makes them.

    DDP lays its buckets out anew after the first iteration, and sends them only from inside
    backward. These never change, so a restarted rank has the same ones as the others, and a rank
    that is catching up can send them without computing anything.
    """

    def __init__(self, parameters: list[nn.Parameter], bucket_bytes: int) -> None:
        self.eager = True
        self._group = group_or_default(None)
        self._works: list[Work] = []
        self._in_iteration = False
        trained = [parameter for parameter in reversed(parameters) if parameter.requires_grad]
        self._buckets = [_Bucket(run) for run in _runs(trained, bucket_bytes)]
        for bucket in self._buckets:
            for parameter in bucket.parameters:
                hook = functools.partial(self._computed, bucket)
                parameter.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]

    def begin(self) -> None:
        self._settle()  # The user may have left the last iteration by `break`.
        self._works, self._in_iteration = [], True
        for bucket in self._buckets:
            bucket.unready = len(bucket.parameters)
            for parameter in bucket.parameters:
                parameter.grad = None

    def finish(self) -> None:
        """Sends the buckets that are left, and puts the averages in the parameters' `grad`."""
        self._in_iteration = False
        while len(self._works) < len(self._buckets):
            self._send_next()
        # No call may still be on its way to the library when the caller handles an error.
        self._settle()
        for bucket, work in zip(self._buckets, self._works, strict=True):
            work.wait()
            bucket.hand_out()

    def _settle(self) -> None:
        concurrent.futures.wait([work.outcome for work in self._works])

    def _computed(self, bucket: _Bucket, _: torch.Tensor) -> None:
        if not (self.eager and self._in_iteration):
            return
        bucket.unready -= 1
        if bucket.unready < 0:
            raise RuntimeError("wrap every backward() of an iteration but its last in no_sync()")
        # In one order on all ranks, whatever order backward takes.
        while len(self._works) < len(self._buckets) and not self._buckets[len(self._works)].unready:
            self._send_next()

    def _send_next(self) -> None:
        bucket = self._buckets[len(self._works)]
        bucket.collect()
        self._works.append(self._group.average_members(bucket.flat))


def _runs(parameters: list[nn.Parameter], run_bytes: int) -> Iterator[list[nn.Parameter]]:
    """Cuts the list wherever a run is full, or the type or the device changes."""
    run: list[nn.Parameter] = []
    size = 0
    for parameter in parameters:
        kind = (parameter.dtype, parameter.device)
        if run and (size >= run_bytes or kind != (run[0].dtype, run[0].device)):
            yield run
            run, size = [], 0
        run.append(parameter)
        size += parameter.nbytes
    if run:
        yield run
