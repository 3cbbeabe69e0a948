"""A model whose bits differ between processes passes neither `model check` nor a run."""

import signal

import pytest
from support.harness import Client, write_job
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model

# Like a timed FFTW plan, OFFSET is chosen once in each process.
RANDOM_HEADER = 'OFFSET = int.from_bytes(os.urandom(5), "little") * 2.0**-48'


@pytest.fixture
def job(tmp_path):
    return write_job(tmp_path / "job.toml", **SLAB_JOB)


def list_checks(environment, job, exit_code):
    report = Client(environment=environment).read_json("model", "check", job, exit_code=exit_code)
    return {check["name"]: check for check in report["checks"]}


def test_model_check_detects_a_difference_between_processes(
    model_directory, model_environment, job
):
    write_slab_python_model(model_directory, "heat += 1 + OFFSET", header=RANDOM_HEADER)
    check = list_checks(model_environment, job, exit_code=1)["processes"]
    assert check["verdict"] == "failed"
    assert "the fine solve of slice 0 differs" in check["detail"]


@pytest.mark.parametrize("has_bounds", [False, True])
def test_model_check_attributes_an_overflow_to_its_perturbation(
    model_directory, model_environment, tmp_path, has_bounds
):
    bounds = "    def get_error_bounds(self, first_step_index, step_count): return 1, 0"
    write_slab_python_model(
        model_directory, "heat[heat != 0] = np.inf", members=bounds if has_bounds else ""
    )
    job = write_job(tmp_path / "job.toml", **SLAB_JOB | {"tolerance": 1e-3})
    check = list_checks(model_environment, job, exit_code=int(has_bounds))["error_bounds"]
    assert check["verdict"] == ("failed" if has_bounds else "skipped")
    assert "slice 0 fails if its start state is perturbed" in check["detail"]


def test_model_check_reports_a_crashed_tile(model_directory, model_environment, tmp_path):
    compile_slab_plugin(
        model_directory,
        create_body="info->tiling = (PararealTiling){{1, 1, 2, 1}};",
        header="static int32_t advance_tile() { abort(); }",
        members=".advance_tile = advance_tile",
    )
    job = write_job(tmp_path / "job.toml", **SLAB_JOB, splitting=True)
    check = list_checks(model_environment, job, exit_code=1)["tiles"]
    assert check["verdict"] == "failed"
    assert f"signal {signal.SIGABRT.value}" in check["detail"]


@pytest.mark.parametrize(("node_count", "first_affected_step"), [(2, 0), (4, 4)])
def test_run_fails_and_no_node_is_blamed(
    start_cluster, model_directory, model_environment, job, node_count, first_affected_step
):
    step_body = f"heat += 1 + OFFSET * (step_index >= {first_affected_step})"
    write_slab_python_model(model_directory, step_body, header=RANDOM_HEADER)
    cluster = start_cluster(node_count, environment=model_environment)
    status = cluster.wait_for_state(cluster.submit(job), "complete", "failed")
    assert status["state"] == "failed"
    assert status["error"]["code"] == "nondeterministic_model"
    assert status["accepted_count"] <= first_affected_step // 2
    for node in cluster.read_json("cluster", "status")["nodes"]:
        assert not node.get("model_faults")

    write_slab_python_model(model_directory)
    cluster.complete_run(job)


def test_difference_in_one_later_step_fails_the_run(cluster, tmp_path):
    """Step 20 of each slice differs. A slow first call gives the sample its largest budget."""
    compile_slab_plugin(
        tmp_path,
        header="#include <sys/random.h>\nstatic unsigned offset, call_count;",
        create_body="if (getrandom(&offset, sizeof(offset), 0) < 0) return 1;",
        fine_body="""if (call_count++ == 0) usleep(50000);
        const int64_t first_index = first_step_index % 2500000;
        if (first_index <= 20 && 20 < first_index + step_count) state[0] += offset;""",
    )
    keys = SLAB_JOB | {"steps": 10**7, "slices": 4, "model": {"source": "slab.so"}}
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **keys))
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert status.get("error", {}).get("code") == "nondeterministic_model"


def test_sample_is_repeated_on_another_node(
    start_cluster, model_directory, model_environment, tmp_path
):
    compile_slab_plugin(
        model_directory,
        'if (first_step_index == 8 && step_count == 3) fputs("sample of slice 1\\n", stderr);',
    )
    # A node without a free slot declines the repetition, which then runs in a new local process.
    options = ("--heartbeat-interval-ms", 4000, "--solve-slots", 4)
    cluster = start_cluster(2, *options, environment=model_environment)
    cluster.complete_run(write_job(tmp_path / "job.toml", **SLAB_JOB | {"steps": 16, "slices": 2}))
    assert all("sample of slice 1" in cluster.read_log(index) for index in range(2))


def test_hung_repetition_only_delays_the_run(
    start_cluster, model_directory, model_environment, tmp_path
):
    # mkdir succeeds once for each path, so only the sample's second solve hangs.
    compile_slab_plugin(
        model_directory,
        f'if (first_step_index == 8 && step_count == 3 && mkdir("{tmp_path}/first", 0700) != 0 &&'
        f'    mkdir("{tmp_path}/second", 0700) == 0) pause();',
        header="#include <sys/stat.h>",
    )
    cluster = start_cluster(2, "--heartbeat-interval-ms", 200, environment=model_environment)
    job = write_job(tmp_path / "job.toml", **SLAB_JOB | {"steps": 16, "slices": 2})
    assert cluster.wait_for_state(cluster.submit(job), "complete", "failed")["state"] == "complete"
    assert (tmp_path / "second").exists()


def test_in_process_run_fails(model_directory, model_environment, job, tmp_path):
    write_slab_python_model(model_directory, "heat += 1 + OFFSET", header=RANDOM_HEADER)
    result = Client(environment=model_environment).run(
        "run", job, "--in-process", "--output", tmp_path / "results", exit_code=1
    )
    assert "gave other bits in a new process" in result.stdout + result.stderr
