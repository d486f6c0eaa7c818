"""A model that the script may have dropped, in whole or in part."""

import weakref
from collections.abc import Iterator

from torch import Tensor, nn


class WeakModel:
    """It follows each module by itself. A script may keep a head, and drop the `nn.Sequential`
    that held it, and a replacement must then still get that head's weights.
    """

    def __init__(self, model: nn.Module) -> None:
        self._modules = weakref.WeakValueDictionary(dict(model.named_modules()))
        self.as_healed: dict[str, bytes] = {}
        """Hashes of what a heal gave a process that the job waits for: see `initial_weights`."""
        self._versions: dict[str, int | None] = {}

    def note_end(self, is_exact: bool) -> None:
        """After each loop. `is_exact`: this process has the state in which that ended."""
        tensors = self.named_tensors() if is_exact else ()
        self._versions = {name: version_of(it) for name, it in tensors}

    def versions_at_end(self) -> Iterator[tuple[Tensor, int | None]]:
        return ((it, self._versions.get(name)) for name, it in self.named_tensors())

    def parameters(self) -> Iterator[nn.Parameter]:
        for module in list(self._modules.values()):
            yield from module.parameters(recurse=False)

    def named_tensors(self) -> Iterator[tuple[str, Tensor]]:
        for name, module in list(self._modules.items()):
            yield from module.named_parameters(name, recurse=False)
            yield from module.named_buffers(name, recurse=False)


def version_of(tensor: Tensor) -> int | None:
    """PyTorch counts each write to a tensor, except one through `data`."""
    return None if tensor.is_inference() else tensor._version
