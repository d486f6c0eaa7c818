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

    def parameters(self) -> Iterator[nn.Parameter]:
        for module in list(self._modules.values()):
            yield from module.parameters(recurse=False)

    def named_tensors(self) -> Iterator[tuple[str, Tensor]]:
        for name, module in list(self._modules.items()):
            yield from module.named_parameters(name, recurse=False)
            yield from module.named_buffers(name, recurse=False)
