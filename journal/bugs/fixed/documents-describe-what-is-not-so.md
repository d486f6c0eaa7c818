# Two documents described what is not so

Status: fixed

**How it showed.** The agent's page gave an allowance of 512 MiB for steps that no local rank has called. The PyTorch page suggested that
`torchrun` restart a replica, and all three such restarts failed.

**Cause.** The allowance had been removed from the code. And after torchrun's own restart, Gloo dialled the processes that had ended.

**Fix.** The first page gives the rule that the code has. The second suggests a shell loop around `torchrun`.

**Test.** None: only prose has changed.

**Cost.** None known.

**Attempts to break it.** Read only, and only the PyTorch page, which now advises against torchrun's own restarts.
