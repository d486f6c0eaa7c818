# A rank outlived its launcher under a shell whose file had been replaced

Status: fixed

**How it showed.** An independent check ran a rank in another process group, under a script with a trap for `EXIT`, under another script. It removed bash's file, as an upgrade does. SIGTERM then ended the launcher, and never reached the rank.

**Cause.** [Shells are known by their file's name](signal-ends-a-shielded-helper.md), to which the kernel adds " (deleted)".

**Fix.** That ending is ignored.

**Test.** `test_a_shell_whose_file_is_replaced_does_not_shield_its_rank` in `tests/test_launcher_verdicts.py`.

**Cost.** None known.

**Attempts to break it.** An independent check reran the test under load, and found nothing by reading.
Another showed that [a shell under another name](shells-are-told-by-their-names.md) still shielded its rank.
