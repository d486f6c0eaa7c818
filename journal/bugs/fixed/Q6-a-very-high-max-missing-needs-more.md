# A very high `max_missing` needed more hosts to start

Status: fixed

**Found by** an independent check of the fixes to formations. It was a regression.

**How it showed.** Six of eight hosts are launched with --new and a `max_missing` of 4. They never start. With a `max_missing` of 3 they do.

**Cause.** The count allowed for a small view, in which an earlier run has closed the places of dead hosts.

**Fix.** A launch whose launchers are surely the first on their hosts has had no run, and so no such view. Its first formation counts as 0.1.0 did (`Count::before_any_run`). Every later one takes the stricter count.

**A fix that failed.** A run on half of its ranks kept enough dead ones open that no view was smaller than a commit, which allowed a looser count for all formations. That was not shown to be safe, and was undone.

**Cost.** It trusts `--new` a little further: if that is false on six of eight hosts, the other two may be a majority of a job that had shrunk to three.

**Test.** `tests/reproducers/histories/new_job_waits_for_a_quarter_of_its_hosts.py`.
