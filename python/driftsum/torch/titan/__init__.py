"""TorchTitan under `Replica`: a replica that loses a rank drops out, and comes back by itself.

Wrap what a recipe returns, and start `python -m torchtitan.train` with `driftsum run --restart`::

    def my_recipe():
        return with_replicas(llama3_70b(), replica_size=512)
"""

from driftsum.torch.titan._trainer import ReplicaTrainer, with_replicas

__all__ = ["ReplicaTrainer", "with_replicas"]
