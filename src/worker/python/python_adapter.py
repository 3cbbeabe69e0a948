"""Serves a Python model to python_model.cpp. The arguments are the model's name and path."""

import ast
import contextlib
import functools
import hashlib
import importlib.util
import itertools
import json
import math
import operator
import os
import re
import select
import signal
import socket
import struct
import sys
import threading
import traceback
from collections.abc import Iterator, Mapping
from concurrent.futures import BrokenExecutor
from importlib import machinery
from pathlib import Path
from types import CodeType
from typing import Any, NoReturn

# A solve has one slot, and a threaded reduction's bits depend on the thread count.
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", MKL_NUM_THREADS="1")

import numpy as np
from numpy.typing import ArrayLike, NDArray

Values = NDArray[np.float64]
State = dict[str, Values]

MAX_RANK = 4
# The size of a message's JSON header in bytes, and the count of the doubles that follow it.
MESSAGE_SIZES = struct.Struct("QQ")
DATA_DIGEST_KEY = "data_files_digest"
# Limits of the search for the files that a continuation's constructor skips.
MAX_SKIPPED_FILE_COUNT = 4
MAX_CANDIDATE_COUNT = 32
MAX_CANDIDATES_SIZE_BYTES = 2 << 30
MAX_SEARCHED_ENTRY_COUNT = 10_000
REFUSAL_EXIT_CODE = 2
# The library of open_tracer.c, with which python_process.cpp begins LD_PRELOAD, and its log.
TRACER_PATH = "/proc/{}/fd/19"
OPEN_LOG_PATH = "/proc/{}/fd/18"


def exit_process(exit_code: int) -> NoReturn:
    """Also ends the model's process pools, which would wait for work forever."""
    with contextlib.suppress(Exception):
        for child in sys.modules["multiprocessing"].active_children():
            child.kill()
    os._exit(exit_code)


class Channel:
    """The socket to the parent, which is standard input at first."""

    def __init__(self) -> None:
        self._socket = socket.socket(fileno=os.dup(0))
        self._stream = self._socket.makefile("rwb")
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        self._socket_status = os.fstat(self._socket.fileno())
        self._watch_parent()
        os.register_at_fork(after_in_child=self._watch_parent)

    def _watch_parent(self) -> None:
        threading.Thread(target=self._exit_with_parent, daemon=True).start()

    def _exit_with_parent(self) -> None:
        poller = select.poll()
        poller.register(self._socket, select.POLLHUP)
        poller.poll()
        # A forked child may have closed the descriptor, or reused its number.
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(self._socket.fileno()), self._socket_status):
                exit_process(1)

    def _read_bytes(self, size_bytes: int) -> bytearray:
        buffer = bytearray(size_bytes)
        if self._stream.readinto(buffer) != size_bytes:
            exit_process(0)
        return buffer

    def send_message(self, header: object, values: ArrayLike = ()) -> None:
        text = json.dumps(header, ensure_ascii=False).encode(errors="replace")
        array = np.ascontiguousarray(values, np.float64)
        self._stream.write(MESSAGE_SIZES.pack(len(text), array.size) + text)
        self._stream.write(array.data)
        self._stream.flush()

    def receive_message(self) -> tuple[Any, Values]:
        text_size, value_count = MESSAGE_SIZES.unpack(self._read_bytes(MESSAGE_SIZES.size))
        header = json.loads(self._read_bytes(text_size))
        return header, np.frombuffer(self._read_bytes(8 * value_count))


class Config:
    """The argument of a model's constructor, valid until it returns."""

    def __init__(self, channel: Channel, tolerance: float, slots_per_solve: int) -> None:
        self._channel: Channel | None = channel
        self.tolerance = tolerance
        self.slots_per_solve = max(slots_per_solve, 1)
        self.has_read_initial_state = False
        self.text_values: list[str] = []
        self.shapes: dict[str, tuple[int, ...]] = {}
        self.fields: list[dict[str, object]] = []
        self.coordinate_values: list[float] = []

    def invalidate(self) -> None:
        self._channel = None

    def _call_getter(
        self, getter_name: str, key: str, *arguments: int | str, values: ArrayLike = ()
    ) -> tuple[Any, Values]:
        if self._channel is None:
            raise RuntimeError(f"config.{getter_name}({key!r}) was called after Model.__init__")
        query = {"getter": getter_name, "key": str(key), "arguments": arguments}
        self._channel.send_message(query, values)
        return self._channel.receive_message()

    def get_number(self, key: str, default: float, minimum: float, maximum: float) -> float:
        values = [float(default), float(minimum), float(maximum)]
        return float(self._call_getter("get_number", key, values=values)[1][0])

    def get_integer(self, key: str, default: int, minimum: int, maximum: int) -> int:
        int64_values = struct.unpack("3q", struct.pack("3q", default, minimum, maximum))
        return int(self._call_getter("get_integer", key, *int64_values)[0])

    def get_boolean(self, key: str, default: bool) -> bool:
        return bool(self._call_getter("get_boolean", key, int(default))[0])

    def get_text(self, key: str, default: str) -> str:
        self.text_values.append(str(self._call_getter("get_text", key, str(default))[0]))
        return self.text_values[-1]

    def find_data_digest(self) -> str | None:
        text = self._call_getter("get_text", DATA_DIGEST_KEY)[0]
        return None if text is None else str(text)

    def get_input(self, name: str) -> Values | None:
        shape, values = self._call_getter("get_input", name)
        self.has_read_initial_state |= name == "initial_state" and shape is not None
        return None if shape is None else values.reshape(shape)

    def get_variable_scale(self, name: str) -> float:
        return float(self._call_getter("get_variable_scale", name)[1][0])

    def add_variable(
        self, name: str, dimensions: Mapping[str, int], units: str = "", standard_name: str = ""
    ) -> None:
        self._add_field(name, dimensions, (units, standard_name), is_coordinate=False)
        self.shapes[name] = tuple(map(operator.index, dimensions.values()))

    def add_coordinate(
        self, name: str, values: ArrayLike, units: str = "", standard_name: str = ""
    ) -> None:
        array = np.array(values, np.float64).ravel()
        self._add_field(name, {name: array.size}, (units, standard_name), is_coordinate=True)
        self.coordinate_values.extend(array)

    def _add_field(
        self, name: str, dimensions: Mapping[str, int], labels: tuple[str, str], is_coordinate: bool
    ) -> None:
        if any(field["name"] == name for field in self.fields):
            raise ValueError(f"{name!r} is added twice")
        if not 1 <= len(dimensions) <= MAX_RANK or min(dimensions.values()) < 1:
            raise ValueError(f"{name!r} has {dimensions=}; expected 1 to {MAX_RANK} lengths >= 1")
        self.fields.append(
            {
                "name": str(name),
                "units": str(labels[0]),
                "standard_name": str(labels[1]),
                "dimensions": [(str(key), int(length)) for key, length in dimensions.items()],
                "is_coordinate": is_coordinate,
            }
        )


class Instance:
    """One object of the user's class. Each solver takes and returns the values of a message."""

    def __init__(self, model: Any, config: Config, data_conflict: str) -> None:
        if not config.shapes:
            raise ValueError("the model has no variable; expected a call of config.add_variable")
        self._model = model
        self.config = config
        self._data_conflict = data_conflict
        self._sizes = [math.prod(shape) for shape in config.shapes.values()]
        self.value_count = sum(self._sizes)
        minimum, maximum = getattr(model, "value_range", (0, 0))
        coarse_cost = model.coarse_relative_cost if hasattr(model, "advance_coarse") else 0
        step_duration_s = getattr(model, "step_duration_s", 0)
        self.info_values = list(map(float, (minimum, maximum, step_duration_s, coarse_cost)))

    def _get_solver(self, name: str) -> Any:
        # An exception would claim that this solve fails on every node.
        if self._data_conflict:
            print(f"error: {self._data_conflict}", file=sys.stderr)
            exit_process(REFUSAL_EXIT_CODE)
        return getattr(self._model, name)

    def _split_state(self, values: Values) -> State:
        parts = np.split(values, np.cumsum(self._sizes)[:-1])
        shapes = self.config.shapes
        return {name: part.reshape(shapes[name]) for name, part in zip(shapes, parts, strict=True)}

    def _join_state(self, state: object) -> Values:
        joined_values = np.empty(self.value_count)
        views = self._split_state(joined_values)
        if not isinstance(state, Mapping) or state.keys() != views.keys():
            actual = list(state) if isinstance(state, Mapping) else type(state).__name__
            raise TypeError(f"the model returned {actual}; expected a dict of {list(views)}")
        for name, view in views.items():
            values = np.asarray(state[name])
            if values.shape != view.shape:
                raise ValueError(f"{name!r} has shape={values.shape}; expected {view.shape}")
            np.copyto(view, values, casting="safe")
        return joined_values

    def get_initial_state(self, _values: Values) -> ArrayLike:
        return self._join_state(self._get_solver("get_initial_state")())

    def advance_fine(self, values: Values, *steps: int) -> ArrayLike:
        return self._join_state(self._get_solver("advance_fine")(self._split_state(values), *steps))

    def advance_coarse(self, values: Values, *steps: int) -> ArrayLike:
        output, work = self._get_solver("advance_coarse")(self._split_state(values), *steps)
        return np.append(self._join_state(output), float(work))

    def get_error_bounds(self, _values: Values, *steps: int) -> ArrayLike:
        lipschitz_bound, rounding_bound = self._model.get_error_bounds(*steps)
        return float(lipschitz_bound), float(rounding_bound)


def format_error(error: BaseException) -> str:
    """Includes the last line of the model's file that was executed."""
    frames = traceback.extract_tb(error.__traceback__)
    locations = [f" at {f.filename}:{f.lineno}" for f in frames if f.filename.endswith(".model.py")]
    return f"{type(error).__name__}{''.join(locations[-1:])}: {error}"


def print_solver_error(error: BaseException) -> None:
    """Includes the output that `subprocess` captured from a failed program."""
    with contextlib.suppress(BaseException):
        for stream_name in ("stdout", "stderr"):
            if output := getattr(error, stream_name, None):
                print(os.fsdecode(output), file=sys.stderr)
        frames = error.__traceback__
        while frames and frames.tb_frame.f_globals is globals():
            frames = frames.tb_next
        traceback.print_exception(type(error), error, frames)


def compute_digest(contents: Mapping[Path, bytes]) -> str:
    return combine_digests({path: hashlib.sha256(contents[path]).digest() for path in contents})


def combine_digests(digests: Mapping[Path, bytes]) -> str:
    return hashlib.sha256(b"".join(digests[path] for path in sorted(digests))).hexdigest()


def has_path_literal(source: bytes, relative_path: Path, directory: Path) -> bool:
    """Matches "data/a.nc", "data" / "a.nc", f"{base}/data/a.nc" and the absolute path."""
    if os.fsencode(relative_path.name) not in source:
        return False
    prefix = rb"""(["'](\.?/)?|}/|%b/)""" % re.escape(os.fsencode(directory))
    separator = rb"""(/|["']\s*[/,]\s*["'])"""
    parts = [re.escape(os.fsencode(part)) for part in relative_path.parts]
    return re.search(prefix + separator.join(parts) + rb"""["']""", source) is not None


def is_local_path(path: Path, directory: Path) -> bool:
    # The directory may also hold a Python installation or a virtual environment.
    return path.is_relative_to(directory) and not any(
        part.startswith("python3") for part in path.relative_to(directory).parent.parts
    )


def remove_from_variable(name: str, text: str) -> None:
    if value := os.environ.pop(name, "").replace(text, "").strip():
        os.environ[name] = value


@contextlib.contextmanager
def trace_child_processes() -> Iterator[None]:
    """Preloads the tracer into them. They inherit no descriptors, so they use this process's."""
    remove_from_variable("LD_PRELOAD", TRACER_PATH.format("self"))
    process_id = os.readlink("/proc/self")
    os.environ["PARAREAL_OPEN_LOG"] = OPEN_LOG_PATH.format(process_id)
    prefixes = {
        "LD_PRELOAD": TRACER_PATH.format(process_id),
        "ASAN_OPTIONS": "verify_asan_link_order=false",  # Else a sanitized program does not start.
    }
    for name, prefix in prefixes.items():
        os.environ[name] = f"{prefix} {os.environ.get(name, '')}"
    try:
        yield
    finally:
        for name, prefix in prefixes.items():
            remove_from_variable(name, prefix)


def read_executable_mappings() -> set[bytes]:
    lines = Path("/proc/self/maps").read_bytes().splitlines()
    return {line for line in lines if b" r-xp " in line}


class LibraryFinder:
    """Finds the libraries that a model adds to the interpreter and NumPy."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._ignored_names = set(sys.modules) | sys.stdlib_module_names
        self._ignored_mappings = read_executable_mappings()

    def _list_package_paths(self, name: str) -> list[Path]:
        try:
            spec = importlib.util.find_spec(name)
        except Exception:  # The model may never import it, or has built the module by itself.
            return []
        if spec is None:
            return []
        origins = [spec.origin] if spec.origin and spec.has_location else []
        paths = list(map(Path, [*origins, *(spec.submodule_search_locations or [])]))
        return [
            path.absolute()
            for path in paths
            if not is_local_path(path, self._directory) and path.parent != Path(os.__file__).parent
        ]

    def describe_libraries(self, imported_names: set[str]) -> dict[str, object]:
        """A solver may yet import one of `imported_names`. Each text is a list of bytes."""
        names = {name.partition(".")[0] for name in list(sys.modules)} | imported_names
        # The libraries of the standard modules, as in a conda environment.
        interpreter_prefix = b" " + bytes(Path(os.__file__).resolve().parent.parent) + b"/"
        mappings = read_executable_mappings() - self._ignored_mappings
        return {
            "packages": {
                name: [list(bytes(path)) for path in self._list_package_paths(name)]
                for name in names - self._ignored_names
            },
            "memory_map": list(
                b"\n".join(line for line in mappings if interpreter_prefix not in line)
            ),
        }


class SnapshotLoader(machinery.SourceFileLoader):
    """Executes the bytes that were hashed, whatever the file or its cached bytecode holds now."""

    def __init__(self, name: str, path: Path, source: bytes) -> None:
        super().__init__(name, str(path))
        self._source = source

    def get_code(self, _name: str) -> CodeType:
        return self.source_to_code(self._source, self.path)


class ModelImporter:
    """Imports a model, and identifies it by the files that it uses in its directory."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.contents: dict[Path, bytes] = {}
        self.imported_names: set[str] = set()  # Of the import statements in `contents`.
        self._is_importing = False
        self._opened_paths: set[Path] | None = None
        sys.path.insert(0, str(directory))
        finders: list[Any] = sys.meta_path
        finders.insert(finders.index(machinery.PathFinder), self)
        sys.addaudithook(self._record_opened_file)

    def import_model_class(self, name: str, path: Path) -> Any:
        self._is_importing = True
        self._record_file(path)
        loader = SnapshotLoader(f"parareal_model_{name}", path, self.contents[path])
        spec: Any = importlib.util.spec_from_file_location(loader.name, path, loader=loader)
        module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
        loader.exec_module(module)
        self._is_importing = False
        return module.Model

    @contextlib.contextmanager
    def collect_opened_paths(self) -> Iterator[set[Path]]:
        self._opened_paths = set()
        try:
            yield self._opened_paths
        finally:
            self._opened_paths = None

    def list_candidate_paths(self, opened_paths: set[Path], text_values: list[str]) -> list[Path]:
        """Unread files that the sources or `text_values` name. Others may be renamed inputs."""
        job_paths = {self._directory / text for text in text_values}
        source = b"".join(text for path, text in self.contents.items() if path.suffix == ".py")
        entries = []
        for path in itertools.islice(self._directory.rglob("*"), MAX_SEARCHED_ENTRY_COUNT):
            with contextlib.suppress(OSError):
                is_known = path in opened_paths or path in self.contents
                if is_known or not is_local_path(path, self._directory) or not path.is_file():
                    continue
                relative_path = path.relative_to(self._directory)
                if path in job_paths or has_path_literal(source, relative_path, self._directory):
                    entries.append((path.stat().st_size, path))
        paths, total_size_bytes = [], 0
        for size_bytes, path in sorted(entries)[:MAX_CANDIDATE_COUNT]:
            if (total_size_bytes := total_size_bytes + size_bytes) <= MAX_CANDIDATES_SIZE_BYTES:
                paths.append(path)
        return paths

    def find_spec(self, name: str, search_path: Any, _target: object = None) -> Any:
        """The hook of sys.meta_path."""
        spec = machinery.PathFinder.find_spec(name, search_path)
        if (
            not spec
            or not spec.origin
            or not is_local_path(path := Path(spec.origin), self._directory)
        ):
            return spec
        self._record_file(path)
        if path not in self.contents:
            raise RuntimeError(
                f"{path} is not part of the model's source digest; expected an import statement "
                f"for {name!r} at the top of the model's file"
            )
        if path.suffix == ".py":
            spec.loader = SnapshotLoader(name, path, self.contents[path])
        return spec

    def _record_opened_file(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_recording = self._is_importing or self._opened_paths is not None
        if event != "open" or not is_recording or isinstance(arguments[0], int):
            return
        path = Path(os.path.abspath(os.fsdecode(arguments[0])))
        is_read_only = arguments[2] & os.O_ACCMODE == os.O_RDONLY
        if is_read_only and is_local_path(path, self._directory) and path.is_file():
            self._record_file(path)
            if self._opened_paths is not None and path not in self.contents:
                self._opened_paths.add(path)

    def _record_file(self, path: Path) -> None:
        """Also records the modules that its import statements name, even inside functions."""
        if not self._is_importing or path in self.contents:
            return
        self.contents[path] = b""  # The next line calls this method again, through the audit hook.
        content = self.contents[path] = path.read_bytes()
        if path.suffix != ".py":
            return
        with contextlib.suppress(SyntaxError):  # An import of the file reports it.
            for node in ast.walk(ast.parse(content)):
                if isinstance(node, ast.Import):
                    for alias in node.names:
                        self._record_module(alias.name.partition(".")[0])
                elif isinstance(node, ast.ImportFrom) and node.module and node.level == 0:
                    self._record_module(node.module.partition(".")[0])

    def _record_module(self, name: str) -> None:
        spec = machinery.PathFinder.find_spec(name, [str(self._directory)])
        if spec is None:
            self.imported_names.add(name)
            return
        if spec.origin:
            if name in sys.builtin_module_names or machinery.FrozenImporter.find_spec(name):
                raise ImportError(f"the built-in module {name!r} shadows {spec.origin}; rename it")
            # This adapter or NumPy may have imported an installed module of that name.
            if getattr(sys.modules.get(name), "__file__", None) != spec.origin:
                for key in [key for key in sys.modules if key.partition(".")[0] == name]:
                    del sys.modules[key]
            self._record_file(Path(spec.origin))
        for package_directory in spec.submodule_search_locations or []:
            for path in Path(package_directory).rglob("*"):
                if path.suffix in (".py", ".so") and path.is_file():
                    self._record_file(path)


class ModelServer:
    """Answers the requests of python_model.cpp."""

    def __init__(self, channel: Channel, name: str, path: Path) -> None:
        self._channel = channel
        self._build_id_path = path.with_name(f"{name}.build-id")
        self._library_finder = LibraryFinder(path.parent)
        self._importer = ModelImporter(path.parent)
        with trace_child_processes():
            self._model_class = self._importer.import_model_class(name, path)
        self._instances: dict[int, Instance] = {}
        self._handles = itertools.count()

    def describe_model(self) -> dict[str, object]:
        for attribute in ("version", "get_initial_state", "advance_fine"):
            if not hasattr(self._model_class, attribute):
                raise TypeError(f"Model.{attribute} is missing")
        return {
            "version": str(self._model_class.version),
            "has_advance_coarse": hasattr(self._model_class, "advance_coarse"),
            "has_get_error_bounds": hasattr(self._model_class, "get_error_bounds"),
            "source_paths": sorted(map(str, self._importer.contents)),
            "source_digest": compute_digest(self._replace_compiled_files(self._importer.contents)),
            "legacy_source_digest": compute_digest(self._importer.contents),
        }

    def _replace_compiled_files(self, contents: Mapping[Path, bytes]) -> dict[Path, bytes]:
        build_id = self._build_id_path.read_bytes() if self._build_id_path.exists() else b""
        return {
            path: build_id if build_id and content.startswith(b"\x7fELF") else content
            for path, content in contents.items()
        }

    def serve_request(self) -> None:
        request, values = self._channel.receive_message()
        try:
            reply = self._handle_request(request, values)
        except BaseException as error:
            if request["method"] != "create":
                print_solver_error(error)
                is_host_fault = isinstance(error, MemoryError | OSError | BrokenExecutor)
                if is_host_fault and request["exits_on_host_fault"]:
                    exit_process(1)  # The service retries the solve.
            reply = {"error": format_error(error)}, ()
        self._channel.send_message(*reply)

    def _handle_request(self, request: Any, values: Values) -> tuple[object, ArrayLike]:
        method_name = request["method"]
        if method_name == "create":
            handle = next(self._handles)
            config = Config(self._channel, float(values[0]), request["slots_per_solve"])
            instance = self._instances[handle] = self._create_instance(config)
            header = {"handle": handle, "value_count": instance.value_count}
            libraries = self._library_finder.describe_libraries(self._importer.imported_names)
            return header | libraries, instance.info_values
        if method_name == "describe_libraries":
            return self._library_finder.describe_libraries(self._importer.imported_names), ()
        if method_name == "destroy":
            del self._instances[request["handle"]]
            return {}, ()
        instance = self._instances[request["handle"]]
        if method_name == "describe_fields":
            return {"fields": instance.config.fields}, instance.config.coordinate_values
        with trace_child_processes() if request["traces_inputs"] else contextlib.nullcontext():
            return {}, getattr(instance, method_name)(values, *request["arguments"])

    def _create_instance(self, config: Config) -> Instance:
        try:
            with trace_child_processes(), self._importer.collect_opened_paths() as data_paths:
                model = self._model_class(config)
            return Instance(model, config, find_data_conflict(config, data_paths, self._importer))
        finally:
            config.invalidate()


def find_data_conflict(config: Config, paths: set[Path], importer: ModelImporter) -> str:
    """The files that a constructor reads depend on the job, so their digest is a key's default."""
    if not paths and not (config.has_read_initial_state and config.find_data_digest()):
        return ""

    @functools.cache
    def hash_file(path: Path) -> bytes:
        return hashlib.sha256(path.read_bytes()).digest()

    def compute_data_digest(*skipped_paths: Path) -> str:
        return combine_digests({path: hash_file(path) for path in (*paths, *skipped_paths)})[:16]

    digest = compute_data_digest()
    expected_digest = config.get_text(DATA_DIGEST_KEY, digest)
    if digest == expected_digest:
        return ""
    # A continuation inherits a digest that may also cover the files of the first initial state.
    candidates = (
        importer.list_candidate_paths(paths, config.text_values)
        if config.has_read_initial_state
        else []
    )
    for skipped_count in range(1, MAX_SKIPPED_FILE_COUNT + 1):
        for skipped_paths in itertools.combinations(candidates, skipped_count):
            with contextlib.suppress(OSError):
                if compute_data_digest(*skipped_paths) == expected_digest:
                    return ""
    return (
        f"{' or '.join(sorted(map(str, paths))) or 'a data file'} was edited: the job has "
        f'model.{DATA_DIGEST_KEY}="{expected_digest}"; restore the files, or submit it with '
        f'"{digest}"'
    )


def main() -> None:
    # The parent decides what an interrupt ends. Unlike SIG_IGN, a handler is not inherited.
    signal.signal(signal.SIGINT, lambda *_: None)
    name, path = sys.argv[1:]
    del sys.argv[1:]
    channel = Channel()
    channel.send_message({})  # This interpreter can run models.
    channel.receive_message()
    try:
        server = ModelServer(channel, name, Path(os.path.abspath(path)))
        channel.send_message(server.describe_model())
    except BaseException as error:
        channel.send_message({"error": format_error(error)})
        exit_process(1)
    while True:
        server.serve_request()


if __name__ == "__main__":
    main()
