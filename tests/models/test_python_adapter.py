"""The adapter against a scripted service, which needs neither a gang nor a race."""

import contextlib
import importlib.util
import math
import mmap
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from types import ModuleType
from unittest import mock

import numpy as np
import pytest
from support.harness import REPOSITORY

MASKED_VALUES = np.ma.array([1.0, 2.0], mask=[False, True])


@pytest.fixture
def adapter() -> ModuleType:
    spec = importlib.util.spec_from_file_location(
        "python_adapter", REPOSITORY / "src/host/python_adapter.py"
    )
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    buffer = np.frombuffer(mmap.mmap(-1, 4096))
    module.mapped_buffers[module.TRANSFER_BUFFER_DESCRIPTOR] = buffer
    return module


@pytest.fixture
def service(adapter: ModuleType) -> Iterator[socket.socket]:
    service_end, adapter_end = socket.socketpair()
    adapter.SOCKET_DESCRIPTOR = adapter_end.fileno()
    with service_end, adapter_end:
        yield service_end


@pytest.mark.parametrize("function_name", ["pad", "compute_max", "answer"])
def test_read_in_a_thread_waits_for_the_channel(
    adapter: ModuleType, service: socket.socket, function_name: str
) -> None:
    tile = adapter.Tile([4], [0, 0, 1, 2])
    functions = {
        "pad": lambda: tile.pad(np.ones(2)),
        "compute_max": lambda: tile.compute_max(np.ones(2)),
        "answer": lambda: adapter.exchange_messages(adapter.Message(adapter.Kind.RETURN)),
    }
    rain = adapter.InputRecords("rain", [3])
    with ThreadPoolExecutor(2) as executor:
        call = executor.submit(functions[function_name])
        service.recv(4096)
        read = executor.submit(rain.__getitem__, 0)
        threading.Event().wait(0.3)
        service.setblocking(False)
        try:
            with pytest.raises(BlockingIOError):
                service.recv(4096)
        finally:
            service.sendall(4 * adapter.encode_message(adapter.Message(0, [0, 0])))
        call.result()
        read.result()


def test_masked_value_never_becomes_a_number(adapter: ModuleType) -> None:
    layout, tile = adapter.StateLayout({"heat": (2,)}), adapter.Tile([2])
    config = adapter.Config(adapter.Message(0, [0, 0, 1], [0]))
    for function in (
        lambda array: layout.store_state({"heat": array}, ["heat"], np.zeros(2)),
        lambda array: tile.pad([array, array]),
        lambda array: tile.sum_integers(array.astype(int)),
        lambda array: config.add_coordinate("x", array),
    ):
        with pytest.raises(ValueError, match="masked values"):
            function(MASKED_VALUES)
        function(np.ma.array([1.0, 2.0], mask=False))
    assert tile.compute_max(MASKED_VALUES) == 1
    assert math.isnan(tile.compute_max(np.ma.masked_all(2)))


@pytest.mark.parametrize("nan", [math.nan, -math.nan])
def test_nan_outranks_the_maximum_of_another_tile(adapter: ModuleType, nan: float) -> None:
    tile, ranks = adapter.Tile([1]), []
    tile._reduce_integers = lambda _, values: ranks.append(int(values[0])) or values
    assert math.isnan(tile.compute_max(np.array([nan])))
    tile.compute_max(np.array([math.inf]))
    assert ranks[0] > ranks[1]


def test_wholly_masked_tile_is_below_every_number(adapter: ModuleType) -> None:
    tile, ranks = adapter.Tile([1]), []
    tile._reduce_integers = lambda _, values: ranks.append(int(values[0])) or values
    tile.compute_max(np.ma.masked_all(1))
    assert tile.compute_max(np.array([-math.inf])) == -math.inf
    assert ranks[0] < ranks[1]


def test_range_beyond_an_input_is_refused(adapter: ModuleType) -> None:
    rain = adapter.InputRecords("rain", [5])
    rain._read_records = lambda first_index, count: np.arange(first_index, first_index + count)
    for key in (slice(3, 6), slice(6, None), slice(-6, 2), slice(0, 7, 2)):
        with pytest.raises(IndexError, match="has 5 records"):
            rain[key]
    for key in (slice(3, 5), slice(None), slice(-5, -1), slice(5, 5), slice(None, None, -2)):
        assert rain[key].tolist() == list(range(5))[key]


@pytest.mark.parametrize("checks_arrays", [False, True])
def test_stored_run_without_the_checks_gets_the_arrays_of_its_release(
    adapter: ModuleType, checks_arrays: bool
) -> None:
    server = adapter.ModelServer.__new__(adapter.ModelServer)
    server._model_class = None
    adapter.Instance = mock.Mock()
    server._create_instance(adapter.Message(adapter.Kind.CREATE, [8, 0, 1, checks_arrays, 0], [0]))
    rain = adapter.InputRecords("rain", [5])
    rain._read_records = lambda first_index, count: np.arange(first_index, first_index + count)
    with pytest.raises(IndexError) if checks_arrays else contextlib.nullcontext():
        assert rain[3:64].tolist() == [3, 4]
    with pytest.raises(ValueError, match="masked") if checks_arrays else contextlib.nullcontext():
        assert adapter.convert_array(MASKED_VALUES, "heat").tolist() == [1, 2]


def test_retry_checks_only_the_fine_solves_after_its_imported_slices(adapter: ModuleType) -> None:
    server = adapter.ModelServer.__new__(adapter.ModelServer)
    server._model_class = None
    adapter.Instance = mock.Mock()
    server._create_instance(adapter.Message(adapter.Kind.CREATE, [8, 0, 1, True, 4], [0]))
    assert not adapter.checks_arrays
    fine, coarse = adapter.Kind.ADVANCE_FINE, adapter.Kind.ADVANCE_COARSE
    for kind, step_index, is_checked in [(fine, 4, True), (fine, 2, False), (coarse, 6, False)]:
        server._execute_call(adapter.Message(kind, [0, step_index, 2]))
        assert adapter.checks_arrays == is_checked
