"""The history file: a header line, then one JSON line per operation."""

import dataclasses
import enum
import json
import threading
import time
from pathlib import Path
from typing import Any

FORMAT_VERSION = 1

JsonObject = dict[str, Any]

# The node mode that each kind of operation requests.
MODES_BY_KIND = {"drain": "draining", "resume": "active", "remove": "removed"}

_CLOCK_OFFSET_S = time.time() - time.monotonic()


def read_clock() -> float:
    """Returns seconds since the Unix epoch. The value is monotonic within one process."""
    return time.monotonic() + _CLOCK_OFFSET_S


class Result(enum.StrEnum):
    OK = "ok"
    NOT_FOUND = "not_found"
    CONFLICT = "conflict"
    # Another documented error that a retry does not resolve.
    REFUSED = "refused"
    # 503, a timeout or a broken connection. The request may still take effect at any later time.
    INDETERMINATE = "indeterminate"
    # A status code, exit code or body that the documentation excludes.
    UNDOCUMENTED = "undocumented"


@dataclasses.dataclass
class Operation:
    """One request and its response. `endpoint` is a node's URL, or "cli" for the executable."""

    kind: str
    endpoint: str
    request: JsonObject
    start_s: float
    end_s: float
    result: Result
    response: JsonObject

    @property
    def is_ok(self) -> bool:
        return self.result == Result.OK

    def describe(self) -> str:
        return (
            f"{self.kind} at {self.endpoint} during [{self.start_s:.3f}, {self.end_s:.3f}]"
            f" ({self.result})"
        )


class HistoryWriter:
    """Appends operations from any thread, and flushes each so that a live history is readable."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._write_line({"format_version": FORMAT_VERSION})

    def append(self, operation: Operation) -> Operation:
        self._write_line(vars(operation))
        return operation

    def append_note(self, kind: str, **fields: Any) -> None:
        """Records an event that is not a request, such as an injected fault."""
        now_s = read_clock()
        self.append(Operation(kind, "recorder", fields, now_s, now_s, Result.OK, {}))

    def close(self) -> None:
        self._file.close()

    def _write_line(self, value: JsonObject) -> None:
        line = json.dumps(value, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def read_history(path: Path) -> list[Operation]:
    with path.open() as lines:
        version = json.loads(next(lines)).get("format_version")
        if version != FORMAT_VERSION:
            raise ValueError(f"{path} has format_version={version}; expected {FORMAT_VERSION}")
        return [
            Operation(**(fields | {"result": Result(fields["result"])}))
            for fields in map(json.loads, lines)
        ]
