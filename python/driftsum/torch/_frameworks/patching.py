"""For the places where a framework has no method to override."""

import contextlib
from collections.abc import Iterator

from driftsum import ConfigError


@contextlib.contextmanager
def patched(owner: object, **values: object) -> Iterator[None]:
    """Replaces attributes of an object, a class or a module for a while."""
    if unknown := [name for name in values if not hasattr(owner, name)]:
        raise ConfigError(
            f"{getattr(owner, '__name__', type(owner).__name__)} has no {unknown[0]}, so this "
            "version of the framework doesn't fit Driftsum. docs/guide/frameworks.md lists those "
            "that do"
        )
    own = {name: vars(owner)[name] for name in values if name in vars(owner)}
    for name, value in values.items():
        setattr(owner, name, value)
    try:
        yield
    finally:
        for name in values:
            setattr(owner, name, own[name]) if name in own else delattr(owner, name)
