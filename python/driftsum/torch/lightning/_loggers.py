"""Has a replacement go on in the job's folder of logs, where Lightning would begin a new one."""

import csv
import hashlib
import os
from typing import Any

from lightning.fabric.loggers.csv_logs import _ExperimentWriter
from lightning.pytorch.loggers import CSVLogger, TensorBoardLogger

from driftsum.torch._frameworks.patching import patched


def keep_one_version(trainer: Any, is_replacement: bool) -> None:
    """The script may use the folder before any heal, so a file in it says which job it is for."""
    job = hashlib.sha256(os.environ.get("DRIFTSUM_JOB", "").encode()).hexdigest()[:16]
    marker = f".driftsum-{job}"
    for logger in trainer.loggers:
        if not isinstance(logger, CSVLogger | TensorBoardLogger):
            continue
        if is_replacement and logger._version is None:
            found = logger._fs.glob(f"{logger.root_dir}/version_*/{marker}")
            numbers = [it.split("/")[-2].removeprefix("version_") for it in found]
            logger._version = max((int(it) for it in numbers if it.isdigit()), default=None)
        elif not is_replacement:
            logger._version = trainer.strategy.broadcast(logger.version)
        if trainer.is_global_zero:
            if isinstance(logger, CSVLogger) and logger._experiment is None:
                _append(logger) if is_replacement else logger.experiment
            logger._fs.makedirs(folder := _folder_of(logger), exist_ok=True)
            logger._fs.touch(f"{folder}/{marker}")


def stand_in(logger: Any) -> None:
    """Before a rank other than 0 first writes to it."""
    if isinstance(logger, CSVLogger) and logger._experiment is None:
        _append(logger)


def _folder_of(logger: Any) -> str:
    version = logger.version
    return f"{logger.root_dir}/{version if isinstance(version, str) else f'version_{version}'}"


def _append(logger: Any) -> None:
    """A new writer deletes the file."""
    with patched(_ExperimentWriter, _check_log_dir_exists=lambda _: None):
        writer = logger.experiment
    if logger._fs.exists(writer.metrics_file_path):
        with logger._fs.open(writer.metrics_file_path, "r", newline="") as file:
            writer.metrics_keys = next(csv.reader(file), [])
