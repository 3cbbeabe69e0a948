"""`parareal input`, and jobs that name data sets. The oracle reads the files as whole arrays."""

import tomllib
from pathlib import Path

import numpy as np
import parareal
import pytest
import xarray
from support.data_sets import (
    DAY_COUNT,
    REGION,
    Table,
    import_forcing,
    list_blobs,
    list_data_sets,
    list_slice_digests,
    make_file_inputs,
    solve_serially,
    write_forced_job,
    write_forcing,
)
from support.harness import BINARY_DIRECTORY, Client, Cluster, format_toml, wait_until
from support.netcdf_files import make_input

SHARED_INPUTS: Table = {"data_set": "shared"}


@pytest.fixture(scope="module")
def directory(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Has input.nc, which is also the cluster's data set "shared"."""
    directory = tmp_path_factory.mktemp("forcing")
    write_forcing(directory)
    import_forcing(cluster, directory, name="shared")
    return directory


def test_every_command_gives_the_bits_of_the_files(cluster: Cluster, directory: Path) -> None:
    file_job = write_forced_job(directory, make_file_inputs())
    expected_digests = solve_serially(Client(), file_job)
    Client().run("serial", file_job, "--step", 33, "--output", directory / "expected.nc")
    for inputs in (SHARED_INPUTS, make_file_inputs(series=True)):
        job_path = write_forced_job(directory, inputs)
        assert solve_serially(cluster, job_path) == expected_digests
        run_id = cluster.complete_run(job_path)
        assert list_slice_digests(cluster, run_id) == expected_digests
        cluster.run("verify", run_id, "--serial")
        cluster.run("fetch", run_id, "--step", 33, "--output", directory / "step.nc")
        np.testing.assert_array_equal(
            xarray.load_dataset(directory / "step.nc").temperature,
            xarray.load_dataset(directory / "expected.nc").temperature,
        )
        report = cluster.read_json("inputs", job_path)["inputs"]["eastward_velocity"]
        expected_report = Client().read_json("inputs", file_job)["inputs"]["eastward_velocity"]
        report["decisions"].pop("data_set", None)
        assert report == expected_report


def test_plan_counts_only_the_parts_that_are_not_stored(cluster: Cluster, directory: Path) -> None:
    def plan_storage_bytes(inputs: Table) -> int:
        return int(cluster.read_json("plan", write_forced_job(directory, inputs))["storage_bytes"])

    part_bytes = plan_storage_bytes(make_file_inputs(series=True))
    part_bytes -= plan_storage_bytes(SHARED_INPUTS)
    record_value_count = 8 * 64 * 64 + 8 * 4 * 64 + 64 * 64
    assert part_bytes == len(cluster.nodes) * DAY_COUNT * 8 * record_value_count


def test_job_replaces_inputs_of_its_data_set(cluster: Cluster, directory: Path) -> None:
    replacements = {
        "initial_temperature": make_input(time_index=100),
        "surface_temperature": make_input(time_index=3),
        "surface_heat_flux": make_input("uo", units="W/m2", positive="down"),
    }
    file_job = write_forced_job(directory, make_file_inputs() | replacements)
    replacements["surface_heat_flux"]["series"] = True
    job_path = write_forced_job(directory, SHARED_INPUTS | replacements)
    run_id = cluster.read_json("submit", job_path, "--request-id", "replaced")["run_id"]
    assert list_slice_digests(cluster, run_id) == solve_serially(Client(), file_job)
    assert cluster.read_json("submit", job_path, "--request-id", "replaced")["run_id"] == run_id
    cluster.run("verify", run_id, "--serial")

    def list_temporary_run_ids() -> list[list[str]]:
        return [
            entry["run_ids"] for entry in list_data_sets(cluster).values() if entry["temporary"]
        ]

    assert list_temporary_run_ids() == [[run_id]]
    cluster.run("delete", run_id)
    wait_until(lambda: list_temporary_run_ids() == [])


def test_continuations_inherit_and_replace_series(cluster: Cluster, directory: Path) -> None:
    cost = {"step_cost_us": 20000, "mode": "sleep"}
    run_ids = [cluster.submit(write_forced_job(directory, SHARED_INPUTS, cost=cost))]
    links = [{}, make_file_inputs(), make_file_inputs(series=True), {}, SHARED_INPUTS]
    for inputs in links:
        job_path = write_forced_job(directory, inputs, continue_from=run_ids[-1])
        run_ids.append(cluster.submit(job_path))
    whole_job = write_forced_job(directory, make_file_inputs(), steps=7 * 80, slices=7 * 4)
    expected_digests = solve_serially(Client(), whole_job)
    assert list_slice_digests(cluster, *run_ids) == expected_digests[:-4]
    referencing_ids = set(list_data_sets(cluster)["shared"]["run_ids"])
    assert referencing_ids & set(run_ids) == {run_ids[0], run_ids[1], run_ids[5]}

    cluster.run("fetch", run_ids[-1], "--restart", directory / "restart.nc")
    for inputs in (SHARED_INPUTS, make_file_inputs()):
        job_path = write_forced_job(directory, inputs, continue_from={"path": "restart.nc"})
        assert solve_serially(cluster, job_path) == expected_digests[-4:]


def test_overlapping_import_uploads_only_its_outer_parts(cluster: Cluster, directory: Path) -> None:
    status = import_forcing(cluster, directory, name="overlap", first_day=21, time_index=[21, 190])
    assert 0 < status["uploaded_bytes"] < 0.35 * status["size_bytes"]
    assert import_forcing(cluster, directory, name="shared")["uploaded_bytes"] == 0
    assert list_blobs(cluster, "overlap").keys() & list_blobs(cluster, "shared").keys()
    cluster.run("input", "delete", "overlap")


def test_data_set_outlasts_the_runs_that_need_it(cluster: Cluster, directory: Path) -> None:
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    import_path = write_forced_job(directory, make_file_inputs(), output={"means": 40})
    data_set = client.import_inputs(import_path, name="needed", copies=2)
    assert (data_set.state, data_set.copies) == ("complete", 2)
    run = client.submit_job(write_forced_job(directory, {"data_set": "needed"}))
    cluster.run("wait", run.run_id)
    assert [entry.run_ids for entry in client.list_data_sets() if entry.name == "needed"] == [
        (run.run_id,)
    ]
    with pytest.raises(parareal.RefusedError, match=run.run_id):
        client.delete_data_set("needed")
    for command in ("status", "cancel", "delete"):
        assert "is unknown" in cluster.run(command, data_set.data_set_id, exit_code=2).stderr
    assert data_set.data_set_id not in cluster.run("list").stdout
    cluster.run("input", "delete", run.run_id, exit_code=2)
    cluster.run("delete", run.run_id)
    client.delete_data_set("needed")
    assert "needed" not in list_data_sets(cluster)
    assert client.import_inputs(import_path, name="needed").data_set_id != data_set.data_set_id
    client.delete_data_set("needed")


@pytest.mark.parametrize(
    ("model", "expected_text"),
    [
        ({"inputs": {"data_set": "absent"}}, 'data set "absent" is unknown'),
        ({"inputs": {"data_set": "../runs"}}, "is invalid; expected 1 to 128 letters"),
        ({"inputs": {"data_set": 3}}, "expected the name of a data set"),
        ({"inputs": SHARED_INPUTS, "name": "cooling"}, "was imported for ocean-heat"),
        ({"inputs": SHARED_INPUTS, "start_date": "2022-01-01"}, "records that cover the run"),
        ({"inputs": SHARED_INPUTS, "region": {"max_depth_m": 500}}, "differs from that of the"),
        (
            {"inputs": SHARED_INPUTS | {"eastward_velocity": make_input("uo")}},
            "expected both eastward_velocity and northward_velocity",
        ),
        ({"inputs": SHARED_INPUTS | {"boundary_temperature": make_input()}}, "edges"),
    ],
)
def test_invalid_use_is_refused(
    cluster: Cluster, directory: Path, model: Table, expected_text: str
) -> None:
    job_path = write_forced_job(directory, {}, model=model)
    assert expected_text in cluster.run("submit", job_path, exit_code=2).stderr


def test_http_job_names_a_data_set(cluster: Cluster, directory: Path) -> None:
    status = cluster.send_request(0, "GET", "/v1/data-sets/shared").body
    description = status["description"]
    inputs = description["inputs"]
    digests = [entry.get("sha256") or entry["index_sha256"] for entry in inputs.values()]
    cluster.send_request(0, "POST", "/v1/blobs/renew", {"sha256s": digests, "search": True})
    job_path = write_forced_job(directory, SHARED_INPUTS)
    job = tomllib.loads(job_path.read_text())
    job["model"] |= {"inputs": inputs, "start_date": description["initial_date"]["reading"]}
    other_id = cluster.send_request(0, "POST", "/v1/data-sets", {"name": "empty"}).body[
        "data_set_id"
    ]
    assert cluster.post_job(job | {"data_set_ids": [other_id]}).status == 400
    cluster.run("input", "delete", other_id)
    run_id = cluster.submit_by_http(job | {"data_set_ids": [status["data_set_id"]]})
    assert list_slice_digests(cluster, run_id) == solve_serially(cluster, job_path)


def test_import_refuses_a_misspelt_table(cluster: Cluster, directory: Path) -> None:
    model = {"regoin": REGION, "inputs": make_file_inputs()}
    job_path = write_forced_job(directory, {}, model=model)
    assert "regoin" in cluster.run("input", "import", job_path, exit_code=2).stderr


def test_other_coast_is_refused(cluster: Cluster, directory: Path) -> None:
    dataset = xarray.load_dataset(directory / "input.nc")
    dataset.thetao[:, -1, 0, 0] = np.nan
    dataset.to_netcdf(directory / "shallow.nc")
    temperature = make_input(path="shallow.nc", time_index=0, allow_missing=True)
    job_path = write_forced_job(directory, SHARED_INPUTS | {"initial_temperature": temperature})
    assert "coast or sea floor" in cluster.run("submit", job_path, exit_code=2).stderr


def test_name_keeps_its_content(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    blobs = list_blobs(cluster, "shared")
    write_forcing(tmp_path)
    assert import_forcing(cluster, tmp_path, name="shared")["uploaded_bytes"] == 0
    write_forcing(tmp_path, seed=2)
    job_path = write_forced_job(tmp_path, make_file_inputs(), name="shared")
    assert "other content" in cluster.run("input", "import", job_path, exit_code=2).stderr
    assert list_blobs(cluster, "shared") == blobs


def test_import_with_missing_key_is_unusable_until_repeated(
    cluster: Cluster, directory: Path
) -> None:
    inputs = {"eastward_velocity": make_input("uo", time_index=0)}
    model = {"region": REGION, "inputs": inputs}
    import_path = directory / "steady.toml"
    import_path.write_text(format_toml({"model": model}))
    assert "max_adjustment" in cluster.run("input", "import", import_path, exit_code=2).stderr
    job_path = write_forced_job(directory, {}, model={"inputs": {"data_set": "steady"}})
    assert "is incomplete" in cluster.run("submit", job_path, exit_code=2).stderr

    inputs["eastward_velocity"]["max_adjustment"] = 1
    import_path.write_text(format_toml({"model": model}))
    cluster.run("input", "import", import_path)
    file_job = write_forced_job(directory, {}, model=model)
    assert solve_serially(cluster, job_path) == solve_serially(Client(), file_job)
    cluster.run("input", "delete", "steady")
