"""The build backend: maturin's, with Driftsum's executables and its plugin for NCCL added.

maturin builds either an extension module or an executable, and Driftsum needs both: the agent is a
process of its own, and should not cost a Python interpreter. So cargo builds the executables
first, and maturin packs them among the wheel's scripts, which pip installs on the PATH.
The plugin is built with them, and goes into the package.

With the setting `portable`, as `./x wheel` gives it, zig links everything against an old glibc,
and debug information is left out. That wheel runs on other machines than the one that built it.
"""

import json
import platform
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import maturin
from maturin import (
    build_sdist,
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
)

__all__ = [
    "build_editable",
    "build_sdist",
    "build_wheel",
    "get_requires_for_build_editable",
    "get_requires_for_build_sdist",
    "get_requires_for_build_wheel",
]

# Inside `tool.maturin.data` of pyproject.toml.
SCRIPTS = Path("packaging/data/scripts")
# In `tool.maturin.include`.
PLUGIN = Path("python/driftsum/libnccl-net-driftsum.so")
# The cargo packages of the executables and the plugin.
PACKAGES = ["driftsum-cli", "driftsum-testing", "driftsum-nccl"]
# That of RHEL 8, and of PyTorch's own wheels.
OLDEST_GLIBC = "2.28"


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    if config_settings and "portable" in config_settings:
        target = f"{platform.machine()}-unknown-linux-gnu.{OLDEST_GLIBC}"
        _build_executables("cargo-zigbuild", "zigbuild", "--profile=dist", f"--target={target}")
        tag = f"manylinux_{OLDEST_GLIBC.replace('.', '_')}"
        config_settings = {"maturin.build-args": f"--zig --profile dist --compatibility {tag}"}
    else:
        _build_executables("cargo", "build", "--profile=release")
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


def build_editable(
    wheel_directory: str,
    config_settings: Mapping[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    _build_executables("cargo", "build", "--profile=dev")
    return maturin.build_editable(wheel_directory, config_settings, metadata_directory)


def _build_executables(*build: str) -> None:
    packages = (f"--package={package}" for package in PACKAGES)
    command = [*build, *packages, "--message-format=json-render-diagnostics"]
    messages = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    shutil.rmtree(SCRIPTS, ignore_errors=True)
    SCRIPTS.mkdir(parents=True)
    # A running process may have the old file mapped, so that must not be written to.
    PLUGIN.unlink(missing_ok=True)
    for message in map(json.loads, messages):
        if executable := message.get("executable"):
            shutil.copy(executable, SCRIPTS)
        for file in message.get("filenames", []):
            if file.endswith("/libdriftsum_nccl.so"):
                shutil.copy(file, PLUGIN)
