"""Limits, timeouts, checks and logs of a job's own model."""

import re
import resource

import pytest
import xarray
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import compute_digests
from support.isolation import requires_namespaces
from support.model_builders import SLAB_JOB, compile_library, compile_slab_plugin
from support.run_records import restart_with_keys
from support.scenarios import assert_promise, has_exited, known_issue, start_command

# Its solver 1 is an accuracy level, and always gives NaN.
INVALID_LEVEL_SOURCE = """
#include <math.h>
#include <parareal/model.h>
static const double kRate = 1e-4;
static int64_t count_steps(int32_t solver_index, int64_t step_count) {
  return solver_index == 1 ? step_count / 20 + 1 : 1;
}
static int32_t create(const PararealConfig* config, PararealModelInfo* info, void** instance) {
  *info = (PararealModelInfo){
      .value_count = 1, .minimum_value = -2, .maximum_value = 2, .coarse_solver_count = 1,
      .coarse_solvers = {{"one-step", 0.01, 0}}, .accuracy_level_count = 1};
  return 0;
}
static int32_t write_initial_state(void* instance, double* state) {
  *state = 1;
  return 0;
}
static int32_t advance_fine(void* instance, double* state, int64_t step_index, int64_t step_count) {
  for (int64_t index = 0; index < step_count; ++index) *state *= 1 - kRate;
  return 0;
}
static int32_t advance_coarse(void* instance, int32_t solver_index, double* state,
                              int64_t step_index, int64_t step_count, double* work) {
  *state = solver_index == 1 ? NAN : *state / (1 + kRate * step_count);
  *work = count_steps(solver_index, step_count);
  return 0;
}
static int32_t estimate_coarse(void* instance, int32_t solver_index, int64_t step_index,
                               int64_t step_count, double* work, double* defect) {
  *work = count_steps(solver_index, step_count);
  *defect = kRate * kRate * step_count * step_count / *work / 2;
  return 0;
}
static int32_t get_error_bounds(void* instance, int64_t step_index, int64_t step_count,
                                double* lipschitz_bound, double* rounding_bound) {
  *lipschitz_bound = 1;
  *rounding_bound = 1e-15 * step_count;
  return 0;
}
const PararealModel* parareal_get_model(void) {
  static const PararealModel model = {
      .abi_version = PARAREAL_MODEL_ABI_VERSION, .name = "decay", .version = "1", .create = create,
      .write_initial_state = write_initial_state, .advance_fine = advance_fine,
      .advance_coarse = advance_coarse, .estimate_coarse = estimate_coarse,
      .get_error_bounds = get_error_bounds};
  return &model;
}
"""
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


@known_issue("wrong-100", is_race=True)
def test_equal_jobs_complete_with_equal_bits(cluster, make_job, tmp_path):
    """Each process chooses one of two roundings, which the repeated sample's steps do not reach."""
    compile_slab_plugin(
        tmp_path,
        header="#include <sys/random.h>\nstatic unsigned char choice;",
        create_body="if (getrandom(&choice, 1, 0) != 1) return 1;",
        fine_body="""for (int64_t index = 0; index < step_count; ++index) {
          state[0] += 1 + (first_step_index + index == 777 ? 1e-12 * (choice % 2) : 0);
        }""",
    )
    results = set()
    for index in range(12):
        directory = tmp_path / f"raw-{index}"
        job_path = make_job(steps=2000, slices=2)
        process = cluster.run("run", job_path, "--raw", directory, exit_code=None)
        if process.returncode == 0:
            results.add(tuple(compute_digests(directory / job_path.stem)))
            assert all(results)
        else:
            assert "nondeterministic_model" in process.stdout + process.stderr
        assert_promise(len(results) < 2, results)


@known_issue("hang-150")
def test_serial_ends_a_solve_at_its_timeout(client, make_job, tmp_path):
    compile_slab_plugin(tmp_path, "sleep(60);")
    job_path = make_job(solve_timeout_s=1)
    with start_command(client, "serial", job_path, "--raw", tmp_path / "raw") as process:
        assert_promise(has_exited(process, 10), "serial still runs after 10 s")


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


@known_issue("promise-151")
def test_model_check_rejects_an_accuracy_level_that_gives_nan(client, make_job, tmp_path):
    compile_library(tmp_path / "decay.so", INVALID_LEVEL_SOURCE)
    model = {"source": str(tmp_path / "decay.so")}
    job_path = make_job(steps=20_000, slices=64, tolerance=3e-3, model=model)
    report = client.read_json_lines("model", "check", job_path, exit_code=None)[-1]
    assert_promise(not report["passed"], report)


@known_issue("promise-153")
@requires_namespaces
def test_retry_under_another_isolation_reaches_the_cluster(start_cluster, make_job, tmp_path):
    compile_slab_plugin(tmp_path)
    cluster = start_cluster(3)
    restart_with_keys(cluster, isolation="none")
    run_id = cluster.submit(make_job(cost={"mode": "sleep", "step_cost_us": 1e7}))
    cluster.run("cancel", run_id)
    restart_with_keys(cluster, isolation="namespace")
    cluster.complete_run(make_job())
    process = cluster.run("retry", run_id, "--retry-timeout", 3, exit_code=None)
    assert_promise(process.returncode != 3, process.stderr)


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
