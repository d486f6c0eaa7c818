"""Checks that the gradients which an update applies are the body's, and lack no replica."""

import contextlib
from collections.abc import Callable, Iterator, Sequence

from torch import Tensor
from torch.utils.hooks import RemovableHandle

from driftsum import ConfigError
from driftsum.torch._backend.policy import WouldBeIncomplete
from driftsum.torch._state.carried import local, memory_of
from driftsum.torch._state.digest import digest

# A loss scale that starts too high makes a script skip its first batches: up to 16 in float16.
_MOST_CLEARED = 20


class Clearing:
    """Notices a `zero_grad()` that was left at the body's end, with which the model never learns.

    A body may also clear its gradients to skip a bad batch, even its first few. So the script is
    refused only if no body has kept any, after `_MOST_CLEARED` bodies or in a loop's last.
    """

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        self._hooks: list[RemovableHandle] = []
        self._has_computed = self._has_kept = False
        self._cleared = 0

    @contextlib.contextmanager
    def body(self, is_whole: Callable[[], bool], is_last: bool) -> Iterator[None]:
        """Enter it before `Gradients` adds its own hooks, which take the gradients away."""
        if self._has_kept:
            yield
            return
        self._hooks = self._hooks or [
            it.register_post_accumulate_grad_hook(self._note)  # type: ignore[no-untyped-call]
            for it in self._parameters
            if it.requires_grad
        ]
        self._has_computed = False
        yield
        if not is_whole():
            return
        if any(map(has_gradient, self._parameters)):
            self._has_kept = True
            for hook in self._hooks:
                hook.remove()
        elif self._has_computed:
            self._cleared += 1
            if self._cleared >= (2 if is_last else _MOST_CLEARED):
                raise ConfigError(
                    "every body so far has cleared its gradients, which Replica applies only after "
                    "it. Take zero_grad() out of the loop: Replica does that before each body"
                )

    def _note(self, parameter: Tensor) -> None:
        self._has_computed = self._has_computed or has_gradient(parameter)


def has_gradient(parameter: Tensor) -> bool:
    return parameter.grad is not None and bool(local(parameter.grad).to_dense().any())


class Replays:
    """Notices a CUDA graph of backward whose gradients never reach the parameters.

    A replay runs no hook, and writes to the tensors that were each `grad` at its capture. But every
    body begins with `grad=None`. So those tensors are watched, until a later body gives their
    parameters a gradient.
    """

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._unseen: Sequence[Tensor] = parameters
        self._watched: dict[Tensor, Tensor] = {}

    def watch(self, parameter: Tensor) -> None:
        if parameter.grad is not None:
            self._watched[parameter] = parameter.grad

    @contextlib.contextmanager
    def body(self, is_whole: Callable[[], bool]) -> Iterator[None]:
        """Enter it before the gradients are cleared, and leave it once they are averaged."""
        # No hook has told us of a capture before the first body.
        for parameter in self._unseen:
            self.watch(parameter)
        self._unseen = []
        before = [(it, old, digest(old)) for it, old in self._watched.items()]
        yield
        for parameter, old, marked in before if is_whole() else ():
            if parameter.grad is None and digest(old) != marked:
                raise ConfigError(
                    "the body has written gradients to tensors that are no longer the parameters', "
                    "as a CUDA graph of backward does. After graph.replay(), set each `grad` to "
                    "the tensor that it was at the capture, and call replica.average_gradients()"
                )
            if parameter.grad is not None and self._watched[parameter] is old:
                del self._watched[parameter]


class CountedCalls:
    """Lets a body sum across replicas, provided that no gradient can depend on it.

    While a replica is out, such a call lacks it. That skews a logged loss, which gets a warning.
    But a gradient that is then divided by the number of all replicas would be wrong. So the call
    must come once the gradients are final, which is checked in every body.
    """

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        self._first: tuple[str, list[object]] | None = None
        # Writes through `.data` leave a tensor's version alone, so one body's are checked by value.
        self._by_value = True

    def begin(self) -> None:
        self._first = None

    def note(self, name: str, tensors: Sequence[Tensor]) -> None:
        gradients = [it.grad for it in self._parameters if it.grad is not None]
        if not gradients or not memory_of(gradients).isdisjoint(memory_of(tensors)):
            raise self._refusal(name)
        self._first = self._first or (name, self._marks())

    def end(self) -> None:
        if self._first:
            name, before = self._first
            if self._marks() != before:
                raise self._refusal(name)
            self._by_value = False

    def _marks(self) -> list[object]:
        return [
            it is not None and (id(it), it._version, self._by_value and digest(it))
            for it in (parameter.grad for parameter in self._parameters)
        ]

    @staticmethod
    def _refusal(name: str) -> Exception:
        return WouldBeIncomplete(
            f"gradients may depend on this {'SUM' if name == 'all_reduce' else name} across "
            "replicas, which would lack any replica that is out. If it is only for logging, make "
            "it after backward() and clipping, or in on_commit. Otherwise use ReduceOp.AVG, or "
            "pass partial_sums=True to Replica and divide by len(replica.present)"
        )
