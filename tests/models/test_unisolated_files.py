"""Without isolation, a declared directory must have exactly the files of the bundle."""

import pytest
from support.harness import Client
from support.isolation import UNISOLATED_ENVIRONMENT
from support.model_builders import SLAB_JOB, compile_slab_plugin, declare_files


@pytest.fixture
def table_directory(model_directory, tmp_path):
    (directory := tmp_path / "tables").mkdir()
    (directory / "nested").mkdir()
    (tmp_path / "other-tables").mkdir()
    (directory / "linked").symlink_to("../other-tables")
    (directory / "dangling").symlink_to("missing")
    (directory / "solver.log").touch()
    declare_files(model_directory, paths=[str(directory)], exclude=[f"{directory}/*.log"])
    return directory


@pytest.fixture
def solve_slab(model_environment, model_directory, make_job, tmp_path):
    def run_serial_solve(fine_body, exit_code):
        compile_slab_plugin(model_directory, fine_body)
        client = Client(environment=model_environment | UNISOLATED_ENVIRONMENT)
        job = make_job(**SLAB_JOB)
        return client.run("serial", job, "--raw", tmp_path / "raw", exit_code=exit_code).stderr

    return run_serial_solve


@pytest.mark.usefixtures("table_directory")
def test_omitted_files_are_allowed(solve_slab):
    assert "error" not in solve_slab("++*state;", exit_code=0)


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("name", ["correction", "nested/correction", "linked/correction"])
def test_file_added_during_a_solve_reaches_no_result(solve_slab, table_directory, name, is_removed):
    path = table_directory / name
    fine_body = f"""if (first_step_index == 2) fclose(fopen("{path}", "w"));
                    state[0] += step_count * (access("{path}", F_OK) == 0 ? 100 : 1);
                    if ({is_removed:d}) unlink("{path}");"""
    assert "model's bundle" in solve_slab(fine_body, exit_code=1)


def test_file_added_after_the_submission_is_refused(
    start_cluster, model_environment, model_directory, make_job, table_directory
):
    compile_slab_plugin(model_directory, "++*state;")
    cluster = start_cluster(3, environment=model_environment | UNISOLATED_ENVIRONMENT)
    run_id = cluster.complete_run(make_job(**SLAB_JOB))
    (table_directory / "correction").touch()
    process = cluster.run("verify", run_id, "--serial", exit_code=1)
    assert "correction is not in the model's bundle" in process.stderr + process.stdout
