"""Averages gradients across replicas, for parameters that HSDP does not already average."""

import itertools
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

import numpy as np
import torch
from torch import nn
from torch.distributed.tensor import DTensor
from torch.multiprocessing.reductions import StorageWeakRef
from torch.utils import dlpack
from torch.utils.hooks import RemovableHandle

from driftsum import ConfigError
from driftsum.torch._backend.tolerant import TolerantGroup
from driftsum.torch._backend.work import Work
from driftsum.torch._state.carried import local

_Tensor = TypeVar("_Tensor", bound=torch.Tensor)
_Combine = Callable[[torch.Tensor], Work]
"""Starts to replace a tensor by the replicas' average, or by one replica's."""
_after_backward = torch.autograd.Variable._execution_engine.queue_callback


class _Bucket:
    """Parameters whose gradients are averaged in one step."""

    def __init__(self, parameters: list[torch.Tensor], peers: TolerantGroup) -> None:
        self.parameters, self._peers = parameters, peers
        self.unready = len(parameters)
        self.streams: set[torch.cuda.Stream] = set()
        """Those that are making its gradients."""
        self.dense: set[torch.Tensor] = set()
        self.rows: dict[torch.Tensor, torch.Tensor] = {}
        """After `collect`: the parameters with a dense gradient, and the rows of sparse ones."""
        self._lent: StorageWeakRef | None = None
        self._places, self._size = [], 0
        for shard in map(local, parameters):
            # A fused optimizer walks a parameter's memory and its gradient's side by side.
            strides = torch.empty_like(shard, device="meta").stride()
            self._places.append((shard.shape, strides, self._size))
            self._size += shard.numel()
        self._allocate()

    def begin(self) -> None:
        """The script may still hold a gradient, as an optimizer does that keeps the last one."""
        self.unready = len(self.parameters)
        if self._lent and not self._lent.expired():  # type: ignore[no-untyped-call]
            self._allocate()

    def collect(self) -> None:
        """Moves the gradients into `flat`, once their own streams have made them."""
        here = torch.cuda.current_stream(self.flat.device) if self.flat.is_cuda else None
        while self.streams:
            stream = self.streams.pop()
            here.wait_stream(stream) if here else stream.synchronize()
        self.dense, self.rows = set(), {}
        for parameter, part in zip(self.parameters, self._parts, strict=True):
            if (gradient := parameter.grad) is None:
                part.zero_()
                continue
            if here:
                _keep_for(here, local(gradient))
            # Under sequence parallelism, a norm's gradient is still a partial sum.
            placements = getattr(parameter, "placements", None)
            if isinstance(gradient, DTensor) and gradient.placements != placements:
                gradient = gradient.redistribute(placements=placements)
            if gradient.is_sparse:
                self.rows[parameter] = gradient._indices()[0]
            else:
                self.dense.add(parameter)
            part.copy_(local(gradient).to_dense())
            parameter.grad = None

    def lend(self) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Each parameter with its part of `flat`, through a storage whose end `begin` can see."""
        flat = dlpack.from_dlpack(dlpack.to_dlpack(self.flat))  # type: ignore[attr-defined]
        self._lent = StorageWeakRef(flat.untyped_storage())  # type: ignore[no-untyped-call]
        return zip(self.parameters, (flat.as_strided(*it) for it in self._places), strict=True)

    def _allocate(self) -> None:
        dtype, device = _gradient_type(self.parameters[0]), local(self.parameters[0]).device
        self.flat = self._peers.allocate_tensor(max(self._size, 1), dtype, device)
        self._parts = [self.flat.as_strided(*it) for it in self._places]
        self._lent = None


class Gradients:
    """Averages gradients bucket by bucket, as backward makes them. It returns with the averages.

    DDP lays its buckets out anew in a process's second iteration, with a collective that the rest
    of the job would not be making. These depend only on which parameters are frozen, which is part
    of the job's state, so a replacement has the same ones.

    After the buckets comes one small step, the *census*. It says which parameters had a gradient in
    any replica. Those that are in no bucket, as one that the body has unfrozen, are averaged then.
    """

    def __init__(
        self,
        parameters: Sequence[torch.Tensor],
        unlikely: set[torch.Tensor],
        peers: TolerantGroup,
        bucket_bytes: int,
        on_captured: Callable[[torch.Tensor], None],
    ) -> None:
        """The `unlikely` ones are in no bucket even if they aren't frozen, as an EMA's seldom are.

        `on_captured` hears of each parameter whose gradient is captured in a CUDA graph.
        """
        self._on_captured, self._unlikely = on_captured, unlikely
        self.eager = True
        """Whether the next backward is the iteration's last."""
        self._parameters, self._peers, self._bucket_bytes = parameters[::-1], peers, bucket_bytes
        self._works: list[Work] = []
        self._in_iteration = self._awaits_end = self._finished = False
        # The replicas that have got the averages in their bodies, and whether any other has not.
        self._in_body: list[int] = []
        self._is_any_late = self._is_aborted = False
        # `Module.to` swaps a sharded parameter's tensor for a new one, which has none of the hooks.
        # Only the parameter's `__dict__` shows that for certain, since it is swapped too. A plain
        # parameter keeps its hooks, but may no longer fit its bucket.
        self._hooks: dict[torch.Tensor, tuple[object, RemovableHandle]] = {}
        self._forms: dict[torch.Tensor, object] = {}
        self._is_trained: list[bool] = []
        self._buckets: list[_Bucket] = []
        self._bucket_of: dict[torch.Tensor, _Bucket] = {}
        self._other_streams: set[torch.cuda.Stream] = set()
        # Backward has a thread for each device, and each runs the hooks of its own parameters.
        self._lock = threading.Lock()

    def begin(self) -> None:
        is_trained = [it.requires_grad and it not in self._unlikely for it in self._parameters]
        if self._is_trained != is_trained or self._is_converted():
            self._is_trained = is_trained
            self._buckets = self._buckets_for(itertools.compress(self._parameters, is_trained))
            self._bucket_of = {it: bucket for bucket in self._buckets for it in bucket.parameters}
            self._forms = {it: _form(it) for it in self._bucket_of}
        for parameter in self._parameters:
            if parameter not in self._hooks or self._hooks[parameter][0] is not vars(parameter):
                self._hook(parameter)
        self._works, self._in_iteration = [], True
        self._awaits_end = self._finished = False
        for bucket in self._buckets:
            bucket.begin()

    def finish(self, is_in_body: bool = True) -> None:
        """Sends the buckets that are left, and puts the averages in the parameters' `grad`."""
        if self._finished or not self._parameters:
            return
        if self._in_iteration and self._is_converted():
            raise ConfigError(
                "the body has converted the model, so backward() may have returned before its "
                "gradients were averaged. Call to() between two loops, or in on_commit"
            )
        self._finished = True
        self._exchange(self._peers.average_members, is_in_body)

    def finish_body(self) -> int | None:
        """Leaves all replicas with the same gradients. If those are one replica's, it says which.

        A replica that has skipped backward() has also missed what the others have done to the
        averages since, such as clipping.
        """
        self.finish(is_in_body=False)
        if not (self._in_body and self._is_any_late):
            return None
        root, self._works = self._in_body[0], []
        self._exchange(lambda it: self._peers.broadcast_from_member([it], root), True)
        return root

    def end(self) -> None:
        self._in_iteration = False

    def _exchange(self, combine: _Combine, is_in_body: bool) -> None:
        """Each call depends only on the results of earlier ones, so all replicas make it."""
        while len(self._works) < len(self._buckets):
            self._send_next(combine)
        dense, sparse = self._census(combine, is_in_body)
        others = [it for it in self._parameters if it not in self._bucket_of]
        late = self._buckets_for(it for it in others if it in dense or it in sparse)
        for bucket in late:
            bucket.streams |= self._other_streams
            bucket.collect()
            self._works.append(combine(bucket.flat))
        self._other_streams.clear()
        for bucket, work in zip(self._buckets + late, self._works, strict=True):
            work.wait()
            for parameter, part in bucket.lend():
                # An optimizer skips a parameter that has no gradient, but not one that has zeros.
                # After an abort the body may count on the others' gradients.
                if not (parameter in dense or parameter in sparse or self._is_aborted):
                    continue
                if type(parameter.data) is not torch.Tensor:
                    parameter.grad = torch.empty_like(parameter, dtype=part.dtype)
                    local(parameter.grad).copy_(part)
                elif parameter in sparse and parameter not in dense:
                    parameter.grad = _as_sparse(part, bucket.rows.get(parameter), combine)
                else:
                    # Autograd restricts what a script may do to a view in place.
                    parameter.grad = part.detach()

    def _census(self, combine: _Combine, is_in_body: bool) -> list[set[torch.Tensor]]:
        """The parameters that have a dense gradient in any replica, and those with a sparse one."""

        def layouts(parameter: torch.Tensor) -> tuple[bool, bool]:
            if bucket := self._bucket_of.get(parameter):
                return parameter in bucket.dense, parameter in bucket.rows
            gradient = parameter.grad
            return (
                (False, False) if gradient is None else (not gradient.is_sparse, gradient.is_sparse)
            )

        count = len(self._parameters)
        own = np.zeros((count + self._peers.size(), 2), np.float32)
        own[:count] = list(map(layouts, self._parameters))
        own[count + self._peers.rank()] = is_in_body, not is_in_body
        (work := combine(flags := torch.tensor(own, device="cpu"))).wait()
        self._is_aborted = work.aborted
        result = own if work.aborted else flags.numpy()
        self._in_body = np.flatnonzero(result[count:, 0]).tolist()
        self._is_any_late = bool(result[count:, 1].any())
        return [set(itertools.compress(self._parameters, it)) for it in result.T.tolist()]

    def _is_converted(self) -> bool:
        forms = self._forms.items()
        return any(vars(it) is not self._hooks[it][0] or _form(it) != form for it, form in forms)

    def _hook(self, parameter: torch.Tensor) -> None:
        if parameter in self._hooks:
            self._hooks[parameter][1].remove()
        # PyTorch gives a frozen parameter no hook, but lets it keep one.
        was_trained, parameter.requires_grad = parameter.requires_grad, True
        handle = parameter.register_post_accumulate_grad_hook(self._computed)  # type: ignore[no-untyped-call]
        # It binds the table of hooks to the tensor only when the table is set.
        parameter._post_accumulate_grad_hooks = parameter._post_accumulate_grad_hooks
        parameter.requires_grad = was_trained
        self._hooks[parameter] = vars(parameter), handle

    def _buckets_for(self, parameters: Iterable[torch.Tensor]) -> list[_Bucket]:
        return [_Bucket(run, self._peers) for run in runs(parameters, self._bucket_bytes)]

    def _computed(self, parameter: torch.Tensor) -> None:
        if parameter.is_cuda and torch.cuda.is_current_stream_capturing():
            self._on_captured(parameter)
        if not self._in_iteration:
            return
        with self._lock:
            bucket = self._bucket_of.get(parameter)
            (bucket.streams if bucket else self._other_streams).update(_making(parameter))
            if self.eager:
                self._count(bucket)

    def _count(self, bucket: _Bucket | None) -> None:
        if bucket:
            bucket.unready -= 1
        if self._finished or (bucket and bucket.unready < 0):
            raise RuntimeError("wrap every backward() of an iteration but its last in no_sync()")
        self._await_end()
        # Buckets are sent in the same order on all ranks, whatever order backward takes.
        while len(self._works) < len(self._buckets) and not self._buckets[len(self._works)].unready:
            self._send_next(self._peers.average_members)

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

    def _send_next(self, combine: _Combine) -> None:
        bucket = self._buckets[len(self._works)]
        bucket.collect()
        self._works.append(combine(bucket.flat))


def _as_sparse(part: torch.Tensor, own: torch.Tensor | None, combine: _Combine) -> torch.Tensor:
    """It has each row that any replica has used, since `SparseAdam` moves even one of zeros."""
    is_used = torch.zeros(len(part), dtype=torch.float32, device=part.device)
    if own is not None:
        is_used[own] = 1
    combine(is_used).wait()
    rows = is_used.nonzero().T
    return torch.sparse_coo_tensor(
        rows, part[rows[0]], part.shape, check_invariants=False
    ).coalesce()


def _making(parameter: torch.Tensor) -> list[torch.cuda.Stream]:
    """Call it in the parameter's hook, which runs on the stream that is making its gradient."""
    if parameter.is_cuda:
        return [torch.cuda.current_stream(parameter.device)]
    # FSDP2 may keep a parameter on the CPU, and still be copying its gradient there.
    is_offloaded = isinstance(parameter, DTensor) and parameter.device_mesh.device_type == "cuda"
    return [torch.cuda.current_stream()] if is_offloaded else []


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
