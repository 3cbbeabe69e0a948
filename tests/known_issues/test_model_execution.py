"""Limits, timeouts, checks and logs of a job's own model."""

import re
import resource

import pytest
import xarray
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.model_builders import SLAB_JOB
from support.scenarios import assert_promise, known_issue

# Writes the number of steps since its launch or its last output, at every 30th step.
MEAN_SCRIPT = """#!/bin/sh
step={{start_step}}
sample_count=0
while [ $step != {{end_step}} ]; do
  step=$((step + 1))
  sample_count=$((sample_count + 1))
  if [ $((step % 30)) = 0 ]; then echo $sample_count > sum_$step.txt; sample_count=0; fi
done
echo $step > restart.txt
echo "ended at step $step" > model.log
"""


@pytest.fixture
def job_keys(tmp_path):
    return SLAB_JOB | {"model": {"source": str(tmp_path / "slab.so")}}


@known_issue("hang-140")
def test_model_does_not_inherit_the_stack_limit(client, tmp_path):
    script = COUNTER_SCRIPT.replace("echo $sum > sum_", "ulimit -s > sum_")
    job_path = write_counter_job(tmp_path / "job.toml", script=script)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_STACK)

    def read_model_limit(limit_bytes):
        def set_limit():
            resource.setrlimit(resource.RLIMIT_STACK, (limit_bytes, hard_limit))

        directory = tmp_path / str(limit_bytes)
        client.run("serial", job_path, "--output", directory, preexec_fn=set_limit)
        return (directory / "slice_00000/outputs/sum_1.txt").read_text()

    limits = [read_model_limit(limit_mib << 20) for limit_mib in (6, 8)]
    assert_promise(limits[0] == limits[1], limits)


@known_issue("promise-143")
def test_job_can_start_inside_an_averaging_period(client, tmp_path):
    errors = []
    for keys in ({"slices": 4, "step_multiple": 30}, {"slices": 1}):
        job_path = write_counter_job(
            tmp_path / "job.toml", {"variables": None}, MEAN_SCRIPT, first_step=1, steps=239, **keys
        )
        (tmp_path / "counter/previous.txt").write_text("1\n")
        process = client.run("serial", job_path, "--output", tmp_path / "result", exit_code=None)
        if process.returncode == 0:
            return
        assert "step_multiple" in process.stderr
        errors.append(process.stderr)
    assert_promise(False, errors)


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
