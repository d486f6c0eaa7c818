"""Describes the state that replicas share, and checks that a heal or an abort would keep it."""

import contextlib
from collections.abc import Iterator, Sequence

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

import driftsum
from driftsum.torch._state import digest
from driftsum.torch._state.carried import SharedState, Stateful
from driftsum.torch._state.digest import Facts


class Guard:
    """Knows what all replicas must share: parameters, the optimizer, and the user's `state`.

    Buffers aren't among those, since most are each replica's own.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        state: Sequence[Stateful],
        settings: Facts,
    ) -> None:
        """`settings` are those of `Replica` that must be the same on all ranks."""
        self._model, self._optimizer = model, optimizer
        # FSDP2 swaps a module's parameters while it computes. These are the ones that last.
        self._parameters = dict(model.named_parameters())
        self._state = {f"state[{index}]": part for index, part in enumerate(state)}
        self._settings = settings

    def facts(self, is_start: bool) -> Facts:
        """At the start, weights have yet to be copied from the first replica, and so may differ."""
        facts = self._settings | digest.of_parameters(self._parameters, values=not is_start)
        if is_start:
            buffers = self._model.named_buffers()
            facts |= {f"buffer {name}": digest.shape_of(it) for name, it in buffers}
        return facts | digest.of_optimizer(self._optimizer, self._parameters) | self.state_facts()

    def state_facts(self) -> Facts:
        return {key: fact for part in self._by_part().values() for key, fact in part.items()}

    def try_heal(self, shared: SharedState) -> None:
        """Saves and loads this rank's own state, so that a heal that can't work fails now."""
        before = self._own_facts()
        try:
            tree, places, arrays = shared.save()
            shared.load([tree, places, [array.copy() for array in arrays]])
        except Exception as error:
            raise driftsum.ConfigError(
                "a replacement could not take this state. Every state_dict() may hold only "
                "tensors, NumPy arrays, numbers and strings, in dicts, lists, tuples and sets, "
                f"and its load_state_dict() must take it back. The cause: {error!r}"
            ) from error
        after = self._own_facts()
        if name := digest.first_difference(before, after):
            raise driftsum.ConfigError(
                f"a replacement would get another state: {name} is ({before.get(name)}), but "
                f"after saving and loading ({after.get(name)})"
            )

    def carries(self, optimizer: Optimizer) -> bool:
        """Whether a heal would bring this one's state. A wrapper may save copies of its tensors."""
        tensors = tree_leaves(list(optimizer.state.values()))
        digests = {digest.digest(it) for it in tensors if isinstance(it, Tensor)}
        facts = self._own_facts().values() if digests else ()
        return digests <= {it.rpartition("digest ")[2] for it in facts}

    @contextlib.contextmanager
    def keeping_weights(self) -> Iterator[None]:
        """Around a body, which must leave the weights alone, since no abort puts those back."""
        weights = self._weights()
        yield
        if name := digest.first_difference(weights, self._weights()):
            raise driftsum.ConfigError(
                f"the body has changed the parameter {name}. A body may be aborted and run again, "
                "so change weights only in the function that you pass to Replica as update="
            )

    def _weights(self) -> Facts:
        return {name: digest.digest(it) for name, it in self._parameters.items()}

    def _by_part(self) -> dict[str, Facts]:
        return {name: digest.of_part(name, part) for name, part in self._state.items()}

    def _own_facts(self) -> Facts:
        optimizer = digest.of_optimizer(self._optimizer, self._parameters)
        return self._weights() | optimizer | self.state_facts()
