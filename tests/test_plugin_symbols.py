"""A plug-in calls its own functions, even if libc has others of those names."""

import pytest
from harness import Client, read_state
from model_builders import SLAB_JOB, compile_slab_plugin


@pytest.mark.parametrize("call", ["step()", "steps[0]()", "(local_step = step)()"])
def test_libc_does_not_replace_function_of_plugin(
    model_environment, model_directory, make_job, tmp_path, call
):
    compile_slab_plugin(
        model_directory,
        f"int (*volatile local_step)(void); state[0] = {call};",
        header="int step(void) { return 7; }\nint (*steps[])(void) = {step};",
    )
    client = Client(environment=model_environment)
    client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw", cwd=tmp_path)
    assert read_state(tmp_path / "raw/slice_00000.f64")[0] == 7
