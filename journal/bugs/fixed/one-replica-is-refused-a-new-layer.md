# A job of one replica was refused a new layer with a new optimizer

Status: fixed

**How it showed.** An independent check replaced a layer between two loops of a single replica, and had `update` step a new optimizer for it. It got `ConfigError`. No release had this bug.

**Cause.** [That refusal](a-new-optimizers-new-layer-is-not-averaged.md) is for gradients that are not averaged, but one replica has nothing to average.

**Fix.** It applies only to several replicas.

**Test.** `test_a_job_of_one_replica_may_give_a_new_layer_a_new_optimizer` in `tests/test_replica_between_loops.py`.

**Cost.** A trial on one replica doesn't show that the script will be refused on two.

**Attempts to break it.** An independent check trained such a layer on a replica of one rank and of two, with the old layer's optimizer in `state` and without. Each ended with plain PyTorch's weights. It tried no sharded layer.
