# A replica's own buffers become another's in a heal

Status: open

**Found by** an independent check of what the project admitted.

**When.** A buffer that a body changes, such as a queue of samples, is the donor's after a heal, and the writer's after a resume.

**Fix to try.** Compare buffers too, and refuse or share those that differ.

**Test.** None yet.
