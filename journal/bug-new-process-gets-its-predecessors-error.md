# A restarted rank was told of a departure that was meant for its predecessor

Status: fixed

**How it showed.** Two simulator seeds. A new process got `TooManyMissing` as it entered, closed, and so used up its restarts.

**Cause.** The error went to any process of a rank that the view called current, though the view still described the old process.

**Fix.** Only a member gets it, so a new process is first let in. The seeds that showed it pass.

**Test.** The simulator's rule that errors have true reasons, and the mutation `deny-a-new-process`.

**Cost.** None known.
