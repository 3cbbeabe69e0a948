"""Presents a Python class as a PararealModel. The structures mirror include/parareal/model.h."""

import ast
import contextlib
import ctypes
import functools
import hashlib
import importlib.util
import itertools
import math
import os
import signal
import sys
import traceback
from collections.abc import Callable, Mapping
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_double, c_int32, c_int64, c_void_p
from importlib import machinery
from pathlib import Path
from types import CodeType
from typing import Any

# A solve has one slot, and a threaded reduction's bits depend on the thread count.
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", MKL_NUM_THREADS="1")

import numpy as np
from numpy.typing import ArrayLike, NDArray

State = dict[str, NDArray[np.float64]]
DoublePointer = POINTER(c_double)

ABI_VERSION = 2
MAX_RANK = 4
FIELD_STATE = 0
FIELD_COORDINATE = 1


class PararealConfig(ctypes.Structure):
    _fields_ = (
        ("host", c_void_p),
        ("step_count", c_int64),
        ("tolerance", c_double),
        ("get_number", CFUNCTYPE(c_double, c_void_p, c_char_p, c_double, c_double, c_double)),
        ("get_integer", CFUNCTYPE(c_int64, c_void_p, c_char_p, c_int64, c_int64, c_int64)),
        ("get_boolean", CFUNCTYPE(c_int32, c_void_p, c_char_p, c_int32)),
        ("get_integers", c_void_p),
        ("get_text", CFUNCTYPE(c_char_p, c_void_p, c_char_p, c_char_p)),
        ("get_input", CFUNCTYPE(c_void_p, c_void_p, c_char_p)),
        ("report_error", CFUNCTYPE(None, c_void_p, c_char_p)),
        ("slots_per_solve", c_int32),
        ("first_step_index", c_int64),
        ("get_variable_scale", CFUNCTYPE(c_double, c_void_p, c_char_p)),
    )


class PararealModelInfo(ctypes.Structure):
    """The leading members."""

    class CoarseSolver(ctypes.Structure):
        _fields_ = (
            ("name", c_char_p),
            ("relative_cost", c_double),
            ("reduced_value_count", c_int64),
        )

    _fields_ = (
        ("value_count", c_int64),
        ("minimum_value", c_double),
        ("maximum_value", c_double),
        ("coarse_solver_count", c_int32),
        ("coarse_solvers", CoarseSolver * 8),
        ("step_duration_s", c_double),
    )


class PararealArray(ctypes.Structure):
    _fields_ = (("values", DoublePointer), ("rank", c_int32), ("shape", c_int64 * MAX_RANK))


class PararealField(ctypes.Structure):
    _fields_ = (
        ("role", ctypes.c_int),
        ("name", c_char_p),
        ("units", c_char_p),
        ("standard_name", c_char_p),
        ("dimension_names", c_char_p * MAX_RANK),
        ("array", PararealArray),
    )


FieldCallback = CFUNCTYPE(None, c_void_p, POINTER(PararealField))
FUNCTION_TYPES: dict[str, Any] = {
    "create": CFUNCTYPE(
        c_int32, POINTER(PararealConfig), POINTER(PararealModelInfo), POINTER(c_void_p)
    ),
    "destroy": CFUNCTYPE(None, c_void_p),
    "write_initial_state": CFUNCTYPE(c_int32, c_void_p, DoublePointer),
    "advance_fine": CFUNCTYPE(c_int32, c_void_p, DoublePointer, c_int64, c_int64),
    "advance_coarse": CFUNCTYPE(
        c_int32, c_void_p, c_int32, DoublePointer, c_int64, c_int64, DoublePointer
    ),
    "get_error_bounds": CFUNCTYPE(
        c_int32, c_void_p, c_int64, c_int64, DoublePointer, DoublePointer
    ),
    "restrict_state": c_void_p,
    "prolong_state": c_void_p,
    "describe_fields": CFUNCTYPE(c_int32, c_void_p, FieldCallback, c_void_p),
}


class PararealModel(ctypes.Structure):
    _fields_ = (
        ("abi_version", c_int32),
        ("name", c_char_p),
        ("version", c_char_p),
        *FUNCTION_TYPES.items(),
        ("advance_tile", c_void_p),
        ("coarse_version", c_char_p),
        ("estimate_coarse", c_void_p),
    )


class Config:
    """The argument of a model's constructor, valid until it returns."""

    def __init__(self, pointer: Any) -> None:
        self._pointer = pointer
        self.tolerance: float = pointer.contents.tolerance
        self.shapes: dict[str, tuple[int, ...]] = {}
        self.fields: list[PararealField] = []

    def invalidate(self) -> None:
        self._pointer = None

    def _call_getter(self, getter_name: str, key: str, *arguments: object) -> Any:
        if self._pointer is None:
            raise RuntimeError(f"config.{getter_name}({key!r}) was called after Model.__init__")
        return getattr(self._pointer.contents, getter_name)(self._pointer, key.encode(), *arguments)

    def get_number(self, key: str, default: float, minimum: float, maximum: float) -> float:
        return float(self._call_getter("get_number", key, default, minimum, maximum))

    def get_integer(self, key: str, default: int, minimum: int, maximum: int) -> int:
        return int(self._call_getter("get_integer", key, default, minimum, maximum))

    def get_boolean(self, key: str, default: bool) -> bool:
        return bool(self._call_getter("get_boolean", key, default))

    def get_text(self, key: str, default: str) -> str:
        return str(self._call_getter("get_text", key, default.encode()), "utf-8")

    def get_input(self, name: str) -> NDArray[np.float64] | None:
        address = self._call_getter("get_input", name)
        if address is None:
            return None
        array = PararealArray.from_address(address)
        return np.ctypeslib.as_array(array.values, array.shape[: array.rank]).copy()

    def get_variable_scale(self, name: str) -> float:
        return float(self._call_getter("get_variable_scale", name))

    def add_variable(
        self, name: str, dimensions: Mapping[str, int], units: str = "", standard_name: str = ""
    ) -> None:
        self._add_field(FIELD_STATE, (name, units, standard_name), dimensions, None)
        self.shapes[name] = tuple(dimensions.values())

    def add_coordinate(
        self, name: str, values: ArrayLike, units: str = "", standard_name: str = ""
    ) -> None:
        array = np.array(values, np.float64).ravel()
        buffer = (c_double * array.size)(*array)
        self._add_field(FIELD_COORDINATE, (name, units, standard_name), {name: array.size}, buffer)

    def _add_field(
        self, role: int, labels: tuple[str, str, str], dimensions: Mapping[str, int], values: object
    ) -> None:
        name = labels[0]
        if any(field.name == name.encode() for field in self.fields):
            raise ValueError(f"{name!r} is added twice")
        if not 1 <= len(dimensions) <= MAX_RANK or min(dimensions.values()) < 1:
            raise ValueError(f"{name!r} has {dimensions=}; expected 1 to {MAX_RANK} lengths >= 1")
        array = PararealArray(values, len(dimensions), tuple(dimensions.values()))
        dimension_names = tuple(map(str.encode, dimensions))
        self.fields.append(PararealField(role, *map(str.encode, labels), dimension_names, array))


class Instance:
    """One object of the user's class. The public methods are those of PararealModel."""

    def __init__(self, model_class: Any, config: Config, info: PararealModelInfo) -> None:
        self._model = model = model_class(config)
        self._config = config
        if not config.shapes:
            raise ValueError("the model has no variable; expected a call of config.add_variable")
        self._sizes = [math.prod(shape) for shape in config.shapes.values()]
        info.value_count = sum(self._sizes)
        info.minimum_value, info.maximum_value = getattr(model, "value_range", (0, 0))
        info.step_duration_s = getattr(model, "step_duration_s", 0)
        if hasattr(model_class, "advance_coarse"):
            info.coarse_solver_count = 1
            info.coarse_solvers[0].name = self._solver_name = b"coarse"
            info.coarse_solvers[0].relative_cost = model.coarse_relative_cost

    def _view_state(self, pointer: Any) -> State:
        values = np.ctypeslib.as_array(pointer, (sum(self._sizes),))
        parts = np.split(values, np.cumsum(self._sizes)[:-1])
        shapes = self._config.shapes
        return {name: part.reshape(shapes[name]) for name, part in zip(shapes, parts, strict=True)}

    def _read_state(self, pointer: Any) -> State:
        # A copy, because the model may keep a reference or exchange two variables.
        return {name: view.copy() for name, view in self._view_state(pointer).items()}

    def _write_state(self, pointer: Any, state: object) -> None:
        views = self._view_state(pointer)
        if not isinstance(state, Mapping) or state.keys() != views.keys():
            actual = list(state) if isinstance(state, Mapping) else type(state).__name__
            raise TypeError(f"the model returned {actual}; expected a dict of {list(views)}")
        for name, view in views.items():
            values = np.asarray(state[name])
            if values.shape != view.shape:
                raise ValueError(f"{name!r} has shape={values.shape}; expected {view.shape}")
            np.copyto(view, values, casting="safe")

    def write_initial_state(self, state: Any) -> None:
        self._write_state(state, self._model.get_initial_state())

    def advance_fine(self, state: Any, first_step_index: int, step_count: int) -> None:
        output = self._model.advance_fine(self._read_state(state), first_step_index, step_count)
        self._write_state(state, output)

    def advance_coarse(
        self, _solver_index: int, state: Any, first_step_index: int, step_count: int, work: Any
    ) -> None:
        start_state = self._read_state(state)
        output, work[0] = self._model.advance_coarse(start_state, first_step_index, step_count)
        self._write_state(state, output)

    def get_error_bounds(
        self, first_step_index: int, step_count: int, lipschitz_bound: Any, rounding_bound: Any
    ) -> None:
        bounds = self._model.get_error_bounds(first_step_index, step_count)
        lipschitz_bound[0], rounding_bound[0] = bounds

    def describe_fields(self, callback: Any, host: int) -> None:
        for field in self._config.fields:
            callback(host, field)


instances: dict[int, Instance] = {}
instance_handles = itertools.count(1)
# By path: the table, or the error message. The service keeps pointers to both.
loaded_models: dict[bytes, Any] = {}


def format_error(error: BaseException) -> bytes:
    """Includes the last line of the model's file that was executed."""
    frames = traceback.extract_tb(error.__traceback__)
    locations = [f" at {f.filename}:{f.lineno}" for f in frames if f.filename.endswith(".model.py")]
    return f"{type(error).__name__}{''.join(locations[-1:])}: {error}".encode(errors="replace")


def wrap_method(method_name: str) -> Callable[..., int]:
    # ctypes would ignore an exception that leaves a callback, and return an undefined status.
    def call_method(handle: int, *arguments: object) -> int:
        try:
            getattr(instances[handle], method_name)(*arguments)
        except BaseException as error:
            is_host_fault = isinstance(error, MemoryError | OSError)
            with contextlib.suppress(BaseException):
                traceback.print_exc()
            if is_host_fault:
                os.abort()  # The service retries the solve.
            return 1
        return 0

    return call_method


def build_model_table(name: bytes, model_class: Any, source_digest: str) -> PararealModel:
    def create_instance(config_pointer: Any, info: Any, handle: Any) -> int:
        config = Config(config_pointer)
        try:
            handle[0] = next(instance_handles)
            instances[handle[0]] = Instance(model_class, config, info.contents)
        except BaseException as error:
            config_pointer.contents.report_error(config_pointer, format_error(error))
            return 1
        finally:
            config.invalidate()
        return 0

    def destroy_instance(handle: int) -> None:
        del instances[handle]

    for attribute in ("version", "get_initial_state", "advance_fine"):
        if not hasattr(model_class, attribute):
            raise TypeError(f"Model.{attribute} is missing")
    method_names = ["write_initial_state", "advance_fine", "describe_fields"]
    method_names += [n for n in ("advance_coarse", "get_error_bounds") if hasattr(model_class, n)]
    functions: dict[str, Any] = {"create": create_instance, "destroy": destroy_instance}
    functions |= {method_name: wrap_method(method_name) for method_name in method_names}
    callbacks = {key: FUNCTION_TYPES[key](function) for key, function in functions.items()}
    version = str(model_class.version).encode()
    # As the coarse version, the digest is part of the model ID, and stored runs outlive an edit.
    coarse_version = f"source-{source_digest[:16]}".encode()
    return PararealModel(ABI_VERSION, name, version, coarse_version=coarse_version, **callbacks)


class SnapshotLoader(machinery.SourceFileLoader):
    """Executes the bytes that were hashed, whatever the file or its cached bytecode holds now."""

    def __init__(self, name: str, path: Path, source: bytes) -> None:
        super().__init__(name, str(path))
        self._source = source

    def get_code(self, _name: str) -> CodeType:
        return self.source_to_code(self._source, self.path)


class ModelImporter:
    """Imports the models of one directory, and identifies each by the files that it uses there."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._contents: dict[Path, bytes] = {}
        self._model_paths: set[Path] | None = None  # Of the model that is being imported.
        sys.path.insert(0, str(directory))
        finders: list[Any] = sys.meta_path
        finders.insert(finders.index(machinery.PathFinder), self)
        sys.addaudithook(self._record_opened_file)

    def import_model(self, name: str, path: Path) -> tuple[Any, str]:
        """Returns the class Model and the digest of its files."""
        # A module that another model has imported runs again, so that its files are recorded.
        for module_name, module in list(sys.modules.items()):
            if isinstance(getattr(module, "__loader__", None), SnapshotLoader):
                del sys.modules[module_name]
        paths = self._model_paths = set()
        try:
            self._record_file(path)
            loader = SnapshotLoader(f"parareal_model_{name}", path, self._contents[path])
            spec: Any = importlib.util.spec_from_file_location(loader.name, path, loader=loader)
            module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
            loader.exec_module(module)
        finally:
            self._model_paths = None
        digests = [hashlib.sha256(self._contents[path]).digest() for path in sorted(paths)]
        return module.Model, hashlib.sha256(b"".join(digests)).hexdigest()

    def find_spec(self, name: str, search_path: Any, _target: object = None) -> Any:
        """The hook of sys.meta_path."""
        spec = machinery.PathFinder.find_spec(name, search_path)
        if not spec or not spec.origin or not self._is_local(path := Path(spec.origin)):
            return spec
        self._record_file(path)
        if path not in self._contents:
            raise RuntimeError(
                f"{path} is not part of the model's source digest; expected an import statement "
                f"for {name!r} at the top of the model's file"
            )
        if path.suffix == ".py":
            spec.loader = SnapshotLoader(name, path, self._contents[path])
        return spec

    def _is_local(self, path: Path) -> bool:
        # The directory may also hold a Python installation or a virtual environment.
        return path.is_relative_to(self._directory) and not any(
            part.startswith("python3") for part in path.relative_to(self._directory).parent.parts
        )

    def _record_opened_file(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event != "open" or self._model_paths is None or isinstance(arguments[0], int):
            return
        path = Path(os.path.abspath(os.fsdecode(arguments[0])))
        is_read_only = arguments[2] & os.O_ACCMODE == os.O_RDONLY
        if is_read_only and self._is_local(path) and path.is_file():
            self._record_file(path)

    def _record_file(self, path: Path) -> None:
        """Also records the modules that its import statements name, even inside functions."""
        if self._model_paths is None or path in self._model_paths:
            return
        self._model_paths.add(path)
        content = self._contents.setdefault(path, path.read_bytes())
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


get_importer = functools.cache(ModelImporter)


def load_model(name: bytes, path: bytes, table: Any) -> int | None:
    """Stores the address of the model's table in `table`, or returns that of an error message."""
    if path not in loaded_models:
        try:
            model_path = Path(os.path.abspath(os.fsdecode(path)))
            importer = get_importer(model_path.parent)
            model_class, source_digest = importer.import_model(name.decode(), model_path)
            loaded_models[path] = build_model_table(name, model_class, source_digest)
        except BaseException as error:
            loaded_models[path] = ctypes.create_string_buffer(format_error(error))
    address = ctypes.addressof(loaded_models[path])
    if not isinstance(loaded_models[path], PararealModel):
        return address
    table[0] = address
    return None


model_loader = CFUNCTYPE(c_void_p, c_char_p, c_char_p, POINTER(c_void_p))(load_model)


def export_loader(address: int) -> None:
    """Stores a function pointer to `load_model` at `address`."""
    sys.stdout = sys.stderr  # A command's standard output may be JSON.
    sys.dont_write_bytecode = True
    # Importing `signal` replaces the default action.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    c_void_p.from_address(address).value = ctypes.cast(model_loader, c_void_p).value
