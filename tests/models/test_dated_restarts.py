"""Command models whose restart files or outputs have dates."""

import subprocess

import pytest
from support.command_models import COUNTER_SCRIPT, read_files, write_command_job, write_counter_job
from support.harness import wait_until
from support.scenarios import FINAL_STATES, HEARTBEAT_OPTIONS

# Names its restart after its time, and reads the pattern's first match.
DATED_RESTART_SCRIPT = """#!/bin/sh
sum=0
if [ {{start_step}} != 0 ]; then set -- restart_*.txt; read sum < $1; fi
sum=$((sum + {{step_count}}))
echo $sum > sum_{{end_step}}.txt
echo $sum > restart_$((1000000 + 3600 * {{end_step}})).txt
"""
# The arguments are the first and the last step, which are days since 2000-01-01.
NETCDF_SOURCE = r"""
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static void write_record(const char* format, long step, long origin_step) {
  int file, dimension, time_id, value_id;
  char name[64], units[64];
  const size_t index = 0;
  const double time = step - origin_step, value = step;
  sprintf(name, format, 1 + step);
  sprintf(units, "days since 2000-01-%02ld", 1 + origin_step);
  if (nc_create(name, NC_CLOBBER, &file) || nc_def_dim(file, "time", NC_UNLIMITED, &dimension) ||
      nc_def_var(file, "time", NC_DOUBLE, 1, &dimension, &time_id) ||
      nc_put_att_text(file, time_id, "units", strlen(units), units) ||
      nc_def_var(file, "heat", NC_DOUBLE, 1, &dimension, &value_id) || nc_enddef(file) ||
      nc_put_var1_double(file, time_id, &index, &time) ||
      nc_put_var1_double(file, value_id, &index, &value) || nc_close(file)) exit(1);
}

int main(int argument_count, char** arguments) {
  long step = atol(arguments[1]), end_step = atol(arguments[2]), sample_count = 0;
  mkdir("RESTART", 0777);
  BODY
  return 0;
}
"""


@pytest.fixture
def build_model(tmp_path):
    """build_model(body, **keys) compiles NETCDF_SOURCE, and returns the table [model]."""

    def build(body, **keys):
        (tmp_path / "model").mkdir()
        command = ["cc", "-xc", "-", "-o", tmp_path / "model/model", "-lnetcdf"]
        subprocess.run(command, input=NETCDF_SOURCE.replace("BODY", body), text=True, check=True)
        return {
            "directory": "model",
            "command": ["./model", "{{start_step}}", "{{end_step}}"],
        } | keys

    return build


def solve_serially(client, directory, **job):
    job_path = write_command_job(directory / "job.toml", job)
    return client.run("serial", job_path, "--output", directory / "result", exit_code=None)


@pytest.mark.parametrize(
    "rule",
    ["restart_{{1000000+3600*end_step}}.txt", {"write": "restart_*.txt", "read": "restart_0.txt"}],
)
def test_model_reads_its_latest_dated_restart(client, rule, tmp_path):
    model = {"state": [rule], "variables": None, "logs": None, "success": None}
    job_path = write_counter_job(
        tmp_path / "job.toml", model, DATED_RESTART_SCRIPT, steps=60, slices=6
    )
    client.run("serial", job_path, "--output", tmp_path / "result")
    (content,) = read_files(tmp_path / "result", "*/outputs/sum_60.txt").values()
    assert int(content) == 60, content


def test_snapshots_may_have_their_date_in_the_time_units(client, build_model, tmp_path):
    body = """while (step++ < end_step)
    if (step % 4 == 0 || step == end_step) write_record("snapshot_%ld.nc", step, step);
  write_record("restart.nc", end_step, 0);"""
    state = [{"write": "restart.nc", "read": "start.nc"}]
    model = build_model(body, state=state, outputs=["snapshot_*.nc"])
    process = solve_serially(client, tmp_path, steps=30, slices=3, model=model)
    assert process.returncode == 0 or "restarting changes" in process.stderr, process.stderr
    assert process.returncode == 0, process.stderr


def test_expected_time_applies_only_to_the_new_restart(client, build_model, tmp_path):
    state = [{"write": "RESTART/*", "read": "INPUT/*", "expected": {"time": "{{end_step}}"}}]
    model = build_model('write_record("RESTART/200001%02ld.nc", end_step, 0);', state=state)
    process = solve_serially(client, tmp_path, steps=20, slices=4, model=model)
    assert process.returncode == 0 or "has time=" in process.stderr, process.stderr
    assert process.returncode == 0, process.stderr


def test_yearly_chain_from_a_leap_year_has_whole_months(cluster, build_model, tmp_path):
    body = """while (step++ < end_step) {
    struct tm date = {.tm_year = 100, .tm_mday = 1 + step};
    char name[64];
    ++sample_count;
    timegm(&date);
    if (date.tm_mday != 1) continue;
    sprintf(name, "mean_%ld.txt", step);
    fprintf(fopen(name, "w"), "%02ld", sample_count);
    sample_count = 0;
  }
  write_record("restart.nc", end_step, 0);"""
    state = [{"write": "restart.nc", "read": "start.nc"}]
    keys = {"dt_s": 86400, "start_date": "2000-01-01", "outputs": ["mean_*.txt"]}
    job = {"steps": 365, "slices": 1, "step_multiple": 365}
    first_job = job | {"model": build_model(body, state=state, **keys)}
    first_id = cluster.complete_run(write_command_job(tmp_path / "first.toml", first_job))
    job_path = write_command_job(tmp_path / "second.toml", job | {"continue_from": first_id})
    run_id = cluster.submit(job_path)
    if cluster.wait_for_state(run_id, *FINAL_STATES)["state"] == "complete":
        cluster.run("fetch", run_id, "--output", tmp_path / "result")
        (content,) = read_files(tmp_path / "result", "*/outputs/mean_366.txt").values()
        assert int(content) == 31, content


def test_late_comparison_does_not_exceed_the_solve_timeout(start_cluster, build_model, tmp_path):
    """A slice takes 0.3 s. The second annual output is in the slice with index 13."""
    body = """usleep(30000 * (end_step - step));
  while (step++ < end_step) {
    char name[64];
    sprintf(name, step % 135 == 1 ? "annual_%ld.txt" : "snapshot_%ld.txt", step);
    if (step % 135 == 1 || step % 10 == 0) fprintf(fopen(name, "w"), "%03ld", step);
  }
  write_record("restart.nc", end_step, 0);"""
    state = [{"write": "restart.nc", "read": "start.nc"}]
    model = build_model(body, state=state, outputs=["snapshot_*.txt", "annual_*.txt"])
    model["check_every_restart"] = False
    job = {"steps": 160, "slices": 16, "solve_timeout_s": 4, "model": model}
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    run_id = cluster.submit(write_command_job(tmp_path / "job.toml", job))

    def find_end():
        status = cluster.get_status(run_id)
        return status["state"] in FINAL_STATES and status

    status = wait_until(find_end, 120)
    assert status["state"] == "complete", status.get("error")


def test_rule_without_a_type_precedes_a_wider_rule(client, tmp_path):
    script = COUNTER_SCRIPT + "printf 00000000 > restart.bin\n"
    state = [{"write": "restart.txt"}, {"write": "restart.*", "type": "<f8"}]
    script = script.replace("previous.txt", "restart.txt")
    job_path = write_counter_job(tmp_path / "job.toml", {"state": state}, script)
    process = client.run("serial", job_path, "--output", tmp_path / "result", exit_code=None)
    assert process.returncode == 0 or "multiple of 8" in process.stderr, process.stderr
    assert process.returncode == 0, process.stderr
