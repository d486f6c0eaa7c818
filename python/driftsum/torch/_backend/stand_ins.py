"""What a collective writes when it has no result, so that the script can run on.

None of it reaches the model: the attempt is aborted, or the rank has yet to load the job's state.
It only has to get past the script's own checks, divisions and unpickling.
"""

from collections.abc import Callable, Sequence

from torch import Tensor

StandIn = Callable[[], None]

# Flags, counts and losses are far smaller. Copying a gradient before each call would cost time.
_MOST_KEPT_BYTES = 64 << 10


def nothing() -> None:
    pass


def filled(outputs: Sequence[Tensor], value: float) -> StandIn:
    def write() -> None:
        for output in outputs:
            output.data.fill_(value) if value else output.data.zero_()

    return write


def own_input(tensors: Sequence[Tensor]) -> StandIn:
    """For a reduction in place. An aborted call may have overwritten a part of its input."""
    if sum(tensor.nbytes for tensor in tensors) > _MOST_KEPT_BYTES:
        return filled(tensors, 0)
    return copied(tensors, [tensor.data.clone() for tensor in tensors])


def copied(outputs: Sequence[Tensor], sources: Sequence[Tensor]) -> StandIn:
    def write() -> None:
        for output, source in zip(outputs, sources, strict=True):
            output.data.copy_(source)

    return write


def own_copies(outputs: Sequence[Tensor], inputs: Sequence[Tensor]) -> StandIn:
    """For a gather: as if every rank had given what this one did. Inputs share the outputs."""

    def write() -> None:
        for index, part in enumerate(outputs):
            own = inputs[index * len(inputs) // len(outputs)].flatten()
            times = -(-part.numel() // max(own.numel(), 1))
            repeated = own.repeat(times) if own.numel() else own.new_zeros(part.numel())
            part.data.copy_(repeated[: part.numel()].view(part.shape))

    return write
