"""`parareal inputs`, the stored report, and the one refusal that lists all missing keys."""

import json
import subprocess

import numpy as np
import parareal
import pytest
import xarray
from support.harness import BINARY_DIRECTORY, format_toml
from support.input_advice import apply_choices, parse_advice, select_choices
from support.netcdf_files import (
    STILL_LAYER,
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_initial_state,
    solve_job,
)

pytestmark = pytest.mark.filterwarnings("ignore:.*currents were adjusted")

AXES = {"lat": np.arange(30.0, 36), "lon": np.arange(10.0, 16)}
JOB = {"steps": 4, "slices": 2}
MISSING_KEYS = [
    "positive", "levels_m", "missing_value", "max_depth_m", "max_dry_fraction", "start_date",
    "convention", "units", "land_value", "max_adjustment",
    "convention", "max_gap_days", "use_valid_range", "allow_missing",
    "time_stamp", "period_s", "positive",
]  # fmt: skip


def write_ambiguous_model(directory):
    """Returns a [model] table that lacks MISSING_KEYS."""
    is_water = AXES["lon"] > 10

    def make_series(values, stamps, depth=(5.0,), **attributes):
        dataset = make_dataset(np.zeros((len(stamps), 1, 1, 1)) + values, depth, **AXES)
        dataset.thetao.attrs = attributes
        return dataset.assign_coords(time=np.array(stamps, "datetime64[ns]"))

    floor = make_dataset(np.where(is_water, -100, 20), **AXES)
    floor.thetao.attrs = {"units": "m"}
    initial = make_series(12 * is_water, ["2019-03-02"], (5.0, 20.0), units="degC")
    initial.thetao[0, 1, 3, 3] = np.nan
    initial.depth.attrs["bounds"] = "depth_bnds"
    current = make_series(0.1 * is_water, np.datetime64("2019-02-01") + np.arange(170), (5.0, 20.0))
    months = np.datetime64("2019-01") + np.r_[0:4, 5:9]
    surface = make_series(15, months, units="degC", valid_max=20.0)
    surface.thetao[2, 0, 3, 3] = 21
    flux = make_series(-36e4, np.datetime64("2019-02-01T00") + np.arange(170 * 24), units="J m**-2")
    datasets = {
        "bathymetry": floor,
        "initial_temperature": initial,
        "eastward_velocity": current,
        "surface_temperature": surface,
        "surface_heat_flux": flux,
    }
    solver = CommandSolver(directory)
    return {
        "inputs": {
            name: solver.write_input(dataset, str(directory / f"{name}.nc"))
            for name, dataset in datasets.items()
        }
    }


@pytest.fixture(scope="module")
def ambiguous_model(tmp_path_factory):
    return write_ambiguous_model(tmp_path_factory.mktemp("inputs"))


@pytest.fixture(scope="module")
def advice(ambiguous_model, tmp_path_factory):
    message = solve_job(tmp_path_factory.mktemp("advice"), ambiguous_model, exit_code=2)[1]
    assert "error remains" not in message
    return parse_advice(message)


@pytest.fixture(scope="module")
def declared_model(ambiguous_model, advice):
    return apply_choices(ambiguous_model, [choices[0] for choices in advice])


def inspect_model(model):
    return parareal.inspect_inputs(JOB | {"model": model}, executable=BINARY_DIRECTORY / "parareal")


def test_one_refusal_lists_every_missing_key(tmp_path, ambiguous_model, advice, declared_model):
    assert sorted(key for choices in advice for key in choices[0].keys) == sorted(MISSING_KEYS)
    solve_job(tmp_path, declared_model)
    assert advice == [
        [
            (choice["table"], {choice["key"]: choice["value"]}, choice["effect"])
            for choice in entry["choices"]
        ]
        for entry in inspect_model(ambiguous_model)["missing_keys"]
    ]


def test_every_listed_key_is_needed(ambiguous_model, advice):
    for omitted in advice:
        choices = [options[0] for options in advice if options is not omitted]
        assert inspect_model(apply_choices(ambiguous_model, choices))["missing_keys"]


def test_every_other_line_of_the_advice_works(tmp_path, ambiguous_model, advice):
    """The exception is the other sign of the bathymetry, which exchanges land and water."""
    for varied in [choices for choices in advice if choices[0].table != "model.inputs.bathymetry"]:
        for choice in varied[1:]:
            choices = [choice if options is varied else options[0] for options in advice]
            model = apply_choices(ambiguous_model, choices)
            if "layer_edges_m" in choice.keys:  # Other layers have another dry fraction.
                refusal = solve_job(tmp_path, model, exit_code=2)[1]
                model = apply_choices(model, select_choices(refusal, max_dry_fraction=0.022))
            solve_job(tmp_path, model)


def test_other_error_does_not_hide_the_missing_keys(tmp_path, ambiguous_model):
    model = ambiguous_model | {"start_date": "2031-01-01"}
    message = solve_job(tmp_path, model, exit_code=2)[1]
    assert len(parse_advice(message)) == len(MISSING_KEYS) - 1
    assert "cover the run" in message.partition("error remains")[2]


def test_report_names_the_source_of_each_decision(ambiguous_model, declared_model):
    report = inspect_model(declared_model)
    assert report["missing_keys"] == []
    assert report["grid"]["layer_edges_m"] == [0, 12.5, 27.5]
    assert report["grid"]["dry_fraction"] == pytest.approx(15 / 27.5 / 30, rel=0.01)
    flux, surface = (report["inputs"][f"surface_{name}"] for name in ("heat_flux", "temperature"))
    assert {aspect: decision["source"] for aspect, decision in flux["decisions"].items()} == {
        "time": 'key time_stamp = "start"',
        "repetition": "default",
        "period": "key period_s = 3600",
        "sign": 'key positive = "down"',
        "units": 'attribute thetao:units = "J m**-2"',
        "missing_values": "attribute thetao:_FillValue",
    }
    assert flux["values"]["mean"] == pytest.approx(-100)
    assert surface["records"]["examples"][1] == {
        "stamp": "2019-02-01 00:00:00",
        "interval": ["2019-02-01 00:00:00", "2019-03-01 00:00:00"],
        "date": "2019-02-15 00:00:00",
    }
    assert (surface["records"]["max_gap_days"], surface["values"]["filled_count"]) == (61, 1)
    assert report["inputs"]["eastward_velocity"]["adjustment"] == pytest.approx(1, abs=1e-3)
    assert "assumed" not in report["text"]
    assert "assumed key period_s = 3600" in inspect_model(ambiguous_model)["text"]


def test_inputs_command_exits_with_2_for_a_missing_key(client, tmp_path, ambiguous_model):
    job_path = tmp_path / "job.toml"
    job_path.write_text(format_toml(JOB | {"model": ambiguous_model}))
    process = client.run("inputs", job_path, "--json", exit_code=2)
    assert len(json.loads(process.stdout)["missing_keys"]) == len(parse_advice(process.stderr))
    with pytest.raises(parareal.RefusedError, match="No such file"):
        inspect_model({"inputs": {"bathymetry": make_input()}})


def test_results_store_the_report_outside_the_identity_of_the_job(
    cluster, tmp_path, declared_model
):
    def write_job(model, **keys):
        (tmp_path / "job.toml").write_text(format_toml(JOB | keys | {"model": model}))
        return tmp_path / "job.toml"

    def fetch_report(run_id):
        cluster.run("wait", run_id)
        cluster.run("fetch", run_id, "--output", tmp_path / "fetched.nc")
        return xarray.load_dataset(tmp_path / "fetched.nc").input_report

    def submit_job(job_path):
        return cluster.read_json("submit", job_path, "--request-id", "report")["run_id"]

    ensemble = {"perturbation": {"count": 1, "amplitude": 0.1}}
    text = cluster.run("inputs", write_job(declared_model, ensemble=ensemble)).stdout.rstrip()
    run_id = submit_job(tmp_path / "job.toml")
    assert fetch_report(run_id) == text == solve_job(tmp_path, declared_model)[0].input_report

    surface = {
        "surface_temperature": declared_model["inputs"]["surface_temperature"] | {"units": "C"}
    }
    equal_model = declared_model | {"inputs": declared_model["inputs"] | surface}
    assert submit_job(write_job(equal_model, ensemble=ensemble)) == run_id
    assert fetch_report(run_id) == text

    later_text = fetch_report(
        cluster.complete_run(write_job({"inputs": surface}, continue_from=run_id))
    )
    assert later_text.count(f"run {run_id}") == 5 and later_text.count('key units = "C"') == 1


def make_product(times, time_attributes, **attributes):
    dataset = make_records(["2019-01-01"] * len(times), 10 + np.arange(len(times)), **attributes)
    return dataset.assign_coords(time=("time", times, time_attributes))


def make_woa_months():
    attributes = {"units": "months since 1955-01-01 00:00:00", "climatology": "limits"}
    dataset = make_product(372.5 + np.arange(12), attributes, cell_methods="time: mean over years")
    return dataset.assign(limits=(("time", "nv"), np.float32(np.c_[0:12, 404:416])))


COADS = {"units": "hour since 0000-01-01 00:00:00", "modulo": " "}
GLORYS = {"units": "hours since 1950-01-01", "calendar": "gregorian"}
HYCOM = {"units": "hours since 2000-01-01 00:00:00", "calendar": "gregorian"}
ERA5 = {"units": "seconds since 1970-01-01", "calendar": "proleptic_gregorian"}
MONTH_STARTS_S = (np.datetime64("2019-01") + np.arange(12)).astype("datetime64[s]").astype(int)
# Each has the date at which its third record applies.
PRODUCTS = {
    "COADS": (make_product(366 + 730.485 * np.arange(12), COADS), None, "2019-03-16 12:00"),
    "WOA18": (make_woa_months(), "monthly-means", "2019-03-16 12:00"),
    "ERA5 hourly": (
        make_product(MONTH_STARTS_S[0] + 3600 * np.arange(30), ERA5),
        None,
        "2019-01-01 02:00",
    ),
    "ERA5 monthly": (make_product(MONTH_STARTS_S, ERA5), "monthly-means", "2019-03-16 12:00"),
    "GLORYS at noon": (make_product(604860 + 24 * np.arange(9), GLORYS), None, "2019-01-03 12:00"),
    "GLORYS at midnight": (
        make_product(604848 + 24 * np.arange(9), GLORYS),
        "daily-means",
        "2019-01-03 12:00",
    ),
    "HYCOM 3-hourly": (make_product(166560 + 3 * np.arange(12), HYCOM), None, "2019-01-01 06:00"),
    "HYCOM daily": (make_product(166560 + 24 * np.arange(9), HYCOM), "instants", "2019-01-03"),
}


@pytest.mark.parametrize("name", PRODUCTS)
def test_time_axis_of_a_product_needs_at_most_its_convention(tmp_path, name):
    dataset, convention, date = PRODUCTS[name]
    solver = CommandSolver(tmp_path)
    solver.write_input(dataset)
    assert solver.read_advised_forcing(date, {"convention": convention} if convention else {}) == 12


def test_single_month_of_woa_is_dated_by_its_convention(tmp_path):
    january = make_woa_months().isel(time=[0])
    select_choices(
        read_initial_state(tmp_path, january, exit_code=2)[1], convention="monthly-means"
    )
    result, _ = read_initial_state(tmp_path, january, {"convention": "monthly-means"})
    assert str(result.time.values[0]) == "1986-01-16 12:00:00"


def test_geographic_grid_mapping_survives_cdo(tmp_path):
    dataset = make_dataset(10).assign(crs=((), 0, {"grid_mapping_name": "latitude_longitude"}))
    dataset.thetao.attrs |= {"grid_mapping": "crs", "coordinates": "lat lon depth"}
    dataset.to_netcdf(tmp_path / "original.nc")
    subprocess.run(["cdo", "-s", "copy", "original.nc", "input.nc"], cwd=tmp_path, check=True)
    assert xarray.load_dataset(tmp_path / "input.nc").lat.standard_name.startswith("projection")
    assert CommandSolver(tmp_path).read_forcing("2019-01-01") == 10


def test_json_lists_a_missing_key_whose_first_choice_fails(client, make_job, tmp_path):
    """The first choice, a period of 1 hour, makes these daily energies implausible."""
    stamps = np.datetime64("2019-01-01T00") + np.arange(4)
    dataset = make_records(stamps, 86400 * np.arange(300, 304), units="J m-2", positive="down")
    dataset.to_netcdf(tmp_path / "input.nc")
    model = STILL_LAYER | {"inputs": {"surface_heat_flux": make_input(time_stamp="start")}}
    process = client.run("inputs", make_job(model=model), "--json", exit_code=2)
    report = json.loads(process.stdout)
    assert report["missing_keys"][0]["choices"][0]["key"] == "period_s"
    assert "this error remains" in report["text"]
