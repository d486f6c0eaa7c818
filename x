#!/usr/bin/env bash
# Everything that a contributor runs. Needs bash, Rust and Python; the rest goes into .venv.
# A task is a function named task_*, and the `##` line above it is its help.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"

export VIRTUAL_ENV=$PWD/.venv PIP_DISABLE_PIP_VERSION_CHECK=1
export PATH=$VIRTUAL_ENV/bin:$PATH:/usr/sbin:/sbin
# For work that keeps every core busy: it gets only the time that tests of real processes leave.
IDLE=(chrt --idle 0)

## demo [ARGS]    install into .venv, and show what Driftsum does
task_demo() {
    task_install
    driftsum demo "$@"
}

## test           every check: the Python tests, and beside them the lints and the Rust tests
task_test() {
    task_tools
    local task failed=() threads=${RUST_TEST_THREADS:-$(($(nproc) / 2 + 1))}
    local -A running
    mkdir --parents target
    for task in lint rust; do
        echo "./x $task writes to target/$task.log, which is shown after the Python tests."
        RUST_TEST_THREADS=$threads CARGO_BUILD_JOBS=$threads ./x $task &>target/$task.log &
        running[$task]=$!
    done
    ./x python --dist worksteal -m "not alone" || failed+=("./x python")
    for task in lint rust; do
        wait "${running[$task]}" || failed+=("./x $task")
        cat target/$task.log
    done
    step python -m pytest -m alone || failed+=("./x python -n 0 -m alone")
    ((${#failed[@]} == 0)) || die "these failed: $(IFS=,; echo "${failed[*]}")"
}

## install        an optimised build in .venv, as `pip install .` makes it; NO_INSTALL=1 makes every task skip this
task_install() {
    [[ ${NO_INSTALL-} ]] || build_package .
}

## tools          PyTorch, pytest and the linters, in .venv
task_tools() {
    make_venv
    cmp --silent packaging/requirements-dev.txt .venv/requirements-dev.txt && return
    echo "Installing the tools for tests. PyTorch is several GB, so this takes minutes, once."
    step pip install --quiet --requirement packaging/requirements-dev.txt
    cp packaging/requirements-dev.txt .venv/
}

## dev            a quick build in .venv, which follows edits to python/
task_dev() {
    build_package --editable .
}

## wheel          build the manylinux wheel in dist/, install it where there is no Rust, and run the demo
task_wheel() {
    build_wheel
    step packaging/try-wheel python dist/*.whl
}

## oldest         check the oldest Rust, Python and NumPy that we claim; both toolchains must be installed
task_oldest() {
    local rust python numpy
    rust=$(sed -n 's/^rust-version = "\(.*\)"/\1.0/p' Cargo.toml)
    python=python$(sed -n 's/^requires-python = ">=\(.*\)"/\1/p' pyproject.toml)
    numpy=$(grep --only-matching 'numpy>=[0-9.]*' pyproject.toml)
    "$python" --version || die "$python is not on the PATH"
    step cargo "+$rust" check --locked --workspace --all-targets
    build_wheel
    PIP_CONSTRAINT='' step packaging/try-wheel "$python" dist/*.whl "${numpy/>=/==}"
}

## docs           build the documentation site in target/site, and check every link and anchor
task_docs() {
    make_venv
    step pip install --quiet --requirement packaging/requirements-docs.txt
    NO_MKDOCS_2_WARNING=1 step python -m mkdocs build
    # A folder of its own, since target/doc gathers the pages of every crate.
    step cargo doc --quiet --locked --no-deps --package driftsum --target-dir target/api
    cp --recursive target/api/doc target/site/rust
    echo "To read it: python3 -m http.server --bind 127.0.0.1 --directory target/site"
}

## fmt            format all code
task_fmt() {
    task_tools
    cargo fmt --all
    cargo fmt --manifest-path testing/fuzz/Cargo.toml
    ruff check --select I --fix --quiet
    ruff format
}

## header         generate the C header again
task_header() {
    DRIFTSUM_WRITE_HEADER=1 cargo test --package driftsum-capi --test header
}

## wire           record the encodings of all messages; refuses unless WIRE_VERSION was raised for a change
task_wire() {
    DRIFTSUM_WRITE_WIRE=1 cargo test --quiet --package driftsum-agent --lib golden::the_wire
}

## lint           rustfmt, clippy, rustdoc, cargo-deny, ruff, mypy and import-linter; the fuzzers and mutations still fit
task_lint() {
    task_tools
    chrt --idle --pid 0 $$
    step cargo fmt --all --check
    step cargo clippy --locked --workspace --all-targets -- -D warnings
    RUSTDOCFLAGS="-D warnings" step cargo doc --locked --workspace --no-deps
    step cargo fmt --manifest-path testing/fuzz/Cargo.toml --check
    step cargo clippy --manifest-path testing/fuzz/Cargo.toml --target-dir target --no-default-features -- -D warnings
    step testing/mutations/run --check
    if command -v cargo-deny >/dev/null; then
        step cargo deny --locked check bans licenses sources
    else
        echo "Skipping the check of dependencies. It needs: cargo install --locked cargo-deny"
    fi
    step ruff format --check
    step ruff check
    step python -m mypy
    PYTHONPATH=python step lint-imports --no-cache --no-logo
}

## rust [ARGS]    the Rust tests; ARGS go to cargo test
task_rust() {
    make_venv
    step "${IDLE[@]}" cargo build --locked --workspace --bins --tests
    step cargo test --locked --workspace --no-fail-fast \
        --config "target.'cfg(unix)'.runner = ['$PWD/testing/run-test']" "$@"
}

## python [ARGS]  the Python tests, against the installed package; ARGS go to pytest
task_python() {
    task_tools
    task_install
    # Each test starts several ranks of its own.
    local workers=$(($(nproc) / 3 + 1))
    if (($#)); then
        step python -m pytest --numprocesses $workers "$@"
    else
        step python -m pytest --numprocesses $workers --dist worksteal -m "not alone"
        step python -m pytest -m alone
    fi
}

## frameworks     TorchTitan, torchft, Accelerate and others, on Driftsum and on Gloo; ARGS go to pytest
task_frameworks() {
    task_framework-tools
    task_install
    step .venv/frameworks/bin/python -m pytest tests/frameworks/{recipes,titan_replicas,under_torchft}.py "$@"
}

## framework-tools  TorchTitan, torchft and others, in .venv/frameworks
task_framework-tools() {
    task_tools
    local own=$VIRTUAL_ENV/frameworks
    cmp --silent packaging/requirements-frameworks.txt "$own/requirements-frameworks.txt" && return
    make_venv_on_top "$own"
    PIP_CONSTRAINT=${FRAMEWORKS_CONSTRAINT-} step "$own/bin/pip" install --quiet --requirement packaging/requirements-frameworks.txt
    # TorchTitan's `datasets` brings an old one, which would hide the one that transformers needs.
    step "$own/bin/pip" uninstall --quiet --yes huggingface-hub
    cp packaging/requirements-frameworks.txt "$own/"
}

## reproducers [ARGS]  each bug's reproducer, as root; those of open bugs are expected to fail; ARGS go to pytest
task_reproducers() {
    task_framework-tools
    task_install
    step python -m pytest --numprocesses $(($(nproc) / 2 + 1)) --dist worksteal tests/reproducers/reproduce.py "$@"
}

## unprivileged [ARGS]  the main tests as an ordinary user, with 1,024 files and a read-only home; ARGS go to pytest
task_unprivileged() {
    task_tools
    task_install
    local home=$PWD/target/read-only-home
    mkdir --parents --mode 555 "$home"
    (($#)) || set -- tests/api/test_{sum,collectives,iterations,shared_memory}.py \
        tests/launcher/test_{plain_jobs,checkpointed_jobs,notice_saves}.py tests/checkpoint/test_automatic_saves.py \
        -k "not one_shared_array_too_many" # That one needs 8,000 files.
    # It still owns the checkout, but has none of root's powers.
    step unshare --map-user=1000 --map-group=1000 prlimit --nofile=1024 \
        env --unset=XDG_{STATE_HOME,CACHE_HOME,RUNTIME_DIR} HOME="$home" \
        python -m pytest --numprocesses $(($(nproc) / 16 + 1)) "$@"
}

## oldest-torch [ARGS]  the main tests of the PyTorch layer, on the oldest PyTorch that we claim; ARGS go to pytest
task_oldest-torch() {
    task_tools
    task_install
    local own=$VIRTUAL_ENV/oldest-torch torch
    make_venv_on_top "$own"
    torch=$(grep --only-matching 'torch>=[0-9.]*' pyproject.toml | head -n 1)
    PIP_CONSTRAINT='' step "$own/bin/pip" install --quiet --no-deps "${torch/>=/==}.0" 'nvidia-curand==10.4.*'
    # It can't be imported without CUDA's libraries, which take several GB. .venv has all but that one.
    cp --recursive --symbolic-link --force "$VIRTUAL_ENV"/lib/python*/site-packages/nvidia "$own"/lib/python*/site-packages/
    (($#)) || set -- tests/backend/test_torch.py tests/replica/test_replacements.py -k "not pipeline"
    step "$own/bin/python" -m pytest --numprocesses $(($(nproc) / 32 + 1)) "$@"
}

## gate [ROWS]    simulate the main job's scenarios, and fail if one has become slower; --record notes a change
task_gate() {
    task_install
    step python benchmarks/gate.py "$@"
}

## mutations      weaken each safety rule in turn, and check that the model or the simulator notices
task_mutations() {
    testing/mutations/run "$@"
}

## fuzz           run each fuzzer briefly
task_fuzz() {
    testing/fuzz/run
}

## families       run each family of faults in testing/checks/ briefly, on real processes
task_families() {
    task_tools
    task_install
    run_families "$@"
}

## rdma [ARGS]    the RDMA transport under faults, in emulated hosts; as root on Debian; ARGS go to pytest
task_rdma() {
    in_guests tests/rdma/faults.py "$@"
}

## memory [ARGS]  calls under a real cgroup limit, in an emulated host; as `rdma`
task_memory() {
    in_guests tests/rdma/memory_limit.py "$@"
}

## verbs [ARGS]   the plugin for NCCL over NCCL's own verbs transport, in emulated hosts; as `rdma`
task_verbs() {
    task_tools
    in_guests tests/rdma/nccl_verbs.py "$@"
}

## deep           mutations, fuzz, gate and families, side by side
task_deep() {
    task_tools
    task_install
    local running=() failed=0 job
    "${IDLE[@]}" testing/mutations/run & running+=($!)
    "${IDLE[@]}" testing/fuzz/run & running+=($!)
    "${IDLE[@]}" python benchmarks/gate.py --jobs $(($(nproc) / 4 + 1)) & running+=($!)
    run_families & running+=($!)
    for job in "${running[@]}"; do
        wait "$job" || failed=1
    done
    ((!failed)) || die "a mutation was MISSED, a row of the gate was LOST, or a fuzzer or a family FAILED: see above"
}

## help           this list
task_help() {
    echo "usage: ./x TASK"
    sed -n 's/^## /  /p' x
}

run_families() {
    rm -rf target/records
    step python -m testing.checks brief target/records "$@"
}

in_guests() {
    step tests/rdma/prepare target/guests
    task_install
    [[ -x .venv/bin/pytest ]] || step pip install --quiet pytest
    step unshare --net python -m pytest --noconftest "$@"
}

step() {
    echo "==> $*" >&2
    "$@"
}

die() {
    echo "./x: $*" >&2
    exit 1
}

make_venv() {
    command -v cargo >/dev/null || die "Rust is missing: see https://rustup.rs"
    [[ -x .venv/bin/pip ]] || step "${PYTHON:-python3}" -m venv .venv ||
        die "cannot make .venv. On Debian and Ubuntu that needs the package python3-venv"
    [[ -x .venv/bin/maturin ]] || step pip install --quiet --ignore-installed maturin
}

# An environment that sees the packages of .venv, and changes none of them.
make_venv_on_top() {
    local packages=("$VIRTUAL_ENV"/lib/python*/site-packages)
    [[ -x $1/bin/pip ]] || step python -m venv "$1"
    echo "${packages[0]}" >"$1${packages[0]#"$VIRTUAL_ENV"}/base.pth"
    ln --symbolic --force "$VIRTUAL_ENV/bin/driftsum" "$1/bin/"
}

# Without pip's throw-away build environment, cargo can reuse its last build.
build_package() {
    make_venv
    echo "Building Driftsum. The first time takes a few minutes."
    # On a terminal, show each crate as it is compiled.
    local noise=--quiet
    [[ ! -t 2 ]] || noise=--verbose
    step pip install $noise --no-build-isolation "$@"
}

build_wheel() {
    make_venv
    step pip install --quiet --requirement packaging/requirements-wheel.txt
    rm -f dist/*.whl
    step pip wheel --quiet --no-deps --no-build-isolation --config-settings portable=1 --wheel-dir dist .
    # maturin audits the extension module, but not the executables.
    local tag audit
    tag=$(grep --only-matching 'manylinux_[0-9]*_[0-9]*' <<<"$(echo dist/*.whl)")
    audit=$(python -m auditwheel show dist/*.whl | tr '\n' ' ')
    [[ $audit == *"platform tag: \"$tag"* ]] || die "the wheel is not $tag: $audit"
    du --human-readable dist/*.whl
}

task=task_${1:-help}
declare -F "$task" >/dev/null || { task_help >&2; die "there is no task '$1'"; }
"$task" "${@:2}"
