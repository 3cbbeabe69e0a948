"""Changes to installed files that a model without isolation sees."""

from support.flux_model import read_values
from support.harness import Client
from support.isolation import UNISOLATED_ENVIRONMENT
from support.model_builders import SLAB_JOB, compile_slab_plugin, declare_files
from support.scenarios import assert_promise, known_issue


@known_issue("wrong-31")
def test_file_added_to_a_declared_directory_reaches_no_result(
    model_environment, model_directory, make_job, tmp_path
):
    (path := tmp_path / "tables/correction").parent.mkdir()
    declare_files(model_directory, paths=[str(path.parent)])
    fine_body = f"""state[0] += step_count * (access("{path}", F_OK) == 0 ? 100 : 1);
                    if (first_step_index == 2) fclose(fopen("{path}", "w"));"""
    compile_slab_plugin(model_directory, fine_body)
    client = Client(environment=model_environment | UNISOLATED_ENVIRONMENT)
    process = client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw", exit_code=None)
    assert process.returncode == 0 or "tables" in process.stderr, process.stderr
    assert_promise(process.returncode != 0, f"the result has values={read_values(tmp_path)}")
