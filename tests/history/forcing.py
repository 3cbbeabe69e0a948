"""Jobs on imported data sets. Those with equal `forcing_seed` have equal parts."""

import random
import struct
from pathlib import Path

from .operations import JsonObject

_DAY_COUNT = 400
_SIDE_LENGTH = 16


def use_data_set(job: JsonObject, generator: random.Random) -> JsonObject:
    model = {"name": "ocean-heat", "seed": generator.randrange(1, 2**31)}
    model |= {"start_date": "2021-01-02", "inputs": {"data_set": job["name"]}}
    return job | {"model": model, "forcing_seed": generator.randrange(2)}


def use_forcing_file(job: JsonObject, directory: Path) -> JsonObject:
    """Writes the file of the job's data set, if it has one, and returns the job that reads it."""
    if "forcing_seed" not in job:
        return job
    _write_forcing(directory / "forcing.nc", random.Random(job["forcing_seed"]))
    inputs = {"surface_temperature": {"path": "forcing.nc", "variable": "sst"}}
    return job | {"model": job["model"] | {"inputs": inputs, "region": {"levels_m": [5, 50]}}}


def _write_forcing(path: Path, generator: random.Random) -> None:
    """Writes the classic NetCDF format."""
    axes = {
        "time": ("days since 2021-01-01", [day + 0.5 for day in range(_DAY_COUNT)]),
        "lat": ("degrees_north", [30.0 + index for index in range(_SIDE_LENGTH)]),
        "lon": ("degrees_east", [10.0 + index for index in range(_SIDE_LENGTH)]),
    }
    temperatures = [generator.uniform(10, 20) for _ in range(_DAY_COUNT * _SIDE_LENGTH**2)]
    variables = [(name, [index], *axes[name]) for index, name in enumerate(axes)]
    variables.append(("sst", [0, 1, 2], "degC", temperatures))
    dimension_tag, variable_tag, attribute_tag, character_type, double_type = 10, 11, 12, 2, 6
    header_size_bytes = 1024

    def pack_integers(*values: int) -> bytes:
        return struct.pack(f">{len(values)}i", *values)

    def pack_text(text: str) -> bytes:
        return pack_integers(len(text)) + text.encode() + bytes(-len(text) % 4)

    header, body = b"CDF\1" + pack_integers(0, dimension_tag, len(axes)), b""
    for name, (_, values) in axes.items():
        header += pack_text(name) + pack_integers(len(values))
    header += pack_integers(0, 0, variable_tag, len(variables))
    for name, dimension_ids, units, values in variables:
        header += pack_text(name) + pack_integers(len(dimension_ids), *dimension_ids)
        header += pack_integers(attribute_tag, 1) + pack_text("units")
        header += pack_integers(character_type) + pack_text(units)
        header += pack_integers(double_type, 8 * len(values), header_size_bytes + len(body))
        body += struct.pack(f">{len(values)}d", *values)
    path.write_bytes(header.ljust(header_size_bytes, b"\0") + body)
