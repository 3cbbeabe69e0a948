"""Serves a Python model over the channel of channel.h. The arguments are its name and path."""

import contextlib
import enum
import importlib.machinery
import importlib.util
import math
import mmap
import operator
import os
import resource
import struct
import sys
import threading
import time
import traceback
from collections.abc import Iterator, Mapping, Sequence
from subprocess import CalledProcessError
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

Values = NDArray[np.float64]
State = dict[str, Values]

SOCKET_DESCRIPTOR = 3
STATE_BUFFER_DESCRIPTOR = 4
TRANSFER_BUFFER_DESCRIPTOR = 5
# The kind, the counts of integers and numbers, the size of the texts, and the CPU time.
MESSAGE_HEADER = struct.Struct("5q")
MAX_RANK = 4
MAX_ERROR_LENGTH = 1000
FAILED_STATUS = 1
REJECTED_STATUS = 0x52454A
# An undeclared file, program or package can cause these.
FILE_ERRORS = (OSError, ImportError, CalledProcessError)


class Kind(enum.IntEnum):
    RETURN = 0
    MODEL_LOADED = 1
    LOAD_FAILED = 2
    CREATE = 10
    DESTROY = 11
    WRITE_INITIAL_STATE = 12
    ADVANCE_FINE = 13
    ADVANCE_COARSE = 14
    GET_ERROR_BOUNDS = 15
    DESCRIBE_FIELDS = 18
    GET_NUMBER = 30
    GET_INTEGER = 31
    GET_BOOLEAN = 32
    GET_TEXT = 34
    GET_INPUT = 35
    REPORT_ERROR = 36
    GET_VARIABLE_SCALE = 37
    ADD_FIELD = 39
    GET_INPUT_SHAPE = 40
    READ_INPUT_RANGE = 41
    DECLARE_RECORD_STEPS = 42


class Message(NamedTuple):
    kind: int
    integers: Sequence[int] = ()
    numbers: Sequence[float] = ()
    texts: Sequence[str] = ()


def read_bytes(size_bytes: int) -> bytes:
    content = b""
    while len(content) < size_bytes:
        if not (chunk := os.read(SOCKET_DESCRIPTOR, size_bytes - len(content))):
            os._exit(1)
        content += chunk
    return content


def send_message(message: Message) -> None:
    kind, integers, numbers, texts = message
    text = b"".join(text.replace("\0", " ").encode(errors="replace") + b"\0" for text in texts)
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_time_ns = time.process_time_ns() + int(1e9 * (children.ru_utime + children.ru_stime))
    frame = MESSAGE_HEADER.pack(kind, len(integers), len(numbers), len(text), cpu_time_ns)
    frame += struct.pack(f"{len(integers)}q{len(numbers)}d", *integers, *numbers) + text
    while frame:
        frame = frame[os.write(SOCKET_DESCRIPTOR, frame) :]


def exchange_messages(message: Message) -> Message:
    """Sends `message` and returns the service's next one."""
    send_message(message)
    header = MESSAGE_HEADER.unpack(read_bytes(MESSAGE_HEADER.size))
    kind, integer_count, number_count, text_size_bytes, _ = header
    integers = struct.unpack(f"{integer_count}q", read_bytes(8 * integer_count))
    numbers = struct.unpack(f"{number_count}d", read_bytes(8 * number_count))
    texts = read_bytes(text_size_bytes).decode(errors="replace").split("\0")[:-1]
    return Message(kind, integers, numbers, texts)


def map_values(descriptor: int, value_count: int) -> Values:
    """Returns a view of the start of a shared buffer."""
    size_bytes = 8 * max(value_count, 1)
    if os.fstat(descriptor).st_size < size_bytes:
        os.ftruncate(descriptor, size_bytes)
    return np.frombuffer(mmap.mmap(descriptor, size_bytes), count=value_count)


class Field(NamedTuple):
    dimensions: dict[str, int]
    labels: tuple[str, str]
    coordinate_values: Values | None  # None for a variable.


class InputRecords:
    """An input whose first axis can be indexed or sliced during a solve, which reads a copy."""

    _channel_lock = threading.Lock()

    def __init__(self, name: str, shape: Sequence[int]) -> None:
        self.name = name
        self.shape = tuple(shape)
        self._process_id = os.getpid()

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, key: int | slice) -> Values:
        try:
            indexes = range(len(self))[key]
        except IndexError:
            raise IndexError(f"{self.name!r} has {len(self)} records; got index {key}") from None
        if isinstance(indexes, int):
            return self._read_records(indexes, 1).reshape(self.shape[1:])
        if indexes.step == 1:
            return self._read_records(indexes.start, len(indexes))
        return np.array([self[index] for index in indexes]).reshape(-1, *self.shape[1:])

    def _read_records(self, first_index: int, record_count: int) -> Values:
        if os.getpid() != self._process_id:
            raise RuntimeError(f"{self.name!r} was read in a child process; pass it the arrays")
        record_size = math.prod(self.shape[1:])
        integers = [first_index * record_size, record_count * record_size]
        request = Message(Kind.READ_INPUT_RANGE, integers, texts=[self.name])
        with self._channel_lock:
            if exchange_messages(request).integers[0] != 0:
                raise RuntimeError(f"cannot read record {first_index} of {self.name!r}")
            values = map_values(TRANSFER_BUFFER_DESCRIPTOR, record_count * record_size)
            return values.reshape(record_count, *self.shape[1:]).copy()


class Config:
    """The argument of a model's constructor, valid until it returns."""

    def __init__(self, call: Message) -> None:
        self.tolerance = call.numbers[0]
        self.slots_per_solve = max(call.integers[2], 1)
        self.fields: dict[str, Field] = {}
        self.is_valid = True

    def _call_getter(
        self, kind: Kind, *texts: str, integers: Sequence[int] = (), numbers: Sequence[float] = ()
    ) -> Message:
        if not self.is_valid:
            call = f"config.{kind.name.lower()}({texts[0]!r})"
            raise RuntimeError(f"{call} was called after Model.__init__")
        return exchange_messages(Message(kind, integers, numbers, list(map(str, texts))))

    def get_number(self, key: str, default: float, minimum: float, maximum: float) -> float:
        numbers = [float(default), float(minimum), float(maximum)]
        return self._call_getter(Kind.GET_NUMBER, key, numbers=numbers).numbers[0]

    def get_integer(self, key: str, default: int, minimum: int, maximum: int) -> int:
        integers = [default, minimum, maximum]
        return self._call_getter(Kind.GET_INTEGER, key, integers=integers).integers[0]

    def get_boolean(self, key: str, default: bool) -> bool:
        return bool(self._call_getter(Kind.GET_BOOLEAN, key, integers=[int(default)]).integers[0])

    def get_text(self, key: str, default: str) -> str:
        return self._call_getter(Kind.GET_TEXT, key, default).texts[0]

    def get_input(self, name: str) -> Values | None:
        if not (shape := self._call_getter(Kind.GET_INPUT, name).integers):
            return None
        return map_values(TRANSFER_BUFFER_DESCRIPTOR, math.prod(shape)).reshape(shape).copy()

    def open_input(self, name: str) -> InputRecords | None:
        shape = self._call_getter(Kind.GET_INPUT_SHAPE, name).integers
        return InputRecords(str(name), shape) if shape else None

    def declare_record_steps(
        self, name: str, first_step_indexes: ArrayLike, end_step_indexes: ArrayLike
    ) -> None:
        shape = tuple(self._call_getter(Kind.GET_INPUT_SHAPE, name).integers[:1]) or (0,)
        buffer = map_values(TRANSFER_BUFFER_DESCRIPTOR, 2 * shape[0]).view(np.int64)
        arrays = (first_step_indexes, end_step_indexes)
        for row, indexes in zip(buffer.reshape(2, *shape), arrays, strict=True):
            if np.shape(indexes) != shape:
                raise ValueError(
                    f"the step indexes have shape={np.shape(indexes)}; expected {shape}"
                )
            np.copyto(row, np.asarray(indexes), casting="safe")
        self._call_getter(Kind.DECLARE_RECORD_STEPS, name)

    def get_variable_scale(self, name: str) -> float:
        return self._call_getter(Kind.GET_VARIABLE_SCALE, name).numbers[0]

    def add_variable(
        self, name: str, dimensions: Mapping[str, int], units: str = "", standard_name: str = ""
    ) -> None:
        lengths = {str(key): operator.index(length) for key, length in dimensions.items()}
        self._add_field(name, Field(lengths, (str(units), str(standard_name)), None))

    def add_coordinate(
        self, name: str, values: ArrayLike, units: str = "", standard_name: str = ""
    ) -> None:
        array = np.array(values, np.float64).ravel()
        labels = (str(units), str(standard_name))
        self._add_field(name, Field({str(name): array.size}, labels, array))

    def _add_field(self, name: str, field: Field) -> None:
        if name in self.fields:
            raise ValueError(f"{name!r} is added twice")
        dimensions = field.dimensions
        if not 1 <= len(dimensions) <= MAX_RANK or min(dimensions.values()) < 1:
            raise ValueError(f"{name!r} has {dimensions=}; expected 1 to {MAX_RANK} lengths >= 1")
        self.fields[name] = field


class Instance:
    """The object of the user's class."""

    def __init__(self, model_class: Any, config: Config) -> None:
        self._model = model_class(config)
        config.is_valid = False
        self._fields = config.fields
        self._shapes = {
            name: tuple(field.dimensions.values())
            for name, field in config.fields.items()
            if field.coordinate_values is None
        }
        if not self._shapes:
            raise ValueError("the model has no variable; expected a call of config.add_variable")
        self._sizes = [math.prod(shape) for shape in self._shapes.values()]
        self._shared_state: Values | None = None

    def describe_model(self) -> Message:
        """Returns the answer to Kind.CREATE."""
        model = self._model
        minimum, maximum = getattr(model, "value_range", (0, 0))
        costs = [model.coarse_relative_cost] if hasattr(model, "advance_coarse") else []
        numbers = map(float, [minimum, maximum, getattr(model, "step_duration_s", 0), *costs])
        return Message(Kind.RETURN, [0, sum(self._sizes), len(costs)], list(numbers), ["coarse"])

    def execute_call(self, call: Message) -> Sequence[float]:
        """Returns the numbers of its answer."""
        steps = call.integers[1:3]
        match call.kind:
            case Kind.WRITE_INITIAL_STATE:
                self._store_state(self._model.get_initial_state())
            case Kind.ADVANCE_FINE:
                self._store_state(self._model.advance_fine(self._load_state(), *steps))
            case Kind.ADVANCE_COARSE:
                state, work = self._model.advance_coarse(self._load_state(), *steps)
                self._store_state(state)
                return [float(work)]
            case Kind.GET_ERROR_BOUNDS:
                lipschitz_bound, rounding_bound = self._model.get_error_bounds(*steps)
                return [float(lipschitz_bound), float(rounding_bound)]
            case Kind.DESCRIBE_FIELDS:
                self._send_fields()
        return []

    def _send_fields(self) -> None:
        for name, (dimensions, labels, values) in self._fields.items():
            if values is not None:
                map_values(TRANSFER_BUFFER_DESCRIPTOR, values.size)[:] = values
            is_coordinate = int(values is not None)  # Also the PararealFieldRole.
            integers = [is_coordinate, is_coordinate, len(dimensions), *dimensions.values()]
            texts = [str(name), *labels, *dimensions]
            exchange_messages(Message(Kind.ADD_FIELD, integers, texts=texts))

    def _get_shared_state(self) -> Values:
        if self._shared_state is None:
            self._shared_state = map_values(STATE_BUFFER_DESCRIPTOR, sum(self._sizes))
        return self._shared_state

    def _split_state(self, values: Values) -> State:
        parts = np.split(values, np.cumsum(self._sizes)[:-1])
        shapes = self._shapes
        return {name: part.reshape(shapes[name]) for name, part in zip(shapes, parts, strict=True)}

    def _load_state(self) -> State:
        """Returns a copy, which the model may keep, or return under other names."""
        return self._split_state(self._get_shared_state().copy())

    def _store_state(self, state: object) -> None:
        views = self._split_state(self._get_shared_state())
        if not isinstance(state, Mapping) or state.keys() != views.keys():
            actual = list(state) if isinstance(state, Mapping) else type(state).__name__
            raise TypeError(f"the model returned {actual}; expected a dict of {list(views)}")
        for name, view in views.items():
            values = np.asarray(state[name])
            if values.shape != view.shape:
                raise ValueError(f"{name!r} has shape={values.shape}; expected {view.shape}")
            np.copyto(view, values, casting="safe")


def format_error(error: BaseException) -> str:
    """Includes the last line of the model's file that was executed."""
    frames = traceback.extract_tb(error.__traceback__)
    locations = [
        f" at {os.path.basename(frame.filename)}:{frame.lineno}"
        for frame in frames
        if frame.filename.endswith(".model.py")
    ]
    return f"{type(error).__name__}{''.join(locations[-1:])}: {str(error)[:MAX_ERROR_LENGTH]}"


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


class SortedEntries(contextlib.AbstractContextManager["SortedEntries"]):
    """The result of os.scandir, in the order of the names."""

    def __init__(self, entries: Iterator[os.DirEntry[Any]]) -> None:
        self._entries = iter(sorted(entries, key=operator.attrgetter("name")))

    def __iter__(self) -> "SortedEntries":
        return self

    def __next__(self) -> os.DirEntry[Any]:
        return next(self._entries)

    def __exit__(self, *_arguments: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries = iter([])


def sort_directory_listings() -> None:
    """Each file system lists a bundle in another order, which would change a sum over a glob."""
    listdir, scandir = os.listdir, os.scandir
    # Unlike a function, a staticmethod is not bound if a class stores it, as in pathlib of 3.10.
    vars(os).update(
        listdir=staticmethod(lambda path=None: sorted(listdir(path))),
        scandir=staticmethod(lambda path=None: SortedEntries(scandir(path))),
    )
    os.supports_fd.update([os.listdir, os.scandir])


def prefer_local_modules(directory: str) -> None:
    """This adapter or NumPy may have imported an installed module with the name of a local one."""
    sys.path[:] = [directory, *filter(None, sys.path)]  # Without the working directory.
    local_names = {name.partition(".")[0] for name in os.listdir(directory)} - {"__main__"}
    for name in local_names & (sys.modules.keys() | sys.builtin_module_names):
        spec = importlib.machinery.PathFinder.find_spec(name, [directory])
        if spec is None or spec.origin is None:
            continue
        if name in sys.builtin_module_names or importlib.machinery.FrozenImporter.find_spec(name):
            raise ValueError(f"the built-in module {name!r} shadows {spec.origin}; rename it")
        for key in [key for key in sys.modules if key.partition(".")[0] == name]:
            del sys.modules[key]


def import_model_class(name: str, path: str) -> Any:
    prefer_local_modules(os.path.dirname(path))
    spec: Any = importlib.util.spec_from_file_location(f"parareal_model_{name}", path)
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    for attribute in ("version", "get_initial_state", "advance_fine"):
        if not hasattr(module.Model, attribute):
            raise TypeError(f"Model.{attribute} is missing")
    return module.Model


def get_rejection_errors(model_class: Any) -> tuple[type[Exception], ...]:
    value = getattr(model_class, "rejection_errors", ())
    classes = tuple(value) if isinstance(value, tuple | list) else (value,)
    if not all(isinstance(item, type) and issubclass(item, Exception) for item in classes):
        raise TypeError(f"Model.rejection_errors={value!r}; expected a tuple of exception classes")
    return classes


class ModelServer:
    def __init__(self, name: str, path: str) -> None:
        self._model_class = import_model_class(name, path)
        self._rejection_errors = get_rejection_errors(self._model_class)
        function_mask = 1 << Kind.DESCRIBE_FIELDS
        for kind in (Kind.ADVANCE_COARSE, Kind.GET_ERROR_BOUNDS):
            function_mask |= hasattr(self._model_class, kind.name.lower()) << kind
        texts = [name, str(self._model_class.version)]
        self._description = Message(Kind.MODEL_LOADED, [function_mask], texts=texts)
        self._instance: Instance | None = None

    def serve_calls(self) -> None:
        call = exchange_messages(self._description)
        while call.kind != Kind.DESTROY:
            answer = self._create_instance if call.kind == Kind.CREATE else self._execute_call
            call = exchange_messages(answer(call))
        self._instance = None

    def _create_instance(self, call: Message) -> Message:
        try:
            self._instance = Instance(self._model_class, Config(call))
            return self._instance.describe_model()
        except BaseException as error:
            integers = [isinstance(error, FILE_ERRORS)]
            exchange_messages(Message(Kind.REPORT_ERROR, integers, texts=[format_error(error)]))
            return Message(Kind.RETURN, [FAILED_STATUS])

    def _execute_call(self, call: Message) -> Message:
        assert self._instance is not None
        try:
            return Message(Kind.RETURN, [0], self._instance.execute_call(call))
        except BaseException as error:
            print_solver_error(error)
            text = f"raised {format_error(error)}"
            if isinstance(error, self._rejection_errors):
                return Message(Kind.RETURN, [REJECTED_STATUS], texts=[text])
            text += (
                "; expected an exception of Model.rejection_errors if these arguments always fail"
            )
            return Message(Kind.RETURN, [FAILED_STATUS], texts=[text])


def main() -> None:
    name, path = sys.argv[1:]
    del sys.argv[1:]
    for descriptor in (SOCKET_DESCRIPTOR, STATE_BUFFER_DESCRIPTOR, TRANSFER_BUFFER_DESCRIPTOR):
        os.set_inheritable(descriptor, False)
    sort_directory_listings()
    try:
        server = ModelServer(name, path)
    except BaseException as error:
        integers = [isinstance(error, FILE_ERRORS)]
        send_message(Message(Kind.LOAD_FAILED, integers, texts=[format_error(error)]))
        os._exit(1)
    server.serve_calls()
    os._exit(0)  # The model's threads and process pools might never end.


if __name__ == "__main__":
    main()
