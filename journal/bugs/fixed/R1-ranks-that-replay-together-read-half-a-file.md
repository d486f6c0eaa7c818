# Under Accelerate, ranks that replayed an epoch's start together read half a file

**Found by** CI on a busy machine, where `tests/reproducers/reports/an_epoch_trains_on_half_a_file.py` failed once.

**How it showed.** Rank 0 writes a file at each epoch's start, and all read it after a barrier. After a kill, rank 1 read an empty file, and the job ended with other weights and exit code 0.

**Cause.** The barrier that lacked rank 0 did its work: both ranks were replaced. But each then ran the epoch's first lines again, where barriers did nothing. So rank 0 emptied the file while rank 1 read it.
The loss of a host with two ranks, or a resume from an automatic checkpoint, is enough. The first guess was wrong: `Team.lost` does count the ranks that were absent already.

**Fix.** An attempt's first call says whether any rank has to replay. If so, one more says which, and those meet in the replay's barriers. One that has ended its replay answers until all have, so scripts whose ranks make different barriers don't hang.
If a second fault breaks such a barrier, a reader gives the attempt up, and replays again in the next. To raise there could end the last process that has the state.
Lightning and the Trainer have the same mistake, and there it is [still open](../open/R1-ranks-train-on-half-a-file.md).

**Cost.** One more number in each attempt's first call, and a few small calls after a heal.

**Test.** `test_ranks_that_replay_an_epochs_start_wait_for_each_other` in `tests/frameworks/test_barriers.py`, whose writer is slow. Each case failed before the fix, as did `test_a_resume_waits_in_the_barriers_of_its_epochs_start` in `test_pre_emption.py`.
