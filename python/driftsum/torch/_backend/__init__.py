"""The `torch.distributed` backend. It imports nothing from the packages beside it."""
