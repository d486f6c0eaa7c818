"""What is done before and after the script's body in each attempt."""

import contextlib
import itertools
import warnings
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from driftsum.torch._backend.context import Context
from driftsum.torch._backend.hook import average_hook
from driftsum.torch._backend.policy import Phase
from driftsum.torch._backend.tolerant import TolerantGroup
from driftsum.torch._replica import layout
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.gradient_checks import Clearing, CountedCalls, Replays
from driftsum.torch._replica.gradients import Gradients, runs
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.update import clear_scalers
from driftsum.torch._state.carried import Stateful, local, write
from driftsum.torch._state.undo import Undo


class Body:
    """Has a body begin with no gradients, and end with their averages over the replicas."""

    def __init__(
        self,
        context: Context,
        attempts: Attempts,
        model: nn.Module,
        optimizer: Optimizer,
        state: Sequence[Stateful],
        initial: InitialWeights,
        peers: Sequence[int],
        bucket_bytes: int,
    ) -> None:
        self._context, self._attempts, self._initial = context, attempts, initial
        self._model, self._optimizer, self._state = model, optimizer, state
        self._peers = TolerantGroup(context, peers, "replica's peers")
        self._bucket_bytes = bucket_bytes
        size = context.comm.replica_size or 1
        self._shares_buffers = self._take_over_ddp(size)
        self._norms = [it for it in model.modules() if isinstance(it, _NormBase) and len(peers) > 1]
        parameters = list(model.parameters())
        averaged = [it for it in parameters if not layout.spans_replicas(it, size)]
        self._clearing, self._replays = Clearing(model), Replays(averaged)
        self._counted = CountedCalls(parameters)
        self.gradients = Gradients(averaged, self._peers, bucket_bytes, self._replays.watch)

    @contextlib.contextmanager
    def no_sync(self) -> Iterator[None]:
        self.gradients.eager = False
        try:
            yield
        finally:
            self.gradients.eager = True

    @contextlib.contextmanager
    def run(
        self, undo: Undo, is_last: bool, checks: Iterable[contextlib.AbstractContextManager[None]]
    ) -> Iterator[None]:
        """`checks` surround only the script's own code."""
        attempts, policy = self._attempts, self._attempts.policy
        policy.phase, policy.on_counted, policy.disturbed = Phase.BODY, self._counted.note, False

        def is_whole() -> bool:
            return not attempts.is_aborted

        try:
            with self._replays.body(is_whole):
                self._prepare(undo)
                with contextlib.ExitStack() as stack:
                    if not attempts.comm._joined_late:
                        stack.enter_context(self._clearing.body(is_whole, is_last))
                    for check in checks:
                        stack.enter_context(check)
                    self.gradients.begin()
                    self._counted.begin()
                    yield
                if is_whole():
                    self._counted.end()
                self.gradients.finish()
                self._copy_from_first_replica(self._running_statistics())
                self._context.fence()
        finally:
            self.gradients.end()
            policy.phase = Phase.BARE

    def spread_initial_weights(self, undo: Undo) -> None:
        """Once all of them have arrived, the job may go on without the first replica."""
        tensors = itertools.chain(self._model.parameters(), self._model.buffers())
        if self._attempts.updates.value == 0 and self._copy_from_first_replica(tensors):
            self._initial.are_spread = True
            # An abort leaves the first replica's weights here, so it must leave its buffers.
            undo.keep_buffers()

    def _prepare(self, undo: Undo) -> None:
        model = self._model
        model.zero_grad()
        self._optimizer.zero_grad()
        clear_scalers(self._state)
        self.spread_initial_weights(undo)
        if self._shares_buffers and self._attempts.updates.value:
            self._copy_from_first_replica(model.buffers())

    def _running_statistics(self) -> list[Tensor]:
        """No gradient depends on them, but evaluations and copies in `state` do.

        Other buffers stay each replica's own, since they may be caches of any shape.
        """
        return [it for norm in self._norms for it in norm.buffers(recurse=False)]

    def _copy_from_first_replica(self, tensors: Iterable[Tensor]) -> bool:
        """False after an abort. Each tensor then holds some replica's value until the next try."""
        for run in runs(tensors, self._bucket_bytes):
            copies = [local(tensor).clone() for tensor in run]
            work = self._peers.broadcast_from_member(copies, self._attempts.present[0])
            work.wait()
            if work.aborted:
                return False
            for tensor, copy in zip(run, copies, strict=True):
                if isinstance(tensor, DTensor) and not torch.equal(local(tensor), copy):
                    # PyTorch never spreads shards, so the script meant them to be as they are.
                    warnings.warn(
                        "this rank's initial shards differ from the first replica's, which replace "
                        "them. Replicas must hold the same model, and not stages of a pipeline",
                        stacklevel=1,
                    )
                write(tensor, copy)
        return True

    def _take_over_ddp(self, size: int) -> bool:
        """Turns DDP's own collectives off. Says whether it would have broadcast the buffers."""
        wrappers = [it for it in self._model.modules() if isinstance(it, DistributedDataParallel)]
        for ddp in wrappers:
            layout.check_ddp(ddp, size)
            hooks: list[tuple[Any, object]] = getattr(ddp, "_comm_hooks", [])
            if any(hook is not average_hook for hook, _ in hooks):
                warnings.warn("Replica averages without DDP's communication hook", stacklevel=4)
            ddp.require_backward_grad_sync = ddp.require_forward_param_sync = False
            ddp.no_sync = self.no_sync  # type: ignore[method-assign]
        return any(ddp.broadcast_buffers for ddp in wrappers)
