# One wheel with an extension module and a native executable

**The problem.** `pip install .` has to give a Python extension and the agent. A machine in the lab
runs up to 1,000 agents, so an agent can't be a Python interpreter that calls into the extension.
maturin builds a wheel with either an extension module or an executable.

| option | why not |
|---|---|
| a console script that calls the extension's `main` | an interpreter for every agent, and `driftsum bench` would need Python |
| an executable inside the package, and a console script that `exec`s it | every `driftsum` command would first start Python and import NumPy |
| two packages, one for each | `pip install .` would no longer be enough |

None of these was built. **We chose** a build backend of one short file, `packaging/backend.py`:
it runs `cargo build` for the command, and leaves the result where maturin packs a wheel's scripts.
pip then puts the native executable on the `PATH`. The cost is that the package has to look for it,
beside its own installation first.

The task runner is a bash script for a similar reason: `just`, `make` or `nox` would be one more
thing to install before the one command that installs everything.
