"""Input files that are misread, or refused although they are unambiguous."""

from support.harness import write_job
from support.netcdf_files import (
    STILL_LAYER,
    make_input,
    make_records,
)
from support.scenarios import assert_promise, known_issue


@known_issue("input-129")
def test_declared_instants_need_no_key(client, tmp_path):
    stamps = [f"2019-01-0{day}" for day in range(1, 6)]
    make_records(stamps, range(10, 15), cell_methods="time: point").to_netcdf(tmp_path / "input.nc")

    def solve_with_keys(exit_code, **keys):
        model = STILL_LAYER | {"inputs": {"surface_temperature": make_input(**keys)}}
        job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
        return client.run("serial", job_path, "--output", tmp_path / "out.nc", exit_code=exit_code)

    solve_with_keys(0, convention="instants")
    process = solve_with_keys(None)
    assert_promise(process.returncode == 0, process.stderr)
