"""Conversion of a job that is given as a mapping."""

import contextlib
import getpass
import json
import os
import re
import tempfile
from collections.abc import Iterator, Mapping
from datetime import date, datetime, time, timedelta
from pathlib import Path
from types import UnionType
from typing import Any

from parareal._arrays import store_input_arrays
from parareal.errors import RefusedError

_PATH_KEY_PATTERN = r"(ensemble\.values\.)?((continue_from|model\.inputs\..+)\.path|model\.source)"
_UNIT_DURATIONS_S = {"s": 1, "m": 60, "min": 60, "h": 3600, "d": 86_400}


def normalize_job(job: Mapping[str, object]) -> dict[str, Any]:
    """Returns a copy of plain JSON values, with the default name and owner."""
    job = dict(job, deadline=format_deadline(job.get("deadline")))
    try:
        text = json.dumps(job, allow_nan=False, default=_convert_value)
    except (TypeError, ValueError) as error:
        raise RefusedError(f"the job has a value that a job file cannot hold: {error}") from error
    document: dict[str, Any] = json.loads(text, object_hook=_omit_null_values)
    return {"name": "python", "owner": _get_user_name()} | document


def format_deadline(deadline: object) -> object:
    """Returns a time stamp for any form of docs/deadlines.md, else `deadline`."""
    now = datetime.now()
    if isinstance(deadline, str):
        with contextlib.suppress(ValueError, OverflowError):
            deadline = _parse_deadline(deadline)
    if isinstance(deadline, time):
        today = datetime.combine(datetime.now(deadline.tzinfo), deadline)
        deadline = today + timedelta(days=today.timestamp() <= now.timestamp())
    if isinstance(deadline, timedelta):
        deadline = now.astimezone() + deadline
    if isinstance(deadline, datetime):
        return deadline.astimezone().isoformat(timespec="seconds")
    return str(deadline) if isinstance(deadline, date) else deadline


def needs_executable(job: Mapping[str, Any]) -> bool:
    """Whether the job refers to files, an earlier run or the local time, or is an ensemble."""
    model = job.get("model")
    has_files = isinstance(model, dict) and (
        "inputs" in model
        or "region" in model
        or isinstance(model.get("source"), str)
        or _has_command_directory(model)
    )
    is_deadline_unresolved = "T" not in str(job.get("deadline", "T"))  # The executable checks it.
    return has_files or is_deadline_unresolved or "continue_from" in job or "ensemble" in job


def names_plugin(job: Mapping[str, Any]) -> bool:
    """Whether the job's model may be in this host's model directory."""
    model = job.get("model")
    if not isinstance(model, dict) or "model_bundle" in job or "predecessor_run_id" in job:
        return False
    return bool(model.get("name", "ocean-heat") != "ocean-heat")


def format_job_file(job: dict[str, Any]) -> str:
    """Returns TOML with absolute paths, but for model.directory, which may be no path."""
    return "".join(
        f"{_format_toml(key)} = {_format_toml(_resolve_paths(value, key))}\n"
        for key, value in job.items()
    )


@contextlib.contextmanager
def open_job_file(job: Mapping[str, object] | str | os.PathLike[str]) -> Iterator[Path]:
    """Yields the path of `job`, which for a mapping is that of a temporary file."""
    if not isinstance(job, Mapping):
        yield Path(job).absolute()
        return
    with tempfile.TemporaryDirectory() as directory, store_input_arrays(job) as file_job:
        path = Path(directory, "job.toml")
        path.write_text(format_job_file(normalize_job(file_job)), encoding="utf-8")
        yield path


def _parse_deadline(text: str) -> datetime | time | timedelta | str:
    if match := re.fullmatch(r"(\d{1,6}(?:\.\d+)?)(s|m|min|h|d)", text):
        return timedelta(seconds=float(match[1]) * _UNIT_DURATIONS_S[match[2]])
    if ":" not in text:
        return text
    if "-" in text[:5]:
        return datetime.fromisoformat(text)
    return time.fromisoformat("0" + text if text.index(":") == 1 else text)


def _has_command_directory(model: object) -> bool:
    """A plug-in may have a parameter named `directory`, but no array of strings."""
    if not isinstance(model, dict):
        return False
    command = model.get("command")
    if isinstance(command, list) and any(isinstance(word, str) for word in command):
        return "directory" in model
    return "directory" in model and "name" not in model and "source" not in model


def _resolve_paths(value: object, dotted_key: str) -> object:
    if isinstance(value, dict):
        return {key: _resolve_paths(item, f"{dotted_key}.{key}") for key, item in value.items()}
    if isinstance(value, list):
        return [_resolve_paths(item, dotted_key) for item in value]
    if isinstance(value, str) and re.fullmatch(_PATH_KEY_PATTERN, dotted_key):
        return os.path.join(os.getcwd(), value)
    return value


def _format_toml(value: object) -> str:
    if isinstance(value, dict):
        members = (f"{_format_toml(key)} = {_format_toml(item)}" for key, item in value.items())
        return "{" + ", ".join(members) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_format_toml, value)) + "]"
    # TOML spells strings, numbers and booleans as JSON does, but has no surrogate escapes.
    return json.dumps(value, ensure_ascii=False)


def _convert_value(value: Any) -> object:
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, date):
        return str(value)
    # A Run or RunStatus. A DataArray may have a coordinate of that name.
    if isinstance(getattr(value, "run_id", None), str):
        return value.run_id
    if getattr(value, "dims", None) == ():  # An element of a DataArray.
        value = value.values
    if hasattr(value, "tolist"):  # A NumPy scalar or array.
        plain_value = value.tolist()
        kind = getattr(getattr(value, "dtype", None), "kind", "")
        # tolist turns some units of time into integers, and a masked value or NaT into None.
        if _has_element_type(plain_value, int | None if kind in ("m", "M") else type(None)):
            raise TypeError(repr(value))
        return plain_value
    raise TypeError(repr(value))


def _has_element_type(value: object, element_type: type | UnionType) -> bool:
    if isinstance(value, list):
        return any(_has_element_type(item, element_type) for item in value)
    return isinstance(value, element_type)


def _omit_null_values(table: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in table.items() if value is not None}


def _get_user_name() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):  # A container's user ID may have no name.
        return str(os.getuid())
