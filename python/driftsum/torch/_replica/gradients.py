"""Averages gradients across replicas, for parameters that HSDP does not already average."""

import functools
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

import torch
from torch import nn
from torch.distributed.tensor import DTensor
from torch.utils.hooks import RemovableHandle

from driftsum import ConfigError
from driftsum.torch._backend.group import ProcessGroup
from driftsum.torch._backend.work import Work
from driftsum.torch._state.carried import local

_Tensor = TypeVar("_Tensor", bound=torch.Tensor)
_after_backward = torch.autograd.Variable._execution_engine.queue_callback


class _Bucket:
    """Parameters whose gradients are averaged in one step.

    After the gradients come two flags for each parameter: whether it had a gradient, and whether
    that was sparse. Their averages tell a replica that had none what the others had.
    """

    def __init__(self, parameters: list[nn.Parameter], peers: ProcessGroup) -> None:
        shards = [local(parameter) for parameter in parameters]
        self.parameters = parameters
        sizes = [*(shard.numel() for shard in shards), len(shards), len(shards)]
        dtype = _gradient_type(parameters[0])
        self.flat = peers.allocate_tensor(sum(sizes), dtype, shards[0].device)
        *parts, self._used, self._sparse = torch.split(self.flat, sizes)
        # A fused optimizer walks a parameter's memory and its gradient's side by side.
        self._parts = [
            part.as_strided(shard.shape, torch.empty_like(shard, device="meta").stride())
            for part, shard in zip(parts, shards, strict=True)
        ]
        self._own_layouts: list[torch.layout | None] = []
        self.unready = len(parameters)
        self._streams: set[torch.cuda.Stream] = set()

    def note_stream(self, parameter: torch.Tensor) -> None:
        """Call it in the parameter's hook, which runs on the stream that is making its gradient."""
        if parameter.is_cuda:
            self._streams.add(torch.cuda.current_stream(parameter.device))
        elif isinstance(parameter, DTensor) and parameter.device_mesh.device_type == "cuda":
            # FSDP2 keeps this parameter on the CPU, and is still copying its gradient there.
            self._streams.add(torch.cuda.current_stream())

    def collect(self) -> None:
        """Moves the gradients into `flat`, once their own streams have made them."""
        here = torch.cuda.current_stream(self.flat.device) if self.flat.is_cuda else None
        while self._streams:
            stream = self._streams.pop()
            here.wait_stream(stream) if here else stream.synchronize()
        self._used.fill_(1)
        self._sparse.zero_()
        self._own_layouts = [None if it.grad is None else it.grad.layout for it in self.parameters]
        for index, (parameter, part) in enumerate(zip(self.parameters, self._parts, strict=True)):
            if (gradient := parameter.grad) is None:
                part.zero_()
                self._used[index] = 0
                continue
            if here:
                _keep_for(here, local(gradient))
            # Under sequence parallelism, a norm's gradient is still a partial sum.
            placements = getattr(parameter, "placements", None)
            if isinstance(gradient, DTensor) and gradient.placements != placements:
                gradient = gradient.redistribute(placements=placements)
            if gradient.is_sparse:
                self._sparse[index] = 1
            part.copy_(local(gradient).to_dense())
            parameter.grad = None

    def hand_out(self, is_aborted: bool) -> None:
        """An optimizer leaves a parameter alone if it has no gradient, but not if that is zero."""
        lacks_any = None in self._own_layouts
        used, sparse = (it.tolist() if lacks_any else [] for it in (self._used, self._sparse))
        for index, (parameter, part) in enumerate(zip(self.parameters, self._parts, strict=True)):
            own = self._own_layouts[index]
            # After an abort the flags are zeros, and the body may count on the others' gradients.
            if own is None and not (used[index] or is_aborted):
                continue
            if type(parameter.data) is not torch.Tensor:
                parameter.grad = torch.empty_like(parameter, dtype=part.dtype)
                local(parameter.grad).copy_(part)
            elif own == torch.sparse_coo or (own is None and sparse[index]):
                parameter.grad = part.to_sparse(1)
            else:
                # Not `part` itself, which `Module.to` would give other memory than the bucket's.
                parameter.grad = part.detach()


class Gradients:
    """Averages gradients bucket by bucket, as backward makes them. It returns with the averages.

    DDP lays its buckets out anew in a process's second iteration, with a collective that the rest
    of the job would not be making. These depend only on which parameters are frozen, which is part
    of the job's state, so a replacement has the same ones.
    """

    def __init__(
        self,
        parameters: Sequence[nn.Parameter],
        peers: ProcessGroup,
        bucket_bytes: int,
        on_captured: Callable[[torch.Tensor], None],
    ) -> None:
        """`on_captured` hears of each parameter whose gradient is captured in a CUDA graph."""
        self._on_captured = on_captured
        self.eager = True
        """Whether the next backward is the iteration's last."""
        self._parameters, self._peers, self._bucket_bytes = parameters[::-1], peers, bucket_bytes
        self._works: list[Work] = []
        self._in_iteration = self._awaits_end = self._finished = False
        self._is_trained: list[bool] = []
        # `Module.to` swaps a sharded parameter's tensor for a new one, which has none of the hooks.
        # Only the parameter's `__dict__` shows that for certain, since it is swapped too. A plain
        # parameter keeps its hooks, but may no longer fit its bucket.
        self._hooked: list[tuple[nn.Parameter, object, object]] = []
        self._buckets: list[_Bucket] = []
        self._hooks: list[RemovableHandle] = []
        # Backward has a thread for each device, and each runs the hooks of its own parameters.
        self._lock = threading.Lock()

    def begin(self) -> None:
        if (
            self._is_trained != [it.requires_grad for it in self._parameters]
            or self._is_converted()
        ):
            self._lay_out()
        self._works, self._in_iteration = [], True
        self._awaits_end = self._finished = False
        for bucket in self._buckets:
            bucket.unready = len(bucket.parameters)

    def finish(self) -> None:
        """Sends the buckets that are left, and puts the averages in the parameters' `grad`."""
        if self._finished:
            return
        if self._in_iteration and self._is_converted():
            raise ConfigError(
                "the body has converted the model, so backward() may have returned before its "
                "gradients were averaged. Call to() between two loops, or in on_commit"
            )
        self._finished = True
        was_trained = zip(self._parameters, self._is_trained, strict=True)
        if thawed := [it for it, was in was_trained if it.requires_grad and not was]:
            # The body has unfrozen them. The next one lays all buckets out anew.
            self._buckets += self._buckets_for(thawed)
            self._is_trained = []
        while len(self._works) < len(self._buckets):
            self._send_next()
        for bucket, work in zip(self._buckets, self._works, strict=True):
            work.wait()
            bucket.hand_out(work.aborted)

    def end(self) -> None:
        self._in_iteration = False

    def _is_converted(self) -> bool:
        return any(vars(it) is not own or _form(it) != form for it, own, form in self._hooked)

    def _lay_out(self) -> None:
        for handle in self._hooks:
            handle.remove()
        self._is_trained = [parameter.requires_grad for parameter in self._parameters]
        self._buckets = self._buckets_for([it for it in self._parameters if it.requires_grad])
        self._hooks = [
            parameter.register_post_accumulate_grad_hook(functools.partial(self._computed, bucket))  # type: ignore[no-untyped-call]
            for bucket in self._buckets
            for parameter in bucket.parameters
        ]
        self._hooked = [
            (it, vars(it), _form(it)) for bucket in self._buckets for it in bucket.parameters
        ]
        for parameter, *_ in self._hooked:
            # PyTorch binds the table of hooks to the tensor only when the table is set.
            parameter._post_accumulate_grad_hooks = parameter._post_accumulate_grad_hooks

    def _buckets_for(self, parameters: list[nn.Parameter]) -> list[_Bucket]:
        return [_Bucket(run, self._peers) for run in runs(parameters, self._bucket_bytes)]

    def _computed(self, bucket: _Bucket, parameter: torch.Tensor) -> None:
        if parameter.is_cuda and torch.cuda.is_current_stream_capturing():
            self._on_captured(parameter)
        if not self._in_iteration:
            return
        with self._lock:
            bucket.note_stream(parameter)
            if self.eager:
                self._count(bucket)

    def _count(self, bucket: _Bucket) -> None:
        bucket.unready -= 1
        if bucket.unready < 0 or self._finished:
            raise RuntimeError("wrap every backward() of an iteration but its last in no_sync()")
        self._await_end()
        # Buckets are sent in the same order on all ranks, whatever order backward takes.
        while len(self._works) < len(self._buckets) and not self._buckets[len(self._works)].unready:
            self._send_next()

    def _await_end(self) -> None:
        if not self._awaits_end:
            self._awaits_end = True
            # After all callbacks that backward has yet to queue: FSDP2 makes gradients in those.
            _after_backward(lambda: _after_backward(self._backward_ends))

    def _backward_ends(self) -> None:
        self._awaits_end = False
        if (outer := torch._C._current_autograd_node()) is None:
            self.finish()
            return

        # Reentrant checkpointing runs one backward inside a node of another, which may have more
        # to compute. It may also have no parameter of its own whose hook would tell us of its end.
        def await_outer(*_: object) -> None:
            hook.remove()
            self._await_end()

        hook = outer.register_hook(await_outer)

    def _send_next(self) -> None:
        bucket = self._buckets[len(self._works)]
        bucket.collect()
        self._works.append(self._peers.average_members(bucket.flat))


def _keep_for(stream: torch.cuda.Stream, gradient: torch.Tensor) -> None:
    """Or the stream that made the gradient could reuse its memory before `stream` has read it."""
    for part in (gradient._indices(), gradient._values()) if gradient.is_sparse else (gradient,):
        part.record_stream(stream)


def _form(parameter: torch.Tensor) -> object:
    """All that decides where, and as what, its gradient lies in a bucket."""
    shard = parameter._local_tensor if isinstance(parameter, DTensor) else parameter
    return _gradient_type(parameter), shard.device, shard.shape, shard.stride()


def _gradient_type(parameter: torch.Tensor) -> torch.dtype:
    is_plain = type(parameter) is nn.Parameter
    return (is_plain and getattr(parameter, "grad_dtype", None)) or parameter.dtype


def runs(parameters: Iterable[_Tensor], run_bytes: int) -> Iterator[list[_Tensor]]:
    """Cuts the list wherever a run is full, or the type or the device changes."""
    run: list[_Tensor] = []
    size, last_kind = 0, None
    for parameter in parameters:
        kind = (parameter.dtype, _gradient_type(parameter), parameter.device)
        if run and (size >= run_bytes or kind != last_kind):
            yield run
            run, size = [], 0
        run.append(parameter)
        size, last_kind = size + local(parameter).nbytes, kind
    if run:
        yield run
