# A replacement could not join the training of a second, unrelated model

Status: fixed

**How it showed.** A script trained two models one after the other, each under its own `Replica`. A rank that was restarted during the second got `ConfigError`, every time.

**Cause.** No heal brings the first model, so the replacement's is untrained. It was refused in case the script still used that, as a teacher for instance.

**Fix.** The donor says which of each earlier `Replica`'s parameters the next one lacks. As the replacement passes that `Replica`, it gives those a class whose every operation raises the `ConfigError`. So a script that has finished with them
joins, and one that evaluates, copies or saves them is still refused, at that line. They are not healed, since the donor may have freed them.

That covers plain and sharded parameters. A replacement that has missed one of another library's class is refused as before, whether or not it uses it. So may be a rank that was only out, if it had run the earlier model under FSDP2.

**Test.** `test_a_replacement_joins_the_training_of_a_second_model` and `test_a_replacement_trains_a_third_model_but_cannot_use_those_that_it_has_missed` in `tests/test_replica_places.py`.

**Cost.** The state that a heal carries has one more part. A script that does use an earlier model is refused later than it was, and if that is in a body, it aborts the attempt. The earlier model's buffers are not guarded, nor a view of a parameter that was taken before its training.

**Attempts to break it.** Read only, by an independent check, which found no fault beyond the limits above.
A later check trained three models in a row, each with a batch norm, fused AdamW and a scheduler. It killed either rank, in the first or the last iteration of a later model or in between. Each run ended with an undisturbed run's weights.
