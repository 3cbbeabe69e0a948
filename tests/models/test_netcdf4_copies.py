"""The canonical copies of NetCDF-4 files, which no library writes."""

import hashlib
import re
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
from support.shell_models import run_serial, write_job
from upgrade.write_stored_restart import RESTART_PATH

COPY_SCRIPT = (
    'for name in *.source; do cat "$name" > "${name%.source}.nc"; done; echo > restart.txt'
)
NUMBER_TYPES = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"]


def write_numbers(dataset: netCDF4.Dataset) -> None:
    dataset.createDimension("time", None)
    dataset.createDimension("x", 5)
    dataset.createVariable("x", "f8", ("x",))[:] = np.arange(5)
    for name in NUMBER_TYPES:
        dataset.setncattr(name, np.arange(3, dtype=name))
        dataset.createVariable(name, name, ("time", "x"), chunksizes=(1, 2))[:3] = np.arange(5)
    dataset.createVariable("big", ">f4", ("x",), endian="big", fill_value=-1)[1] = 7
    dataset.createVariable("scalar", "i4")[...] = 3
    dataset.createVariable("unwritten", "f8", ("x",))
    dataset.createVariable("no_fill", "f8", ("x",), fill_value=False)[:] = 2
    dataset.setncattr("empty_text", "")
    dataset.setncattr("no_values", np.array([], "f8"))
    dataset.setncattr("höhe", "über")


def write_strings(dataset: netCDF4.Dataset) -> None:
    dataset.createDimension("time", None)
    dataset.createDimension("station", 300)
    dataset.setncattr_string("words", ["a", "", "c" * 5000])
    names = np.array([f"station {index}" for index in range(300)], object)
    dataset.createVariable("name", str, ("station",))[:] = names
    dataset.createVariable("note", str, ("time",), chunksizes=(4,), fill_value="none")[1] = "x"
    dataset.createVariable("grid", str, ("time", "station"), chunksizes=(3, 7))[1] = names
    dataset.createVariable("title", str)[0] = "ä" * 3000
    dataset.createVariable("letters", "S1", ("station",))[:2] = np.array([b"a", b"b"])


def write_chunks(dataset: netCDF4.Dataset) -> None:
    """The index of `dense` has three levels, and `plain` exceeds a block of the copy."""
    for name, length in {"time": None, "y": 70, "x": 64, "cell": 600_001}.items():
        dataset.createDimension(name, length)
    dense = dataset.createVariable("dense", "f4", ("time", "y", "x"), chunksizes=(1, 1, 2))
    dense[:2] = np.arange(2 * 70 * 64).reshape(2, 70, 64)
    keys: dict[str, Any] = {"zlib": True, "fletcher32": True, "chunksizes": (1, 9, 5)}
    sparse = dataset.createVariable("sparse", "f8", ("time", "y", "x"), **keys)
    sparse[0, 20:30, 60:] = 1
    sparse[1, 3, 7] = 2
    dataset.createVariable("absent", "i2", ("time", "x"), zlib=True)
    dataset.createVariable("plain", "f8", ("cell",), contiguous=True)[:] = np.arange(600_001)


def write_groups(dataset: netCDF4.Dataset) -> None:
    dataset.createDimension("time", None)
    dataset.createDimension("depth", 3)
    dataset.createVariable("depth", "f8", ("time",))[:2] = [4, 5]
    group = dataset.createGroup("z").createGroup("a")
    dataset.createGroup("empty")
    group.createDimension("x", 2)
    group.createVariable("x", "i4", ("x", "depth"))[:] = 6
    for index in range(40, 0, -1):
        group.createVariable(f"v{index}", "f4", ("time", "x")).setncattr("index", index)


def write_large_attributes(dataset: netCDF4.Dataset) -> None:
    """An attribute above 64 KiB does not fit into an object's header."""
    dataset.createDimension("time", None)
    variable = dataset.createVariable("time", "f8", ("time",))
    variable.setncattr("table", np.arange(9000.0))
    for index in range(100, 0, -1):
        dataset.setncattr(f"key_{index}", "n" * (70_000 if index == 50 else index))


WRITERS = [write_numbers, write_strings, write_chunks, write_groups, write_large_attributes]


def write_classic_model(dataset: netCDF4.Dataset) -> None:
    dataset.createDimension("time", None)
    dataset.createVariable("time", "f8", ("time",))[:2] = [1, 2]


def describe_attributes(owner: Any) -> list[tuple[str, str, Any]]:
    values = {name: np.asarray(owner.getncattr(name)) for name in owner.ncattrs()}
    values.pop("history", None)
    return [(name, value.dtype.str, value.tolist()) for name, value in values.items()]


def describe_variable(variable: Any) -> list[Any]:
    storage = [str(variable.dtype), variable.chunking(), variable.endian(), variable.filters()]
    values = np.asarray(variable[...]).tolist()
    return [variable.dimensions, storage, describe_attributes(variable), values]


def describe_group(group: Any) -> list[Any]:
    group.set_auto_mask(False)
    variables = [(name, describe_variable(variable)) for name, variable in group.variables.items()]
    dimensions = [(name, len(d), d.isunlimited()) for name, d in group.dimensions.items()]
    groups = [(name, describe_group(child)) for name, child in group.groups.items()]
    return [group.data_model, describe_attributes(group), dimensions, variables, groups]


def describe_file(path: Path) -> list[Any]:
    with netCDF4.Dataset(path) as dataset:
        return describe_group(dataset)


def modify_group(group: Any) -> None:
    """Does what a model may do to its restart file."""
    for variable in group.variables.values():
        if variable.dimensions[:1] == ("time",):
            shape = (2, *variable.shape[1:])
            values = np.full(shape, "text", object) if variable.dtype is str else np.full(shape, 9)
            variable[:2] = variable[5:7] = values
        variable.setncattr("comment", "new")
    for name in group.ncattrs()[::2]:
        group.delncattr(name)
    for index in range(12):
        group.setncattr(f"added_{index}", index * 0.5)
        group.createVariable(f"added_{index}", "i4", ("time",))[0] = index
    for child in group.groups.values():
        modify_group(child)


def write_source(path: Path, write: Callable[[netCDF4.Dataset], None], stamp: str) -> None:
    data_model = "NETCDF4_CLASSIC" if write is write_classic_model else "NETCDF4"
    with netCDF4.Dataset(path, "w", format=data_model) as dataset:
        if stamp:
            dataset.history = stamp
        write(dataset)


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Has each writer's file with two stamps in `model`, and their copies in `copies`."""
    root = tmp_path_factory.mktemp("copies")
    job_path = write_job(root, COPY_SCRIPT, {}, 1, 1, outputs=["*.nc"])
    for write in [*WRITERS, write_classic_model]:
        write_source(root / f"model/{write.__name__}.source", write, "")
        write_source(root / f"model/{write.__name__}_stamped.source", write, "Friday " * 999)
    shutil.copyfile(RESTART_PATH, root / "model/stored.source")
    run_serial(job_path)
    (root / "result/slice_00000/outputs").rename(root / "copies")
    return root


@pytest.mark.parametrize("name", [write.__name__ for write in [*WRITERS, write_classic_model]])
def test_copy_has_the_content_of_its_source_and_can_be_modified(
    directory: Path, name: str, tmp_path: Path
) -> None:
    content = (directory / f"copies/{name}.nc").read_bytes()
    assert not re.findall(rb"(?:netcdf|hdf5)=[\d.]+", content)
    assert content == (directory / f"copies/{name}_stamped.nc").read_bytes()
    paths = [tmp_path / "source.nc", tmp_path / "copy.nc"]
    shutil.copyfile(directory / f"model/{name}.source", paths[0])
    paths[1].write_bytes(content)
    assert describe_file(paths[1]) == describe_file(paths[0])
    for path in paths:
        with netCDF4.Dataset(path, "a") as dataset:
            modify_group(dataset)
    assert describe_file(paths[1]) == describe_file(paths[0])


def test_many_attributes_and_variables_are_stored_outside_the_header(directory: Path) -> None:
    """HDF5 takes cubic time to change them in a header. FRHP is the signature of a fractal heap."""
    assert (directory / "copies/write_numbers.nc").read_bytes().count(b"FRHP") == 2
    assert b"FRHP" not in (directory / "copies/write_classic_model.nc").read_bytes()


def test_stamps_do_not_reorder_the_attributes_of_appended_variables(tmp_path: Path) -> None:
    """NetCDF 4.9.0 tracks no order for the attributes of a variable that it adds to a file."""
    job_path = write_job(tmp_path, COPY_SCRIPT, {}, 1, 1, outputs=["*.nc"])
    for length in range(10, 400, 10):
        path = tmp_path / f"model/{length}.source"
        write_source(path, write_classic_model, "x" * length)
        with netCDF4.Dataset(path, "a") as dataset:
            dataset.history = "y" * 2 * length
            for name in "uvw":
                variable = dataset.createVariable(name, "f4", ("time",), fill_value=1e20)
                variable.setncatts({"long_name": "n" * 30, "history": "z" * length, "units": "K"})
    run_serial(job_path)
    copies = [path.read_bytes() for path in tmp_path.glob("result/*/outputs/*.nc")]
    assert len(copies) == 39
    assert len(set(copies)) == 1


def test_copy_of_a_stored_file_has_the_same_bytes_on_every_host(directory: Path) -> None:
    """Stored runs recompute these bytes, so another layout needs another model version."""
    digest = hashlib.sha256((directory / "copies/stored.nc").read_bytes()).hexdigest()
    assert digest == "f44702be948836affdb31e5192aa88c6e8612bba87e7ff06b16938e89f1bfbd6"
