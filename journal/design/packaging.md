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

## A wheel for other machines

A wheel that `pip` builds needs the builder's glibc or a later one. The usual remedy is to build in a manylinux container, which every contributor and CI would
then need. zig can link against any glibc and installs with `pip`, so `./x wheel` uses that, and aims at 2.28. maturin audits only the extension module, so
`auditwheel` checks the executables. Debug information is dropped, and nothing else differs from the build that we measure. The wheel has 7.3 MB.

We had claimed Rust 1.91 without ever building with it. No compiler between 1.85 and 1.95 could be had, so the claim is now 1.95. Python 3.10 and NumPy 1.24 worked at the first try.

## The site has the repository's layout

Our pages link to examples, sources and the journal, all outside `docs/`. Turning those into URLs of a forge would need a public address, and would hide them from MkDocs's check.
So a hook of 60 lines makes every Markdown file a page at its own path, and generates a page for each source file that is linked. Its first run found three dead links, two of them in the README.
Material for MkDocs has announced the end of its maintenance for May 2027. Its version is pinned, and the hook is what a move to its successor would have to replace.
