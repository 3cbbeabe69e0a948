"""Wrong results of models and files that violate an assumption which no check enforces."""

import json

from support.command_models import COUNTER_SCRIPT, read_files, write_command_job, write_counter_job
from support.harness import read_state
from support.model_builders import SLAB_JOB, compile_library, write_slab_python_model
from support.scenarios import assert_promise, known_issue
from support.shell_models import run_serial, write_job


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


@known_issue("wrong-430")
def test_unverified_continuation_of_a_state_that_lacks_a_dropped_file_is_right(client, tmp_path):
    script = """total=0; [ $1 = 0 ] || read total < restart_total
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  [ $step != 2 ] || echo $total > restart_2000
  if [ $step = 8 -a -f restart_2000 ]; then read old < restart_2000; total=$((total + old)); fi
done; echo $total > restart_total"""
    run_serial(write_job(tmp_path, script, {}, 4, 2, state=["restart_*"]))
    # Converts the last slice to what 0.5.0 writes for this job, which drops restart_2000.
    source = tmp_path / "result/slice_00001"
    for name in ("restart_2000", ".parareal_carried"):
        (source / "state" / name).unlink()
    record = json.loads((source / "slice.json").read_text())
    del record["model_version"], record["metadata_sha256"]
    record["sha256"] = "3996cb8ae724d2ee5b9ecf7377b5496406f3e80b7a219afe8c59767aa61588bf"
    (source / "slice.json").write_text(json.dumps(record))
    job = {"steps": 4, "slices": 2, "continue_from": {"path": str(source), "unverified": True}}
    job_path = write_command_job(tmp_path / "next.toml", job | {"model": {"directory": "model"}})
    client.run("serial", job_path, "--raw", tmp_path / "next")
    content = (tmp_path / "next/slice_00001/state/restart_total").read_text()
    assert_promise(int(content) == 10, content)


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
