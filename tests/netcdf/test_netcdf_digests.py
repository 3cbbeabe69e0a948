"""Correctly read files keep their arrays, whose digests are part of a job and of its request ID."""

import hashlib
import json
from pathlib import Path

import numpy as np
import pytest
from support.input_advice import apply_choices, select_choices
from support.netcdf_files import make_dataset, make_input, make_records, solve_job

DIGESTS_PATH = Path(__file__).with_name("netcdf_digests.json")
FERRET_DIRECTORY = Path("/usr/share/ferret-vis/data")
MONTHS = (np.datetime64("2019-01") + np.arange(49)).astype("datetime64[h]")
HOURS = MONTHS[0] + np.arange(480)
MEAN = {"cell_methods": "time: mean"}
ERA5_FLUX = {"units": "J m**-2", "standard_name": "surface_upward_latent_heat_flux"}
ENERGY = {"units": "J m-2", "positive": "down"}


def make_series(stamps, bounds=None, time=None, history="", keys=None, **attributes):
    """Returns a dataset, the name of its input, and that input's keys."""
    is_flux = "units" in attributes
    values = (10 + np.arange(len(stamps)) * 3 % 5 / 4) * (36000 if is_flux else 1)
    if np.asarray(stamps).dtype.kind == "M":
        dataset = make_records(stamps, values, bounds, **attributes)
    else:
        dataset = make_records(HOURS[: len(stamps)], values, **attributes)
        dataset["time"] = ("time", stamps, {"units": "days since 2019-01-01"})
    dataset.time.attrs |= time or {}
    name = "surface_heat_flux" if is_flux else "surface_temperature"
    return dataset.assign_attrs(history=history), name, keys or {}


def make_volume(change=lambda dataset: dataset, **axes):
    dataset = make_dataset(0, **{"depth": [5.0, 20.0, 65.0]} | axes)
    dataset["thetao"] += 10 + dataset.lon % 360 / 32 + dataset.lat / 8 - dataset.depth / 16
    dataset.thetao.attrs["units"] = "degC"
    return change(dataset), "initial_temperature", {}


def add_depth_bounds(dataset):
    dataset.depth.attrs["bounds"] = "limits"
    return dataset.assign(limits=(("depth", "nv"), [[0, 10], [10, 30], [30, 100]]))


def add_equal_positions(dataset):
    longitudes, latitudes = np.meshgrid(dataset.lon - 360, dataset.lat)
    return dataset.assign_coords(
        geolon_t=(("lat", "lon"), np.float32(longitudes), {"units": "degrees_E"}),
        geolat_t=(("lat", "lon"), np.float32(latitudes), {"units": "degrees_N"}),
    )


def add_mercator_mapping(dataset):
    dataset.thetao.attrs["grid_mapping"] = "crs"
    return dataset.assign(crs=((), 0, {"grid_mapping_name": "mercator"}))


FILES = {
    "monthly first days": make_series(MONTHS[:24]),
    "monthly means on first days": make_series(MONTHS[:24], **MEAN),
    "monthly tenth days": make_series(MONTHS[:24] + 9 * 24),
    "monthly last days": make_series(MONTHS[1:25] - 24, **MEAN),
    "monthly mixed days": make_series(np.r_[MONTHS[:12], MONTHS[12:24] + 14 * 24]),
    "monthly bounds": make_series(MONTHS[1:], [MONTHS[:-1], MONTHS[1:]], **MEAN),
    "monthly end key": make_series(MONTHS[1:], keys={"time_stamp": "end"}),
    "monthly from grib_to_netcdf": make_series(
        np.datetime64("2018-10") + np.arange(9), history="grib_to_netcdf-2.25.1 -o a.nc"
    ),
    "months since October": make_series(np.arange(9.0), time={"units": "months since 2018-10-01"}),
    "twelfths of a year": make_series(365 / 12 * np.arange(12)),
    "centred twelfths": make_series(365.25 / 12 * (np.arange(120) + 0.5)),
    "thirty-day climatology": make_series(15.0 + 30 * np.arange(12), time={"modulo": " "}),
    "thirty-day cycle": make_series(15.0 + 30 * np.arange(12), keys={"repeat": True}),
    "thirty-day calendar": make_series(9.0 + 30 * np.arange(24), time={"calendar": "360_day"}),
    "month numbers": make_series(np.arange(1, 13), time={"units": ""}),
    "ymonmean": make_series(MONTHS[6:18], history="cdo -s -ymonmean a.nc b.nc"),
    "quarterly first days": make_series(MONTHS[::3], **MEAN),
    "quarterly centres": make_series(MONTHS[::3] + 15 * 24, **MEAN),
    "incomplete seasons": make_series([29.5, 105, 197, 288.5, 379.5, 471, 532], **MEAN),
    "annual first days": make_series(MONTHS[::12], **MEAN),
    "annual last days": make_series(MONTHS[12::12] - 24, **MEAN),
    "daily midnights": make_series(HOURS[::24]),
    "daily midnights without leap days": make_series(HOURS[::24], time={"calendar": "noleap"}),
    "daily noons": make_series(HOURS[12::24], **MEAN),
    "daily midnights and noons": make_series(np.r_[HOURS[:240:24], HOURS[252::24]]),
    "daily in UTC with a zone": make_series(
        np.arange(20.0), time={"units": "days since 2019-01-01 01:00 +01:00"}
    ),
    "five-daily": make_series(HOURS[60::120]),
    "hourly float days": make_series(
        np.float32(43464 + np.arange(480) / 24), time={"units": "days since 1900-01-01"}
    ),
    "analysis times": make_series(HOURS[::6], time={"standard_name": "forecast_reference_time"}),
    "hourly ERA5 flux": make_series(HOURS, **ERA5_FLUX),
    "monthly ERA5 flux": make_series(MONTHS, GRIB_stepType="avgad", **ERA5_FLUX),
    "hourly energy": make_series(HOURS, **ENERGY),
    "bounded energy": make_series(HOURS[6::6], [HOURS[:-6:6], HOURS[6::6]], **ENERGY),
    "depth bounds": make_volume(add_depth_bounds),
    "equal positions": make_volume(add_equal_positions, lat=[70.1, 70.2], lon=[10.1, 10.2]),
    "mercator": make_volume(add_mercator_mapping, lat=[40.0, 41.0, 41.9]),
    "cyclic column": make_volume(lon=np.arange(0.0, 361, 10)),
    "regional across the seam": make_volume(lon=[0.0, 1, 2, 357, 358, 359]),
    "refined band": make_volume(lat=np.r_[0:10:2, 10:12:0.25, 12:22:2]),
}


MONTHLY, DAILY, INSTANTS = (
    {"convention": name} for name in ("monthly-means", "daily-means", "instants")
)
START, END = {"time_stamp": "start"}, {"time_stamp": "end"}
# The keys that state what release 0.4.0 inferred.
ADVISED_KEYS = {
    "monthly first days": MONTHLY,
    "monthly means on first days": MONTHLY,
    "monthly tenth days": MONTHLY,
    "monthly last days": MONTHLY,
    "monthly mixed days": MONTHLY,
    "monthly from grib_to_netcdf": MONTHLY,
    "months since October": MONTHLY,
    "twelfths of a year": START,
    "centred twelfths": MONTHLY,
    "thirty-day cycle": MONTHLY,
    "thirty-day calendar": MONTHLY,
    "ymonmean": MONTHLY | {"repeat": True},
    "quarterly first days": START,
    "quarterly centres": INSTANTS,
    "incomplete seasons": INSTANTS,
    "annual first days": START,
    "annual last days": END,
    "daily midnights": DAILY,
    "daily midnights without leap days": DAILY,
    "daily midnights and noons": DAILY,
    "daily in UTC with a zone": START,
    "five-daily": INSTANTS,
    "analysis times": INSTANTS,
    "hourly ERA5 flux": {"convention": "era5-hourly-flux"},
    "monthly ERA5 flux": {"convention": "era5-monthly-flux"},
    "hourly energy": END | {"period_s": 3600},
    "bounded energy": {"period_s": 21600},
}


def compute_input_digest(directory, model):
    result, _ = solve_job(directory, {"dt_s": 1, "peak_current_m_s": 0} | model, "--step", 0)
    resolved_model = json.loads(result.job)["model"]
    resolved_model["inputs"].pop("wet_fraction", None)  # Only the client reads it.
    text = json.dumps([resolved_model["inputs"], resolved_model.get("start_date")], sort_keys=True)
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def assert_digest(name, digest):
    assert digest == json.loads(DIGESTS_PATH.read_text())[name]


@pytest.mark.parametrize("name", FILES)
def test_generated_file_keeps_its_arrays(tmp_path, name):
    dataset, input_name, keys = FILES[name]
    dataset.to_netcdf(tmp_path / "input.nc")
    model = {"start_date": "2019-01-16", "inputs": {input_name: make_input(**keys)}}
    if name in ADVISED_KEYS:
        refusal = solve_job(tmp_path, model, exit_code=2)[1]
        model = apply_choices(model, select_choices(refusal, **ADVISED_KEYS[name]))
    assert_digest(name, compute_input_digest(tmp_path, model))


def test_lost_depth_bounds_keep_their_arrays_with_the_key_levels_m(tmp_path):
    dataset, input_name, _ = make_volume(lambda dataset: add_depth_bounds(dataset)[["thetao"]])
    dataset.to_netcdf(tmp_path / "input.nc")
    model = {"start_date": "2019-01-16", "inputs": {input_name: make_input()}}
    assert "levels_m = [5, 20, 65]" in solve_job(tmp_path, model, exit_code=2)[1]
    model["region"] = {"levels_m": [5, 20, 65]}
    assert_digest("lost depth bounds", compute_input_digest(tmp_path, model))


@pytest.mark.parametrize(
    ("name", "region"),
    [
        ("North Atlantic", {"longitude": [-82, 0], "latitude": [10, 65]}),
        ("Pacific", {"longitude": [140, -150], "latitude": [-25, 45], "resolution_degrees": 0.8}),
    ],
)
def test_real_files_keep_their_arrays(tmp_path, name, region):
    inputs = {
        input_name: make_input(variable, path=str(FERRET_DIRECTORY / file_name))
        for input_name, variable, file_name in [
            ("initial_temperature", "TEMP", "levitus_climatology.cdf"),
            ("bathymetry", "ROSE", "etopo20.cdf"),
            ("surface_temperature", "SST", "coads_climatology.cdf"),
        ]
    }
    inputs["initial_temperature"]["max_dry_fraction"] = 0.2
    assert_digest(name, compute_input_digest(tmp_path, {"region": region, "inputs": inputs}))
