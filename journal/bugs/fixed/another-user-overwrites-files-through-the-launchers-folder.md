# Another user could make a job under `driftsum run` overwrite any file of its owner

Status: fixed

**How it showed.** A checkpoint in a private folder came to hold `15`. With umask 002 the launcher's folder was open to the group. With any umask,
anybody could make it again once the launcher had gone, and the agent wrote there later.

**Cause.** Ranks and the agent made files by path, and followed links.

**Fix.** The folder has mode 700. Only the launcher makes files in it. Ranks and the agent open those as they start, follow no link, and from then on
write only through the open files. What a launcher or `driftsum status` reads from the temporary directory must belong to the user, and be no link.

**Test.** `tests/test_launcher_verdicts.py`: `test_nothing_is_written_through_a_folder_that_has_taken_the_launchers_place` and
`test_the_launchers_folder_is_private_whatever_the_umask`.

**Cost.** The folder's files have a new format. Each rank and agent holds two more descriptors.

**Attempts to break it.** An independent check read the fix and ran its tests again, and found nothing. It tried no new case.
