"""Serves a Python model over the channel of channel.h. The arguments are its name and path."""

import contextlib
import datetime
import enum
import importlib.machinery
import importlib.util
import itertools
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
from collections.abc import Callable, Iterator, Mapping, Sequence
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
# The values of PararealFieldRole and PararealReduction.
STATE_ROLE, COORDINATE_ROLE, START_TIME_ROLE, DERIVED_STATE_ROLE = 0, 1, 6, 7
REDUCE_MAX, REDUCE_SUM = 0, 1
PAD_MODES = ("constant", "edge", "wrap")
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
    ADVANCE_TILE = 19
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
    REPORT_WORK = 50
    LIST_HALO_REGIONS = 51
    START_HALO_EXCHANGE = 52
    FINISH_HALO_EXCHANGE = 53
    REDUCE_INTEGERS = 55


class Message(NamedTuple):
    kind: int
    integers: Sequence[int] = ()
    numbers: Sequence[float] = ()
    texts: Sequence[str] = ()


# Guards the socket and the transfer buffer. A model may make callbacks on several threads, and
# those of a thread that outlives a call wait for the next call.
channel_lock = threading.RLock()


def read_bytes(size_bytes: int) -> bytes:
    content = b""
    while len(content) < size_bytes:
        if not (chunk := os.read(SOCKET_DESCRIPTOR, size_bytes - len(content))):
            os._exit(1)
        content += chunk
    return content


def encode_message(message: Message, cpu_time_ns: int = 0) -> bytes:
    kind, integers, numbers, texts = message
    text = b"".join(text.replace("\0", " ").encode(errors="replace") + b"\0" for text in texts)
    frame = MESSAGE_HEADER.pack(kind, len(integers), len(numbers), len(text), cpu_time_ns)
    return frame + struct.pack(f"{len(integers)}q{len(numbers)}d", *integers, *numbers) + text


def send_messages(*messages: Message) -> None:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_time_ns = time.process_time_ns() + int(1e9 * (children.ru_utime + children.ru_stime))
    frames = b"".join(encode_message(message, cpu_time_ns) for message in messages)
    while frames:
        frames = frames[os.write(SOCKET_DESCRIPTOR, frames) :]


def receive_message() -> Message:
    header = MESSAGE_HEADER.unpack(read_bytes(MESSAGE_HEADER.size))
    kind, integer_count, number_count, text_size_bytes, _ = header
    integers = struct.unpack(f"{integer_count}q", read_bytes(8 * integer_count))
    numbers = struct.unpack(f"{number_count}d", read_bytes(8 * number_count))
    texts = read_bytes(text_size_bytes).decode(errors="replace").split("\0")[:-1]
    return Message(kind, integers, numbers, texts)


def exchange_messages(message: Message) -> Message:
    """Sends `message` and returns the service's next one."""
    with channel_lock:
        send_messages(message)
        return receive_message()


mapped_buffers: dict[int, Values] = {}


def map_values(descriptor: int, value_count: int) -> Values:
    """Returns a view of the start of a shared buffer."""
    if descriptor not in mapped_buffers or mapped_buffers[descriptor].size < value_count:
        size_bytes = 8 * max(value_count, 1)
        if os.fstat(descriptor).st_size < size_bytes:
            os.ftruncate(descriptor, size_bytes)
        mapped_buffers[descriptor] = np.frombuffer(mmap.mmap(descriptor, size_bytes))
    return mapped_buffers[descriptor][:value_count]


# Whether SchemeParameters.checks_model_arrays applies to the current call.
checks_arrays = True


def convert_array(values: ArrayLike, description: str) -> NDArray[Any]:
    """As np.asarray, which would expose the arbitrary numbers beneath a mask."""
    if type(values) is np.ndarray or not checks_arrays:
        return np.asarray(values)
    ma: Any = np.ma
    if ma.is_masked(array := ma.asarray(values)):
        raise ValueError(
            f"{description} has {ma.count_masked(array)} masked values; expected numbers, as "
            "from numpy.ma.filled"
        )
    return np.asarray(array)


class Field(NamedTuple):
    dimensions: dict[str, int]
    labels: tuple[str, str]
    values: Values | None  # None for a variable.
    role: int = STATE_ROLE


class InputRecords:
    """An input whose first axis can be indexed or sliced during a solve, which reads a copy."""

    def __init__(self, name: str, shape: Sequence[int]) -> None:
        self.name = name
        self.shape = tuple(shape)
        self._process_id = os.getpid()

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, key: int | slice) -> Values:
        try:
            indexes = range(len(self))[key]
            # A list would clip the range, and the steps beyond the input would lack their records.
            limits = (key.start, key.stop) if isinstance(key, slice) and checks_arrays else ()
            if any(limit is not None and abs(limit) > len(self) for limit in limits):
                raise IndexError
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
        with channel_lock:
            if exchange_messages(request).integers[0] != 0:
                raise RuntimeError(f"cannot read record {first_index} of {self.name!r}")
            values = map_values(TRANSFER_BUFFER_DESCRIPTOR, record_count * record_size)
            return values.reshape(record_count, *self.shape[1:]).copy()


class Config:
    """The argument of a model's constructor, valid until it returns."""

    def __init__(self, call: Message) -> None:
        self.tolerance = call.numbers[0]
        self.first_step_index = call.integers[1]
        self.slots_per_solve = max(call.integers[2], 1)
        self.fields: dict[str, Field] = {}
        self.derived_names: list[str] = []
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
        with channel_lock:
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
        rows = [convert_array(row, "an array") for row in (first_step_indexes, end_step_indexes)]
        for row in rows:
            if row.shape != shape:
                raise ValueError(f"the step indexes have shape={row.shape}; expected {shape}")
        with channel_lock:
            buffer = map_values(TRANSFER_BUFFER_DESCRIPTOR, 2 * shape[0]).view(np.int64)
            for target, row in zip(buffer.reshape(2, *shape), rows, strict=True):
                np.copyto(target, row, casting="safe")
            self._call_getter(Kind.DECLARE_RECORD_STEPS, name)

    def get_variable_scale(self, name: str) -> float:
        return self._call_getter(Kind.GET_VARIABLE_SCALE, name).numbers[0]

    def add_variable(
        self, name: str, dimensions: Mapping[str, int], units: str = "", standard_name: str = ""
    ) -> None:
        lengths = {str(key): operator.index(length) for key, length in dimensions.items()}
        self._add_field(name, Field(lengths, (str(units), str(standard_name)), None))

    def add_derived_variable(
        self, name: str, dimensions: Mapping[str, int], units: str = "", standard_name: str = ""
    ) -> None:
        self.add_variable(name, dimensions, units, standard_name)
        self.derived_names.append(name)

    def add_coordinate(
        self, name: str, values: ArrayLike, units: str = "", standard_name: str = ""
    ) -> None:
        array = np.array(convert_array(values, repr(name)), np.float64).ravel()
        labels = (str(units), str(standard_name))
        self._add_field(name, Field({str(name): array.size}, labels, array, COORDINATE_ROLE))

    def _add_field(self, name: str, field: Field) -> None:
        if name in self.fields:
            raise ValueError(f"{name!r} is added twice")
        dimensions = field.dimensions
        if not 1 <= len(dimensions) <= MAX_RANK or min(dimensions.values()) < 1:
            raise ValueError(f"{name!r} has {dimensions=}; expected 1 to {MAX_RANK} lengths >= 1")
        self.fields[name] = field


class SolveAbandoned(BaseException):
    """The gang has failed. A model's `except Exception` does not catch it."""


def call_gang(*messages: Message) -> Message:
    """Returns the answer to the last message."""
    with channel_lock:
        send_messages(*messages)
        answers = [receive_message() for _ in messages]
    if any(answer.integers[0] != 0 for answer in answers):
        raise SolveAbandoned
    return answers[-1]


class HaloRegions(NamedTuple):
    """The indexes into a padded array of what a tile sends, and of what it receives."""

    sent: list[tuple[Any, ...]]
    received: list[tuple[Any, ...]]


class Tile:
    """A rectangle of the last one or two dimensions of the state."""

    def __init__(self, domain_shape: Sequence[int], corners: Sequence[int] | None = None) -> None:
        """`corners` is a PararealTile. Without it, the tile is the domain and has no gang."""
        rank = len(domain_shape)
        self._domain_shape = tuple(domain_shape)
        self._has_gang = corners is not None
        self._begin = tuple(corners[2 - rank : 2]) if corners else (0,) * rank
        self._end = tuple(corners[4 - rank : 4]) if corners else self._domain_shape
        self._regions: dict[tuple[int, ...], HaloRegions] = {}
        self.index = (..., *map(slice, self._begin, self._end))
        self.shape: tuple[int, ...] = tuple(map(operator.sub, self._end, self._begin))

    def pad(
        self,
        array: ArrayLike,
        depth: int | Sequence[int] = 1,
        mode: str | Sequence[str] = "constant",
        constant_value: float = 0,
    ) -> Values:
        """Returns the tile and its halo, as they are in numpy.pad of the domain's array."""
        values, rank = convert_array(array, "the array of tile.pad"), len(self.shape)
        depths = list(depth) if isinstance(depth, Sequence) else [depth] * rank
        modes = [mode] * rank if isinstance(mode, str) else list(mode)
        if values.shape[-rank:] != self.shape:
            raise ValueError(
                f"the array has shape={values.shape}; expected it to end in {self.shape}"
            )
        if len(depths) != rank or min(depths) < 0:
            raise ValueError(f"{depth=}; expected 1 or {rank} integers >= 0")
        if len(modes) != rank or not set(modes) <= set(PAD_MODES):
            raise ValueError(f"{mode=}; expected 1 or {rank} of {PAD_MODES}")
        lengths = [length + 2 * depth for length, depth in zip(self.shape, depths, strict=True)]
        padded = np.empty((*values.shape[:-rank], *lengths))
        interior: Any = (..., *map(slice, depths, map(operator.sub, lengths, depths)))
        np.copyto(padded[interior], values, casting="safe")
        if self._has_gang:
            with channel_lock:
                self._exchange_halo(padded, depths, modes)
        for axis in range(rank):
            self._fill_boundary(padded, axis, depths[axis], modes[axis], constant_value)
        return padded

    def compute_max(self, array: ArrayLike) -> float:
        """Returns the largest unmasked value in the arrays of all tiles.

        That is NaN if one has a NaN, or if all values are masked.
        """
        if not isinstance(array, np.ndarray):
            array = convert_array(array, "the array of tile.compute_max")
        maximum = np.max(array)
        # The XOR orders negative numbers as integers, so a NaN or a zero must not have a sign.
        # The NaN with all bits set is then below every number.
        if maximum is np.ma.masked:
            bits = np.array([-1], np.int64)
        else:
            bits = np.array([math.nan if math.isnan(maximum) else maximum + 0.0], np.float64).view(
                np.int64
            )
        bits = self._reduce_integers(REDUCE_MAX, bits ^ (bits >> 63 & 2**63 - 1))
        result = float((bits ^ (bits >> 63 & 2**63 - 1)).view(np.float64)[0])
        return math.nan if math.isnan(result) else result

    def sum_integers(self, array: ArrayLike) -> int:
        """Returns the sum of the integer arrays of all tiles, modulo 2**64."""
        values = convert_array(array, "the array of tile.sum_integers")
        total = values.astype(np.int64, casting="safe").sum()
        return int(self._reduce_integers(REDUCE_SUM, np.array([total]))[0])

    def _reduce_integers(self, reduction: int, values: NDArray[np.int64]) -> NDArray[np.int64]:
        if not self._has_gang:
            return values
        with channel_lock:
            buffer = map_values(TRANSFER_BUFFER_DESCRIPTOR, values.size).view(np.int64)
            buffer[:] = values
            call_gang(Message(Kind.REDUCE_INTEGERS, [reduction, values.size]))
            return buffer.copy()

    def _fill_boundary(
        self, padded: Values, axis: int, depth: int, mode: str, constant_value: float
    ) -> None:
        """Writes the part of the halo that lies beyond the domain along `axis`."""
        view = padded.swapaxes(0, axis - len(self.shape))
        length = self._domain_shape[axis]
        first_index = depth - self._begin[axis]  # In `view`, of the domain's first and last cell.
        last_index = first_index + length - 1
        if mode == "wrap":
            if not self._has_gang:
                view[:depth] = view[depth + np.arange(-depth, 0) % length]
                view[depth + length :] = view[depth + np.arange(depth) % length]
            return
        if first_index > 0:
            view[:first_index] = view[first_index] if mode == "edge" else constant_value
        if last_index + 1 < len(view):
            view[last_index + 1 :] = view[last_index] if mode == "edge" else constant_value

    def _exchange_halo(self, padded: Values, depths: list[int], modes: list[str]) -> None:
        rank = len(self.shape)
        absent_axes = [0] * (2 - rank)
        is_periodic = [int(mode == "wrap") for mode in modes]
        outer_count = math.prod(padded.shape[:-rank])
        halo = (*absent_axes, *depths, *absent_axes, *is_periodic, 0, outer_count, 1, 1)
        if halo not in self._regions:
            self._regions[halo] = self._list_regions(halo, depths)
        sent, received = ([padded[index] for index in indexes] for indexes in self._regions[halo])
        for region, packed_region in zip(sent, self._map_packed_regions(sent), strict=True):
            packed_region[...] = region
        call_gang(
            Message(Kind.START_HALO_EXCHANGE, [*halo, *(region.nbytes for region in sent)]),
            Message(Kind.FINISH_HALO_EXCHANGE, [*halo, *(region.nbytes for region in received)]),
        )
        for region, packed_region in zip(received, self._map_packed_regions(received), strict=True):
            region[...] = packed_region

    def _list_regions(self, halo: Sequence[int], depths: list[int]) -> HaloRegions:
        _, sent_count, *corners = call_gang(Message(Kind.LIST_HALO_REGIONS, halo)).integers
        origin = np.subtract(self._begin, depths)
        regions = np.array(corners, int).reshape(-1, 2, 2)[..., -len(depths) :] - origin
        indexes = [(..., *map(slice, begin, end)) for begin, end in regions.tolist()]
        # The sources of the received regions lie between the two lists.
        return HaloRegions(indexes[:sent_count], indexes[(len(indexes) + sent_count) // 2 :])

    @staticmethod
    def _map_packed_regions(regions: list[Values]) -> Iterator[Values]:
        buffer = map_values(TRANSFER_BUFFER_DESCRIPTOR, sum(region.size for region in regions))
        for region in regions:
            yield buffer[: region.size].reshape(region.shape)
            buffer = buffer[region.size :]


class StateLayout:
    """Where the variables lie in the flat array of a state or of one tile."""

    def __init__(self, shapes: Mapping[str, tuple[int, ...]]) -> None:
        offsets = [0, *itertools.accumulate(map(math.prod, shapes.values()))]
        self.value_count = offsets[-1]
        self._shapes = dict(shapes)
        self._ranges = dict(zip(shapes, map(slice, offsets, offsets[1:]), strict=True))

    def restrict_to_tile(self, tile: Tile) -> "StateLayout":
        rank = len(tile.shape)
        return StateLayout(
            {name: shape[:-rank] + tile.shape for name, shape in self._shapes.items()}
        )

    def load_state(self, values: Values, names: Sequence[str]) -> State:
        """Returns a copy, which the model may keep, or return under other names."""
        copy = values[: self.value_count].copy()
        return {name: copy[self._ranges[name]].reshape(self._shapes[name]) for name in names}

    def store_state(self, state: object, names: Sequence[str], values: Values) -> None:
        if not isinstance(state, (dict, Mapping)) or state.keys() != set(names):
            actual = list(state) if isinstance(state, Mapping) else type(state).__name__
            raise TypeError(f"the model returned {actual}; expected a dict of {list(names)}")
        for name in names:
            array, shape = convert_array(state[name], repr(name)), self._shapes[name]
            if array.shape != shape:
                raise ValueError(f"{name!r} has shape={array.shape}; expected {shape}")
            if array.dtype != values.dtype:
                array = array.astype(values.dtype, casting="safe")
            values[self._ranges[name]].reshape(shape)[...] = array


def find_tiled_shape(variables: Sequence[Field]) -> tuple[int, ...]:
    """Returns the lengths of the last two dimensions, or the last one, that all variables share."""
    for rank in (2, 1):
        endings = {tuple(field.dimensions.items())[-rank:] for field in variables}
        if len(endings) == 1 and len(ending := endings.pop()) == rank:
            return tuple(length for _, length in ending)
    dimensions = [list(field.dimensions) for field in variables]
    raise ValueError(f"the variables have {dimensions=}; advance_tile needs the same last one")


def make_start_time_field(model: Any) -> Field:
    text = str(model.start_date)
    try:
        date = datetime.datetime.fromisoformat(text)
        if date.tzinfo is not None or (date.month, date.day) == (2, 29):
            raise ValueError
    except ValueError:
        expected = "'YYYY-MM-DD' or 'YYYY-MM-DD HH:MM:SS' in the noleap calendar, without a zone"
        raise ValueError(f"start_date={text!r}; expected {expected}") from None
    if not getattr(model, "step_duration_s", 0) > 0:
        raise ValueError(f"start_date={text!r} needs a positive step_duration_s")
    return Field({"time": 1}, (f"seconds since {date}", "time"), np.zeros(1), START_TIME_ROLE)


class Instance:
    """The object of the user's class."""

    def __init__(self, model_class: Any, config: Config) -> None:
        model = self._model = model_class(config)
        config.is_valid = False
        self._fields = list(config.fields.items())
        variables = {name: field for name, field in self._fields if field.role == STATE_ROLE}
        self._derived_names = config.derived_names
        self._names = [name for name in variables if name not in self._derived_names]
        if not self._names:
            raise ValueError("the model has no variable; expected a call of config.add_variable")
        if self._derived_names and not hasattr(model, "derive_variables"):
            raise TypeError(
                f"Model.derive_variables is missing; expected it for {self._derived_names}"
            )
        if getattr(model, "start_date", None) is not None:
            self._fields.append(("time", make_start_time_field(model)))
        self._layout = StateLayout(
            {name: tuple(field.dimensions.values()) for name, field in variables.items()}
        )
        self._domain: Tile | None = None
        if hasattr(model, "advance_tile"):
            self._domain = Tile(find_tiled_shape(list(variables.values())))
        self._tiles_by_layout_id: dict[int, Tile] = {}
        self._first_step_index = config.first_step_index

    def describe_model(self) -> Message:
        """Returns the answer to Kind.CREATE, in the order of ModelInfoIndex."""
        model, value_count = self._model, self._layout.value_count
        minimum, maximum = getattr(model, "value_range", (0, 0))
        costs = [model.coarse_relative_cost] if hasattr(model, "advance_coarse") else []
        options = [getattr(model, name, 0) for name in ("step_duration_s", "coarse_time_factor")]
        numbers = map(float, [minimum, maximum, *options, *costs])
        is_daily = bool(getattr(model, "permits_daily_sampling", False))
        integers = [0, value_count, len(costs), 0, 0, 0, 0, is_daily]
        if self._domain is not None:
            shape = (1, *self._domain.shape)[-2:]
            min_size = np.broadcast_to(getattr(model, "min_tile_size", 1), len(self._domain.shape))
            integers += [value_count // math.prod(shape), *shape, 1]
            integers += [1, *map(operator.index, min_size)][-2:]
        return Message(Kind.RETURN, integers, list(numbers), ["coarse"])

    def execute_call(self, call: Message) -> Sequence[float]:
        """Returns the numbers of its answer."""
        _, first_step_index, step_count, _, value_count = call.integers[:5]
        values = map_values(STATE_BUFFER_DESCRIPTOR, value_count)
        match call.kind:
            case Kind.WRITE_INITIAL_STATE:
                state = self._model.get_initial_state()
                self._store_state(state, self._first_step_index, self._layout, self._domain, values)
            case Kind.ADVANCE_FINE:
                self._solve_fine(call, values, self._layout, self._domain)
            case Kind.ADVANCE_TILE:
                tile = self._get_tile(call)
                self._solve_fine(call, values, self._layout.restrict_to_tile(tile), tile)
            case Kind.ADVANCE_COARSE:
                state = self._layout.load_state(values, self._names)
                state, work = self._model.advance_coarse(state, first_step_index, step_count)
                end_index = first_step_index + step_count
                self._store_state(state, end_index, self._layout, self._domain, values)
                return [float(work)]
            case Kind.GET_ERROR_BOUNDS:
                lipschitz, rounding = self._model.get_error_bounds(first_step_index, step_count)
                return [float(lipschitz), float(rounding)]
            case Kind.DESCRIBE_FIELDS:
                with channel_lock:
                    self._send_fields()
        return []

    def _get_tile(self, call: Message) -> Tile:
        assert self._domain is not None
        layout_id, member_index, _, *corners = call.integers[5:]
        if layout_id not in self._tiles_by_layout_id:
            tile = Tile(self._domain.shape, corners[4 * member_index : 4 * member_index + 4])
            self._tiles_by_layout_id = {layout_id: tile}
        return self._tiles_by_layout_id[layout_id]

    def _solve_fine(
        self, call: Message, values: Values, layout: StateLayout, tile: Tile | None
    ) -> None:
        """With an output offset, stores the state after each step there, as channel.h describes."""
        _, step_index, step_count, output_offset = call.integers[:4]
        outputs = values[output_offset:].reshape(-1, layout.value_count)
        call_step_count = step_count // len(outputs)
        advance_state: Callable[..., object]
        if tile is self._domain and hasattr(self._model, "advance_fine"):
            advance_state, tile_arguments = self._model.advance_fine, []
        else:
            advance_state, tile_arguments = self._model.advance_tile, [tile]
        for output in outputs:
            state = layout.load_state(values, self._names)
            result = advance_state(state, step_index, call_step_count, *tile_arguments)
            step_index += call_step_count
            self._store_state(result, step_index, layout, tile, output)
            values = output
        if tile is not self._domain:
            work = step_count * layout.value_count / self._layout.value_count
            call_gang(Message(Kind.REPORT_WORK, numbers=[work]))

    def _store_state(
        self, state: object, step_index: int, layout: StateLayout, tile: Tile | None, values: Values
    ) -> None:
        layout.store_state(state, self._names, values)
        if self._derived_names:
            arguments = [layout.load_state(values, self._names), step_index, *filter(None, [tile])]
            layout.store_state(
                self._model.derive_variables(*arguments), self._derived_names, values
            )

    def _send_fields(self) -> None:
        for name, (dimensions, labels, values, role) in self._fields:
            if values is not None:
                map_values(TRANSFER_BUFFER_DESCRIPTOR, values.size)[:] = values
            sent_role = DERIVED_STATE_ROLE if name in self._derived_names else role
            integers = [sent_role, values is not None, len(dimensions), *dimensions.values()]
            texts = [str(name), *labels, *dimensions]
            exchange_messages(Message(Kind.ADD_FIELD, integers, texts=texts))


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
    solver_name = "advance_tile" if hasattr(module.Model, "advance_tile") else "advance_fine"
    for attribute in ("version", "get_initial_state", solver_name):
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
        for kind in (Kind.ADVANCE_COARSE, Kind.ADVANCE_TILE, Kind.GET_ERROR_BOUNDS):
            function_mask |= hasattr(self._model_class, kind.name.lower()) << kind
        texts = [name, str(self._model_class.version)]
        self._description = Message(Kind.MODEL_LOADED, [function_mask], texts=texts)
        self._instance: Instance | None = None
        self._first_checked_step_index = 0

    def serve_calls(self) -> None:
        call = exchange_messages(self._description)
        while call.kind != Kind.DESTROY:
            answer = self._create_instance if call.kind == Kind.CREATE else self._execute_call
            call = exchange_messages(answer(call))
        self._instance = None

    def _create_instance(self, call: Message) -> Message:
        global checks_arrays
        self._first_checked_step_index = call.integers[4]
        checks_arrays = bool(call.integers[3]) and self._first_checked_step_index == 0
        try:
            self._instance = Instance(self._model_class, Config(call))
            return self._instance.describe_model()
        except BaseException as error:
            integers = [isinstance(error, FILE_ERRORS)]
            exchange_messages(Message(Kind.REPORT_ERROR, integers, texts=[format_error(error)]))
            return Message(Kind.RETURN, [FAILED_STATUS])

    def _execute_call(self, call: Message) -> Message:
        global checks_arrays
        assert self._instance is not None
        if self._first_checked_step_index > 0:
            is_fine = call.kind in (Kind.ADVANCE_FINE, Kind.ADVANCE_TILE)
            checks_arrays = is_fine and call.integers[1] >= self._first_checked_step_index
        try:
            return Message(Kind.RETURN, [0], self._instance.execute_call(call))
        except SolveAbandoned:
            return Message(Kind.RETURN, [FAILED_STATUS])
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
        send_messages(Message(Kind.LOAD_FAILED, integers, texts=[format_error(error)]))
        os._exit(1)
    server.serve_calls()
    os._exit(0)  # The model's threads and process pools might never end.


if __name__ == "__main__":
    main()
