"""Wrong results of models and files that violate an assumption which no check enforces."""

from support.command_models import COUNTER_SCRIPT, read_files, write_counter_job
from support.harness import read_state
from support.model_builders import SLAB_JOB, compile_library, write_slab_python_model
from support.scenarios import assert_promise, known_issue


@known_issue("wrong-46")
def test_unsaved_value_that_is_unused_for_a_whole_slice_is_refused(client, tmp_path):
    """The model sets a value in step 11, omits it from its restart file, and adds it in step 16."""
    statements = "  [ $step != 11 ] || hidden=1; [ $step != 16 ] || sum=$((sum + hidden))\n  echo"
    script = COUNTER_SCRIPT.replace("  echo", statements).replace("sum=0", "sum=0; hidden=0")
    job_path = write_counter_job(tmp_path / "job.toml", script=script, steps=20, slices=10)
    process = client.run("serial", job_path, "--output", tmp_path / "result", exit_code=None)
    if process.returncode != 0:
        assert "restarting changes" in process.stderr
        return
    (content,) = read_files(tmp_path / "result", "*/outputs/sum_20.txt").values()
    assert_promise(int(content) == 61, content)


@known_issue("wrong-27")
def test_library_that_a_model_loads_keeps_its_own_symbols(
    client, make_job, model_directory, model_environment, tmp_path
):
    """The library is outside the bundle, like one that the model compiles while it runs."""
    library_path = tmp_path / "physics.so"
    compile_library(library_path, "int daylight = 7;\nint get_daylight(void) { return daylight; }")
    step_body = f'heat[:] = ctypes.CDLL("{library_path}").get_daylight()'
    write_slab_python_model(model_directory, step_body, header="import ctypes")
    client.environment = model_environment
    client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw")
    state = read_state(tmp_path / "raw/slice_00003.f64")
    assert_promise(state[0] == 7, state)
