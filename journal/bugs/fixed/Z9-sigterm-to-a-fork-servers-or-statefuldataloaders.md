# SIGTERM to a fork server's or `StatefulDataLoader`'s workers saves nothing

**Found by** an independent check of the fixes that keep a last copy.

**How it shows.** A scheduler signals all processes of a job whose loader's workers come from a fork server. That is the default from Python 3.14. The same command must go on from the last commit. With --stateful the loader is torchdata's `StatefulDataLoader`. The control forks plain workers.

**Cause,** from reading: torch/_backend/loader_workers.py protects neither the server nor torchdata's own `_worker_loop`.

**Fix.** Under a launcher, a worker of either loader is protected as its process starts, however it starts. A fork server first imports a module that lets it outlive SIGTERM. Its other children die of that as before.

**Test.** `tests/reproducers/copies/sigterm_kills_other_loaders_workers.py`. Its `--stateful` was run by hand, with torchdata 0.11.

**Cost.** We wrap `BaseProcess.start`, and the server imports Driftsum. One that was started before `driftsum.torch` was imported is not protected.
