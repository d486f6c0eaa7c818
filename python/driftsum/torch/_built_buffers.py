"""A model's unsaved buffers as they were when its training began, or at a save or load before that.

A checkpoint leaves out those that are still so, since a new job builds them again. A job that goes
back to the checkpoint takes them from here. A heal carries them, since a replacement may have built
others.
"""

import io
from collections.abc import Callable, Container
from typing import Any

import torch
from torch import Tensor, nn

from driftsum.torch._state import Caches, local, unpickle, write


class BuiltBuffers:
    def __init__(self, model: nn.Module) -> None:
        self._modules, self._caches = dict(model.named_modules()), Caches(model)
        self._paths = {module: path for path, module in self._modules.items()}
        self._built: dict[str, Any] | None = None

    def state_dict(self) -> dict[str, Any] | None:
        return self._built

    def load_state_dict(self, built: dict[str, Any] | None) -> None:
        self._built = built

    def note(self) -> None:
        """Only the first call counts."""
        if self._built is None:
            self._built = {
                path: {
                    "names": names,
                    "copies": {
                        name: _copy(module._buffers.get(name))
                        for name in names
                        if not self._is_left_alone(module, name)
                    },
                    "attributes": self._caches.changed_attributes(module),
                }
                for path, module in self._modules.items()
                if (names := sorted(module._non_persistent_buffers_set))
            }

    def spread(self, copy_from_first: Callable[[list[Tensor]], bool], is_first: bool) -> bool:
        """Call it once all replicas have the first one's buffers, which training begins with.

        If that replica has saved or loaded by now, the script may have changed its buffers since.
        So the others take its copies. Like `copy_from_first`, it returns False after an abort.
        """
        sent = io.BytesIO()
        if is_first and self._built is not None:
            torch.save(self._built, sent)
        length = torch.tensor([len(own := sent.getbuffer())], device="cpu")
        if not copy_from_first([length]):
            return False
        if not length:
            self._built = None
            self.note()
            return True
        data = torch.frombuffer(own if is_first else bytearray(int(length)), dtype=torch.uint8)
        if has_arrived := copy_from_first([data]):
            self._built = unpickle(data.numpy().tobytes())
        return has_arrived

    def has_changed(self, module: nn.Module, name: str) -> bool:
        """Whether `restore` would give this buffer another value."""
        copies = (self._built or {}).get(self._paths[module], {}).get("copies", {})
        return name in copies and not _is_same(module._buffers.get(name), copies[name])

    def restore(self, but_for: Container[tuple[nn.Module | None, str]]) -> None:
        """A module's plain attributes go back with its buffers, since they may describe those."""
        self.note()
        for path, module in self._modules.items():
            built = (self._built or {}).get(path, {"names": [], "copies": {}, "attributes": {}})
            new = module._non_persistent_buffers_set - set(built["names"])
            changed = [
                name
                for name in (*new, *built["copies"])
                if (module, name) not in but_for and not self._is_left_alone(module, name)
                if name in new or not _is_same(module._buffers.get(name), built["copies"][name])
            ]
            for name in changed:
                if name in new:
                    delattr(module, name)
                else:
                    _put_back(module, name, built["copies"][name])
            if changed:
                self._caches.set_attributes(module, built["attributes"])

    def _is_left_alone(self, module: nn.Module, name: str) -> bool:
        buffer = module._buffers.get(name)
        return self._caches.holds(module, name) or (buffer is not None and buffer.is_meta)


# The type of a buffer's device, and this rank's part of its value. A buffer may be None.
_Copy = tuple[str, Tensor] | None


def _copy(buffer: Tensor | None) -> _Copy:
    return None if buffer is None else (buffer.device.type, local(buffer).to("cpu", copy=True))


def _fits(buffer: Tensor, value: Tensor) -> bool:
    return (local(buffer).shape, buffer.dtype) == (value.shape, value.dtype)


def _is_same(buffer: Tensor | None, copy: _Copy) -> bool:
    if buffer is None or copy is None:
        return buffer is None and copy is None
    _, value = copy
    return _fits(buffer, value) and torch.equal(local(buffer).cpu().to_dense(), value.to_dense())


def _put_back(module: nn.Module, name: str, copy: _Copy) -> None:
    buffer = module._buffers.get(name)
    if copy is None:
        return module.register_buffer(name, None, persistent=False)
    device, value = copy
    if buffer is not None and buffer.layout == torch.strided and _fits(buffer, value):
        write(buffer, value)
    else:
        value = value.to(device if buffer is None else buffer.device, copy=True)
        module.register_buffer(name, value, persistent=False)
