"""The build backend: maturin's, with the native `driftsum` executable added to the wheel.

maturin builds either an extension module or an executable, and Driftsum needs both: the agent is a
process of its own, and should not cost a Python interpreter. So cargo builds the executable first,
and maturin packs it among the wheel's scripts, which pip installs on the PATH.
"""

import json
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


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    _build_executable("release")
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


def build_editable(
    wheel_directory: str,
    config_settings: Mapping[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    _build_executable("dev")
    return maturin.build_editable(wheel_directory, config_settings, metadata_directory)


def _build_executable(profile: str) -> None:
    command = ["cargo", "build", "--package=driftsum-cli", f"--profile={profile}"]
    command.append("--message-format=json-render-diagnostics")
    messages = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    (executable,) = filter(None, (json.loads(line).get("executable") for line in messages))
    SCRIPTS.mkdir(parents=True, exist_ok=True)
    shutil.copy(executable, SCRIPTS)
