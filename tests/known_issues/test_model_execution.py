"""Limits, timeouts, checks and logs of a job's own model."""

import re

import xarray
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.scenarios import assert_promise, known_issue


@known_issue("wrong-180")
def test_rewritten_output_does_not_depend_on_the_library_versions(client, tmp_path):
    source_path = tmp_path / "field.nc"
    xarray.Dataset({"heat": ("x", [1.0, 2.0])}, attrs={"history": "now"}).to_netcdf(source_path)
    escaped_content = "".join(f"\\{byte:03o}" for byte in source_path.read_bytes())
    script = f"{COUNTER_SCRIPT}printf '{escaped_content}' > field_$step.nc\n"
    job_path = write_counter_job(tmp_path / "job.toml", {"outputs": ["field_*.nc"]}, script)
    client.run("serial", job_path, "--output", tmp_path / "result")
    content = (tmp_path / "result/slice_00000/outputs/field_2.nc").read_bytes()
    versions = re.findall(rb"(?:netcdf|hdf5)=[\d.]+", content)
    assert b"history" not in content
    assert_promise(not versions, versions)
